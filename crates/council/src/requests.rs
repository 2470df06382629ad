//! The engine's requests for missing blocks, which it forgets after [`FETCH_TIMEOUT`].
//!
//! Left to itself, it would ask faster than a slow line brings the replies, and throw each of them away. So only a few requests may be
//! unanswered, and a late reply is kept until the engine asks for that block again.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::MAX_BLOCK_BYTES;
use crate::config::Peer;

pub const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

/// Requests and replies begin with a number, and then a byte that is 0 in a request.
const NUMBER_BYTES: usize = 8;
pub const HEAD_BYTES: usize = NUMBER_BYTES + 1;
/// So many requests may be unanswered, shared among the other members. One no longer counts after so long.
const MAX_UNANSWERED: usize = 32;
const LOST: Duration = Duration::from_secs(10);
/// No later reply is of use.
const LATEST: Duration = Duration::from_secs(180);
/// By then the engine has asked again, if it still wants the block.
const KEPT: Duration = FETCH_TIMEOUT.saturating_mul(2);
const MAX_KEPT_BYTES: usize = 2 * MAX_BLOCK_BYTES;

pub fn is_request(message: &[u8]) -> bool {
    message.get(NUMBER_BYTES) == Some(&0)
}

pub struct Requests {
    /// How many may be unanswered at one member.
    share: usize,
    sent: HashMap<Peer, Vec<Sent>>,
    late: VecDeque<Late>,
}

struct Sent {
    request: Bytes,
    at: Instant,
    is_answered: bool,
}

impl Sent {
    fn fits(&self, reply: &[u8]) -> bool {
        reply.starts_with(&self.request[..NUMBER_BYTES]) && !is_request(reply)
    }
}

/// A request and its reply, without their number.
struct Late {
    peer: Peer,
    request: Bytes,
    reply: Bytes,
    came: Instant,
}

/// What becomes of a request.
#[derive(Debug, PartialEq, Eq)]
pub enum Fate {
    Sent,
    /// The engine then tries another member.
    Refused,
    Answered(Bytes),
}

impl Requests {
    pub fn new(seats: usize) -> Self {
        Self { share: MAX_UNANSWERED.div_ceil(seats), sent: HashMap::new(), late: VecDeque::new() }
    }

    pub fn ask(&mut self, peer: &Peer, request: &Bytes, now: Instant) -> Fate {
        let (number, wanted) = request.split_at(NUMBER_BYTES);
        self.late.retain(|late| now < late.came + KEPT);
        if let Some(place) = self.late.iter().position(|late| late.request == wanted) {
            // The engine blames a wrong reply on the member that it has asked.
            if self.late[place].peer != *peer {
                return Fate::Refused;
            }
            let reply = [number, &self.late[place].reply].concat();
            self.late.remove(place);
            return Fate::Answered(reply.into());
        }
        let sent = self.sent.entry(peer.clone()).or_default();
        sent.retain(|sent| now < sent.at + LATEST);
        if sent.iter().filter(|sent| !sent.is_answered && now < sent.at + LOST).count() >= self.share {
            return Fate::Refused;
        }
        sent.push(Sent { request: request.clone(), at: now, is_answered: false });
        Fate::Sent
    }

    /// Takes note of the beginning of a message, whose pieces may be still to come.
    pub fn hear(&mut self, peer: &Peer, head: &[u8]) {
        self.sent.get_mut(peer).into_iter().flatten().for_each(|sent| sent.is_answered |= sent.fits(head));
    }

    /// Takes note of a whole message.
    pub fn complete(&mut self, peer: &Peer, message: &[u8], now: Instant) {
        let sent = self.sent.get_mut(peer).and_then(|all| all.extract_if(.., |sent| sent.fits(message)).next());
        if let Some(sent) = sent.filter(|sent| now >= sent.at + FETCH_TIMEOUT) {
            let request = sent.request.slice(NUMBER_BYTES..);
            let reply = Bytes::copy_from_slice(&message[NUMBER_BYTES..]);
            self.late.push_back(Late { peer: peer.clone(), request, reply, came: now });
            while self.late.iter().map(|late| late.reply.len()).sum::<usize>() > MAX_KEPT_BYTES {
                self.late.pop_front();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::{Signer, ed25519};

    use super::*;

    fn message(number: u64, kind: u8, body: &str) -> Bytes {
        [&number.to_be_bytes()[..], &[kind], body.as_bytes()].concat().into()
    }

    #[test]
    fn a_late_reply_serves_the_next_request_for_its_block_once_and_only_in_its_senders_name() {
        let [slow, other] = [1, 2].map(|seed| ed25519::PrivateKey::from_seed(seed).public_key());
        let (mut requests, asked) = (Requests::new(4), Instant::now());
        let now = asked + 3 * LOST;
        requests.ask(&slow, &message(1, 0, "which"), asked);
        requests.complete(&other, &message(1, 1, "unasked"), now);
        requests.complete(&slow, &message(1, 1, "block"), now);
        assert_eq!(requests.ask(&slow, &message(2, 0, "another"), now), Fate::Sent);
        assert_eq!(requests.ask(&other, &message(3, 0, "which"), now), Fate::Refused);
        assert_eq!(requests.ask(&slow, &message(4, 0, "which"), now), Fate::Answered(message(4, 1, "block")));
        assert_eq!(requests.ask(&other, &message(5, 0, "which"), now), Fate::Sent);
    }
}
