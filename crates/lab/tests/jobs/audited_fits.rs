//! With reviewers, a regression runs only on atoms that have drivers enough. Three are enough here.

use ledgerline_query::StandardErrors::{self, Classical, Cluster, Hc1};
use ledgerline_query::{Answer, Fit, Plan, Question, Refusal, Service, Thin};

use crate::audited_tables::{AS_USUAL, Change, ON_LYFT, crowds, pool};
use crate::oracle::{self, Dice, Trips};

const IN_LIMA: Change = |it| it.city = "lima".into();
const IN_PUNE: Change = |it| it.city = "pune".into();

fn regression(formula: &str, errors: StandardErrors) -> Question {
    Question::Regression { formula: formula.into(), filter: None, errors }
}

/// As a client reads it, which does not plan the question to run it.
pub fn finish(trips: &Trips, reviewers: u32, question: &Question, plan: fn(Plan) -> Plan) -> Result<Fit, Refusal> {
    let pool = pool(trips, reviewers);
    let outputs = pool.run(&pool.job(question).unwrap()).outputs;
    let answer = plan(Plan::new(&oracle::schema(), question).unwrap()).finish(&outputs)?;
    if let Answer::Fit(fit) = answer { Ok(fit) } else { panic!("{answer:?}") }
}

fn fit(trips: &Trips, reviewers: u32, question: &Question) -> Result<Fit, Thin> {
    finish(trips, reviewers, question, |it| it)
        .map_err(|why| if let Refusal::TooFewDrivers(thin) = why { thin } else { panic!("{why}") })
}

/// Without what it says of the cells that it has left out.
pub fn figures(fit: Fit) -> Fit {
    Fit { cells: Vec::new(), absent: Vec::new(), references: Vec::new(), ..fit }
}

/// Every pair of Oslo or Lima, Uber or Lyft, and rides or parcels has drivers enough. No Lyft parcel is in Lima.
const PAIRS: [(usize, Change); 4] = [
    (3, |it| it.service = Service::Parcel),
    (3, |it| (it.platform, it.service) = ("lyft".into(), Service::Parcel)),
    (3, |it| (it.city, it.service) = ("lima".into(), Service::Parcel)),
    (3, |it| (it.city, it.platform) = ("lima".into(), "lyft".into())),
];

/// Each formula's sums give away the trips that have a change.
const OVERLAPS: [(&str, Change); 8] = [
    ("base_pay_cents ~ city + platform + service", |it| {
        (it.city, it.platform, it.service) = ("lima".into(), "lyft".into(), Service::Parcel);
    }),
    ("base_pay_cents ~ platform | city", |it| (it.city, it.platform) = ("pune".into(), "lyft".into())),
    ("base_pay_cents ~ I(year(started_at) - 2023)", |it| it.started_at = "2023-03-05T10:20:30Z".parse().unwrap()),
    ("base_pay_cents ~ I(minute(started_at))", |it| it.started_at = "2024-03-05T10:21:30Z".parse().unwrap()),
    ("base_pay_cents ~ surge_pct + city", |it| it.surge_pct = 150),
    ("I(base_pay_cents + bonus_cents) ~ base_pay_cents", |it| it.bonus_cents = 300),
    ("base_pay_cents ~ I(bonus_cents // 100)", |it| it.bonus_cents = 300),
    ("base_pay_cents ~ distance_m + I(least(distance_m, 5000))", |it| it.distance_m += 5000),
];

fn with(drivers: usize, change: Change) -> Trips {
    crowds(&[&[(3, AS_USUAL), (3, IN_PUNE)], &PAIRS[..], &[(drivers, change)]].concat())
}

#[test]
fn a_trip_in_a_thin_atom_has_a_regression_refused_or_is_left_out_of_it() {
    for (formula, change) in OVERLAPS {
        let (trips, question) = (with(2, change), regression(formula, Classical));
        assert!(fit(&trips, 0, &question).is_ok(), "{formula}");
        let offered = fit(&trips, 2, &question).expect_err(formula).dropped.unwrap();
        // What is left has one year, one minute or no long trip, so another term would take that slope over.
        assert_eq!(
            matches!(finish(&trips, 2, &offered, |it| it), Err(Refusal::Confounded(_))),
            ["year", "minute", "least"].iter().any(|it| formula.contains(it)),
            "{formula}"
        );
        let dropped = finish(&trips, 2, &offered, Plan::unchecked).unwrap();
        assert_eq!(Ok(figures(dropped)), fit(&with(0, change), 0, &question), "{formula}");
    }
}

#[test]
fn with_no_such_trip_it_is_exact() {
    for ((formula, change), drivers) in OVERLAPS.into_iter().flat_map(|it| [(it, 0), (it, 3)]) {
        let (trips, question) = (with(drivers, change), regression(formula, Classical));
        assert_eq!(fit(&trips, 2, &question).expect(formula), fit(&trips, 0, &question).unwrap(), "{formula}");
    }
}

#[test]
fn a_rare_trip_with_no_wait_or_tip_or_one_that_is_clipped_holds_nothing_up() {
    let trips = with(1, |it| (it.wait_s, it.tip_cents, it.distance_m) = (0, 0, 90_000));
    let question = regression("tip_cents ~ wait_s + I(least(distance_m, 5000))", Classical);
    assert_eq!(fit(&trips, 2, &question).unwrap(), fit(&trips, 0, &question).unwrap());
}

#[test]
fn a_rare_trip_that_has_a_wait_a_tip_a_distance_or_another_hour_does() {
    let without: Change = |it| (it.wait_s, it.tip_cents, it.distance_m, it.duration_s) = (0, 0, 0, 4000);
    let trips = crowds(&[(5, without), (1, |it| it.duration_s = 8000)]);
    for term in ["wait_s", "tip_cents", "log1p(tip_cents)", "distance_m", "factor(duration_s // 3600)"] {
        let formula = format!("base_pay_cents ~ {term} + city");
        assert!(fit(&trips, 2, &regression(&formula, Classical)).is_err(), "{formula}");
    }
}

#[test]
fn a_quotient_tells_apart_trips_that_its_column_does_not() {
    let cases: [(&str, &str, Change, Change); 2] = [
        ("tip_cents", "tip_cents // 100", |it| it.tip_cents = 2, AS_USUAL),
        ("surge_pct", "600 // surge_pct", |it| it.surge_pct = 150, |it| it.surge_pct = 300),
    ];
    for (column, quotient, common, rare) in cases {
        let is_fitted = |term: &str, drivers| {
            let question = regression(&format!("base_pay_cents ~ I({term}) + city"), Classical);
            fit(&crowds(&[(5, common), (drivers, rare)]), 2, &question).is_ok()
        };
        assert_eq!(
            [is_fitted(column, 2), is_fitted(quotient, 2), is_fitted(quotient, 3)],
            [true, false, true],
            "{quotient}"
        );
    }
}

#[test]
fn trips_that_are_left_out_are_in_no_later_pass() {
    let (formula, within) =
        ("log(base_pay_cents) ~ distance_m + platform", "base_pay_cents ~ wait_s:platform | driver_id");
    for (formula, errors) in [(formula, Hc1), (formula, Cluster), (within, Classical), (within, Cluster)] {
        let question = regression(formula, errors);
        let dropped = fit(&with(2, |it| it.platform = "bolt".into()), 2, &question.clone().dropping_thin()).unwrap();
        assert_eq!(dropped.cells, ["platform IN ('uber', 'lyft')"]);
        assert_eq!(Ok(figures(dropped)), fit(&with(0, AS_USUAL), 0, &question), "{formula}");
    }
}

#[test]
fn the_cells_that_a_fit_lists_choose_just_its_trips() {
    let trips = Dice::new(8).trips(9, 150);
    for formula in [
        "tip_cents ~ surge_pct + city + platform",
        "base_pay_cents ~ I(year(started_at) - 2024) + factor(quarter(started_at)) | city",
        "distance_m ~ I(coalesce(rider_fare_cents, 0)) + factor(least(duration_s // 900, 3)) + service",
        "distance_m ~ I(started_at < '2024-06-03 04:05:06') + I(abs(wait_s - tip_cents)) + C(isodow(started_at))",
    ] {
        let dropped = fit(&trips, 2, &regression(formula, Classical).dropping_thin()).unwrap();
        assert!(dropped.n < 150, "{formula} leaves nothing out");
        let filter = Some(dropped.cells.join(" OR "));
        let chosen = fit(&trips, 0, &Question::Regression { formula: formula.into(), filter, errors: Classical });
        assert_eq!(Ok(figures(dropped)), chosen, "{formula}");
    }
}

#[test]
fn a_refusal_names_the_cells_that_pass_and_is_the_same_wherever_the_others_are() {
    let question = regression("base_pay_cents ~ city + platform", Classical);
    let [lima, lyft] = [IN_LIMA, ON_LYFT].map(|change| {
        let pool = pool(&crowds(&[(3, AS_USUAL), (1, change)]), 2);
        let it = pool.run(&pool.job(&question).unwrap());
        (it.answer, it.outputs, Vec::from_iter(it.opened.iter().map(|value| value.value() == 0)))
    });
    assert_eq!(lima, lyft);
    let reason = lima.0.unwrap_err().to_string();
    assert!(reason.contains("(city = 'oslo' AND platform = 'uber'); ask again with --thin drop"), "{reason}");
}

#[test]
fn pooling_makes_one_level_of_all_that_have_no_cell_that_passes() {
    let trips = crowds(&[(3, AS_USUAL), (2, IN_LIMA), (1, IN_PUNE)]);
    let pooled = fit(&trips, 2, &regression("base_pay_cents ~ city", Classical)).unwrap_err().pooled.unwrap();
    assert_eq!(*pooled, regression("base_pay_cents ~ pool(city, 'accra', 'lima', 'nowhere', 'pune')", Classical));
    assert_eq!(fit(&trips, 2, &pooled).unwrap().n, 12);
}

#[test]
fn leaving_thin_cells_out_is_never_standard() {
    let question = regression("base_pay_cents ~ surge_pct", Classical);
    let class = |question: &Question| Plan::new(&oracle::schema(), question).unwrap().class().name();
    assert_eq!([class(&question), class(&question.clone().dropping_thin())], ["sums", "review"]);
}

/// Any answer must be the one that is given without an audit.
fn has_too_few_within(trips: &Trips, formula: &str, errors: StandardErrors) -> bool {
    let (pool, question) = (pool(trips, 2), regression(formula, errors));
    let job = pool.job(&question).unwrap();
    match job.plan().finish(&pool.run(&job).outputs) {
        Err(Refusal::TooFewWithin) => true,
        answer => {
            let Ok(Answer::Fit(found)) = answer else { panic!("{answer:?}") };
            assert_eq!(found.coef, fit(trips, 0, &question).unwrap().coef);
            false
        }
    }
}

#[test]
fn with_driver_effects_no_coefficient_is_a_few_drivers_own_gap() {
    for (drivers, errors) in [(1, Classical), (2, Cluster), (3, Classical), (3, Cluster)] {
        let mut trips = crowds(&[(6, AS_USUAL), (4, ON_LYFT)]);
        trips.iter_mut().step_by(2).take(drivers).for_each(|(_, trip)| ON_LYFT(trip));
        for formula in ["base_pay_cents ~ platform | driver_id", "base_pay_cents ~ platform | driver_id, thin = drop"] {
            assert_eq!(has_too_few_within(&trips, formula, errors), drivers < 3, "{formula}");
        }
        let with_one_trip = trips.split_off(2 * drivers).into_iter().step_by(2);
        trips.extend(with_one_trip);
        assert_eq!(has_too_few_within(&trips, "base_pay_cents ~ duration_s | driver_id", errors), drivers < 3);
    }
    // Enough drivers go between Uber and each of Lyft and Bolt. The product of those two would be that of the one who has both.
    let mut trips = crowds(&[(6, AS_USUAL), (1, ON_LYFT)]);
    for (at, (_, trip)) in trips.iter_mut().step_by(2).enumerate() {
        trip.platform = if at < 3 { "lyft" } else { "bolt" }.into();
    }
    assert!(has_too_few_within(&trips, "base_pay_cents ~ platform | driver_id", Classical));
    ON_LYFT(&mut trips[12].1);
    assert!(!has_too_few_within(&trips, "base_pay_cents ~ platform | driver_id", Classical));
}

#[test]
fn with_driver_effects_no_slope_is_a_few_drivers_own() {
    for drivers in 0..4 {
        let mut trips = crowds(&[(6, AS_USUAL), (4, |it| it.surge_pct = 150)]);
        trips.iter_mut().step_by(2).take(drivers).for_each(|(_, trip)| trip.surge_pct = 150);
        for terms in ["base_pay_cents ~ surge_pct", "base_pay_cents ~ log(surge_pct)", "surge_pct ~ duration_s"] {
            let is_refused = has_too_few_within(&trips, &format!("{terms} | driver_id"), Classical);
            assert_eq!(is_refused, (1..3).contains(&drivers), "{terms}, {drivers}");
        }
    }
}
