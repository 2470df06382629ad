//! Before a term opens, its members make sure that they can reach each other. Afterwards it would be too late.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use commonware_p2p::{Receiver as _, Recipients, Sender as _};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};

use crate::mesh::{Receiver, Sender};

const PACE: Duration = Duration::from_millis(50);

/// Greets everybody until it is dropped, and counts the members, this one included, that it has heard.
pub async fn greet(mut sender: Sender, mut receiver: Receiver, count: &watch::Sender<usize>) -> Infallible {
    let (mut ticks, mut heard) = (interval(PACE), BTreeSet::new());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        count.send_if_modified(|count| std::mem::replace(count, heard.len() + 1) != *count);
        tokio::select! {
            Ok((peer, _)) = receiver.recv() => heard.extend([peer]),
            _ = ticks.tick() => drop(sender.send(Recipients::All, vec![0], false)),
        }
    }
}
