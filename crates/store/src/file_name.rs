//! The names of a store's files, which carry all the state that changes.

use std::fmt;
use std::ops::RangeInclusive;

use ledgerline_sharing::{Digest, Seed};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileName {
    Key,
    KeyCopy,
    /// Still being written. Any that a crash leaves are deleted.
    Partial(Digest),
    Staged(Digest),
    Committed(SegmentName),
    /// A segment that cannot say what it holds, so that nothing shows it to be spare. It stays until the store is erased.
    Aside(Digest),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SegmentName {
    /// Unique, and higher in a newer segment.
    pub generation: u64,
    pub contents: Contents,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Contents {
    /// A batch as it was staged, when neither of these was known.
    Batch { sequence: u64, position: u64 },
    /// Some of the batches from `first` to `last`.
    Merged { first: u64, last: u64 },
}

impl SegmentName {
    pub fn sequences(&self) -> RangeInclusive<u64> {
        match self.contents {
            Contents::Batch { sequence, .. } => sequence..=sequence,
            Contents::Merged { first, last } => first..=last,
        }
    }
}

impl FileName {
    pub fn fresh_partial() -> Self {
        Self::Partial(Digest(Seed::fresh().0))
    }

    pub fn fresh_aside() -> Self {
        Self::Aside(Digest(Seed::fresh().0))
    }

    /// `None` for a file that is not the store's.
    pub fn parse(name: &str) -> Option<Self> {
        let digest = |text| hex::FromHex::from_hex(text).ok().map(Digest);
        let committed = |generation: &str, contents| {
            Some(Self::Committed(SegmentName { generation: generation.parse().ok()?, contents }))
        };
        match name.split(['-', '.']).collect::<Vec<_>>()[..] {
            ["key"] => Some(Self::Key),
            ["key2"] => Some(Self::KeyCopy),
            [random, "aside"] => digest(random).map(Self::Aside),
            [random, "partial"] => digest(random).map(Self::Partial),
            [name, "staged"] => digest(name).map(Self::Staged),
            [sequence, "at", position, generation, "batch"] => committed(
                generation,
                Contents::Batch { sequence: sequence.parse().ok()?, position: position.parse().ok()? },
            ),
            [first, "to", last, generation, "merged"] => {
                committed(generation, Contents::Merged { first: first.parse().ok()?, last: last.parse().ok()? })
            }
            _ => None,
        }
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Key => write!(f, "key"),
            Self::KeyCopy => write!(f, "key2"),
            Self::Aside(random) => write!(f, "{random}.aside"),
            Self::Partial(random) => write!(f, "{random}.partial"),
            Self::Staged(name) => write!(f, "{name}.staged"),
            Self::Committed(SegmentName { generation, contents }) => match contents {
                Contents::Batch { sequence, position } => write!(f, "{sequence}-at-{position}.{generation}.batch"),
                Contents::Merged { first, last } => write!(f, "{first}-to-{last}.{generation}.merged"),
            },
        }
    }
}
