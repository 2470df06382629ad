//! Sends each submitted entry to every member, so that whoever leads next can propose it.

use std::sync::Arc;
use std::time::Duration;

use commonware_codec::{DecodeExt, Encode};
use commonware_p2p::{Receiver as _, Recipients, Sender as _};
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::chain::Entries;
use crate::config::Seats;
use crate::mesh::{Receiver, Sender};
use crate::pool::Pool;

/// Lets a rush of entries share a message, and keeps within the channel's quota.
const GAP: Duration = Duration::from_millis(2);

/// Sends new entries at once. Links lose messages, so those that still wait after `patience` are sent again.
pub async fn send(pool: Arc<Pool>, mut sender: Sender, patience: Duration) {
    let mut retry = interval(patience);
    retry.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let grown = pool.grown.notified();
        let mut entries = pool.unspread();
        if entries.is_empty() {
            tokio::select! {
                () = grown => continue,
                _ = retry.tick() => entries = pool.overdue(patience),
            }
        }
        if !entries.is_empty() {
            sender.send(Recipients::All, Entries(entries).encode(), false);
            sleep(GAP).await;
        }
    }
}

pub async fn receive(pool: Arc<Pool>, mut receiver: Receiver, seats: Seats) {
    while let Ok((peer, bytes)) = receiver.recv().await {
        if let (Some(seat), Ok(Entries(entries))) = (seats.all().position(&peer), Entries::decode(bytes)) {
            // What is over the sender's quota is for the sender to offer again.
            let _ = entries.iter().try_for_each(|entry| pool.add(seat, entry));
        }
    }
}
