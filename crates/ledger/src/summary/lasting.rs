//! The generations that count only archived batches. Making one again would mean reading the whole archive, so no loss of an indexed
//! batch costs it, and a Release demands it. No batch stands on it, so its own loss gives up no trips.
//!
//! A new one may have only t+1 honest holders. It is the *successor* until the whole committee holds it, or it has been through a
//! Release, and only then replaces the *confirmed* one.

use super::{Fourth, Summary};
use crate::archive::Table;
use crate::{Custody, Moment, Partition, Ranges, Roster, Seats};

/// A Release stops waiting for the summary once so many committees have been drawn in vain, and the last has had so long to get it.
const MOST_REDRAWS: u32 = 3;
const LAST_WAIT_MS: u64 = 600_000;

impl Partition {
    /// A lasting generation counts no batch from this one on. Those before it can be restored if their shares are lost.
    pub fn lasting_end(&self) -> u64 {
        self.archive().settled().map_or(0, Table::end).max(self.boundary().batches())
    }

    /// Whether it has begun to archive, and no generation can last yet. One that could have drivers' totals, and has none, is then made again.
    pub fn is_before_first_object(&self) -> bool {
        self.archive().has_begun() && self.lasting_end() == 0
    }

    /// The generation that retirements go by.
    pub fn confirmed_summary(&self) -> Option<&Summary> {
        self.summaries.fourth.confirmed.as_ref()
    }

    /// The lasting generations, the later first.
    pub fn lasting_summaries(&self) -> impl Iterator<Item = &Summary> {
        self.summaries.fourth.successor.iter().chain(self.confirmed_summary())
    }

    /// The later of those that a quorum of the sitting committee holds.
    pub fn lasting_summary(&self, roster: &Roster) -> Option<&Summary> {
        self.lasting_summaries().find(|&lasting| self.held_summaries(roster).any(|held| held == lasting))
    }

    /// Whether the summary lets the batches below `end` be retired: the confirmed generation counts them. So it does while it
    /// is being made again from the archive, which would else stop the intake for weeks.
    pub fn is_counted(&self, end: u64) -> bool {
        let counts = |summary: &Summary, end| Ranges::from(summary.end().min(end)..end).without(&self.lost).is_empty();
        let is_being_remade = !self.archived_batches().is_empty()
            && !self.summaries.whole().any(|it| counts(it, self.boundary().batches()));
        is_being_remade || self.confirmed_summary().is_some_and(|it| counts(it, end))
    }

    /// Whether it has settled objects that cannot be retired until another generation has been made.
    pub fn retirement_awaits_summary(&self) -> bool {
        let end = self.lasting_end();
        end > self.boundary().batches() && !self.is_counted(end) && self.lasting_summaries().all(|it| it.end() < end)
    }

    /// Whether some batches include a page of the confirmed generation. Its holders are passed over only as a saved batch's are.
    pub fn has_confirmed_page(&self, batches: &Ranges) -> bool {
        self.confirmed_summary().is_some_and(|confirmed| confirmed.numbers().meets(batches))
    }

    /// Makes a whole generation the successor, if it may be.
    pub(super) fn nominate(&mut self, summary: Summary) {
        if self.may_succeed(&summary) {
            self.summaries.fourth.successor = Some(summary);
        }
    }

    fn may_succeed(&self, summary: &Summary) -> bool {
        summary.end() <= self.lasting_end()
            && self.lasting_summaries().all(|it| it.generation < summary.generation)
            && self.confirmed_summary().is_none_or(|it| it.end() <= summary.end())
    }

    fn confirm_successor(&mut self) {
        let Fourth { confirmed, successor, .. } = &mut self.summaries.fourth;
        *confirmed = successor.take();
        self.drop_spent_pages();
    }

    fn is_successor_held_by(&self, among: Seats, needed: usize) -> bool {
        self.summaries.fourth.successor.as_ref().is_some_and(|it| self.has_pages(&it.numbers(), among, needed))
    }

    fn is_successor_held_by_all(&self, roster: &Roster) -> bool {
        let seats = self.committee.n();
        self.summaries.fourth.successor.is_some()
            && self.is_successor_held_by(roster.serving(&self.committee), seats - Self::spare_seats(seats))
    }

    /// Whether [tending](Self::tend_summaries) would change anything.
    pub(crate) fn must_tend_summaries(&self, roster: &Roster) -> bool {
        self.summaries.working.as_ref().is_some_and(|working| self.may_succeed(working))
            || self.lasting_summaries().any(|it| it.end() > self.lasting_end())
            || self.is_successor_held_by_all(roster)
    }

    /// Follows any entry. The archive may have overtaken the working generation, or have lost its first table.
    pub(crate) fn tend_summaries(&mut self, roster: &Roster) {
        let end = self.lasting_end();
        let Fourth { confirmed, successor, .. } = &mut self.summaries.fourth;
        for lasting in [confirmed, successor] {
            lasting.take_if(|lasting| lasting.end() > end);
        }
        self.summaries.working.clone().into_iter().for_each(|working| self.nominate(working));
        if self.is_successor_held_by_all(roster) {
            self.confirm_successor();
        }
        self.drop_spent_pages();
    }

    /// Whether some sitting members hold enough of the summary for an old committee to erase its own. Once anything is retired, that is
    /// the successor, or each confirmed page that the old one could send. Those who are said to hold it may be unable to, and no handoff
    /// waits for ever for what can be made again.
    pub(crate) fn outlasts(&self, old: &Custody, signers: Seats, roster: &Roster, now: Moment) -> bool {
        if self.succession.redraws >= MOST_REDRAWS
            && now.time_ms.saturating_sub(self.succession.advanced_ms) >= LAST_WAIT_MS
        {
            return true;
        }
        let Some(confirmed) = self.confirmed_summary().filter(|_| self.boundary().batches() > 0) else { return true };
        let (pages, serving) = (confirmed.numbers(), signers.among(roster.serving(&self.committee)));
        let beyond_rescue = pages.without(&old.derived_held(old.committee.t() + 1, roster));
        self.is_successor_held_by(serving, self.committee.quorum())
            || self.has_pages(&pages.without(&beyond_rescue), serving, self.committee.quorum())
    }

    /// Follows a Release, whose signers have read back the lasting pages that they are taken to hold. A generation of which a page went
    /// with the old store is forgotten.
    pub(crate) fn release_summaries(&mut self, signers: Seats) {
        if self.is_successor_held_by(signers, self.committee.quorum()) {
            self.confirm_successor();
        }
        let is_held = |page| self.custodies().any(|it| it.holders_of(page).count() > it.committee.t());
        let gone = Vec::from_iter(self.summaries.whole().filter(|it| !it.numbers().iter().all(is_held)).cloned());
        self.drop_summaries(|summary| gone.contains(summary));
    }
}
