//! Reviewers sign for what runs: questions that compute differently are never described alike.

use std::collections::HashMap;

use ledgerline_query::{Analysis, NamedQuestion, Plan, Question, Refusal, Schema, StandardErrors};

fn below(seed: &mut u64, bound: usize) -> usize {
    *seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
    (*seed >> 33) as usize % bound
}

fn schema(cities: usize) -> Schema {
    let names = |names: &[&str]| names.iter().map(ToString::to_string).collect();
    Schema::new(names(&["akron", "boise", "tulsa"][..cities]), names(&["uber", "lyft"])).unwrap()
}

fn study(question: &Question) -> Question {
    Question::Study(vec![NamedQuestion { name: "q".into(), question: question.clone() }])
}

/// From few enough parts that many pairs differ in only one. No two choices of a part compute the same.
fn random_question(seed: &mut u64) -> Question {
    let mut pick = |choices: &[&'static str]| choices[below(seed, choices.len())];
    let saved = pick(&["", "saved_at >= '2026-03-01' AND ", "saved_at < '2026-03-01' AND "]);
    let filter = saved.to_owned() + pick(&["duration_s >= 60", "duration_s > 60", "city = 'akron'", "city <> 'boise'"]);
    if pick(&["query", "query", "query", "regression"]) == "regression" {
        let terms = pick(&["distance_m", "distance_m + platform", "distance_m * platform", "I(distance_m // 7)"]);
        let formula = format!("{} ~ {terms}", pick(&["tip_cents", "bonus_cents"]));
        return Question::Regression { formula, filter: Some(filter), errors: StandardErrors::Classical };
    }
    let figure = pick(&[
        "sum(tip_cents)",
        "sum(tip_cents // 7)",
        "sum(tip_cents) // 7",
        "sum(tip_cents) FILTER (WHERE platform = 'uber')",
        "sum(CASE WHEN city = 'tulsa' THEN base_pay_cents ELSE tip_cents END)",
        "sum(tip_cents) - sum(bonus_cents)",
        "sum(tip_cents) + 1000000 * sum(bonus_cents)",
        "median(tip_cents)",
        "quantile_disc(tip_cents, 0.9)",
    ]);
    let key = pick(&[
        "platform",
        "hour(started_at)",
        "least(distance_m // 1000, 7)",
        "CASE WHEN distance_m = 123457 THEN 6 ELSE least(distance_m // 1000, 7) END",
        "CASE WHEN distance_m = 123458 THEN 6 ELSE least(distance_m // 1000, 7) END",
    ]);
    Question::Sql(format!("SELECT {key} AS k, {figure} AS f FROM trips WHERE {filter} GROUP BY 1"))
}

#[test]
fn random_questions_that_compute_differently_are_never_described_alike() {
    let (mut seed, mut seen, now) = (1, HashMap::new(), schema(3));
    let computed = |question: &Question| -> (_, Analysis) {
        let plan = Plan::new(&now, question).unwrap();
        (plan.days(), plan.analysis().clone())
    };
    for _ in 0..1500 {
        let question = random_question(&mut seed);
        // It is read before or after the last city is added, and runs after.
        let read = schema(2 + below(&mut seed, 2));
        for asked in [study(&question), question.clone()] {
            let Ok(plan) = Plan::new(&read, &asked) else { continue };
            if Plan::check_meaning(&read, &now, &asked).is_ok() {
                let other = seen.entry(plan.description()).or_insert_with(|| question.clone());
                assert!(computed(other) == computed(&question), "{other:?}\n{question:?}\n{:#?}", plan.description());
            }
        }
    }
    assert!(seen.len() > 800, "only {} descriptions", seen.len());
}

#[test]
fn an_added_city_voids_only_the_questions_whose_meaning_it_changes() {
    for (rest, holds) in [
        ("FROM trips", true),
        ("FROM trips GROUP BY city", true),
        ("FROM trips WHERE city = 'boise'", true),
        ("FROM trips WHERE city <> 'boise'", false),
        ("FROM trips WHERE city IN ('akron', 'boise')", false),
        ("FILTER (WHERE city <> 'tulsa' OR distance_m = 123457) FROM trips", false),
    ] {
        let question = Question::Sql(format!("SELECT sum(tip_cents) {rest}"));
        for asked in [study(&question), question] {
            let verdict = Plan::check_meaning(&schema(2), &schema(3), &asked);
            assert_eq!(verdict, holds.then_some(()).ok_or(Refusal::CityAdded), "{rest}");
            assert_eq!(Plan::check_meaning(&schema(3), &schema(3), &asked), Ok(()));
        }
    }
}
