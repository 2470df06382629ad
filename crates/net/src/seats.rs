//! Bounds the number of connections by closing the oldest of whoever has most. Refusing the newest would let whoever came
//! first and then sat still lock everybody out, and closing the oldest of all would let a flood wash everybody out.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Mutex;

use ledgerline_committee::PublicKey;
use tokio::sync::oneshot;

use crate::party::Owner;
use crate::{Cap, lock};

/// Connections, each with an owner, and a key once it has proved one.
pub(crate) struct Seats {
    cap: Cap,
    /// By order of arrival.
    taken: Mutex<BTreeMap<u64, Taken>>,
}

struct Taken {
    owner: Owner,
    key: Option<PublicKey>,
    /// Dropping it evicts the seat.
    lease: oneshot::Sender<()>,
}

/// One connection's place. It is free again once dropped.
pub struct Seat(oneshot::Receiver<()>);

/// Room for so many connections, of which nothing is known but their addresses.
pub struct Doorway(Seats);

impl Doorway {
    /// An empty one.
    pub fn new(room: usize) -> Self {
        Self(Seats::new(Cap { each: room, all: room }))
    }

    /// Takes a place, if need be that of the oldest connection from the address that has most.
    pub fn enter(&self, address: IpAddr) -> Seat {
        self.0.take(Owner::at(address), None)
    }
}

impl Seats {
    pub fn new(cap: Cap) -> Self {
        Self { cap, taken: Mutex::default() }
    }

    pub fn take(&self, owner: Owner, key: Option<PublicKey>) -> Seat {
        let mut taken = lock(&self.taken);
        taken.retain(|_, seat| !seat.lease.is_closed());
        let mut own = taken.iter().filter(|(_, seat)| seat.key == key && key.is_some()).map(|(&arrival, _)| arrival);
        if let Some(oldest) = own.next().filter(|_| own.count() + 1 >= self.cap.each) {
            taken.remove(&oldest);
        } else if taken.len() >= self.cap.all {
            let mut counts = HashMap::<Owner, usize>::new();
            taken.values().for_each(|seat| *counts.entry(seat.owner).or_default() += 1);
            if let Some((&oldest, _)) = taken.iter().min_by_key(|(_, seat)| Reverse(counts[&seat.owner])) {
                taken.remove(&oldest);
            }
        }
        let (lease, receiver) = oneshot::channel();
        let arrival = taken.last_key_value().map_or(0, |(last, _)| last + 1);
        taken.insert(arrival, Taken { owner, key, lease });
        Seat(receiver)
    }
}

impl Seat {
    /// Runs `work`, unless the seat is needed for a newcomer first.
    pub async fn hold<T>(self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            _ = self.0 => None,
            output = work => Some(output),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    #[test]
    fn a_flood_from_one_address_closes_only_its_own_connections() {
        let seats = Seats::new(Cap { each: 8, all: 8 });
        let take = |address: &str| seats.take(Owner::at(address.parse().unwrap()), None);
        let is_open = |seat: &mut Seat| seat.0.try_recv() == Err(TryRecvError::Empty);
        let mut honest = take("2001:db8:0:1::1");
        let mut flood = Vec::from_iter((0..100).map(|host| take(&format!("2001:db8::{host}"))));
        assert!(is_open(&mut honest));
        assert_eq!(flood.iter_mut().map(is_open).filter(|&open| open).count(), 7);
    }

    mod open_bugs {
        use super::*;

        /// K54. Nothing tells a new client from a stranger before its handshake has ended.
        #[test]
        #[should_panic(expected = "a handshake is crowded out")]
        fn a_flood_from_as_many_addresses_as_there_is_room_for_closes_no_new_clients_handshake() {
            let doorway = Doorway::new(256);
            let mut honest = doorway.enter([192, 0, 2, 1].into());
            let _flood = Vec::from_iter((0..=255).map(|host| doorway.enter([10, 0, 0, host].into())));
            assert_eq!(honest.0.try_recv(), Err(TryRecvError::Empty), "a handshake is crowded out");
        }
    }
}
