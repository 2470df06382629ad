//! Asking slot after slot until enough have answered. If the owners cannot make up enough, every node is asked what it has.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_committee::PublicKey;

use super::flight::{Event, Flight};
use super::{Archive, Place, ReadError, Transport};
use crate::wire::{Request, read_slots};
use crate::{Name, Slot};

pub(super) struct Gathering<'a, T> {
    pub archive: &'a Archive<T>,
    pub name: &'a Name,
    pub needed: usize,
    /// How many more are asked, so that a few slow owners hold nothing up.
    pub spare: usize,
    /// About how long a reply is.
    pub bytes: usize,
}

pub(super) struct Gathered<V> {
    pub values: BTreeMap<Slot, V>,
    pub senders: BTreeMap<Slot, PublicKey>,
}

impl<T: Transport> Gathering<'_, T> {
    /// Returns what `check` makes of the replies of enough slots. A node is suspected if that refuses its reply, or if it is late.
    pub async fn run<V>(
        &self,
        ask: impl Fn(Slot) -> Request,
        check: impl Fn(Slot, Vec<u8>) -> Option<V>,
    ) -> Result<Gathered<V>, ReadError> {
        let Archive { transport, slots, .. } = self.archive;
        let call = |node, slot: Option<Slot>| {
            let call = transport.call(node, slot.map_or(Request::Slots, &ask));
            async move { (node, slot, call.await) }
        };
        let mut queue = self.archive.owners_places(self.name);
        let mut found = Gathered { values: BTreeMap::new(), senders: BTreeMap::new() };
        let (mut given_up, mut has_searched) = (BTreeSet::new(), false);
        let mut flight = Flight::new(transport, self.needed * self.bytes);
        // Those that are still counted on.
        let mut awaited = BTreeSet::new();
        while found.values.len() < self.needed {
            while found.values.len() + awaited.len() < self.needed + (self.spare << flight.ticks.min(6))
                && let Some(Place { slot, node, .. }) = queue.pop_first()
            {
                if !given_up.contains(&node) && !found.values.contains_key(&slot) {
                    flight.calls.push(call(node, Some(slot)));
                    awaited.insert((node, slot));
                }
            }
            if found.values.len() + awaited.len() < self.needed && !std::mem::replace(&mut has_searched, true) {
                let nodes = transport.nodes().into_iter().filter(|node| !given_up.contains(node));
                flight.calls.extend(nodes.map(|node| call(node, None)));
            }
            match flight.next().await.ok_or(ReadError::TooFew { found: found.values.len() })? {
                Event::Tick => std::mem::take(&mut awaited).into_iter().for_each(|(node, _)| transport.suspect(node)),
                Event::Ended((node, None, reply)) => {
                    let has = reply.and_then(|it| read_slots(&it)).unwrap_or_default();
                    let strays = has.into_iter().filter(|&slot| slots.owner(slot) != Some(node));
                    queue.extend(self.archive.places(self.name, node, strays));
                }
                Event::Ended((node, Some(slot), reply)) => {
                    awaited.remove(&(node, slot));
                    match reply.map(|reply| (!reply.is_empty()).then(|| check(slot, reply))) {
                        None => _ = given_up.insert(node),
                        Some(None) => {}
                        Some(Some(None)) => transport.suspect(node),
                        Some(Some(Some(value))) => {
                            found.values.insert(slot, value);
                            found.senders.insert(slot, node);
                        }
                    }
                }
            }
        }
        Ok(found)
    }
}
