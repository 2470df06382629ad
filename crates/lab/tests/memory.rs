//! What each kind of round declares for a chunk, against what the heap really holds, fresh and resumed.

use std::cell::RefCell;

use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{NamedQuestion, Question, StandardErrors};

#[path = "jobs/oracle.rs"]
#[expect(dead_code, reason = "only its trips are wanted")]
mod oracle;

const MEMBERS: usize = 4;
const MB: usize = 1 << 20;

thread_local! {
    /// For each attempt, the bytes that a member declared, and its part of the most that all held at once.
    static ATTEMPTS: RefCell<Vec<[usize; 2]>> = const { RefCell::new(Vec::new()) };
}

/// Its rows have their derived columns, since nodes work those out in attempts of their own.
fn pool(reviewers: u32) -> Rehearsal {
    let (mut pool, mut dice) = (Rehearsal::new(&oracle::schema()), oracle::Dice::new(1));
    (pool.committee, pool.min_drivers, pool.reviewers) = (MEMBERS, 3, reviewers);
    for driver in 0..100 {
        pool.contribute(&driver.to_string(), &Vec::from_iter((0..40).map(|_| dice.trip()))).unwrap();
    }
    pool.derive();
    pool.meter = meter;
    pool
}

fn meter(declared: usize, attempt: &mut dyn FnMut()) {
    let held = allocation_counter::measure(attempt).bytes_max as usize / MEMBERS;
    ATTEMPTS.with_borrow_mut(|attempts| attempts.push([declared, held]));
}

fn check(reviewers: u32, questions: impl IntoIterator<Item = Question>) {
    let mut pool = pool(reviewers);
    for question in questions {
        for forgetting in [usize::MAX, 1] {
            pool.forgetting = forgetting;
            pool.run(&pool.job(&question).unwrap()).answer.unwrap();
            for [declared, held] in ATTEMPTS.take() {
                // The heap has the simulator's own dealings too, and circuits that a node makes once for all chunks.
                assert!((1..declared * 3 / 2 + MB).contains(&held), "{held} bytes for {declared} in {question:?}");
            }
        }
    }
}

fn sql(text: &str) -> Question {
    Question::Sql(text.into())
}

fn fit(formula: &str, errors: StandardErrors) -> Question {
    Question::Regression { formula: formula.into(), filter: None, errors }
}

#[test]
fn tables_hold_little_more_than_they_declare() {
    let tables = [
        "SELECT platform, sum(base_pay_cents), var_pop(tip_cents) FROM trips WHERE distance_m > 5000 GROUP BY 1",
        "SELECT city, median(hourly_pay) FROM trips GROUP BY 1",
        "SELECT median(base_pay_cents + tip_cents) FROM trips",
        "SELECT median(base_pay_cents * 1000 // distance_m) FROM trips",
        "SELECT city, count(DISTINCT driver_id) FROM trips GROUP BY 1",
        "SELECT median(pay) FROM (SELECT sum(base_pay_cents) AS pay FROM trips GROUP BY driver_id)",
        "SELECT week, median(pay) FROM (SELECT date_trunc('week', started_at) AS week, 60 * sum(tip_cents) // sum(duration_s) AS pay \
         FROM trips WHERE year(started_at) = 2024 GROUP BY driver_id, week) GROUP BY week",
    ];
    check(0, tables.map(sql));
}

#[test]
fn counting_drivers_by_their_rates_holds_little_more_than_it_declares() {
    let mut pool = Rehearsal::new(&oracle::schema().with_spare(500).unwrap());
    for driver in 0..300 {
        pool.contribute(&driver.to_string(), &[oracle::paying(1000 + driver, oracle::CITIES[0])]).unwrap();
    }
    pool.meter = meter;
    pool.count_drivers(&[(0..300, true)]);
    for [declared, held] in ATTEMPTS.take() {
        assert!((1..declared * 3 / 2 + MB).contains(&held), "{held} bytes for {declared}");
    }
}

#[test]
fn regressions_hold_little_more_than_they_declare() {
    use StandardErrors::{Classical, Cluster, Hc1};
    let fits = [
        ("base_pay_cents ~ distance_m + factor(platform)", Hc1),
        ("log(base_pay_cents) ~ duration_s", Classical),
        ("base_pay_cents ~ distance_m | driver_id", Cluster),
        ("base_pay_cents ~ distance_m | city", Cluster),
    ];
    check(0, fits.map(|(formula, errors)| fit(formula, errors)));
}

#[test]
fn audits_and_studies_hold_little_more_than_they_declare() {
    let questions = [
        sql("SELECT city, median(duration_s), sum(base_pay_cents) FROM trips GROUP BY 1"),
        fit("base_pay_cents ~ distance_m + factor(platform)", StandardErrors::Classical),
    ];
    let named =
        questions.iter().cloned().zip(["a", "b"]).map(|(question, name)| NamedQuestion { name: name.into(), question });
    let study = Question::Study(named.collect());
    check(
        2,
        questions.into_iter().chain([fit("base_pay_cents ~ distance_m | city", StandardErrors::Classical), study]),
    );
}
