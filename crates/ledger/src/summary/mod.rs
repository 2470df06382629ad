//! Summaries: counts over a partition's first batches, which a job reads in place of their rows.
//!
//! Each page of a summary is a derived batch. An [update](updating) makes a new *generation* page by page, from any earlier one.
//! A generation's number is never used again, so it says for good which uploads are counted.
//!
//! The *working* generation follows the intake. A partition that archives also has a [lasting] one. A count cannot be given zeros in
//! place of one upload, so [erasure] waits until they have been updated.

mod erasure;
mod lasting;
mod updating;

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_query::{PageKind, Rate, Schema, SummaryPage};

pub(crate) use self::erasure::confine;
pub use self::updating::SummaryDue;
use crate::{
    Boundary, Derived, Exclusions, Feature, Kind, Network, Parameters, Partition, Position, Ranges, Roster, Seats,
};

const MOST_PAGES: u32 = Summary::MOST_PAGES as u32;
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
    /// No generation has more.
    pub const MOST_PAGES: usize = 128;

    /// Whether it goes on with the pages about drivers' rates.
    pub fn has_totals(&self, schema: &Schema) -> bool {
        self.pages > schema.summary_pages().len()
    }

    /// One of its pages.
    pub fn page(&self, page: usize) -> Derived {
        Derived { kind: Kind::Summary, index: self.generation * MOST_PAGES + page as u32 }
    }

    /// The generation and the page that have some number among a partition's batches, if any do.
    pub fn numbered(number: u64) -> Option<(u32, usize)> {
        let Derived { index, .. } = Derived::numbered(number).filter(|batch| batch.kind == Kind::Summary)?;
        Some((index / MOST_PAGES, (index % MOST_PAGES) as usize))
    }

    /// It counts all the batches below this, but for those that are lost.
    pub fn end(&self) -> u64 {
        self.batches.as_slice().last().map_or(0, |last| last.end)
    }

    /// Whether it counts a driver's upload, given its batch and the position that saved it.
    pub fn counts(&self, exclusions: &Exclusions, batch: u64, saved: Position, driver: &PublicKey) -> bool {
        self.batches.contains(batch) && !exclusions.excludes(self.exclusions, driver, saved)
    }

    /// The numbers of the pages that have been made.
    pub fn numbers(&self) -> Ranges {
        (self.page(0).number()..self.page(self.pages).number()).into()
    }
}

/// What the [`Derivation`] of a page says besides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Update {
    /// The generation that it was worked out from, unless that was empty.
    pub from: Option<u32>,
    /// As in a [`Summary`].
    pub exclusions: Position,
    /// Whether another page follows, though it has all that every generation does. The log does not know how many drivers there are.
    pub goes_on: bool,
}

/// The last field came with rules 4, and is the second bit of the first one's tag.
impl BorshSerialize for Update {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (u8::from(self.from.is_some()) | u8::from(self.goes_on) << 1).serialize(writer)?;
        self.from.iter().try_for_each(|from| from.serialize(writer))?;
        self.exclusions.serialize(writer)
    }
}

impl BorshDeserialize for Update {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let tag = Some(u8::deserialize_reader(reader)?).filter(|&tag| tag < 4).ok_or(io::ErrorKind::InvalidData)?;
        let from = (tag & 1 == 1).then(|| u32::deserialize_reader(reader)).transpose()?;
        Ok(Self { from, exclusions: Position::deserialize_reader(reader)?, goes_on: tag > 1 })
    }
}

/// One partition's.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Summaries {
    working: Option<Summary>,
    /// Under rules 2 and 3, if that may count an erased upload: the committee that sat at the draw, and may yet subtract it.
    confined_to: Option<u64>,
    /// The one that is being made, with the one that it is made from.
    draft: Option<(Option<u32>, Summary)>,
    generations: u32,
    #[borsh(skip)]
    pub fourth: Fourth,
}

/// What came with rules 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fourth {
    /// The lasting generation that retirements and Releases go by.
    confirmed: Option<Summary>,
    /// A later one, which takes its place once it is held as widely.
    successor: Option<Summary>,
    /// When a draw first put off an erasure, since the last generation was made.
    put_off_ms: Option<u64>,
    /// The same for the first that a lasting one has yet to subtract.
    arrears: Option<erasure::Arrears>,
}

impl Summaries {
    /// Until its first page, all of it has its default.
    pub fn has_begun(&self) -> bool {
        self.generations > 0
    }

    /// Those that have all their pages, the hardest to make again first. One may come twice.
    fn whole(&self) -> impl Iterator<Item = &Summary> {
        [&self.fourth.confirmed, &self.working, &self.fourth.successor].into_iter().flatten()
    }
}

impl Parameters {
    /// How many drivers have their totals in one page. It is fewer only in toy partitions, which then have several pages too.
    pub fn drivers_a_page(&self) -> usize {
        (self.row_group_rows().pow(2) as usize / 64).clamp(8, 2048)
    }
}

impl Network {
    /// The pages that every generation has.
    pub fn summary_pages(&self) -> Vec<SummaryPage> {
        let mut pages = self.charter().schema.summary_pages();
        pages.retain(|page| page.kind != PageKind::Drivers || self.rules.has(Feature::StandingSummaries));
        pages
    }

    /// Whether a partition of so many rows keeps a summary, though it archives none.
    pub fn summarises(&self, rows: u64) -> bool {
        let counts = || self.summary_pages().iter().map(|page| page.elements() as u64).sum();
        rows >= FEWEST_ROW_GROUPS * self.parameters().row_group_rows()
            && (1..=rows.saturating_mul(MOST_COUNTS_A_ROW)).contains(&counts())
    }
}

impl Partition {
    /// The generation that jobs read: of those that a quorum of the sitting committee holds, the one that counts most.
    pub fn summary(&self, roster: &Roster) -> Option<&Summary> {
        self.held_summaries(roster).max_by_key(|it| (it.end(), it.generation))
    }

    /// The same for a job that reads only the pages about trips, and so need not wait for the others. It is cut down to those.
    pub fn summary_of_trips(&self, schema: &Schema, roster: &Roster) -> Option<Summary> {
        let (pages, serving) = (schema.summary_pages().len(), roster.serving(&self.committee));
        let first_pages = self.summaries.whole().map(|it| Summary { pages: pages.min(it.pages), ..it.clone() });
        let held = first_pages.filter(|it| self.has_pages(&it.numbers(), serving, self.committee.quorum()));
        held.max_by_key(|it| (it.end(), it.generation))
    }

    /// Whether a generation gives a version's drivers their totals, so that of the rows before a boundary only a few drivers' are read.
    pub fn has_totals_for(
        &self,
        schema: &Schema,
        summary: &Summary,
        (version, boundary): (Position, &Boundary),
    ) -> bool {
        let uncounted = Ranges::from(0..boundary.batches()).without(&self.lost).without(&summary.batches);
        summary.has_totals(schema) && version >= boundary.position && uncounted.is_empty()
    }

    /// No generation counts any batch from this one on, whoever holds it.
    pub fn summarised_end(&self) -> u64 {
        self.summaries.whole().map(Summary::end).max().unwrap_or(0)
    }

    /// The batches that some generation counts, and that the sitting committee has yet to be given. Only a rescue leaves it so.
    pub fn awaited_bulk(&self) -> Ranges {
        self.unshared().below(self.summarised_end())
    }

    /// Whether a scan would have to wait for a rescue, though a job that reads the summary need not.
    pub fn holds_up_scans(&self, roster: &Roster) -> bool {
        !self.awaited_bulk().is_empty() || roster.serving(&self.committee).count() < self.committee.quorum()
    }

    fn held_summaries(&self, roster: &Roster) -> impl Iterator<Item = &Summary> {
        let serving = roster.serving(&self.committee);
        self.summaries.whole().filter(move |it| self.has_pages(&it.numbers(), serving, self.committee.quorum()))
    }

    /// Whether each of some pages is held by so many of some sitting members.
    fn has_pages(&self, pages: &Ranges, among: Seats, needed: usize) -> bool {
        pages.iter().all(|page| self.holders_of(page).among(among).count() >= needed)
    }

    /// The generation that jobs will read once all that can be has been handed over.
    pub fn summary_within_reach(&self, roster: &Roster) -> Option<&Summary> {
        self.summaries.whole().filter(|it| self.can_reach(it, roster)).max_by_key(|it| (it.end(), it.generation))
    }

    /// Whether jobs have none to read, but a rescue could give them one.
    pub fn may_rescue_summary(&self, roster: &Roster) -> bool {
        self.summary(roster).is_none() && self.summary_within_reach(roster).is_some()
    }

    fn can_reach(&self, summary: &Summary, roster: &Roster) -> bool {
        summary.numbers().without(&self.derived_within_reach(roster)).is_empty()
    }

    /// The generations that anything may yet be read from.
    pub fn summary_generations(&self) -> impl Iterator<Item = u32> {
        let draft = self.summaries.draft.iter().map(|draft| &draft.1);
        self.summaries.whole().chain(draft).map(|summary| summary.generation)
    }

    /// The derived batches that do not wait for the saved ones, in the order in which they travel. Each set is of one kind.
    pub fn ahead(&self) -> impl Iterator<Item = Ranges> {
        let tables = self.archive().tables().map(|table| Ranges::from_iter([table.number()]));
        let figures =
            Rate::ALL.map(|rate| Derived::figures(rate, 0).number()..Derived::figures(rate, u32::MAX).number());
        tables.chain(self.summaries.whole().map(Summary::numbers)).chain(figures.map(Ranges::from))
    }

    pub(crate) fn drop_summaries(&mut self, goes: impl Fn(&Summary) -> bool) {
        let Summaries { working, confined_to, draft, fourth: Fourth { confirmed, successor, put_off_ms, .. }, .. } =
            &mut self.summaries;
        if working.take_if(|working| goes(working)).is_some() {
            (*confined_to, *put_off_ms) = (None, None);
        }
        for lasting in [confirmed, successor] {
            lasting.take_if(|lasting| goes(lasting));
        }
        draft.take_if(|draft| goes(&draft.1));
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
