//! A study's file, what may be in one, and how it reads to a reviewer.

use ledgerline_query::{Course, NamedQuestion, Plan, Question, Schema};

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
    let plan = Question::study_from_toml(file).and_then(|study| Plan::to_run(&schema(32), &study, reviewers));
    plan.err().map(|why| why.to_string()).unwrap_or_default()
}

#[test]
fn a_file_reads_the_same_with_a_byte_order_mark_and_windows_line_ends() {
    let clean = file(&["SELECT count(*) FROM trips"]);
    let saved = format!("\u{feff}{}", clean.replace('\n', "\r\n"));
    assert_eq!(Question::study_from_toml(&saved).unwrap(), Question::study_from_toml(&clean).unwrap());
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
fn what_the_audit_cannot_keep_apart_is_refused_where_there_are_reviewers() {
    let [median, total] = ["median", "sum"].map(|it| format!("SELECT {it}(pay) {DRIVERS}"));
    let cases: [(&[&str], _); 7] = [
        (&["SELECT quantile_disc(distance_m, 0.3) FROM trips"], "only the quantiles"),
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
    let study = Question::study_from_toml(EXAMPLE).unwrap();
    assert_eq!(borsh::from_slice::<Question>(&borsh::to_vec(&study).unwrap()).unwrap(), study);
    assert_eq!(serde_json::from_value::<Question>(serde_json::json!(study)).unwrap(), study);
    let nested = Question::Study(vec![NamedQuestion { name: "inner".into(), question: study }]);
    assert!(borsh::from_slice::<Question>(&borsh::to_vec(&nested).unwrap()).is_err());
    assert!(Plan::new(&schema(32), &nested).is_err());
}

#[test]
fn a_reviewer_reads_each_amount_once_with_no_alias_and_no_formula() {
    let plan = Plan::to_run(&schema(32), &Question::study_from_toml(EXAMPLE).unwrap(), 2).unwrap();
    let text = plan.description().join("\n");
    let without_tips = "the pay for an hour on trips, in cents, counting the base pay and the bonus.";
    assert_eq!(text.matches(without_tips).count(), 1, "{text}");
    assert!(text.contains("less 42 cents a kilometre") && text.contains("amount A is under 2000"), "{text}");
    assert!(!text.contains(['(', '*', '/', '_']), "{text}");
}

#[test]
fn margins_over_all_the_cities_that_there_may_be_are_audited_within_the_budget() {
    let tables = ["'all'", "platform", "city", "city, platform", "service", "city, service"]
        .map(|keys| format!("SELECT {keys}, avg(tip_cents), median(hourly_pay) FROM trips GROUP BY ALL"));
    let study = Question::study_from_toml(&file(&tables.each_ref().map(String::as_str))).unwrap();
    let plan = Plan::to_run(&schema(512), &study, 2).unwrap();
    let ledgerline_query::Analysis::Study(study) = plan.analysis() else { panic!("it is a study") };
    let shown = Vec::from_iter(study.courses(|_| true).iter().filter_map(Course::whole_cells));
    assert_eq!(shown, Vec::from_iter(study.cells()));
}
