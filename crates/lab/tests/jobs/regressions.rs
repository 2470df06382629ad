use std::collections::{BTreeMap, BTreeSet};

use dashu_ratio::RBig;
use ledgerline_engine::MAX_SCANNED;
use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Answer, Question, Refusal, StandardErrors, Trip};

use crate::oracle::{self, Dice, KEYS, Key, NUMBERS, Number, Test, Trips, drivers, everything};
use crate::pool;

struct Model {
    /// The response comes first.
    numbers: Vec<Number>,
    factors: Vec<Key>,
    condition: (String, Test),
}

impl Model {
    fn question(&self) -> Question {
        let factors = self.factors.iter().map(|key| format!(" + factor({})", key.0));
        let terms: String = self.numbers[1..].iter().map(|number| format!(" + {}", number.0)).chain(factors).collect();
        let formula = format!("{} ~ 1{terms}", self.numbers[0].0);
        Question::Regression { formula, filter: Some(self.condition.0.clone()), errors: StandardErrors::Classical }
    }

    fn chosen<'a>(&self, trips: &'a Trips) -> Vec<&'a (u64, Trip)> {
        trips.iter().filter(|(_, t)| self.condition.1(t) && self.numbers.iter().all(|x| x.1(t).is_some())).collect()
    }

    fn has_enough(&self, rows: &[&(u64, Trip)], min_drivers: usize) -> bool {
        let mut cells = BTreeMap::<_, Vec<_>>::new();
        for &row in rows {
            for (a, b) in self.factors.iter().flat_map(|a| self.factors.iter().map(move |b| (a, b))) {
                cells.entry((a.0, b.0, a.1(&row.1).to_string(), b.1(&row.1).to_string())).or_default().push(row);
            }
        }
        drivers(rows) >= min_drivers && cells.values().all(|cell| drivers(cell) >= min_drivers)
    }

    /// The design matrix, by named columns.
    fn design(&self, rows: &[&(u64, Trip)]) -> Vec<(String, Vec<RBig>)> {
        let column = |of: &dyn Fn(&Trip) -> u64| Vec::from_iter(rows.iter().map(|row| RBig::from(of(&row.1))));
        let mut design = vec![("(Intercept)".to_owned(), column(&|_| 1))];
        design.extend(self.numbers[1..].iter().map(|(name, of)| (name.to_string(), column(&|t| of(t).unwrap()))));
        for (name, of) in &self.factors {
            let level = |trip: &Trip| (of(trip).as_u64(), of(trip).to_string().replace('"', ""));
            for this in BTreeSet::from_iter(rows.iter().map(|row| level(&row.1))).into_iter().skip(1) {
                design.push((format!("factor({name}){}", this.1), column(&|trip| (level(trip) == this).into())));
            }
        }
        design
    }
}

fn dot(a: &[RBig], b: &[RBig]) -> RBig {
    a.iter().zip(b).fold(RBig::ZERO, |sum, (a, b)| sum + a * b)
}

/// Least squares is the one fit whose residuals are orthogonal to every column. Returns whether there was a fit.
fn check(pool: &Rehearsal, trips: &Trips, model: &Model) -> bool {
    let (question, rows) = (model.question(), model.chosen(trips));
    let fit = match pool.run(&pool.job(&question).unwrap()).answer {
        Ok(Answer::Fit(fit)) if model.has_enough(&rows, pool.min_drivers) => fit,
        Err(Refusal::TooFewDrivers(_)) if !model.has_enough(&rows, pool.min_drivers) => return false,
        other => panic!("{question:?} gave {other:?}"),
    };
    let design = model.design(&rows);
    let kept = Vec::from_iter(design.iter().filter(|(name, _)| !fit.aliased.contains(name)));
    assert!(kept.iter().map(|(name, _)| name).eq(fit.coef.iter().map(|(name, _)| name)), "{question:?}");
    assert_eq!(fit.n, rows.len() as u64 * pool.copies);

    let y = Vec::from_iter(rows.iter().map(|row| RBig::from(model.numbers[0].1(&row.1).unwrap())));
    let mut residuals = y.clone();
    for ((_, column), (_, coefficient)) in kept.iter().zip(&fit.coef) {
        let coefficient: RBig = coefficient.to_string().parse().unwrap();
        residuals.iter_mut().zip(column).for_each(|(residual, x)| *residual -= &coefficient * x);
    }
    assert!(design.iter().all(|(_, column)| dot(column, &residuals).is_zero()), "{question:?}");
    let spread = dot(&y, &y) - dot(&y, &design[0].1).sqr() / RBig::from(rows.len());
    assert_eq!(fit.r2, (!spread.is_zero()).then(|| (RBig::ONE - dot(&residuals, &y) / spread).to_f64().value()));
    true
}

#[test]
fn random_regressions_are_exact_or_refused_for_too_few_drivers() {
    let fitted = (0..30).filter(|&seed| {
        let mut dice = Dice::new(seed);
        let trips = dice.trips(12, 200);
        let (first, factors) = (dice.below(9), dice.pick(&[&[][..], &[0], &[1], &[7], &[2, 1], &[1, 0], &[3, 6]]));
        let model = Model {
            numbers: (0..1 + dice.below(4)).map(|i| NUMBERS[(first + 2 * i) % 9]).collect(),
            factors: factors.iter().map(|&key| KEYS[key]).collect(),
            condition: if dice.below(3) == 0 { everything() } else { dice.condition(&trips, 1) },
        };
        check(&pool(&oracle::schema(), &trips, dice.pick(&[1, 1, 3, 8])), &trips, &model)
    });
    assert!((15..30).contains(&fitted.count()));
}

#[test]
fn sums_of_products_are_exact_past_two_to_the_64() {
    let mut dice = Dice::new(7);
    let mut trips = dice.trips(3, 100);
    let (base_pay_cents, tip_cents, bonus_cents, distance_m) = (131_071, 131_071, 131_071, 1_048_575);
    let top = Trip { duration_s: 1, base_pay_cents, tip_cents, bonus_cents, distance_m, ..dice.trip() };
    trips.extend((0..1790).map(|_| (0, Trip { rider_fare_cents: Some(131_071), ..top.clone() })));
    assert!(u128::from(top.hourly_pay()).pow(2) * 500 > 1 << 64);

    let mut pool = pool(&oracle::schema(), &trips, 1);
    pool.pad("0", 2048 - pool.rows());
    pool.chunk_rows = 700;
    let model = Model { numbers: NUMBERS.into(), factors: vec![KEYS[1]], condition: everything() };
    // With more rows, first the home must carry more sums, and then it must split some, in up to 2,048 stripes.
    for rows in [pool.rows() as u64, 1 << 24, MAX_SCANNED] {
        pool.copies = rows / pool.rows() as u64;
        assert!(check(&pool, &trips, &model));
    }
}

fn errors(pool: &Rehearsal, formula: &str) -> Vec<f64> {
    let question = Question::Regression { formula: formula.into(), filter: None, errors: StandardErrors::Cluster };
    let answer = pool.run(&pool.job(&question).unwrap()).answer;
    let Ok(Answer::Fit(fit)) = answer else { panic!("{formula} gave {answer:?}") };
    Vec::from_iter(fit.se.into_iter().map(|(_, error)| error.unwrap()))
}

/// Scaling a column by a constant scales its error, and leaves the others as they were.
#[test]
fn robust_errors_hold_for_a_column_or_a_response_of_any_length() {
    let pool = pool(&oracle::schema(), &Dice::new(3).trips(12, 60), 1);
    let plain = errors(&pool, "tip_cents ~ distance_m");
    for (formula, scales) in [
        ("tip_cents ~ I(distance_m * 10000000000)", [1.0, 1e-10]),
        ("I(tip_cents * 100000000000) ~ distance_m", [1e11, 1e11]),
    ] {
        let found = errors(&pool, formula);
        assert!((0..2).all(|at| (found[at] / scales[at] / plain[at] - 1.0).abs() < 1e-6), "{found:?} and {plain:?}");
    }
}

#[test]
fn a_version_of_many_rows_costs_its_partitions_little_more_than_a_small_one() {
    let trips = Dice::new(8).trips(3, 100);
    let formula = "base_pay_cents ~ distance_m".into();
    let question = Question::Regression { formula, filter: None, errors: StandardErrors::Classical };
    let mut pool = pool(&oracle::schema(), &trips, 1);
    let [few, many] = [1, (1 << 26) / pool.rows() as u64].map(|copies| {
        pool.copies = copies;
        pool.run(&pool.job(&question).unwrap()).partition_bytes
    });
    assert!(many < few * 5 / 4, "{many} bytes against {few}");
}

/// Moving a column's origin changes no slope's error, and nor does adding one column to another change the other's.
#[test]
fn robust_errors_hold_for_columns_that_are_nearly_collinear() {
    let pool = pool(&oracle::schema(), &Dice::new(3).trips(12, 60), 1);
    for (plain, entangled) in [
        ("wait_s", "I(wait_s + 1000000000000)"),
        ("distance_m + wait_s | city", "distance_m + I(wait_s + 1000000 * distance_m) | city"),
    ] {
        let [plain, found] = [plain, entangled].map(|terms| errors(&pool, &format!("tip_cents ~ {terms}"))[1]);
        assert!((found / plain - 1.0).abs() < 1e-6, "{entangled}: {found} and {plain}");
    }
}

#[test]
fn a_pair_of_levels_with_too_few_drivers_is_named_though_each_level_has_enough() {
    let trip =
        |platform: &str, city: &str| Trip { platform: platform.into(), city: city.into(), ..Dice::new(0).trip() };
    let mut trips =
        Trips::from_iter((0..3).flat_map(|driver| [(driver, trip("uber", "oslo")), (driver, trip("lyft", "lima"))]));
    let model = Model { numbers: vec![NUMBERS[5]], factors: vec![KEYS[1], KEYS[0]], condition: everything() };
    assert!(check(&pool(&oracle::schema(), &trips, 3), &trips, &model));

    trips.push((0, trip("uber", "lima")));
    let pool = pool(&oracle::schema(), &trips, 3);
    let job = pool.job(&model.question()).unwrap();
    let Err(Refusal::TooFewDrivers(thin)) = pool.run(&job).answer else { panic!("it is not refused") };
    assert_eq!(thin.names, "factor(platform)uber:factor(city)lima");
    assert_eq!((job.cost().products_per_row, job.cost().products_per_run), (0, 0));
}
