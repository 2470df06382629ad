//! The calls that the [heckler](super::heckler) takes after.

use std::collections::BTreeMap;
use std::io;
use std::io::Read;

use borsh::BorshDeserialize;
use bytes::Bytes;
use ledgerline_messages::wire;
use ledgerline_messages::wire::Request;
use ledgerline_sharing::Prg;

const EDGES: [u64; 8] = [0, 1, 255, 1 << 20, i32::MAX as u64, u32::MAX as u64, 1 << 63, u64::MAX];

/// The real calls that are kept of each kind.
const MODELS: usize = 16;

/// The latest calls that nodes have answered, by kind.
#[derive(Default)]
pub struct Models(BTreeMap<u8, Vec<Bytes>>);

impl Models {
    pub fn note(&mut self, call: &[u8]) {
        let Some(&kind) = call.first().filter(|_| call.len() < 1 << 20) else { return };
        let known = self.0.entry(kind).or_default();
        known.truncate(MODELS - 1);
        known.insert(0, Bytes::copy_from_slice(call));
    }

    /// A call of some kind, unless there is no such kind, or it has been spoilt.
    pub(super) fn forge(&self, kind: u8, coins: &mut Prg) -> Option<Bytes> {
        let models = self.0.get(&kind).filter(|_| coins.below(4) > 0);
        let model = models.map_or(&[][..], |models| &models[coins.below(models.len() as u64) as usize][1..]);
        let one_in = [8, 24][coins.below(2) as usize];
        let kind = [kind];
        let mut bytes = kind.as_slice().chain(Fields { model, one_in, coins }.take(1 << 20));
        Request::deserialize_reader(&mut bytes).ok().map(|call| wire::encode(&call))
    }
}

/// The decoder reads one field at a time. Each is the model's, but now and then a small number or one at the edge of its range.
struct Fields<'a> {
    model: &'a [u8],
    one_in: u64,
    coins: &'a mut Prg,
}

impl Read for Fields<'_> {
    fn read(&mut self, field: &mut [u8]) -> io::Result<usize> {
        let is_modelled = self.model.read_exact(field).is_ok();
        if !is_modelled || self.coins.below(self.one_in) == 0 {
            // A tag or a length that is not small spoils the whole call.
            let is_small = !is_modelled && field.len() < 8 && self.coins.below(8) > 0;
            let number = if is_small { self.coins.below(2) } else { number(self.coins) };
            field.fill(0);
            field.iter_mut().zip(number.to_le_bytes()).for_each(|(byte, it)| *byte = it);
        }
        Ok(field.len())
    }
}

fn number(coins: &mut Prg) -> u64 {
    if coins.below(2) == 0 { coins.below(6) } else { EDGES[coins.below(EDGES.len() as u64) as usize] }
}
