//! `--explain` against what jobs really take, so that it cannot drift from the engine.

use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Question, Schema, StandardErrors};
use ledgerline_trips::{cities, default_platforms, synthesize};

#[test]
fn products_and_bytes_are_estimated_within_a_factor_of_two() {
    let schema = Schema::new(cities(4), default_platforms()).unwrap();
    let mut pool = Rehearsal::new(&schema);
    synthesize(&schema, 4_000, 1).for_each(|driver| pool.contribute(&driver.id, &driver.trips).unwrap());
    let queries = [
        "SELECT city, median(hourly_pay) FROM trips GROUP BY city",
        "SELECT platform, service, avg(tip_cents) FROM trips WHERE duration_s > 900 GROUP BY ALL",
        "SELECT city, count(DISTINCT driver_id) FROM trips GROUP BY city",
        "SELECT count(*) FROM trips WHERE tip_cents > base_pay_cents",
        "SELECT median(pay) FROM (SELECT sum(tip_cents) * 3600 // sum(duration_s) AS pay FROM trips GROUP BY driver_id)",
        "SELECT week, median(pay) FROM (SELECT date_trunc('week', started_at) AS week, 3600 * sum(tip_cents) // sum(duration_s) AS pay \
         FROM trips WHERE year(started_at) = 2025 GROUP BY driver_id, week) GROUP BY week",
    ];
    let formula = "base_pay_cents ~ distance_m | city".to_owned();
    let clustered = Question::Regression { formula, filter: None, errors: StandardErrors::Cluster };
    for question in queries.map(|sql| Question::Sql(sql.into())).into_iter().chain([clustered]) {
        let job = pool.job(&question).unwrap();
        let (estimate, real) = (pool.estimate(&job), pool.run(&job));
        let bytes = real.partition_bytes + real.home_bytes;
        let ratios = [estimate.products / real.products as f64, estimate.bytes / bytes as f64];
        assert!(ratios.iter().all(|ratio| (0.5..=2.0).contains(ratio)), "{question:?}: {ratios:?}");
    }
}
