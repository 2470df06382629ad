//! Summaries: counts over a partition's first batches, which a job reads in place of their rows.
//!
//! Each page of a summary is a derived batch. An update makes a new *generation* page by page, and the last page replaces the old
//! one. A generation's number is never used again, so it says for good which uploads are counted.
//!
//! A count cannot be given zeros in place of one upload. So a summary that may count an erased one is handed to nobody.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Attested, Derivation, Derived, Exclusions, Feature, Kind, Moment, Network, Partition, Position, Ranges, Rejection,
    Roster, Seats, State,
};

/// More than a summary has.
const MOST_PAGES: u32 = 128;
/// A partition of fewer row groups is scanned in a few seconds, and keeps no summary.
const FEWEST_ROW_GROUPS: u64 = 16;
/// Nor does one whose summary would have more counts than this for each row, and so add over a fifth to its handoffs.
const MOST_COUNTS_A_ROW: u64 = 40;

/// What one generation counts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// Its number among the partition's.
    pub generation: u32,
    /// The saved batches: all up to some number, but for those that are lost.
    pub batches: Ranges,
    /// Of their uploads, it leaves out those that are [excluded](Exclusions::excludes) as of this position.
    pub exclusions: Position,
    /// How many of its pages have been made.
    pub pages: usize,
}

impl Summary {
    /// One of its pages.
    pub fn page(&self, page: usize) -> Derived {
        Derived { kind: Kind::Summary, index: self.generation * MOST_PAGES + page as u32 }
    }

    /// The generation and the page that have some number among a partition's batches, if any do.
    pub fn numbered(number: u64) -> Option<(u32, usize)> {
        let Derived { index, .. } = Derived::numbered(number).filter(|batch| batch.kind == Kind::Summary)?;
        Some((index / MOST_PAGES, (index % MOST_PAGES) as usize))
    }

    /// The numbers of the pages that have been made.
    pub fn numbers(&self) -> Ranges {
        (self.page(0).number()..self.page(self.pages).number()).into()
    }
}

/// What the [`Derivation`] of a page says besides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Update {
    /// The generation that it was worked out from, unless that was empty.
    pub from: Option<u32>,
    /// As in a [`Summary`].
    pub exclusions: Position,
}

/// One partition's.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Summaries {
    /// The last generation that has all its pages.
    whole: Option<Summary>,
    /// If that may count an erased upload, the committee that sat at the draw. It alone has both, and may yet subtract the one.
    confined_to: Option<u64>,
    /// The one that is being made, with the one that it is made from.
    draft: Option<(Option<u32>, Summary)>,
    generations: u32,
}

/// The page that a committee may make now.
pub struct SummaryDue<'a> {
    /// What it goes on from, unless that is empty. A first page may always start from empty.
    pub from: Option<&'a Summary>,
    /// The generation whose next page it is. Without one it begins the next, and fixes what that counts.
    pub draft: Option<&'a Summary>,
    /// The number of that next one.
    pub next: u32,
}

impl Network {
    /// Whether a partition of so many rows keeps a summary, if one is in demand.
    pub fn summarises(&self, rows: u64) -> bool {
        let counts = || self.charter().schema.summary_pages().iter().map(|page| page.elements() as u64).sum();
        rows >= FEWEST_ROW_GROUPS * self.parameters().row_group_rows()
            && (1..=rows.saturating_mul(MOST_COUNTS_A_ROW)).contains(&counts())
    }
}

impl Partition {
    /// The summary that jobs may read: a quorum of the sitting committee holds each of its pages.
    pub fn summary(&self, roster: &Roster) -> Option<&Summary> {
        let is_held =
            |it: &&Summary| it.numbers().without(&self.derived_held(self.committee.quorum(), roster)).is_empty();
        self.summaries.whole.as_ref().filter(is_held)
    }

    /// Whether there is none such, but a rescue could make one.
    pub fn may_rescue_summary(&self, roster: &Roster) -> bool {
        self.summary(roster).is_none() && self.summaries.whole.as_ref().is_some_and(|it| self.can_reach(it, roster))
    }

    fn can_reach(&self, summary: &Summary, roster: &Roster) -> bool {
        summary.numbers().without(&self.derived_within_reach(roster)).is_empty()
    }

    /// The generations that anything may yet be read from.
    pub fn summary_generations(&self) -> impl Iterator<Item = u32> {
        let Summaries { whole, draft, .. } = &self.summaries;
        whole.iter().chain(draft.iter().map(|draft| &draft.1)).map(|summary| summary.generation)
    }

    /// Whether the summary goes with the sitting committee, unless that first subtracts what has been erased.
    pub fn has_confined_summary(&self) -> bool {
        self.summaries.confined_to == Some(self.tenure)
    }

    /// Takes a page that is due, as the last of `summary`. Returns the signers.
    pub(crate) fn summarise(
        &mut self,
        network: &Network,
        (at, now): (Position, Moment),
        attested: &Attested<Derivation>,
        summary: Summary,
    ) -> Result<Seats, Rejection> {
        let signers = attested.verify(network, &self.committee, self.committee.quorum())?;
        self.sitting.hold_derived(at, now, &attested.statement.resharing(), signers)?;
        self.summaries.generations = summary.generation + 1;
        if summary.pages < network.charter().schema.summary_pages().len() {
            self.summaries.draft = Some((attested.statement.update.and_then(|update| update.from), summary));
        } else {
            self.summaries = Summaries { whole: Some(summary), confined_to: None, draft: None, ..self.summaries };
        }
        self.drop_spent_pages();
        Ok(signers)
    }

    /// The next is made from empty.
    pub(crate) fn drop_summaries(&mut self, goes: impl Fn(&Summary) -> bool) {
        if self.summaries.whole.take_if(|whole| goes(whole)).is_some() {
            self.summaries.confined_to = None;
        }
        self.summaries.draft.take_if(|draft| goes(&draft.1));
        self.drop_spent_pages();
    }

    /// A page without holders is sent to nobody, and no job reads it.
    fn drop_spent_pages(&mut self) {
        let confined = usize::from(self.summaries.confined_to.is_some());
        let kept = Vec::from_iter(self.summary_generations().skip(confined));
        self.retain_derived(|it| {
            Summary::numbered(it.number()).is_none_or(|(generation, _)| kept.contains(&generation))
        });
    }
}

/// Follows every entry that fixes an erasure.
pub(crate) fn confine(partitions: &mut [Arc<Partition>], exclusions: &Exclusions) {
    for partition in partitions.iter_mut().filter(|it| it.summary_generations().next().is_some()).map(Arc::make_mut) {
        let (erased, tenure) = (exclusions.last_erased(partition.range), partition.tenure);
        let Summaries { whole, confined_to, draft, .. } = &mut partition.summaries;
        if whole.as_ref().is_some_and(|whole| whole.exclusions < erased) {
            confined_to.get_or_insert(tenure);
        }
        draft.take_if(|draft| draft.1.exclusions < erased);
        partition.drop_spent_pages();
    }
}

impl State {
    /// None is due in a handoff, but to subtract what that erases.
    pub fn summary_due<'a>(&self, network: &Network, partition: &'a Partition) -> Option<SummaryDue<'a>> {
        (self.is_in_demand(Kind::Summary) && network.summarises(partition.extent.rows)).then_some(())?;
        let Summaries { whole, draft, generations, .. } = &partition.summaries;
        let from = match partition.custodies().count() {
            _ if partition.has_confined_summary() => whole.as_ref(),
            1 => partition.summary(self.roster()),
            _ => return None,
        };
        // One that has lost a page would replace a sound generation. And adding rows takes longer than a handoff does.
        let is_of_use = |draft: &Summary| {
            let adds_rows = from.is_some_and(|from| from.batches != draft.batches);
            partition.can_reach(draft, self.roster()) && !(adds_rows && partition.has_confined_summary())
        };
        let (from, draft) = match draft.as_ref().filter(|draft| !self.has(Feature::SoundDrafts) || is_of_use(&draft.1))
        {
            Some((None, draft)) => (None, Some(draft)),
            Some((base, draft)) if *base == from.map(|from| from.generation) => (from, Some(draft)),
            _ => (from, None),
        };
        (*generations < u32::MAX / MOST_PAGES).then_some(SummaryDue { from, draft, next: *generations })
    }

    /// Checks that a page is the one that is due, and gives its generation with that page made.
    pub(crate) fn with_page(&self, network: &Network, said: &Derivation, update: Update) -> Result<Summary, Rejection> {
        let partition = self.partition(said.partition)?;
        let due = self.summary_due(network, partition).ok_or(Rejection::Outdated)?;
        let (generation, pages) = due.draft.map_or((due.next, 0), |draft| (draft.generation, draft.pages));
        let summary = Summary { generation, batches: said.sources.clone(), exclusions: update.exclusions, pages };
        let end = said.sources.as_slice().last().map_or(0, |last| last.end).min(partition.extent.batches);
        let is_due = (said.tenure, said.batch) == (partition.tenure, summary.page(pages))
            && (update.from == due.from.map(|from| from.generation) || (update.from, pages) == (None, 0))
            && due.draft.is_none_or(|draft| *draft == summary)
            && said.sources == Ranges::from(0..end).without(&partition.lost)
            && (self.exclusions().last_erased(partition.range)..=self.position()).contains(&update.exclusions);
        is_due.then_some(Summary { pages: pages + 1, ..summary }).ok_or(Rejection::Outdated)
    }
}
