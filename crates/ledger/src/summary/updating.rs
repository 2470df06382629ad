//! Which page of a summary the log takes next, and what its last page does.

use super::{MOST_PAGES, Summaries, Summary, Update};
use crate::{
    Attested, Derivation, Feature, Moment, Network, Partition, Position, Ranges, Rejection, Roster, Rules, Seats,
};

/// The page that a committee may make now.
pub struct SummaryDue<'a> {
    /// What it goes on from, unless that is empty. A first page may start from any generation that a quorum holds, or from empty.
    pub from: Option<&'a Summary>,
    /// The generation whose next page it is. Without one it begins the next, and fixes what that counts.
    pub draft: Option<&'a Summary>,
    /// The number of that next one.
    pub next: u32,
}

impl Partition {
    /// Takes a page that is due, as the last of `summary`. Returns the signers.
    pub(crate) fn summarise(
        &mut self,
        (network, roster): (&Network, &Roster),
        (at, now): (Position, Moment),
        attested: &Attested<Derivation>,
        summary: Summary,
    ) -> Result<Seats, Rejection> {
        let signers = attested.verify(network, &self.committee, self.committee.quorum())?;
        self.sitting.hold_derived(network.rules, at, now, &attested.statement.resharing(), signers)?;
        self.summaries.generations = summary.generation + 1;
        let update = attested.statement.update;
        if summary.pages < network.summary_pages().len() || update.is_some_and(|it| it.goes_on) {
            self.summaries.draft = Some((update.and_then(|update| update.from), summary));
        } else {
            self.adopt(network.rules, roster, summary);
        }
        self.drop_spent_pages();
        Ok(signers)
    }

    /// A whole generation is the next working one, unless it is behind that for the archive's sake. No update can go on from
    /// one that no quorum holds, so that is ahead of none.
    fn adopt(&mut self, rules: Rules, roster: &Roster, summary: Summary) {
        let is_of_use =
            |working| !rules.has(Feature::RemadeSummaries) || self.held_summaries(roster).any(|it| it == working);
        let is_ahead = |working| summary.end() < Summary::end(working) && is_of_use(working);
        let is_only_lasting =
            summary.end() <= self.lasting_end() && self.summaries.working.as_ref().is_some_and(is_ahead);
        let Summaries { working, confined_to, draft, fourth, .. } = &mut self.summaries;
        (*confined_to, *draft, fourth.put_off_ms) = (None, None, None);
        if is_only_lasting { self.nominate(summary) } else { *working = Some(summary) }
    }

    /// None is due in a handoff, so the next committee is sent one that stays.
    pub(crate) fn page_due(&self, rules: Rules, roster: &Roster) -> Option<SummaryDue<'_>> {
        let Summaries { working, draft, generations, .. } = &self.summaries;
        let from = match self.custodies().count() {
            _ if self.has_confined_summary() => working.as_ref(),
            1 => self.summary(roster),
            _ => return None,
        };
        // One that has lost a page would replace a sound generation. And adding rows takes longer than a handoff does.
        let is_of_use = |draft: &Summary| {
            let adds_rows = from.is_some_and(|from| from.batches != draft.batches);
            self.can_reach(draft, roster) && !(adds_rows && self.has_confined_summary())
        };
        let base = |number| from.into_iter().chain(self.held_summaries(roster)).find(|it| it.generation == number);
        let (from, draft) = match draft.as_ref().filter(|draft| !rules.has(Feature::SoundDrafts) || is_of_use(&draft.1))
        {
            Some((None, draft)) => (None, Some(draft)),
            Some((Some(number), draft)) if base(*number).is_some() => (base(*number), Some(draft)),
            _ => (from, None),
        };
        (*generations < u32::MAX / MOST_PAGES).then_some(SummaryDue { from, draft, next: *generations })
    }

    /// Checks that a page is the one that is due, and gives its generation with that page made.
    pub(crate) fn with_page(
        &self,
        due: SummaryDue,
        roster: &Roster,
        said: &Derivation,
        update: Update,
    ) -> Result<Summary, Rejection> {
        let (generation, pages) = due.draft.map_or((due.next, 0), |draft| (draft.generation, draft.pages));
        let summary = Summary { generation, batches: said.sources.clone(), exclusions: update.exclusions, pages };
        let is_held = |number| self.held_summaries(roster).any(|it| it.generation == number);
        let is_due = (said.tenure, said.batch) == (self.tenure, summary.page(pages))
            && (update.from == due.from.map(|from| from.generation) || (pages == 0 && update.from.is_none_or(is_held)))
            && (!update.goes_on || self.archive().has_begun() && pages + 1 < Summary::MOST_PAGES)
            && due.draft.is_none_or(|draft| *draft == summary)
            && said.sources == Ranges::from(0..summary.end().min(self.extent.batches)).without(&self.lost);
        is_due.then_some(Summary { pages: pages + 1, ..summary }).ok_or(Rejection::Outdated)
    }
}
