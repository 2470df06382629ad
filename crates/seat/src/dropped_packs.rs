//! Reading saved batches out of packs whose retirement a decree has dropped.
//!
//! The log knows nothing of such a pack, and may cut its row groups otherwise. So only its directory says what it has, and each
//! batch is sent by itself: its packed rows with their seals, and the pack's key.

use std::collections::BTreeMap;
use std::ops::Range;

use ledgerline_ledger::{Derived, Ranges};
use ledgerline_messages::saving::Papers;
use ledgerline_query::PackFormat;
use ledgerline_sharing::{Digest, Shares};
use ledgerline_store::{BatchId, Error, Snapshot};

use super::stretches::{self, Stretch};
use super::{Directory, Saved, Seat, Shape, TRIPS};

/// One sharing of a pack, read whole.
struct Pack {
    elements: Shares,
    /// How many sealed rows it has.
    height: usize,
    /// Those of each source's runs that are in the seat's range.
    runs: BTreeMap<u64, Vec<Range<usize>>>,
}

impl Seat {
    /// The size of a saved batch as it comes out of a pack.
    pub fn packed_shape(&self, saved: &Saved) -> Shape {
        let rows = saved.rows() / PackFormat::TRIPS_A_SEAL;
        Shape { width: self.format.pack().sealed_width(), cities: 0, rows, logbooks: 0 }
    }

    /// The packs on this member's disk that stand for nothing in the log. Like all else here, this blocks.
    fn dropped_packs(&self) -> impl Iterator<Item = (Snapshot, BatchId)> {
        let numbers = Ranges::from(Derived::pack(0).number()..Derived::pack(u32::MAX).number());
        let numbers = numbers.without(&self.retired().packs());
        let stores = [self.store.clone()].into_iter().chain(self.inheritance.wholes());
        stores.flat_map(move |store| {
            let held = numbers.as_slice().iter().filter_map(|range| store.list(range.clone()).ok());
            let ids = Vec::from_iter(held.flat_map(|listing| listing.held).map(|held| held.id));
            ids.into_iter().filter_map(move |id| Some((store.snapshot(&[id]).ok()?, id)))
        })
    }

    /// For each of some batches, the names of the sharings of those packs that have it.
    pub fn packed_sharings(&self, batches: &[Saved]) -> Vec<(u64, Digest)> {
        let mut found = Vec::new();
        for (snapshot, id) in self.dropped_packs() {
            let Ok(directory) = Directory::open(&snapshot, 0, id) else { continue };
            found.extend(batches.iter().filter(|saved| directory.has(saved)).map(|saved| (saved.number, id.name)));
        }
        found
    }

    /// The papers of some batches, if those packs have them all.
    pub(super) fn dropped_papers(&self, batches: &[Saved]) -> Option<Vec<Vec<Papers>>> {
        let mut found = vec![None; batches.len()];
        for (snapshot, id) in self.dropped_packs() {
            let Ok(directory) = Directory::open(&snapshot, 0, id) else { continue };
            for (papers, saved) in found.iter_mut().zip(batches).filter(|(papers, _)| papers.is_none()) {
                *papers = self.papers_in(&directory, saved);
            }
        }
        found.into_iter().collect()
    }

    /// Like [`Self::elements_for`], for batches of the [packed shape](Self::packed_shape) whose sharings are named after their packs'.
    pub fn packed_for(&self, tenure: u64, batches: &[Saved], wanted: &[Stretch]) -> Result<Shares, Error> {
        let (staying, mut packs) = (self.staying(tenure, batches)?, BTreeMap::new());
        for (snapshot, id) in self.dropped_packs() {
            let named = Vec::from_iter(batches.iter().filter(|saved| saved.sharing == id.name));
            if !named.is_empty() && !packs.contains_key(&id.name) {
                packs.extend(self.read_pack(&snapshot, id, &named).map(|pack| (id.name, pack)));
            }
        }
        let of = |saved: &Saved| Ok((packs.get(&saved.sharing).ok_or(Error::Missing(saved.id()))?, saved.number));
        let sources = batches.iter().map(of).collect::<Result<Vec<_>, Error>>()?;

        let shape = self.packed_shape(&batches[0]);
        let runs = || sources.iter().flat_map(|(pack, number)| pack.runs[number].iter().map(move |rows| (pack, rows)));
        let column = |at: usize| runs().map(move |(pack, rows)| &pack.elements[at * pack.height..][rows.clone()]);
        let keys = sources.iter().map(|(pack, _)| &pack.elements[(shape.width + 1) * pack.height..]);
        let mut elements = stretches::cut(&Shares::concat((0..=shape.width).flat_map(column).chain(keys)), wanted);
        let staying = Vec::from_iter(staying.iter().map(|&(rows, stays)| (rows / PackFormat::TRIPS_A_SEAL, stays)));
        stretches::blank(&mut elements, wanted, shape.mark(&staying));
        Ok(elements)
    }

    /// `None` unless it has all of some batches, with the runs that the log has.
    fn read_pack(&self, snapshot: &Snapshot, id: BatchId, batches: &[&Saved]) -> Option<Pack> {
        let (directory, mut height) = (Directory::open(snapshot, 0, id).ok()?, 0);
        let mut runs = BTreeMap::<_, Vec<_>>::new();
        for (number, papers) in directory.sources().ok()? {
            let own = runs.entry(number).or_default();
            for Papers { manifest, .. } in papers {
                for rows in manifest.runs.iter().map(|&rows| rows as usize / PackFormat::TRIPS_A_SEAL) {
                    own.extend(self.range.covers(&manifest.driver).then_some(height..height + rows));
                    height += rows;
                }
            }
        }
        let lengths = |number| runs[&number].iter().map(|rows: &Range<usize>| rows.len() * PackFormat::TRIPS_A_SEAL);
        let fits = |saved: &&Saved| directory.has(saved) && lengths(saved.number).eq(saved.runs.iter().map(|it| it.1));
        (height == snapshot.rows(TRIPS) && batches.iter().all(fits)).then_some(())?;
        Some(Pack { elements: snapshot.elements().ok()?, height, runs })
    }
}
