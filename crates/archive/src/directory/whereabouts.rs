//! Which objects have a driver's uploads, so that a recall reads no others.

use borsh::{BorshDeserialize, BorshSerialize};

/// A bit for each place in the catalogue, from about the driver's first object to its last. That is 90 bytes a year at full intake.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Whereabouts {
    /// How many bytes of zeros are left out before the bits.
    skipped: u32,
    bits: Vec<u8>,
}

impl Whereabouts {
    /// No earlier object may follow.
    pub(super) fn add(&mut self, object: usize) {
        if self.bits.is_empty() {
            self.skipped = (object / 8) as u32;
        }
        let byte = object / 8 - self.skipped as usize;
        self.bits.resize(byte + 1, 0);
        self.bits[byte] |= 1 << (object % 8);
    }

    fn has(&self, object: usize) -> bool {
        let byte = (object / 8).checked_sub(self.skipped as usize).and_then(|byte| self.bits.get(byte));
        byte.is_some_and(|byte| byte >> (object % 8) & 1 == 1)
    }
}

/// What a directory says of one driver's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Located {
    pub(super) unindexed: usize,
    pub(super) whereabouts: Whereabouts,
}

impl Located {
    /// That of a driver who may be in any object.
    pub fn anywhere() -> Self {
        Self { unindexed: usize::MAX, whereabouts: Whereabouts::default() }
    }

    /// Whether the object at some place in the catalogue may have any of its uploads.
    pub fn may_be_in(&self, object: usize) -> bool {
        object < self.unindexed || self.whereabouts.has(object)
    }
}
