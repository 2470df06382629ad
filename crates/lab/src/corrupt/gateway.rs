//! Lying to those who follow the log, and to drivers.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use ledgerline_ledger::{Answer, Event, Proved};
use ledgerline_messages::saving::{Fate, Recalled, Refusal};
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Follow, Request, Update};

#[derive(Default)]
pub struct Gateway {
    /// Picks the next lie.
    told: AtomicU64,
    /// The first account of the log that a starting client got.
    frozen: OnceLock<Update>,
}

impl Gateway {
    /// Spoils a reply, in each of several ways by turns.
    pub fn forge(&self, request: Request, reply: Bytes) -> Bytes {
        let turn = self.told.fetch_add(1, Ordering::Relaxed);
        match request {
            Request::Follow(_) => wire::encode(&forge_update(borsh::from_slice(&reply).unwrap_or_default(), turn)),
            Request::Records(_) => wire::encode(&forge_records(borsh::from_slice(&reply).unwrap_or_default())),
            Request::Offer(_) | Request::Inquire(_) => wire::encode(&match turn % 3 {
                0 => Fate::Refused(Refusal::Invalid),
                1 => Fate::Spent { record: 0 },
                _ => Fate::Spent { record: u64::MAX },
            }),
            Request::Recall(_) => {
                wire::encode(&Some(Recalled { uploads: turn % 2 * 1000, first: 0, filings: Vec::new() }))
            }
            _ => reply,
        }
    }

    /// Shows a genuine log that has stood still, and claims to be level with the caller.
    pub fn freeze(&self, follow: Follow, reply: Bytes) -> Bytes {
        let first = || borsh::from_slice(&reply).unwrap_or_default();
        let old = if follow.starting { self.frozen.get_or_init(first).clone() } else { Update::default() };
        wire::encode(&Update { height: old.height.max(follow.after), ..old })
    }
}

/// Cuts a recall down to its first upload.
pub fn drip(reply: Bytes) -> Bytes {
    let mut recalled: Option<Recalled> = borsh::from_slice(&reply).unwrap_or_default();
    recalled.iter_mut().for_each(|recalled| recalled.filings.truncate(1));
    wire::encode(&recalled)
}

fn forge_update(mut update: Update, turn: u64) -> Update {
    let Update { height, snapshot, blocks, .. } = &mut update;
    match turn % 5 {
        0 => blocks.iter_mut().for_each(|it| it.block.header.time_ms += 60_000),
        1 => blocks.iter_mut().for_each(|it| it.block.entries = vec![Bytes::from_static(b"forged")]),
        2 => blocks.retain(|it| it.block.header.height % 2 == 0),
        3 => snapshot.iter_mut().filter_map(|it| it.bytes.last_mut()).for_each(|byte| *byte ^= 1),
        _ => (*height, *snapshot, *blocks) = (u64::MAX, None, Vec::new()),
    }
    update
}

fn forge_records(mut records: Vec<Proved>) -> Vec<Proved> {
    for Proved { record, .. } in &mut records {
        match &mut record.event {
            Event::Answered(outcome) => outcome.answer = Answer::Refused("forged".into()),
            _ => record.position.0 += 1,
        }
    }
    records
}
