//! A bar over the views in which a member may have cast votes that its journal lacks.

use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_disk::{Dir, Found};
use ledgerline_sharing::Digest;

use crate::copies;
use crate::inquiry::encode;

const FILE: &str = "bar";

/// The views in which a member may have cast votes that it has forgotten.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bar {
    /// Up to this one it casts no vote.
    silent: u64,
    /// Up to this one it votes only to nullify.
    wary: u64,
}

impl Bar {
    /// It has forgotten votes, and cannot yet say in which views.
    pub const ALL: Self = Self::through(u64::MAX);

    pub const fn through(view: u64) -> Self {
        Self { silent: view, wary: view }
    }

    /// For a council that has stalled in `view`. A member that alone had its certificate may have gone on to the next, but not
    /// so far as to vote to finalize there.
    pub fn stalled_in(view: u64) -> Self {
        Self { silent: view.saturating_sub(1), wary: view.saturating_add(1) }
    }

    pub fn and(self, other: Self) -> Self {
        Self { silent: self.silent.max(other.silent), wary: self.wary.max(other.wary) }
    }

    pub fn allows(self, view: u64, nullifies: bool) -> bool {
        view > if nullifies { self.silent } else { self.wary }
    }

    /// Two damaged copies may have said anything.
    pub fn load(folder: &Path) -> io::Result<Self> {
        let is_sound =
            |file: &[u8]| borsh::from_slice(file).is_ok_and(|(bar, sum): (Self, Digest)| bar.checksum() == sum);
        Ok(match copies::read(&Dir::open(folder)?, FILE, is_sound)? {
            Found::Absent => Self::default(),
            Found::Sound(file) => Self::deserialize(&mut &file[..])?,
            Found::Damaged => Self::ALL,
        })
    }

    /// Writes it durably, whole or not at all.
    pub fn save(self, folder: &Path) -> io::Result<()> {
        Ok(copies::write(&Dir::open(folder)?, FILE, &encode(&(self, self.checksum())))?)
    }

    /// The same, unless both copies have it.
    pub fn mend(self, folder: &Dir) -> io::Result<()> {
        Ok(copies::mend(folder, FILE, &encode(&(self, self.checksum())))?)
    }

    fn checksum(self) -> Digest {
        Digest::of("council bar file", &self)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_bar_outlives_its_process_and_a_damaged_one_bars_everything() {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(Bar::load(folder.path()).unwrap(), Bar::default());
        Bar::stalled_in(9).save(folder.path()).unwrap();
        assert_eq!(Bar::load(folder.path()).unwrap(), Bar::stalled_in(9));
        let mut bytes = fs::read(folder.path().join(FILE)).unwrap();
        bytes[0] ^= 1;
        let (copies, rot) = (["bar", "bar.copy"], |name| fs::write(folder.path().join(name), &bytes).unwrap());
        for name in copies {
            rot(name);
            assert_eq!(Bar::load(folder.path()).unwrap(), Bar::stalled_in(9));
        }
        copies.into_iter().for_each(rot);
        assert_eq!(Bar::load(folder.path()).unwrap(), Bar::ALL);
    }
}
