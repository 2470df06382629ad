//! The desk's one file, with two sorted sets: the hashes of the unspent invitations, and the enrolled pseudonyms.
//!
//! A file for each would tell by its times and its inode who was given which, and when they joined.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io::{self, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_client::files;
use ledgerline_committee::PublicKey;
use ledgerline_sharing::{Digest, Prg, Seed};

pub struct Register {
    folder: PathBuf,
    /// The file as it last was. At two million drivers it has 64 MB, which no stranger may have the desk read.
    known: Option<(Sets, Stamp)>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Sets {
    invitations: BTreeSet<Digest>,
    enrolled: BTreeSet<PublicKey>,
    #[borsh(skip)]
    is_changed: bool,
}

/// Tells whether a file has been replaced or written to.
struct Stamp {
    metadata: Metadata,
    /// While it is open, no other file can get its inode.
    _file: File,
}

impl Stamp {
    fn of(file: File) -> io::Result<Self> {
        Ok(Self { metadata: file.metadata()?, _file: file })
    }

    fn marks(&self) -> impl Eq + use<> {
        let it = &self.metadata;
        (it.dev(), it.ino(), it.len(), it.ctime(), it.ctime_nsec())
    }
}

impl Sets {
    /// Whether a pseudonym is enrolled, if need be by spending the invitation.
    pub fn admit(&mut self, pseudonym: PublicKey, code: Option<&str>) -> bool {
        if !self.enrolled.contains(&pseudonym) && code.is_some_and(|code| self.invitations.remove(&invitation(code))) {
            self.enrolled.insert(pseudonym);
            self.is_changed = true;
        }
        self.enrolled.contains(&pseudonym)
    }
}

impl Register {
    /// The one in a cooperative's folder.
    pub fn open(home: &Path) -> io::Result<Self> {
        let folder = home.join("desk");
        fs::create_dir_all(&folder)?;
        File::open(home)?.sync_all()?;
        Ok(Self { folder, known: None })
    }

    /// New codes of 96 bits, in groups that can be read aloud.
    pub fn invite(&mut self, count: usize) -> io::Result<Vec<String>> {
        let code = |_| Prg::new(&Seed::fresh()).bytes::<12>().chunks(2).map(hex::encode).collect::<Vec<_>>().join("-");
        let codes = Vec::from_iter((0..count).map(code));
        self.amend(|sets| {
            sets.invitations.extend(codes.iter().map(|code| invitation(code)));
            sets.is_changed = true;
        })?;
        Ok(codes)
    }

    /// One process at a time changes the register, and the disk has it before this returns.
    pub fn amend<T>(&mut self, change: impl FnOnce(&mut Sets) -> T) -> io::Result<T> {
        let (folder, path) = (File::open(&self.folder)?, self.folder.join("register"));
        folder.lock()?;
        let mut stamp = path.try_exists()?.then(|| Stamp::of(File::open(&path)?)).transpose()?;
        let mut sets = match (self.known.take(), &stamp) {
            (_, None) => Sets::default(),
            (Some((sets, known)), Some(stamp)) if known.marks() == stamp.marks() => sets,
            _ => {
                // Whoever wrote it may have died before the disk had its name.
                folder.sync_all()?;
                borsh::from_reader(&mut BufReader::new(File::open(&path)?))?
            }
        };
        let outcome = change(&mut sets);
        if std::mem::take(&mut sets.is_changed) {
            files::replace_durably(&path, &borsh::to_vec(&sets)?)?;
            stamp = Some(Stamp::of(File::open(&path)?)?);
        }
        self.known = stamp.map(|stamp| (sets, stamp));
        Ok(outcome)
    }
}

fn invitation(code: &str) -> Digest {
    let digits: String = code.to_lowercase().chars().filter(char::is_ascii_alphanumeric).collect();
    Digest::of("invitation", &digits)
}
