//! Writing a voting member's share and bar again, if their files are deleted, replaced or damaged.
//!
//! They are read only at a start. So such losses would add up unseen, and stop the log when their members next start together.

use std::io;
use std::time::Duration;

use ledgerline_disk::Dir;

use crate::bar::Bar;
use crate::door::FILES;
use crate::journals::VOTES;
use crate::keys::Keyring;

const PAUSE: Duration = Duration::from_secs(10);

pub async fn run(folder: Dir, keys: Keyring, bar: Bar) {
    loop {
        tokio::time::sleep(PAUSE).await;
        if let Err(error) = mend(&folder, &keys, bar) {
            tracing::warn!(%error, "cannot mend a council file");
        }
    }
}

fn mend(folder: &Dir, keys: &Keyring, bar: Bar) -> io::Result<()> {
    // A share on disk says that the journal beside it was kept. If that is gone too, the next view begins another.
    match folder.folder(format!("{FILES}/{VOTES}"))? {
        Some(journal) if !journal.list()?.is_empty() => bar.mend(folder).and_then(|()| keys.mend(folder)),
        _ => Ok(()),
    }
}
