//! Keeping count of the files that have no name, which no walk of a folder finds.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, Weak};

/// Those of this process, each with its folder's absolute path.
static OPEN: Mutex<Vec<(PathBuf, Weak<fs::File>)>> = Mutex::new(Vec::new());

pub(crate) fn note(folder: &Path, file: &Arc<fs::File>) {
    let mut open = OPEN.lock().unwrap_or_else(PoisonError::into_inner);
    open.retain(|(_, file)| file.strong_count() > 0);
    open.push((folder.to_owned(), Arc::downgrade(file)));
}

/// How much of the disk this process's [nameless files](crate::Dir::nameless_file) in a folder take. Holes take none.
pub fn nameless_bytes(folder: &Path) -> u64 {
    let Ok(folder) = std::path::absolute(folder) else { return 0 };
    let open = OPEN.lock().unwrap_or_else(PoisonError::into_inner);
    let files = Vec::from_iter(open.iter().filter(|(own, _)| *own == folder).filter_map(|(_, file)| file.upgrade()));
    drop(open);
    files.iter().filter_map(|file| file.metadata().ok()).map(|it| it.blocks() * 512).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Dir;

    #[test]
    fn a_nameless_file_counts_in_its_own_folder_until_it_is_closed() {
        let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let file = Dir::open(own.path()).unwrap().nameless_file().unwrap();
        file.write_at(1 << 30, &vec![1; 1 << 20]).unwrap();
        assert!((1 << 20..1 << 29).contains(&nameless_bytes(own.path())));
        assert_eq!(nameless_bytes(other.path()), 0);
        drop(file);
        assert_eq!(nameless_bytes(own.path()), 0);
    }
}
