//! What a small job waits for, on home lines.

use std::process::Command;

use ledgerline_lab::world::Report;

/// One run of the scenario `everyday`, with its nodes' logs. Times are in seconds.
struct Run {
    report: Report,
    log: String,
}

impl Run {
    fn new(seats: usize, trips: usize, seed: u64) -> Self {
        let options =
            format!("world --json --log info --scenario everyday --committee {seats} --trips {trips} --seed {seed}");
        let output = Command::new(env!("CARGO_BIN_EXE_ledgerline-lab")).args(options.split(' ')).output().unwrap();
        assert!(output.status.success(), "{options}: {}", String::from_utf8_lossy(&output.stdout));
        Self { report: serde_json::from_slice(&output.stdout).unwrap(), log: String::from_utf8(output.stderr).unwrap() }
    }

    /// When a phase began and ended.
    fn span(&self, phase: &str) -> (f64, f64) {
        let (phases, mut start) = (&self.report.phases, 0.0);
        let index = phases.iter().position(|it| it.name == phase).unwrap();
        phases[..index].iter().for_each(|earlier| start += earlier.counts.time.as_secs_f64());
        (start, start + phases[index].counts.time.as_secs_f64())
    }

    fn length(&self, phase: &str) -> f64 {
        self.span(phase).1 - self.span(phase).0
    }

    /// What a phase's jobs took, the quickest first.
    fn jobs(&self, phase: &str) -> Vec<f64> {
        let jobs = &self.report.phases.iter().find(|it| it.name == phase).unwrap().jobs;
        let mut times = Vec::from_iter(jobs.iter().map(|job| job.0.as_secs_f64()));
        times.sort_by(f64::total_cmp);
        times
    }

    /// When any node logged a line with all of some words, in a phase.
    fn logged(&self, phase: &str, words: &[&str]) -> Vec<f64> {
        let (start, end) = self.span(phase);
        let lines = self.log.lines().filter(|line| words.iter().all(|word| line.contains(word)));
        let times = lines.map(|line| line.split_whitespace().next().unwrap().parse().unwrap());
        times.filter(|time| (start..end).contains(time)).collect()
    }
}

/// Making the masks would take 0.55 s more, and a turn to post the answer lasts 0.5.
#[test]
fn a_member_without_masks_keeps_the_others_neither_from_their_stock_nor_from_posting_the_answer() {
    for seed in [0, 10] {
        let run = Run::new(7, 1600, seed);
        assert!(run.jobs("restarts")[3] < run.jobs("calm")[1] + 0.3, "the stock is not used: {}", run.report);
        let published = run.logged("restarts", &[r#"phase="publish""#]);
        for voted in run.logged("restarts", &[r#"phase="vote""#]) {
            assert!(published.iter().find(|&&time| time >= voted).is_none_or(|time| time - voted < 0.45), "at {voted}");
        }
    }
}

#[test]
fn masks_that_too_few_have_in_stock_are_made_while_the_partitions_sum() {
    let run = Run::new(7, 4000, 5);
    let [spent, rounds] = ["masks are spent", "a round is over"].map(|words| run.logged("restarts", &[words]).len());
    assert!(rounds > 100 && 10 * spent >= 9 * rounds, "{spent} of {rounds} conclusions had their masks");
}

#[test]
fn the_stock_is_made_again_though_jobs_end_more_often_than_that_takes() {
    let run = Run::new(7, 4000, 1);
    assert!(run.logged("unbroken", &["masks are in stock", "shelf=3"]).len() >= 7, "{}", run.report);
}

#[test]
fn a_job_that_waits_for_a_top_up_goes_on_as_soon_as_the_log_has_that() {
    for seed in [2, 12, 22, 32] {
        let run = Run::new(7, 800, seed);
        assert!(run.length("topped up") < run.jobs("calm")[0] + 0.3, "{}", run.report);
    }
}

#[test]
fn no_job_waits_for_the_turn_of_a_member_that_lacks_a_batch() {
    let run = Run::new(7, 800, 3);
    assert!(run.jobs("lacking")[13] < run.jobs("calm")[0] + 1.0, "{}", run.report);
}

#[test]
fn the_analyst_has_the_answer_one_hop_after_the_council() {
    let run = Run::new(4, 800, 3);
    let answered = run.span("calm").0 + run.jobs("calm")[0];
    assert!(answered - run.logged("calm", &[r#"phase="publish""#])[0] < 0.06, "{}", run.report);
}

#[test]
fn the_log_is_asked_for_an_opening_as_totals_set_out_and_no_sender_waits_for_a_second_call() {
    let run = Run::new(4, 0, 4);
    let [gathered, summed] = [r#"phase="gather""#, r#"phase="totals""#].map(|words| run.logged("calm", &[words]));
    assert!(summed[0] < gathered[0], "{} s late", summed[0] - gathered[0]);
    assert!(run.jobs("slow")[3] < run.jobs("calm")[3] + 0.4, "{}", run.report);
}
