//! Leaving out thin cells never changes what a coefficient means. Three drivers are enough here.

use ledgerline_query::{Answer, Fit, Plan, Question, Refusal, StandardErrors, Trip, Value};

use crate::audited_fits::{figures, finish};
use crate::audited_tables::{AS_USUAL, crowds};
use crate::oracle::Trips;
use crate::studies::{answer, is_held_out, reviewed};

const EFFECT: u32 = 120;
const POST: &str = "I(started_at >= '2024-07-01')";
const BOTH: &str = "I(city = 'pune' AND started_at >= '2024-07-01')";
const PUNE: &str = "I(city = 'pune')";
/// Before the change and after it, in each city. Pune is treated.
type Drivers = [[usize; 2]; 3];
const CITIES: [&str; 3] = ["lima", "oslo", "pune"];
const WHOLE: Drivers = [[4, 4]; 3];
const NO_TREATED_BEFORE: Drivers = [[4, 4], [4, 4], [2, 4]];

/// Each driver has four trips in each period. The pay is exactly a city's, a period's and the effect.
fn trips(drivers: Drivers) -> Trips {
    let (mut usual, mut trips) = (crowds(&[(100, AS_USUAL)]).into_iter().map(|it| it.1), Vec::new());
    for (city, driver, period) in (0..3).flat_map(|a| (0..4).flat_map(move |b| [(a, b, 0), (a, b, 1)])) {
        for second in ["04", "30", "31", "32"].into_iter().filter(|_| driver < drivers[city][period]) {
            let trip = Trip {
                started_at: format!("2024-0{}-05T10:20:{second}Z", [3, 9][period]).parse().unwrap(),
                city: CITIES[city].into(),
                base_pay_cents: (900 + 200 * city + 50 * period) as u32 + EFFECT * u32::from((city, period) == (2, 1)),
                ..usual.next().unwrap()
            };
            trips.push(((4 * city + driver) as u64, trip));
        }
    }
    trips
}

fn regression(formula: &str, filter: Option<&str>) -> Question {
    Question::Regression { formula: formula.into(), filter: filter.map(Into::into), errors: StandardErrors::Classical }
}

fn alone(trips: &Trips, formula: &str, filter: Option<&str>) -> Result<Fit, String> {
    finish(trips, 2, &regression(formula, filter).dropping_thin(), |it| it).map_err(|why| why.to_string())
}

/// As `--thin drop` asks where nothing is reviewed.
fn asked_again(trips: &Trips, formula: &str) -> Result<Fit, String> {
    let mut question = regression(formula, None);
    loop {
        match finish(trips, 0, &question, |it| it) {
            Err(Refusal::TooFewDrivers(thin)) => question = *thin.dropped.unwrap(),
            other => return other.map_err(|why| why.to_string()),
        }
    }
}

fn in_a_study(trips: &Trips, formula: &str) -> Result<Fit, String> {
    let found = answer(&reviewed(trips), &[formula]).questions.remove(0).answer?;
    if let Answer::Fit(fit) = found { Ok(fit) } else { panic!("{found:?}") }
}

/// Ways to write a difference-in-differences, each with the term that is the effect.
fn designs() -> Vec<(String, String)> {
    let (number, crossed) = (format!("I({}::INT)", &BOTH[1..]), format!("{PUNE}TRUE:{POST}TRUE"));
    let both = format!("{BOTH}TRUE");
    [
        (format!("{BOTH} + {POST} + city"), both.clone()),
        (format!("city + {POST} + {BOTH}"), both.clone()),
        (format!("{BOTH} + {POST} | city"), both.clone()),
        (format!("{BOTH} + city + factor(quarter(started_at)) + distance_m"), both),
        (format!("{number} + {POST} + city"), number),
        (format!("{PUNE} * {POST}"), crossed.clone()),
        (format!("{PUNE} * {POST} + city"), crossed.clone()),
        (format!("{PUNE} * {POST} | city"), crossed),
    ]
    .map(|(terms, effect)| (format!("base_pay_cents ~ {terms}"), effect))
    .into()
}

fn coefficient(fit: &Fit, term: &str) -> String {
    fit.coef.iter().find(|it| it.0 == term).unwrap_or_else(|| panic!("{term}: {fit:?}")).1.printed()
}

#[test]
fn a_difference_in_differences_with_no_treated_trips_before_is_refused_with_the_term_and_the_cell() {
    let trips = trips(NO_TREATED_BEFORE);
    for (formula, effect) in designs() {
        for reason in [alone(&trips, &formula, None), in_a_study(&trips, &formula)].map(|it| it.expect_err(&formula)) {
            assert!(reason.contains("city = 'pune'") && reason.contains("started_at < '2024-07-01'"), "{reason}");
            assert!(reason.contains(&effect), "{formula}: {reason}");
        }
    }
}

#[test]
fn it_is_refused_too_where_it_is_asked_again_with_a_filter() {
    let trips = trips(NO_TREATED_BEFORE);
    for terms in [format!("{BOTH} + {POST} + city"), format!("{BOTH} + {POST} + city | driver_id")] {
        let formula = format!("base_pay_cents ~ {terms}");
        let reason = asked_again(&trips, &formula).expect_err(&formula);
        assert!(reason.contains("cannot be told from") && reason.contains("city = 'pune'"), "{reason}");
    }
}

#[test]
fn with_all_its_cells_or_without_some_that_it_can_spare_it_finds_the_effect() {
    for drivers in [WHOLE, [[2, 4], [4, 4], [4, 4]], [[4, 4], [2, 2], [4, 4]], [[2, 2], [4, 4], [4, 4]]] {
        let trips = trips(drivers);
        for (formula, effect) in designs().into_iter().filter(|(formula, _)| formula.contains(" city")) {
            let again = formula.contains(BOTH).then(|| asked_again(&trips, &formula));
            for fit in [alone(&trips, &formula, None), in_a_study(&trips, &formula)].into_iter().chain(again) {
                assert_eq!(coefficient(&fit.expect(&formula), &effect), "120", "{formula}, {drivers:?}");
            }
        }
    }
}

#[test]
fn it_is_refused_with_no_controls_or_no_trips_before() {
    for drivers in [[[1, 1], [1, 1], [4, 4]], [[4, 1], [4, 1], [4, 4]], [[1, 4], [1, 4], [0, 4]]] {
        let trips = trips(drivers);
        for (formula, _) in designs() {
            for fit in [alone(&trips, &formula, None), in_a_study(&trips, &formula)] {
                assert!(fit.expect_err(&formula).contains("would not mean"), "{formula}, {drivers:?}");
            }
        }
    }
}

#[test]
fn driver_effects_may_absorb_the_treated_group_and_not_the_effect() {
    for (terms, effect) in [
        (format!("{PUNE} * {POST}"), format!("{PUNE}TRUE:{POST}TRUE")),
        (format!("{BOTH} + {POST}"), format!("{BOTH}TRUE")),
    ] {
        let formula = format!("base_pay_cents ~ {terms} + city | driver_id");
        let mut spared = trips([[4, 4], [2, 2], [4, 4]]);
        spared.iter_mut().step_by(4).for_each(|(_, trip)| trip.base_pay_cents += 8);
        assert_eq!(coefficient(&alone(&spared, &formula, None).expect(&formula), &effect)[..3], *"120");
        let reason = alone(&trips(NO_TREATED_BEFORE), &formula, None).expect_err(&formula);
        assert!(reason.contains(&effect) && reason.contains("city = 'pune' AND started_at < '2024-07-01'"), "{reason}");
    }
}

#[test]
fn a_slope_that_only_a_thin_cell_told_from_another_is_refused() {
    let formula = format!("wait_s ~ log(distance_m) + log(distance_m):{BOTH} + log(distance_m):city");
    assert!(alone(&trips(WHOLE), &formula, None).is_ok());
    for fit in [alone(&trips(NO_TREATED_BEFORE), &formula, None), in_a_study(&trips(NO_TREATED_BEFORE), &formula)] {
        assert!(fit.unwrap_err().contains("log(distance_m):citypune"));
    }
}

#[test]
fn a_term_that_loses_all_its_trips_is_named_and_so_is_each_reference() {
    let (trips, formula) = (trips([[2, 2], [4, 4], [4, 2]]), format!("base_pay_cents ~ {BOTH} + {POST} + city"));
    for fit in [alone(&trips, &formula, None), in_a_study(&trips, &formula)].map(Result::unwrap) {
        assert_eq!(fit.absent, [&format!("{BOTH}TRUE"), "cityaccra", "citylima", "citynowhere"]);
        assert_eq!(fit.references.last(), Some(&("city".into(), Value::Text("oslo".into()))));
        assert_eq!(coefficient(&fit, "citypune"), "200");
    }
}

#[test]
fn a_reference_that_the_question_names_or_codes_may_not_be_lost() {
    let trips = trips([[2, 2], [4, 4], [4, 4]]);
    for (term, filter) in [
        ("city", Some("city IN ('lima', 'oslo', 'pune')")),
        ("I(city IN ('oslo', 'pune'))", None),
        ("I(CASE city WHEN 'oslo' THEN 'mid' WHEN 'pune' THEN 'top' ELSE 'low' END)", None),
        ("factor(CASE city WHEN 'oslo' THEN 1 WHEN 'pune' THEN 2 ELSE 0 END)", None),
    ] {
        let reason = alone(&trips, &format!("base_pay_cents ~ {term}"), filter).expect_err(term);
        assert!(reason.contains("loses its reference level"), "{reason}");
    }
    let fit = alone(&trips, "base_pay_cents ~ city", Some("city IN ('oslo', 'pune')")).unwrap();
    assert!(fit.absent.is_empty());
}

#[test]
fn what_is_aliased_whatever_is_left_out_is_still_only_aliased() {
    let mut trips = trips([[4, 4], [2, 2], [4, 4]]);
    trips.iter_mut().for_each(|(_, trip)| trip.distance_m = 8 * trip.duration_s);
    let year = "started_at >= '2024-01-01' AND started_at < '2025-01-01'";
    for terms in [
        format!("{POST} + factor(month(started_at))"),
        format!("factor(date_trunc('quarter', started_at)) + factor(quarter(started_at)) + {POST}"),
        "distance_m + duration_s".into(),
        "(distance_m + duration_s):platform".into(),
        "log(wait_s) + log(duration_s) + log(wait_s * duration_s)".into(),
        "surge_pct + wait_s".into(),
        PUNE.into(),
        "I(city <> 'pune')".into(),
    ] {
        let formula = format!("base_pay_cents ~ {terms} + city");
        let fit = alone(&trips, &formula, Some(year)).expect(&formula);
        let expected = finish(&trips, 0, &regression(&formula, Some(&fit.cells.join(" OR "))), |it| it).unwrap();
        assert!(!fit.aliased.is_empty(), "{formula}");
        assert_eq!(figures(fit), expected, "{formula}");
    }
    let formula = "base_pay_cents ~ distance_m + duration_s + city";
    let fit = in_a_study(&trips, formula).unwrap();
    let fitted = trips.iter().filter(|(_, it)| it.city != "oslo" && !is_held_out(it)).count();
    assert_eq!((fit.n, fit.aliased), (fitted as u64, vec!["duration_s".to_owned()]));
}

#[test]
fn what_earlier_releases_gave_can_still_be_had_from_the_outputs() {
    let question = regression(&designs()[0].0, None).dropping_thin();
    let fit = finish(&trips(NO_TREATED_BEFORE), 2, &question, Plan::unchecked).unwrap();
    assert_eq!((coefficient(&fit, &designs()[0].1), fit.aliased), ("520".into(), vec!["citypune".to_owned()]));
}

mod open_bugs {
    use super::*;

    /// TC1. Lima has trips, and R would measure from it. Refusing that would refuse every fit whose first level is empty.
    #[test]
    #[should_panic(expected = "the reference has moved")]
    fn a_thin_first_level_stays_the_reference_or_is_refused() {
        let fit = alone(&trips([[2, 2], [4, 4], [4, 4]]), "base_pay_cents ~ city", None);
        assert!(fit.ok().is_none_or(|it| it.references[0].1 == Value::Text("lima".into())), "the reference has moved");
    }

    /// TC1. Nothing is left out here, but an empty cell looks like a thin one.
    #[test]
    #[should_panic(expected = "it is refused")]
    fn a_term_that_an_empty_cell_confounds_is_only_aliased() {
        let fit = alone(&trips([[4, 4], [4, 4], [0, 4]]), &designs()[0].0, None).expect("it is refused");
        assert_eq!(fit.aliased, ["citypune"]);
    }
}
