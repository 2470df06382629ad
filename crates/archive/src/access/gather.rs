//! Asking slot after slot until enough have answered.

use std::collections::{BTreeMap, BTreeSet};

use super::flight::{Event, Flight};
use super::{Archive, ReadError, Transport};
use crate::wire::Request;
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

impl<T: Transport> Gathering<'_, T> {
    /// Returns what `check` makes of the replies of enough slots. An owner is suspected if that refuses its reply, or if it is late.
    pub async fn run<V>(
        &self,
        ask: impl Fn(Slot) -> Request,
        check: impl Fn(Slot, Vec<u8>) -> Option<V>,
    ) -> Result<BTreeMap<Slot, V>, ReadError> {
        let (transport, mut order) = (&self.archive.transport, self.archive.order(self.name).into_iter());
        let (mut found, mut given_up) = (BTreeMap::new(), BTreeSet::new());
        let mut flight = Flight::new(transport, self.needed * self.bytes);
        // Those that are still counted on.
        let mut awaited = BTreeMap::new();
        while found.len() < self.needed {
            let wanted =
                (self.needed + (self.spare << flight.ticks.min(6))).saturating_sub(found.len() + awaited.len());
            for (slot, owner) in order.by_ref().filter(|(_, owner)| !given_up.contains(owner)).take(wanted) {
                let call = transport.call(owner, ask(slot));
                flight.calls.push(async move { (slot, owner, call.await) });
                awaited.insert(slot, owner);
            }
            let event = flight.next().await.ok_or(ReadError::TooFew { found: found.len() })?;
            let Event::Ended((slot, owner, reply)) = event else {
                std::mem::take(&mut awaited).into_values().for_each(|owner| transport.suspect(owner));
                continue;
            };
            awaited.remove(&slot);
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
}
