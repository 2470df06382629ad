//! What only the third and fourth releases left: an archive, samples, fits over drivers, and studies that had just begun.

use ledgerline_ledger::{Derived, Kind, Rules, Stage, State};
use serde_json::Value;

use super::{assert_says_all, last, upgrades_from};
use crate::archiving::await_partition;
use crate::recorded::Recorded;
use crate::retiring::await_destroyed;
use crate::review::Asking;

const FOURTH: Rules = Rules(4);

impl Recorded {
    /// Upgrades a network with editions, without waiting for another of those.
    fn upgraded(rules: Rules, name: &str, was_stopped: impl Fn(&State) -> bool) -> Self {
        let old = Self::unpack_under(rules, name).reserved();
        assert!(was_stopped(&old.replay().state), "it was not stopped when its name says");
        old.check_exhibits();
        old.network.restart();
        assert_eq!(old.network.status()["rules"], Rules::current().0);
        old.check_old_jobs();
        old.check_resent_trips();
        old
    }

    /// Has two groups sign for a study, and returns its lines.
    fn study(&self, text: &str) -> Vec<Value> {
        let file = self.path("new.toml");
        std::fs::write(&file, text).unwrap();
        let job = Asking::new(&self.network, &["study", file.to_str().unwrap()]).held();
        (0..2).for_each(|group| _ = self.network.as_group(group, &["approve", &job]).ok());
        self.network.run(&["result", &job, "--timeout", "180s"]).ok()
    }
}

fn has_just_begun(state: &State) -> bool {
    state.jobs().open().iter().any(|job| matches!(job.stage, Stage::Running { .. }) && job.openings == 0)
}

const PAY: &str = "[[question]]\nname = 'pay'\nsql = 'SELECT city, median(hourly_pay) FROM trips GROUP BY city'";

#[test]
fn archived_trips_a_summary_and_running_figures_give_the_same_answers() {
    let old = upgrades_from(FOURTH, "archive", |state| {
        let partition = state.partitions().next().unwrap();
        let derived = partition.derived_within_reach(state.roster());
        let has_figures = derived.iter().filter_map(Derived::numbered).any(|it| matches!(it.kind, Kind::Figures(_)));
        partition.archived_rows() > 0 && partition.summary(state.roster()).is_some() && has_figures
    });
    let current = await_partition(&old.network, "it is there", |_| true);
    let retired = current.state.partitions().next().unwrap().boundary();
    old.hand_over();
    await_destroyed(&old.network, retired.batches());
    old.check_old_versions();
    old.check_resent_trips();
}

#[test]
fn answers_of_every_kind_stand_and_a_job_that_was_cut_short_ends() {
    upgrades_from(FOURTH, "job", |state| state.jobs().under_way().any(|(job, ..)| job.milestones > 0));
}

#[test]
fn fits_over_drivers_stand_and_a_study_of_them_that_had_just_begun_ends() {
    let old = Recorded::upgraded(FOURTH, "fits", has_just_begun);
    let lines = old.network.run(&["result", old.told.begun.as_ref().unwrap(), "--timeout", "180s"]).lines;
    let [_, pay, fit] = &lines[..] else { panic!("{lines:?}") };
    assert_eq!(pay["rows"].as_array().map(Vec::len), Some(2), "{pay}");
    // No trip of one of its platforms is held out.
    assert!(fit["reason"].as_str().is_some_and(|it| it.contains("drivers")), "{fit}");
}

#[test]
fn a_study_that_later_rules_refuse_leaves_its_uploads_to_the_next() {
    let old = Recorded::upgraded(Rules(3), "outlawed", has_just_begun);
    old.network.run(&["result", old.told.begun.as_ref().unwrap(), "--timeout", "180s"]).fails(3, "clustered");
    let done = old.study(PAY).pop().unwrap();
    assert_eq!((done["since"].as_u64(), done["rows"].as_array().map(Vec::len)), (Some(0), Some(2)), "{done}");
}

#[test]
fn a_sample_keeps_its_ranges_and_a_standing_study_its_runs() {
    let old = Recorded::upgraded(FOURTH, "samples", |state| state.all_series().any(|(_, it)| it.runs.len() == 1));
    let series = old.told.series.as_ref().unwrap();
    let (job, then) = (series["job"].as_str().unwrap(), &series["runs"][0]);
    let runs = old.network.run(&["series", job, "--timeout", "180s"]).ok();
    assert_says_all(runs.iter().find(|it| it["job"] == then["job"]).unwrap(), then);
    let jobs = old.network.run(&["jobs"]).ok();
    assert_eq!(jobs.iter().find(|it| it["job"] == job).unwrap()["state"], "standing");

    let sample = old.path("sample.toml");
    old.network.run(&["study", sample.to_str().unwrap(), "--timeout", "180s"]).fails(3, "used them all up");
    assert_says_all(&last(&old.network, &["result", then["job"].as_str().unwrap()]), then);
}
