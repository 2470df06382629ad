//! What the next generation of a summary counts, and which it is made from. All members work that out alike, from the state.

use std::collections::BTreeMap;
use std::ops::Range;

use ledgerline_ledger::{Boundary, Exclusions, Partition, Position, Ranges, Span, State, Summary, SummaryDue};
use ledgerline_query::{Rate, Schema};

use super::archived::Sought;
use super::{Index, Saved, Seat};

/// In the making of a summary, a run costs about as much as so many rows.
const ROWS_OF_A_RUN: usize = 20;
/// An update adds no further row group once it has the cost of so many, which bounds what waits in memory for one page.
const MOST_ADDED: usize = 4;
/// Likewise for what it subtracts.
const MOST_SUBTRACTED: usize = 8;

/// The page of a summary that is to be made next.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize)]
pub struct NextPage {
    /// The generation that it goes on from, unless that is empty.
    pub from: Option<Summary>,
    /// Its own, with the pages before it.
    pub to: Summary,
    /// The saved batches that are read from packs.
    pub packed: Ranges,
    /// Those before this are read from the archive.
    pub boundary: Boundary,
    /// Whether it goes on with the pages about drivers' rates, if there is room for their totals.
    pub has_totals: bool,
}

impl NextPage {
    fn new((partition, schema): (&Partition, &Schema), from: Option<&Summary>, to: Summary) -> Self {
        let has_totals = from.map_or(partition.archive().has_begun(), |from| from.has_totals(schema))
            && Rate::Net.can_be_stored(schema);
        Self {
            from: from.cloned(),
            to,
            packed: partition.packed_for(0),
            boundary: partition.boundary().clone(),
            has_totals,
        }
    }

    /// What it goes on from, which is nothing if that generation is from before there was such a page.
    pub fn source(&self) -> Summary {
        let empty = || Summary { generation: 0, batches: Ranges::default(), exclusions: Position(0), pages: 0 };
        self.from.clone().filter(|from| self.has_totals || self.to.pages < from.pages).unwrap_or_else(empty)
    }

    /// The retired uploads that it may have to decrypt, in a partition with some range of drivers.
    pub fn sought(&self, exclusions: &Exclusions, range: Span) -> Sought {
        let from = self.source();
        Sought::differing(exclusions, range, [&from, &self.to].map(|it| (&it.batches, it.exclusions)), &self.boundary)
    }
}

fn cost(saved: &Saved) -> usize {
    saved.rows() + ROWS_OF_A_RUN * saved.runs.len()
}

struct Planner<'a> {
    index: &'a Index,
    partition: &'a Partition,
    exclusions: &'a Exclusions,
    group_rows: usize,
    generation: u32,
    schema: &'a Schema,
}

impl Planner<'_> {
    fn page(&self, from: Option<&Summary>, end: u64, exclusions: Position) -> NextPage {
        let batches = Ranges::from(0..end).without(&self.partition.lost);
        let to = Summary { generation: self.generation, batches, exclusions, pages: 0 };
        NextPage::new((self.partition, self.schema), from, to)
    }

    fn kept(&self, batches: Range<u64>) -> Ranges {
        Ranges::from(batches.start.min(batches.end)..batches.end).without(&self.partition.lost)
    }

    /// `None` if any of them is retired.
    fn cost_of(&self, batches: Range<u64>) -> Option<usize> {
        self.kept(batches).iter().map(|number| self.index.get(number).map(cost)).sum()
    }

    /// Follows the exclusions that have taken effect since a generation, or else gives it the pages that it lacks, or else adds rows.
    fn update(&self, from: Option<&Summary>) -> Option<NextPage> {
        let pages = self.schema.summary_pages().len();
        let completion = || from.filter(|it| it.pages < pages).map(|it| self.page(from, it.end(), it.exclusions));
        from.and_then(|from| self.subtraction(from)).or_else(completion).or_else(|| self.addition(from))
    }

    fn subtraction(&self, from: &Summary) -> Option<NextPage> {
        // Only the key table's directory knows how many retired rows a driver has.
        let retired = if self.partition.boundary().batches() > 0 { self.group_rows / 2 } else { 0 };
        let mut costs = BTreeMap::<Position, usize>::new();
        for (driver, effective) in self.exclusions.since(from.exclusions, self.partition.range) {
            *costs.entry(effective).or_default() +=
                retired + self.index.rows_of(&driver) + ROWS_OF_A_RUN * self.index.uploads_of(&driver).len();
        }
        let mut total = 0;
        let has_room = |(_, cost): &(Position, usize)| {
            let has_room = total < MOST_SUBTRACTED * self.group_rows;
            total += cost;
            has_room
        };
        let (last, _) = costs.into_iter().take_while(has_room).last()?;
        Some(self.page(Some(from), from.end(), last))
    }

    /// As of its last batch, it leaves out the uploads that wait to replace withdrawn ones, as every version then does.
    fn addition(&self, from: Option<&Summary>) -> Option<NextPage> {
        let (start, before) = from.map_or((0, Position(0)), |from| (from.end(), from.exclusions));
        let (last, saved) = self.last_retired(start).or_else(|| self.last_indexed(start))?;
        let effective = self.exclusions.since(before, self.partition.range).map(|it| it.1);
        Some(self.page(from, last + 1, effective.fold(before.max(saved), Position::max)))
    }

    /// The last batch that one update adds, if it begins with retired ones, and a position by which that was saved. It goes by their mean size.
    fn last_retired(&self, start: u64) -> Option<(u64, Position)> {
        let boundary = self.partition.boundary();
        let rows = u128::from(boundary.batches()) * (MOST_ADDED * self.group_rows / 2) as u128;
        let most = usize::try_from(rows / u128::from(boundary.extent.rows.max(1))).unwrap_or(usize::MAX);
        Some((self.kept(start..boundary.batches()).iter().take(most.max(1)).last()?, boundary.position))
    }

    /// The same in the window. It takes whole row groups, so that more uploads seldom change it, and stops where the archive ends.
    fn last_indexed(&self, start: u64) -> Option<(u64, Position)> {
        let stop = self.kept(start..self.partition.lasting_end()).as_slice().last().map(|last| last.end - 1);
        let (mut last, mut rows, mut total) = (None, 0, 0);
        for saved in self.kept(start..self.partition.extent.batches).iter().map_while(|number| self.index.get(number)) {
            (rows, total) = (rows + saved.rows(), total + cost(saved));
            if rows >= self.group_rows || Some(saved.number) == stop {
                (last, rows) = (Some((saved.number, saved.position)), 0);
                if total >= MOST_ADDED * self.group_rows || Some(saved.number) == stop {
                    break;
                }
            }
        }
        last
    }

    /// The next lasting generation, where the working one has passed the archive's end. As a rule it is that one less its last rows.
    fn lasting_update(&self, working: &Summary, lasting: Option<&Summary>) -> Option<NextPage> {
        let end = self.partition.lasting_end();
        // The archive has just caught up with it, but the log lets no generation succeed a later one. So it is copied.
        let is_too_old = lasting.is_some_and(|it| it.generation > working.generation && it.end() < working.end())
            && self.kept(working.end()..end).is_empty();
        (end > 0 && (working.end() > end || is_too_old)).then_some(())?;
        // One from empty would never succeed a confirmed one.
        let can_add = lasting.is_some() || self.partition.confirmed_summary().is_none();
        let to_add = self.cost_of(lasting.map_or(0, Summary::end)..end).filter(|_| can_add);
        let to_subtract = self.cost_of(end..working.end())?;
        match to_add {
            Some(0) if self.kept(lasting.map_or(0, Summary::end)..end).is_empty() => self.subtraction(lasting?),
            Some(to_add) if to_subtract > to_add.min(MOST_SUBTRACTED * self.group_rows) => self.update(lasting),
            _ => Some(self.page(Some(working), end, working.exclusions)),
        }
    }
}

impl Seat {
    /// An update begins for a new row group, for an exclusion, or for a new object. The working and the lasting generation take turns.
    pub fn next_page(&self, state: &State, partition: &Partition) -> Option<NextPage> {
        let SummaryDue { from, draft, next: generation } = state.summary_due(self.node.network(), partition)?;
        if let Some(draft) = draft {
            return Some(NextPage::new((partition, self.format.schema()), from, draft.clone()));
        }
        let (index, group_rows) = (&*self.index.borrow(), self.node.network().parameters().row_group_rows() as usize);
        let schema = self.format.schema();
        let planner = Planner { index, partition, exclusions: state.exclusions(), group_rows, generation, schema };
        // Drivers' totals must count every row, and there are too many for one update.
        let may_gain_totals = partition.is_before_first_object() && self.has_room_for_totals(index);
        let from = from.filter(|from| from.has_totals(schema) || !may_gain_totals);
        let lasting = partition.lasting_summary(state.roster());
        let mut updates = [planner.update(from), from.and_then(|working| planner.lasting_update(working, lasting))];
        if lasting.map(|it| it.generation) < from.map(|it| it.generation) {
            updates.reverse();
        }
        updates.into_iter().flatten().next()
    }

    /// Whether a generation could have the totals of all the drivers in the window. They only get more.
    fn has_room_for_totals(&self, index: &Index) -> bool {
        let (schema, drivers_a_page) = (self.format.schema(), self.node.network().parameters().drivers_a_page());
        let pages = schema.first_totals_page() + index.driver_count().div_ceil(drivers_a_page);
        Rate::Net.can_be_stored(schema) && pages <= Summary::MOST_PAGES
    }
}
