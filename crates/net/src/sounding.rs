//! Finds out whether a line carries more than is thought, by filling what other frames leave of it.
//!
//! The [rate](crate::rate) grows only while there is more to send than it lets out. A member that is thought slow is given little to
//! send, so it would never learn that its line has recovered. WebRTC pads a quiet stream for the same reason.

use std::time::Duration;

use ledgerline_committee::Class;
use tokio::time::{Instant, sleep};

use crate::frame::Kind;
use crate::outbox::Outgoing;
use crate::rate::{FIRST_RATE, chunk_at};
use crate::{Endpoint, Peer};

/// The line is filled for so long, and again for as long as each spell adds this much to its rate.
const SPELL: Duration = Duration::from_secs(1);
const GAIN: f64 = 1.1;
/// How often the links get more filler. Each has enough for twice as long.
const REFILL: Duration = Duration::from_millis(25);

impl Endpoint {
    /// Sends filler to some peers until its [capacity](Self::capacity) stops growing, or is that of a usual line.
    pub async fn sound(&self, peers: &[Peer]) {
        let capacity = || self.shared.sender.capacity().filter(|&rate| rate < FIRST_RATE);
        let mut least = 0.0;
        self.shared.sender.set_sounding(true);
        while let Some(before) = capacity().filter(|&rate| rate > least) {
            let began = Instant::now();
            while let Some(rate) = capacity().filter(|_| began.elapsed() < SPELL) {
                let each = 2.0 * rate * REFILL.as_secs_f64() / peers.len() as f64;
                let filler = || Outgoing::new(Kind::Message, 0, vec![0; chunk_at(rate)].into()).of_class(Class::Filler);
                for &peer in peers {
                    self.with_link(peer, |link| while link.outbox.offer(filler(), each.ceil() as usize) {});
                }
                sleep(REFILL).await;
            }
            least = GAIN * before;
        }
        self.shared.sender.set_sounding(false);
    }
}
