//! The state as a pure function of the log: what each entry does to it.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

use super::State;
use crate::archive::Archiving;
use crate::present::Present;
use crate::{
    Abort, Accusation, Alarm, Answer, Attested, Batch, Beacon, Cancellation, Chime, Contact, Council, Dated, Entry,
    Event, Feature, Filed, Handover, Headway, History, Holding, Inability, JobId, JobRequest, Kind, LastBlock,
    Milestone, Moment, Motion, Named, Network, Node, Opening, Outcome, Partition, PartitionId, Position, Reached,
    Record, Rejection, Resharing, Resignation, Resolution, Resolved, Reveal, Role, Routine, Rules, Signed, Trail,
    Version, Volumes, Vouch,
};

/// What an entry that counted did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Accepted {
    /// The position that it took.
    pub position: Position,
    /// What it added to a history, if anything.
    pub filed: Option<Filed>,
}

/// What an entry adds to a history.
pub(super) type Filing = Option<(History, Event)>;

impl State {
    /// The state after a block's entries, and how each fared. One that causes a panic, as by an overflow, does so at every node
    /// and after every restart. So it counts as malformed.
    pub fn after(
        &self,
        network: &Network,
        beacon: &impl Beacon,
        now: Moment,
        entries: &[Entry],
    ) -> (Self, Vec<Result<Accepted, Rejection>>) {
        let mut state = self.clone();
        let apply_all = || Vec::from_iter(entries.iter().map(|entry| state.apply(network, beacon, now, entry)));
        match catch_unwind(AssertUnwindSafe(apply_all)) {
            Ok(outcomes) => (state, outcomes),
            Err(_) if entries.len() == 1 => (self.clone(), vec![Err(Rejection::Malformed)]),
            Err(_) => entries.chunks(1).fold((self.clone(), Vec::new()), |(state, mut outcomes), entry| {
                let (state, outcome) = state.after(network, beacon, now, entry);
                outcomes.extend(outcome);
                (state, outcomes)
            }),
        }
    }

    /// Applies the next entry of the log. After an error the state is exactly as it was: each step below makes all of
    /// its checks before its first change.
    pub fn apply(
        &mut self,
        network: &Network,
        beacon: &impl Beacon,
        now: Moment,
        entry: &Entry,
    ) -> Result<Accepted, Rejection> {
        let allowed = if entry.is_upgrade() { Rules::current() } else { self.rules() };
        if entry.since() > allowed {
            return Err(Rejection::NeedsUpgrade);
        }
        let network = &network.in_era(self.era()).under(self.rules());
        let filing = match entry {
            Entry::Node { vouch, contact, reached } => self.add_node(network, now, vouch, contact, reached),
            Entry::Analyst(vouch) => self.add_analyst(network, vouch),
            Entry::Draw(reveal) => {
                let before = self.partitions.clone();
                self.seat_committees(network, beacon, now, reveal)
                    .inspect(|_| self.erase_withdrawn(network, now, &before))
                    .inspect(|_| self.fork_unconfirmed(before.len()))
                    .inspect(|_| self.expire_demands(now))
            }
            Entry::Batch(batch) => self.save(network, now, batch),
            Entry::Holding(claim) => self.claim(network, now, claim),
            Entry::Descent(descent) => self.descend(network, beacon, descent).map(|()| None),
            Entry::Bequest(bequest) => self.bequeath(network, beacon, now, bequest).map(|()| None),
            Entry::Heirloom(word) => self.note_heirloom(network, word).map(|()| None),
            Entry::Resignation(resignation) => self.resign(network, resignation),
            Entry::Headway(headway) => self.note_headway(network, now, headway),
            Entry::Resharing(resharing) => self.reshare(network, now, resharing),
            Entry::Job(request) => self.ask(network, now, request),
            Entry::Outcome(outcome) => self.answer(network, now, outcome),
            Entry::Verdict(accusation) => self.name(network, beacon, accusation),
            Entry::Chime(chime) => self.strike(network, now, *chime),
            Entry::Alarm(alarm) => self.raise(network, now, alarm),
            Entry::JointAlarm(alarm) => self.raise_jointly(network, now, alarm).map(|()| None),
            Entry::Handover(handover) => self.hand_over(network, now, handover),
            Entry::Council(motion) => self.hear(network, beacon, motion),
            Entry::Unseat(both) => Arc::make_mut(&mut self.council).suspect(network, &self.roster, both).map(|()| None),
            Entry::Opening(opening) => self.begin_opening(network, now, opening),
            Entry::Milestone(milestone) => self.reach(network, milestone),
            Entry::Cancel(cancellation) => self.cancel(network, now, cancellation),
            Entry::Inability(inability) => self.give_up(network, now, inability),
            Entry::Deferral(word) => self.defer(network, now, word).map(|()| None),
            Entry::SlotRoom(word) => self.note_slot_room(network, word).map(|()| None),
            Entry::HandedOn(word) => self.note_handed_on(network, word).map(|()| None),
            Entry::Reading(word) => self.allow_reading(network, now, word).map(|()| None),
            Entry::Abort(job) => self.abort(network, now, *job),
            Entry::Resolution(resolved) => self.resolve(network, now, resolved),
            Entry::Exclusion(exclusion) => self.exclude(network, now, exclusion).map(|()| None),
            Entry::Recount(resolved, recount) => self.give_up_objects(network, now, resolved, recount).map(|()| None),
            Entry::Approval(approval) => self.approve(network, now, approval),
            Entry::Proposal(upgrade) => self.propose(network, now, upgrade).map(|()| None),
            Entry::Installation(word) => self.note_installation(network, word).map(|()| None),
            Entry::Amendment(amendment) => self.amend(network, amendment).map(|()| None),
            Entry::Demand(demand) => self.demand(network, now, demand).map(|()| None),
            Entry::Derivation(derivation) => self.derive(network, now, derivation),
            Entry::Disclaimer(disclaimer) => self.disclaim(network, now, disclaimer).map(|()| None),
            Entry::Spoilage(word) => self.spoil(network, now, word).map(|()| None),
            Entry::Retirement(word) => self.retire(network, now, word).map(|()| None),
            Entry::Draft(draft) => self.draft(network, now, draft),
            Entry::Confirmation(word) if word.statement.batch.kind == Kind::Table => {
                self.confirm_draft(network, now, word).map(|()| None)
            }
            Entry::Confirmation(word) => self.confirm_pack(network, now, word).map(|()| None),
        }?;
        if self.archiving().is_some() {
            self.tend_boundaries(now);
            self.tend_archives(network);
        }
        self.resume_deferred(network, now);
        let position = self.next();
        (self.position, self.changed_ms) = (position, now.time_ms);
        let filed =
            filing.map(|(history, event)| self.file(history, Record { position, time_ms: now.unix_ms(), event }));
        if self.has(Feature::CarriedRecords) {
            self.carry_records(entry, filed.as_ref(), now);
        }
        self.hasten_slots(entry);
        Ok(Accepted { position, filed })
    }

    /// Takes a block's marks, if it has any, and adds to them where the earlier ones led. That is a change, so a checkpoint
    /// follows, from which a browser can tell that its bulletin is later than its mark.
    pub fn mark(&mut self, now: Moment, marks: &mut Vec<Digest>) {
        if !marks.is_empty() {
            marks.push(self.marked);
            (self.marked, self.changed_ms) = (Trail::gather(marks).0, now.time_ms);
        }
    }

    /// Takes note of who made a block, which deadlines depend on. It comes just before [`Self::end_block`].
    pub fn led_by(&mut self, network: &Network, leader: PublicKey, now: Moment) {
        self.clock.note(&self.council.members(network), network.council_faults(), leader, now.time_ms);
    }

    /// Does what is due after a block's entries, even if it had none. `last` is the block, if it ended its term.
    pub fn end_block(&mut self, network: &Network, now: Moment, last: Option<LastBlock>) {
        if self.registrations.end_block(network, &self.clock, now) {
            self.changed_ms = now.time_ms;
        }
        self.make_edition(network, now);
        self.arm(network, now);
        self.deal_slots(network, now);
        let council = match last {
            Some(last) => self.council.succeeded(network, self, last, now.time_ms),
            None => self.council.advanced(network, self, now),
        };
        council.into_iter().for_each(|council| self.install(council, now.time_ms));
        self.note_date(now);
    }

    /// Takes note of a block's digest, for those who will jump over it.
    pub fn pass(&mut self, height: u64, digest: Digest) {
        Arc::make_mut(&mut self.landmarks).pass(height, digest);
    }

    /// The nodes that could be drawn, and have joined since the council's nominees were last chosen.
    pub(crate) fn unheard_candidates(&self) -> impl Iterator<Item = &crate::Node> {
        self.roster().candidates().filter(|node| node.joined > self.extension.third.last_nomination)
    }

    pub(crate) fn install(&mut self, council: Council, now_ms: u64) {
        let has_nominees = |council: &Council| !council.rotation().nominees().is_empty();
        if self.has(Feature::FitterCouncils) && has_nominees(&council) && !has_nominees(&self.council) {
            self.extension.third.last_nomination = self.position();
        }
        (self.council, self.changed_ms) = (Arc::new(council), now_ms);
    }

    fn hear(&mut self, network: &Network, beacon: &impl Beacon, motion: &Signed<Motion>) -> Result<Filing, Rejection> {
        self.roster.node(&motion.signer).ok_or(Rejection::NotAMember)?;
        Arc::make_mut(&mut self.council).hear(network, beacon, motion).map(|()| None)
    }

    fn resolve(&mut self, network: &Network, now: Moment, resolved: &Resolved) -> Result<Filing, Rejection> {
        let at = self.next();
        // That comes before the signatures, which may have been a majority then and be none now.
        let is_in_force = match &resolved.resolution {
            Resolution::AddCities(names) => self.cities.has_all(network, at, names),
            Resolution::AcceptTurnout { after, nodes } => self.registrations.quorum.is(*after, *nodes),
            Resolution::AcceptTerm { era, key } => self.has_accepted_term(*era, *key),
            Resolution::Upgrade { rules, .. } => *rules <= self.rules(),
            Resolution::Reserve => self.reserves_drivers(network),
            Resolution::SmallCities(list) => list == self.jobs.small_cities(),
            &Resolution::IndexRows { after, rows } => {
                (self.indexed_rows_changes().checked_sub(1), self.indexed_rows()) == (Some(after), rows)
            }
            &Resolution::Archive { after, terms } => {
                (self.indexed_rows_changes().checked_sub(1), self.archiving()) == (Some(after), Some(terms))
            }
            _ => false,
        };
        if is_in_force {
            return Err(Rejection::Repeated);
        }
        // A proposal had its majority when the log took it, and nodes have changed their programs on that word.
        if self.proposal().is_none_or(|proposal| proposal.upgrade != *resolved) {
            self.roster.groups().check(network, resolved)?;
        }
        if let Resolution::Withdraw(key) = &resolved.resolution {
            resolved.signatures.keys().try_for_each(|group| self.roster.has_room(group, key))?;
        }
        match &resolved.resolution {
            Resolution::AddCities(names) => Arc::make_mut(&mut self.cities).add(network, at, names)?,
            Resolution::AcceptTurnout { after, nodes } => self.registrations.quorum.lower(*after, *nodes)?,
            Resolution::AcceptTerm { era, key } => self.accept_term(*era, *key)?,
            Resolution::Upgrade { rules, not_before_ms } => return self.upgrade(*rules, *not_before_ms, now),
            Resolution::SmallCities(list) => {
                Arc::make_mut(&mut self.jobs).list_small_cities(list, self.cities.count(network, at))?
            }
            &Resolution::IndexRows { after, rows } => self.index_rows(after, rows)?,
            Resolution::Archive { .. } if !Archiving::suits(&network.charter().schema) => {
                return Err(Rejection::CannotArchive);
            }
            &Resolution::Archive { after, terms } => self.archive_on(after, terms)?,
            Resolution::Reserve => self.reserve_drivers(),
            _ => Arc::make_mut(&mut self.roster).resolve(resolved),
        }
        let may_ask = |analyst| self.roster.is_analyst(&analyst) || analyst == Routine::analyst();
        Arc::make_mut(&mut self.jobs).stop(|job| (!may_ask(job.analyst)).then_some(Abort::Revoked));
        Ok(None)
    }

    fn add_node(
        &mut self,
        network: &Network,
        now: Moment,
        vouch: &Signed<Vouch>,
        contact: &Signed<Contact>,
        reached: &Reached,
    ) -> Result<Filing, Rejection> {
        self.roster.check(network, vouch, contact.signer, Role::Node)?;
        contact.verify(network)?;
        if contact.statement.registration > self.registrations.number {
            return Err(Rejection::Premature);
        }
        let node = Node { id: contact.signer, group: vouch.signer, contact: contact.statement, joined: self.next() };
        self.roster.admits(&node)?;
        // It is then absent, and in the end forgotten.
        let has_seat = || self.custodies_of(node.id).next().is_some() || self.council.needs(network, &node.id);
        if self.roster.is_revoked(&node.id) && !has_seat() {
            return Err(Rejection::Revoked);
        }
        let place = |node: &Node| (node.contact.address, node.contact.registration);
        if self.roster.node(&node.id).map(place) != Some(place(&node)) {
            reached.verify(network, &self.roster, &node, now)?;
        }
        Arc::make_mut(&mut self.roster).add_node(node);
        if self.is_answered(network) && self.chime(network, now).is_some() {
            self.close_registration(network, now);
        }
        Ok(None)
    }

    fn strike(&mut self, network: &Network, now: Moment, chime: Chime) -> Result<Filing, Rejection> {
        match self.chime(network, now).filter(|due| *due == chime).ok_or(Rejection::NotDue)? {
            Chime::Open(_) => self.registrations.open(now),
            Chime::Close(_) => self.close_registration(network, now),
        }
        Ok(None)
    }

    fn raise(&mut self, network: &Network, now: Moment, alarm: &Signed<Alarm>) -> Result<Filing, Rejection> {
        if alarm.statement.registration == self.registrations.number && self.may_second_alarm(&alarm.signer) {
            alarm.verify(network)?;
            self.extension.alarmed.insert(alarm.signer);
            return Ok(None);
        } else if alarm.statement.registration <= self.registrations.number {
            return Err(Rejection::Repeated);
        } else if alarm.statement.registration > self.registrations.number + 1
            || !self.may_alarm(network, &alarm.signer, now)
        {
            return Err(Rejection::NotDue);
        }
        alarm.verify(network)?;
        self.registrations.alarm(alarm.signer, now);
        if self.may_second_alarm(&alarm.signer) {
            self.extension.alarmed.insert(alarm.signer);
        }
        Ok(None)
    }

    fn hand_over(&mut self, network: &Network, now: Moment, step: &Attested<Handover>) -> Result<Filing, Rejection> {
        let roster = self.roster.clone();
        self.partition_mut(step.statement.partition)?.hand_over(network, &roster, now, step).map(|()| None)
    }

    fn add_analyst(&mut self, network: &Network, vouch: &Signed<Vouch>) -> Result<Filing, Rejection> {
        self.roster.check(network, vouch, vouch.statement.key, Role::Analyst)?;
        Arc::make_mut(&mut self.roster).add_analyst(vouch.statement.key, vouch.signer)?;
        Ok(None)
    }

    fn seat_committees(
        &mut self,
        network: &Network,
        beacon: &impl Beacon,
        now: Moment,
        reveal: &Reveal,
    ) -> Result<Filing, Rejection> {
        if self.registrations.draw.awaited_round() != Some(reveal.round) {
            return Err(Rejection::DrawNotDue);
        }
        let seed = beacon.value(reveal.round, &reveal.proof).ok_or(Rejection::BadBeacon)?;
        let (size, plan) = (network.parameters().committee_size as usize, self.registrations.reveal(seed, now));
        plan.carry_out(size, &mut self.partitions, Arc::make_mut(&mut self.registrations.vacated), seed, now);
        let custodies = || self.partitions.iter().flat_map(|partition| partition.custodies());
        Arc::make_mut(&mut self.witnesses).note(network, custodies().map(|it| &it.committee), now);
        if !self.turnout(network).misses_some() {
            Arc::make_mut(&mut self.roster).prune(|id| custodies().any(|it| it.committee.seat_of(&id).is_some()));
        }
        Ok(None)
    }

    fn save(&mut self, network: &Network, now: Moment, attested: &Dated<Batch>) -> Result<Filing, Rejection> {
        let (batch, at, weighs) = (&attested.statement, self.next(), self.has(Feature::WeighedHandoffs));
        let partition = self.partition_mut(batch.partition)?;
        if batch.tenure != partition.tenure {
            return Err(Rejection::NotTheSuccessor);
        }
        let signers = attested.verify(network, &partition.committee, now.time_ms)?;
        partition.save(at, batch, signers)?;
        if weighs {
            partition.sizes.add(batch.extent());
        }
        let present = self.present(network, now);
        let counted = self.note_uploads(network, batch);
        self.note_sampled_drivers(network, batch);
        Arc::make_mut(&mut self.jobs).note_batch(batch.extent(), &counted, present);
        Ok(Some((History::Partition(batch.partition), Event::Saved { batch: batch.clone(), signers })))
    }

    fn claim(&mut self, network: &Network, now: Moment, claim: &Signed<Holding>) -> Result<Filing, Rejection> {
        claim.verify(network)?;
        let at = self.next();
        self.partition_mut(claim.statement.partition)?.claim(at, now, &claim.signer, &claim.statement)?;
        Ok(None)
    }

    fn note_headway(&mut self, network: &Network, now: Moment, said: &Signed<Headway>) -> Result<Filing, Rejection> {
        said.verify(network)?;
        self.partition_mut(said.statement.partition)?.note_headway(&said.signer, said.statement, now).map(|()| None)
    }

    fn resign(&mut self, network: &Network, resignation: &Signed<Resignation>) -> Result<Filing, Rejection> {
        resignation.verify(network)?;
        let Resignation { partition, tenure } = resignation.statement;
        self.partition_mut(partition)?.custody_mut(tenure)?.resign(&resignation.signer).map(|()| None)
    }

    fn reshare(&mut self, network: &Network, now: Moment, attested: &Attested<Resharing>) -> Result<Filing, Rejection> {
        let (resharing, at) = (attested.statement.clone(), self.next());
        let custody = self.partition(resharing.partition)?.custody(resharing.tenure);
        let is_old = now.time_ms > resharing.made_ms.saturating_add(Resharing::PASSING_OVER_MS);
        if is_old
            && custody.is_some_and(|it| !resharing.passed_over.among(self.roster.serving(&it.committee)).is_empty())
        {
            return Err(Rejection::Outdated);
        }
        let (signers, taken) = self.partition_mut(resharing.partition)?.reshare(network, at, now, attested)?;
        Ok(Some((
            History::Custody(resharing.partition, resharing.tenure),
            Event::Reshared { resharing, signers, taken },
        )))
    }

    fn ask(&mut self, network: &Network, now: Moment, request: &Signed<JobRequest>) -> Result<Filing, Rejection> {
        let is_routine = self.has(Feature::RoutineQuestions) && request.signer == Routine::analyst();
        let id = request.id(network);
        // Its sample, or its study, is no longer free once the log has it.
        let question = &request.statement.question;
        if (question.frame().is_some() || question.revision().is_some())
            && (self.jobs.get(&id).is_some() || self.jobs.finished(&id).is_some())
        {
            return Err(Rejection::Repeated);
        }
        self.check_revising(&request.statement)?;
        let is_a_run = self.check_frame(network, now, request)?;
        let routine =
            (is_routine && !is_a_run).then(|| self.routine().after(network, self, &request.statement)).transpose()?;
        // Such jobs take no group's room, or turns.
        let itself = is_routine.then(|| [request.signer].into());
        let vouchers = itself.as_ref().or(self.roster.vouchers(&request.signer)).ok_or(Rejection::UnknownAnalyst)?;
        if self.partitions.is_empty() {
            return Err(Rejection::NoCommittees);
        }
        request.verify(network)?;
        let JobRequest { version, without_lost, .. } = request.statement;
        if let Some(dropped) = version.filter(|&named| self.council.restarts().iter().any(|it| it.skips(named))) {
            return Err(Rejection::UnknownVersion(dropped));
        } else if let Some(why) = self.exclusions.bars(version.unwrap_or(self.next()), without_lost) {
            return Err(Rejection::Barred(why));
        } else if self.may_have_run(network, request) {
            return Err(Rejection::Barred(crate::Abort::MayHaveRun));
        }
        let (reviewers, present) = (self.reviewers(network), self.present(network, now));
        Arc::make_mut(&mut self.jobs).ask(id, request, vouchers, &reviewers, present)?;
        self.follow_release(network, id);
        routine.into_iter().for_each(|routine| self.extension.routine = routine);
        Ok(self.publish(Event::Asked(request.clone())))
    }

    /// Which routine questions have been asked.
    pub fn routine(&self) -> &Routine {
        &self.extension.routine
    }

    fn answer(&mut self, network: &Network, now: Moment, attested: &Attested<Outcome>) -> Result<Filing, Rejection> {
        let outcome = &attested.statement;
        if self.check_at_home(network, &outcome.job, attested)? != outcome.version {
            return Err(Rejection::NotRunning);
        } else if let Some(job) = self.jobs.tested_by(&outcome.job) {
            return Ok(self.conclude_test(network, now, job, outcome));
        } else if let Answer::Published(outputs) = &outcome.answer {
            self.keep_guess(network, &outcome.job, outputs);
            self.keep_revisable(&outcome.job, outputs);
            Arc::make_mut(&mut self.jobs).keep(outcome.version);
            self.keep_since(outcome.version, self.jobs.since(&outcome.job));
        } else {
            self.return_uploads(&outcome.job);
        }
        Ok(self.close(network, now, outcome.job, Event::Answered(outcome.clone())))
    }

    fn begin_opening(&mut self, network: &Network, now: Moment, it: &Attested<Opening>) -> Result<Filing, Rejection> {
        let version = self.check_at_home(network, &it.statement.job, it)?;
        let jobs = Arc::make_mut(&mut self.jobs);
        jobs.begin_opening(it.statement, now)?;
        jobs.keep(version);
        Ok(None)
    }

    fn reach(&mut self, network: &Network, attested: &Attested<Milestone>) -> Result<Filing, Rejection> {
        self.check_at_home(network, &attested.statement.job, attested)?;
        Arc::make_mut(&mut self.jobs).reach(&attested.statement).map(|()| None)
    }

    fn cancel(&mut self, network: &Network, now: Moment, signed: &Signed<Cancellation>) -> Result<Filing, Rejection> {
        let Cancellation(job) = signed.statement;
        signed.verify(network)?;
        if self.has(Feature::RoutineQuestions) && signed.signer == Routine::analyst() {
            return Err(Rejection::NotTheAnalyst);
        } else if self.jobs.get(&job).is_some_and(|job| job.analyst == signed.signer && job.is_being_opened()) {
            return Err(Rejection::BeingOpened);
        }
        let present = self.present(network, now);
        let has_signed = |job: &&crate::Job| job.approvers(&self.reviewers(network).groups).contains(&signed.signer);
        let stopped = self.jobs.get(&job).filter(|job| job.stage == crate::Stage::Standing).filter(has_signed);
        let analyst = stopped.map_or(signed.signer, |job| job.analyst);
        let version = Arc::make_mut(&mut self.jobs).withdraw(&job, analyst, present)?;
        Ok(self.close(network, now, job, Event::Cancelled { job, version, opened: self.jobs.opened(&job) }))
    }

    fn give_up(&mut self, network: &Network, now: Moment, signed: &Signed<Inability>) -> Result<Filing, Rejection> {
        let partition = self.partition(signed.statement.partition)?;
        if signed.statement.tenure != partition.tenure {
            return Err(Rejection::Outdated);
        }
        let seat = partition.committee.seat_of(&signed.signer).ok_or(Rejection::NotAMember)?;
        let t = partition.committee.t();
        signed.verify(network)?;
        Arc::make_mut(&mut self.jobs).give_up(signed.statement, seat, t, now)?;
        self.note_hindrance(signed.statement);
        Ok(None)
    }

    fn abort(&mut self, network: &Network, now: Moment, job: JobId) -> Result<Filing, Rejection> {
        if self.jobs.get(&job).is_some_and(|job| self.spares(job, now)) {
            return Err(Rejection::NotDue);
        } else if self.postpone(network, now, job) {
            return Ok(None);
        }
        let present = self.present(network, now);
        let (version, why) = Arc::make_mut(&mut self.jobs).abort(&job, now, present)?;
        let why = self.with_all_hindrances(&job, why);
        Ok(self.close(network, now, job, Event::Aborted { job, version, why, opened: self.jobs.opened(&job) }))
    }

    pub(super) fn close(&mut self, network: &Network, now: Moment, job: JobId, end: Event) -> Filing {
        let present = self.present(network, now);
        self.note_end_of_run(&job);
        self.extension.postponed.remove(&job);
        self.extension.hindered.remove(&job);
        self.extension.third.hindrances.remove(&job);
        Arc::make_mut(&mut self.jobs).finish(job, self.public.count(), now, present);
        self.tidy_returns();
        self.publish(end)
    }

    fn name(&mut self, network: &Network, beacon: &impl Beacon, accusation: &Accusation) -> Result<Filing, Rejection> {
        let (node, offence) = accusation.judge(network, beacon, self)?;
        if self.verdicts.iter().any(|named| (named.node, named.offence) == (node, offence)) {
            return Err(Rejection::Repeated);
        }
        let named = Named { node, offence, position: self.next(), epoch: self.epoch(), record: self.public.count() };
        Arc::make_mut(&mut self.verdicts).push(named);
        Arc::make_mut(&mut self.roster).name(node);
        Ok(self.publish(Event::Named(accusation.clone())))
    }

    pub(super) fn publish(&self, event: Event) -> Filing {
        Some((Volumes::locate(self.public.count()).0, event))
    }

    /// The position of the entry being applied, if it counts.
    pub(super) fn next(&self) -> Position {
        Position(self.position.0 + 1)
    }

    pub(super) fn present(&self, network: &Network, now: Moment) -> Present {
        Present {
            version: Version { position: self.next(), extent: self.extent(), since: None },
            excluded: self.exclusions.changed(),
            records: self.public.count(),
            partitions: self.partitions.len(),
            in_handoff: self.in_handoff(),
            indexed_rows: self
                .partitions()
                .any(|it| it.archived_rows() > 0)
                .then(|| self.partitions().map(|it| it.indexed().rows).sum()),
            widest: self.widest_read(),
            parameters: *network.parameters(),
            rules: self.rules(),
            time_ms: now.time_ms,
            unix_ms: now.unix_ms(),
        }
    }

    fn in_handoff(&self) -> u128 {
        let first = self.partitions.iter().take(u128::BITS as usize).filter(|_| self.has(Feature::SettledHomes));
        first.enumerate().map(|(at, partition)| u128::from(partition.custodies().count() > 1) << at).sum()
    }

    fn file(&mut self, history: History, record: Record) -> Filed {
        let accumulator = match history {
            History::Public(_) => Arc::make_mut(&mut self.public).open(),
            _ => self.history_mut(history).expect("the entry has just changed it"),
        };
        let index = accumulator.count();
        accumulator.push(record.leaf());
        Filed { history, index, record }
    }

    pub(super) fn partition_mut(&mut self, id: PartitionId) -> Result<&mut Partition, Rejection> {
        self.partitions.get_mut(id.0 as usize).map(Arc::make_mut).ok_or(Rejection::UnknownPartition(id))
    }
}
