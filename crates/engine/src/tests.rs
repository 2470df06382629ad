//! Circuits worked out in the clear, on many more values than shares could take in a test.

use std::sync::Arc;

use ledgerline_committee::gadget::capacity;
use ledgerline_query::{
    Expr, Filter, Format, Grouping, LOG_FRACTION_BITS, LOG_REST_BITS, Op, Plan, Question, Ranges, Schema,
};
use ledgerline_sharing::{Field, Fp, Prg, Seed};

use crate::circuit::{Circuit, Subject};
use crate::wire::{Part, Source, Wire, element};
use crate::{Job, Progress, Terms};

/// On cells of one row, so that each measure has the bounds that it is given.
fn circuit() -> Circuit {
    let schema = Schema::new(vec!["oslo".into()], vec!["uber".into()]).unwrap();
    Circuit::new(Subject { format: Arc::new(Format::new(&schema)), cells: Some((Grouping::default().into(), 1)) })
}

/// The masks come from the row. Also checks that the numbers in each pack are as narrow as was promised.
fn evaluate(circuit: &Circuit, wires: &[&Wire], row: &[i128]) -> Vec<i128> {
    let mut coins = Prg::new(&Seed([0; 32]).derive(&row));
    let mut gates = vec![Fp::ZERO; circuit.gates.len()];
    let mut places = Vec::from_iter(circuit.packs.iter().map(|_| Vec::new()));
    let value = |wire: &Wire, gates: &[Fp], places: &[Vec<[u64; 4]>]| -> Fp {
        let source = |source| match source {
            Source::Stored(column) => element(row[column]),
            Source::Gate(gate) => gates[gate],
            Source::Masked(pack, place, part) => {
                let [minuend, mask, borrow, above] = places[pack][place as usize];
                match part {
                    Part::Above => Fp::new(above + borrow),
                    Part::Difference(value) => Fp::from((minuend + 4 - mask) % 4 == value.into()),
                    Part::Generates => Fp::from(minuend < mask),
                    Part::Borrow => Fp::new(borrow),
                }
            }
            Source::One => Fp::ONE,
            _ => unreachable!(),
        };
        wire.terms().map(|(of, weight)| weight * source(of)).sum()
    };
    let mut steps = Vec::from_iter(circuit.gates.iter().map(|gate| gate.layer).zip((0..).map(Ok::<usize, usize>)));
    steps.extend(circuit.packs.iter().map(|pack| pack.layer).zip((0..).map(Err)));
    steps.sort();
    for (_, step) in steps {
        match step {
            Ok(gate) => {
                let terms = circuit.gates[gate].terms.iter();
                gates[gate] = terms.map(|(a, b)| value(a, &gates, &places) * value(b, &gates, &places)).sum();
            }
            Err(at) => {
                let pack = &circuit.packs[at];
                let of = value(&pack.of, &gates, &places).value();
                assert!(of < capacity(pack.digits), "{row:?}");
                places[at] = subtraction(of, pack.digits, &mut coins);
            }
        }
    }
    wires.iter().map(|wire| value(wire, &gates, &places).centred().into()).collect()
}

/// For each place: the minuend's digit, the mask's, the borrow into it, and the number's digits from there up.
fn subtraction(number: u64, digits: usize, coins: &mut Prg) -> Vec<[u64; 4]> {
    let (any, run) = (coins.below(Fp::MODULUS), u64::MAX >> coins.below(64) << coins.below(32));
    // Long runs of one digit, in the mask or in the minuend, are rare unless they are looked for.
    let masks = [any, any | run, any & !run, (any & !run).wrapping_sub(number), (any | run).wrapping_sub(number)];
    let (mask, mut carry) = (masks[coins.below(5) as usize], coins.below(2));
    let place = |place: usize| {
        let [above, mask] = [number >> (2 * place), mask >> (2 * place) & 3];
        let sum = above % 4 + mask + carry;
        [sum % 4, mask, std::mem::replace(&mut carry, sum / 4), above]
    };
    (0..digits).map(place).collect()
}

/// Of any size, and often at or beside a power of two, an end of the range or an edge of the table.
fn draw(coins: &mut Prg, [low, high]: [i128; 2]) -> i128 {
    let bits = coins.below(63);
    let size = match coins.below(3) {
        0 => coins.below(1 << bits).into(),
        1 => 1 << bits,
        _ => i128::from(64 + coins.below(64)) << bits >> 6,
    };
    let size = size % (2 * high.max(-low)) + i128::from(coins.below(3)) - 1;
    (if low < 0 && coins.below(2) == 0 { -size } else { size }).clamp(low, high)
}

#[test]
fn a_count_tells_whether_all_bits_are_set_in_half_as_many_gates() {
    for k in 0..=34 {
        let mut circuit = circuit();
        let all = circuit.all_counted(&Wire::of(Source::Stored(1)), k);
        assert!((0..=k).all(|count| evaluate(&circuit, &[&all], &[1, count.into()]) == [i128::from(count == k)]));
        assert_eq!(evaluate(&circuit, &[&all], &[0, 0]), [0]);
        assert!(circuit.gates.len() as u64 <= k.div_ceil(2));
    }
}

#[test]
fn division_is_exact_at_every_width_and_sign_and_null_for_zero() {
    let mut coins = Prg::new(&Seed([1; 32]));
    let ranges = |bits: u32| [[0, (1 << bits) - 1], [-(1 << bits) + 1, (1 << bits) - 1]];
    for (top, bottom) in [(3, 2), (17, 17), (18, 5), (34, 20), (35, 35), (51, 38), (58, 10), (58, 58)] {
        for (above, below) in ranges(top).into_iter().flat_map(|above| ranges(bottom).map(|below| (above, below))) {
            let mut circuit = circuit();
            let number = circuit.number(&Expr::Total(0, above).with(Op::Divide, Expr::Total(1, below)));
            assert!(!circuit.is_too_wide);
            for _ in 0..150 {
                // Multiples of the divisor, and their neighbours, are where an estimate goes wrong.
                let (any, divisor) = (draw(&mut coins, above), draw(&mut coins, below));
                let near = any - any.checked_rem(divisor).unwrap_or(0) + i128::from(coins.below(3)) - 1;
                let dividend = if coins.below(3) == 0 { any } else { near.clamp(above[0], above[1]) };
                let expected = [dividend.checked_div(divisor).unwrap_or(0), (divisor != 0).into()];
                let found = evaluate(&circuit, &[&number.value, &number.known], &[1, dividend, divisor]);
                assert_eq!(found, expected, "{dividend} // {divisor}");
            }
            assert_eq!(evaluate(&circuit, &[&number.value, &number.known], &[0, 0, 0]), [0, 0]);
        }
    }
}

#[test]
fn division_by_a_constant_is_exact() {
    let mut coins = Prg::new(&Seed([2; 32]));
    for range in [[0, 131_071], [-1000, 5], [0, 1 << 31], [-(1 << 55), 1 << 55]] {
        for divisor in [2, 3, -7, 1000, 1024, 16_777_259, (1 << 40) + 1] {
            let mut circuit = circuit();
            let [quotient, rest] = [Op::Divide, Op::Remainder]
                .map(|op| circuit.number(&Expr::Total(0, range).with(op, Expr::integer(divisor))));
            for any in Vec::from_iter((0..40).map(|_| draw(&mut coins, range))) {
                for x in [any, any / divisor * divisor, (any / divisor * divisor - 1).max(range[0])] {
                    assert_eq!(
                        evaluate(&circuit, &[&quotient.value, &rest.value], &[1, x]),
                        [x / divisor, x % divisor]
                    );
                }
            }
        }
    }
}

#[test]
fn a_logarithm_is_within_its_last_place_and_null_unless_the_number_is_positive() {
    let (mut coins, mut circuit, range) = (Prg::new(&Seed([3; 32])), circuit(), [-100, 1 << 60]);
    let [log, rest] = [Expr::Log, Expr::LogRest].map(|part| circuit.number(&part(Expr::Total(0, range).into())));
    // The series is worst at the ends of the first entries.
    let ends = (64..72).flat_map(|entry| [(entry << 50) - 1, entry << 50, (entry << 50) + (1 << 43) - 1]);
    for x in (-2..300).chain(ends).chain((0..3000).map(|_| draw(&mut coins, range))) {
        let found = evaluate(&circuit, &[&log.value, &rest.value, &log.known], &[1, x]);
        let exact = (x.max(1) as f64).ln() * (1u64 << (LOG_FRACTION_BITS + LOG_REST_BITS)) as f64;
        let error = (((found[0] << LOG_REST_BITS) + found[1]) as f64 - exact).abs();
        assert!(error < if x > 1 { 0.9 } else { 0.1 } && found[1] >> LOG_REST_BITS == 0, "{x}: {found:?}, {error}");
        assert_eq!(found[2], i128::from(x > 0));
    }
}

#[test]
fn every_stretch_of_a_small_range_is_told_from_the_rest() {
    let mut circuit = circuit();
    let stretches = Vec::from_iter((-12..22).flat_map(|low| (low..22).map(move |high| (low, high))));
    let among =
        |&(low, high): &_| circuit.filter(&Filter::Among(Expr::Total(0, [-11, 20]), Ranges::integers(low, high), true));
    let wires = Vec::from_iter(stretches.iter().map(among));
    for x in -11..=20 {
        let expected = stretches.iter().map(|&(low, high)| i128::from((low..=high).contains(&x)));
        assert!(evaluate(&circuit, &Vec::from_iter(&wires), &[1, x]).into_iter().eq(expected));
    }
    assert_eq!(circuit.masks(1), 1);
}

mod digits;
mod ratios;
mod robust;

mod sizes {
    use ledgerline_query::{MAX_DRIVER_ROWS, Plan, Question, Refusal};
    use ledgerline_sharing::Digest;

    use super::*;
    use crate::table::Leading;
    use crate::{ChunkLimit, Job, Portion, Progress, Run, Terms};

    /// The rows and the logbooks of one of 55 partitions that hold 40 million trips.
    const FULL: (u64, u64) = (730_000, 11_400);
    const MONTHLY: &str = "(SELECT driver_id, city, platform, service, date_trunc('month', started_at), \
        3600 * sum(base_pay_cents + tip_cents + bonus_cents) // sum(duration_s) AS pay FROM trips \
        WHERE started_at >= '2020-01-01' AND started_at < '2027-01-01' GROUP BY ALL)";

    fn admit(sql: &str, cities: usize) -> Result<Job, Refusal> {
        let names = |count| (0..count).map(|at| format!("name-{at}")).collect();
        let schema = Schema::new(names(cities), names(6)).unwrap();
        let plan = Plan::new(&schema, &Question::Sql(sql.into())).unwrap();
        Job::new(
            Format::new(&schema).into(),
            plan,
            Terms { min_drivers: 10, rows: 40_000_000, seed: Digest::default() },
        )
    }

    fn runs(count: usize, rows: usize, driver: impl Fn(usize) -> usize) -> Vec<Run> {
        (0..count).map(|at| Run { rows, driver: Digest::of("driver", &driver(at)), is_old: false, saved: 0 }).collect()
    }

    /// The most rows that a partition may have for a job to fit, to within 2^14.
    fn most_rows(job: &Job, logbooks: u64) -> u64 {
        let grow =
            |rows: u64, place: u32| rows + (u64::from(job.fits(rows + (1u64 << place), logbooks).is_ok()) << place);
        (14..26).rev().fold(0, grow)
    }

    #[test]
    fn the_main_job_fits_a_full_partition_whatever_one_driver_adds_to_it() {
        for cities in [32, 512] {
            let job = admit("SELECT city, median(hourly_pay) FROM trips GROUP BY city", cities).unwrap();
            // The second is the most that a charter lets a partition have by default.
            for (rows, logbooks) in [FULL, (1 << 22, 1 << 16)] {
                assert_eq!(job.fits(rows + MAX_DRIVER_ROWS, logbooks + MAX_DRIVER_ROWS), Ok(()), "{cities} cities");
            }
        }
    }

    #[test]
    fn the_median_driver_and_a_median_ratio_fit_the_largest_partition_whatever_one_driver_adds_to_it() {
        let net = "(1000 * (base_pay_cents + tip_cents + bonus_cents) - 42 * distance_m)";
        let driver = format!(
            "SELECT city, median(net), count(*) FILTER (WHERE net < 1500) FROM (SELECT driver_id, city, 18 * sum{net} \
             // (5 * sum(duration_s + wait_s)) AS net FROM trips WHERE started_at >= '2025-03-17' GROUP BY ALL) GROUP BY city"
        );
        let trip = format!("SELECT city, median(18 * {net} // (5 * (duration_s + wait_s))) FROM trips GROUP BY city");
        for (sql, cities) in [(&driver, 32), (&driver, 512), (&trip, 512)] {
            // Every logbook has only four rows.
            let (rows, logbooks) = ((1 << 22) + MAX_DRIVER_ROWS, (1 << 20) + MAX_DRIVER_ROWS);
            assert_eq!(admit(sql, cities).unwrap().fits(rows, logbooks), Ok(()), "{cities} cities: {sql}");
        }
    }

    #[test]
    fn the_usual_questions_fit_at_forty_million_trips() {
        for sql in [
            "SELECT city, hour(started_at), median(hourly_pay) FROM trips GROUP BY ALL",
            "SELECT city, median(1000 * base_pay_cents // (distance_m + 1)) FROM trips GROUP BY city",
            "SELECT city, count(DISTINCT driver_id) FROM trips GROUP BY city",
            "SELECT city, median(net) FROM (SELECT driver_id, city, 18 * sum(1000 * (base_pay_cents + tip_cents + bonus_cents) \
             - 42 * distance_m) // (5 * sum(duration_s + wait_s)) AS net FROM trips GROUP BY ALL) GROUP BY city",
        ] {
            assert_eq!(admit(sql, 32).unwrap().fits(FULL.0, FULL.1), Ok(()), "{sql}");
        }
    }

    #[test]
    fn a_job_is_refused_where_a_member_could_not_keep_its_sums_and_only_there() {
        let sql = "SELECT city, date_trunc('week', started_at), platform, quantile_disc(hourly_pay, [0.25, 0.5, 0.75]) \
            FROM trips WHERE started_at >= '2025-01-01' AND started_at < '2026-01-01' GROUP BY ALL";
        let job = admit(sql, 32).unwrap();
        assert_eq!(job.fits(100, 10), Ok(()));
        for (rows, logbooks) in [(300_000, 4500), FULL] {
            assert!(job.fits(rows, logbooks).unwrap_err().to_string().contains("megabytes for a node to keep"));
        }
    }

    #[test]
    fn the_widest_sums_test_fits_a_full_partition_whatever_one_driver_adds_to_it() {
        let sql = "SELECT var_pop(base_pay_cents + distance_m + duration_s + wait_s + surge_pct) FROM trips";
        let job = admit(sql, 512).unwrap();
        let format = job.round(&Progress::default()).unwrap().pass.tallies.circuit.subject.format;
        let test = Job::sums_test(format, job.plan().clone(), job.terms, 10).unwrap();
        assert_eq!(test.fits(FULL.0 + MAX_DRIVER_ROWS, FULL.1 + MAX_DRIVER_ROWS), Ok(()));
    }

    #[test]
    fn quantiles_that_lie_far_apart_get_smaller_chunks_or_a_refusal_and_the_main_job_neither() {
        let main = admit("SELECT city, median(hourly_pay) FROM trips GROUP BY city", 512).unwrap();
        assert!(main.rounds(Leading::Scattered).all(|round| round.limit() == main.limit()));

        // Each octave of a product has digits of its own.
        let sql = "SELECT city, hour(started_at), median(base_pay_cents * distance_m) FROM trips GROUP BY ALL";
        let job = admit(sql, 64).unwrap();
        let (mut room, rounds) = (job.limit(), Vec::from_iter(job.rounds(Leading::Scattered)));
        for round in &rounds {
            // A chunk that has lost what was kept repeats the earlier rounds.
            room = room.min(round.loads().limit(false, 64));
            assert!(round.limit().rows <= 3 * room.rows, "{:?} where there is room for {room:?}", round.limit());
        }
        let fit = |rows| rounds[..3].iter().all(|round| round.fits(rows, 100).is_ok());
        let most = most_rows(&job, 100);
        assert_eq!([1000, most].map(fit), [true, false], "at {most} rows");
    }

    #[test]
    fn no_spread_of_rows_over_runs_and_drivers_makes_more_chunks_than_were_counted() {
        let mut coins = Prg::new(&Seed([4; 32]));
        for _ in 0..3000 {
            let [rows, most_runs, most_drivers, cities, count, length, drivers] =
                [30, 6, 6, 8, 40, 20, 12].map(|most| 1 + coins.below(most) as usize);
            let all = runs(count, length, |at| at % drivers);
            for (drivers, closes_in_parts) in [(None, false), (Some(most_drivers), false), (Some(most_drivers), true)] {
                let limit = ChunkLimit {
                    rows,
                    runs: most_runs,
                    drivers,
                    short_runs: most_runs + count % 4,
                    short_drivers: most_drivers + length % 4,
                    sparse_rows: [[0; 2], [5 * cities, 1 + count]][rows % 2],
                    cities,
                    closes_in_parts,
                    stretch: 1,
                };
                assert!(
                    limit.cut(&all).len() <= limit.most_chunks(count * length, count),
                    "{limit:?}, {count} of {length}"
                );
            }
        }
    }

    /// The links are as full as the chunks under way are many, and those share a window of memory.
    #[test]
    fn a_median_holds_only_so_many_bytes_for_a_row_in_each_round() {
        let window = "platform = 'name-1' AND started_at >= '2025-03-14' AND started_at < '2025-08-19'";
        let bytes = ["true", "duration_s >= 180", window].map(|filter| {
            let sql = format!("SELECT city, median(hourly_pay) FROM trips WHERE {filter} GROUP BY city");
            let job = admit(&sql, 512).unwrap();
            let chunk = runs(job.limit().runs.min(job.limit().rows / 21), 21, |at| at);
            let each = job.plausible_rounds().map(|round| round.memory(&chunk) / (21 * chunk.len()));
            (21 * chunk.len(), Vec::from_iter(each))
        });
        assert_eq!(
            bytes,
            [(153_447, vec![141, 231, 391]), (153_447, vec![222, 295, 391]), (92_505, vec![619, 305, 401])]
        );
    }

    /// A chunk takes some hundred steps, so the wait on slow links goes by how many drivers are in flight.
    #[test]
    fn the_median_driver_takes_thousands_of_short_drivers_in_a_chunk_and_fewer_long_ones() {
        let sql = "SELECT city, median(net) FROM (SELECT driver_id, city, 18 * sum(1000 * (base_pay_cents + tip_cents + bonus_cents) \
             - 42 * distance_m) // (5 * sum(duration_s + wait_s)) AS net FROM trips GROUP BY ALL) GROUP BY city";
        let round = admit(sql, 512).unwrap().round(&Progress::default()).unwrap();
        let [short, long] = [20, 1025].map(|rows| {
            let all = runs(10_000, rows, |at| at);
            let count = round.limit().cut(&all)[0].1.len();
            assert!(round.memory(&all[..count]) < 128 << 20);
            count
        });
        assert!(short > 2000 && long <= round.limit().runs, "{short} and {long}");
    }

    #[test]
    fn a_driver_who_uploads_weekly_is_closed_a_few_slots_at_a_time_or_the_question_is_refused() {
        let limit = admit(&format!("SELECT city, median(pay) FROM {MONTHLY} GROUP BY city"), 32).unwrap().limit();
        assert!(limit.runs < 32);
        let closing = |(portion, runs): (Portion, Vec<_>)| {
            (!matches!(portion, Portion::Piece { .. })).then(|| portion.slots(runs.len().min(32)))
        };
        let slots = Vec::from_iter(limit.cut(&runs(52, 8, |_| 0)).into_iter().filter_map(closing));
        assert!(
            slots.iter().all(|slots| slots.len() <= limit.runs),
            "{slots:?} where there is room for {}",
            limit.runs
        );
        assert!(slots.into_iter().flatten().eq(0..32));

        let across = admit(&format!("SELECT median(pay), count(DISTINCT driver_id) FROM {MONTHLY}"), 32);
        assert!(across.err().unwrap().to_string().contains("cities to count one driver across"));
    }

    mod open_bugs {
        use super::*;

        /// Q1. P17 gives a job 180 s whatever its size, and this one is alone, on the slowest links that the guide allows.
        #[test]
        #[should_panic(expected = "its bytes alone take")]
        fn a_job_that_is_admitted_can_end_within_three_minutes() {
            let job =
                admit("SELECT city, median(1000 * base_pay_cents // (distance_m + 1)) FROM trips GROUP BY city", 32)
                    .unwrap();
            job.fits(FULL.0, FULL.1).unwrap();
            let pool = crate::Pool {
                logbooks: 55 * FULL.1,
                partitions: 55,
                committee: 13,
                cores: 1600,
                link: crate::Link::HOME,
                stock: 0,
                derived: 0.0,
                summarised: 0.0,
                figured: 0.0,
            };
            let seconds = job.estimate(pool).bytes / (55.0 * 13.0) / 2.5e6;
            assert!(seconds <= 180.0, "its bytes alone take {seconds} s");
        }

        /// H1. What a member keeps grows with the partition, so some upload tips any bound on it.
        #[test]
        #[should_panic(expected = "refused for one driver's rows")]
        fn no_job_is_refused_for_how_many_rows_one_driver_has() {
            let job = admit("SELECT city, hour(started_at), median(hourly_pay) FROM trips GROUP BY ALL", 64).unwrap();
            let rows = most_rows(&job, FULL.1);
            assert!(rows >= FULL.0);
            assert!(
                job.fits(rows + MAX_DRIVER_ROWS, FULL.1 + MAX_DRIVER_ROWS).is_ok(),
                "refused for one driver's rows"
            );
        }
    }
}

#[test]
fn a_rounds_layout_is_the_same_each_time_and_tells_the_order_of_its_sums() {
    let schema = Schema::new(vec!["oslo".into()], vec!["uber".into()]).unwrap();
    let layout = |sums: &str| {
        let plan = Plan::new(&schema, &Question::Sql(format!("SELECT {sums} FROM trips"))).unwrap();
        let terms = Terms { min_drivers: 1, rows: 8, seed: Default::default() };
        let job = Job::new(Format::new(&schema).into(), plan, terms).unwrap();
        job.round(&Progress::default()).unwrap().layout()
    };
    let [one, other] = ["sum(tip_cents), sum(wait_s)", "sum(wait_s), sum(tip_cents)"];
    assert_eq!(layout(one), layout(one));
    assert_ne!(layout(one), layout(other));
}

/// The waits are from `bench home`, with 100,000 trips in 512 cities and a committee of 7.
#[test]
fn waits_on_home_links_are_estimated_within_a_factor_of_two_and_fall_with_derived_columns() {
    let schema = Schema::new((0..512).map(|at| format!("city-{at}")).collect(), vec!["uber".into()]).unwrap();
    let seconds = |sql: &str, derived| {
        let plan = Plan::new(&schema, &Question::Sql(sql.into())).unwrap();
        let terms = Terms { min_drivers: 10, rows: 111_000, seed: Default::default() };
        let (link, stock) = (crate::Link::HOME, 12_288);
        let pool = crate::Pool {
            logbooks: 5200,
            partitions: 1,
            committee: 7,
            cores: 7,
            link,
            stock,
            derived,
            summarised: 0.0,
            figured: 0.0,
        };
        Job::new(Format::new(&schema).into(), plan, terms).unwrap().estimate(pool).seconds
    };
    let driver = "SELECT city, median(net) FROM (SELECT driver_id, city, 18 * sum(1000 * (base_pay_cents + tip_cents + bonus_cents) \
        - 42 * distance_m) // (5 * sum(duration_s + wait_s)) AS net FROM trips GROUP BY ALL) GROUP BY city";
    for (sql, measured) in [
        ("SELECT platform, count(*), sum(base_pay_cents) FROM trips GROUP BY platform", 2.2),
        ("SELECT city, median(hourly_pay) FROM trips GROUP BY city", 10.1),
        (driver, 18.7),
    ] {
        assert!((0.5..2.0).contains(&(seconds(sql, 0.0) / measured)), "{sql}: {} s", seconds(sql, 0.0));
    }
    let take_rate = "SELECT avg(1000 * (rider_fare_cents - base_pay_cents) // rider_fare_cents) FROM trips";
    assert!(5.0 * seconds(take_rate, 1.0) < seconds(take_rate, 0.0));
}

#[test]
fn the_largest_tables_fit_in_the_log_at_every_round_and_at_their_end() {
    use ledgerline_query::Outputs;

    use super::limits::ROOM_BYTES;
    use super::table::Abandoned;

    let schema = Schema::new((0..512).map(|city| format!("c{city:03}")).collect(), vec!["uber".into()]).unwrap();
    let terms = Terms { min_drivers: 1, rows: 1 << 20, seed: Default::default() };
    for figures in [
        "median(distance_m * 3600 // duration_s)",
        "median(distance_m * 3600 // duration_s), count(*), sum(tip_cents), sum(wait_s)",
        "count(*), quantile_disc(tip_cents, 0.25), median(tip_cents), quantile_disc(tip_cents, 0.75)",
    ] {
        let sql = format!("SELECT city, hour(started_at), {figures} FROM trips GROUP BY 1, 2");
        let plan = Plan::new(&schema, &Question::Sql(sql)).unwrap();
        let job = Job::new(Format::new(&schema).into(), plan, terms).unwrap();
        let table = &job.query.as_ref().unwrap().table;
        let cell = Vec::from_iter(table.measures.iter().map(|it| if it.is_a_test() { 1 } else { i128::MIN }));
        let cells = vec![Some(cell); table.grouping.cells()];
        let again =
            Progress { abandoned: Some(Abandoned { cells: cells.clone(), fat: Vec::new() }), ..Progress::default() };
        let start = if job.round(&again).is_ok() { again } else { Progress::default() };
        let (progress, outputs) = (Progress { round: 1, cells: cells.clone(), ..start }, Outputs::Cells(cells));
        let bytes = [borsh::to_vec(&progress).unwrap(), borsh::to_vec(&outputs).unwrap()];
        assert!(bytes.iter().all(|it| it.len() <= ROOM_BYTES), "{figures}");
        assert!(progress == borsh::from_slice(&bytes[0]).unwrap() && outputs == borsh::from_slice(&bytes[1]).unwrap());
    }
}

#[test]
fn a_late_round_that_begins_afresh_declares_the_memory_of_its_preparation() {
    let schema = Schema::new(vec!["oslo".into()], vec!["uber".into()]).unwrap();
    let sql = "SELECT median(3600 * (base_pay_cents + bonus_cents) // duration_s) FROM trips";
    let plan = Plan::new(&schema, &Question::Sql(sql.into())).unwrap();
    let terms = Terms { min_drivers: 1, rows: 1 << 20, seed: Default::default() };
    let job = Job::new(Format::new(&schema).into(), plan, terms).unwrap();
    let runs = [crate::Run { rows: 4096, driver: Default::default(), is_old: false, saved: 0 }];
    let rounds = Vec::from_iter(job.plausible_rounds());
    let (first, last) = (rounds[0].memory(&runs), rounds.last().unwrap());
    assert_eq!(rounds[0].memory_afresh(&runs), first);
    assert!(last.memory(&runs) < first / 2 && last.memory_afresh(&runs) >= first);
}
