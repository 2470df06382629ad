//! The path by which the runtime reaches a term's files.
//!
//! At each start the runtime flushes the *whole file system* that its folder is on, to be sure of what an earlier process
//! wrote there. On a busy disk that takes minutes, and there is a start in every term. So we flush the folder's own files,
//! as the runtime does on other systems, and give it a link that leads to an empty folder in memory until it has started.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};

use ledgerline_disk::Dir;
use ledgerline_sharing::{Digest, Seed};

pub const FILES: &str = "log";
const MEMORY: &str = "/dev/shm";

pub struct Door {
    link: PathBuf,
    /// Where the link leads at first. Without such a place it leads to the files, and the start is slow.
    porch: Option<PathBuf>,
    /// The runtime's own lock ends up in the porch, so this one keeps two runs apart.
    _lock: File,
}

impl Door {
    /// Waits until no earlier run uses the files in `folder`, and all that it wrote is on the disk.
    pub fn new(folder: &Dir) -> io::Result<Self> {
        folder.make_folder(FILES)?;
        let folder = folder.path();
        let lock = File::create(folder.join("lock"))?;
        lock.lock()?;
        flush(&folder.join(FILES))?;
        File::open(folder)?.sync_all()?;

        let porch = Path::new(MEMORY).join(format!("ledgerline-{}", Digest::of("porch", &Seed::fresh().0)));
        let porch = DirBuilder::new().mode(0o700).create(&porch).is_ok().then_some(porch);
        let door = Self { link: folder.join("door"), porch, _lock: lock };
        door.lead_to(door.porch.as_deref().unwrap_or(Path::new(FILES)))?;
        Ok(door)
    }

    pub fn path(&self) -> &Path {
        &self.link
    }

    /// Makes the link lead to the files. Nothing may be stored before this.
    pub fn open(&self) -> io::Result<()> {
        self.lead_to(Path::new(FILES))?;
        self.clear_porch();
        Ok(())
    }

    fn lead_to(&self, target: &Path) -> io::Result<()> {
        // A restored backup may have a folder in the link's place. If this fails, so does what follows.
        _ = fs::remove_dir_all(&self.link);
        symlink(target, &self.link)
    }

    fn clear_porch(&self) {
        self.porch.iter().for_each(|porch| _ = fs::remove_dir_all(porch));
    }
}

impl Drop for Door {
    fn drop(&mut self) {
        self.clear_porch();
    }
}

fn flush(path: &Path) -> io::Result<()> {
    if path.metadata()?.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| flush(&entry?.path()))?;
    }
    File::open(path)?.sync_all()
}
