//! Anybody may have a question planned, so none may take more than a bounded number of steps and bytes.

use ledgerline_lab::fuzz;
use ledgerline_query::budget::{FOR_A_GRID, FOR_A_PLAN, FOR_CIRCUITS, taken};
use ledgerline_query::{Question, Refusal, StandardErrors};

use crate::{coins, measured};

const MOST_MEMORY: usize = 300 << 20;
/// A step that was not counted shows as bytes that no step accounts for.
const BYTES_A_STEP: usize = 48;
/// The text, its tokens and its tree.
const PARSING: usize = 24 << 20;

/// Plans a question within the limits, and says how many steps that took.
fn plan(question: &Question) -> (Result<(), Refusal>, u64) {
    let before = taken();
    let (result, memory) = measured(|| fuzz::plan(question).map(drop));
    let steps = taken() - before;
    // There is one budget for the plan and one for its circuits, which are then made again for their cost.
    assert!(
        steps < FOR_A_PLAN + 2 * FOR_CIRCUITS && memory.peak < MOST_MEMORY,
        "{steps} steps, {} bytes: {question:?}",
        memory.peak
    );
    let accounted = PARSING + BYTES_A_STEP * steps as usize;
    assert!(memory.total < accounted, "{steps} steps allocated {} bytes: {question:?}", memory.total);
    (result, steps)
}

fn nested(before: &str, inside: &str, after: &str, depth: usize) -> String {
    format!("{}{inside}{}", before.repeat(depth), after.repeat(depth))
}

#[test]
fn a_short_question_that_spells_out_an_enormous_plan_is_answered_or_refused_within_the_budget() {
    let doubled = String::from_iter((0..31).map(|at| format!(", a{at} + a{at} AS a{}", at + 1)));
    let values = Vec::from_iter((0..3000).map(|value| value.to_string())).join(",");
    let selections = [
        format!("sum({})", nested("nullif(", "1", ", 7)", 44)),
        format!("sum({})", nested("nullif(", "tip_cents", ", 7)", 44)),
        format!("sum({})", nested("CASE ", "1", " WHEN 1 THEN 1 WHEN 2 THEN 2 END", 44)),
        format!("sum({})", nested("pow(", "tip_cents", ", 4)", 44)),
        nested("f(a = ", "1", " b)", 24),
        format!("count(*) AS a0{doubled}"),
        format!("count_if(hour(started_at) * 31 + day(started_at) IN ({values}))"),
    ];
    let tables = [nested("(", "trips JOIN", ")", 48), nested("((SELECT 1 FROM ", "trips", ") JOIN t)", 16)];
    let queries = selections.map(|items| format!("SELECT {items} FROM trips")).into_iter();
    for sql in queries.chain(tables.map(|table| format!("SELECT count(*) FROM {table}"))) {
        _ = plan(&Question::Sql(sql));
    }
    let formula = format!(
        "tip_cents ~ {}",
        vec!["(wait_s + distance_m + city + platform + service + bonus_cents)^255"; 200].join("+")
    );
    let (crossings, _) = plan(&Question::Regression { formula, filter: None, errors: StandardErrors::Classical });
    assert_eq!(crossings, Err(Refusal::TooIntricate));
}

#[test]
fn random_questions_stay_within_the_budget_and_take_the_same_steps_every_time() {
    let (mut planned, mut cut_short) = (0, 0);
    for seed in 0..120 {
        let question = fuzz::question(&coins("questions", seed).bytes::<96>());
        let (result, steps) = plan(&question);
        planned += usize::from(result.is_ok());
        cut_short += usize::from(result == Err(Refusal::TooIntricate));
        if result.is_ok() {
            assert_eq!(plan(&question).1, steps, "{question:?}");
        }
    }
    assert!(planned >= 10 && cut_short >= 3, "{planned} were planned, and {cut_short} cut short");
}

#[test]
fn a_grid_stays_within_the_budget_too() {
    let flags = |count| String::from_iter((2..2 + count).map(|at| format!(" + if(tip_cents % {at} = 0, 1, 2)")));
    let filters = String::from_iter((0..300).map(|at| format!(", count_if(wait_s * {at} > 7)")));
    let bands = String::from_iter((0..300).map(|at| format!(", count_if(duration_s > {at})")));
    let largest = [
        format!("SELECT sum(0{}) FROM trips", flags(13)),
        format!("SELECT sum(0{}) FROM trips", flags(40)),
        format!("SELECT count(*){filters} FROM trips"),
        format!("SELECT count(*){bands} FROM trips GROUP BY day(started_at)"),
        "SELECT city, avg(hour(started_at)) FROM trips GROUP BY city".to_owned(),
    ];
    let random = (0..120).map(|seed| fuzz::question(&coins("questions", seed).bytes::<96>()));
    for question in largest.map(Question::Sql).into_iter().chain(random) {
        let before = taken();
        let (_, memory) = measured(|| fuzz::plan_with(2, &question).map(drop));
        let steps = taken() - before;
        assert!(steps < FOR_A_PLAN + FOR_A_GRID + 2 * FOR_CIRCUITS, "{steps} steps: {question:?}");
        assert!(memory.peak < MOST_MEMORY, "{} bytes: {question:?}", memory.peak);
        assert!(memory.total < PARSING + BYTES_A_STEP * steps as usize, "{} bytes in all: {question:?}", memory.total);
    }
}

#[test]
fn no_deep_shape_overflows_the_stack_of_a_node() {
    let results = (0..600).map(|seed| fuzz::plan_as_a_node(fuzz::deep_question(&coins("depths", seed).bytes::<32>())));
    let too_deep = results.filter(|result| *result == Err(Refusal::TooDeep)).count();
    assert!(too_deep >= 60, "only {too_deep} were parsed to the end");
}

#[test]
fn the_largest_questions_of_a_study_are_within_the_budget() {
    let cities =
        Vec::from_iter(ledgerline_trips::cities(512).iter().take(500).map(|city| format!("'{city}'"))).join(", ");
    let net = "18 * sum(1000 * (base_pay_cents + tip_cents) - 42 * distance_m) // (5 * sum(duration_s + wait_s))";
    let queries = [
        "SELECT city, median(hourly_pay) FROM trips GROUP BY city".to_owned(),
        "SELECT city, hour(started_at), count(*), median(hourly_pay) FROM trips GROUP BY ALL".to_owned(),
        "SELECT date_trunc('month', started_at), median(hourly_pay) FROM trips GROUP BY ALL".to_owned(),
        "SELECT date_trunc('week', started_at), quantile_disc(hourly_pay, [0.25, 0.5]) FROM trips GROUP BY ALL"
            .to_owned(),
        format!(
            "SELECT w, median(net) FROM (SELECT date_trunc('week', started_at) AS w, {net} AS net FROM trips GROUP BY driver_id, w) GROUP BY w"
        ),
        "SELECT least(hourly_pay // 25, 400), count(*) FROM trips GROUP BY ALL".to_owned(),
        format!("SELECT city, avg(tip_cents) FROM trips WHERE city IN ({cities}) GROUP BY city"),
        format!(
            "SELECT city, platform, median(net) FROM (SELECT city, platform, {net} AS net FROM trips GROUP BY driver_id, city, platform) GROUP BY ALL"
        ),
    ];
    let formula =
        "log(base_pay_cents) ~ log(distance_m) + log(duration_s) + surge_pct * platform + service | city".to_owned();
    let regression = Question::Regression { formula, filter: None, errors: StandardErrors::Cluster };
    let within = ["city", "driver_id"].map(|absorbed| Question::Regression {
        formula: format!(
            "hourly_pay ~ log(distance_m) + wait_s + platform + service + C(month(started_at)) | {absorbed}"
        ),
        filter: None,
        errors: StandardErrors::Classical,
    });
    for question in queries.map(Question::Sql).into_iter().chain([regression]).chain(within) {
        let (result, steps) = plan(&question);
        assert_eq!(result, Ok(()), "{steps} steps: {question:?}");
        if let Question::Sql(_) = question {
            assert_eq!(fuzz::plan_with(2, &question).map(drop), Ok(()), "with reviewers: {question:?}");
        }
    }
}
