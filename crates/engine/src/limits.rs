//! How large a job may be.

use ledgerline_query::Refusal;
use ledgerline_sharing::Fp;

use crate::ChunkLimit;

/// Beyond this, a chunk without masks would have only a few dozen rows.
pub(crate) const MAX_GATES: usize = 4096;

/// A round's sums are the outputs of one step, and one transfer.
pub(crate) const MAX_SUMS: usize = 1 << 20;

/// What one entry of the log has room for, less some for the refusals of a study's questions that do not fit.
pub(crate) const ROOM_BYTES: usize = 960 << 10;

/// What a job may leave with a member until it ends, if no chunk is summed twice. Most of so much goes to its disk, of which this is
/// about half of what a node has free by default.
const MAX_KEPT_MB: usize = 8 << 10;

/// Each chunk's task and slot take about 8 kB in each round, and those stay in memory.
const MAX_TASKS: usize = 1 << 16;

/// A transfer names each chunk, among 16,384 inputs at most. Some room is left for those that were summed again.
const MAX_CHUNKS: usize = 15_000;

pub(crate) fn too_large(what: &'static str, found: usize, max: usize) -> Result<(), Refusal> {
    if found > max { Err(Refusal::TooLarge { what, found, max }) } else { Ok(()) }
}

/// `limit` is the tightest of any round.
pub(crate) fn check_kept(
    elements: usize,
    rounds: usize,
    limit: ChunkLimit,
    [rows, runs]: [usize; 2],
) -> Result<(), Refusal> {
    let megabytes = (elements * size_of::<Fp>()) >> 20;
    too_large("megabytes for a node to keep, with this many cells and trips", megabytes, MAX_KEPT_MB)?;
    let chunks = limit.most_chunks(rows, runs);
    too_large("chunks to sum in one partition", chunks, MAX_CHUNKS)?;
    too_large("chunks to sum in one partition, over all rounds", chunks * rounds, MAX_TASKS)
}
