//! The tasks that work out the [slices](super::slices) of a round's chunks.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream;
use futures::stream::StreamExt;
use ledgerline_committee::{Context, Fallback, Halt, Input, Place, Program, one_of_each};
use ledgerline_engine::DerivedCircuit;
use ledgerline_seat::cuts::Source;
use ledgerline_sharing::Shares;
use ledgerline_tasks::spill::Stowed;

use super::blocking;
use super::chunks::SumChunk;
use super::disk_mask_pool::Allotment;
use super::slices::Slice;
use super::slot::Slot;

/// Members end a slice at different times, and one that answers the chunk's roll call before that is left out.
const FOR_THE_OTHERS: Duration = Duration::from_millis(300);

/// The slices that a chunk will need, going by what the log says that a quorum holds.
async fn expected(chunk: &SumChunk) -> Vec<&Slice> {
    if chunk.slices.is_empty() {
        return Vec::new();
    }
    let find = async || {
        let own = chunk.clone();
        if !blocking(move || own.has_rows()).await {
            chunk.handed_over().await;
        }
        let own = chunk.clone();
        blocking(move || if own.has_rows() { own.slices.slicing.needed(&own.rows_to_derive()) } else { Vec::new() })
            .await
    };
    chunk.slices.expected.get_or_init(find).await.iter().map(|&slice| &chunk.slices.all[slice]).collect()
}

/// Works towards those of some chunks in order, so many at a time. A chunk that `is_summed` needs none.
pub(super) async fn make(chunks: &[SumChunk], at_once: impl Fn() -> usize, is_summed: impl Fn(usize) -> bool) {
    let mut under_way = stream::FuturesUnordered::new();
    for (index, chunk) in chunks.iter().enumerate() {
        for slice in expected(chunk).await {
            while under_way.len() >= at_once() && under_way.next().await.is_some() {}
            if !is_summed(index) && slice.results.is_empty() {
                drop(slice.results.refill());
                under_way.push(slice.made());
            }
        }
    }
}

/// Waits for one chunk's.
pub(super) async fn made(chunk: &SumChunk) {
    let slices = expected(chunk).await;
    if !join_all(slices.into_iter().map(Slice::made)).await.is_empty() {
        tokio::time::sleep(FOR_THE_OTHERS).await;
    }
}

/// The task of working out one slice's columns. Its inputs are the chunk's batches, and any mask batches of masks.
pub(super) struct DeriveSlice {
    chunk: SumChunk,
    pub(crate) index: usize,
}

impl DeriveSlice {
    pub(crate) fn all(chunk: &SumChunk) -> impl Iterator<Item = Self> {
        (0..chunk.slices.all.len()).map(|index| Self { chunk: chunk.clone(), index })
    }

    pub(crate) fn results(&self) -> Arc<Slot<Stowed<Shares>>> {
        self.chunk.slices.all[self.index].results.clone()
    }

    fn masks(&self) -> &Allotment {
        &self.chunk.slices.all[self.index].masks
    }

    fn rows(&self) -> Range<usize> {
        self.chunk.slices.slicing.rows_of(self.index)
    }

    fn circuit(&self) -> &DerivedCircuit {
        self.chunk.round.derived_circuit(false).expect("only such rounds have slices")
    }
}

impl Program for DeriveSlice {
    type Output = Stowed<Shares>;

    fn holdings(&self) -> Vec<Input> {
        self.chunk.held().map(|held| held.0).into_iter().chain(self.masks().offers()).collect()
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        Some(self.masks().choose(one_of_each(1, offers, quorum)?, offers))
    }

    fn fallback(&self) -> Option<&Fallback> {
        Some(&self.chunk.fallback).filter(|_| self.chunk.cut.unpacking.is_none())
    }

    fn choose_for_crew(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        Some(self.masks().choose_for_crew(one_of_each(1, offers, quorum)?, offers, quorum))
    }

    fn excuses(&self, left_out: Place) -> bool {
        self.chunk.excuses(left_out)
    }

    fn is_chunk(&self) -> bool {
        true
    }

    fn memory(&self) -> usize {
        self.circuit().memory(self.rows().len()) + self.chunk.cut.unpacking.unwrap_or(0)
    }

    fn rank(&self) -> u64 {
        self.chunk.rank
    }

    fn rotation(&self) -> Option<usize> {
        Some((self.chunk.rank as usize).wrapping_mul(self.chunk.slices.all.len()).wrapping_add(self.index))
    }

    async fn run(&self, cx: &mut Context) -> Result<Self::Output, Halt> {
        let (chunk, circuit, rows) = (&self.chunk, self.circuit(), self.rows());
        if cx.is_idle() {
            self.masks().discard(cx.inputs());
            return Ok(chunk.spill_store.stow(cx.await_result(circuit.width() * rows.len()).await?));
        }
        let (batches, ids) = chunk.held().ok_or(Halt::Abstained)?;
        let mut inputs = cx.inputs().to_vec();
        cx.allow_masks();
        cx.bring(self.masks().take(&mut inputs).ok_or(Halt::Abstained)?);
        if inputs != [batches] {
            return Err(Halt::Abstained);
        }
        let source = Source::open(cx, (&chunk.seat, &chunk.cut), &ids, || [circuit.reads(), [].into()]).await?;
        let trips = chunk.cut.read(&chunk.seat, &source, |column, _| {
            circuit.chunk(rows.len(), |at| Ok(column(at)?[rows.clone()].into()))
        });
        let columns = circuit.run(cx, &trips.map_err(|error| chunk.abstain(&error))?).await?;
        Ok(chunk.spill_store.stow(cx.share_result(Shares::concat(columns.iter().map(Arc::as_ref))).await?))
    }
}
