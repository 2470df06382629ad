//! What follows when the log's date jumps. The council's clocks may be wrong, so nothing that lasts may rest on the new date alone.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_query::Days;

use super::State;
use crate::outset::{Outset, Spell};
use crate::{Feature, Job, JobId, Moment, Position, Rules};

impl State {
    /// Says of a version's batches, by their positions, whether they were saved on one of some days. That never changes.
    pub fn saved_on(&self, days: Days, version: Position) -> impl Fn(Position) -> bool {
        self.saved_on_after(self.spells_at_outset(version).into_iter().find(|it| it.is_likely), days, version)
    }

    /// Whether a version may have other batches on some days than it should. The clocks have since been put right, or the
    /// blocks leave it open whether they were wrong.
    pub fn doubts_days(&self, days: Days, version: Position) -> bool {
        let (present, given) = (self.next(), self.saved_on(days, version));
        let starts = Vec::from_iter(self.changes_of_day(version).into_iter().take_while(|&at| at <= version));
        let differs = |spell| {
            let other = self.saved_on_after(spell, days, present);
            starts.iter().any(|&at| given(at) != other(at))
        };
        let mut spells = self.spells_at_outset(present);
        match spells.iter().position(|it| it.is_likely) {
            Some(believed) => differs(Some(spells.swap_remove(believed))),
            None => differs(None) || spells.into_iter().map(Some).any(differs),
        }
    }

    fn saved_on_after(&self, spell: Option<Spell>, days: Days, version: Position) -> impl Fn(Position) -> bool {
        let dating = &self.extension.third.dating;
        let corrections = dating.corrections(version);
        let redated = if self.rules_at(version).has(Feature::Dating) { &self.extension.third.redated[..] } else { &[] };
        let first_switch = self.first_switch().unwrap_or_default();
        move |batch| {
            let noted = self.jobs.intake().day(batch);
            let is_vindicated = spell.as_ref().is_some_and(|spell| spell.vindicates(noted));
            let redated = redated.iter().find(|(positions, _)| positions.contains(&batch) && !is_vindicated);
            let day = redated.map_or(noted, |&(_, day)| day);
            let correction = corrections.iter().find(|it| it.positions().contains(&batch));
            let day = correction.map_or(day, |it| dating.true_day(it, batch, day));
            // The first release's batches have the date of the switch from it.
            let day = spell.as_ref().map_or(day, |spell| spell.true_day(batch.max(first_switch), day));
            (days.first..days.end).contains(&day)
        }
    }

    /// Every position of a version that may have another day than the one before it.
    pub(super) fn changes_of_day(&self, version: Position) -> BTreeSet<Position> {
        let noted = self.jobs.intake().runs(version).into_iter().map(|(first, _)| first);
        let redated = self.extension.third.redated.iter().flat_map(|(positions, _)| [positions.start, positions.end]);
        let switches = self.extension.ended.iter().map(|&(_, at)| at);
        noted.chain(redated).chain(switches).chain(self.extension.third.dating.changes()).collect()
    }

    /// The position of the switch from rules 1.
    pub(super) fn first_switch(&self) -> Option<Position> {
        self.extension.ended.first().filter(|(rules, _)| *rules == Rules::FIRST).map(|&(_, at)| at)
    }

    /// The wrong clocks under which the log may have begun to note jumps, as far as a version knows.
    fn spells_at_outset(&self, version: Position) -> Vec<Spell> {
        if !self.rules_at(version).has(Feature::WrongOutset) {
            return Vec::new();
        }
        let dating = &self.extension.third.dating;
        let switch = self.extension.ended.iter().rfind(|(rules, _)| !rules.has(Feature::Dating)).map(|&(_, at)| at);
        let outset = Outset {
            start: switch.unwrap_or_default(),
            dates_first_release: switch.is_some() && switch == self.first_switch(),
            ahead_ms: dating.first_ahead_ms(),
            runs: self.jobs.intake().runs(version),
            shifts: dating.shifts(version),
            joins_steps: self.rules_at(version).has(Feature::SteppedClocks),
        };
        outset.spells()
    }

    /// Whether the answer at a position may have read other trips than those of its days. Under rules 2 a node could give the
    /// first release's batches any day up to that of the switch, and nothing records which.
    pub fn may_have_misdated(&self, days: Days, answered: Position) -> bool {
        let Some(switch) = self.first_switch() else { return false };
        let day = self.jobs.intake().day(Position(switch.0 - 1));
        let takes_all_or_none = days.first == 0 && day < days.end || day < days.first;
        let rules = self.rules_at(answered);
        rules.has(Feature::DailyIntake) && !rules.has(Feature::Dating) && !takes_all_or_none
    }

    /// When the last common edition was made, in Unix time. Earlier rules kept only the log's clock.
    pub fn last_edition_date_ms(&self, now: Moment) -> Option<u64> {
        let by_the_clock = Moment { time_ms: self.jobs.last_edition_ms()?, ..now }.unix_ms();
        Some(self.extension.third.dating.edition_ms(self.next()).unwrap_or(by_the_clock))
    }

    /// The next job that the log should refuse.
    pub fn to_abort(&self, now: Moment) -> Option<JobId> {
        self.jobs.to_abort(now, |job| self.spares(job, now))
    }

    /// Whether a job goes on whatever its deadline. That of an admitted job is put off when a block that jumps ends.
    pub(super) fn spares(&self, job: &Job, now: Moment) -> bool {
        let is_in_doubt = match job.stage.version() {
            None => self.believed(now).is_none(),
            Some(_) => self.extension.third.dating.skipped_ms(now) > 0,
        };
        is_in_doubt && job.stopped().is_none()
    }

    /// The moment, if a month-long wait may end by it.
    pub(super) fn believed(&self, now: Moment) -> Option<Moment> {
        (!self.extension.third.dating.doubts(now)).then_some(now)
    }

    /// Ends a block, once that has taken its last position. Month-long waits get back the time that never passed,
    /// and admitted jobs all that was skipped.
    pub(super) fn note_date(&mut self, now: Moment) {
        if !self.has(Feature::Dating) {
            return;
        }
        let skipped_ms = self.extension.third.dating.skipped_ms(now);
        if skipped_ms > 0 {
            Arc::make_mut(&mut self.jobs).prolong_runs(skipped_ms, now);
        }
        if let Some(time_ms) = self.jobs.last_edition_ms() {
            self.extension.third.dating.note_edition(now, self.position, time_ms);
        }
        let next = self.next();
        let unreal_ms = self.extension.third.dating.note(now, next);
        if unreal_ms > 0 {
            let later = |began_ms: u64| began_ms.saturating_add(unreal_ms).min(now.time_ms);
            Arc::make_mut(&mut self.exclusions).move_wait(later);
            Arc::make_mut(&mut self.jobs).move_holds(later);
            self.extension.postponed.values_mut().for_each(|first_ms| *first_ms = later(*first_ms));
        }
    }
}
