//! Which questions are standard, and what a reviewer is told of the rest.

use ledgerline_query::{Class, Plan, Question, Schema, StandardErrors, Sums};

const PAY: &str = "(base_pay_cents + tip_cents + bonus_cents)";

fn schema() -> Schema {
    let list = |names: &[&str]| names.iter().map(ToString::to_string).collect();
    Schema::new(list(&["oslo", "lima", "pune"]), list(&["uber", "lyft", "bolt"])).unwrap()
}

/// A formula is followed by its WHERE, if it has one.
fn plan(text: &str) -> Plan {
    let (formula, filter) =
        text.split_once(" WHERE ").map_or((text, None), |(formula, filter)| (formula, Some(filter.into())));
    let question = match text.starts_with("SELECT") {
        true => Question::Sql(text.replace("PAY", PAY)),
        false => Question::Regression { formula: formula.into(), filter, errors: StandardErrors::Classical },
    };
    Plan::new(&schema(), &question).unwrap_or_else(|refusal| panic!("{text}: {refusal}"))
}

fn assert_all_are(class: &str, questions: impl IntoIterator<Item = impl AsRef<str>>) {
    let others = questions.into_iter().map(|text| (text.as_ref().to_owned(), plan(text.as_ref()).class().clone()));
    let others = others.filter(|(_, found)| found.name() != class).map(|(text, found)| format!("{text}: {found}"));
    assert_eq!(Vec::from_iter(others), [""; 0]);
}

fn over_drivers(rate: &str, inner: &str, outer: &str) -> String {
    format!(
        "SELECT city, median(r) FROM (SELECT city, {rate} AS r FROM trips {inner} GROUP BY driver_id, city) {outer} GROUP BY 1"
    )
}

const NET: &str = "18 * sum(1000 * PAY - 42 * distance_m) // (5 * sum(duration_s + wait_s))";

#[test]
fn quantiles_of_hourly_pay_are_standard_under_every_usual_filter() {
    let filters = [
        "true",
        "platform <> 'uber'",
        "city IN ('oslo', 'lima') AND service = 'ride'",
        "started_at >= '2025-03-17'",
        "started_at::DATE BETWEEN '2025-03-17' AND '2025-04-02' AND isodow(started_at) < 6",
        "year(started_at) = 2025 AND NOT duration_s < 120",
        "duration_s >= 300 AND (platform = 'uber' OR platform = 'lyft')",
    ];
    let rates = [
        NET,
        "3600 * sum(PAY) // sum(duration_s)",
        "(sum(base_pay_cents) + sum(tip_cents + bonus_cents)) * 3600 // sum(wait_s + duration_s)",
    ];
    assert_all_are(
        "rates",
        filters.map(|it| format!("SELECT city, median(hourly_pay) FROM trips WHERE {it} GROUP BY city")),
    );
    let (of_days, others): (Vec<_>, Vec<_>) = filters.into_iter().partition(|filter| filter.contains("2025-03-17"));
    for (class, filters) in [("rates", others), ("review", of_days)] {
        let questions = filters.iter().flat_map(|it| rates.map(|rate| over_drivers(rate, &format!("WHERE {it}"), "")));
        assert_all_are(class, questions);
    }
    assert_all_are("rates", [
        "SELECT city, median(hourly_pay) / 100 AS dollars FROM trips GROUP BY city HAVING dollars > 5 ORDER BY 2 DESC LIMIT 3",
        "SELECT platform, date_trunc('week', started_at), quantile_disc(hourly_pay, [0.1, 0.25, 0.5, 0.75, 0.9]) FROM trips
            WHERE year(started_at) = 2025 GROUP BY ALL",
        "SELECT city, median(hourly_pay) FILTER (WHERE platform = 'uber'), median(hourly_pay) FROM trips GROUP BY city",
        "SELECT city, round(count(*), -2), round(count(DISTINCT driver_id), -1), median(hourly_pay) FROM trips GROUP BY city",
        "SELECT city, round(count(*), -2) AS n FROM trips GROUP BY city HAVING n >= 100",
            "SELECT median(36 * (1000 * PAY - 42 * distance_m) // (10 * duration_s)) FROM trips",
        &format!("SELECT platform, median(r), round(count(*), -2) FROM (SELECT platform, {NET} AS r FROM trips GROUP BY driver_id, 1) GROUP BY 1"),
        &format!("SELECT median(r), round(count(*), -1) FROM (SELECT {NET} AS r FROM trips GROUP BY driver_id)"),
    ]);
}

#[test]
fn totals_and_regressions_of_plain_columns_are_standard() {
    assert_all_are(
        "sums",
        [
            "SELECT count(*) FROM trips",
            "SELECT platform, count(*), avg(tip_cents), sum(PAY) / sum(duration_s) FROM trips GROUP BY platform",
            "SELECT date_trunc('month', started_at), stddev(base_pay_cents), corr(tip_cents, rider_fare_cents) FROM trips
            WHERE service = 'ride' AND started_at >= '2025-01-01' AND started_at::DATE <= '2025-02-28' GROUP BY 1",
            "SELECT platform, 100 - 100 * sum(base_pay_cents) // sum(rider_fare_cents) FROM trips WHERE rider_fare_cents IS NOT NULL GROUP BY 1",
            "base_pay_cents ~ distance_m + duration_s + wait_s + surge_pct + tip_cents + bonus_cents + factor(service) WHERE platform <> 'uber'",
            "base_pay_cents ~ distance_m + duration_s + surge_pct + factor(platform)",
            "tip_cents ~ I(distance_m / 1000) * C(platform) + rider_fare_cents + service * platform | quarter(started_at) WHERE year(started_at) = 2025",
        ],
    );
}

#[test]
fn whatever_could_tell_of_one_trips_amounts_or_time_needs_review() {
    let filters = [
        "duration_s >= 61",
        "duration_s >= 360",
        "duration_s < 120",
        "duration_s BETWEEN 60 AND 119",
        "started_at >= '2025-03-17 08:00'",
        "started_at <= '2025-03-31'",
        "hour(started_at) = 8",
        "tip_cents = 500",
        "hourly_pay > 1500",
        "distance_m > 900000 OR tip_cents = 0",
        "city = 'oslo' OR platform = 'uber'",
        "NOT (platform = 'uber' AND service = 'ride')",
        "(tip_cents - 500) * (distance_m - 950000) = 0",
        "nullif(tip_cents, 500) IS NULL",
        "1 // (tip_cents - 500) IS NOT NULL",
    ];
    let forms = [
        "SELECT median(hourly_pay) FROM trips WHERE #",
        "SELECT median(hourly_pay) FILTER (WHERE #) FROM trips",
        "SELECT median(hourly_pay) FROM trips GROUP BY #",
        "SELECT median(CASE WHEN # THEN hourly_pay END) FROM trips",
        "SELECT round(count(*) FILTER (WHERE #), -2) FROM trips",
        "SELECT sum(tip_cents) FROM trips WHERE #",
        "SELECT sum(tip_cents) FROM trips GROUP BY #",
        "SELECT count_if(#) FROM trips",
        "SELECT sum(tip_cents * (#)::INT) FROM trips",
        "SELECT count(*) FROM trips HAVING sum(tip_cents) FILTER (WHERE #) > 9",
        "SELECT stddev(tip_cents) FILTER (WHERE #) FROM trips",
        "tip_cents ~ wait_s WHERE #",
        "tip_cents ~ I(#)",
        "tip_cents ~ I((#)::INT)",
        "tip_cents ~ wait_s | I(#)",
        &over_drivers(NET, "WHERE #", ""),
        &over_drivers("3600 * sum(PAY) FILTER (WHERE #) // sum(duration_s)", "", ""),
        &format!("SELECT median(r) FROM (SELECT {NET} AS r FROM trips GROUP BY driver_id, #)"),
    ];
    assert_all_are("review", forms.iter().flat_map(|form| filters.map(|filter| form.replace('#', filter))));
    assert_all_are(
        "review",
        [
            "SELECT median(tip_cents) FROM trips",
            "SELECT median(hourly_pay * 1000000 + tip_cents) FROM trips",
            "SELECT median(3600 * (base_pay_cents + bonus_cents) // duration_s) FROM trips",
            "SELECT median(360000 * PAY // duration_s) FROM trips",
            "SELECT quantile_disc(hourly_pay, 0.51) FROM trips",
            "SELECT median(hourly_pay) FROM trips WHERE rider_fare_cents IS NULL",
            "SELECT city, count(*), median(hourly_pay) FROM trips GROUP BY city",
            "SELECT city, median(hourly_pay) FROM trips GROUP BY city HAVING count(*) > 50",
            "SELECT city, round(count(*) + 7, -2) FROM trips GROUP BY city",
            "SELECT city, round(count(*), -1) FROM trips GROUP BY city",
            "SELECT city, round(count(*) / 100) FROM trips GROUP BY city",
            "SELECT city, sum(tip_cents) FROM trips GROUP BY city",
            "SELECT sum(tip_cents) FROM trips WHERE started_at >= '2025-03-17'",
            "SELECT sum(tip_cents) FROM trips WHERE duration_s >= 60",
            "SELECT sum(tip_cents) FILTER (WHERE platform = 'uber') FROM trips",
            "SELECT sum(tip_cents * (distance_m // 900000)) FROM trips",
            "SELECT sum(pow(tip_cents, 3)) FROM trips",
            "SELECT sum(hourly_pay) FROM trips",
            "SELECT corr(tip_cents, hourly_pay) FROM trips",
            "hourly_pay ~ tip_cents",
            "tip_cents ~ hourly_pay:platform",
            "SELECT stddev(tip_cents * wait_s) FROM trips",
            "SELECT sum(tip_cents * hour(started_at)) FROM trips",
            "SELECT sum(n) FROM (SELECT count(*) AS n FROM trips GROUP BY driver_id)",
            "tip_cents ~ wait_s + city",
            "tip_cents ~ wait_s | city",
            "tip_cents ~ wait_s | driver_id",
            "tip_cents ~ wait_s:distance_m",
            "tip_cents ~ log(wait_s)",
            "tip_cents ~ hour(started_at)",
            "tip_cents ~ I(coalesce(rider_fare_cents, 0))",
            &over_drivers(&NET.replace("42", "43"), "", ""),
            &over_drivers(&NET.replace("wait_s", "2 * wait_s"), "", ""),
            &over_drivers(NET, "", "WHERE r > 1500"),
            &format!("SELECT median(r) FROM (SELECT {NET} AS r FROM trips GROUP BY driver_id HAVING count(*) = 1)"),
        ],
    );
    let robust =
        Question::Regression { formula: "tip_cents ~ wait_s".into(), filter: None, errors: StandardErrors::Hc1 };
    assert_eq!(Plan::new(&schema(), &robust).unwrap().class().name(), "review");
}

#[test]
fn only_a_cost_that_the_charter_lists_is_standard_and_the_rewording_that_is_offered_is() {
    let question = Question::Sql(over_drivers(NET, "", "").replace("PAY", PAY));
    let schema = schema().with_costs(vec![20, 30]).unwrap();
    let Class::Review(review) = Plan::new(&schema, &question).unwrap().class().clone() else {
        panic!("it is standard")
    };
    let offered = over_drivers(&review.rewording[review.rewording.rfind("3600 *").unwrap()..], "", "");
    assert_eq!(Plan::new(&schema, &Question::Sql(offered)).unwrap().class(), &Class::Rates);
    assert!(schema.with_costs(vec![1, 2, 3, 4]).is_err());
}

fn sums(text: &str) -> Sums {
    let Class::Sums(sums) = plan(text).class().clone() else { panic!("{text} is no question of sums") };
    sums
}

#[test]
fn a_question_of_sums_lists_every_set_of_trips_that_it_tells_apart() {
    let cells = |text| Vec::from_iter(sums(text).groupings.iter().map(|grouping| grouping.cells()));
    assert_eq!(cells("SELECT avg(tip_cents) FROM trips GROUP BY platform"), [3]);
    assert_eq!(cells("SELECT sum(tip_cents), sum(tip_cents + 0 * rider_fare_cents) FROM trips GROUP BY platform"), [6]);
    assert_eq!(cells("SELECT count(*), count(rider_fare_cents) FROM trips"), [2]);
    assert_eq!(cells("tip_cents ~ platform + service"), [1, 3, 4, 12]);

    let digest = |text| sums(text).digest();
    let first = digest("tip_cents ~ platform WHERE service = 'ride' AND year(started_at) = 2025");
    assert_eq!(
        first,
        digest("wait_s ~ distance_m + C(platform) WHERE year(started_at) = 2025 AND service IN ('ride')")
    );
    assert_ne!(first, digest("tip_cents ~ platform WHERE service = 'ride' AND year(started_at) = 2026"));
    assert_ne!(
        first,
        digest("tip_cents ~ platform + rider_fare_cents WHERE service = 'ride' AND year(started_at) = 2025")
    );
}

#[test]
fn a_template_leaves_out_constants_and_spelling_and_nothing_else() {
    let template = |text: &str| plan(text).template().to_owned();
    let sql = "SELECT city, avg(tip_cents) AS tip FROM trips WHERE distance_m > 5000 AND service = 'ride' GROUP BY 1";
    assert_eq!(
        template(sql),
        "FROM trips\nWHERE (distance_m > ?) AND (service = ?)\nGROUP BY (city)\nSELECT city, avg(tip_cents)\nCLASS review"
    );
    let same =
        "SELECT CITY AS c, mean(trips.tip_cents) FROM trips WHERE (distance_m>-1.5) and service='parcel' GROUP BY c";
    assert_eq!(template(sql), template(same));
    for (old, new) in [("AND", "OR"), ("tip_cents", "wait_s"), ("> 5000", "= 5000"), ("BY 1", "BY 1, platform")] {
        assert_ne!(template(sql), template(&sql.replace(old, new)));
    }
    assert_eq!(
        template("tip_cents ~ I(wait_s > 9) WHERE city = 'oslo'"),
        template("tip_cents~I(wait_s>3) WHERE city='lima'")
    );
    let formulas =
        ["I(wait_s^2)", "I(wait_s^3)", "I(wait_s^2) - 1", "I(wait_s^2) | city", "I(wait_s^2) - rider_fare_cents"];
    let distinct =
        std::collections::BTreeSet::from_iter(formulas.map(|terms| template(&format!("tip_cents ~ {terms}"))));
    assert_eq!(distinct.len(), formulas.len());
}

#[test]
fn a_template_does_not_cover_a_finer_time_or_a_question_of_another_class() {
    let distinct = |form: &str, constants: &[&str]| {
        let template = |constant| plan(&form.replace('#', constant)).template().to_owned();
        std::collections::BTreeSet::from_iter(constants.iter().copied().map(template)).len()
    };
    let since = "SELECT city, sum(tip_cents) FROM trips WHERE started_at >= # GROUP BY city";
    assert_eq!(distinct(since, &["'2024-03-01'", "'2024-03-05'", "'2024-03-01 10:59:57'"]), 3);
    assert_eq!(distinct(since, &["'2024-03-01'", "DATE '2025-07-01'"]), 1);
    assert_eq!(distinct("SELECT median(hourly_pay) FROM trips WHERE duration_s >= #", &["60", "120", "61"]), 2);
}

#[test]
fn a_description_says_what_is_asked_whatever_the_question_calls_it() {
    let sql = "SELECT city, median(hourly_pay) FROM (SELECT city, sum(tip_cents) AS hourly_pay FROM trips
        WHERE started_at >= '2025-03-17' GROUP BY driver_id, city) GROUP BY city";
    assert_eq!(
        plan(sql).description()[..4],
        [
            "Takes the trips, chosen in secret, where started_at is at least '2025-03-17'.",
            "Sums them by driver_id and city, in secret, and goes on with those sums as its rows.",
            "Groups them by city.",
            "Asks for city; the median of each driver's sum(tip_cents).",
        ]
    );
    let disguised = plan("SELECT sum(tip_cents) AS \"median(hourly_pay)\" FROM trips").description();
    assert!(disguised.iter().all(|line| !line.contains("median")), "{disguised:?}");
    assert!(
        plan(sql)
            .explain()
            .last()
            .unwrap()
            .starts_with("It needs review, because it ranks something other than hourly pay")
    );
}

#[test]
fn a_measure_that_the_answer_does_not_read_is_refused() {
    let dead = ["median(tip_cents)", "sum(wait_s) FILTER (WHERE tip_cents = 417)"];
    let forms = [
        "SELECT count(*) FROM trips ORDER BY CASE WHEN false THEN # ELSE 1 END",
        "SELECT city FROM trips GROUP BY city ORDER BY CASE WHEN false THEN # ELSE 1 END",
        "SELECT count(*), CASE WHEN false THEN # ELSE 1 END FROM trips",
        "SELECT count(*) FROM trips HAVING true OR # > 1",
    ];
    for sql in forms.iter().flat_map(|form| dead.map(|measure| form.replace('#', measure))) {
        let planned = Plan::new(&schema(), &Question::Sql(sql.clone()));
        assert!(planned.is_err_and(|refusal| refusal.to_string().contains("is not selected")), "{sql}");
    }
}

#[test]
fn a_description_names_a_variable_whose_terms_were_taken_out() {
    let told = plan("base_pay_cents ~ distance_m - I(nullif(platform, 'lyft'))").description().join(" ");
    assert!(told.contains("Leaves out the trips") && told.contains("lyft"), "{told}");
}
