//! Reading retired uploads back from the archive.
//!
//! Each member [fetches](Seat::archived) the listings itself, by the names in the catalogue, since the key check covers no element of
//! the ciphertext. The committee then [decrypts](Archived::restore) some of their rows into packed ones. Those are an attempt's
//! result like any other: the log knows nothing of them, and no later committee is handed them.

mod decrypting;
mod fetching;
mod sought;

use std::ops::Range;
use std::sync::Arc;

use ledgerline_committee::PublicKey;
use ledgerline_disk::File;
use ledgerline_ledger::Position;
use ledgerline_sharing::Digest;

pub use self::fetching::Unread;
pub use self::sought::Sought;

/// The most rows that one attempt should decrypt. Fewer spend more on their 400 steps, and more leave room for too few at once.
pub const PIECE_ROWS: usize = 12_288;

/// Some retired uploads, none of them erased or lost. Their rows and their runs are numbered through all of them.
///
/// They come in groups of objects, the oldest first, and within a group by driver. So a few drivers' rows lie in few pieces.
pub struct Archived {
    /// All are in batches below this.
    pub below: u64,
    pub(crate) uploads: Vec<Found>,
    pieces: Vec<Piece>,
    /// Has their ciphertext, which would take 50 MB of memory.
    file: File,
}

/// One of those.
pub struct Found {
    /// Whose it is.
    pub driver: PublicKey,
    /// The number of its batch.
    pub batch: u64,
    /// The position that saved it.
    pub saved: Position,
    /// The length of each run.
    pub runs: Box<[u32]>,
    /// The number of its first row.
    pub row: usize,
    /// That of its first run.
    pub(crate) run: usize,
    /// Where the file has its [`Sealed`](decrypting::Sealed), and the hash of that.
    bytes: Range<u64>,
    hash: Digest,
}

/// Some consecutive rows, which are restored together.
#[derive(Clone)]
pub struct Piece {
    /// Commits to those very rows. It is the same whatever else was fetched with them.
    pub name: Digest,
    /// Their numbers.
    pub rows: Range<usize>,
    /// Those of the runs that begin in it.
    pub runs: Range<usize>,
}

/// Some of the uploads that have been fetched.
#[derive(Clone)]
pub struct Chosen {
    pub(crate) from: Arc<Archived>,
    pub(crate) uploads: Vec<usize>,
}

impl Piece {
    /// Its rows for table 0, and its runs for table 1.
    pub fn of(&self, table: usize) -> Range<usize> {
        [&self.rows, &self.runs][table].clone()
    }
}

impl Found {
    /// The numbers of its rows.
    pub fn rows(&self) -> Range<usize> {
        self.row..self.row + self.runs.iter().map(|&rows| rows as usize).sum::<usize>()
    }

    /// The rows of each run.
    pub(crate) fn rows_of_runs(&self) -> impl Iterator<Item = Range<usize>> {
        self.runs.iter().scan(self.row, |next, &rows| Some(std::mem::replace(next, *next + rows as usize)..*next))
    }
}

impl Archived {
    /// How many rows they have, padding included.
    pub fn rows(&self) -> usize {
        self.pieces.last().map_or(0, |last| last.rows.end)
    }

    /// Each of them, in order.
    pub fn uploads(&self) -> &[Found] {
        &self.uploads
    }

    /// Those rows, cut between uploads, unless one alone is too long.
    pub fn pieces(&self) -> &[Piece] {
        &self.pieces
    }

    /// The first row of each run that begins in a piece, counted from that piece's.
    pub fn headers_of(&self, piece: &Piece) -> Vec<usize> {
        let firsts = self.reaching(&piece.rows).iter().flat_map(Found::rows_of_runs).map(|rows| rows.start);
        firsts.filter(|row| piece.rows.contains(row)).map(|row| row - piece.rows.start).collect()
    }

    /// Picks some by their batches' numbers, the positions that saved them, and their drivers.
    pub fn choose(self: &Arc<Self>, is_chosen: impl Fn(u64, Position, &PublicKey) -> bool) -> Chosen {
        let chosen = self.uploads.iter().enumerate().filter(|(_, it)| is_chosen(it.batch, it.saved, &it.driver));
        Chosen { from: self.clone(), uploads: chosen.map(|(at, _)| at).collect() }
    }

    /// The uploads that have any of some rows.
    fn reaching(&self, rows: &Range<usize>) -> &[Found] {
        let first = self.uploads.partition_point(|it| it.row <= rows.start).saturating_sub(1);
        &self.uploads[first..self.uploads.partition_point(|it| it.row < rows.end).max(first)]
    }

    /// Cuts all the rows that are in no piece yet into pieces of about one size.
    fn cut_into_pieces(&mut self) {
        let (mut start, end) = (self.rows(), self.uploads.last().map_or(0, |last| last.rows().end));
        while start < end {
            let most = start + (end - start).div_ceil((end - start).div_ceil(PIECE_ROWS));
            let next = self.reaching(&(most - 1..most))[0].rows();
            let ends = [next.end, next.start].into_iter().find(|&it| it > start && it - start <= PIECE_ROWS);
            let rows = start..ends.unwrap_or(start + PIECE_ROWS);
            let (uploads, first_run) = (self.reaching(&rows), self.pieces.last().map_or(0, |last| last.runs.end));
            let runs = uploads.iter().flat_map(Found::rows_of_runs).filter(|run| rows.contains(&run.start)).count();
            let hashes = Vec::from_iter(uploads.iter().map(|upload| upload.hash));
            let name = Digest::of("piece of the archive", &(hashes, start - uploads[0].row, rows.len()));
            start = rows.end;
            self.pieces.push(Piece { name, rows, runs: first_run..first_run + runs });
        }
    }
}

impl Chosen {
    /// How many rows they have, padding included.
    pub fn rows(&self) -> usize {
        self.uploads.iter().map(|&at| self.from.uploads[at].rows().len()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_have_every_row_and_header_once_and_part_only_an_upload_that_is_too_long() {
        let file = ledgerline_disk::Dir::open(&std::env::temp_dir()).unwrap().nameless_file().unwrap();
        let (mut all, mut starts) = (Archived { below: 1, uploads: Vec::new(), pieces: Vec::new(), file }, Vec::new());
        let long = [4, 3 * PIECE_ROWS as u32, 8];
        for group in [vec![&[4, 8][..]; 3000], vec![&[12], &long, &[4]], vec![], vec![&[4]]] {
            for runs in group {
                let (row, run) = all.uploads.last().map_or((0, 0), |it| (it.rows().end, it.run + it.runs.len()));
                let (driver, saved, hash) = (PublicKey([0; 32]), Position(0), Digest::of("upload", &row));
                let found = Found { driver, batch: 0, saved, runs: runs.into(), row, run, bytes: 0..0, hash };
                starts.extend(found.rows_of_runs().map(|rows| rows.start));
                all.uploads.push(found);
            }
            all.cut_into_pieces();
        }
        let pieces = all.pieces();
        assert!(pieces.iter().flat_map(|it| it.rows.clone()).eq(0..36_032 + 3 * PIECE_ROWS));
        assert!(pieces.iter().flat_map(|it| it.runs.clone()).eq(0..starts.len()));
        let headers =
            |piece: &Piece| Vec::from_iter(all.headers_of(piece).into_iter().map(|row| piece.rows.start + row));
        assert!(pieces.iter().flat_map(headers).eq(starts));
        let is_parted = |piece: &&Piece| all.reaching(&piece.rows)[0].row != piece.rows.start;
        assert!(pieces.iter().filter(is_parted).all(|piece| *all.reaching(&piece.rows)[0].runs == long));
        assert!(pieces.iter().all(|piece| piece.rows.len() <= PIECE_ROWS));
        assert_eq!(std::collections::BTreeSet::from_iter(pieces.iter().map(|it| it.name)).len(), pieces.len());
    }
}
