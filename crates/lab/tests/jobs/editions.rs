//! In an edition only new drivers count towards a cell's three, and every trip counts in its figures.

use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Answer, Question, Refusal, StandardErrors, Trip};
use serde_json::json;

use crate::oracle::{self, Dice, PLATFORMS};
use crate::queries::rows;

/// Drivers 0 to 5 are in Oslo and 6 to 11 in Lima. All have old trips, and so many in each city have new ones too.
fn world(new: [u64; 2], is_edition: bool) -> Rehearsal {
    let (mut pool, mut dice) = (Rehearsal::new(&oracle::schema()), Dice::new(5));
    (pool.min_drivers, pool.chunk_rows, pool.forgetting) = (3, 48, 3);
    let mut upload = |pool: &mut Rehearsal, driver: u64, platform: usize| {
        let (city, platform) = (["oslo", "lima"][driver as usize / 6], PLATFORMS[platform]);
        let trips = [(); 3].map(|()| Trip { city: city.into(), platform: platform.into(), ..dice.trip() });
        pool.contribute(&driver.to_string(), &trips).unwrap();
    };
    (0..24).for_each(|at| upload(&mut pool, at % 12, at as usize / 12));
    if is_edition {
        pool.age();
    }
    (0..new[0]).chain(6..6 + new[1]).for_each(|driver| upload(&mut pool, driver, 0));
    pool
}

const OF_DRIVERS: &str = "FROM (SELECT city, sum(wait_s) AS wait FROM trips GROUP BY driver_id, city) GROUP BY city";

#[test]
fn a_cell_is_shown_whole_if_it_has_new_drivers_enough_and_else_withheld() {
    for sql in [
        "SELECT city, median(hourly_pay) FROM trips GROUP BY city",
        "SELECT city, count(*), sum(tip_cents), count(DISTINCT driver_id) FROM trips GROUP BY city",
        &format!("SELECT city, count(*), median(wait) {OF_DRIVERS}"),
    ] {
        let (all, shown) = (rows(&world([3, 2], false), sql).rows, rows(&world([3, 2], true), sql).rows);
        assert_eq!(json!([all[0][0], all[1][0]]), json!(["lima", "oslo"]), "{sql}");
        assert_eq!(shown, all[1..], "{sql}");
    }
}

#[test]
fn a_drivers_new_trips_count_only_where_they_are() {
    let pool = world([6, 6], true);
    let filtered = "SELECT count(*), count(*) FILTER (WHERE platform = 'lyft') FROM trips";
    assert_eq!(json!(rows(&pool, filtered).rows), json!([[108, null]]));
    let inner = "SELECT platform, count(*) AS n FROM trips GROUP BY driver_id, platform";
    let by_platform = format!("SELECT platform, sum(n) FROM ({inner}) GROUP BY platform");
    assert_eq!(json!(rows(&pool, &by_platform).rows), json!([["uber", 72]]));
    let filtered = format!("SELECT sum(n), sum(n) FILTER (WHERE platform = 'lyft') FROM ({inner})");
    assert_eq!(json!(rows(&pool, &filtered).rows), json!([[108, null]]));
}

fn fit(pool: &Rehearsal, formula: &str, errors: StandardErrors) -> Result<Answer, Refusal> {
    pool.run(&pool.job(&Question::Regression { formula: formula.into(), filter: None, errors }).unwrap()).answer
}

#[test]
fn a_regression_rests_on_old_trips_too() {
    use StandardErrors::{Classical, Cluster, Hc1};
    for (formula, errors) in [
        ("tip_cents ~ wait_s", Classical),
        ("tip_cents ~ wait_s + city", Classical),
        ("tip_cents ~ wait_s | city", Classical),
        ("tip_cents ~ wait_s", Hc1),
        ("tip_cents ~ wait_s | driver_id", Cluster),
    ] {
        let [whole, edition] =
            [false, true].map(|is_edition| fit(&world([3, 3], is_edition), formula, errors).unwrap());
        assert_eq!(edition, whole, "{formula}");
    }
}

#[test]
fn a_level_that_has_only_old_trips_is_thin_and_not_empty() {
    let fit = |new, formula| fit(&world(new, true), formula, StandardErrors::Classical);
    assert!(matches!(fit([1, 1], "tip_cents ~ wait_s"), Err(Refusal::TooFewDrivers(_))));
    let Err(Refusal::TooFewDrivers(thin)) = fit([3, 0], "tip_cents ~ city") else { panic!("Lima's sums are shown") };
    assert_eq!(thin.names, "citylima");
    let Ok(Answer::Fit(absorbed)) = fit([3, 0], "tip_cents ~ wait_s | city") else { panic!("it is refused") };
    assert_eq!(absorbed.n, 81);
}

mod open_bugs {
    use super::*;

    /// D14, against P35. Lima has six drivers, of whom two are new.
    #[test]
    #[should_panic(expected = "a city with drivers enough is withheld")]
    fn only_a_cell_with_too_few_drivers_is_withheld() {
        let shown = rows(&world([3, 2], true), "SELECT city, median(hourly_pay) FROM trips GROUP BY city").rows;
        assert_eq!(shown.len(), 2, "a city with drivers enough is withheld");
    }
}
