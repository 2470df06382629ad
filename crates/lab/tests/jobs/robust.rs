//! Robust errors by limbs. A slower pass follows if they are uncertain, and would hide a fault, so these count the rounds.

use ledgerline_lab::rehearsal::{Outcome, Rehearsal};
use ledgerline_query::StandardErrors::{self, City, Cluster, Hc1};
use ledgerline_query::{Answer, Fit, MAX_DRIVER_ROWS, Outputs, Plan, Question, Refusal, Trip};
use serde_json::{Value, json};

use crate::oracle::{self, Dice};
use crate::pool;
use crate::rounding::{Column, Level, POOLED, check_errors, robust, usual_trips};

const PAY: Column = |trip| trip.base_pay_cents.into();
const METRES: Column = |trip| trip.distance_m.into();
const UBER: Column = |trip| (trip.platform == "uber").into();

fn question(formula: &str, errors: StandardErrors) -> Question {
    let (formula, filter) = formula.split_once(" WHERE ").map_or((formula, None), |(a, b)| (a, Some(b.into())));
    Question::Regression { formula: formula.into(), filter, errors }
}

fn fit(pool: &Rehearsal, formula: &str, errors: StandardErrors, rounds: usize) -> Fit {
    let Outcome { answer, progress, .. } = pool.run(&pool.job(&question(formula, errors)).unwrap());
    let Ok(Answer::Fit(fit)) = answer else { panic!("{formula}: {answer:?}") };
    assert_eq!(progress.len() + 1, rounds, "{formula} with {errors:?}: {fit:?}");
    fit
}

#[test]
fn columns_that_are_negative_wide_or_logarithms_take_one_more_pass_whatever_is_left_out() {
    let trips = usual_trips();
    let mut pool = pool(&oracle::schema(), &trips, 1);
    // The first pass bounds none of these.
    let strays = Dice::new(44).trips(1, 40).into_iter().map(|(_, trip)| Trip { bonus_cents: 131_071, ..trip });
    pool.contribute("3", &Vec::from_iter(strays)).unwrap();
    pool.pad("nobody", 512 - pool.rows());
    let formulas: [(_, [Column; 3]); 3] = [
        (
            "base_pay_cents ~ I(distance_m - 15 * duration_s) + I(platform = 'uber')",
            [|it| METRES(it) - 15.0 * f64::from(it.duration_s), UBER, PAY],
        ),
        (
            "hourly_pay ~ distance_m + I(-distance_m * distance_m)",
            [METRES, |it| -METRES(it).powi(2), |it| it.hourly_pay() as f64],
        ),
        (
            "log(base_pay_cents) ~ log(distance_m) + wait_s",
            [|it| METRES(it).ln(), |it| it.wait_s.into(), |it| PAY(it).ln()],
        ),
    ];
    for copies in [1, 1 << 15] {
        pool.copies = copies;
        for (formula, columns) in formulas {
            for errors in [Hc1, Cluster] {
                let fit = fit(&pool, &format!("{formula} WHERE bonus_cents = 0"), errors, 2);
                check_errors(&fit, &robust(&trips, &columns, (POOLED, errors), copies as f64));
            }
        }
    }
}

#[test]
fn errors_are_clustered_by_city_beside_any_terms_and_whatever_is_left_out() {
    let trips = usual_trips();
    let mut pool = pool(&oracle::schema(), &trips, 1);
    let strays = Dice::new(44).trips(1, 40).into_iter().map(|(_, trip)| Trip { bonus_cents: 131_071, ..trip });
    pool.contribute("3", &Vec::from_iter(strays)).unwrap();
    pool.pad("nobody", 512 - pool.rows());
    let formulas: [(_, &[Column]); 3] = [
        ("base_pay_cents ~ distance_m + I(platform = 'uber')", &[METRES, UBER, PAY]),
        ("hourly_pay ~ I(-distance_m * distance_m)", &[|it| -METRES(it).powi(2), |it| it.hourly_pay() as f64]),
        ("log(base_pay_cents) ~ log(distance_m)", &[|it| METRES(it).ln(), |it| PAY(it).ln()]),
    ];
    let by_city: Level = |row| row.1.city.clone();
    for (formula, columns) in formulas {
        for (absorbed, level) in [("", POOLED), (" | city", by_city)] {
            let expected = robust(&trips, columns, (level, City), 1.0);
            check_errors(&fit(&pool, &format!("{formula}{absorbed} WHERE bonus_cents = 0"), City, 2), &expected);
        }
    }
    assert_eq!(fit(&pool, "tip_cents ~ distance_m WHERE city = 'oslo'", City, 2).se[1].1, None, "one is no clusters");
}

#[test]
fn no_citys_scores_are_opened_unless_it_has_drivers_enough() {
    let mut trips = usual_trips();
    trips.push((99, Trip { city: "nowhere".into(), ..trips[0].1.clone() }));
    let mut pool = pool(&oracle::schema(), &trips, 2);
    for reviewers in [0, 2] {
        pool.reviewers = reviewers;
        let answer = |errors| pool.run(&pool.job(&question("base_pay_cents ~ duration_s", errors)).unwrap()).answer;
        assert!(answer(Hc1).is_ok() && matches!(answer(City), Err(Refusal::TooFewDrivers(_))), "{:?}", answer(City));
    }
}

#[test]
fn the_intercepts_error_is_that_of_a_column_of_ones() {
    let pool = pool(&oracle::schema(), &usual_trips(), 1);
    for errors in [Hc1, Cluster] {
        let [centred, plain] = ["1", "0 + I(bonus_cents + 1)"]
            .map(|one| fit(&pool, &format!("tip_cents ~ {one} + distance_m"), errors, 2));
        let bound = centred.se_bound[0].1 + plain.se_bound[0].1;
        assert!((centred.se[0].1.unwrap() - plain.se[0].1.unwrap()).abs() <= bound, "{centred:?}, {plain:?}");
    }
}

/// Those trips have nearly all of the residuals' length, and no weight in the other platforms' coefficients.
#[test]
fn an_error_that_extreme_trips_leave_uncertain_is_found_by_a_third_pass() {
    let mut trips = usual_trips();
    for (_, trip) in &mut trips[..20] {
        (trip.base_pay_cents, trip.tip_cents, trip.bonus_cents) = (131_071, 131_071, 131_071);
        (trip.platform, trip.duration_s) = ("uber".into(), 1);
    }
    let mut pool = pool(&oracle::schema(), &trips, 1);
    pool.pad("0", 512 - pool.rows());
    pool.copies = 1 << 14;
    let fit = fit(&pool, "hourly_pay ~ I(platform = 'uber') * distance_m", Hc1, 3);
    let columns: [Column; 4] = [UBER, METRES, |it| UBER(it) * METRES(it), |it| it.hourly_pay() as f64];
    check_errors(&fit, &robust(&trips, &columns, (POOLED, Hc1), pool.copies as f64));
}

#[test]
fn a_driver_with_the_most_rows_and_the_longest_trips_has_a_right_score() {
    let trips = usual_trips();
    let mut pool = pool(&oracle::schema(), &trips, 1);
    pool.chunk_rows = usize::MAX;
    let own = [(1_048_575, 131_071), (0, 120_000)].map(|(distance_m, base_pay_cents)| Trip {
        distance_m,
        base_pay_cents,
        ..trips[0].1.clone()
    });
    let own = Vec::from_iter(own.iter().cycle().take(MAX_DRIVER_ROWS as usize).cloned());
    pool.contribute("long", &own).unwrap();

    let all = || trips.iter().map(|(driver, trip)| (*driver as usize, trip)).chain(own.iter().map(|trip| (13, trip)));
    let count = all().count() as i128;
    let sum = |of: &dyn Fn(i128, i128) -> i128, driver: Option<usize>| -> i128 {
        let chosen = all().filter(|row| driver.is_none_or(|it| it == row.0));
        chosen.map(|(_, trip)| of(trip.distance_m.into(), trip.base_pay_cents.into())).sum()
    };
    let [metres, pay] = [sum(&|x, _| x, None), sum(&|_, y| y, None)];
    let squares = |driver| sum(&|x, _| (count * x - metres).pow(2), driver) as f64;
    let products = |driver| sum(&|x, y| (count * x - metres) * (count * y - pay), driver) as f64;
    let (all_squares, slope, trips) = (squares(None), products(None) / squares(None), count as f64);
    let meat: f64 = (0..14).map(|driver| (products(Some(driver)) - slope * squares(Some(driver))).powi(2)).sum();
    let truth = (meat * 14.0 / 13.0 * (trips - 1.0) / (trips - 2.0)).sqrt() / all_squares;
    check_errors(&fit(&pool, "base_pay_cents ~ distance_m", Cluster, 2), &[truth]);
}

/// The file has what the first release opened and answered, when every such fit went by words.
#[test]
fn the_first_releases_robust_errors_are_finished_alike() {
    for line in include_str!("first_robust.jsonl").lines() {
        let (question, sums, answer): (Question, Vec<u128>, Value) = serde_json::from_str(line).unwrap();
        let found = Plan::new(&oracle::schema(), &question).unwrap().finish(&Outputs::CrossProducts(sums)).unwrap();
        assert_eq!(json!(found).to_string().parse::<Value>().unwrap(), answer);
    }
}
