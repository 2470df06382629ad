//! Proves some of a fragment's bytes without the rest. Its hash is BLAKE3's, which is a tree over chunks of 1 KiB, so a *slice* is
//! the chunks that have those bytes and the subtrees beside them, as in Bao (github.com/oconnor663/bao).

use std::ops::Range;

use blake3::hazmat::{ChainingValue, HasherExt, Mode, left_subtree_len, merge_subtrees_non_root, merge_subtrees_root};
use ledgerline_sharing::Digest;

/// How a slice shows one subtree.
enum Shown {
    Hash,
    Bytes,
    Halves(Range<usize>, Range<usize>),
}

/// The part that is `wanted` of some bytes, which were [hashed](Digest::keyed) under a key. It must not be empty.
pub(crate) struct Slicer {
    pub key: Digest,
    pub wanted: Range<usize>,
}

impl Slicer {
    /// The slice of some bytes.
    pub fn cut(&self, bytes: &[u8]) -> Vec<u8> {
        self.cut_subtree(bytes, 0..bytes.len())
    }

    /// Reads a slice of so many bytes. Returns the hash that it leads to, and the part that is wanted.
    pub fn open(&self, len: usize, mut slice: &[u8]) -> Option<(Digest, Vec<u8>)> {
        let mut part = Vec::with_capacity(self.wanted.len());
        let hash = match self.shown(&(0..len)) {
            Shown::Hash => return None,
            Shown::Bytes => self.key.keyed(self.take_bytes(0..len, &mut slice, &mut part)?),
            Shown::Halves(left, right) => {
                let left = self.open_subtree(left, &mut slice, &mut part)?;
                let right = self.open_subtree(right, &mut slice, &mut part)?;
                Digest(merge_subtrees_root(&left, &right, Mode::KeyedHash(&self.key.0)).into())
            }
        };
        (slice.is_empty() && part.len() == self.wanted.len()).then_some((hash, part))
    }

    fn shown(&self, subtree: &Range<usize>) -> Shown {
        let Range { start, end } = *subtree;
        if end <= self.wanted.start || self.wanted.end <= start {
            Shown::Hash
        } else if subtree.len() <= blake3::CHUNK_LEN || (self.wanted.start <= start && end <= self.wanted.end) {
            Shown::Bytes
        } else {
            let middle = start + left_subtree_len(subtree.len() as u64) as usize;
            Shown::Halves(start..middle, middle..end)
        }
    }

    fn cut_subtree(&self, bytes: &[u8], subtree: Range<usize>) -> Vec<u8> {
        match self.shown(&subtree) {
            Shown::Hash => self.hash(subtree.start, &bytes[subtree]).to_vec(),
            Shown::Bytes => bytes[subtree].to_vec(),
            Shown::Halves(left, right) => [self.cut_subtree(bytes, left), self.cut_subtree(bytes, right)].concat(),
        }
    }

    fn open_subtree(&self, subtree: Range<usize>, slice: &mut &[u8], part: &mut Vec<u8>) -> Option<ChainingValue> {
        match self.shown(&subtree) {
            Shown::Hash => slice.split_off(..size_of::<ChainingValue>())?.try_into().ok(),
            Shown::Bytes => Some(self.hash(subtree.start, self.take_bytes(subtree, slice, part)?)),
            Shown::Halves(left, right) => {
                let (left, right) = (self.open_subtree(left, slice, part)?, self.open_subtree(right, slice, part)?);
                Some(merge_subtrees_non_root(&left, &right, Mode::KeyedHash(&self.key.0)))
            }
        }
    }

    /// Takes a subtree's bytes off a slice, and adds those that are wanted to the part.
    fn take_bytes<'a>(&self, subtree: Range<usize>, slice: &mut &'a [u8], part: &mut Vec<u8>) -> Option<&'a [u8]> {
        let bytes = slice.split_off(..subtree.len())?;
        let (start, end) = (self.wanted.start.max(subtree.start), self.wanted.end.min(subtree.end));
        part.extend_from_slice(&bytes[start - subtree.start..end - subtree.start]);
        Some(bytes)
    }

    fn hash(&self, offset: usize, bytes: &[u8]) -> ChainingValue {
        blake3::Hasher::new_keyed(&self.key.0).set_input_offset(offset as u64).update(bytes).finalize_non_root()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::code::SHARD;

    #[test]
    fn a_slice_of_any_shards_leads_to_the_hash_of_all_and_no_changed_one_does() {
        let key = Digest::of("key", &());
        for shards in [1, 2, 3, 4, 5, 8, 11] {
            let bytes = Vec::from_iter((0..shards * SHARD).map(|at| (at % 251) as u8));
            for (start, end) in (0..shards).flat_map(|start| (start + 1..=shards).map(move |end| (start, end))) {
                let slicer = Slicer { key, wanted: start * SHARD..end * SHARD };
                let (slice, sound) = (slicer.cut(&bytes), (key.keyed(&bytes), bytes[slicer.wanted.clone()].to_vec()));
                assert_eq!(slicer.open(bytes.len(), &slice).as_ref(), Some(&sound));
                assert!(slice.len() <= slicer.wanted.len() + 2 * SHARD + 4 * 32);
                for at in (0..slice.len()).step_by(31) {
                    let mut changed = slice.clone();
                    changed[at] ^= 1;
                    assert_ne!(slicer.open(bytes.len(), &changed).unwrap().0, sound.0);
                    assert!(slicer.open(bytes.len(), &slice[..at]).is_none());
                }
            }
        }
    }
}
