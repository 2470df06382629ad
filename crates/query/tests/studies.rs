//! A study's file, what may be in one, and how it reads to a reviewer.

use std::sync::Arc;

use ledgerline_query::{Analysis, Course, NamedQuestion, NewLogbooks, Plan, Question, Schema, Study};

const EXAMPLE: &str = include_str!("../../../examples/pay-study.toml");
const DRIVERS: &str = "FROM (SELECT sum(base_pay_cents) AS pay FROM trips GROUP BY driver_id)";

fn schema(cities: usize) -> Schema {
    let names = |kind, count| (0..count).map(|at| format!("{kind}-{at}")).collect();
    Schema::new(names("city", cities), names("app", 6)).unwrap()
}

fn file(texts: &[&str]) -> String {
    let question = |(at, text): (usize, &&str)| {
        format!("[[question]]\nname = 'q{at}'\n{} = {text:?}\n", if text.contains('~') { "formula" } else { "sql" })
    };
    texts.iter().enumerate().map(question).collect()
}

fn refusal(file: &str, reviewers: u32) -> String {
    let plan = study_of(file).and_then(|study| Plan::to_run(&schema(32), &study, reviewers));
    plan.err().map(|why| why.to_string()).unwrap_or_default()
}

fn study_of(file: &str) -> Result<Question, ledgerline_query::Refusal> {
    ledgerline_query::StudyFile::from_toml(file).map(|file| file.study)
}

#[test]
fn a_file_reads_the_same_with_a_byte_order_mark_and_windows_line_ends() {
    let clean = file(&["SELECT count(*) FROM trips"]);
    let saved = format!("\u{feff}{}", clean.replace('\n', "\r\n"));
    assert_eq!(study_of(&saved).unwrap(), study_of(&clean).unwrap());
}

#[test]
fn a_mistake_in_a_file_is_named() {
    let count = file(&["SELECT count(*) FROM trips"]);
    for (text, expected) in [
        (String::new(), "at least one"),
        (count.repeat(2), "a name of its own"),
        (count.replace("sql", "slq"), "line 3"),
        (format!("{count}se = 'cluster'"), "either sql"),
        (file(&["tip_cents ~ 1"]) + "se = 'robust'", "`hc1`"),
        (file(&["SELECT count(*) FROM trips", "SELECT sum(tips) FROM trips"]), "\"q1\": there is no column"),
        (file(&["SELECT count(*) FROM trips"; 33]), "at most 32"),
        (file(&[&*format!("SELECT count(*) FROM trips{}", " ".repeat(9000)); 2]), "bytes"),
    ] {
        assert!(refusal(&text, 0).contains(expected), "{expected}: {}", refusal(&text, 0));
    }
}

#[test]
fn a_reviewed_study_may_have_every_decile_and_quartile() {
    let all = "SELECT quantile_disc(hourly_pay, [0.1, 0.2, 0.25, 0.3, 0.4, 0.5, 0.6, 0.7, 0.75, 0.8, 0.9]) FROM trips";
    Plan::to_run(&schema(32), &study_of(&file(&[all])).unwrap(), 2).unwrap();
}

#[test]
fn what_the_audit_cannot_keep_apart_is_refused_where_there_are_reviewers() {
    let [median, total] = ["median", "sum"].map(|it| format!("SELECT {it}(pay) {DRIVERS}"));
    let cases: [(&[&str], _); 7] = [
        (&["SELECT quantile_disc(distance_m, 0.35) FROM trips"], "only the quantiles"),
        (&["tip_cents ~ distance_m | driver_id"], "no `| driver_id`"),
        (&[&median, &median], "only one question"),
        (&[&total], "only counts"),
        (&["base_pay_cents ~ surge_pct", "base_pay_cents ~ I(surge_pct^2)"], "use it once"),
        (
            &["base_pay_cents ~ surge_pct", "SELECT avg(base_pay_cents) FROM trips GROUP BY surge_pct > 100"],
            "use it once",
        ),
        (&["tip_cents ~ city + platform", "tip_cents ~ factor(hour(started_at)) + service"], "tells trips apart"),
    ];
    for (texts, expected) in cases {
        assert!(refusal(&file(texts), 2).contains(expected), "{texts:?}");
        assert_eq!(refusal(&file(texts), 0), "");
    }
}

#[test]
fn a_study_within_a_study_is_neither_decoded_nor_planned() {
    let study = study_of(EXAMPLE).unwrap();
    assert_eq!(borsh::from_slice::<Question>(&borsh::to_vec(&study).unwrap()).unwrap(), study);
    assert_eq!(serde_json::from_value::<Question>(serde_json::json!(study)).unwrap(), study);
    let nested = Question::Study(vec![NamedQuestion { name: "inner".into(), question: study }]);
    assert!(borsh::from_slice::<Question>(&borsh::to_vec(&nested).unwrap()).is_err());
    assert!(Plan::new(&schema(32), &nested).is_err());
}

#[test]
fn a_reviewer_reads_each_question_whole_with_no_alias_no_formula_and_no_letter() {
    let plan = Plan::to_run(&schema(32), &study_of(EXAMPLE).unwrap(), 2).unwrap();
    let (lines, text) = (plan.description(), plan.description().join("\n"));
    let without_tips = "(the pay for an hour on trips, in cents, counting the base pay and the bonus)";
    assert!(lines[0].contains(&format!("the median of {without_tips}")), "{text}");
    assert!(lines[1].contains("less 42 cents a kilometre"), "{text}");
    assert!(lines[2].contains(&format!("{without_tips} is under 2000")), "{text}");
    assert!(!text.contains(['*', '/', '_']) && !text.contains("mount A"), "{text}");
}

#[test]
fn a_reviewer_is_not_told_of_a_scale_or_a_term_that_the_formula_lacks() {
    let read = |formula: &str| {
        let study = study_of(&format!("{}se = \"city\"", file(&[formula]))).unwrap();
        Plan::to_run(&schema(4), &study, 2).unwrap().description().remove(0)
    };
    let text = read("log(base_pay_cents) ~ duration_s");
    assert!(text.contains("where the logarithm of the base pay is known."), "{text}");
    assert!(text.contains("depends on the duration in seconds.") && text.contains("each city's number"), "{text}");
    for formula in ["tip_cents ~ duration_s + city", "tip_cents ~ duration_s | city"] {
        assert!(read(formula).contains("the duration in seconds and the city"), "{}", read(formula));
    }
}

fn planned(texts: &[&str]) -> Arc<Study> {
    let plan = Plan::to_run(&schema(4), &study_of(&file(texts)).unwrap(), 2).unwrap();
    if let Analysis::Study(study) = plan.analysis() { study.clone() } else { panic!("it is a study") }
}

/// What is said of each question, given so many logbooks of 200 trips.
fn advice(texts: &[&str], count: u64) -> Vec<String> {
    let guesses = planned(texts).guesses(NewLogbooks { count, rows: 200 * count }, 10);
    guesses
        .into_iter()
        .map(|it| if it.is_thin { format!("thin: {}", it.advice.join(" ")) } else { String::new() })
        .collect()
}

#[test]
fn the_logarithm_or_the_condition_that_dooms_a_question_is_named_with_the_wording_that_works() {
    let table = "SELECT avg(base_pay_cents) FROM trips";
    for (second, cause, wording) in [
        ("tip_cents ~ log(distance_m)", "log(distance_m)", "`distance_m >= 1`"),
        ("log(hourly_pay) ~ log(distance_m)", "log(hourly_pay)", "`distance_m >= 1`"),
        ("SELECT count(*) FROM trips WHERE duration_s >= 60", "a condition on duration_s", "`duration_s >= 60`"),
    ] {
        let said = advice(&[table, second], 1000);
        assert!(said[0].is_empty() && said[1].contains(cause) && said[1].contains(wording), "{said:?}");

        let filter = Vec::from_iter(said[1].split('`').skip(1).step_by(2)).join(" AND ");
        assert_eq!(advice(&[&format!("{table} WHERE {filter}"), second], 1000), ["", ""], "{filter}");
    }
    assert_eq!(advice(&[table, "base_pay_cents ~ log(tip_cents)"], 1000), ["", ""]);
}

#[test]
fn so_is_a_key_with_too_many_levels() {
    let said = advice(&["tip_cents ~ service + factor(minute(started_at))"], 30);
    assert!(said[0].contains("minute(started_at)") && said[0].contains("60 levels"), "{said:?}");
    assert_eq!(advice(&["tip_cents ~ service"], 30), [""]);
}

#[test]
fn the_cells_that_a_where_leaves_out_do_not_make_a_table_thin() {
    let table = format!("SELECT city, count(*) FROM trips WHERE city = '{}' GROUP BY 1", schema(4).cities()[0]);
    assert_eq!(advice(&[&table], 1000), [""]);
    assert_ne!(advice(&[&table], 5), [""]);
}

#[test]
fn a_study_that_names_its_cities_is_not_called_thin_for_their_places_in_the_charter() {
    let schema = schema(32);
    let last = schema.cities()[30..].join("', '");
    let table = format!("SELECT city, avg(hourly_pay) FROM trips WHERE city IN ('{last}') GROUP BY 1");
    let plan = Plan::to_run(&schema, &study_of(&file(&[&table])).unwrap(), 2).unwrap();
    let Analysis::Study(study) = plan.analysis() else { panic!("it is a study") };
    let is_thin = |count| study.guesses(NewLogbooks { count, rows: 16 * count }, 10)[0].is_thin;
    assert_eq!([450, 15].map(is_thin), [false, true]);
}

#[test]
fn only_a_question_that_earlier_ones_have_cost_its_cells_is_told_to_go_first() {
    let study = planned(&["SELECT avg(base_pay_cents) FROM trips", "base_pay_cents ~ log(distance_m)"]);
    let reason = |courses: Vec<Course>| {
        if let Course::Refused(why) = &courses[1] { why.to_string() } else { panic!("{courses:?}") }
    };
    assert!(!reason(study.courses(|_| false)).contains("before them"));
    // The first combination has the trips with no distance.
    assert!(reason(study.courses(|combinations| combinations.iter().any(|at| at % 2 == 1))).contains("before them"));
}

#[test]
fn the_month_beside_a_truncation_to_it_adds_nothing_to_the_grid_and_withholds_nothing() {
    let by = |key| {
        format!(
            "SELECT {key}, count(*) FROM trips WHERE started_at >= '2024-01-01' AND started_at < '2025-01-01' GROUP BY 1"
        )
    };
    let truncated = by("date_trunc('month', started_at)");
    let combinations = |study: &Study| study.audit.as_ref().unwrap().grid.groupings()[1].cells();
    for key in ["month(started_at)", "quarter(started_at)"] {
        let study = planned(&[&truncated, &by(key)]);
        assert_eq!(combinations(&study), 12);
        assert!(study.courses(|_| true).iter().filter_map(Course::whole_cells).eq(study.cells()));
    }
}

#[test]
fn margins_over_all_the_cities_that_there_may_be_are_audited_within_the_budget() {
    let tables = ["'all'", "platform", "city", "city, platform", "service", "city, service"]
        .map(|keys| format!("SELECT {keys}, avg(tip_cents), median(hourly_pay) FROM trips GROUP BY ALL"));
    let study = study_of(&file(&tables.each_ref().map(String::as_str))).unwrap();
    let plan = Plan::to_run(&schema(512), &study, 2).unwrap();
    let Analysis::Study(study) = plan.analysis() else { panic!("it is a study") };
    let shown = Vec::from_iter(study.courses(|_| true).iter().filter_map(Course::whole_cells));
    assert_eq!(shown, Vec::from_iter(study.cells()));
}
