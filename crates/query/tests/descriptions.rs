//! Reviewers sign for what runs: questions that compute differently are never described alike.

use std::collections::HashMap;

use ledgerline_query::{NamedQuestion, Plan, Question, Refusal, Schema, StandardErrors};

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

/// The parts of each kind of question. No two choices of a part compute the same.
type Parts = &'static [&'static [&'static str]];

const SAVED: &[&str] = &["", "saved_at >= '2026-03-01' AND", "saved_at < '2026-03-01' AND"];
const FILTERS: &[&str] = &[
    "duration_s >= 60",
    "duration_s > 60",
    "city <> 'boise'",
    "(city < 'c' OR distance_m = 123457)",
    "(wait_s > 5 OR surge_pct > 100) AND duration_s > 60",
    "(wait_s > 5 OR surge_pct > 100 AND duration_s > 60)",
];
const TABLE: Parts = &[
    &["SELECT"],
    &[
        "platform,",
        "hour(started_at),",
        "least(distance_m // 1000, 7),",
        "CASE WHEN distance_m = 123457 THEN 6 ELSE least(distance_m // 1000, 7) END,",
        "CASE WHEN distance_m = 123458 THEN 6 ELSE least(distance_m // 1000, 7) END,",
    ],
    &[
        "sum(",
        "avg(",
        "median(",
        "var_pop(",
        "var_samp(",
        "stddev_pop(",
        "stddev(",
        "covar_pop(wait_s,",
        "covar_samp(wait_s,",
    ],
    &["tip_cents", "bonus_cents", "CASE WHEN city = 'tulsa' THEN base_pay_cents ELSE tip_cents END"],
    &[")", "// 7)", ") // 7", "% 7)", ") % 7", ") / 7", ") FILTER (WHERE service = 'ride')"],
    &["", "+ 1", "- sum(duration_s)", "+ 1000000 * sum(duration_s)"],
    &["FROM trips WHERE"],
    SAVED,
    FILTERS,
    &[
        "GROUP BY 1",
        "GROUP BY 1 HAVING count(*) > 50",
        "GROUP BY 1 HAVING sum(wait_s) = 50",
        "GROUP BY 1 HAVING sum(wait_s) = 51",
    ],
];
const OVER_DRIVERS: Parts = &[
    &[
        "SELECT median(a)",
        "SELECT median(a // 7)",
        "SELECT quantile_disc(a, 0.9)",
        "SELECT count(*) FILTER (WHERE a > 7)",
    ],
    &["FROM (SELECT"],
    &["sum(tip_cents) AS a,", "sum(tip_cents // 3) AS a,", "sum(tip_cents) // 3 AS a,"],
    &["if(distance_m = 123457,", "if(distance_m <> 123457,", "if(platform = 'uber',"],
    &["'all', 'none') AS k FROM trips WHERE"],
    SAVED,
    FILTERS,
    &["GROUP BY driver_id, k", "GROUP BY driver_id, k, city"],
    &["", "HAVING count(*) > 5"],
    &[") WHERE k = 'all'"],
];
/// The last two make its condition.
const REGRESSION: Parts = &[
    &["tip_cents ~", "log(tip_cents) ~", "I(tip_cents / 100) ~"],
    &["distance_m", "I(distance_m // 7)", "I(distance_m / 7)", "I(distance_m + 1):duration_s", "distance_m * platform"],
    &["", "+ 0", "+ service", "| service"],
    SAVED,
    FILTERS,
];

/// A random question, and all that differ from it in one part.
fn neighbours(seed: &mut u64) -> impl Iterator<Item = Question> + use<> {
    let parts = [TABLE, TABLE, OVER_DRIVERS, REGRESSION][below(seed, 4)];
    let chosen = Vec::from_iter(parts.iter().map(|choices| choices[below(seed, choices.len())]));
    let changes = parts.iter().enumerate().flat_map(|(at, choices)| choices.iter().map(move |choice| (at, choice)));
    changes.map(move |(at, choice)| {
        let mut words = chosen.clone();
        words[at] = choice;
        if parts != REGRESSION {
            return Question::Sql(words.join(" "));
        }
        let filter = Some(words.split_off(words.len() - 2).join(" "));
        Question::Regression { formula: words.join(" "), filter, errors: StandardErrors::Classical }
    })
}

#[test]
fn random_questions_that_compute_differently_are_never_described_alike() {
    let (mut seed, mut seen, now) = (1, HashMap::new(), schema(3));
    for question in (0..100).flat_map(|_| neighbours(&mut seed)) {
        // It is read before or after the last city is added, and runs after.
        for (read, asked) in
            [2, 3].into_iter().flat_map(|cities| [study(&question), question.clone()].map(|it| (schema(cities), it)))
        {
            let Ok(plan) = Plan::new(&read, &asked) else { continue };
            if Plan::check_meaning(&read, &now, &asked).is_ok() {
                let other = seen.entry(plan.description()).or_insert_with(|| question.clone());
                assert_eq!(*other, question, "{:#?}", plan.description());
            }
        }
    }
    let described = format!("{:?}", Vec::from_iter(seen.values()));
    for choice in [TABLE, OVER_DRIVERS, REGRESSION].concat().concat() {
        assert!(described.contains(choice), "every question with {choice} was refused");
    }
}

#[test]
fn an_added_city_voids_only_the_questions_whose_meaning_it_changes() {
    for (rest, holds) in [
        ("FROM trips", true),
        ("FROM trips GROUP BY city", true),
        ("FROM trips WHERE city = 'boise'", true),
        ("FROM trips WHERE city <> 'boise'", false),
        ("FROM trips WHERE city IN ('akron', 'boise')", true),
        ("FROM trips WHERE city IN ('akron', 'tulsa')", false),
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

#[test]
fn a_question_that_lists_its_cities_holds_however_many_it_lists_and_however_many_are_added() {
    let cities = ["akron", "boise", "denver", "miami", "reno", "tulsa", "york"].map(String::from);
    let schema = |count: usize| Schema::new(cities[..count].to_vec(), vec!["uber".into()]).unwrap();
    for (known, listed) in (2..6).flat_map(|known| (1..=known).map(move |listed| (known, listed))) {
        let list = format!("city IN ('{}')", cities[..listed].join("', '"));
        let fit = |formula: &str| Question::Regression {
            formula: formula.into(),
            filter: Some(list.clone()),
            errors: StandardErrors::Classical,
        };
        let holding = [
            Question::Sql(format!("SELECT city, median(hourly_pay) FROM trips WHERE {list} GROUP BY city")),
            Question::Sql(format!(
                "SELECT median(n) FROM (SELECT count(*) AS n FROM trips WHERE {list} GROUP BY driver_id)"
            )),
            fit("hourly_pay ~ I(city = 'akron') * distance_m"),
            fit("hourly_pay ~ distance_m + factor(city)"),
        ];
        // These read an added city's trips, so a list of all the cities would begin to tell trips apart.
        let in_part = [
            Question::Sql(format!("SELECT sum(tip_cents) FILTER (WHERE {list}), count(*) FROM trips")),
            Question::Sql(format!("SELECT count(*) FROM trips WHERE {list} OR distance_m = 123457")),
        ];
        let all = holding.iter().map(|it| (it, true)).chain(in_part.iter().map(|it| (it, listed < known)));
        for ((question, holds), added) in all.flat_map(|it| [(it, 1), (it, 2)]) {
            let verdict = Plan::check_meaning(&schema(known), &schema(known + added), &study(question));
            assert_eq!(verdict.is_ok(), holds, "{known} and {added}: {question:?}");
        }
    }
}

#[test]
fn a_study_says_that_it_fits_a_plain_logarithm_and_publishes_the_number_of_clusters() {
    let formula = "log(base_pay_cents) ~ duration_s".into();
    let question = study(&Question::Regression { formula, filter: None, errors: StandardErrors::Cluster });
    let words = Plan::new(&schema(2), &question).unwrap().description().join(" ");
    assert!(words.contains("how the logarithm of the base pay depends") && !words.contains("over 65536"), "{words}");
    assert!(words.contains("publishes the number of drivers"), "{words}");
}
