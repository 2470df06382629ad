//! Reading a few stretches of some batches' elements, without ever holding the rest.
//!
//! Elements are numbered as the store lays them out: each table in turn, and each column through all the batches.

use std::ops::Range;

use ledgerline_sharing::{Field, Fp, Shares};
use ledgerline_store::{Error, Snapshot};

/// A stretch of what is read.
pub enum Stretch {
    /// The elements with these numbers. No two such stretches overlap.
    Stored(Range<usize>),
    /// So many zeros. Zero is its own share, so they are not kept.
    Zeros(usize),
}

/// The rows that count of one of a snapshot's tables.
pub(super) struct View {
    pub(crate) table: u32,
    pub(crate) columns: usize,
    /// In order.
    pub(crate) rows: Vec<Range<usize>>,
}

impl Stretch {
    fn len(&self) -> usize {
        match self {
            Self::Stored(range) => range.len(),
            Self::Zeros(len) => *len,
        }
    }
}

impl View {
    /// All of each table.
    pub fn all(snapshot: &Snapshot) -> Vec<Self> {
        let whole = |table, columns| Self { table, columns, rows: std::iter::once(0..snapshot.rows(table)).collect() };
        snapshot.batches().take(1).flat_map(|held| held.shapes).map(|it| whole(it.table, it.columns)).collect()
    }

    pub fn elements(&self) -> usize {
        self.columns * self.height()
    }

    fn height(&self) -> usize {
        self.rows.iter().map(Range::len).sum()
    }

    /// Where some of its rows are in the snapshot.
    fn locate(&self, wanted: Range<usize>) -> Vec<Range<usize>> {
        let mut before = 0;
        let clip = |rows: &Range<usize>| {
            let [from, to] = [wanted.start, wanted.end].map(|row| row.saturating_sub(before).min(rows.len()));
            before += rows.len();
            rows.start + from..rows.start + to
        };
        self.rows.iter().map(clip).filter(|rows| !rows.is_empty()).collect()
    }
}

/// The stored stretches in the store's order, each with its offset in what is read.
fn in_order(stretches: &[Stretch]) -> Vec<(Range<usize>, usize)> {
    let (mut stored, mut offset) = (Vec::new(), 0);
    for stretch in stretches {
        match stretch {
            Stretch::Stored(range) if !range.is_empty() => stored.push((range.clone(), offset)),
            _ => {}
        }
        offset += stretch.len();
    }
    stored.sort_by_key(|(range, _)| range.start);
    stored
}

/// Reads stretches of some tables, and lays them end to end. This blocks.
pub(super) fn read(snapshot: &Snapshot, views: &[View], stretches: &[Stretch]) -> Result<Shares, Error> {
    // Whatever was not found would pass for zeros.
    let widths = || views.iter().map(|view| (view.table, view.columns));
    let are_alike = snapshot.batches().all(|held| held.shapes.iter().map(|it| (it.table, it.columns)).eq(widths()));
    let (stored, mut first) = (in_order(stretches), 0);
    if !are_alike || stored.iter().any(|(range, _)| range.end > views.iter().map(View::elements).sum()) {
        return Err(Error::OutOfRange(views.last().map_or(0, |view| view.table)));
    }
    let mut elements = Shares::zeros(stretches.iter().map(Stretch::len).sum());
    for view in views {
        let (height, len) = (view.height(), view.elements());
        // Each is some rows of one column, and their offset.
        let mut cuts = Vec::new();
        for (range, offset) in &stored {
            let [mut next, end] = [range.start, range.end].map(|at| at.saturating_sub(first).min(len));
            while next < end {
                let (row, count) = (next % height, (end - next).min(height - next % height));
                cuts.push((next / height, row..row + count, offset + first + next - range.start));
                next += count;
            }
        }
        first += len;
        let Some(top) = cuts.iter().map(|cut| cut.1.start).min() else { continue };
        let bottom = cuts.iter().map(|cut| cut.1.end).fold(top, usize::max);
        let selection = snapshot.select_all(view.table, &view.locate(top..bottom))?;
        let mut columns = selection.columns();
        for of_one_column in cuts.chunk_by(|a, b| a.0 == b.0) {
            let column = columns.read(of_one_column[0].0)?;
            for (_, rows, offset) in of_one_column {
                elements[*offset..][..rows.len()].copy_from_slice(&column[rows.start - top..rows.end - top]);
            }
        }
    }
    Ok(elements)
}

/// Takes stretches out of elements that are in memory.
pub fn cut(stored: &[Fp], stretches: &[Stretch]) -> Shares {
    Shares::concat(stretches.iter().map(|stretch| match stretch {
        Stretch::Stored(range) => stored[range.clone()].into(),
        Stretch::Zeros(len) => Shares::zeros(*len),
    }))
}

/// Makes zeros of the `elements` that were read and do not stay. `stays` speaks of every stored one in turn.
pub(super) fn blank(elements: &mut [Fp], stretches: &[Stretch], mut stays: impl Iterator<Item = bool>) {
    let mut passed = 0;
    for (range, offset) in in_order(stretches) {
        let marked = elements[offset..][..range.len()].iter_mut().zip(stays.by_ref().skip(range.start - passed));
        marked.filter(|(_, stays)| !stays).for_each(|(element, _)| *element = Fp::ZERO);
        passed = range.end;
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_sharing::{Digest, Prg, Seed};
    use ledgerline_store::{BatchId, Store, Table};

    use super::*;

    /// Batches with so many rows of a wide table, and a seventh as many of a narrow one.
    fn snapshot(store: &Store, sizes: &[usize], coins: &mut Prg) -> Snapshot {
        let save = |(sequence, &rows): (u64, &usize)| {
            let id = BatchId { sequence, name: Digest::of("sample", &sequence) };
            let tables = [(0, 5, rows), (1, 2, rows / 7)]
                .map(|(id, width, rows)| (id, Vec::from_iter((0..width).map(|_| coins.elements(rows)))));
            let tables =
                tables.each_ref().map(|(id, all)| Table { id: *id, columns: all.iter().map(Vec::as_slice).collect() });
            store.stage(&id.name, &[], &tables).and_then(|()| store.commit(id, sequence)).unwrap();
            id
        };
        store.snapshot(&Vec::from_iter((0..).zip(sizes).map(save))).unwrap()
    }

    #[test]
    fn any_stretches_of_any_rows_read_as_they_lie_in_the_whole_and_are_blanked_alike() {
        let (folder, mut coins) = (tempfile::tempdir().unwrap(), Prg::new(&Seed([1; 32])));
        let snapshot = snapshot(&Store::open(folder.path()).unwrap(), &[30, 0, 3, 70], &mut coins);
        let whole = snapshot.elements().unwrap();
        for _ in 0..200 {
            let (mut views, mut stored, mut rest) = (View::all(&snapshot), Vec::new(), &whole[..]);
            for view in &mut views {
                let (height, table) = (view.height(), rest.split_off(..view.elements()).unwrap());
                view.rows = some_ranges(height, &mut coins);
                stored.extend(
                    table.chunks(height).flat_map(|column| view.rows.iter().flat_map(|it| &column[it.clone()])),
                );
            }
            let mut ranges = some_ranges(stored.len(), &mut coins);
            ranges.sort_by_cached_key(|_| coins.below(100));
            let stretches =
                Vec::from_iter(ranges.iter().flat_map(|it| [Stretch::Stored(it.clone()), Stretch::Zeros(1)]));
            let stays = |at: usize| !at.is_multiple_of(5);
            let expected = ranges
                .into_iter()
                .flat_map(|range| range.map(|at| if stays(at) { stored[at] } else { Fp::ZERO }).chain([Fp::ZERO]));
            let mut found = read(&snapshot, &views, &stretches).unwrap();
            blank(&mut found, &stretches, (0..).map(stays));
            assert!(found.iter().copied().eq(expected));
        }
    }

    #[test]
    fn nothing_is_read_of_batches_of_two_widths_or_beyond_the_end() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path()).unwrap();
        let wide = snapshot(&store, &[7], &mut Prg::new(&Seed([1; 32])));
        let narrow = BatchId { sequence: 1, name: Digest::default() };
        store.stage(&narrow.name, &[], &[Table { id: 0, columns: vec![&[Fp::ONE]] }]).unwrap();
        store.commit(narrow, 1).unwrap();
        let both = store.snapshot(&[wide.batches().next().unwrap().id, narrow]).unwrap();
        let reads = |snapshot, len| read(snapshot, &View::all(snapshot), &[Stretch::Stored(0..len)]).is_ok();
        assert_eq!([reads(&wide, 37), reads(&wide, 38), reads(&both, 1)], [true, false, false]);
    }

    fn some_ranges(len: usize, coins: &mut Prg) -> Vec<Range<usize>> {
        let mut ends = Vec::from_iter((0..2 * coins.below(6)).map(|_| coins.below(len as u64 + 1) as usize));
        ends.sort();
        ends.chunks(2).map(|pair| pair[0]..pair[1]).collect()
    }
}
