//! Rounds that read a summary. Their totals must be a scan's, element for element, which the other modules hold against oracles.

use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Layout, Question};
use ledgerline_sharing::Shares;

use crate::oracle::{CITIES, paying};
use crate::tiers::schema;

const BY_CITY: &str = "SELECT city, median(hourly_pay) FROM trips GROUP BY city";

/// Old and new trips at every edge of a digit and of the first tier. Only the last city's ninth decile is in a higher one.
fn pool(layout: fn(usize) -> Layout) -> (Rehearsal, Vec<Shares>) {
    let mut pool = Rehearsal::new(&schema(layout).with_spare(1).unwrap());
    (pool.min_drivers, pool.chunk_rows) = (3, 300);
    for driver in 0..16 {
        let city = driver as usize % 4;
        let edges = [0, 22, 23, 419, 420, 528, 529, 10_050, 10_051, 10_079, 10_080, 104_431];
        let usual = (0..20).map(|trip| 1500 + 700 * city as u32 + (37 * trip + 11 * driver) % 600);
        let high = (0..5).filter(|_| city == 3).map(|trip| 15_000 + trip);
        let pay = usual.chain(high).chain([edges[driver as usize % edges.len()]]);
        pool.contribute(&driver.to_string(), &Vec::from_iter(pay.map(|cents| paying(cents, CITIES[city])))).unwrap();
        if driver == 2 {
            pool.pad("padder", 4);
            pool.age();
        }
    }
    let pages = pool.summarise();
    (pool, pages)
}

/// Which of a question's rounds read the summary.
fn looked_up((pool, pages): &(Rehearsal, Vec<Shares>), sql: &str) -> Vec<bool> {
    let totals = pool.totals(&pool.job(&Question::Sql(sql.into())).unwrap(), pages);
    for [summarised, scanned] in totals.iter().flatten() {
        assert_eq!(summarised, scanned, "{sql}");
    }
    totals.iter().map(Option::is_some).collect()
}

#[test]
fn quantiles_by_city_have_the_totals_of_a_scan_in_every_round() {
    let some_cities = format!("SELECT median(hourly_pay) FROM trips WHERE city IN ('{}', '{}')", CITIES[0], CITIES[2]);
    let several =
        "SELECT city, count(*), quantile_disc(hourly_pay, 0.1), quantile_disc(hourly_pay, 0.75) FROM trips GROUP BY 1";
    // So fine a fraction has one count in each element.
    let unpaired = "SELECT city, quantile_disc(hourly_pay, 0.700001) FROM trips GROUP BY city";
    for layout in [Layout::standard, Layout::first] {
        let pool = pool(layout);
        for sql in [BY_CITY, "SELECT median(hourly_pay), count(*) FROM trips", &some_cities, several, unpaired] {
            assert_eq!(looked_up(&pool, sql), [true; 3], "{sql}");
        }
    }
}

#[test]
fn a_round_scans_if_it_counts_what_the_summary_does_not_tell_apart() {
    let mut pool = pool(Layout::standard);
    let high = "SELECT city, quantile_disc(hourly_pay, 0.9) FROM trips GROUP BY city";
    assert_eq!(looked_up(&pool, high), [true, false, false, false, false]);
    assert_eq!(looked_up(&pool, "SELECT median(hourly_pay), sum(distance_m) FROM trips"), [false, true, true]);
    for sql in [
        "SELECT median(hourly_pay) FROM trips WHERE duration_s >= 300",
        "SELECT median(hourly_pay) FILTER (WHERE duration_s >= 300) FROM trips",
        "SELECT service, median(hourly_pay) FROM trips GROUP BY 1",
        "SELECT city, service, median(hourly_pay) FROM trips GROUP BY 1, 2",
        "SELECT median(hourly_pay), count(DISTINCT driver_id) FROM trips",
        "SELECT median(duration_s) FROM trips",
        "SELECT median(pay) FROM (SELECT driver_id, sum(hourly_pay) AS pay FROM trips GROUP BY 1)",
    ] {
        assert!(!looked_up(&pool, sql).contains(&true), "{sql}");
    }
    pool.0.reviewers = 2;
    assert_eq!(looked_up(&pool, "SELECT city, quantile_disc(hourly_pay, 0.6) FROM trips GROUP BY city"), [true; 3]);
}

#[test]
fn the_compact_layout_has_no_summary() {
    assert!(!looked_up(&pool(Layout::compact), BY_CITY).contains(&true));
}
