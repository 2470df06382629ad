//! The erasure code: Reed–Solomon over GF(2^16), by `reed-solomon-simd`. It is systematic, and each stripe is a codeword of its own.

use std::collections::BTreeMap;

use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

use crate::{SLOTS, Slot};

/// How many fragments give the object.
pub const NEEDED: usize = 256;
/// The bytes of an object that can be decoded alone.
pub const STRIPE: usize = 128 << 10;
/// What a fragment has of each stripe. The library codes multiples of 64 bytes alike in all its versions, and each 64 apart.
pub(crate) const SHARD: usize = STRIPE / NEEDED;
/// So many stripes are coded at once. More would leave the cache, and fewer would pay a decoding's set-up more often.
const BATCH: usize = 4;

const SOUND: &str = "the counts and lengths are those of the code";

/// Each slot's shards of some whole stripes.
pub(crate) fn encode(stripes: &[u8]) -> Vec<Vec<u8>> {
    let mut bodies = Vec::from_iter((0..SLOTS).map(|_| Vec::with_capacity(stripes.len() / NEEDED)));
    let mut encoder = ReedSolomonEncoder::new(NEEDED, SLOTS - NEEDED, SHARD).expect(SOUND);
    for batch in stripes.chunks(BATCH * STRIPE) {
        encoder.reset(NEEDED, SLOTS - NEEDED, batch.len() / NEEDED).expect(SOUND);
        let (originals, recoveries) = bodies.split_at_mut(NEEDED);
        for (slot, body) in originals.iter_mut().enumerate() {
            let start = body.len();
            batch.chunks(STRIPE).for_each(|stripe| body.extend_from_slice(&stripe[slot * SHARD..][..SHARD]));
            encoder.add_original_shard(&body[start..]).expect(SOUND);
        }
        let made = encoder.encode().expect(SOUND);
        recoveries.iter_mut().zip(made.recovery_iter()).for_each(|(body, shards)| body.extend_from_slice(shards));
    }
    bodies
}

/// The stripes of which at least [`NEEDED`] slots have given their shards, all of one length. A wrong shard gives wrong stripes.
pub(crate) fn decode(bodies: &BTreeMap<Slot, Vec<u8>>) -> Vec<u8> {
    let len = bodies.values().next().expect(SOUND).len();
    let mut stripes = vec![0; len * NEEDED];
    let mut decoder = ReedSolomonDecoder::new(NEEDED, SLOTS - NEEDED, SHARD).expect(SOUND);
    for (batch, start) in stripes.chunks_mut(BATCH * STRIPE).zip((0..).step_by(BATCH * SHARD)) {
        let range = start..start + batch.len() / NEEDED;
        decoder.reset(NEEDED, SLOTS - NEEDED, range.len()).expect(SOUND);
        let mut place = |slot: usize, shards: &[u8]| {
            let stripes = batch.chunks_mut(STRIPE).zip(shards.chunks(SHARD));
            stripes.for_each(|(stripe, shard)| stripe[slot * SHARD..][..SHARD].copy_from_slice(shard));
        };
        for (slot, body) in bodies {
            let shards = &body[range.clone()];
            if let Some(recovery) = slot.index().checked_sub(NEEDED) {
                decoder.add_recovery_shard(recovery, shards).expect(SOUND);
            } else {
                decoder.add_original_shard(slot.index(), shards).expect(SOUND);
                place(slot.index(), shards);
            }
        }
        decoder.decode().expect(SOUND).restored_original_iter().for_each(|(slot, shards)| place(slot, shards));
    }
    stripes
}
