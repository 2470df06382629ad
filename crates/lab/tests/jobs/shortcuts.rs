//! Random questions under random charters. Whatever shortcut a round takes must give the totals of a scan, element for element, and
//! so the same values and the same withheld cells. `SHORTCUT_SEEDS=100..200` runs other seeds. The simulator's `shortcuts` scenario
//! adds the events.

use std::collections::BTreeMap;
use std::ops::Range;

use ledgerline_engine::{Job, Progress, STANDING_SEED, Terms};
use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Format, Layout, Outputs, Question, Rate, Schema, SmallCities, StandardErrors, Trip};
use ledgerline_sharing::{Digest, Fp, Shares};

use crate::oracle::{CITIES, Dice, PLATFORMS};

const PAY: &str = "(base_pay_cents + tip_cents + bonus_cents)";
const COSTS: [u32; 8] = [0, 42, 1, 100_000, 42, Rate::MOST_COST, 64_000_000, u32::MAX];
const QUESTIONS_A_SEED: usize = 16;

fn schema(dice: &mut Dice, cost: u32) -> Schema {
    let (cities, platforms) = (&CITIES[..dice.pick(&[1, 3, 5, 5, 5])], &PLATFORMS[..dice.pick(&[1, 3, 3])]);
    let [cities, platforms] = [cities, platforms].map(|names| Vec::from_iter(names.iter().map(|&it| it.to_owned())));
    let layout = dice.pick(&[Layout::standard, Layout::standard, Layout::first])(platforms.len());
    let schema = Schema::with_layout(cities, platforms, layout).unwrap();
    schema.with_costs(vec![cost]).unwrap().with_spare(dice.below(2)).unwrap()
}

/// Most trips are ordinary, so that most quantiles are. Each city has fewer drivers than the one before, and the fifth has none.
fn trip(dice: &mut Dice, schema: &Schema, cost: u32) -> Trip {
    let mut trip = dice.trip();
    let city = [0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 3][dice.below(13)];
    trip.city.clone_from(&schema.cities()[city % schema.cities().len()]);
    trip.platform = dice.pick(schema.platforms());
    if dice.below(10) > 0 {
        (trip.base_pay_cents, trip.tip_cents, trip.bonus_cents) =
            (600 + dice.below(300) as u32, dice.pick(&[0, 90]), 0);
        (trip.duration_s, trip.wait_s, trip.distance_m) = (900 + dice.below(600) as u32, 60, 200_000 / cost.max(40));
    }
    trip
}

/// A condition that a summary can tell, as a rule.
fn condition(dice: &mut Dice, others: &[&str]) -> String {
    let [one, other] = [(); 2].map(|()| dice.pick(&CITIES));
    match dice.below(7) {
        0 | 1 => format!("city = '{one}'"),
        2 => format!("city <> '{one}'"),
        3 | 4 => format!("city IN ('{one}', '{other}')"),
        5 => format!("city <> '{one}' AND {}", dice.pick(others)),
        _ => dice.pick(others).to_owned(),
    }
}

fn sometimes(dice: &mut Dice, one_in: usize, text: impl FnOnce(&mut Dice) -> String) -> String {
    if dice.below(one_in) == 0 { text(dice) } else { String::new() }
}

/// Some aggregates, of which the first is the `main` one. They have one FILTER, their own, or none.
fn select(dice: &mut Dice, (main, more): (String, &[&str]), from: &str, (keys, others): (&[&str], &[&str])) -> String {
    let filter = |dice: &mut Dice| format!(" FILTER (WHERE {})", condition(dice, others));
    let shared = sometimes(dice, 3, filter);
    let mut aggregates = vec![main];
    aggregates.extend((0..dice.pick(&[0, 0, 1, 2])).map(|_| dice.pick(more).to_owned()));
    for aggregate in &mut aggregates {
        *aggregate += &if shared.is_empty() { sometimes(dice, 5, filter) } else { shared.clone() };
    }
    let (key, chosen) = (dice.pick(keys), sometimes(dice, 3, |dice| format!("WHERE {}", condition(dice, others))));
    let having = sometimes(dice, 8, |_| "HAVING count(*) > 4".into());
    format!("SELECT {key} {} FROM {from} {chosen} GROUP BY ALL {having}", aggregates.join(", "))
}

fn quantile(dice: &mut Dice, of: &str) -> String {
    format!("quantile_disc({of}, {})", dice.pick(&["0.5", "0.5", "0.25", "[0.3, 0.75]"]))
}

fn of_drivers(dice: &mut Dice, cost: u32) -> String {
    let rate = match dice.below(7) {
        0 => format!("3600 * sum({PAY}) // sum(duration_s + wait_s)"),
        1 => format!("sum({PAY}) * 7200 // sum(2 * duration_s)"),
        2 => format!("3600 * (sum({PAY} + wait_s) - sum(wait_s)) // sum(duration_s + wait_s)"),
        3 => format!("3600 * sum({PAY} - {} * distance_m) // sum(duration_s + wait_s)", cost / 1000),
        _ => format!("3600 * sum(1000 * {PAY} - {cost} * distance_m) // (1000 * sum(duration_s + wait_s))"),
    };
    let inner = dice.pick(&["", "", "", "", "", "", "WHERE wait_s > 0", "WHERE city <> 'lima'"]);
    let from = format!(
        "(SELECT city, {rate} AS rate, count(*) AS trips, count(*) FILTER (WHERE tip_cents > 0) AS tipped \
         FROM trips {inner} GROUP BY driver_id, city)"
    );
    let more = ["count(*)", "count(*)", "count(rate)", "median(rate)", "sum(tipped)", "count_if(rate < 2500)"];
    let (keys, main) = (["city,", "city,", "", "city = 'oslo',"], quantile(dice, "rate"));
    select(dice, (main, &more), &from, (&keys, &["rate > 2000", "trips > 0", "trips > 1", "rate IS NOT NULL"]))
}

fn question(dice: &mut Dice, cost: u32) -> Question {
    let of_trips = ["platform = 'uber'", "service <> 'ride'", "tip_cents > 0", "duration_s >= 1000"];
    let take_rate = "1000 * (rider_fare_cents - base_pay_cents) // rider_fare_cents";
    let net_pay = format!("3600 * (1000 * {PAY} - {cost} * distance_m) // (1000 * (duration_s + wait_s))");
    Question::Sql(match dice.below(10) {
        0..=2 => {
            let keys = ["city,", "city,", "city,", "", "", "city = 'oslo',", "platform,"];
            let (main, more) = (quantile(dice, "hourly_pay"), ["count(*)", "median(hourly_pay)", "sum(tip_cents)"]);
            select(dice, (main, &more), "trips", (&keys, &of_trips))
        }
        3..=5 => of_drivers(dice, cost),
        6 | 7 => {
            let sums = ["count(*)", "sum(distance_m)", "avg(tip_cents)", "sum(base_pay_cents * surge_pct)"];
            let (main, keys) = (dice.pick(&sums).into(), ["", "platform,", "platform, service,"]);
            select(dice, (main, &sums), "trips", (&keys, &of_trips))
        }
        8 => {
            let of = dice.pick(&[take_rate, &net_pay]);
            let main = if dice.below(2) == 0 { quantile(dice, of) } else { format!("avg({of})") };
            let under = format!("count_if({net_pay} < {})", dice.pick(&[0, 1, 1500, 2500]));
            select(dice, (main, &["count(*)", "count_if(tip_cents > 0)", &under]), "trips", (&["", "city,"], &of_trips))
        }
        _ => {
            let formula =
                dice.pick(&["base_pay_cents ~ distance_m + duration_s", "tip_cents ~ wait_s + factor(service)"]);
            let filter = (dice.below(3) > 0).then(|| condition(dice, &of_trips));
            return Question::Regression { formula: formula.into(), filter, errors: StandardErrors::Classical };
        }
    })
}

/// A pool, with all that a committee can store of it.
struct Stored {
    schema: Schema,
    plain: Rehearsal,
    with_columns: Rehearsal,
    pages: Vec<Shares>,
    figures: BTreeMap<Rate, [Rehearsal; 2]>,
    seed: Digest,
}

impl Stored {
    fn new(dice: &mut Dice, cost: u32) -> Self {
        let (schema, has_editions) = (schema(dice, cost), dice.below(3) == 0);
        let uploads = Vec::from_iter((0..24).map(|_| {
            (dice.below(10).to_string(), Vec::from_iter((0..1 + dice.below(3)).map(|_| trip(dice, &schema, cost))))
        }));
        let (min_drivers, reviewers) = (dice.pick(&[1, 3, 3, 5]), dice.pick(&[0, 0, 2]));
        let others_since = dice.pick(&[None, None, Some(12)]);
        let small_cities = (dice.below(4) == 0).then(|| SmallCities { cities: vec![0], others_since });
        let [plain, mut with_columns] = [(); 2].map(|()| {
            let mut pool = Rehearsal::new(&schema);
            (pool.min_drivers, pool.reviewers) = (min_drivers, reviewers);
            pool.small_cities = small_cities.clone().unwrap_or_default();
            for (at, (driver, trips)) in uploads.iter().enumerate() {
                pool.contribute(driver, trips).unwrap();
                (has_editions && at == 6).then(|| pool.age());
            }
            pool.pad("padder", 4);
            pool
        });
        with_columns.derive();
        let mut pages = plain.summarise();
        if Rate::Net.can_be_stored(&schema) {
            pages.extend(plain.count_drivers(&[(0..9, true), (9..plain.logbooks(), true)]).0);
        }
        let rates = Rate::ALL.into_iter().filter(|rate| rate.can_be_stored(&schema));
        let figures = rates.map(|rate| (rate, plain.figures(rate))).collect();
        let seed = if has_editions { Digest::default() } else { *STANDING_SEED };
        Self { schema, plain, with_columns, pages, figures, seed }
    }

    /// Compares each shortcut that a question has with a scan, and names them.
    fn compare(&self, question: &Question, dice: &mut Dice) -> Vec<&'static str> {
        let (pool, mut taken) = (&self.plain, Vec::new());
        let Ok(job) = pool.job(question) else { return taken };
        let terms = Terms { min_drivers: pool.min_drivers, rows: pool.rows() as u64, seed: self.seed };
        let job = Job::new(Format::new(&self.schema).into(), job.plan().clone(), terms).unwrap();
        let mut check = |name, rounds: Vec<Option<[Vec<Fp>; 2]>>| {
            for [short, scanned] in rounds.into_iter().flatten() {
                assert!(short == scanned, "{name} gave other totals than a scan");
                taken.push(name);
            }
        };
        let first = job.round(&Progress::default()).unwrap();
        let has_tests = first.lookup().or(first.lookup_of_drivers()).is_some_and(|it| it.tests().is_none());
        if job.reads_summary() {
            check(if has_tests { "a summary with its tests" } else { "a summary" }, pool.totals(&job, &self.pages));
        }
        if job.reads_totals() {
            check(
                if has_tests { "totals with their tests" } else { "totals" },
                pool.totals_of_drivers(&job, &self.pages),
            );
        }
        for rate in job.reads_figures() {
            check("figures", pool.totals_by_figures(&job, &self.figures[&rate]));
        }

        let scanned = pool.run(&job);
        if let Some(near) = job.near(moved(scanned.outputs.clone(), dice)) {
            check("a guess", pool.totals(&near, &self.pages));
            assert_eq!(pool.run(&near).outputs, scanned.outputs, "a guess gave another answer than a scan");
        }
        if !first.derived_sets().is_empty() {
            let short = self.with_columns.run(&job);
            assert_eq!(short.outputs, scanned.outputs, "derived columns gave another answer than a scan");
            let name = if job.plan().is_regression() { "stored products" } else { "derived columns" };
            taken.extend((short.products < scanned.products).then_some(name));
        }
        taken
    }
}

/// An answer whose values are a little off, or far.
fn moved(mut outputs: Outputs, dice: &mut Dice) -> Outputs {
    if let Outputs::Cells(cells) = &mut outputs {
        cells.iter_mut().flatten().flatten().filter(|it| **it > 100).for_each(|it| *it += dice.pick(&[0, 9, -9, 300]));
    }
    outputs
}

/// How often each shortcut was taken.
fn sweep(seeds: Range<u64>) -> BTreeMap<&'static str, usize> {
    let mut counts = BTreeMap::new();
    for seed in seeds {
        let (dice, cost) = (&mut Dice::new(seed), COSTS[seed as usize % COSTS.len()]);
        println!("seed {seed}, with a cost of {cost}");
        let stored = Stored::new(dice, cost);
        for _ in 0..QUESTIONS_A_SEED {
            let question = question(dice, cost);
            println!("  {question:?}");
            stored.compare(&question, dice).into_iter().for_each(|name| *counts.entry(name).or_default() += 1);
        }
    }
    counts
}

#[test]
fn every_shortcut_is_taken_and_gives_what_a_scan_does() {
    let seeds = std::env::var("SHORTCUT_SEEDS").unwrap_or("0..8".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let counts = sweep(first.parse().unwrap()..end.parse().unwrap());
    println!("{counts:?}");
    assert!(counts.len() == 8, "some of the eight were never taken: {counts:?}");
}

#[test]
fn the_median_driver_is_answered_in_its_usual_spelling_for_every_cost_that_has_figures() {
    for cost in [0, 10_000, 100_000, Rate::MOST_COST] {
        let schema = schema(&mut Dice::new(1), cost);
        let rate = format!("3600 * sum(1000 * {PAY} - {cost} * distance_m) // (1000 * sum(duration_s + wait_s))");
        let sql = format!("SELECT median(rate) FROM (SELECT {rate} AS rate FROM trips GROUP BY driver_id, city)");
        assert!(Rehearsal::new(&schema).job(&Question::Sql(sql)).unwrap().reads_totals(), "{cost}");
    }
}

/// In this spelling a driver's net pay fits the field. In that of the figures it may not.
#[test]
fn with_a_greater_cost_it_reads_no_figures() {
    let rate = format!("3600 * sum({PAY} - 64000 * distance_m) // sum(duration_s + wait_s)");
    let sql = format!("SELECT median(rate) FROM (SELECT {rate} AS rate FROM trips GROUP BY driver_id, city)");
    let job = Rehearsal::new(&schema(&mut Dice::new(1), 64_000_000)).job(&Question::Sql(sql)).unwrap();
    assert_eq!(job.reads_figures(), []);
}
