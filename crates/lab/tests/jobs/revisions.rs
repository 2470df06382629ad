//! Revisions on shares. Three drivers are enough here.

use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{
    Answer, NamedQuestion, Outputs, Plan, Question, Refusal, Revision, StandardErrors, StudyAnswer,
};

use crate::audited_tables::{AS_USUAL, Change, ON_LYFT};
use crate::oracle;
use crate::studies::{BY_CITY, IN_LIMA, IN_PUNE, PAY, fit, paired, reviewed, study, table};

const ON_UBER: &str = "SELECT sum(base_pay_cents) FROM trips WHERE platform = 'uber'";
/// No driver's two trips agree in this key, so nobody counts beside it.
const BY_DISTANCE: &str = "SELECT least(distance_m // 10, 300), count(*) FROM trips GROUP BY 1";

/// A study and its revisions so far.
#[derive(Clone, Default)]
pub struct Revised(Option<Revision>);

impl Revised {
    pub fn ask(&mut self, pool: &Rehearsal, texts: &[impl AsRef<str>]) -> Result<StudyAnswer, Refusal> {
        let revising = |it: Revision| Question::Revised(study(texts).named_questions().into(), it.into());
        let question = self.0.clone().map_or_else(|| study(texts), revising);
        let outputs = borsh::to_vec(&pool.run(&pool.job(&question)?).outputs).unwrap();
        self.0 = Revision::after([0; 32], &question, &outputs);
        match Plan::new(&oracle::schema(), &question)?.finish(&borsh::from_slice::<Outputs>(&outputs).unwrap())? {
            Answer::Study(answer) => Ok(answer),
            other => panic!("{other:?}"),
        }
    }
}

/// The last file's answer.
fn revised(changes: &[(usize, Change)], files: &[&[&str]]) -> Result<StudyAnswer, Refusal> {
    let (pool, mut study) = (reviewed(&paired(changes)), Revised::default());
    let (last, earlier) = files.split_last().unwrap();
    earlier.iter().for_each(|file| _ = study.ask(&pool, file).unwrap());
    study.ask(&pool, last)
}

/// How many rows its last table shows.
fn shown(changes: &[(usize, Change)], files: &[&[&str]]) -> usize {
    let answer = revised(changes, files).unwrap();
    table(&answer, answer.questions.len() - 1).rows.len()
}

#[test]
fn it_differs_from_no_earlier_file_by_a_few_drivers() {
    let other = "SELECT median(wait_s) FROM trips";
    for (on_lyft, rows) in [(2, 0), (3, 1)] {
        let drivers = [(6, AS_USUAL), (on_lyft, ON_LYFT)];
        assert_eq!(shown(&drivers, &[&[PAY], &[ON_UBER]]), rows);
        assert_eq!(shown(&drivers, &[&[ON_UBER], &[PAY]]), rows);
        assert_eq!(shown(&drivers, &[&[PAY], &[other], &[ON_UBER]]), rows);
        assert_eq!(shown(&drivers, &[&[other], &[PAY], &[ON_UBER]]), rows);
    }
}

#[test]
fn a_cell_that_a_total_has_cost_stays_withheld_though_later_keys_would_choose_another() {
    let drivers = [(4, AS_USUAL), (3, IN_LIMA), (1, IN_PUNE)];
    let [oslo, lima] = ["oslo", "lima"].map(|city| format!("{PAY} WHERE city = '{city}'"));
    assert_eq!(shown(&drivers, &[&[PAY, BY_CITY]]), 1);
    assert_eq!([&oslo, &lima].map(|last| shown(&drivers, &[&[PAY, BY_CITY], &[last]])), [1, 0]);
    let by_platform = "SELECT platform, count(*) FROM trips WHERE city = 'lima' GROUP BY 1";
    assert_eq!(shown(&drivers, &[&[PAY, BY_CITY], &[by_platform, &lima]]), 0);
}

#[test]
fn what_was_published_is_had_again_beside_keys_that_leave_nobody_to_count() {
    let median_driver = "SELECT median(pay) FROM (SELECT sum(base_pay_cents) AS pay FROM trips GROUP BY driver_id)";
    let by_wait = BY_DISTANCE.replace("distance_m", "wait_s");
    let first = [BY_CITY, "base_pay_cents ~ distance_m", median_driver];
    let (pool, mut study) = (reviewed(&paired(&[(5, AS_USUAL), (4, IN_LIMA), (1, IN_PUNE)])), Revised::default());
    let published = study.ask(&pool, &first).unwrap();
    assert_eq!((table(&published, 0).rows.len(), fit(&published, 1).n, table(&published, 2).rows.len()), (2, 9, 1));

    let reworded = BY_CITY.replace("BY city", "BY 1");
    let again = study.ask(&pool, &[&first[..], &[&by_wait, &reworded]].concat()).unwrap();
    assert_eq!(again.questions[..3], published.questions);
    assert_eq!((table(&again, 3).rows.len(), &table(&again, 4).rows), (0, &table(&published, 0).rows));
    assert_eq!(study.ask(&pool, &first).unwrap(), published);
}

#[test]
fn a_question_that_was_refused_is_refused_alone_again() {
    let first = [PAY, "base_pay_cents ~ city"];
    let answer = revised(&[(2, AS_USUAL), (2, IN_LIMA)], &[&first, &first]).unwrap();
    assert_eq!((table(&answer, 0).rows.len(), answer.questions[1].answer.is_err()), (1, true));
}

#[test]
fn the_cells_that_a_regression_left_out_are_known_to_a_later_table() {
    let drivers = [(5, AS_USUAL), (4, IN_LIMA), (1, IN_PUNE)];
    let without_pune = format!("{PAY} WHERE city IN ('oslo', 'lima') AND wait_s < 60000");
    assert_eq!(shown(&drivers, &[&["base_pay_cents ~ city"], &[PAY]]), 0);
    assert_eq!(shown(&drivers, &[&["base_pay_cents ~ city"], &[&without_pune.replace(" AND wait_s < 60000", "")]]), 1);
    assert_eq!(shown(&drivers, &[&["base_pay_cents ~ city"], &[&without_pune]]), 0);
}

#[test]
fn a_regression_takes_its_turn_after_the_published_sums_of_each_amount() {
    const UNPAID: Change = |it| (it.city, it.base_pay_cents) = ("lima".into(), 0);
    let in_oslo = format!("{PAY} WHERE city = 'oslo'");
    let answer = revised(&[(5, AS_USUAL), (4, UNPAID), (1, IN_LIMA)], &[&[&in_oslo], &["base_pay_cents ~ duration_s"]]);
    assert!(answer.unwrap().questions[0].answer.is_err(), "it would give the one paid trip in lima");
    let answer = revised(&[(5, AS_USUAL), (2, UNPAID), (3, IN_LIMA)], &[&[&in_oslo], &["base_pay_cents ~ duration_s"]]);
    assert_eq!(fit(&answer.unwrap(), 0).n, 10);
}

#[test]
fn a_regression_on_the_distance_does_not_rest_on_drivers_who_counted_without_one() {
    const UNMEASURED: Change = |it| (it.city, it.distance_m) = ("lima".into(), 0);
    let files: [&[&str]; 2] =
        [&["SELECT city, count(*) FROM trips GROUP BY 1"], &["base_pay_cents ~ distance_m * city"]];
    for (measured, is_taken) in [(1, false), (3, true)] {
        let answer = revised(&[(5, AS_USUAL), (4, UNMEASURED), (measured, IN_LIMA)], &files).unwrap();
        let has_lima = |it: &Answer| matches!(it, Answer::Fit(fit) if fit.n > 5);
        assert_eq!(answer.questions[0].answer.as_ref().is_ok_and(has_lima), is_taken, "{answer:?}");
    }
}

#[test]
fn what_could_be_aimed_or_would_weaken_an_earlier_audit_is_refused() {
    let median = "SELECT median(hourly_pay) FROM trips";
    let total = "SELECT sum(base_pay_cents + tip_cents) FROM trips";
    let spread = "SELECT covar_pop(wait_s, base_pay_cents) FROM trips";
    let (pool, count) = (reviewed(&paired(&[(6, AS_USUAL)])), |rest| format!("SELECT count(*) FROM trips {rest}"));
    for (first, further, why) in [
        (total, PAY, "stricter audit"),
        (spread, &count("WHERE wait_s = 0"), "stricter audit"),
        (median, &count("WHERE hourly_pay <= 2345"), "went into an earlier quantile"),
        (median, &count("WHERE base_pay_cents * 3600 <= 2345 * duration_s"), "went into an earlier quantile"),
        (median, "SELECT sum(least(hourly_pay, 2345)) FROM trips", "went into an earlier quantile"),
        (median, "tip_cents ~ I(hourly_pay > 2345)", "went into an earlier quantile"),
        (median, "tip_cents ~ log(hourly_pay - 2345)", ""),
        (PAY, &format!("{median} WHERE distance_m > 500"), "plain column"),
        (PAY, "SELECT distance_m > 500, median(hourly_pay) FROM trips GROUP BY 1", "plain column"),
        (PAY, "SELECT median(hourly_pay) FILTER (WHERE platform = 'uber') FROM trips", "plain column"),
        (PAY, "SELECT median(CASE WHEN platform = 'uber' THEN hourly_pay ELSE 0 END) FROM trips", "plain column"),
        (PAY, "SELECT count(DISTINCT driver_id) FROM trips", "count of drivers"),
        (PAY, &count("WHERE saved_at >= '2024-01-01'"), "the same bounds on saved_at"),
        ("base_pay_cents ~ surge_pct", "base_pay_cents ~ log(surge_pct)", "use it once"),
    ] {
        let mut study = Revised::default();
        study.ask(&pool, &[first]).unwrap();
        let refusal = study.ask(&pool, &[further]).expect_err(further).to_string();
        assert!(refusal.contains(why), "{further}: {refusal}");
    }
}

#[test]
fn no_count_of_clusters_differs_by_one_from_a_subquerys_count_of_drivers() {
    let pool = reviewed(&paired(&[(6, AS_USUAL), (1, |it| (it.base_pay_cents, it.platform) = (9000, "lyft".into()))]));
    let fit = Question::Regression {
        formula: "tip_cents ~ duration_s".into(),
        filter: None,
        errors: StandardErrors::Cluster,
    };
    let fit = NamedQuestion { name: "fit".into(), question: fit };
    let drivers = |rest| format!("(SELECT city, sum(base_pay_cents) AS pay, sum(duration_s) AS s FROM trips {rest})");
    let all = drivers("GROUP BY driver_id, city");
    for (sql, is_refused) in [
        (format!("SELECT city, median(3600 * pay // s), count(*) FROM {all} GROUP BY city"), false),
        (format!("SELECT count(*) FROM {all} WHERE pay < 5000"), true),
        (format!("SELECT count(*) FILTER (WHERE pay < 5000) FROM {all}"), true),
        (format!("SELECT median(CASE WHEN pay < 5000 THEN s END) FROM {all}"), true),
        (format!("SELECT pay < 5000, count(*) FROM {all} GROUP BY 1"), true),
        (
            format!("SELECT count(*) FROM {}", drivers("GROUP BY driver_id, city HAVING sum(base_pay_cents) < 5000")),
            true,
        ),
        (format!("SELECT count(*) FROM {}", drivers("WHERE platform = 'uber' GROUP BY driver_id, city")), true),
    ] {
        let mut first = Revised::default();
        first.ask(&pool, &[&sql]).unwrap();
        let in_one_file = Question::Study([study(&[&sql]).named_questions(), std::slice::from_ref(&fit)].concat());
        for question in [in_one_file, Question::Revised(vec![fit.clone()], first.0.unwrap().into())] {
            let refusal = pool.job(&question).err().map(|why| why.to_string());
            assert_eq!(refusal.map(|why| why.contains("count the drivers")), is_refused.then_some(true), "{sql}");
        }
    }
}

#[test]
fn what_a_referee_asks_for_is_not_refused() {
    let trips = "trips WHERE duration_s >= 60 AND platform IN ('lyft', 'uber')";
    let (pool, mut study) = (reviewed(&paired(&[(6, AS_USUAL), (6, ON_LYFT)])), Revised::default());
    study.ask(&pool, &[format!("SELECT city, median(hourly_pay) FROM {trips} GROUP BY city")]).unwrap();
    let further = [
        &format!("SELECT city, platform, quantile_disc(hourly_pay, 0.25), avg(tip_cents) FROM {trips} GROUP BY 1, 2"),
        &format!("SELECT hour(started_at) < 12, avg(hourly_pay) FROM {trips} GROUP BY 1"),
        "log(hourly_pay) ~ distance_m + platform",
    ];
    let answer = study.ask(&pool, &further).unwrap();
    assert_eq!(table(&answer, 0).rows.len(), 2, "{answer:?}");
}
