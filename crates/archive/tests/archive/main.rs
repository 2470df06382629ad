//! The archive's formats, fragments, slots and repair. The cipher on shares is tested in the lab, among liars.

mod access;
mod churn;
mod copy;
mod directory;
mod format;
mod slots;
mod slow;
mod store;
mod strays;

use std::collections::BTreeSet;

use ledgerline_archive::cipher::{Ciphertext, Nonce};
use ledgerline_archive::{Encrypted, Listing, Object, SLOTS, Scope, Slot, Slots};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Candidate, PartitionId, Position, Upload};
use ledgerline_sharing::{Digest, Prg, Seed};

const SEED: Seed = Seed([3; 32]);
const HOUR: u64 = 3_600_000;
const EVERYBODY: std::ops::RangeInclusive<u64> = 0..=u64::MAX;

fn key(kind: &str, number: usize) -> PublicKey {
    PublicKey(Digest::of(kind, &number).0)
}

fn slot(index: usize) -> Slot {
    Slot::new(index).unwrap()
}

/// Uploads of so many rows. Two in a row are one driver's, and every seventh was withdrawn.
fn listings(rows: impl IntoIterator<Item = usize>) -> Vec<Listing> {
    let mut coins = Prg::new(&SEED);
    let listing = |(number, rows): (usize, usize)| {
        let (nonce, key_check) = (Nonce::random(&mut coins), coins.element());
        let ciphertext = Ciphertext { nonce, key_check, elements: coins.elements(4 * rows) };
        let (driver, sequence) = (key("driver", number / 2), number as u64 % 2);
        Listing {
            upload: Upload { driver, sequence, digest: Digest(coins.bytes()), runs: vec![rows as u32] },
            batch: 10 + number as u64,
            record: 20 + number as u64,
            position: Position(30 + number as u64),
            tags_nonce: coins.bytes(),
            tags: (0..rows).flat_map(|_| coins.bytes::<16>()).filter(|_| number % 7 != 6).collect(),
            rows: (number % 7 != 6).then_some(Encrypted { key: number as u64 / 2, ciphertext }),
        }
    };
    rows.into_iter().enumerate().map(listing).collect()
}

fn scope(listings: &[Listing]) -> Scope {
    Scope { partition: PartitionId(2), batches: 10..10 + listings.len() as u64 }
}

fn object(listings: &[Listing]) -> Object {
    Object::new(scope(listings), listings.to_vec()).unwrap()
}

fn candidate(node: usize, group: usize) -> Candidate {
    Candidate { id: key("node", node), group: key("group", group), room: SLOTS }
}

fn roster(nodes: usize, groups: usize) -> Vec<Candidate> {
    (0..nodes).map(|node| candidate(node, node % groups)).collect()
}

/// The cap is for committees with `t` liars, and for so many member groups.
fn deal(slots: &mut Slots, roster: &[Candidate], (t, groups): (usize, usize), now_ms: u64) {
    slots.deal(roster, Slots::cap(3 * t + 1, groups), &Digest::of("beacon", &now_ms), now_ms.is_multiple_of(HOUR));
}

fn dealt(roster: &[Candidate], t: usize) -> Slots {
    let (mut slots, groups) = (Slots::default(), BTreeSet::from_iter(roster.iter().map(|it| it.group)));
    deal(&mut slots, roster, (t, groups.len().max(1)), 0);
    slots
}
