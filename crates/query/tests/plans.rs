//! What is planned, what is refused, and how outputs are finished. The engine's tests check plans against real rows.

use ledgerline_query::{
    Analysis, Answer, Expr, Filter, Measure, Outputs, Plan, Question, Refusal, Schema, StandardErrors,
};
use serde_json::json;

fn schema() -> Schema {
    let list = |names: &[&str]| names.iter().map(ToString::to_string).collect();
    Schema::new(list(&["oslo", "lima", "pune"]), list(&["uber", "lyft", "bolt"])).unwrap()
}

fn sql(text: &str) -> Result<Plan, Refusal> {
    Plan::new(&schema(), &Question::Sql(text.to_owned()))
}

fn regression(formula: &str) -> Question {
    Question::Regression { formula: formula.to_owned(), filter: None, errors: StandardErrors::Classical }
}

fn filter(condition: &str) -> Result<Plan, Refusal> {
    sql(&format!("SELECT count(*) FROM trips WHERE {condition}"))
}

#[test]
fn spellings_of_one_condition_plan_alike() {
    let analysis = |condition| filter(condition).unwrap().analysis().clone();
    let spellings: [&[&str]; 5] = [
        &[
            "started_at >= '2024-02-01' AND started_at < '2024-03-01'",
            "started_at BETWEEN DATE '2024-02-01' AND TIMESTAMP '2024-02-29 23:59:59'",
            "started_at::date BETWEEN '2024-02-01' AND '2024-02-29'::date",
            "NOT ('2024-02-01T00:00' > started_at OR started_at >= '2024-02-29 23:59:59.5')",
        ],
        &["hourly_pay > 1500", "hourly_pay >= 1500.25", "1501 <= HOURLY_PAY", "NOT hourly_pay <= 1500"],
        &["city IN ('lima', 'atlantis')", "city = 'lima'", "city < 'm'"],
        &[
            "isodow(started_at) >= 6",
            "EXTRACT(dow FROM started_at) IN (0, 6)",
            "date_part('dow', started_at) IN (6, 0)",
        ],
        &["quarter(started_at) = 2", "month(started_at) BETWEEN 4 AND 6"],
    ];
    for same in spellings {
        assert!(same.iter().all(|text| analysis(text) == analysis(same[0])), "{same:?}");
    }
    assert_ne!(analysis("started_at <= '2024-03-01'"), analysis("started_at < '2024-03-01'"));
}

#[test]
fn an_equals_sign_in_a_call_compares() {
    for aggregate in ["count_if(platform = 'uber')", "sum(if(platform = 'uber', 1, 0))"] {
        let plan = |aggregate: &str| sql(&format!("SELECT {aggregate} AS n FROM trips")).unwrap().analysis().clone();
        assert_eq!(plan(aggregate), plan(&aggregate.replace("platform = 'uber'", "(platform = 'uber')")));
    }
    assert_eq!(fitted("tip_cents ~ I(city = 'oslo')").groupings[1].cells(), 2);
}

#[test]
fn no_clause_is_silently_ignored() {
    for text in [
        "SELECT DISTINCT count(*) FROM trips",
        "SELECT count(*) FROM trips AS t (a, b)",
        "SELECT count(*) FROM (SELECT city FROM trips GROUP BY city)",
        "SELECT count(*) FROM (SELECT driver_id FROM trips GROUP BY driver_id LIMIT 12)",
        "SELECT count(*) FROM trips TABLESAMPLE (10 PERCENT)",
        "SELECT count(*) FROM trips, trips",
        "SELECT count(*) FROM trips QUALIFY 1 = 2",
        "SELECT count(*) FROM trips FETCH FIRST 1 ROWS ONLY",
        "SELECT count(*) FROM trips UNION SELECT count(*) FROM trips",
        "WITH trips AS (SELECT 1) SELECT count(*) FROM trips",
        "WITH d AS (SELECT driver_id FROM trips GROUP BY 1), e AS (SELECT 1) SELECT count(*) FROM d",
        "SELECT count(*) FROM trips; DROP TABLE trips",
    ] {
        assert!(matches!(sql(text), Err(Refusal::Clause(_))), "{text}: {:?}", sql(text));
    }
    for call in ["count(DISTINCT city)", "sum(DISTINCT tip_cents)", "sum(tip_cents) OVER ()", "sum(count(*))"] {
        let refusal = sql(&format!("SELECT {call} FROM trips"));
        assert!(matches!(refusal, Err(Refusal::Aggregate(_) | Refusal::Expression(_))), "{call}");
    }
}

#[test]
fn refusals_say_what_is_wrong() {
    assert!(matches!(sql("SELECT * FROM trips"), Err(Refusal::SinglesOut(_))));
    assert!(matches!(sql("SELECT city, count(*) FROM trips"), Err(Refusal::SinglesOut(_))));
    assert!(matches!(sql("SELECT count(*) FROM trips GROUP BY driver_id"), Err(Refusal::SinglesOut(_))));
    assert!(matches!(sql("SELECT count(*) FROM trips GROUP BY ROLLUP (city)"), Err(Refusal::Expression(_))));
    assert!(matches!(sql("SELECT count(*) FROM trips GROUP BY hourly_pay // 100"), Err(Refusal::Key(_))));
    assert!(matches!(sql("SELECT max(hourly_pay) FROM trips"), Err(Refusal::Extreme(_))));
    assert!(matches!(sql("SELECT quantile_disc(hourly_pay, 1.0) FROM trips"), Err(Refusal::Extreme(_))));
    assert!(matches!(sql("SELECT quantile_disc(tip_cents, 0.995) FROM trips"), Err(Refusal::Extreme(_))));
    assert!(matches!(sql("SELECT sum(tip_cents / duration_s) FROM trips"), Err(Refusal::Fraction(_))));
    assert!(matches!(sql("SELECT sum(log(duration_s)) FROM trips"), Err(Refusal::Expression(_))));
    assert!(matches!(sql("SELECT city FROM trips GROUP BY 1 ORDER BY sum(tip_cents)"), Err(Refusal::Unselected(_))));
    assert!(matches!(sql("SELECT median(tip_cents) - median(wait_s) FROM trips"), Err(Refusal::Unselected(_))));
    let drivers = "(SELECT driver_id, sum(tip_cents) AS tips FROM trips GROUP BY 1)";
    for outer in ["SELECT tips FROM {}", "SELECT sum(tips) FROM {} GROUP BY driver_id", "SELECT 1 FROM {}"] {
        assert!(matches!(sql(&outer.replace("{}", drivers)), Err(Refusal::SinglesOut(_))), "{outer}");
    }
    assert!(matches!(sql("SELECT sum(pay) FROM trips"), Err(Refusal::UnknownColumn { .. })));
    assert!(matches!(filter("started_at > '2024-03-01T10:00:00+02:00'"), Err(Refusal::Constant { .. })));
    assert!(matches!(filter("city = 5"), Err(Refusal::Expression(_))));
    assert!(matches!(filter("city LIKE 'o%'"), Err(Refusal::Expression(_))));
    let calendar = "SELECT count(*) FROM trips GROUP BY year(started_at), month(started_at), day(started_at)";
    assert!(matches!(sql(calendar), Err(Refusal::TooLarge { .. })));
    for formula in ["tip_cents", "tip_cents ~", "tip_cents ~ wait_s / city", "tip_cents ~ wait_s^2", "city ~ 1"] {
        assert!(matches!(Plan::new(&schema(), &regression(formula)), Err(Refusal::Term(_))), "{formula}");
    }
}

#[test]
fn a_refusal_names_the_nearest_thing_that_works() {
    let schema = Schema::new(vec!["new-york".into(), "st-paul".into()], vec!["doordash".into()]).unwrap();
    for (asked, nearest) in [
        ("count_if(city = 'New York')", "'new-york'"),
        ("count_if(city IN ('st-paul', 'NYC'))", "'new-york'"),
        ("count_if('st-pual' <> city)", "'st-paul'"),
        ("count_if(platform = 'DoorDash')", "'doordash'"),
        ("count_if(service = 'rides')", "'ride'"),
        ("count_if(platform = \"doordash\")", "single quotes"),
        ("count_if(city LIKE 'new%')", "city IN"),
        ("avg(tips)", "tip_cents is meant"),
        ("meidan(hourly_pay)", "median is meant"),
        ("percentile_cont(0.5) WITHIN GROUP (ORDER BY hourly_pay)", "quantile_disc"),
        ("sum(floor(wait_s / 60))", "a // b"),
        ("count(week(started_at))", "date_trunc('week'"),
    ] {
        let refusal =
            Plan::proofread(&schema, &Question::Sql(format!("SELECT {asked} FROM trips"))).unwrap_err().to_string();
        assert!(refusal.contains(nearest), "{asked}: {refusal}");
    }
}

#[test]
fn every_year_is_a_cell_though_only_those_that_the_filter_allows_are_computed() {
    for (condition, computed) in
        [("started_at < '2009-01-01'", 1), ("false", 1), ("year(started_at) IN (2020, 2025)", 2)]
    {
        let plan =
            sql(&format!("SELECT count(*) FROM trips WHERE {condition} GROUP BY year(started_at), city")).unwrap();
        let Ok(Answer::Rows(answer)) = plan.finish(&Outputs::Cells(vec![None; 3 * computed])) else {
            panic!("no rows")
        };
        let cells = (2010..=2041).flat_map(|year| ["lima", "oslo", "pune"].map(|city| json!([year, city])));
        assert_eq!(json!(answer.withheld), json!(Vec::from_iter(cells)), "{condition}");
    }
    let plan = sql("SELECT count(*) FROM trips WHERE false GROUP BY date_trunc('month', started_at)").unwrap();
    assert_eq!(json!(plan.finish(&Outputs::Cells(vec![None])).unwrap())["withheld"], json!([["2010-01-01"]]));
}

#[test]
fn statsmodels_spellings_mean_what_rs_do() {
    let [theirs, ours] = [
        "np.log(tip_cents) ~ np.log1p(wait_s) + I(wait_s ** 2) + C(city)",
        "log(tip_cents) ~ log1p(wait_s) + I(wait_s^2) + factor(city)",
    ];
    let template = |formula| Plan::new(&schema(), &regression(formula)).unwrap().template().to_owned();
    assert_eq!(template(theirs), template(ours));
}

#[test]
fn the_deepest_text_that_fits_does_not_overflow_the_stack() {
    for (link, end) in [("1+", "1"), ("true OR ", "true"), ("(", "true"), ("NOT ", "true"), ("-", "1")] {
        let result = filter(&(link.repeat(16_000 / link.len()) + end));
        assert_eq!(result.is_ok(), link == "true OR ");
    }
    assert!(filter(&("city".to_owned() + &"::a".repeat(5300))).is_err());
}

#[test]
fn rows_are_named_sorted_and_cut() {
    let plan =
        sql("select city, avg(tip_cents) AS tip, COUNT(*) from trips group by 1 order by tip desc limit 5").unwrap();
    let answer = plan.finish(&Outputs::Cells(vec![Some(vec![40, 10]), Some(vec![30, 20]), None])).unwrap();
    let expected = json!({
        "columns": ["city", "tip", "count_star()"],
        "types": ["text", "fraction", "integer"],
        "units": [null, "cents", null],
        "key_types": ["text"],
        "key_columns": [0],
        "rows": [["lima", "4/1", 10], ["oslo", "3/2", 20]],
        "withheld": [["pune"]],
        "withheld_values": [],
    });
    assert_eq!(serde_json::to_value(answer).unwrap(), expected);
    assert_eq!(plan.finish(&Outputs::Cells(vec![Some(vec![1]), None, None])), Err(Refusal::ForeignOutputs));
    assert!(plan.explain().iter().any(|line| line.contains("the numerator of tip")));
}

/// The sums that the engine would open, from rows of numbers and the level of the one factor.
fn cross_products(plan: &Plan, rows: &[(Vec<u128>, usize)]) -> Outputs {
    let Analysis::Regression(regression) = plan.analysis() else { panic!("not a regression") };
    let (width, mut sums) = (regression.numbers.len(), Vec::new());
    for (grouping, cell) in regression.groupings.iter().flat_map(|g| (0..g.cells()).map(move |cell| (g, cell))) {
        let inside: Vec<_> = rows.iter().filter(|(_, level)| grouping.keys().is_empty() || *level == cell).collect();
        sums.push(inside.len() as u128);
        sums.extend((0..width).map(|i| inside.iter().map(|(row, _)| row[i]).sum::<u128>()));
    }
    for (i, j) in (0..width).flat_map(|i| (i..width).map(move |j| (i, j))) {
        sums.push(rows.iter().map(|(row, _)| row[i] * row[j]).sum());
    }
    Outputs::CrossProducts(sums)
}

#[test]
fn the_later_of_collinear_terms_is_aliased_and_absent_levels_have_no_term() {
    // surge_pct is the same on every trip, and wait_s is 7 on uber and 0 on lyft. No trip is on bolt.
    let plan = Plan::new(&schema(), &regression("tip_cents ~ surge_pct + wait_s + factor(platform)")).unwrap();
    let rows = [(1, 0), (3, 0), (10, 1), (12, 1), (14, 1)].map(|(tip, p)| (vec![tip, 100, 7 - 7 * p as u128], 2 - p));
    let Ok(Answer::Fit(fit)) = plan.finish(&cross_products(&plan, &rows)) else { panic!("no fit") };
    assert_eq!(fit.aliased, ["surge_pct", "factor(platform)uber"]);
    let json = serde_json::to_value(&fit).unwrap();
    assert_eq!((&json["n"], &json["coef"]), (&json!(5), &json!({"(Intercept)": "12/1", "wait_s": "-10/7"})));
    // The residual variance is 10/3, and the intercept is the mean of three trips.
    assert!((fit.se[0].1.unwrap() - (10.0f64 / 9.0).sqrt()).abs() < 1e-12);
    assert_eq!(fit.r2, Some(12.0 / 13.0));
}

#[test]
fn a_factor_of_512_cities_is_solved() {
    let schema = Schema::new((0..512).map(|i| format!("c{i:03}")).collect(), vec!["uber".into()]).unwrap();
    let plan = Plan::new(&schema, &regression("tip_cents ~ distance_m + wait_s + surge_pct + city")).unwrap();
    let row = |city: u128, i: u128| {
        let (distance, wait, surge) = ((i * i * 7919 + city * 31) % 20_011, (i * 577 + city) % 601, 100 + i * i % 97);
        (vec![5 + 2 * distance + 3 * city, distance, wait, surge], city as usize)
    };
    let rows: Vec<_> = (0..512).flat_map(|city| (0..10 + city).map(move |i| row(city, i))).collect();
    let Ok(Answer::Fit(fit)) = plan.finish(&cross_products(&plan, &rows)) else { panic!("no fit") };
    let coef = &serde_json::to_value(&fit).unwrap()["coef"];
    assert_eq!(
        [&coef["(Intercept)"], &coef["distance_m"], &coef["wait_s"], &coef["cityc511"]],
        ["5/1", "2/1", "0/1", "1533/1"]
    );
}

#[test]
fn a_thin_level_is_named() {
    let plan = Plan::new(&schema(), &regression("tip_cents ~ factor(platform) + service")).unwrap();
    let thin = plan.finish(&Outputs::Thin(vec![2, 16]));
    let Err(Refusal::TooFewDrivers(thin)) = thin else { panic!("{thin:?}") };
    assert_eq!(thin.names, "factor(platform)lyft, factor(platform)uber:servicedelivery");
}

/// The last column of a query's only row, given the measures.
fn last_column(select: &str, measures: Vec<i128>) -> serde_json::Value {
    let answer = sql(&format!("SELECT {select} FROM trips")).unwrap().finish(&Outputs::Cells(vec![Some(measures)]));
    serde_json::to_value(answer.unwrap()).unwrap()["rows"][0].as_array().unwrap().last().unwrap().clone()
}

#[test]
fn a_divisor_that_is_a_quantile_less_a_count_may_be_negative() {
    let select = "median(surge_pct), count(*), 1 / (median(surge_pct) - count(*)) > 0";
    assert_eq!([50, 500].map(|trips| last_column(select, vec![100, trips])), [true, false]);
}

#[test]
fn a_cell_may_have_more_trips_than_a_driver_may() {
    let select = "count(*), 1 / (300000 - count(*)) > 0";
    assert_eq!([200_000, 400_000].map(|trips| last_column(select, vec![trips])), [true, false]);
}

/// The cities of an answer in order, given the measures of Lima, Oslo and Pune.
fn cities(query: &str, cells: [&[i128]; 3]) -> Vec<String> {
    let outputs = Outputs::Cells(cells.map(|cell| Some(cell.to_vec())).into());
    let Ok(Answer::Rows(answer)) = sql(query).unwrap().finish(&outputs) else { panic!("no rows") };
    answer.rows.iter().map(|row| row[0].to_string()).collect()
}

#[test]
fn sums_beyond_64_bits_are_sorted_by_their_values() {
    let query = "SELECT city, sum(tip_cents - pow(distance_m, 3)) FROM trips GROUP BY 1 ORDER BY 2";
    assert_eq!(cities(query, [&[1 << 70], &[5], &[-1 << 70]]), ["pune", "oslo", "lima"]);
}

#[test]
fn of_two_columns_with_one_name_having_means_the_last() {
    let query = "SELECT city, count(*) AS a, sum(tip_cents) AS a FROM trips GROUP BY 1 HAVING a > 100";
    assert_eq!(cities(query, [&[20, 500], &[500, 20], &[20, 20]]), ["lima"]);
}

#[test]
fn a_bound_that_has_overflowed_does_not_shrink_by_division() {
    let [up, down] = [("*", 3), ("//", 2)].map(|(op, times)| format!(" {op} 10000000000000000000").repeat(times));
    let plan = sql(&format!("SELECT count(*) FROM trips HAVING sum(surge_pct){up}{down} // count(*) > 1000")).unwrap();
    let Analysis::Table(table) = plan.analysis() else { panic!("no table") };
    let Some(Measure::Derived(Expr::Case(arms))) = table.measures.last() else { panic!("no secret condition") };
    let Filter::Among(quotient, ..) = &arms[0].0 else { panic!("no comparison") };
    assert!(quotient.bounds(100).high >= 10i128.pow(21));
}

#[test]
fn brackets_do_not_hide_a_position_or_an_alias_from_order_by() {
    for by in ["(2)", "(city)"] {
        let query = format!("SELECT city AS place, count(*) AS city FROM trips GROUP BY 1 ORDER BY {by}");
        assert_eq!(cities(&query, [&[30], &[20], &[10]]), ["pune", "oslo", "lima"], "{by}");
    }
}

#[test]
fn brackets_do_not_let_an_alias_hide_a_column_from_group_by() {
    let plan = sql("SELECT city < 'm' AS city, count(*) FROM trips GROUP BY (city)").unwrap();
    assert!(matches!(plan.analysis(), Analysis::Table(table) if table.grouping.cells() == 3));
}

#[test]
fn what_duckdb_would_read_another_way_is_refused() {
    let ambiguous = [
        "SELECT count(*) AS city, city FROM trips GROUP BY city ORDER BY city",
        "SELECT surge_pct // 100 AS surge_pct, count(*) FROM trips GROUP BY 1 HAVING surge_pct // 100 > 1",
        "SELECT sum(a_1) FROM (SELECT count(*) a, sum(wait_s) a, sum(tip_cents) a_1 FROM trips GROUP BY driver_id)",
        "SELECT count(*) FROM trips WHERE (wait_s > 9) > (tip_cents > 9) IN (false)",
        "SELECT count(*) FROM trips WHERE (wait_s > 9) = (tip_cents > 9) BETWEEN false AND true",
        "SELECT 1 FROM trips GROUP BY ALL",
        "SELECT count(*), city AS trips FROM trips GROUP BY trips",
        "SELECT sum(rider_fare_cents) ISNULL FROM trips",
    ];
    assert_eq!(Vec::from_iter(ambiguous.into_iter().filter(|query| sql(query).is_ok())), [""; 0]);
    sql("SELECT city AS city, sum(wait_s) AS wait_s FROM trips GROUP BY 1 HAVING sum(wait_s) > 9 OR city < 'm'")
        .unwrap();
}

fn fitted(formula: &str) -> std::sync::Arc<ledgerline_query::Regression> {
    let plan = Plan::new(&schema(), &regression(formula)).unwrap();
    let Analysis::Regression(regression) = plan.analysis() else { panic!("no regression") };
    regression.clone()
}

#[test]
fn variables_of_one_value_but_two_names_are_two_variables() {
    assert_eq!(fitted("tip_cents ~ wait_s:I(wait_s)").numbers, fitted("tip_cents ~ I(wait_s^2)").numbers);
    assert_eq!(fitted("tip_cents ~ I(wait_s^2) + I(WAIT_S ^ 2)"), fitted("tip_cents ~ I(wait_s^2)"));
}

#[test]
fn a_null_in_a_term_that_is_taken_out_still_leaves_the_trip_out() {
    let with_fares = fitted("tip_cents ~ wait_s + rider_fare_cents").filter.clone();
    assert_eq!(fitted("tip_cents ~ wait_s + rider_fare_cents - rider_fare_cents").filter, with_fares);
}

#[test]
fn a_power_that_r_or_duckdb_would_bind_another_way_is_refused() {
    let (formula, filter) = ("tip_cents ~ wait_s".to_owned(), Some("-surge_pct^2 > 0".to_owned()));
    let filtered = Question::Regression { formula, filter, errors: StandardErrors::Classical };
    let questions = [regression("tip_cents ~ I(surge_pct^1^2)"), filtered];
    assert_eq!(questions.map(|question| Plan::new(&schema(), &question).is_ok()), [false; 2]);
}
