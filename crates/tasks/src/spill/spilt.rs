//! Shares on disk that still end with the process. The file has no name, and each record's key and hash are only in memory.

use ledgerline_disk::File;
use ledgerline_sharing::{Digest, Fp, Prg, Seed, Shares};

/// All that it takes to read some vectors back.
pub struct Spilt {
    pub(crate) start: u64,
    key: Seed,
    /// Shares that have rotted would get this node named.
    digest: Digest,
    lengths: Vec<usize>,
}

impl Spilt {
    /// It blocks.
    pub fn write(file: &File, start: u64, vectors: &[&Shares]) -> ledgerline_disk::Result<Self> {
        let (key, lengths) = (Seed::fresh(), vectors.iter().map(|vector| vector.len()).collect());
        let mut sealed = Vec::from_iter(vectors.iter().map(|vector| Fp::as_bytes(vector))).concat();
        Prg::new(&key).xor(&mut sealed);
        file.write_at(start, &sealed)?;
        Ok(Self { start, key, digest: Digest::default().keyed(&sealed), lengths })
    }

    /// It blocks. `None` if the disk has lost them.
    pub fn read(&self, file: &File) -> Option<Vec<Shares>> {
        let mut sealed = vec![0; self.lengths.iter().sum::<usize>() * size_of::<Fp>()];
        if !file.read_at(self.start, &mut sealed).ok()? || Digest::default().keyed(&sealed) != self.digest {
            return None;
        }
        Prg::new(&self.key).xor(&mut sealed);
        let mut rest = &sealed[..];
        let vector = |len: &usize| Fp::from_bytes(rest.split_off(..len * size_of::<Fp>())?).map(Shares::from);
        self.lengths.iter().map(vector).collect()
    }
}
