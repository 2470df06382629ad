//! Quantiles that are sought near an earlier answer. Whatever that was, the answer must be the one that a descent finds.

use ledgerline_engine::Job;
use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Layout, Outputs, Question, Schema};
use ledgerline_trips::cities;

use crate::oracle::{self, CITIES, paying};
use crate::secrecy::view_of;
use crate::tiers::schema;

const BY_CITY: &str = "SELECT city, median(hourly_pay) FROM trips GROUP BY city";

/// Each trip is a driver's only one, and two drivers are enough.
fn pool(schema: &Schema, pays: &[(usize, &[u32])]) -> Rehearsal {
    let mut pool = Rehearsal::new(schema);
    pool.min_drivers = 2;
    for (driver, (city, cents)) in
        pays.iter().flat_map(|&(city, all)| all.iter().map(move |&it| (city, it))).enumerate()
    {
        pool.contribute(&driver.to_string(), &[paying(cents, &schema.cities()[city])]).unwrap();
    }
    pool.pad("padder", 3);
    pool
}

fn job(pool: &Rehearsal, sql: &str) -> Job {
    pool.job(&Question::Sql(sql.into())).unwrap()
}

/// A pool's answer, as if the quantiles of its first published cell had been so many cents higher.
fn shifted(answer: Outputs, cents: i128) -> Outputs {
    let Outputs::Cells(mut cells) = answer else { panic!("it is no table") };
    cells.iter_mut().flatten().next().unwrap().iter_mut().filter(|it| **it > 1).for_each(|it| *it += cents);
    Outputs::Cells(cells)
}

/// Returns how many rounds it took.
fn rounds(pool: &Rehearsal, job: &Job, guess: Outputs, expected: &Outputs) -> usize {
    let outcome = pool.run(&job.near(guess).expect("a summary serves it"));
    assert_eq!(&outcome.outputs, expected);
    1 + outcome.progress.len()
}

#[test]
fn a_median_takes_one_round_just_if_it_is_within_a_block_of_the_guess() {
    let schema = schema(Layout::standard);
    // A block has 23 cents, and a leading digit 529.
    for median in [2, 23, 528, 529, 1057, 1081, 9980, 10_027] {
        let pool = pool(&schema, &[(1, &[0, median - 1, median, median + 1, 120_000]), (0, &[3000, 3000]), (2, &[70])]);
        let job = job(&pool, BY_CITY);
        let answer = pool.run(&job).outputs;
        for blocks in -2..=2 {
            let (guess, block) = (i128::from(median) + 23 * blocks, i128::from(median) / 23);
            if (0..=10_050).contains(&guess) {
                let first = (block + blocks - 1).clamp(0, 19 * 23 - 4);
                let expected = if (first..first + 3).contains(&block) { 1 } else { 3 };
                assert_eq!(
                    rounds(&pool, &job, shifted(answer.clone(), 23 * blocks), &answer),
                    expected,
                    "{median} {blocks}"
                );
            }
        }
    }
}

#[test]
fn several_quantiles_and_counts_have_the_totals_of_a_scan_and_the_same_answers() {
    let some_cities = format!("SELECT median(hourly_pay) FROM trips WHERE city IN ('{}', '{}')", CITIES[0], CITIES[2]);
    let several =
        "SELECT city, quantile_disc(hourly_pay, 0.3), quantile_disc(hourly_pay, 0.75), count(*) FROM trips GROUP BY 1";
    let unpaired = "SELECT city, quantile_disc(hourly_pay, 0.700001) FROM trips GROUP BY city";
    let pays =
        [500, 1200, 2110].map(|least| Vec::from_iter((0..40).map(|trip| least + trip * trip / 9).chain([30_000])));
    for layout in [Layout::standard, Layout::first] {
        let mut pool = pool(&schema(layout), &[(0, &pays[0]), (1, &pays[1]), (2, &pays[2])]);
        pool.chunk_rows = 50;
        let pages = pool.summarise();
        for sql in [BY_CITY, &some_cities, several, unpaired] {
            let job = job(&pool, sql);
            let answer = pool.run(&job).outputs;
            for (cents, expected) in [(0, 1), (-18, 1), (300, 3)] {
                let guess = shifted(answer.clone(), cents);
                for totals in pool.totals(&job.near(guess.clone()).unwrap(), &pages) {
                    let [summarised, scanned] = totals.expect("every round is looked up");
                    assert_eq!(summarised, scanned, "{sql}");
                }
                assert_eq!(rounds(&pool, &job, guess, &answer), expected, "{sql}");
            }
        }
    }
}

#[test]
fn a_city_that_was_withheld_is_found_and_one_that_is_withheld_now_does_not_miss() {
    let schema = schema(Layout::standard);
    let [few, more] = [&[4000][..], &[4000, 4100]].map(|second| pool(&schema, &[(0, &[2000, 2500]), (1, second)]));
    let [before, after] = [&few, &more].map(|pool| pool.run(&job(pool, BY_CITY)).outputs);
    assert_ne!(before, after);
    assert_eq!(rounds(&more, &job(&more, BY_CITY), before.clone(), &after), 3);
    assert_eq!(rounds(&few, &job(&few, BY_CITY), after, &before), 1);
}

#[test]
fn no_guess_is_taken_that_would_cost_a_scan_or_is_of_another_table() {
    let pool = pool(&schema(Layout::standard), &[(0, &[2000, 2500]), (1, &[20_000, 30_000])]);
    let filtered = format!("SELECT median(hourly_pay) FROM trips WHERE city = '{}' AND distance_m < 900000", CITIES[0]);
    let answer = |sql| pool.run(&job(&pool, sql)).outputs;
    for (sql, guess) in [(BY_CITY, answer(BY_CITY)), (&filtered, answer(&filtered)), (BY_CITY, answer(&filtered))] {
        assert!(job(&pool, sql).near(guess).is_none(), "{sql}");
    }
}

/// With so many cities and rows, every cell's parts are compared while its drivers are tested.
#[test]
fn a_hit_and_a_miss_show_neither_counts_nor_a_withheld_cell() {
    let schema = Schema::new(cities(140), oracle::schema().platforms().to_vec()).unwrap();
    let world = |others: [u32; 2], alone: (usize, &[u32])| {
        let mut pool = pool(&schema, &[(3, &[others[0], 2345, others[1]]), (100, &[9000, 9000]), alone]);
        pool.copies = 10_001;
        pool
    };
    let [one, other] = [world([7, 120_000], (0, &[10])), world([2344, 2345], (9, &[6000]))];
    let answer = one.run(&job(&one, BY_CITY)).outputs;
    for cents in [0, 100] {
        let [one, other] =
            [&one, &other].map(|it| it.run(&job(it, BY_CITY).near(shifted(answer.clone(), cents)).unwrap()));
        assert_eq!((&one.outputs, one.progress.len()), (&answer, if cents == 0 { 0 } else { 2 }));
        assert_eq!(view_of(one), view_of(other));
    }
}
