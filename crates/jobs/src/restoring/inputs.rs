//! The restored fields that one chunk is given.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use ledgerline_committee::{Context, Halt, Input};
use ledgerline_engine::{PackLimit, Round, Unpacked, elements_of, spell};
use ledgerline_seat::Seat;
use ledgerline_seat::cuts::{Cut, Source};
use ledgerline_sharing::Shares;
use ledgerline_store::BatchId;

use super::parts::{FOR_THE_OTHERS, Made, Part, Restoration};
use crate::chunks::SumChunk;
use crate::cover::one_of_these;

/// Their places among a chunk's inputs: after any that it closes, and before its derived batches.
const SLOTS: Range<usize> = 1 << 19..1 << 20;

/// A piece's number, and some of its rows or of its runs.
type Stretch = (usize, Range<usize>);

/// What a round reads of archived rows.
struct Reads {
    wanted: [BTreeSet<usize>; 2],
    parts: Vec<Part>,
    limit: PackLimit,
}

/// The same for a chunk that begins afresh, and for one that resumes.
pub(crate) struct Needs(LazyLock<[Reads; 2], Box<dyn FnOnce() -> [Reads; 2] + Send>>);

/// One chunk's pieces, in one round.
#[derive(Clone)]
pub(crate) struct Restored {
    restoration: Arc<Restoration>,
    needs: Arc<Needs>,
    /// Those of rows that it has, and those of runs.
    stretches: Arc<[Vec<Stretch>; 2]>,
}

impl Needs {
    pub fn new(seat: &Seat, round: &Arc<Round>) -> Arc<Self> {
        let (format, round) = (seat.format.clone(), round.clone());
        let reads = move |resumes| {
            let (wanted, format) = (round.reads(resumes), format.pack());
            let of_table = |table: usize| {
                let elements = elements_of(&format.staged[table], &wanted[table]);
                elements.into_iter().map(move |element| Part::Fields { table, element })
            };
            let parts = of_table(0).chain(of_table(1)).collect();
            Reads { parts, limit: PackLimit::of_fields(format, wanted.clone()), wanted }
        };
        Arc::new(Self(LazyLock::new(Box::new(move || [false, true].map(reads)))))
    }
}

impl Restored {
    /// That of a chunk, if it has retired rows.
    pub fn new(restoration: &Arc<Restoration>, needs: &Arc<Needs>, cut: &Cut) -> Option<Self> {
        let (all, pieces) = (cut.archived.as_ref()?.stretches(), restoration.archived.pieces());
        let in_pieces = |table: usize| {
            let mut parts = Vec::new();
            for Range { mut start, end } in all[table].iter().cloned() {
                while start < end {
                    let piece = pieces.partition_point(|piece| piece.of(table).end <= start);
                    let (own, first) = (pieces[piece].of(table), start);
                    start = end.min(own.end);
                    parts.push((piece, first - own.start..start - own.start));
                }
            }
            parts
        };
        Some(Self { restoration: restoration.clone(), needs: needs.clone(), stretches: [0, 1].map(in_pieces).into() })
    }

    fn reads(&self, resumes: bool) -> &Reads {
        &self.needs.0[usize::from(resumes)]
    }

    /// What spelling its columns takes.
    pub fn memory(&self, cut: &Cut, resumes: bool) -> usize {
        self.reads(resumes).limit.memory(&cut.runs)
    }

    /// Each part that it reads, with its piece's number.
    fn needed(&self, resumes: bool) -> Vec<(usize, Part)> {
        let pieces = self.stretches.each_ref().map(|all| BTreeSet::from_iter(all.iter().map(|it| it.0)));
        let of_part = |&part: &Part| pieces[part.table()].iter().map(move |&piece| (piece, part));
        Vec::from_iter(BTreeSet::from_iter(self.reads(resumes).parts.iter().flat_map(of_part)))
    }

    fn results(&self, (piece, part): (usize, Part)) -> &Made {
        &self.restoration.pieces[piece].parts[&part]
    }

    /// A part has the same slot whatever else is read.
    fn slot(&self, (piece, part): (usize, Part)) -> usize {
        let parts = &self.restoration.pieces[piece].parts;
        SLOTS.start + piece * parts.len() + parts.range(..part).count()
    }

    pub fn offers(&self) -> Vec<Input> {
        let either = BTreeSet::from_iter([false, true].into_iter().flat_map(|resumes| self.needed(resumes)));
        either.into_iter().flat_map(|it| self.results(it).offers(self.slot(it))).collect()
    }

    /// Adds the parts to a coordinator's other inputs, in the results that most of their holders have.
    pub fn choose(&self, inputs: Vec<Input>, resumes: bool, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        let slots = Vec::from_iter(self.needed(resumes).into_iter().map(|it| self.slot(it)));
        let offers = Vec::from_iter(offers.iter().copied().filter(|it| inputs.iter().all(|input| it.contains(input))));
        let chosen = (quorum..=offers.len()).rev().find_map(|holders| one_of_these(slots.clone(), &offers, holders))?;
        Some([inputs, chosen].concat())
    }

    /// Takes that choice out of a plan's inputs, and gives the chunk's own rows of each field, and its runs'. `None` unless it is just
    /// what the chunk needs, and this member has it. It may block.
    pub fn chosen(&self, seat: &Seat, inputs: &mut Vec<Input>, resumes: bool) -> Option<[Unpacked; 2]> {
        let named = Vec::from_iter(inputs.extract_if(.., |input| SLOTS.contains(&input.slot)));
        let needed = Some(self.needed(resumes)).filter(|needed| needed.len() == named.len())?;
        let mut tables = [Unpacked::new(), Unpacked::new()];
        for (own @ (piece, part), input) in needed.into_iter().zip(named) {
            let (Part::Fields { table, element }, all) = (part, self.results(own).fetch(self.slot(own), &input)?)
            else {
                return None;
            };
            let (fields, mut next) = (seat.format.pack().staged[table].elements[element].clone(), 0);
            let places = self.stretches[table].iter().map(|(piece, rows)| {
                next += rows.len();
                (*piece, rows.clone(), next - rows.len())
            });
            let places = Vec::from_iter(places.filter(|place| place.0 == piece));
            for (field, stored) in fields.clone().zip(all.chunks(all.len() / fields.len())) {
                let column = tables[table].entry(field).or_insert_with(|| Shares::zeros(next));
                places
                    .iter()
                    .for_each(|(_, rows, at)| column[*at..][..rows.len()].copy_from_slice(&stored[rows.clone()]));
            }
        }
        Some(tables)
    }

    /// Spells the chunk's columns from those, and unpacks any rows that it has in the window.
    pub async fn source(
        &self,
        cx: &mut Context,
        (seat, cut): (&Seat, &Cut),
        ids: &[BatchId],
        (fields, resumes): ([Unpacked; 2], bool),
    ) -> Result<Source, Halt> {
        let mut columns = [Unpacked::new(), Unpacked::new()];
        for (table, fields) in fields.into_iter().enumerate() {
            let (staged, rows) = (&seat.format.pack().staged[table], self.stretches[table].iter().map(|it| it.1.len()));
            columns[table] = spell(cx, staged, self.reads(resumes).wanted[table].clone(), (rows.sum(), fields)).await?;
        }
        Source::beside(cx, (seat, cut), ids, columns).await
    }

    /// Waits until this member has each part that it needs, or is excused from it.
    pub async fn made(&self, resumes: bool) {
        let lacking =
            self.needed(resumes).into_iter().filter(|&(piece, part)| !self.restoration.pieces[piece].has(part));
        let made = |own @ (piece, _)| async move {
            tokio::select! {
                biased;
                _ = self.results(own).first() => {}
                () = self.results(own).excused() => {}
                () = self.results((piece, Part::Packed)).excused() => {}
            }
        };
        if !join_all(lacking.map(made)).await.is_empty() {
            tokio::time::sleep(FOR_THE_OTHERS).await;
        }
    }

    /// Has its parts made, since too few hold the chunk's inputs. Those that this member has are made again only if it has all.
    pub async fn renew(&self) {
        let needed = self.needed(false);
        let has_all = needed.iter().all(|&own| !self.results(own).is_empty());
        for own @ (piece, part) in needed {
            if self.results((piece, Part::Packed)).is_empty() {
                self.results((piece, Part::Packed)).refill().await;
            }
            if has_all || self.results(own).is_empty() {
                self.restoration.pieces[piece].make_again(part).await;
            }
        }
    }
}

/// Works towards the pieces of some chunks in order, while they take no more than some `room` at a member. A chunk that `is_summed`
/// needs none.
pub(crate) async fn make(chunks: &[SumChunk], room: impl Fn() -> usize, is_summed: impl Fn(usize) -> bool) {
    let (mut under_way, mut held, mut begun) = (FuturesUnordered::new(), 0, BTreeSet::new());
    for (index, chunk) in chunks.iter().enumerate() {
        let Some(restored) = &chunk.restored else { continue };
        let mut pieces = BTreeMap::<usize, Vec<Part>>::new();
        for (piece, part) in restored.needed(chunk.expects_to_resume()) {
            pieces.entry(piece).or_default().push(part);
        }
        for (number, mut parts) in pieces {
            let (working, piece) =
                (&restored.restoration.pieces[number], &restored.restoration.archived.pieces()[number]);
            parts.retain(|&part| !working.has(part) && !begun.contains(&(number, part)));
            let Some(memory) =
                parts.iter().chain(parts.first().map(|_| &Part::Packed)).map(|it| it.memory(&chunk.seat, piece)).max()
            else {
                continue;
            };
            while held + memory > room()
                && let Some::<usize>(freed) = under_way.next().await
            {
                held -= freed;
            }
            if !is_summed(index) {
                begun.extend(parts.iter().map(|&part| (number, part)));
                held += memory;
                under_way.push(async move {
                    working.make(&parts).await;
                    memory
                });
            }
        }
    }
    under_way.count().await;
}
