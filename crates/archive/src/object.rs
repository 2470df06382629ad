//! Some archived uploads, sorted by driver and coded.
//!
//! An object is a function of its scope and its listings. So every signer builds it for itself, and signs only for a name whose
//! fragments it knows to be a codeword.

use ledgerline_ledger::Tree;

use crate::code::{self, SHARD, STRIPE};
use crate::fragment::leaf;
use crate::header::{FORMAT, Format, MOST_STRIPES};
use crate::{Fragment, Header, Listing, NEEDED, SLOTS, Scope, Slot, SlotSet};

/// Why there is no such object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ObjectError {
    /// It would have no uploads.
    #[error("an object has at least one upload")]
    Empty,
    /// It would be too long.
    #[error("an object has {} MiB at most", (MOST_STRIPES * STRIPE) >> 20)]
    TooLong,
    /// It would list a driver's sequence number twice or out of order, or an upload of a batch outside its scope.
    #[error("an upload is listed twice, or is not of the object's batches")]
    StrayUpload,
    /// An upload's tags or ciphertext do not fit its rows, or it has tags and no ciphertext.
    #[error("an upload's tags or ciphertext do not fit its rows")]
    Misshapen,
    /// The bytes are not the object that has the name, or whoever named that did not build it by the rules.
    #[error("the object does not bear out its name")]
    Malformed,
}

/// An object with all its fragments, which take four times its length.
pub struct Object {
    header: Header,
    bodies: Vec<Vec<u8>>,
    tree: Tree,
}

impl Object {
    /// Builds the object of some listings, which may be in any order.
    pub fn new(scope: Scope, listings: Vec<Listing>) -> Result<Self, ObjectError> {
        Self::in_format(FORMAT, scope, listings)
    }

    fn in_format(format: Format, scope: Scope, mut listings: Vec<Listing>) -> Result<Self, ObjectError> {
        listings.sort_by_cached_key(Listing::order);
        let (mut stripes, mut ends, mut last) = (Vec::new(), Vec::with_capacity(listings.len()), None);
        for listing in listings {
            let order = listing.order();
            let is_repeated = last.replace((order.1, order.3)).is_some_and(|it| it.0 == order.1 && it.1 >= order.3);
            if is_repeated || !scope.batches.contains(&listing.batch) {
                return Err(ObjectError::StrayUpload);
            } else if !listing.is_well_formed() {
                return Err(ObjectError::Misshapen);
            }
            borsh::to_writer(&mut stripes, &listing).map_err(|_| ObjectError::TooLong)?;
            if stripes.len() > MOST_STRIPES * STRIPE {
                return Err(ObjectError::TooLong);
            }
            ends.push((order.0, stripes.len() as u32));
        }
        if ends.is_empty() {
            return Err(ObjectError::Empty);
        }
        stripes.resize(stripes.len().next_multiple_of(STRIPE), 0);
        let (bodies, mut tree) = (code::encode(&stripes), Tree::default());
        bodies.iter().for_each(|body| tree.push(leaf(body)));
        let fragments = tree.accumulator(SLOTS as u64).expect("every slot has a leaf");
        Ok(Self { header: Header::new(format, scope, &stripes, &ends, fragments), bodies, tree })
    }

    /// Builds it again from its listings' [bytes](Self::bytes), which zeros may follow, and checks that it gets the same name.
    pub fn rebuild(header: &Header, bytes: &[u8]) -> Result<Self, ObjectError> {
        let everybody = 0..=u64::MAX;
        let bytes = bytes.get(..header.listings_len()).ok_or(ObjectError::Malformed)?;
        let listings = header.extent(&everybody).listings(bytes, &everybody).ok_or(ObjectError::Malformed)?;
        let object = Self::in_format(header.format(), header.scope().clone(), listings).ok();
        object.filter(|object| object.header == *header).ok_or(ObjectError::Malformed)
    }

    /// Its header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Its listings, end to end.
    pub fn bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.header.stripes() * STRIPE);
        for start in (0..self.header.fragment_len()).step_by(SHARD) {
            self.bodies[..NEEDED].iter().for_each(|body| bytes.extend_from_slice(&body[start..][..SHARD]));
        }
        bytes.truncate(self.header.listings_len());
        bytes
    }

    /// Frees all other fragments. Only those of these slots may be asked for afterwards.
    pub(crate) fn keep_only(&mut self, slots: &SlotSet) {
        Slot::all().filter(|&slot| !slots.contains(slot)).for_each(|slot| self.bodies[slot.index()] = Vec::new());
    }

    /// One of its fragments.
    pub fn fragment(&self, slot: Slot) -> Fragment {
        let path = self.tree.path(slot.index() as u64, SLOTS as u64).and_then(|path| path.try_into().ok());
        let path = path.expect("the tree is perfect");
        Fragment { header: self.header.clone(), slot, path, body: self.bodies[slot.index()].clone() }
    }
}
