//! Studies on shares. Three drivers are enough here.

use chrono::{Datelike, Timelike};
use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{
    Answer, Fit, Layout, NamedQuestion, Outputs, Plan, Question, Rows, Schema, Service, StandardErrors, StudyAnswer,
    Trip, Value,
};

use crate::audited_tables::{AS_USUAL, Change, ON_LYFT, crowds};
use crate::oracle::{self, Dice, Trips};

pub const PAY: &str = "SELECT sum(base_pay_cents) FROM trips";
pub const BY_CITY: &str = "SELECT city, sum(base_pay_cents) FROM trips GROUP BY city";
pub const IN_LIMA: Change = |it| it.city = "lima".into();
pub const IN_PUNE: Change = |it| it.city = "pune".into();
const HELD_OUT: Change = |it| it.started_at = "2024-03-05T10:20:04Z".parse().unwrap();

pub fn is_held_out(trip: &Trip) -> bool {
    let start = trip.started_at.local();
    (60 * start.minute() + start.second()) % 16 == start.day0() % 16
}

/// Of queries, and of formulas with classical errors.
pub fn study(texts: &[impl AsRef<str>]) -> Question {
    let named = |(at, text): (usize, &str)| NamedQuestion {
        name: at.to_string(),
        question: match text.contains('~') {
            true => Question::Regression { formula: text.into(), filter: None, errors: StandardErrors::Classical },
            false => Question::Sql(text.into()),
        },
    };
    Question::Study(texts.iter().map(AsRef::as_ref).enumerate().map(named).collect())
}

/// Each driver's trips are one upload.
pub fn upload(pool: &mut Rehearsal, trips: &Trips) {
    for own in trips.chunk_by(|a, b| a.0 == b.0) {
        pool.contribute(&own[0].0.to_string(), &Vec::from_iter(own.iter().map(|it| it.1.clone()))).unwrap();
    }
}

pub fn reviewed(trips: &Trips) -> Rehearsal {
    let mut pool = Rehearsal::new(&oracle::schema());
    (pool.min_drivers, pool.reviewers, pool.forgetting) = (3, 2, 3);
    upload(&mut pool, trips);
    pool
}

/// Crowds in which each driver's first trip is held out.
pub fn paired(changes: &[(usize, Change)]) -> Trips {
    let mut trips = crowds(changes);
    trips.iter_mut().step_by(2).for_each(|(_, trip)| HELD_OUT(trip));
    trips
}

/// It is read as an exhibit is, with no audit.
pub fn answer(pool: &Rehearsal, texts: &[impl AsRef<str>]) -> StudyAnswer {
    let outputs = pool.run(&pool.job(&study(texts)).unwrap()).outputs;
    let outputs: Outputs = borsh::from_slice(&borsh::to_vec(&outputs).unwrap()).unwrap();
    match Plan::new(&oracle::schema(), &study(texts)).unwrap().finish(&outputs) {
        Ok(Answer::Study(answer)) => answer,
        other => panic!("{other:?}"),
    }
}

pub fn table(answer: &StudyAnswer, at: usize) -> &Rows {
    if let Ok(Answer::Rows(rows)) = &answer.questions[at].answer { rows } else { panic!("{answer:?}") }
}

pub fn fit(answer: &StudyAnswer, at: usize) -> &Fit {
    if let Ok(Answer::Fit(fit)) = &answer.questions[at].answer { fit } else { panic!("{answer:?}") }
}

/// How many rows each table shows.
fn shown(trips: &Trips, texts: &[&str]) -> Vec<usize> {
    let answer = answer(&reviewed(trips), texts);
    (0..texts.len()).map(|at| table(&answer, at).rows.len()).collect()
}

fn pay<'a>(trips: impl Iterator<Item = &'a (u64, Trip)>) -> Value {
    Value::Integer(trips.map(|(_, trip)| i128::from(trip.base_pay_cents)).sum())
}

#[test]
fn with_reviewers_it_is_exact_for_all_but_the_trips_that_are_held_out_in_any_layout() {
    let mut trips = Dice::new(1).trips(4, 2400);
    trips.sort_by_key(|it| it.0);
    let taken = || trips.iter().filter(|(_, trip)| !is_held_out(trip));
    for layout in [Layout::standard(3), Layout::compact(3)] {
        let mut pool = Rehearsal::new(
            &Schema::with_layout(
                oracle::CITIES.map(Into::into).into(),
                oracle::PLATFORMS.map(Into::into).into(),
                layout,
            )
            .unwrap(),
        );
        upload(&mut pool, &trips);
        for (reviewers, pay, count) in [(2, pay(taken()), taken().count()), (0, pay(trips.iter()), trips.len())] {
            (pool.min_drivers, pool.reviewers) = (3, reviewers);
            let answer = answer(&pool, &[PAY, "base_pay_cents ~ duration_s"]);
            assert_eq!(table(&answer, 0).rows, [[pay]]);
            assert_eq!(table(&answer, 0).n, Some(vec![vec![Some(count as u64)]]));
            assert_eq!((fit(&answer, 1).n, answer.held_out.is_some()), (count as u64, reviewers > 0));
        }
    }
}

#[test]
fn a_driver_counts_only_by_two_trips_of_one_new_upload_that_no_standard_question_tells_apart() {
    assert_eq!(shown(&paired(&[(3, AS_USUAL)]), &[PAY]), [1]);
    let differences: [Change; 5] = [
        IN_LIMA,
        ON_LYFT,
        |it| it.service = Service::Parcel,
        |it| it.duration_s = 299,
        |it| it.started_at = "2024-03-05T10:20:05Z".parse().unwrap(),
    ];
    for (at, difference) in differences.iter().enumerate() {
        let mut trips = paired(&[(3, AS_USUAL)]);
        difference(&mut trips[0].1);
        assert_eq!(shown(&trips, &[PAY]), [0], "difference {at}");
    }
    let trips = paired(&[(3, AS_USUAL)]);
    let mut in_two = reviewed(&trips[..1].to_vec());
    let mut with_old = reviewed(&trips[..2].to_vec());
    with_old.age();
    upload(&mut in_two, &trips[1..].to_vec());
    upload(&mut with_old, &trips[2..].to_vec());
    assert!([in_two, with_old].iter().all(|pool| table(&answer(pool, &[PAY]), 0).rows.is_empty()));
}

#[test]
fn who_counts_does_not_depend_on_how_the_rows_are_cut() {
    let mut trips = Dice::new(2).trips(4, 4000);
    trips.sort_by_key(|it| it.0);
    trips.iter_mut().for_each(|(_, trip)| (trip.city, trip.platform) = ("oslo".into(), "uber".into()));
    let mut pool = reviewed(&trips);
    let answers = [usize::MAX, 700, 90].map(|rows| {
        pool.chunk_rows = rows;
        answer(&pool, &["SELECT hour(started_at), count(*) FROM trips GROUP BY 1"])
    });
    assert!((1..24).contains(&table(&answers[0], 0).rows.len()), "some hours should be near the threshold");
    assert!(answers.iter().all(|answer| *answer == answers[0]));
}

#[test]
fn no_two_questions_differ_by_a_few_drivers_and_the_earlier_one_is_shown() {
    let (on_uber, by_platform) = (format!("{PAY} WHERE platform = 'uber'"), BY_CITY.replace("city", "platform"));
    let medians = [PAY, &on_uber].map(|sql| sql.replace("sum(base_pay_cents)", "median(duration_s)"));
    let few = paired(&[(6, AS_USUAL), (2, ON_LYFT)]);
    for texts in [[PAY, &on_uber], [&on_uber, PAY], [&by_platform, PAY], [&medians[0], &medians[1]]] {
        assert_eq!(shown(&few, &texts), [1, 0], "{texts:?}");
    }
    assert_eq!(shown(&paired(&[(6, AS_USUAL), (3, ON_LYFT)]), &[PAY, &on_uber]), [1, 1]);
}

#[test]
fn a_table_is_thinned_neither_by_later_keys_nor_by_cells_that_are_withheld() {
    let by_both = "SELECT city, platform, count(*) FROM trips GROUP BY 1, 2";
    assert_eq!(shown(&paired(&[(2, AS_USUAL), (2, ON_LYFT)]), &[BY_CITY, by_both, BY_CITY]), [1, 0, 1]);
    assert_eq!(shown(&paired(&[(3, AS_USUAL), (2, IN_LIMA), (1, IN_PUNE)]), &[PAY, BY_CITY]), [1, 1]);
    assert_eq!(shown(&paired(&[(3, AS_USUAL), (1, IN_LIMA), (1, IN_PUNE)]), &[PAY, BY_CITY]), [1, 0]);
}

#[test]
fn a_later_question_cannot_take_alone_the_one_trip_with_no_wait() {
    let trips = paired(&[(6, AS_USUAL), (1, |it| it.wait_s = 0)]);
    let spread = "SELECT covar_pop(wait_s, base_pay_cents) FROM trips";
    assert_eq!(shown(&trips, &[PAY, spread]), [1, 1]);
    for condition in ["wait_s = 0", "wait_s > 0"] {
        assert_eq!(shown(&trips, &[PAY, spread, &format!("{PAY} WHERE {condition}")])[2], 0, "{condition}");
    }
}

#[test]
fn a_clipped_sum_does_not_differ_from_another_questions_by_the_one_trip_that_is_clipped() {
    let trips = paired(&[(6, AS_USUAL), (1, |it| it.base_pay_cents = 9000)]);
    let clipped = "SELECT sum(least(base_pay_cents, 5000)) FROM trips";
    assert_eq!(shown(&trips, &[clipped]), [1]);
    assert_eq!(shown(&trips, &[PAY, clipped]), [1, 0]);
}

#[test]
fn a_regression_after_a_table_takes_the_trips_that_it_showed_and_lists_them() {
    let pool = reviewed(&paired(&[(5, AS_USUAL), (4, IN_LIMA), (1, IN_PUNE)]));
    let formula = "base_pay_cents ~ distance_m";
    let alone = answer(&pool, &[formula]);
    assert_eq!((fit(&alone, 0).n, fit(&alone, 0).cells.len()), (10, 0));
    let both = answer(&pool, &[BY_CITY, formula]);
    assert_eq!((table(&both, 0).rows.len(), fit(&both, 1).n), (2, 9));
    assert_eq!(fit(&both, 1).cells, ["city IN ('oslo', 'lima')"]);
}

#[test]
fn a_regression_leaves_out_the_only_surge_and_one_with_no_cell_is_refused_alone() {
    let pool =
        reviewed(&paired(&[(2, AS_USUAL), (2, IN_LIMA), (1, |it| (it.city, it.surge_pct) = ("pune".into(), 180))]));
    let answer = answer(&pool, &["base_pay_cents ~ city", "base_pay_cents ~ surge_pct"]);
    assert!(answer.questions[0].answer.as_ref().is_err_and(|why| why.contains("too few new drivers")));
    assert_eq!((fit(&answer, 1).n, &fit(&answer, 1).aliased[..]), (4, &["surge_pct".to_owned()][..]));
}

#[test]
fn each_figure_has_the_count_of_what_feeds_it_and_a_subquery_leaves_the_same_trips_out() {
    let pool = reviewed(&paired(&[(4, AS_USUAL), (3, ON_LYFT)]));
    let figures =
        "SELECT city, median(duration_s), sum(tip_cents) FILTER (WHERE platform = 'lyft') FROM trips GROUP BY 1";
    let drivers = "SELECT median(trips) FROM (SELECT count(*) AS trips FROM trips GROUP BY driver_id)";
    let answer = answer(&pool, &[figures, drivers]);
    assert_eq!(table(&answer, 0).n, Some(vec![vec![None, Some(7), Some(3)]]));
    assert_eq!(table(&answer, 1).n, Some(vec![vec![Some(7)]]));
    assert_eq!(table(&answer, 1).rows, [[Value::Integer(1)]]);
}

#[test]
fn no_count_of_drivers_differs_by_one_from_that_of_the_question_that_is_audited_apart() {
    let trips = paired(&[(6, AS_USUAL), (1, ON_LYFT)]);
    let drivers = "SELECT city, count(DISTINCT driver_id) FROM trips GROUP BY city";
    let of = |filter| {
        format!(
            "SELECT city, count(*) FROM (SELECT city FROM trips WHERE {filter} GROUP BY driver_id, city) GROUP BY city"
        )
    };
    assert_eq!(shown(&trips, &[drivers, &of("true")]), [1, 1]);
    assert_eq!(shown(&trips, &[drivers, &of("platform = 'uber'")]), [0, 1]);
}

#[test]
fn the_month_and_a_truncation_to_it_show_the_same_months_and_withhold_the_same() {
    let mut trips = paired(&[(8, AS_USUAL)]);
    for (driver, trip) in &mut trips {
        let month = ["01", "01", "01", "03", "03", "03", "12", "12"][*driver as usize];
        trip.started_at = format!("2024-{month}-05T10:20:{:02}Z", trip.started_at.local().second()).parse().unwrap();
    }
    let by = |key| format!("SELECT count(*), {key} FROM trips WHERE year(started_at) = 2024 GROUP BY 2 ORDER BY 2");
    let answer = answer(&reviewed(&trips), &[by("date_trunc('month', started_at)"), by("month(started_at)")]);
    let [dates, months] =
        [0, 1].map(|at| Vec::from_iter(table(&answer, at).rows.iter().flatten().map(Value::to_string)));
    assert_eq!((dates.join(" "), months.join(" ")), ("3 2024-01-01 3 2024-03-01".into(), "3 1 3 3".into()));
}
