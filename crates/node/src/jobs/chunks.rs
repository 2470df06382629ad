//! Cutting a partition's version into chunks, and summing one.

use std::ops::RangeInclusive;
use std::sync::Arc;

use ledgerline_committee::{Context, Halt, Input, Program, one_of_each_and_extra};
use ledgerline_engine::{Chunk, ChunkLimit, Round, Run, Summed};
use ledgerline_sharing::Digest;
use ledgerline_store::{BatchId, Error};

use super::slot::Slot;
use super::stock::Reserved;
use crate::seat::{LOGBOOKS, Saved, Seat, TRIPS};

/// Where a chunk lies. It may begin and end anywhere, even inside a run.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Cut {
    batches: RangeInclusive<u64>,
    /// The rows and the runs of its first batch that come before it.
    skipped_rows: usize,
    skipped_runs: usize,
    pub runs: Vec<Run>,
}

/// Cuts batches into chunks within `limit`, and of about one size, so that none is left to the end alone.
pub(super) fn cut(version: &[Saved], limit: ChunkLimit) -> Vec<Cut> {
    let all_runs = || version.iter().flat_map(|saved| saved.runs.iter());
    let (rows, runs) = (all_runs().map(|run| run.1).sum::<usize>(), all_runs().count());
    let most_rows = rows.div_ceil(rows.div_ceil(limit.rows).max(runs.div_ceil(limit.runs)).max(1));
    let (mut cuts, mut room) = (Vec::<Cut>::new(), 0);
    for saved in version {
        let mut skipped_rows = 0;
        for (skipped_runs, &(driver, mut left)) in saved.runs.iter().enumerate() {
            // A run of no rows is listed too, since it has a header.
            loop {
                if cuts.last().is_none_or(|last| room == 0 || last.runs.len() == limit.runs) {
                    cuts.push(Cut {
                        batches: saved.number..=saved.number,
                        skipped_rows,
                        skipped_runs,
                        runs: Vec::new(),
                    });
                    room = most_rows;
                }
                let (last, rows) = (cuts.last_mut().expect("there is one by now"), left.min(room));
                last.batches = *last.batches.start()..=saved.number;
                last.runs.push(Run { rows, driver: Digest(driver.0) });
                (skipped_rows, room, left) = (skipped_rows + rows, room - rows, left - rows);
                if left == 0 {
                    break;
                }
            }
        }
    }
    cuts
}

/// Commits to the runs of each chunk.
pub(super) fn name(cuts: &[Cut]) -> Digest {
    let runs = |cut: &Cut| Vec::from_iter(cut.runs.iter().map(|run| (run.driver, run.rows)));
    Digest::of("cut", &Vec::from_iter(cuts.iter().map(runs)))
}

/// The task of summing one chunk. Its first input is the sharings of the chunk's batches, named together. Its second is
/// what the round before made of the chunk, and its third is some stock; each unless somebody lacks it.
#[derive(Clone)]
pub(super) struct SumChunk {
    pub seat: Arc<Seat>,
    pub round: Arc<Round>,
    pub cut: Arc<Cut>,
    pub before: Arc<Slot<Summed>>,
    pub lots: Arc<Reserved>,
}

impl SumChunk {
    pub fn has_rows(&self) -> bool {
        self.held().is_some()
    }

    /// The sharings that the store has of the chunk's batches, if it has one of each.
    fn held(&self) -> Option<(Input, Vec<BatchId>)> {
        let held = self.seat.store.batches(self.cut.batches.clone()).ok()?;
        let ids: Vec<_> = held.into_iter().map(|held| held.id).collect();
        let name = Digest::of("sharings of a chunk", &Vec::from_iter(ids.iter().map(|id| id.name)));
        ids.iter().map(|id| id.sequence).eq(self.cut.batches.clone()).then_some((Input { slot: 0, name }, ids))
    }

    fn load(&self, ids: &[BatchId], before: Option<&Summed>) -> Result<Chunk, Error> {
        let Cut { skipped_rows, skipped_runs, runs, .. } = &*self.cut;
        let (snapshot, rows) = (self.seat.store.snapshot(ids)?, runs.iter().map(|run| run.rows).sum::<usize>());
        let trips = snapshot.select(TRIPS, *skipped_rows..skipped_rows + rows)?;
        let logbooks = snapshot.select(LOGBOOKS, *skipped_runs..skipped_runs + runs.len())?;
        let (mut trips, mut logbooks) = (trips.columns(), logbooks.columns());
        self.round.chunk(runs.clone(), before, |at| Ok(trips.read(at)?.into()), |at| Ok(logbooks.read(at)?.into()))
    }
}

impl Program for SumChunk {
    type Output = Summed;

    fn holdings(&self) -> Vec<Input> {
        self.held().map(|held| held.0).into_iter().chain(self.before.offers(1)).chain(self.lots.offer(2)).collect()
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        one_of_each_and_extra(1, offers, quorum)
    }

    async fn run(&self, cx: &mut Context) -> Result<Summed, Halt> {
        let (batches, ids) = self.held().ok_or(Halt::Abstained)?;
        let (mut before, inputs) = (None, cx.inputs().to_vec());
        if inputs.first() != Some(&batches) || !inputs.is_sorted_by(|a, b| a.slot < b.slot) {
            return Err(Halt::Abstained);
        }
        for extra in &inputs[1..] {
            match extra.slot {
                2 => self.lots.take(&extra.name).ok_or(Halt::Abstained)?.into_iter().for_each(|lot| cx.supply(lot)),
                _ => before = Some(self.before.chosen(1, extra).ok_or(Halt::Abstained)?),
            }
        }
        let chunk = self.load(&ids, before.as_deref()).inspect_err(|error| {
            tracing::warn!(%error, "cannot read a chunk");
            self.seat.doubt();
        });
        self.round.sum_chunk(cx, &chunk.map_err(|_| Halt::Abstained)?).await
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_committee::PublicKey;
    use ledgerline_ledger::Position;

    use super::*;

    #[test]
    fn chunks_cover_every_row_once_under_its_own_header_and_keep_to_the_limit() {
        let lengths: [&[usize]; 4] = [&[3, 40], &[1], &[2, 2, 2, 2, 2, 2, 2], &[17, 5]];
        let batch = |(number, runs): (usize, &&[usize])| Saved {
            number: number as u64,
            position: Position(0),
            sharing: Digest::default(),
            runs: runs.iter().map(|&rows| (PublicKey([0; 32]), rows)).collect(),
        };
        let version: Vec<_> = lengths.iter().enumerate().map(batch).collect();
        // Each row, as the number of its run in the whole version.
        let flat = lengths.concat();
        let owners: Vec<_> = flat.iter().enumerate().flat_map(|(run, &rows)| vec![run; rows]).collect();
        for (rows, runs) in [(1, 1), (7, 3), (16, 100), (1000, 2), (1000, 100)] {
            let mut covered = Vec::new();
            for cut in cut(&version, ChunkLimit { rows, runs }) {
                let before = lengths[..*cut.batches.start() as usize].concat();
                assert_eq!(before.iter().sum::<usize>() + cut.skipped_rows, covered.len());
                let first_run = before.len() + cut.skipped_runs;
                assert!(first_run + cut.runs.len() <= lengths[..=*cut.batches.end() as usize].concat().len());
                assert!(cut.runs.len() <= runs && cut.runs.iter().map(|run| run.rows).sum::<usize>() <= rows);
                covered.extend(cut.runs.iter().enumerate().flat_map(|(at, run)| vec![first_run + at; run.rows]));
            }
            assert_eq!(covered, owners);
        }
    }
}
