//! Reading the log of a folder that another process may be running on.

use std::path::Path;

use ledgerline_client::Replica;
use ledgerline_council::CertifiedBlock;
use ledgerline_disk::{Dir, Result};

use super::saved::{self, SavedBlocks};
use crate::Folder;

/// A replica that has come as far as the folder's disk allows.
pub fn peek(folder: &Folder) -> Result<Replica> {
    match folder.site()?.has("data/log")? {
        true => read(folder, &Dir::open(&folder.data().join("log"))?),
        false => Ok(Replica::new(folder.network()?.into())),
    }
}

/// The same for any folder that has its log.
pub(super) fn read(folder: &Folder, dir: &Dir) -> Result<Replica> {
    let replica = Replica::new(folder.network()?.into());
    // The blocks come first, since a node lets go of them only when a later snapshot is on disk.
    let mut blocks = SavedBlocks::read(dir)?;
    if let Some((_, snapshot)) = saved::snapshot(dir, &replica)?.and_then(|verified| verified.snapshot) {
        replica.publish(snapshot.into());
    }
    while let Some(verified) = blocks.next(&replica)? {
        verified.blocks.iter().for_each(|certified| replica.publish(replica.step(&certified.block)));
    }
    Ok(replica)
}

/// The blocks that lie beside a copy of a node's snapshot, in order. They have yet to be verified.
pub fn blocks_beside(snapshot: &Path) -> Result<Vec<CertifiedBlock>> {
    let dir = Dir::open(&snapshot.with_file_name("."))?;
    Ok(if dir.has("blocks")? { SavedBlocks::read(&dir)?.iter().cloned().collect() } else { Vec::new() })
}
