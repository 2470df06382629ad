//! Bounds the number of connections by closing the oldest. Refusing the newest would let whoever came first and then
//! sat still lock everybody out.

use std::collections::BTreeMap;
use std::sync::Mutex;

use tokio::sync::oneshot;

use crate::{Cap, lock};

/// Connections, each with an owner.
pub(crate) struct Seats<Owner> {
    cap: Cap,
    /// By order of arrival. Dropping a sender evicts its seat.
    taken: Mutex<BTreeMap<u64, (Owner, oneshot::Sender<()>)>>,
}

/// One connection's place. It is free again once dropped.
pub(crate) struct Seat(oneshot::Receiver<()>);

impl<Owner: PartialEq> Seats<Owner> {
    pub fn new(cap: Cap) -> Self {
        Self { cap, taken: Mutex::default() }
    }

    pub fn take(&self, owner: Owner) -> Seat {
        let mut taken = lock(&self.taken);
        taken.retain(|_, (_, seat)| !seat.is_closed());
        let mut own = taken.iter().filter(|(_, (other, _))| *other == owner).map(|(&arrival, _)| arrival);
        if let Some(oldest) = own.next().filter(|_| own.count() + 1 >= self.cap.each) {
            taken.remove(&oldest);
        } else if taken.len() >= self.cap.all {
            taken.pop_first();
        }
        let (sender, receiver) = oneshot::channel();
        let arrival = taken.last_key_value().map_or(0, |(last, _)| last + 1);
        taken.insert(arrival, (owner, sender));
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
