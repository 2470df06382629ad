//! What could be read in two ways is refused, and what is answered is written as it is.

use ledgerline_query::{Analysis, Answer, Outputs, Plan, Question, Refusal, Schema, SmallCities, StandardErrors};
use serde_json::json;

fn plan(question: Question) -> Result<Plan, Refusal> {
    let list = |names: &[&str]| names.iter().map(ToString::to_string).collect();
    Plan::new(&Schema::new(list(&["oslo", "lima", "pune"]), list(&["uber", "lyft"])).unwrap(), &question)
}

fn sql(text: &str) -> Result<Plan, Refusal> {
    plan(Question::Sql(text.to_owned()))
}

fn regression(formula: &str) -> Result<Plan, Refusal> {
    plan(Question::Regression { formula: formula.to_owned(), filter: None, errors: StandardErrors::Classical })
}

fn finished(text: &str, cells: Vec<Option<Vec<i128>>>) -> serde_json::Value {
    json!(sql(text).unwrap().finish(&Outputs::Cells(cells)).unwrap())
}

/// Each is a chain that the parser builds in a loop, so its own limit on nesting does not see it.
#[test]
fn a_deep_question_is_refused_for_its_depth_on_a_small_stack() {
    let chains = [
        ("SELECT foo(1::int", "[]", "+1+1) FROM trips"),
        ("SELECT foo(1", "+1", ") FROM trips"),
        ("SELECT foo(1", "::a", ") FROM trips"),
        ("SELECT foo(1", " IS NULL", ") FROM trips"),
        ("SELECT foo(1", "::STRUCT(a INT,b INT)", ") FROM trips"),
        ("SELECT foo(\"')\"", "+'\"))'", ") FROM trips"),
        ("SELECT foo((SELECT 1,1", " UNION SELECT 1,1", ")) FROM trips"),
        ("SELECT count(*) FROM trips WHERE 1", "+1", " > 0 OR true"),
    ];
    let refused = move || {
        let is_too_deep = |result| matches!(result, Err(Refusal::TooDeep));
        for (before, link, after) in chains {
            assert!(is_too_deep(sql(&format!("{before}{}{after}", link.repeat(16_000 / link.len())))), "{link}");
        }
        for (brackets, terms) in [(7150, 1000), (3500, 4500), (6000, 2000), (2000, 6000), (300, 300)] {
            let deep = format!("1::int{}{}", "[]".repeat(brackets), "+1".repeat(terms));
            assert!(is_too_deep(sql(&format!("SELECT {deep} FROM trips"))));
            assert!(sql(&format!("SELECT {deep} FROM trips )")).is_err());
            assert!(regression(&format!("tip_cents ~ I({deep})")).is_err());
            let (formula, errors) = ("tip_cents ~ 1".to_owned(), StandardErrors::Classical);
            assert!(is_too_deep(plan(Question::Regression { formula, filter: Some(deep), errors })));
        }
        let product = Vec::from_iter((0..900).map(|at| format!("I(wait_s+{at})"))).join(":");
        assert!(matches!(regression(&format!("tip_cents ~ {product}")), Err(Refusal::TooLarge { .. })));
    };
    std::thread::Builder::new().stack_size(256 << 10).spawn(refused).unwrap().join().unwrap();
}

#[test]
fn a_long_list_of_conditions_is_not_deep() {
    let all = |joint: &str| Vec::from_iter((0..900).map(|at| format!("wait_s={at}"))).join(joint);
    for condition in [all(" OR "), format!("true AND NOT ({}) AND false OR true", all(" OR ")), all(" AND ")] {
        sql(&format!("SELECT count(*) FROM trips WHERE {condition}")).unwrap();
    }
    let analysis = |it| sql(&format!("SELECT count(*) FROM trips WHERE {it}")).unwrap().analysis().clone();
    assert_eq!(
        analysis("wait_s = 1 OR NOT wait_s = 2 AND wait_s BETWEEN 3 AND 4 AND tip_cents = 5 OR wait_s = 6"),
        analysis("(wait_s = 1) OR ((NOT wait_s = 2) AND (wait_s BETWEEN 3 AND 4) AND (tip_cents = 5)) OR (wait_s = 6)")
    );
}

#[test]
fn a_key_beyond_64_bits_is_written_alike_in_a_row_and_where_it_is_withheld() {
    let query = "SELECT quarter(started_at) * 9000000000000000000, count(*) FROM trips GROUP BY 1";
    let answer = finished(query, vec![None, None, Some(vec![7]), None]);
    assert_eq!(answer["rows"], json!([["27000000000000000000/1", 7]]));
    let withheld = json!([[9_000_000_000_000_000_000u64], [18_000_000_000_000_000_000u64], ["36000000000000000000/1"]]);
    assert_eq!(answer["withheld"], withheld);
}

#[test]
fn a_key_with_too_many_dates_is_refused_and_not_taken_for_a_number() {
    let between = |first| format!("FROM trips WHERE started_at >= '{first}' AND started_at < '2025-08-10' GROUP BY 1");
    let key = "CASE WHEN tip_cents > 0 THEN started_at::DATE END";
    sql(&format!("SELECT {key}, count(*) {}", between("2025-01-01"))).unwrap();
    assert!(matches!(sql(&format!("SELECT {key}, count(*) {}", between("2020-01-01"))), Err(Refusal::Key(_))));

    let shown = "started_at::DATE, CASE WHEN count(*) > 50 THEN started_at::DATE END";
    sql(&format!("SELECT {shown} {}", between("2025-01-01"))).unwrap();
    assert!(matches!(sql(&format!("SELECT {shown} {}", between("2020-01-01"))), Err(Refusal::Expression(_))));
}

#[test]
fn spellings_that_duckdb_reads_otherwise_are_refused() {
    let counted = |rest: &str| sql(&format!("SELECT hour(started_at), count(*) FROM trips {rest}")).is_ok();
    let misread = [
        "-- one city\rWHERE city = 'oslo'\nGROUP BY 1",
        "WHERE '2024-1-2' BETWEEN started_at AND '2024-01-03' GROUP BY 1",
        "WHERE '2024-1-2' IN ('2024-01-02', started_at) GROUP BY 1",
        "WHERE '2024-1-2' IN (DATE '2024-03-01', '2024-01-02') GROUP BY 1",
        "GROUP BY 1 ORDER BY - -2",
        "GROUP BY 1 ORDER BY -(-(2))",
        "GROUP BY 1 ORDER BY -2",
        "GROUP BY 1, - -2",
    ];
    assert_eq!(Vec::from_iter(misread.into_iter().filter(|rest| counted(rest))), [""; 0]);
    let plain = [
        "-- one city\r\nWHERE city = 'oslo' GROUP BY 1 -- by hour\r",
        "WHERE started_at BETWEEN '2024-1-2' AND '2024-01-03' GROUP BY 1",
        "WHERE 'oslo' IN (city, 'lima') GROUP BY 1 ORDER BY -count(*), 2",
    ];
    assert_eq!(Vec::from_iter(plain.into_iter().filter(|rest| !counted(rest))), [""; 0]);
}

#[test]
fn a_level_is_pooled_by_its_value_however_that_is_spelt() {
    let pooled = |key: &str, levels: &str| {
        let (formula, errors) = (format!("tip_cents ~ pool({key}, {levels})"), StandardErrors::Classical);
        let filter = Some("started_at::DATE BETWEEN '2024-01-01' AND '2024-01-09'".to_owned());
        plan(Question::Regression { formula, filter, errors }).unwrap().analysis().clone()
    };
    assert_eq!(pooled("hour(started_at)", "2.0, 1.00, 2.5"), pooled("hour(started_at)", "1, 2"));
    let days = |levels| pooled("date(started_at)", levels);
    assert_eq!(days("'2024-1-2', DATE '2024-01-03'"), days("'2024-01-02', '2024-01-03'"));
}

#[test]
fn two_coefficients_never_have_one_name() {
    let twice = "tip_cents ~ pool(hour(started_at), 8, 9, 10) + pool(hour(started_at), 9, 10, 11)";
    let label = "tip_cents ~ pool(CASE WHEN wait_s > 9 THEN '(other)' ELSE city END, 'oslo') - 1";
    for formula in [twice, label] {
        assert!(matches!(regression(formula), Err(Refusal::Namesakes(_))), "{formula}");
    }
    regression("tip_cents ~ pool(hour(started_at), 8, 9) * wait_s + factor(hour(started_at))").unwrap();
}

#[test]
fn a_root_is_the_nearest_float() {
    // A float's own root is rounded to nearest, and so is its quotient.
    let value = |select: &str, measures| {
        finished(&format!("SELECT {select} FROM trips"), vec![Some(measures)])["rows"][0][0].clone()
    };
    for whole in 1..300 {
        assert_eq!(value("sqrt(sum(wait_s))", vec![whole]), (whole as f64).sqrt());
        assert_eq!(value("sqrt(sum(wait_s) / count(*))", vec![whole * whole, 49]), whole as f64 / 7.0, "{whole}");
        assert_eq!(value("corr(wait_s, wait_s)", vec![13, whole, 7 * whole * whole]), 1.0, "{whole}");
    }
}

#[test]
fn roots_that_cancel_give_just_a_half_or_just_zero() {
    let value = |select: &str, whole| {
        let select = select.replace('R', "sqrt(S)").replace('S', "sum(wait_s)");
        finished(&format!("SELECT {select} FROM trips"), vec![Some(vec![whole])])["rows"][0][0].clone()
    };
    for whole in (1..200).step_by(2).chain([999_999_999_999]) {
        assert_eq!(value("round(R * R / 2)", whole), (whole / 2 + 1) as f64, "{whole}");
        assert_eq!(value("round((0 - R) * R / 2)", whole), (-whole / 2 - 1) as f64, "{whole}");
        assert_eq!(value("round(R * R / 20, 1)", whole), (whole / 2 + 1) as f64 / 10.0, "{whole}");
        assert_eq!(value("R * R - S", whole), 0.0, "{whole}");
        assert_eq!(value("sqrt(R * R - S)", whole), 0.0, "{whole}");
        assert!(value("1 / (sqrt(S * 4) - 2 * R)", whole).is_null(), "{whole}");
        let zero = "((R + S / R) * (R + S / R) + sqrt(4 * S) - 2 * R - 4 * S)";
        assert_eq!(value(zero, whole), 0.0, "{whole}");
        assert!(value(&format!("1 / {zero}"), whole).is_null(), "{whole}");
        let apart = value("1 / (sqrt(S + 1) - R)", whole).as_f64().unwrap();
        assert!((apart / (((whole + 1) as f64).sqrt() + (whole as f64).sqrt()) - 1.0).abs() < 1e-15, "{whole}");
    }
}

/// The types and the units of a query's columns.
fn described(query: &str) -> [serde_json::Value; 2] {
    let Analysis::Table(table) = sql(query).unwrap().analysis().clone() else { panic!("no table") };
    let answer = finished(query, vec![None; table.grouping.cells()]);
    [answer["types"].clone(), answer["units"].clone()]
}

#[test]
fn the_plan_gives_each_column_its_type() {
    let query =
        "SELECT '24/7', date_trunc('year', started_at), count(*) > 9, count(*), avg(wait_s), round(avg(wait_s)),
        var_pop(wait_s), round(stddev(wait_s)), quantile_disc(wait_s / 60, [0.5]) FROM trips GROUP BY 2";
    let types = ["text", "date", "boolean", "integer", "fraction", "integer", "fraction", "float", "fraction"];
    assert_eq!(described(query)[0], json!(types));
}

#[test]
fn a_column_has_a_unit_only_if_it_surely_has_that_one() {
    let net = "3600 * (1000 * (base_pay_cents + tip_cents) - 42 * distance_m) // (1000 * (duration_s + wait_s))";
    for (item, unit) in [
        ("quantile_disc(hourly_pay, [0.25, 0.5])", Some("cents_per_hour")),
        (&format!("median({net})"), Some("cents_per_hour")),
        ("sum(base_pay_cents) * 3600 / sum(duration_s)", Some("cents_per_hour")),
        ("round(sum(coalesce(rider_fare_cents, 0) - tip_cents) / count(*))", Some("cents")),
        ("stddev(least(tip_cents, 500))", Some("cents")),
        ("avg(duration_s) FILTER (WHERE tip_cents > 0)", Some("seconds")),
        ("corr(tip_cents, base_pay_cents)", None),
        ("variance(tip_cents)", None),
        ("100 * sum(tip_cents) // sum(base_pay_cents)", None),
        ("sum(tip_cents) / sum(base_pay_cents)", None),
        ("sum(tip_cents) / 100", None),
        ("sum(tip_cents + distance_m)", None),
        ("sum(CASE WHEN tip_cents > 0 THEN 1 ELSE 0 END) AS tip_cents", None),
        ("median(least(hourly_pay // 500, 20))", None),
    ] {
        assert_eq!(described(&format!("SELECT {item} FROM trips"))[1], json!([unit]), "{item}");
    }
    let inner =
        "SELECT sum(tip_cents) * 3600 // sum(duration_s) AS rate, count(*) AS cents FROM trips GROUP BY driver_id";
    let units = &described(&format!("SELECT median(rate), median(cents) FROM ({inner})"))[1];
    assert_eq!(*units, json!(["cents_per_hour", null]));
}

#[test]
fn a_number_is_printed_exactly_or_to_six_digits() {
    let printed = |select: &str, measures: [i128; 2]| {
        let plan = sql(&format!("SELECT {select} FROM trips")).unwrap();
        let Ok(Answer::Rows(answer)) = plan.finish(&Outputs::Cells(vec![Some(measures.into())])) else {
            panic!("no rows")
        };
        answer.rows[0][0].printed()
    };
    for (measures, expected) in [
        ([391_283_252_385_876_103_015, 1], "391283252385876103015"),
        ([391_283_252_385_876_103_016, 3], "130427750795292034338.67"),
        ([2707, 10_000], "0.2707"),
        ([-4, 3000], "-0.00133333"),
        ([2000, 3], "666.667"),
        ([1, 3_000_000_000], "3.33333e-10"),
        ([0, 7], "0"),
    ] {
        assert_eq!(printed("avg(tip_cents - wait_s)", measures), expected);
    }
    let roots = [[2, 1], [2, 100_000_000_000_000], [961, 100]].map(|it| printed("sqrt(avg(wait_s))", it));
    assert_eq!(roots, ["1.41421", "1.41421e-7", "3.1"]);
}

#[test]
fn a_city_that_was_added_later_is_no_slip_in_a_question_about_an_earlier_version() {
    let schema = |cities: &[&str]| Schema::new(cities.iter().map(ToString::to_string).collect(), vec!["uber".into()]);
    let [old, latest] = [&["portland"][..], &["portland", "portland-me"]].map(|cities| schema(cities).unwrap());
    let count = |city: &str| Question::Sql(format!("SELECT count(*) FROM trips WHERE city = '{city}'"));
    let fit = |city: &str| {
        let (formula, filter) = (format!("tip_cents ~ I(city = '{city}')"), Some(format!("city <> '{city}'")));
        Question::Regression { formula, filter, errors: StandardErrors::Classical }
    };
    for question in [count, fit] {
        Plan::proofread(&latest, &question("portland-me")).unwrap();
        Plan::new(&old, &question("portland-me")).unwrap();
        assert!(matches!(Plan::proofread(&latest, &question("protland")), Err(Refusal::UnknownLabel { .. })));
    }
}

/// Each is followed by the nearest that DuckDB takes.
#[test]
fn what_duckdb_refuses_is_not_answered() {
    for (careless, mended) in [
        ("count(*) hour FROM trips", "count(*) AS hour FROM trips"),
        ("count(*) NOT FROM trips", "count(*) n FROM trips"),
        ("count(*) AS unique FROM trips ORDER BY unique", "count(*) AS unique FROM trips ORDER BY \"unique\""),
        ("count(*) FROM trips AS only", "count(*) FROM trips AS \"only\""),
        ("count(*) AS \"\" FROM trips", "count(*) AS \" \" FROM trips"),
        (
            "count(*) FROM trips WHERE wait_s <> tip_cents = true",
            "count(*) FROM trips WHERE (wait_s <> tip_cents) = true",
        ),
        (
            "count(*) FROM trips WHERE true BETWEEN wait_s = 1 AND true",
            "count(*) FROM trips WHERE true BETWEEN (wait_s = 1) AND true",
        ),
        (
            "surge_pct, surge_pct + count(*) FROM trips GROUP BY ALL",
            "surge_pct, surge_pct + count(*) FROM trips GROUP BY 1",
        ),
        (
            "surge_pct AS s, count(*) FROM trips GROUP BY ALL ORDER BY -s",
            "surge_pct AS s, count(*) FROM trips GROUP BY ALL ORDER BY s",
        ),
        ("count(*) FILTER n FROM trips", "count(*) FILTER (WHERE wait_s > 0) n FROM trips"),
        ("sum(nullif(ALL wait_s, 1)) FROM trips", "sum(nullif(wait_s, 1)) FROM trips"),
        ("count(*) FROM trips WHERE NULL IN (wait_s, city)", "count(*) FROM trips WHERE NULL IN (wait_s, 5)"),
        ("n + 1, count(*) AS n FROM trips", "count(*) AS n, n + 1 FROM trips"),
        ("round(avg(wait_s), 1.) FROM trips", "round(avg(wait_s), 1) FROM trips"),
        ("sum(nullif(wait_s, 1,)) FROM trips", "sum(nullif(wait_s, 1)) FROM trips"),
        ("count(*) FROM trips ORDER BY 1L", "count(*) FROM trips ORDER BY 1"),
    ] {
        let is_answered = [careless, mended].map(|rest| sql(&format!("SELECT {rest}")).is_ok());
        assert_eq!(is_answered, [false, true], "{careless}");
    }
}

/// The answer with every cell withheld, while Oslo is a small city.
fn all_withheld(query: &str) -> serde_json::Value {
    let plan = sql(query).unwrap().with_small_cities(SmallCities { cities: vec![0], others_since: None });
    let Analysis::Table(table) = plan.analysis() else { panic!("no table") };
    json!(plan.finish(&Outputs::Cells(vec![None; table.grouping.cells()])).unwrap())
}

#[test]
fn a_cell_that_where_rules_out_is_not_withheld_for_want_of_drivers() {
    for (key, condition, unasked) in [
        ("city", "city IN ('oslo', 'lima')", json!([["pune"]])),
        ("city", "city = 'lima' OR (city = 'pune' AND wait_s > 0)", json!([["oslo"]])),
        ("city", "city = 'nowhere'", json!([["lima"], ["oslo"], ["pune"]])),
        ("platform", "city = 'lima' AND city = 'pune'", json!([["lyft"], ["uber"]])),
        ("platform", "platform = 'uber' AND wait_s > 0", json!([["lyft"]])),
        ("platform", "platform = 'uber' OR wait_s > 0", json!(null)),
        ("platform", "(platform = 'uber' AND wait_s > 0) OR (platform = 'uber' AND tip_cents > 0)", json!([["lyft"]])),
    ] {
        let trips = format!("trips WHERE {condition}");
        for source in [format!("(SELECT {key}, count(*) AS n FROM {trips} GROUP BY driver_id, {key})"), trips] {
            let answer = all_withheld(&format!("SELECT {key}, count(*) FROM {source} GROUP BY {key}"));
            assert_eq!(answer["withheld_unasked"], unasked, "{source}");
        }
    }
}

#[test]
fn what_mixes_small_cities_with_others_says_that_they_did_not_count() {
    for (rest, mixes) in
        [("", true), ("GROUP BY platform", true), ("GROUP BY city", false), ("WHERE city > 'p'", false)]
    {
        let answer = all_withheld(&format!("SELECT median(tip_cents) FROM trips {rest}"));
        assert_eq!(answer["withheld_partly_small"] == true, mixes, "{rest}");
    }
    for cities in [vec![], vec![0]] {
        let (mixes, small) = (!cities.is_empty(), SmallCities { cities, others_since: None });
        let plan = regression("rider_fare_cents ~ duration_s").unwrap().with_small_cities(small);
        let refusal = plan.finish(&Outputs::AuditedSums { fat: vec![false], sums: None }).unwrap_err();
        assert_eq!(refusal.to_string().contains("small cities"), mixes, "{refusal}");
    }
}

#[test]
fn a_row_that_a_limit_cuts_is_named_if_what_ranks_it_is_withheld() {
    let unranked = |rest: &str| {
        let lyft = "sum(tip_cents) FILTER (WHERE platform = 'lyft') AS tips";
        let plan = sql(&format!("SELECT city, count(*) AS n, {lyft} FROM trips GROUP BY city {rest}")).unwrap();
        let Analysis::Table(table) = plan.analysis() else { unreachable!() };
        let mut cells = table.without_tests(&vec![Some(vec![1; table.measures.len()]); 3]);
        cells[2].as_mut().unwrap()[1..].fill(None);
        json!(plan.finish(&Outputs::AuditedCells { fat: Vec::new(), cells }).unwrap())["withheld_unranked"].clone()
    };
    for rest in ["ORDER BY tips DESC LIMIT 1", "ORDER BY tips NULLS FIRST LIMIT 2 OFFSET 1"] {
        assert_eq!(unranked(rest), json!([["pune"]]), "{rest}");
    }
    for rest in ["ORDER BY tips", "ORDER BY city LIMIT 1"] {
        assert_eq!(unranked(rest), json!(null), "{rest}");
    }
}

#[test]
fn a_key_may_have_few_values_that_lie_far_apart() {
    let levels = |key: &str| {
        let plan = sql(&format!("SELECT {key}, count(*) FROM trips GROUP BY 1")).ok()?;
        let Analysis::Table(table) = plan.analysis() else { unreachable!() };
        Some(Vec::from_iter(table.grouping.keys()[0].levels.iter().map(|it| (json!(it.label), it.rows.clone()))))
    };
    let band = "least(rider_fare_cents // 500, 20)";
    for band in [band, "rider_fare_cents // 500"] {
        for (key, times, plus) in [(format!("{band} * 500"), 500, 0), (format!("250 - 500 * ({band})"), -500, 250)] {
            let relabel =
                |(label, rows): (serde_json::Value, _)| (json!(label.as_i64().map(|it| it * times + plus)), rows);
            let mut expected = Vec::from_iter(levels(band).unwrap().into_iter().map(relabel));
            expected.sort_by_key(|it| it.0.as_i64().unwrap_or(i64::MAX));
            assert!(levels(&key) == Some(expected), "{key}");
        }
    }
    assert!(levels("tip_cents * 2").is_none());
}

#[test]
fn the_cells_of_a_fit_have_its_where() {
    let (formula, filter) = ("tip_cents ~ 1".into(), Some("wait_s < 5 OR wait_s > 9 -- odd".into()));
    let question = Question::Regression { formula, filter, errors: StandardErrors::Classical }.dropping_thin();
    let plan = Plan::to_run(&Schema::new(vec!["oslo".into()], vec!["uber".into()]).unwrap(), &question, 2).unwrap();
    let Analysis::Regression(regression) = plan.analysis() else { unreachable!() };
    let fat = vec![true; regression.audit.as_ref().unwrap().grid.atoms().len()];
    let fit = plan.finish(&Outputs::AuditedSums { fat, sums: Some(vec![12; 3]) }).unwrap();
    assert_eq!(json!(fit)["cells"], json!(["(wait_s < 5 OR wait_s > 9 -- odd\n) AND (true)"]));
}

mod open_bugs {
    /// RS19.
    #[test]
    #[should_panic(expected = "combinations of keys other than city")]
    fn a_table_may_have_all_its_cells_without_the_city() {
        let keys = "hour(started_at), isodow(started_at), least(tip_cents // 100, 20)";
        super::sql(&format!("SELECT {keys}, count(*) FROM trips GROUP BY ALL")).map(drop).unwrap();
    }
}
