//! A pack's metadata: the number, the position and the papers of each of its sources. All of it is public.
//!
//! It is a table, and then each source's papers in turn. So a driver's are read without the thousands of others.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ledgerline_ledger::Position;
use ledgerline_messages::saving::Papers;
use ledgerline_messages::wire;
use ledgerline_store::{BatchId, Error, Snapshot};

use super::Saved;

#[derive(BorshSerialize, BorshDeserialize)]
struct Line {
    number: u64,
    position: Position,
    /// Where its papers end, counted from the end of the table.
    end: u32,
}

/// The length of a table with so many lines.
fn table_bytes(lines: usize) -> usize {
    size_of::<u32>() + lines * (2 * size_of::<u64>() + size_of::<u32>())
}

/// The directory of some sources, given how many uploads each has, and the papers of all those in order. `None` unless they add up.
pub(super) fn encode<'a>(sources: impl Iterator<Item = (&'a Saved, usize)>, mut papers: &[Papers]) -> Option<Bytes> {
    let (mut table, mut body) = (Vec::new(), Vec::new());
    for (&Saved { number, position, .. }, uploads) in sources {
        body.extend(wire::encode(&papers.split_off(..uploads)?));
        table.push(Line { number, position, end: body.len() as u32 });
    }
    papers.is_empty().then(|| [&wire::encode(&table), &body[..]].concat().into())
}

/// That of one pack in a snapshot.
pub struct Directory<'a> {
    snapshot: &'a Snapshot,
    at: usize,
    id: BatchId,
    table: Vec<Line>,
}

impl<'a> Directory<'a> {
    /// Reads its table. Like all else here, this blocks.
    pub fn open(snapshot: &'a Snapshot, at: usize, id: BatchId) -> Result<Self, Error> {
        let lines: u32 = decode(id, &snapshot.some_metadata(at, 0..table_bytes(0))?)?;
        let table = decode(id, &snapshot.some_metadata(at, 0..table_bytes(lines as usize))?)?;
        Ok(Self { snapshot, at, id, table })
    }

    /// The position and the papers of one source.
    pub fn get(&self, number: u64) -> Result<(Position, Vec<Papers>), Error> {
        let line = self.table.binary_search_by_key(&number, |it| it.number).map_err(|_| Error::Missing(self.id))?;
        let (start, body) = (self.table[..line].last().map_or(0, |it| it.end), table_bytes(self.table.len()));
        let bytes =
            self.snapshot.some_metadata(self.at, body + start as usize..body + self.table[line].end as usize)?;
        Ok((self.table[line].position, decode(self.id, &bytes)?))
    }

    /// Whether it has the very batch that the log has. A decree may have given the number to another, but never the position.
    pub(crate) fn has(&self, saved: &Saved) -> bool {
        let line = self.table.binary_search_by_key(&saved.number, |it| it.number);
        line.is_ok_and(|line| self.table[line].position == saved.position)
    }

    /// The number and the papers of each source, in order.
    pub(crate) fn sources(&self) -> Result<Vec<(u64, Vec<Papers>)>, Error> {
        let mut body = &self.snapshot.some_metadata(self.at, table_bytes(self.table.len())..usize::MAX)?[..];
        let next = |line: &Line| Ok((line.number, Vec::deserialize(&mut body).map_err(|_| Error::Damaged(self.id))?));
        self.table.iter().map(next).collect()
    }

    /// The papers of all, in order.
    pub(crate) fn papers(&self) -> Result<Vec<Papers>, Error> {
        Ok(self.sources()?.into_iter().flat_map(|(_, papers)| papers).collect())
    }
}

fn decode<T: BorshDeserialize>(id: BatchId, bytes: &[u8]) -> Result<T, Error> {
    borsh::from_slice(bytes).map_err(|_| Error::Damaged(id))
}
