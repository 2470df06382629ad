//! What is asked about the archive's fragments. All of it is public, so anybody may ask.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_ledger::{PartitionId, Resolved, Target};

/// A request to the owner of some slots. It and its reply are in the encoding of `ledgerline_archive::wire`, which has their limits.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AskOwner(pub Vec<u8>);

/// Asks a member what its latest census of a partition's objects has found.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct AskTally(pub PartitionId);

/// An owner's word to a member that it lacks fragments of that one's objects, so that the next census comes sooner.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Lacking;

/// Asks a member to count the fragments of the objects that a majority of the groups would give up, and to sign if those are lost.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AskRecount(pub Resolved<Target>);

/// How near a partition's objects are to loss, by the owners' own word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    /// How many were counted.
    pub objects: u64,
    /// The fewest fragments that any has with their owners.
    pub fewest: u16,
    /// How many have fewer than [enough](ledgerline_ledger::ENOUGH_SLOTS).
    pub scarce: u64,
    /// How many of those have too few to be read, though all nodes were asked.
    pub out_of_reach: u64,
    /// How long ago the census began.
    pub age_ms: u64,
}
