//! What a repair session carries, cut into parts that each fit one attempt.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ledgerline_committee::budget::SMALL;
use ledgerline_committee::{
    Class, Committee, Context, Halt, Input, Place, Program, SealKey, SealedTable, one_of_each, rescue,
    rescue_through_kings, transfer,
};
use ledgerline_ledger::Load;
use ledgerline_messages::repair_sessions::RepairSession;
use ledgerline_seat::{Shape, Stretch};
use ledgerline_sharing::{Digest, Fp, Shares};
use ledgerline_tasks::spill::{SpillStore, Stowed};

use crate::canvass::Awaited;

/// About the most elements in one attempt. A dealer has 2t+1 times as many in memory.
pub const PART: usize = 1 << 18;
/// The most elements in a repair session of more than one batch. It is read from the disk, and written, in one go.
pub const LOAD: usize = 4 * PART;

/// How some batches travel. A member has them as the store does: all their trips, column after column, then all their
/// headers likewise, and then their keys.
pub struct Payload {
    shapes: Vec<Shape>,
    /// The rows and the runs that come before each batch, and last those of all.
    starts: Vec<(usize, usize)>,
    /// For a rescue, the sealed tables of each part. A transfer just slices the elements.
    rescued: Option<Vec<Vec<Slice>>>,
}

/// Some sealed rows of the batch at some index. They travel with its key, so they can be rescued alone.
type Slice = (usize, Range<usize>);

/// One of those rows. Trips and runs are counted through all the batches.
#[derive(Clone, Copy)]
pub enum SealedRow {
    Trip(usize),
    Strip { run: usize, strip: usize },
}

impl Payload {
    /// `None` unless batches of these shapes may travel together.
    pub(crate) fn new(shapes: Vec<Shape>, rescue: bool) -> Option<Self> {
        Self::cut_at(shapes, rescue.then_some(PART))
    }

    /// One whose parts are laid out as a rescue's, and have at most so many sealed rows.
    pub(crate) fn in_tables(shapes: Vec<Shape>, rows: usize) -> Option<Self> {
        let part = SealedTable::flat_len(shapes.first()?.width, rows);
        Self::cut_at(shapes, Some(part))
    }

    fn cut_at(shapes: Vec<Shape>, part: Option<usize>) -> Option<Self> {
        // Each column runs through all of them.
        shapes.iter().all(|shape| shape.width == shapes[0].width).then_some(())?;
        let ends = shapes.iter().scan((0, 0), |end, shape| {
            *end = (end.0 + shape.rows, end.1 + shape.logbooks);
            Some(*end)
        });
        let (starts, rescued) = ([(0, 0)].into_iter().chain(ends).collect(), part.map(|part| slices(&shapes, part)));
        let payload = Self { shapes, starts, rescued };
        (payload.shapes.len() == 1 || (1..=LOAD).contains(&payload.elements())).then_some(payload)
    }

    pub(crate) fn elements(&self) -> usize {
        self.shapes.iter().map(Shape::stored_len).sum()
    }

    pub(crate) fn parts(&self) -> usize {
        self.rescued.as_ref().map_or_else(|| self.elements().div_ceil(PART), Vec::len)
    }

    pub(crate) fn method(&self, part: usize) -> Method {
        let table = |(batch, rows): &Slice| (self.shapes[*batch].width, rows.len());
        match &self.rescued {
            Some(parts) => Method::Rescue(parts[part].iter().map(table).collect()),
            None => Method::Transfer(self.slice(part).len()),
        }
    }

    /// Takes one part out of the stored elements.
    #[cfg(test)]
    pub(crate) fn cut(&self, part: usize, stored: &[Fp]) -> Shares {
        ledgerline_seat::stretches::cut(stored, &self.stretches(part))
    }

    /// Puts one part in its place. Each slice of a batch has another sharing of its key, and every member keeps the last.
    /// `None`, and nothing is changed, unless the elements are as many as that part has.
    pub(crate) fn paste(&self, part: usize, mut elements: &[Fp], stored: &mut [Fp]) -> Option<()> {
        (part < self.parts() && elements.len() == self.method(part).elements()).then_some(())?;
        for stretch in self.stretches(part) {
            match stretch {
                Stretch::Stored(range) => stored[range.clone()].copy_from_slice(elements.split_off(..range.len())?),
                Stretch::Zeros(len) => _ = elements.split_off(..len)?,
            }
        }
        Some(())
    }

    fn slice(&self, part: usize) -> Range<usize> {
        let (elements, parts) = (self.elements(), self.parts());
        elements * part / parts..elements * (part + 1) / parts
    }

    /// What one part is made of.
    pub(crate) fn stretches(&self, part: usize) -> Vec<Stretch> {
        match &self.rescued {
            Some(parts) => parts[part].iter().flat_map(|slice| self.sealed_table(slice)).collect(),
            None => vec![Stretch::Stored(self.slice(part))],
        }
    }

    /// The rows of each of a part's tables.
    pub(crate) fn sealed_rows(&self, part: usize) -> Vec<Vec<SealedRow>> {
        let table = |(batch, wanted): &Slice| {
            let (Shape { rows, logbooks, .. }, (first_row, first_run)) = (self.shapes[*batch], self.starts[*batch]);
            let row = |row: usize| match row.checked_sub(rows) {
                None => SealedRow::Trip(first_row + row),
                Some(later) => SealedRow::Strip { run: first_run + later % logbooks, strip: later / logbooks },
            };
            wanted.clone().map(row).collect()
        };
        self.rescued.iter().flat_map(|parts| &parts[part]).map(table).collect()
    }

    /// A batch's sealed rows are its trips, then the first strip of every header, and so on. Zeros fill the last.
    fn sealed_table(&self, (batch, wanted): &Slice) -> Vec<Stretch> {
        let (shape @ Shape { width, cities, rows, logbooks }, (first_row, first_run)) =
            (self.shapes[*batch], self.starts[*batch]);
        let ((all_rows, all_runs), key_len) = (self.starts[self.shapes.len()], SealKey::stored_len(width));
        let headers = (width + 1) * all_rows;
        let key = headers + (cities + shape.strips()) * all_runs + batch * key_len;
        let mut spans = vec![Stretch::Stored(key..key + key_len)];
        let mut push = |stored: Option<usize>, first: usize, len: usize| {
            let [from, to] = [wanted.start, wanted.end].map(|row| row.clamp(first, first + len) - first);
            spans.push(stored.map_or(Stretch::Zeros(to - from), |start| Stretch::Stored(start + from..start + to)));
        };
        for column in 0..=width {
            push(Some(column * all_rows + first_row), 0, rows);
            for strip in 0..shape.strips() {
                let city = Some(strip * width + column).filter(|&city| city < cities);
                let header = if column == width { Some(cities + strip) } else { city };
                push(header.map(|at| headers + at * all_runs + first_run), rows + strip * logbooks, logbooks);
            }
        }
        spans
    }
}

/// Fills part after part with the batches' sealed rows.
fn slices(shapes: &[Shape], part: usize) -> Vec<Vec<Slice>> {
    let (mut parts, mut room) = (Vec::<Vec<Slice>>::new(), 0);
    for (batch, shape) in shapes.iter().enumerate() {
        let (mut next, len) = (0, |rows| SealedTable::flat_len(shape.width, rows));
        loop {
            if room < len(1) {
                parts.push(Vec::new());
                room = part.max(len(1));
            }
            let rows = (shape.sealed_rows() - next).min((room - len(0)) / (shape.width + 1));
            parts.last_mut().expect("there is one by now").push((batch, next..next + rows));
            (next, room) = (next + rows, room - len(rows));
            if next == shape.sealed_rows() {
                break;
            }
        }
    }
    parts
}

/// How one part is moved.
pub enum Method {
    /// Of so many elements.
    Transfer(usize),
    /// Of tables with these widths and rows.
    Rescue(Vec<(usize, usize)>),
}

impl Method {
    pub(crate) fn elements(&self) -> usize {
        match self {
            Self::Transfer(len) => *len,
            Self::Rescue(tables) => tables.iter().map(|&(width, rows)| SealedTable::flat_len(width, rows)).sum(),
        }
    }

    /// Kings hold a few times the part, and a sender has it packed and whole. In a rescue by dealing, a member has every sender's copy and the result.
    pub(crate) fn memory(&self, is_hopeful: bool, senders: usize, is_sender: bool) -> usize {
        let copies = match self {
            Self::Rescue(_) if !is_hopeful => senders + 2,
            _ if is_sender => 2,
            _ => 4,
        };
        copies * self.elements() * size_of::<u64>()
    }
}

/// Moves one part.
pub(super) struct Carry {
    pub(crate) method: Method,
    /// The only coordinator. What a leader learns of who takes part is worth nothing if another chose the plan.
    pub(crate) leader: Place,
    /// Its number among the repair pipeline's parts.
    pub(crate) rotation: usize,
    /// Whether no sender's shares of the load have been found wrong.
    pub(crate) is_hopeful: bool,
    /// Whether it is of an [urgent](super::Repairer::is_urgent) top-up.
    pub(crate) is_urgent: bool,
    /// Its leader sets this before it coordinates.
    pub(crate) awaited: Arc<OnceLock<Awaited>>,
    /// The seats of the senders' committee.
    pub(crate) senders: usize,
    /// A sender's shares, with the hash of their sharings' names.
    pub(crate) held: Option<(Digest, Stowed<Shares>)>,
    /// Where a receiver puts its own. A leader can have it keep many results.
    pub(crate) spill_store: Arc<SpillStore>,
}

impl Program for Carry {
    type Output = Stowed<Shares>;

    fn class(&self) -> Class {
        match self.method {
            _ if self.is_urgent => Class::TopUp,
            Method::Rescue(_) => Class::Rescue,
            _ => Class::Repair,
        }
    }

    fn holdings(&self) -> Vec<Input> {
        self.held.iter().map(|&(name, _)| Input { slot: 0, name }).collect()
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        one_of_each(1, offers, quorum)
    }

    fn fewest_holders(&self, source: &Committee) -> usize {
        fewest_senders(source, matches!(self.method, Method::Rescue(_)))
    }

    /// Every sender of a rescue sends all that it has, and the seal shows whether the fewest have sufficed.
    fn is_thrifty(&self) -> bool {
        self.is_hopeful && matches!(self.method, Method::Rescue(_))
    }

    fn memory(&self) -> usize {
        let bytes = self.method.memory(self.is_hopeful, self.senders, self.held.is_some());
        // Liars can have hundreds of parts under way, so only the very smallest go uncounted.
        if bytes < SMALL / 64 { bytes } else { bytes.max(SMALL) }
    }

    /// Kings take in half as much again as the rest of a crew, and followers next to nothing. Crews that fell by chance would crowd some links.
    fn rotation(&self) -> Option<usize> {
        Some(self.rotation)
    }

    fn wait_for(&self, place: Place) -> Duration {
        self.awaited.get().map_or(Duration::ZERO, |awaited| awaited.wait_for(place))
    }

    fn sole_coordinator(&self) -> Option<Place> {
        Some(self.leader)
    }

    /// A sender that deals a whole part sends 18 MB at n = 13, which takes 3 s at 50 Mbit/s. A complaint would have it send more.
    fn leisure(&self) -> u32 {
        1 + (5 * self.method.elements() / PART) as u32
    }

    async fn run(&self, cx: &mut Context) -> Result<Self::Output, Halt> {
        let held = self.held.as_ref().filter(|_| cx.inputs() == self.holdings()).and_then(|(_, shares)| shares.fetch());
        let held = held.as_ref().map(|shares| &shares[..]);
        let flatten = |tables: Vec<SealedTable>| Shares::concat(tables.iter().map(SealedTable::flatten));
        let shares = match &self.method {
            Method::Transfer(len) => transfer(cx, *len, held).await?,
            Method::Rescue(tables) if self.is_hopeful => flatten(rescue_through_kings(cx, tables, held).await?),
            Method::Rescue(tables) => flatten(rescue(cx, tables, held).await?),
        };
        self.spill_store.try_stow(shares).ok_or(Halt::Abstained)
    }
}

/// How many holders a rescue or a transfer needs.
pub fn fewest_senders(source: &Committee, rescue: bool) -> usize {
    if rescue { source.t() + 1 } else { source.quorum() }
}

/// What a repair session has brought from some committees, once its parts have these names.
pub fn load(repair_session: &RepairSession, from: Vec<u64>, names: &[Digest]) -> Load {
    Load { from, batches: repair_session.batches.clone(), transcripts: Digest::of("parts of an errand", &names) }
}

#[cfg(test)]
mod tests {
    use ledgerline_query::{Format, Schema};
    use ledgerline_seat::{Contents, Unsealed};
    use ledgerline_sharing::vector::dot;
    use ledgerline_sharing::{Field, Prg, Seed};

    use super::*;

    /// Batches of so many runs and rows, each sealed under its own key, with headers of three strips.
    fn sealed(sizes: &[(usize, usize)]) -> (Vec<Shape>, Vec<Fp>) {
        let cities = (0..400).map(|city| format!("city-{city}")).collect();
        let format = Format::new(&Schema::new(cities, vec!["app".into()]).unwrap());
        let (mut coins, width) = (Prg::new(&Seed([1; 32])), format.trips().stored_width());
        let batches = Vec::from_iter(sizes.iter().map(|&(runs, rows)| {
            let key = coins.elements(SealKey::stored_len(width));
            let headers = coins.elements(runs * format.headers().upload_width());
            let unsealed = Unsealed::new(&format, (&headers, &coins.elements(rows * format.trips().upload_width())));
            let seals: Vec<_> = unsealed.rows().map(|row| dot(row, &key[..width])).collect();
            let shape = ledgerline_seat::Shape { logbooks: runs, ..ledgerline_seat::Shape::new(&format, [rows]) };
            let mut contents = Contents::new(shape, SealKey::from_stored(key.into()).unwrap());
            contents.append(&unsealed, &seals);
            contents
        }));
        let (tables, mut stored) = (Vec::from_iter(batches.iter().map(Contents::tables)), Vec::new());
        for table in 0..3 {
            for column in 0..tables[0][table].columns.len() {
                tables.iter().for_each(|batch| stored.extend_from_slice(batch[table].columns[column]));
            }
        }
        (sizes.iter().map(|&(logbooks, rows)| Shape { logbooks, ..Shape::new(&format, [rows]) }).collect(), stored)
    }

    const SIZES: &[(usize, usize)] = &[(2, 12), (0, 0), (500, 2300), (1, 4), (3, 20)];

    #[test]
    fn the_parts_add_up_to_the_batches_and_a_transfer_carries_nothing_else() {
        let (shapes, stored) = sealed(SIZES);
        for rescue in [false, true] {
            let payload = Payload::new(shapes.clone(), rescue).unwrap();
            let (mut again, mut carried) = (vec![Fp::ZERO; payload.elements()], 0);
            for part in 0..payload.parts() {
                let piece = payload.cut(part, &stored);
                assert!(piece.len() <= PART);
                payload.paste(part, &piece, &mut again).unwrap();
                assert_eq!(payload.paste(part, &piece[1..], &mut again), None);
                carried += piece.len();
            }
            assert!(again == stored && payload.parts() == 3 && (rescue || carried == stored.len()));
        }
    }

    #[test]
    fn batches_of_different_widths_do_not_travel_together() {
        let shapes = [25, 529].map(|width| Shape { width, cities: 0, rows: 3, logbooks: 0 });
        assert!([false, true].into_iter().all(|rescue| Payload::new(shapes.into(), rescue).is_none()));
    }

    #[test]
    fn every_row_in_a_rescue_has_its_own_seal() {
        let (shapes, stored) = sealed(SIZES);
        let (payload, mut seen) = (Payload::new(shapes, true).unwrap(), 0);
        for part in 0..payload.parts() {
            let (Method::Rescue(tables), piece) = (payload.method(part), payload.cut(part, &stored)) else { panic!() };
            let mut rest = &piece[..];
            for (width, rows) in tables {
                let flat = rest.split_off(..SealedTable::flat_len(width, rows)).unwrap();
                let (key, columns) = flat.split_at(SealKey::stored_len(width));
                for row in 0..rows {
                    let elements = Vec::from_iter((0..=width).map(|column| columns[column * rows + row]));
                    assert_eq!(dot(&elements[..width], &key[..width]), elements[width]);
                }
                seen += rows;
            }
        }
        assert_eq!(seen, SIZES.iter().map(|(runs, rows)| 3 * runs + rows).sum::<usize>());
    }
}
