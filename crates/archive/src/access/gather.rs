//! Asking slot after slot until enough have answered.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

use super::{Archive, ReadError, Transport};
use crate::wire::Request;
use crate::{Name, Slot};

pub(super) struct Gathering<'a, T> {
    pub archive: &'a Archive<'a, T>,
    pub name: &'a Name,
    pub needed: usize,
    /// How many more are asked, so that a few slow owners hold nothing up.
    pub spare: usize,
}

impl<T: Transport> Gathering<'_, T> {
    /// Returns what `check` makes of the replies of enough slots. An owner whose reply it refuses is suspected.
    pub async fn run<V>(
        &self,
        ask: impl Fn(Slot) -> Request,
        check: impl Fn(Slot, Vec<u8>) -> Option<V>,
    ) -> Result<BTreeMap<Slot, V>, ReadError> {
        let (transport, mut order) = (self.archive.transport, self.order().into_iter());
        let (mut found, mut calls, mut given_up) = (BTreeMap::new(), FuturesUnordered::new(), BTreeSet::new());
        while found.len() < self.needed {
            let wanted = self.needed + self.spare - found.len() - calls.len();
            for (slot, owner) in order.by_ref().filter(|(_, owner)| !given_up.contains(owner)).take(wanted) {
                let call = transport.call(owner, ask(slot));
                calls.push(async move { (slot, owner, call.await) });
            }
            let (slot, owner, reply) = calls.next().await.ok_or(ReadError::TooFew { found: found.len() })?;
            match reply.map(|reply| (reply.is_empty(), reply)) {
                None => _ = given_up.insert(owner),
                Some((true, _)) => {}
                Some((false, reply)) => match check(slot, reply) {
                    Some(value) => _ = found.insert(slot, value),
                    None => transport.suspect(owner),
                },
            }
        }
        Ok(found)
    }

    /// Suspects come last, and every owner is asked for one slot before any is for two.
    fn order(&self) -> Vec<(Slot, PublicKey)> {
        let Archive { transport, slots, seed } = self.archive;
        let mut order = Vec::new();
        for (owner, own) in slots.by_owner() {
            let (is_suspect, lot) = (transport.is_suspect(owner), Digest::of("whom to ask", &(seed, self.name, owner)));
            order.extend(own.into_iter().enumerate().map(|(nth, slot)| (is_suspect, nth, lot, slot, owner)));
        }
        order.sort();
        order.into_iter().map(|(.., slot, owner)| (slot, owner)).collect()
    }
}
