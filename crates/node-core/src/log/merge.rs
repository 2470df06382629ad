//! Making one log of two that a node has kept in different folders.

use ledgerline_disk::{Dir, FileError, Result};
use ledgerline_ledger::{History, State};

use super::histories::{Histories, Title};
use super::{decrees, doubt, peek, saved, watermark};
use crate::Folder;

/// Leaves `into` with the later of the two states, and with every record of that which either has.
pub(crate) fn merge(folder: &Folder, from: &Dir, into: &Dir) -> Result<()> {
    let [theirs, ours] = [peek::read(folder, from)?, peek::read(folder, into)?].map(|replica| replica.current());
    let is_later =
        theirs.tip.height > 0 && (theirs.state.era(), theirs.tip.height) >= (ours.state.era(), ours.tip.height);
    let state = if is_later { &theirs.state } else { &ours.state };
    merge_books(folder, state, from, into)?;
    // The records are safe before the blocks that they came from are gone, and the mark before any block is.
    let files = [&watermark::FILES[..], &[doubt::FILE], &saved::SNAPSHOTS, &saved::BLOCKS].concat();
    files.into_iter().filter(|_| is_later).try_for_each(|file| into.copy_from(from, file))
}

fn merge_books(folder: &Folder, state: &State, from: &Dir, into: &Dir) -> Result<()> {
    let (ours, book_of) = (into.list()?, |file: &str| file.split('.').next().map(str::to_owned));
    for file in from.list()?.iter().filter(|it| Title::is_file(&it.name)) {
        if !ours.iter().any(|it| book_of(&it.name) == book_of(&file.name)) {
            into.copy_from(from, &file.name)?;
        }
    }
    let [theirs, ours] = [from, into].map(|dir| Histories::new(dir.clone()));
    [&theirs, &ours].iter().for_each(|it| it.drop_positions(decrees::dropped(&[], state.council().restarts())));
    let volumes = theirs.volumes()?.into_iter().map(History::Public);
    let own = Title::kept_by(&folder.id()?, state).into_iter().filter(|it| matches!(it, Title::Whole(_)));
    for history in own.map(Title::history).chain(volumes).filter(|&it| state.history(it).is_ok()) {
        let title = Title::Whole(history);
        theirs.prepare(title, state);
        // A book from before an amendment shows that it does not fit only once it is full, and then begins afresh.
        for _ in 0..2 {
            let unread = || FileError::at(into.path())(std::io::Error::other(format!("cannot read {history}")));
            for index in ours.gaps(history, state).ok_or_else(unread)?.iter() {
                theirs.record(title, index).iter().for_each(|record| _ = ours.append(title, index, record));
            }
            ours.next_missing(title, state);
        }
    }
    ours.sync()
}
