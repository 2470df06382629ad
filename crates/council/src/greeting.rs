//! Before a term opens, its members make sure that they can reach each other. Afterwards it would be too late.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use commonware_p2p::{Receiver as _, Recipients, Sender as _};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::mesh::{Receiver, Sender};

/// Within these bounds, each pause is an eighth of the wait so far. A resharing needs the line for its records.
const LEAST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// Greets everybody until it is dropped, and counts the members, this one included, that it has heard.
pub async fn greet(mut sender: Sender, mut receiver: Receiver, count: &watch::Sender<usize>) -> Infallible {
    let (began, mut heard) = (Instant::now(), BTreeSet::new());
    let mut due = began;
    loop {
        count.send_if_modified(|count| std::mem::replace(count, heard.len() + 1) != *count);
        let greeted = tokio::select! {
            Ok((peer, _)) = receiver.recv() => heard.insert(peer.clone()).then_some(Recipients::One(peer)),
            () = sleep_until(due) => {
                due = Instant::now() + (began.elapsed() / 8).clamp(LEAST_PAUSE, LONGEST_PAUSE);
                Some(Recipients::All)
            }
        };
        if let Some(recipients) = greeted {
            sender.send(recipients, vec![0], false);
        }
    }
}
