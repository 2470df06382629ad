//! Which rules hold, and the switch from one to the next.

use std::sync::Arc;

use super::State;
use super::apply::Filing;
use super::extension::Extension;
use crate::{Event, Feature, Installation, Moment, Network, Position, Proposal, Rejection, Resolved, Rules, Signed};

/// The least time from the arming of a switch to the change of programs, in which every node can hear of it.
const NOTICE_MS: u64 = 20_000;
/// If the old programs still make blocks so long after that, the switch has failed.
const FAILED_MS: u64 = 600_000;

impl State {
    /// The state before a network's first block.
    pub fn founding(network: &Network) -> Self {
        let mut state = Self { extension: Extension::under(network.founding_rules()), ..Self::default() };
        if let Some(terms) = network.parameters().options.archiving {
            state.archive_on(0, terms).expect("nobody has set the terms before");
        }
        state
    }

    /// The rules by which the next entry is judged.
    pub fn rules(&self) -> Rules {
        self.extension.rules
    }

    /// Whether they have a feature.
    pub fn has(&self, feature: Feature) -> bool {
        self.rules().has(feature)
    }

    /// Those by which the entry at a position was. A job's answer was worked out wholly under the rules of its record's position.
    pub fn rules_at(&self, position: Position) -> Rules {
        self.extension.ended.iter().find(|(_, last)| position <= *last).map_or(self.rules(), |(rules, _)| *rules)
    }

    /// The groups' call for the next rules, if they have made one.
    pub fn proposal(&self) -> Option<&Proposal> {
        self.extension.proposal.as_deref()
    }

    /// A call that names a time arms the switch, whoever is ready. One with a later time replaces it, while there is notice enough,
    /// or once the switch has failed.
    pub(super) fn propose(&mut self, network: &Network, now: Moment, upgrade: &Resolved) -> Result<(), Rejection> {
        let (rules, at_ms) = upgrade.resolution.as_upgrade().ok_or(Rejection::Malformed)?;
        let earlier = self.proposal().and_then(|it| it.upgrade.resolution.as_upgrade());
        let soonest_ms = now.unix_ms() + NOTICE_MS;
        let has_failed =
            |due_ms| self.has(Feature::FailedSwitches) && now.unix_ms().saturating_sub(due_ms) >= FAILED_MS;
        if rules > self.rules().next() {
            return Err(Rejection::NeedsUpgrade);
        } else if rules <= self.rules() || earlier.is_some_and(|(_, earlier_ms)| at_ms <= earlier_ms) {
            return Err(Rejection::Repeated);
        } else if self
            .proposal()
            .and_then(|it| it.due_ms)
            .is_some_and(|due_ms| due_ms <= soonest_ms && !has_failed(due_ms))
        {
            return Err(Rejection::NotDue);
        }
        self.roster.groups().check(network, upgrade)?;
        let serials = self.proposal().map(|it| it.serials.clone()).unwrap_or_default();
        let due_ms = (at_ms > 0).then_some(at_ms.max(soonest_ms));
        self.extension.proposal = Some(Arc::new(Proposal { upgrade: upgrade.clone(), due_ms, serials }));
        Ok(())
    }

    pub(super) fn note_installation(
        &mut self,
        network: &Network,
        word: &Signed<Installation>,
    ) -> Result<(), Rejection> {
        let (Installation { rules, serial }, next) = (word.statement, self.rules().next());
        self.roster.node(&word.signer).ok_or(Rejection::NotAMember)?;
        let proposal = self.extension.proposal.as_mut().filter(|_| rules == next).ok_or(Rejection::NotDue)?;
        if serial <= proposal.serial(&word.signer) {
            return Err(Rejection::Repeated);
        }
        word.verify(network)?;
        Arc::make_mut(proposal).serials.insert(word.signer, serial);
        Ok(())
    }

    /// Arms the switch once four fifths of the nodes and of the council are ready, with 2t+1 of every committee. Liars may only say
    /// that they are, and a committee then still has the t+1 that a rescue takes.
    pub(super) fn arm(&mut self, network: &Network, now: Moment) {
        let Some(proposal) = self.proposal().filter(|it| it.due_ms.is_none()) else { return };
        let is_ready = |id: &_| proposal.is_ready(id) && self.roster.serves(id);
        let are_enough = |ids: Vec<_>| 5 * ids.iter().filter(|id| is_ready(id)).count() >= 4 * ids.len();
        if are_enough(self.council.members(network))
            && are_enough(self.roster.candidates().map(|node| node.id).collect())
            && self.short_of_quorum(is_ready).is_empty()
        {
            let armed = Proposal { due_ms: Some(now.unix_ms() + NOTICE_MS), ..proposal.clone() };
            (self.extension.proposal, self.changed_ms) = (Some(Arc::new(armed)), now.time_ms);
        }
    }

    pub(super) fn upgrade(&mut self, rules: Rules, not_before_ms: u64, now: Moment) -> Result<Filing, Rejection> {
        if now.unix_ms() < not_before_ms {
            return Err(Rejection::NotDue);
        }
        let ended = self.rules();
        let begins = |feature| !ended.has(feature) && rules.has(feature);
        if begins(Feature::Extension) {
            let saved = self.extent();
            Arc::make_mut(&mut self.jobs).extend(now, saved);
        }
        self.extension.ended.push((ended, self.next()));
        (self.extension.rules, self.extension.proposal) = (rules, None);
        if begins(Feature::ThirdSection) {
            self.begin_rules_3(now);
        }
        if begins(Feature::FourthSection) {
            self.begin_rules_4();
        }
        if begins(Feature::FifthSection) {
            self.begin_rules_5();
        }
        if rules.has(Feature::ReturnedUploads) {
            self.note_opened_jobs();
        }
        let opened = Arc::make_mut(&mut self.jobs).restart(now);
        Ok(self.publish(Event::Upgraded { rules, opened }))
    }

    /// Works out what earlier rules did not keep, and mends what they kept wrongly.
    fn begin_rules_3(&mut self, now: Moment) {
        self.mend_exclusions();
        self.keep_recent_sinces();
        if let Some(first_switch) = self.first_switch() {
            let saved = self.extent();
            Arc::make_mut(&mut self.jobs).extension.intake.mend(first_switch, saved);
        }
        self.extension.third.redated = self.jobs.intake().misdated(now.unix_ms(), self.next());
    }
}
