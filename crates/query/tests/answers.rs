//! What could be read in two ways is refused, and what is answered is written as it is.

use ledgerline_query::{Outputs, Plan, Question, Refusal, Schema, StandardErrors};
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
