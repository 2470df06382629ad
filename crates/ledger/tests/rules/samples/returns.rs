//! What an approved job gives back if its home refuses it.

use super::standing::weekly;
use super::*;
use crate::holds::founded;
use crate::jobs::outcome;

impl Log {
    fn at_home<T: Statement>(&self, statement: T) -> Attested<T> {
        self.attest(FIRST, &[0, 1, 2], statement)
    }

    fn refuse(&mut self, job: JobId) {
        let refusal = Outcome { answer: Answer::Refused("its audit has changed".into()), ..outcome(self, job) };
        self.apply(&Entry::Outcome(self.at_home(refusal))).unwrap();
    }

    fn open_a_round(&mut self, job: JobId) {
        self.apply(&Entry::Opening(self.at_home(Opening { job, round: 0 }))).unwrap();
        self.apply(&Entry::Milestone(self.at_home(Milestone { job, round: 0, progress: vec![1] }))).unwrap();
    }

    pub fn switch_to(&mut self, rules: u16) {
        resolve(self, Resolution::Upgrade { rules: Rules(rules), not_before_ms: 0 }, &[0, 1, 2]).unwrap();
        self.network = self.network.clone().under(Rules(rules));
    }

    /// Some more drivers contribute, and a study is admitted.
    fn grow_and_study(&mut self, drivers: std::ops::Range<u32>) -> (JobId, Version) {
        self.contribute(drivers);
        self.study()
    }
}

fn founded_under(rules: u16) -> Log {
    let network = Network::founded_under(charter(4, 3), Rules(rules)).unwrap().under(Rules(rules));
    Log { state: State::founding(&network), network, ..Log::empty(4, 3) }.filled()
}

#[test]
fn a_study_that_is_refused_gives_its_uploads_back_unless_it_has_opened_a_round() {
    for has_opened in [false, true] {
        let mut log = founded();
        let (first, before) = log.study();
        log.open_a_round(first);
        let (job, own) = log.grow_and_study(8..12);
        has_opened.then(|| log.open_a_round(job));
        log.refuse(job);
        let expected = if has_opened { own } else { before };
        assert_eq!(log.state.jobs().used_up(), expected);
        assert_eq!(log.study().1.since, Some(expected.position));
    }
}

#[test]
fn uploads_that_a_later_study_has_read_come_back_only_with_its_own() {
    for order in [[0, 1], [1, 0]] {
        let mut log = founded();
        let studies = [log.study(), log.grow_and_study(8..12)];
        log.refuse(studies[order[0]].0);
        assert_eq!(log.state.jobs().used_up(), studies[order[1]].1);
        log.refuse(studies[order[1]].0);
        assert_eq!(log.study().1.since, Some(Position(0)));
    }
}

#[test]
fn a_lone_job_gives_its_uploads_back_to_studies() {
    let mut log = founded();
    let lone = log.ask_with_approval();
    assert_eq!(Some(log.state.jobs().used_up()), log.admitted(lone));
    log.refuse(lone);
    assert_eq!(log.study().1.since, Some(Position(0)));
}

#[test]
fn studies_of_earlier_rules_give_theirs_back_unless_they_may_have_opened_a_round_before_a_switch() {
    for (founding, switches, has_opened, returns) in
        [(4, &[5][..], false, true), (3, &[5], false, true), (4, &[5], true, false), (3, &[4, 5], true, false)]
    {
        let mut log = founded_under(founding);
        let (answered, before) = log.grow_and_study(0..8);
        log.apply(&Entry::Outcome(log.at_home(outcome(&log, answered)))).unwrap();
        let [(first, own), (second, last)] = [8..12, 12..16].map(|drivers| log.grow_and_study(drivers));
        has_opened.then(|| log.open_a_round(first));
        switches.iter().for_each(|&rules| log.switch_to(rules));
        [first, second].into_iter().for_each(|job| log.refuse(job));
        let kept = if switches.len() > 1 { last } else { own };
        assert_eq!(log.study().1.since, Some(if returns { before } else { kept }.position));
    }
}

#[test]
fn a_study_from_before_a_decree_gives_nothing_back() {
    let mut log = founded();
    let (job, _) = log.study();
    let state = log.state.clone();
    log.open_a_round(job);
    restart(&mut log, &state, 1);
    log.refuse(job);
    assert_eq!(log.study().1.since, Some(state.position()));
}

#[test]
fn a_sample_that_is_refused_frees_its_ranges_but_not_for_one_that_was_admitted_meanwhile() {
    let (mut log, driver) = (reserving(), one_in(10));
    let upload = log.upload([driver]);
    log.pass_days(1);
    let [refused, meanwhile] = [HALF, MIDDLE].map(|sample| log.approved(saved(sample, 0, 2)).unwrap());
    assert_eq!(log.approved(saved(HALF, 0, 2)), Err(BadSample::UsedUp.into()));
    log.refuse(refused);
    assert_eq!(log.treats(meanwhile)(upload, &driver), ONLY_READS);
    let again = log.approved(saved(HALF, 0, 2)).unwrap();
    assert_eq!([one_in(3), driver].map(|it| log.treats(again)(upload, &it)), [COUNTS, ONLY_READS]);
}

#[test]
fn a_standing_studys_run_that_is_refused_leaves_its_uploads_to_others() {
    for sample in [None, Some(HALF)] {
        let (mut log, drivers) = (reserving(), [one_in(3), one_in(77)]);
        log.approved(weekly(sample, 1)).unwrap();
        let upload = log.upload(drivers);
        log.pass_days(10);
        let run = log.run().unwrap();
        log.refuse(run);
        let later = sample.map_or(Ok(None), |sample| log.approved(saved(sample, 0, 7)).map(Some)).unwrap();
        let later = later.unwrap_or_else(|| log.study().0);
        assert_eq!(log.treats(later)(upload, &drivers[usize::from(sample.is_none())]), COUNTS);
    }
}

mod open_bugs {
    use super::*;

    /// OT1. What it had opened is public, and a second study of the same uploads could be set against that.
    #[test]
    #[should_panic(expected = "its analyst has no second go")]
    fn a_study_that_a_switch_ends_halfway_can_be_made_again() {
        let mut log = founded_under(4);
        let (job, _) = log.grow_and_study(0..8);
        log.open_a_round(job);
        log.switch_to(5);
        log.refuse(job);
        assert_eq!(log.study().1.since, Some(Position(0)), "its analyst has no second go");
    }
}
