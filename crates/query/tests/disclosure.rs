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
fn quantiles_of_trips_hourly_pay_by_whole_city_are_standard() {
    let filters = ["true", "city IN ('oslo', 'lima')", "NOT duration_s < 120", "duration_s >= 300 AND city <> 'pune'"];
    assert_all_are(
        "rates",
        filters.map(|it| format!("SELECT city, median(hourly_pay) FROM trips WHERE {it} GROUP BY city")),
    );
    assert_all_are(
        "rates",
        [
            "SELECT city, median(hourly_pay) / 100 AS dollars FROM trips GROUP BY city HAVING dollars > 5 ORDER BY 2 DESC LIMIT 3",
            "SELECT quantile_disc(hourly_pay, [0.1, 0.25, 0.5, 0.75, 0.9]) FROM trips WHERE city = 'lima'",
            "SELECT city, median(hourly_pay) FILTER (WHERE duration_s >= 60), median(hourly_pay) FROM trips GROUP BY city",
            "SELECT city, median(36 * (1000 * PAY - 42 * distance_m) // (10 * duration_s)) FROM trips GROUP BY city",
            "SELECT city, median(3600 * PAY // (wait_s + duration_s)) FROM trips GROUP BY city",
        ],
    );
}

#[test]
fn rates_of_any_other_cell_or_of_drivers_or_with_counts_need_review() {
    let filters = [
        "platform <> 'uber'",
        "service = 'ride'",
        "started_at >= '2025-03-01'",
        "day(started_at) IN (3, 9)",
        "year(started_at) = 2025",
        "city = 'oslo' OR duration_s >= 60",
    ];
    let forms = [
        "SELECT city, median(hourly_pay) FROM trips WHERE # GROUP BY city",
        "SELECT city, median(hourly_pay) FILTER (WHERE #) FROM trips GROUP BY city",
        "SELECT median(hourly_pay) FROM trips GROUP BY city, #",
    ];
    assert_all_are("review", forms.iter().flat_map(|form| filters.map(|filter| form.replace('#', filter))));
    assert_all_are(
        "review",
        [
            "SELECT median(hourly_pay) FROM trips",
            "SELECT median(hourly_pay) FROM trips WHERE city <> 'oslo'",
            "SELECT median(hourly_pay) FROM trips GROUP BY city = 'oslo'",
            "SELECT median(hourly_pay) FILTER (WHERE city <> 'oslo') FROM trips",
            "SELECT median(hourly_pay) FROM trips GROUP BY city, duration_s >= 60",
            "SELECT city, round(count(*), -2) FROM trips GROUP BY city",
            "SELECT city, round(count(DISTINCT driver_id), -1), median(hourly_pay) FROM trips GROUP BY city",
            &over_drivers(NET, "", ""),
            &over_drivers("3600 * sum(PAY) // sum(duration_s)", "", ""),
        ],
    );
}

#[test]
fn totals_and_regressions_of_plain_columns_by_platform_and_service_are_standard() {
    assert_all_are(
        "sums",
        [
            "SELECT count(*) FROM trips",
            "SELECT platform, count(*), avg(wait_s), sum(base_pay_cents) / sum(duration_s) FROM trips GROUP BY platform",
            "SELECT service, stddev(base_pay_cents), corr(wait_s, surge_pct) FROM trips
            WHERE NOT (platform = 'uber' AND service = 'ride') GROUP BY 1",
            "SELECT sum(distance_m) FROM trips GROUP BY platform = 'uber' OR service = 'parcel'",
            "base_pay_cents ~ distance_m + duration_s + wait_s + surge_pct + factor(service) WHERE platform <> 'uber'",
            "base_pay_cents ~ distance_m + duration_s + surge_pct + factor(platform)",
            "base_pay_cents ~ I(distance_m / 1000) * C(platform) + service * platform",
            "base_pay_cents ~ distance_m | platform",
        ],
    );
}

#[test]
fn sums_by_date_or_of_tips_bonuses_or_fares_need_review() {
    let columns = ["tip_cents", "bonus_cents", "rider_fare_cents"];
    let forms = ["SELECT sum(#) FROM trips", "SELECT corr(wait_s, #) FROM trips", "# ~ wait_s", "wait_s ~ #:platform"];
    assert_all_are("review", forms.iter().flat_map(|form| columns.map(|column| form.replace('#', column))));
    assert_all_are(
        "review",
        [
            "SELECT count(*) FROM trips WHERE year(started_at) = 2025",
            "SELECT sum(wait_s) FROM trips GROUP BY month(started_at)",
            "SELECT count(rider_fare_cents) FROM trips",
            "SELECT count(*) FROM trips WHERE rider_fare_cents IS NULL",
            "SELECT count(DISTINCT driver_id) FROM trips",
            "SELECT sum(0) FILTER (WHERE day(started_at) = 3) FROM trips",
            "SELECT count(*), sum(0) FILTER (WHERE city = 'oslo') FROM trips",
            "wait_s ~ distance_m | quarter(started_at)",
            "wait_s ~ distance_m - rider_fare_cents",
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
        "(tip_cents - 500) * (distance_m - 950000) = 0",
        "nullif(tip_cents, 500) IS NULL",
        "1 // (tip_cents - 500) IS NOT NULL",
    ];
    let forms = [
        "SELECT median(hourly_pay) FROM trips WHERE # GROUP BY city",
        "SELECT median(hourly_pay) FILTER (WHERE #) FROM trips GROUP BY city",
        "SELECT median(hourly_pay) FROM trips GROUP BY city, #",
        "SELECT median(CASE WHEN # THEN hourly_pay END) FROM trips GROUP BY city",
        "SELECT round(count(*) FILTER (WHERE #), -2) FROM trips",
        "SELECT sum(base_pay_cents) FROM trips WHERE #",
        "SELECT sum(base_pay_cents) FROM trips GROUP BY #",
        "SELECT count_if(#) FROM trips",
        "SELECT sum(base_pay_cents * (#)::INT) FROM trips",
        "SELECT count(*) FROM trips HAVING sum(base_pay_cents) FILTER (WHERE #) > 9",
        "SELECT stddev(base_pay_cents) FILTER (WHERE #) FROM trips",
        "base_pay_cents ~ wait_s WHERE #",
        "base_pay_cents ~ I(#)",
        "base_pay_cents ~ I((#)::INT)",
        "base_pay_cents ~ wait_s | I(#)",
        &over_drivers(NET, "WHERE #", ""),
        &over_drivers("3600 * sum(PAY) FILTER (WHERE #) // sum(duration_s)", "", ""),
        &format!("SELECT median(r) FROM (SELECT {NET} AS r FROM trips GROUP BY driver_id, #)"),
    ];
    assert_all_are("review", forms.iter().flat_map(|form| filters.map(|filter| form.replace('#', filter))));
    assert_all_are(
        "review",
        [
            "SELECT median(tip_cents) FROM trips GROUP BY city",
            "SELECT median(hourly_pay * 1000000 + tip_cents) FROM trips GROUP BY city",
            "SELECT median(3600 * (base_pay_cents + bonus_cents) // duration_s) FROM trips GROUP BY city",
            "SELECT median(360000 * PAY // duration_s) FROM trips GROUP BY city",
            "SELECT quantile_disc(hourly_pay, 0.51) FROM trips GROUP BY city",
            "SELECT median(hourly_pay) FROM trips WHERE rider_fare_cents IS NULL GROUP BY city",
            "SELECT city, count(*), median(hourly_pay) FROM trips GROUP BY city",
            "SELECT city, median(hourly_pay) FROM trips GROUP BY city HAVING count(*) > 50",
            "SELECT city, round(count(*) + 7, -2) FROM trips GROUP BY city",
            "SELECT city, round(count(*), -1) FROM trips GROUP BY city",
            "SELECT city, round(count(*) / 100) FROM trips GROUP BY city",
            "SELECT city, sum(base_pay_cents) FROM trips GROUP BY city",
            "SELECT sum(base_pay_cents) FROM trips WHERE started_at >= '2025-03-17'",
            "SELECT sum(base_pay_cents) FROM trips WHERE duration_s >= 60",
            "SELECT sum(base_pay_cents) FILTER (WHERE platform = 'uber') FROM trips",
            "SELECT sum(base_pay_cents * (distance_m // 900000)) FROM trips",
            "SELECT sum(pow(base_pay_cents, 3)) FROM trips",
            "SELECT sum(hourly_pay) FROM trips",
            "SELECT corr(base_pay_cents, hourly_pay) FROM trips",
            "hourly_pay ~ wait_s",
            "base_pay_cents ~ hourly_pay:platform",
            "SELECT stddev(base_pay_cents * wait_s) FROM trips",
            "SELECT sum(base_pay_cents * hour(started_at)) FROM trips",
            "SELECT sum(n) FROM (SELECT count(*) AS n FROM trips GROUP BY driver_id)",
            "base_pay_cents ~ wait_s + city",
            "base_pay_cents ~ wait_s | city",
            "base_pay_cents ~ wait_s | driver_id",
            "base_pay_cents ~ wait_s:distance_m",
            "base_pay_cents ~ log(wait_s)",
            "base_pay_cents ~ hour(started_at)",
            "base_pay_cents ~ I(coalesce(rider_fare_cents, 0))",
            &over_drivers(&NET.replace("42", "43"), "", ""),
            &over_drivers(&NET.replace("wait_s", "2 * wait_s"), "", ""),
            &over_drivers(NET, "", "WHERE r > 1500"),
            &format!("SELECT median(r) FROM (SELECT {NET} AS r FROM trips GROUP BY driver_id HAVING count(*) = 1)"),
        ],
    );
    let robust =
        Question::Regression { formula: "base_pay_cents ~ wait_s".into(), filter: None, errors: StandardErrors::Hc1 };
    assert_eq!(Plan::new(&schema(), &robust).unwrap().class().name(), "review");
}

#[test]
fn only_a_cost_that_the_charter_lists_is_standard_and_the_rewording_that_is_offered_is() {
    let by_city = |rate: &str| Question::Sql(format!("SELECT city, median({rate}) FROM trips GROUP BY city"));
    let question = by_city(&format!("36 * (1000 * {PAY} - 42 * distance_m) // (10 * duration_s)"));
    let schema = schema().with_costs(vec![20, 30]).unwrap();
    let Class::Review(review) = Plan::new(&schema, &question).unwrap().class().clone() else {
        panic!("it is standard")
    };
    let offered = by_city(&review.rewording[review.rewording.rfind("3600 *").unwrap()..]);
    assert_eq!(Plan::new(&schema, &offered).unwrap().class(), &Class::Rates);
    assert!(schema.with_costs(vec![1, 2, 3, 4]).is_err());
}

fn sums(text: &str) -> Sums {
    let Class::Sums(sums) = plan(text).class().clone() else { panic!("{text} is no question of sums") };
    sums
}

#[test]
fn a_question_of_sums_lists_the_columns_that_it_reads_and_whether_it_multiplies_them() {
    let read = |text| (sums(text).columns.len(), sums(text).has_products);
    assert_eq!(read("SELECT avg(wait_s), count(*) FROM trips GROUP BY platform"), (1, false));
    assert_eq!(read("SELECT sum(wait_s * distance_m) FROM trips"), (2, true));
    assert_eq!(read("wait_s ~ distance_m + surge_pct + platform"), (3, true));
    assert_eq!(Sums::cells(&schema()).cells(), 12);
}

#[test]
fn a_template_leaves_out_constants_and_spelling_and_nothing_else() {
    let template = |text: &str| plan(text).template().to_owned();
    let sql = "SELECT city, avg(tip_cents) AS tip FROM trips WHERE distance_m > 5000 AND service = 'ride' GROUP BY 1";
    assert_eq!(
        template(sql),
        "FROM trips\nWHERE (distance_m > ?) AND (service = ?)\nGROUP BY (city)\nSELECT city, avg(tip_cents)"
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
fn a_template_tells_how_fine_a_time_is() {
    let distinct = |form: &str, constants: &[&str]| {
        let template = |constant| plan(&form.replace('#', constant)).template().to_owned();
        std::collections::BTreeSet::from_iter(constants.iter().copied().map(template)).len()
    };
    let since = "SELECT city, sum(tip_cents) FROM trips WHERE started_at >= # GROUP BY city";
    assert_eq!(distinct(since, &["'2024-03-01'", "'2024-03-05'", "'2024-03-01 10:59:57'"]), 3);
    assert_eq!(distinct(since, &["'2024-03-01'", "DATE '2025-07-01'"]), 1);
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
        plan(sql).explain().last().unwrap().starts_with("It needs review, because it has figures of single drivers")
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

#[test]
fn asking_only_whether_an_aggregate_is_null_hides_nothing_from_reviewers() {
    let odd = "sum(0) FILTER (WHERE tip_cents = 417)";
    let told = [
        "SELECT count(*), CASE WHEN false THEN # IS NULL ELSE true END AS harmless FROM trips",
        "SELECT count(*) FROM trips HAVING true OR # IS NULL",
        "SELECT city, median(hourly_pay) FROM trips GROUP BY city HAVING # IS NOT NULL",
    ];
    for form in told {
        let plan = plan(&form.replace('#', odd));
        let description = plan.description().join(" ");
        assert_eq!(plan.class().name(), "review", "{form}");
        assert!(description.contains("417") && description.contains("feed each aggregate"), "{description}");
    }
    // A description leaves ORDER BY out, and finding a quantile publishes it.
    let untold = told.map(|form| form.replace('#', "median(tip_cents)"));
    for sql in untold.into_iter().chain([format!("SELECT count(*) FROM trips ORDER BY {odd} IS NULL")]) {
        let planned = Plan::new(&schema(), &Question::Sql(sql.clone()));
        assert!(planned.is_err_and(|refusal| refusal.to_string().contains("is not selected")), "{sql}");
    }
}
