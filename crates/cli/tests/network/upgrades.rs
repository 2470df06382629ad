//! A network that an earlier release left, at whatever moment, becomes this release's, and loses nothing.

mod calls;
mod fourth;
mod kinds;
mod previous;
mod second;

use ledgerline_cli::local::{self, folders};
use ledgerline_ledger::{Rotation, Rules, State};
use ledgerline_query::Trip;
use serde_json::{Value, json};

use crate::archiving::{await_archived, await_partition};
use crate::books::await_full_strength;
use crate::harness::{Cooperative, PROGRAM, eventually};
use crate::recorded::{Answer, Load, Recorded};
use crate::retiring::await_destroyed;
use crate::trips::Row;

/// That of this release's folders.
const FORMAT: u32 = 9;

/// The last line of a command that succeeds.
#[track_caller]
fn last(network: &Cooperative, arguments: &[&str]) -> Value {
    network.run(&[arguments, &["--timeout", "180s"]].concat()).ok().pop().unwrap()
}

/// A line may have gained fields.
#[track_caller]
fn assert_says_all(now: &Value, then: &Value) {
    then.as_object().unwrap().iter().for_each(|(field, value)| assert_eq!(&now[field], value, "{field} of {then}"));
}

impl Recorded {
    /// Starts some nodes with this program, and leaves the rules as they are.
    fn start(&self, nodes: std::ops::Range<usize>) {
        let nodes = &folders(self.network.dir()).unwrap()[nodes];
        tokio::runtime::Runtime::new().unwrap().block_on(local::start(PROGRAM.as_ref(), nodes)).unwrap();
    }

    fn sign(&self, group: usize) {
        let (key, petition) = (self.network.dir().join(format!("keys/group-{group}.key")), self.path("petition"));
        last(&self.network, &["group", "--key", key.to_str().unwrap(), "upgrade", petition.to_str().unwrap()]);
    }

    fn check_exhibits(&self) {
        let (stranger, charter) = (Cooperative::empty(), self.network.dir().join("charter"));
        for Answer { exhibit, verified, .. } in &self.told.answers {
            let exhibit = self.path(exhibit);
            let verify = ["verify", exhibit.to_str().unwrap(), "--charter", charter.to_str().unwrap()];
            assert_says_all(&last(&stranger, &verify), verified);
        }
    }

    fn check_old_jobs(&self) {
        for then in self.told.running.iter().chain(self.told.answers.iter().map(|it| &it.result)) {
            assert_says_all(&last(&self.network, &["result", then["job"].as_str().unwrap()]), then);
        }
        let (first, path) = (&self.told.answers[0], self.path("new exhibit"));
        last(&self.network, &["export", first.result["job"].as_str().unwrap(), "--out", path.to_str().unwrap()]);
        assert_says_all(&last(&self.network, &["verify", path.to_str().unwrap()]), &first.verified);
    }

    fn check_old_versions(&self) {
        for Answer { question, result, .. } in self.told.answers.iter().filter(|it| it.again) {
            let version = result["version"].to_string();
            let arguments = Vec::from_iter(question.iter().map(String::as_str).chain(["--version", &version]));
            let mut now = last(&self.network, &arguments);
            now["job"] = result["job"].clone();
            assert_says_all(&now, result);
        }
    }

    fn check_resent_trips(&self) {
        for Load { file, receipts } in &self.told.loads {
            let again = self.network.run(&["load", self.path(file).to_str().unwrap(), "--timeout", "180s"]).ok();
            for then in receipts {
                let now = again.iter().find(|now| now["driver_id"] == then["driver_id"]).unwrap();
                assert_eq!(now["position"], then["position"]);
            }
        }
    }

    /// New drivers send the trips that the old ones did, for more pay, and the median must be that of them all.
    fn check_new_trips(&self) {
        let old = Vec::from_iter(self.told.loads.iter().flat_map(|load| self.trips(load)));
        let raised = |(driver, trip): &Row| (format!("{driver} anew"), Trip { bonus_cents: 500, ..trip.clone() });
        let new = Vec::from_iter(old.iter().map(raised));
        self.network.load(&new).ok();
        let hourly = |(_, it): &Row| (it.base_pay_cents + it.tip_cents + it.bonus_cents) * 3600 / it.duration_s;
        let mut pay = Vec::from_iter(old.iter().chain(&new).filter(|(_, trip)| trip.city == "boston").map(hourly));
        pay.sort();
        let answer = last(&self.network, &["query", "SELECT city, median(hourly_pay) FROM trips GROUP BY city"]);
        let expected = json!(["boston", pay[(pay.len() - 1) / 2]]);
        assert!(answer["rows"].as_array().unwrap().contains(&expected), "{answer} lacks {expected}");
    }

    fn check_verdicts(&self) {
        assert_eq!(self.network.run(&["verdicts"]).ok(), self.told.verdicts);
        for verdict in &self.told.verdicts {
            let checked = last(&self.network, &["recheck", &verdict["position"].to_string()]);
            assert_says_all(&checked, &json!({"node": verdict["node"], "evidence_checked": true}));
        }
    }

    /// The groups resolve to archive, and the network hands over until it has retired some packs and destroyed them.
    fn archive(&self) {
        let (before, petition) = (self.network.totals(), self.path("archive"));
        for group in 0..3 {
            let key = self.network.dir().join(format!("keys/group-{group}.key"));
            let terms = ["archive", "--indexed-rows", "0", "--archive-after", "1s", petition.to_str().unwrap()];
            last(&self.network, &[&["group", "--key", key.to_str().unwrap()], &terms[..]].concat());
        }
        let packed = await_archived(&self.network, 1).end();
        self.hand_over();
        await_partition(&self.network, "the packs are retired", |it| it.boundary().batches() >= packed);
        self.hand_over();
        await_destroyed(&self.network, packed);
        assert_eq!(self.network.totals(), before);
        self.check_old_versions();
        self.check_resent_trips();
    }

    /// A member of the first committee makes way for a new node.
    fn hand_over(&self) {
        self.network.local("add", "1 --no-council").ok();
        self.network.local("leave", &format!("{} --shares-only --timeout 180s", self.network.members(0)[0])).ok();
        await_full_strength(&self.network);
    }
}

fn upgrades(name: &str, was_stopped: impl Fn(&State) -> bool) -> Recorded {
    upgrades_from(Rules::FIRST, name, was_stopped)
}

fn upgrades_from(rules: Rules, name: &str, was_stopped: impl Fn(&State) -> bool) -> Recorded {
    let old = Recorded::unpack_under(rules, name).reserved();
    let state = &old.replay().state;
    assert!(state.rules() == rules && was_stopped(state), "it was not stopped when its name says: {state:?}");
    old.check_exhibits();

    old.network.restart();
    assert_eq!(old.network.status()["rules"], Rules::current().0);
    assert!(old.formats().iter().all(|&format| format == FORMAT));
    old.check_old_jobs();
    old.check_resent_trips();
    old.hand_over();
    old.check_old_versions();
    old.check_resent_trips();
    old.check_new_trips();
    old.check_verdicts();
    old
}

#[test]
fn a_job_that_was_cut_short_begins_again_on_its_version() {
    upgrades("job", |state| state.jobs().under_way().any(|(job, ..)| job.milestones > 0));
}

#[test]
fn a_handoff_that_was_cut_short_loses_nothing() {
    upgrades("handoff", |state| state.partitions().any(|it| it.custodies().count() > 1));
}

#[test]
fn a_split_that_was_cut_short_loses_nothing() {
    upgrades("split", |state| state.partitions().filter(|it| it.custodies().count() > 1).count() == 2);
}

#[test]
fn a_council_that_was_dealing_its_key_goes_on_and_reviewed_answers_stand() {
    upgrades("rotation", |state| {
        matches!(state.council().rotation(), Rotation::Resharing { .. } | Rotation::Closing { .. })
    });
}

#[test]
fn a_verdict_can_still_be_checked_and_a_withdrawal_stands() {
    upgrades("verdict", |state| !state.verdicts().is_empty());
}

#[test]
fn a_council_that_was_decreed_goes_on() {
    // Its recorded blocks are those before the decree.
    let old = upgrades("decree", |state| state.council().decree().is_none());
    let home = old.network.home();
    assert_ne!(home.council_key().0, home.network().charter().council_key);
}

#[test]
fn a_network_that_lost_its_council_before_the_switch_starts_and_is_switched_by_its_recovery() {
    let old = Recorded::unpack("verdict").reserved();
    for folder in &folders(old.network.dir()).unwrap()[1..] {
        std::fs::remove_dir_all(folder.data().join("council")).unwrap();
    }
    let started = old.network.local("start", "--timeout 180s");
    assert!(started.stderr.contains("ledgerline local recover"), "{}", started.stderr);
    started.ok();
    assert_eq!(old.formats(), [5; 4]);

    old.network.local("recover", "").ok();
    assert_eq!(old.network.status()["rules"], Rules::current().0);
    old.check_old_versions();
    old.check_resent_trips();
}

/// As volunteers and member groups do it, with nobody who has all the keys.
#[test]
fn until_the_groups_sign_nothing_is_computed_or_raised_and_a_late_node_catches_up() {
    let old = Recorded::unpack("job").reserved();
    let (network, job) = (&old.network, old.told.running[0]["job"].as_str().unwrap());
    let stopped_at = old.replay().tip.height;
    old.start(0..3);
    (0..2).for_each(|group| old.sign(group));
    eventually("the log goes on", || network.status()["height"].as_u64() > Some(stopped_at + 8));
    assert_says_all(&network.status(), &json!({"rules": 1, "open_jobs": 1}));
    assert_eq!(old.formats(), [5; 4]);
    eventually("an analyst is told what the job waits for", || {
        network.run(&["result", job, "--timeout", "2s"]).stderr.contains("ledgerline group upgrade")
    });

    old.sign(2);
    assert_says_all(&last(network, &["result", job]), &old.told.running[0]);
    assert_eq!(old.formats(), [FORMAT, FORMAT, FORMAT, 5]);
    old.check_new_trips();
    old.start(3..4);
    await_full_strength(network);
    assert_eq!(old.formats(), [FORMAT; 4]);

    network.local("upgrade", "").ok();
    old.check_old_versions();
    old.check_verdicts();
}

/// All are killed, so that none can make up for what another has lost.
#[test]
fn nodes_that_are_all_killed_as_their_formats_are_raised_lose_nothing() {
    let old = Recorded::unpack_under(Rules(2), "handoff").reserved();
    old.start(0..5);
    (0..2).for_each(|group| old.sign(group));
    std::thread::scope(|scope| {
        let last = scope.spawn(|| old.sign(2));
        while !last.is_finished() && old.formats().iter().all(|&format| format == 6) {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        old.network.kill(&[0, 1, 2, 3, 4]);
        old.start(0..5);
    });
    eventually("every node has switched", || old.formats().iter().all(|&format| format == FORMAT));
    old.check_old_versions();
    old.check_resent_trips();
}

#[test]
fn a_node_that_cannot_start_does_not_keep_a_local_network_from_switching() {
    let old = Recorded::unpack_under(Rules(2), "decree").reserved();
    std::fs::remove_file(old.network.dir().join("nodes/3/vouch")).unwrap();
    old.network.local("upgrade", "--timeout 180s").fails(1, "nodes/3 exited");
    assert_eq!(old.formats(), [FORMAT, FORMAT, FORMAT, 6]);
}
