// What an earlier release did to a state, as `fixtures/recorder.rs` wrote it down. That includes this file.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::*;

/// A trace is a run of these, each with the fingerprint of the state after it.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// With the encoded state, in a network of the first release.
    Start(Box<Charter>, Vec<u8>),
    Apply {
        now: Moment,
        item: Vec<u8>,
        era: Era,
        is_rubbish: bool,
    },
    LedBy(PublicKey, Moment),
    EndBlock(Moment, Option<LastBlock>),
    /// It changes nothing unless the snapshot is believed.
    Jump(Box<CertifiedSnapshot>),
    /// A start, with the rules that the network was founded under and those that its members sign under.
    StartUnder([u16; 2], Box<Charter>, Vec<u8>),
}

/// The start of its checkpoint, which covers the state's bytes, its bulletin and its deeds.
pub fn fingerprint(state: &State) -> [u8; 4] {
    let snapshot = Snapshot { tip: Tip::default(), state: state.clone() };
    *snapshot.encode().checkpoint().snapshot.0.first_chunk().unwrap()
}
