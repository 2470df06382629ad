//! A seat's derived batches: which rows each stands for, and whether there is room for more.

use ledgerline_ledger::{Derived, Kind, Load, Partition, Position, Ranges, Seats, Summary};
use ledgerline_query::{ColumnSet, PackFormat};
use ledgerline_sharing::Digest;
use ledgerline_store::BatchId;

use super::{Index, Saved, Seat};

/// Room for the largest derived batch, above that at which a node refuses uploads and steps aside.
const RESERVE: u64 = 48 << 20;

/// A page of a summary without a sharing. It has no runs.
fn page(batch: Derived) -> Saved {
    let (sharing, signers) = Default::default();
    Saved { number: batch.number(), position: Position(0), sharing, signers, runs: [].into() }
}

/// Some runs, with their lengths in the sealed rows of a derived batch.
fn in_rows_of(batch: Derived, saved: Saved) -> Saved {
    let sealed: fn(usize) -> usize = match batch.kind {
        Kind::Pack => |rows| rows / PackFormat::TRIPS_A_SEAL,
        Kind::Figures(_) => |_| 1,
        _ => return saved,
    };
    Saved { runs: saved.runs.iter().map(|&(driver, rows)| (driver, sealed(rows))).collect(), ..saved }
}

impl Index {
    /// A derived batch without a sharing. All those of one row group share their runs.
    pub fn derived_from(&self, batch: Derived, sources: &Ranges) -> Saved {
        if batch.kind == Kind::Summary {
            return page(batch);
        }
        let sibling = ColumnSet::ALL.into_iter().find_map(|set| self.get(Derived::columns(set, batch.index).number()));
        let runs = || sources.iter().filter_map(|number| self.get(number)).flat_map(|it| &*it.runs).copied().collect();
        let (runs, (sharing, signers)) = (sibling.map_or_else(runs, |it| it.runs.clone()), Default::default());
        in_rows_of(batch, Saved { number: batch.number(), position: Position(0), sharing, signers, runs })
    }

    /// A pack or a key table, without a sharing if the committee has had none.
    pub(super) fn pack_mut(&mut self, pack: Derived) -> &mut Saved {
        let known = self.derived.batches.remove(&pack.number());
        let saved = known.unwrap_or_else(|| match pack.kind {
            Kind::Table => Saved::table(pack.number(), self.derived.tables.get(&pack.number()).copied().unwrap_or(0)),
            _ => self.derived_from(pack, &self.derived.groups[pack.index]),
        });
        self.derived.batches.entry(pack.number()).or_insert(saved)
    }

    /// What a member stores for all the saved batches, as far as the committee has had that.
    pub(super) fn stored(&self) -> impl Iterator<Item = &Saved> {
        let numbers = self.derived.retired.stored_for(&(0..self.end()).into());
        numbers.as_slice().to_owned().into_iter().flatten().filter_map(|number| self.get(number))
    }

    /// Takes note of a derived batch's new sharing, and returns the one that it replaces.
    pub(super) fn reshare_derived(&mut self, batch: Derived, sharing: Digest, signers: Seats) -> Option<BatchId> {
        let unshared = match batch.kind {
            Kind::Summary => page(batch),
            _ => self.derived_from(batch, &self.derived.groups[batch.index]),
        };
        let new = Saved { sharing, signers, ..unshared };
        self.derived.batches.insert(new.number, new).map(|old| old.id())
    }

    /// Lets go of the key tables, and the pages of the summaries, that a partition no longer had at some position.
    pub(super) fn spend_pages(&mut self, at: Position, partition: &Partition) {
        let is_spent = |(generation, _)| partition.summary_generations().all(|kept| kept != generation);
        let is_former_table = |number| Derived::is_table(number) && partition.archive().numbered(number).is_none();
        let goes =
            |&number: &u64, _: &mut _| Summary::numbered(number).is_some_and(is_spent) || is_former_table(number);
        let spent = self.derived.batches.extract_if(.., goes);
        self.spent.extend(spent.map(|(_, page)| (at, page.id())));
    }

    /// The saved batches that some batches have the rows of, counted in those rows.
    pub(super) fn sources(&self, batches: &[Saved]) -> Vec<Saved> {
        let of = |batch: &Saved| match Derived::numbered(batch.number) {
            Some(Derived { kind: Kind::Summary | Kind::Table, .. }) => Vec::new(),
            Some(derived) => {
                let sources = self.derived.groups[derived.index].iter().filter_map(|it| self.get(it));
                sources.map(|source| in_rows_of(derived, source.clone())).collect()
            }
            None => vec![batch.clone()],
        };
        batches.iter().flat_map(of).collect()
    }
}

impl Seat {
    /// A saved batch that the seat has read of, or a derived one whose sources it has, even if its committee has yet to get that.
    pub fn batch(&self, number: u64) -> Option<Saved> {
        let (current, index) = (self.node.replica().current(), self.index.borrow());
        index.get(number).cloned().or_else(|| {
            let batch = Derived::numbered(number)?;
            if batch.kind == Kind::Summary {
                return Some(page(batch));
            } else if batch.kind == Kind::Table {
                return Some(Saved::table(number, self.table(number)?.keys));
            }
            let sources = current.state.partition(self.tenure.partition).ok()?.row_groups().get(batch.index)?;
            sources.is_tidy_below(index.end()).then(|| index.derived_from(batch, sources))
        })
    }

    /// Some batches that a peer has named, if one repair session may carry them: saved ones, or derived ones of one kind. A pack
    /// or a key table goes alone.
    pub fn load(&self, batches: &Ranges) -> Option<Vec<Saved>> {
        let series = batches.as_slice().first()?.start / Derived::SERIES;
        let batch = |number| self.batch(number).filter(|_| number / Derived::SERIES == series);
        let may_travel =
            Load::may_cover(batches) && (batches.count() == 1 || !Derived::travels_alone(series * Derived::SERIES));
        may_travel.then(|| batches.iter().map(batch).collect())?
    }

    /// The saved batches of a row group. Those of the next are the first that are in none, if they have the rows to fill it.
    pub fn row_group(&self, partition: &Partition, group: u32) -> Option<Ranges> {
        if let Some(known) = partition.row_groups().get(group) {
            return Some(known.clone());
        }
        let (index, ungrouped, mut rows) = (self.index.borrow(), partition.ungrouped(), 0);
        let state = &self.node.replica().current().state;
        let enough = state.row_group_rows(self.node.network(), partition, group);
        // What a loss has left of a row group stays by itself, so that none has batches of two objects.
        let is_cut_off = |saved: &Saved| {
            let next = (saved.number + 1..partition.extent.batches).find(|&number| !partition.lost.contains(number));
            let mut ends = partition.archive().unretired().iter().map(|object| object.scope.batches.end);
            let is_apart = |next| !ungrouped.contains(next) || ends.any(|end| (saved.number + 1..=next).contains(&end));
            state.archiving().is_some() && next.is_some_and(is_apart)
        };
        // Uploads without trips take room in an object too.
        let mut empty = 0;
        let last = ungrouped.iter().map_while(|number| index.get(number)).find(|saved| {
            rows += saved.rows() as u64;
            empty += state.archiving().map_or(0, |_| index.empty_in(saved.number) as u64);
            rows.max(empty) >= enough || is_cut_off(saved)
        })?;
        Some(ungrouped.below(last.number + 1))
    }

    /// What the disk lacks for derived batches, if anything. This blocks.
    ///
    /// Columns can add half to a seat, so they leave room for the second copy of it that a handoff may bring. The other kinds are small.
    pub fn shortage(&self) -> Option<Shortage> {
        let saved: usize = self.index.borrow().stored().map(|saved| self.shape(saved).stored_len()).sum();
        let (needed, free) = (RESERVE + (saved * size_of::<u64>()) as u64, self.node.free_bytes().unwrap_or(0));
        (free < needed).then(|| Shortage { bytes: needed - free, is_total: free < RESERVE })
    }
}

/// A disk's lack of room for derived batches.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shortage {
    /// How much more it would need for every kind.
    pub bytes: u64,
    /// Whether it has room for none. Otherwise only columns are kept out.
    pub is_total: bool,
}

impl Shortage {
    /// Whether there is no room for the derived batch with some number.
    pub fn keeps_out(self, number: u64) -> bool {
        self.is_total || Derived::numbered(number).is_some_and(|batch| matches!(batch.kind, Kind::Columns(_)))
    }
}
