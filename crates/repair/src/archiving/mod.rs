//! Taking rows from packs to confirmed ciphertext. `docs/design/archive.md` describes the steps.
//!
//! An object takes two generations of the key table, each [made](crate::derive) like any derived batch. The first [adds its keys](keying).
//! Once the log has that, all members agree on them, and the rows are [encrypted](encrypting). The second has the same keys, and the
//! object's name in its directory. Its signers then [send the fragments](spreading), and confirm it.

mod contents;
mod due;
mod encrypting;
mod keying;
mod spreading;

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_archive::cipher::KEY;
use ledgerline_archive::directory::Directory;
use ledgerline_committee::budget::Use;
use ledgerline_committee::{Context, Halt, Scheduler};
use ledgerline_ledger::Ranges;
use ledgerline_ledger::archive::{Catalogued, Table};
use ledgerline_seat::Seat;
use ledgerline_sharing::{Digest, Shares};
use ledgerline_store::BatchId;
use tokio::time::sleep;

pub(crate) use self::due::TableDue;
use self::encrypting::Encrypting;
use self::keying::Keying;
pub(crate) use self::spreading::Spreader;
use crate::READYING;

/// Reading a directory and writing the next takes so many times its bytes.
const DIRECTORIES: usize = 4;

/// All that is public of a table that is being made.
pub(crate) struct Outline {
    pub from: Option<u32>,
    pub table: Table,
    pub directory: Bytes,
}

impl Outline {
    fn new(due: &TableDue, keys: u64, directory: &Directory, last: Catalogued) -> Arc<Self> {
        let (root, bytes) = directory.encode();
        let directory_bytes = bytes.len() as u64;
        let end = due.from.as_ref().map_or(0, Table::end).max(due.batches.end);
        let table = Table { generation: due.generation, keys, directory: root, directory_bytes, last, end };
        Arc::new(Self { from: due.from.as_ref().map(|it| it.generation), table, directory: bytes.into() })
    }
}

/// The recipe of either generation. Its first part gives the table's keys, and any others the ciphertext.
pub(crate) enum Tabling {
    Keying(Keying),
    Encrypting(Box<Encrypting>),
}

impl Tabling {
    /// Waits until this member has all that is public of the object and of the last table.
    pub async fn prepare(seat: &Arc<Seat>, due: &TableDue, scheduler: &Scheduler) -> Self {
        let memory = DIRECTORIES * due.from.as_ref().map_or(0, |table| table.directory_bytes as usize);
        loop {
            let _memory = scheduler.charge(Use::Results, memory);
            let prepared = match due.has_keys {
                true => Encrypting::prepare(seat, due).await.map(|it| Self::Encrypting(it.into())),
                false => Keying::prepare(seat, due).await.map(Self::Keying),
            };
            if let Some(prepared) = prepared {
                return prepared;
            }
            tracing::warn!(tenure = ?seat.tenure, batches = ?due.batches, "cannot yet list the uploads of an object");
            sleep(READYING).await;
        }
    }

    /// Commits to what its parts compute.
    pub fn name(&self) -> Digest {
        match self {
            Self::Keying(it) => it.name(),
            Self::Encrypting(it) => it.name(),
        }
    }

    pub fn keys(&self) -> u64 {
        match self {
            Self::Keying(it) => it.outline.table.keys,
            Self::Encrypting(it) => it.keyed.keys,
        }
    }

    pub fn parts(&self) -> usize {
        match self {
            Self::Keying(_) => 1,
            Self::Encrypting(it) => 1 + it.parts.len(),
        }
    }

    pub fn reads(&self, part: usize) -> &Ranges {
        match self {
            Self::Keying(it) => &it.reads,
            Self::Encrypting(it) => part.checked_sub(1).map_or(&it.table, |part| &it.parts[part].reads),
        }
    }

    pub fn memory(&self, part: usize) -> usize {
        let keys = 2 * self.keys() as usize * KEY * size_of::<u64>();
        match (self, part.checked_sub(1)) {
            (Self::Encrypting(it), Some(part)) => keys + it.parts[part].memory(),
            _ => keys,
        }
    }

    pub async fn compute(&self, cx: &mut Context, seat: &Seat, part: usize, ids: &[BatchId]) -> Result<Shares, Halt> {
        match (self, part.checked_sub(1)) {
            (Self::Keying(it), _) => it.compute(cx, seat, ids.first()).await,
            (Self::Encrypting(_), None) => Ok(crate::read(seat, || seat.key_shares(ids[0]))?.into_shares()),
            (Self::Encrypting(it), Some(part)) => it.compute(cx, seat, part, ids).await,
        }
    }

    /// The bytes that it takes to [conclude](Self::conclude), if that is still to be done.
    pub fn memory_to_conclude(&self) -> Option<usize> {
        let Self::Encrypting(it) = self else { return None };
        it.outline.get().is_none().then(|| it.memory_to_conclude())
    }

    /// Builds the object from a result of each part, and writes it to disk, unless that is done. This blocks.
    pub fn conclude(&self, seat: &Seat, parts: &[Arc<Shares>]) {
        if let Self::Encrypting(it) = self {
            it.conclude(seat, &parts[1..]);
        }
    }

    /// It is known only once the object is built.
    pub fn outline(&self) -> Option<Arc<Outline>> {
        match self {
            Self::Keying(it) => Some(it.outline.clone()),
            Self::Encrypting(it) => it.outline.get().cloned(),
        }
    }

    /// The table's columns, one after another.
    pub fn assemble(parts: &[Arc<Shares>]) -> Shares {
        (0..KEY).flat_map(|lane| parts[0].iter().skip(lane).step_by(KEY).copied()).collect()
    }
}
