//! What the top of a study's file comes to.

use ledgerline_query::{Plan, Question, Refusal, Schema, StudyFile};
use serde_json::{Value, json};

/// Wednesday, 31 January 2024.
const TODAY: u32 = 19_753;
const PAY: &str = "sql = 'SELECT city, median(hourly_pay) FROM trips GROUP BY city'";

fn study(heading: &str, question: &str) -> Result<Question, Refusal> {
    let StudyFile { heading, study } =
        StudyFile::from_toml(&format!("{heading}\n[[question]]\nname = 'A'\n{question}"))?;
    Ok(heading.frame(TODAY)?.map_or(study.clone(), |frame| study.framed(frame)))
}

fn plan(heading: &str, question: &str) -> Result<Plan, Refusal> {
    Plan::to_run(&Schema::new(vec!["leeds".into()], vec!["uber".into()]).unwrap(), &study(heading, question)?, 2)
}

#[test]
fn a_heading_gives_whole_days_whole_periods_and_ranges() {
    let cases: [(&str, Value); 6] = [
        ("", Value::Null),
        ("saved = [2024-01-02, '2024-01-02']", json!({"saved": ["2024-01-02", "2024-01-02"]})),
        ("sample = '6 / 256'", json!({"sample": "3/128", "ranges": [0, 2], "saved": ["1970-01-01", "2024-01-30"]})),
        ("every = 'week'", json!({"every": "week", "from": "2024-01-29", "runs": 52})),
        (
            "every = 'month'\nsample = '1/4'",
            json!({"every": "month", "from": "2024-01-01", "runs": 12, "sample": "1/4", "ranges": [0, 31]}),
        ),
        ("every = 'week'\nfrom = 2023-12-31\nruns = 2", json!({"every": "week", "from": "2023-12-25", "runs": 2})),
    ];
    for (heading, frame) in cases {
        assert_eq!(json!(study(heading, PAY).unwrap().frame()), frame, "{heading}");
    }
    let schedule = study("every = 'month'", PAY).unwrap().frame().unwrap().schedule().unwrap();
    assert_eq!(
        Vec::from_iter(schedule.periods().map(|it| it.end - it.first)),
        [31, 29, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31]
    );
    assert_eq!(plan("sample = '1/4'", PAY).unwrap().sample(), 0..=u64::MAX / 4);
}

#[test]
fn a_mistake_in_a_heading_is_named() {
    let cases = [
        ("sample = '1/2'", "at most a quarter"),
        ("sample = '1/10'", "in 128ths"),
        ("sample = '0/0'", "in 128ths"),
        ("sample = 0.25", "line 1"),
        ("saved = [2024-01-03, 2024-01-02]", "first day first"),
        ("saved = ['1/2/2024', '1/3/2024']", "each date"),
        ("saved = [2024-01-02T10:00:00, 2024-01-03]", "each date"),
        ("saved = [2024-01-02]", "line 1"),
        ("saved = [2024-01-02, 2024-01-03, 2024-01-04]", "two dates"),
        ("every = 'day'", "`week` or `month`"),
        ("every = 'month'\nruns = 13", "to 12 for months"),
        ("every = 'week'\nfrom = 2041-12-01", "out of range"),
        ("every = 'week'\nsaved = [2024-01-02, 2024-01-03]", "has no saved"),
        ("runs = 2", "only with every"),
    ];
    for (heading, words) in cases {
        let why = study(heading, PAY).unwrap_err().to_string();
        assert!(why.contains(words), "{heading}: {why}");
    }
    let bounded = plan("sample = '1/8'", "sql = \"SELECT count(*) FROM trips WHERE saved_at > '2024-01-01'\"");
    assert!(bounded.unwrap_err().to_string().contains("leave saved_at out"));
}

#[test]
fn a_standing_study_has_no_figure_over_drivers() {
    for question in [
        "sql = 'SELECT count(DISTINCT driver_id) FROM trips'",
        "sql = 'SELECT median(n) FROM (SELECT driver_id, count(*) AS n FROM trips GROUP BY driver_id)'",
        "formula = 'base_pay_cents ~ distance_m'\nse = 'cluster'",
    ] {
        plan("sample = '1/8'", question).unwrap();
        assert!(plan("every = 'week'", question).unwrap_err().to_string().contains("a standing study may have no"));
    }
}
