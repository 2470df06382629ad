//! The council's signature on something other than a block. It is made under the lasting key, for somebody who has no idea who the
//! members are today, and under the term's.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use commonware_codec::{Copying, DecodeExt, EncodeFixed};
use commonware_cryptography::bls12381::primitives::ops::{self, threshold};
use commonware_cryptography::bls12381::primitives::variant::{MinSig, PartialSignature};
use commonware_p2p::{Receiver as _, Recipients, Sender as _};
use commonware_parallel::Sequential;
use commonware_utils::Participant;
use ledgerline_sharing::Digest;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::GroupKey;
use crate::config::Seats;
use crate::keys::{self, Keyring, Keys};
use crate::mesh::{Receiver, Sender};

const NAMESPACE: &[u8] = b"ledgerline council endorsement";
/// How many of each member's latest parts are kept.
const KEPT: usize = 4;
/// A part goes out this many times, this far apart, before its member gives up.
const TRIES: usize = 8;
const RESEND: Duration = Duration::from_millis(500);

/// A threshold signature, or one member's part of it.
type Signature = [u8; 48];

/// A signature under the lasting key, and one under the term's.
pub type Endorsement = [Signature; 2];

impl GroupKey {
    /// Whether a quorum that has held this key [endorsed](crate::Council::endorse) `digest`.
    pub fn endorsed(&self, digest: &Digest, endorsement: &Signature) -> bool {
        let (Ok(key), Ok(signature)) = (DecodeExt::decode(Copying(&self.0)), DecodeExt::decode(Copying(endorsement)))
        else {
            return false;
        };
        ops::verify_message::<MinSig>(&key, NAMESPACE, &digest.0, &signature).is_ok()
    }
}

pub struct Endorser {
    /// There once this member has its share.
    pub means: OnceLock<(Keyring, Sender)>,
    /// By seat, unchecked.
    parts: Mutex<Vec<VecDeque<(Digest, Endorsement)>>>,
    arrived: Notify,
}

impl Endorser {
    pub fn new(seats: usize) -> Self {
        Self { means: OnceLock::new(), parts: Mutex::new(vec![VecDeque::new(); seats]), arrived: Notify::new() }
    }

    fn parts(&self) -> MutexGuard<'_, Vec<VecDeque<(Digest, Endorsement)>>> {
        self.parts.lock().expect("nothing panics while it holds the parts")
    }

    pub async fn listen(self: Arc<Self>, mut receiver: Receiver, seats: Seats) {
        while let Ok((peer, bytes)) = receiver.recv().await {
            if let (Some(seat), Ok((digest, part))) = (seats.all().position(&peer), borsh::from_slice(bytes.as_ref())) {
                self.add(seat, digest, part);
            }
        }
    }

    fn add(&self, seat: usize, digest: Digest, part: Endorsement) {
        let kept = &mut self.parts()[seat];
        if kept.iter().all(|(known, _)| *known != digest) {
            kept.truncate(KEPT - 1);
            kept.push_front((digest, part));
            self.arrived.notify_waiters();
        }
    }

    pub async fn endorse(&self, digest: Digest) -> Option<Endorsement> {
        let (keys, sender) = self.means.get()?;
        let mine = keys.both().map(|keys| part(keys, &digest));
        self.add(keys.term.share.index.into(), digest, mine);
        let [mut lasting, mut term] = keys.both().map(|keys| {
            let group = keys::group_key(&keys.outcome);
            Tally { keys, group, digest, seen: Vec::new(), parts: Vec::new(), wary: false }
        });
        for _ in 0..TRIES {
            sender.clone().send(Recipients::All, [&digest.0[..], mine.as_flattened()].concat(), false);
            let deadline = Instant::now() + RESEND;
            loop {
                let arrived = self.arrived.notified();
                if let Some(lasting) = lasting.count(self.parts_of(digest, 0))
                    && let Some(term) = term.count(self.parts_of(digest, 1))
                {
                    return Some([lasting, term]);
                } else if timeout_at(deadline, arrived).await.is_err() {
                    break;
                }
            }
        }
        None
    }

    fn parts_of(&self, digest: Digest, key: usize) -> Vec<(u32, Signature)> {
        let of = |kept: &VecDeque<(Digest, Endorsement)>| Some(kept.iter().find(|it| it.0 == digest)?.1[key]);
        self.parts().iter().zip(0..).filter_map(|(kept, seat)| Some((seat, of(kept)?))).collect()
    }
}

pub fn part(keys: &Keys, digest: &Digest) -> Signature {
    threshold::sign_message::<MinSig>(&keys.share, NAMESPACE, &digest.0).value.encode_fixed()
}

/// Combines parts on trust, and checks them one by one only after that has failed.
struct Tally<'a> {
    keys: &'a Keys,
    group: GroupKey,
    digest: Digest,
    seen: Vec<u32>,
    parts: Vec<PartialSignature<MinSig>>,
    wary: bool,
}

impl Tally<'_> {
    fn count(&mut self, offered: Vec<(u32, Signature)>) -> Option<Signature> {
        let (polynomial, digest) = (self.keys.outcome.public(), self.digest);
        let genuine = |part: &_| threshold::verify_message::<MinSig>(polynomial, NAMESPACE, &digest.0, part).is_ok();
        for (seat, part) in offered {
            if !self.seen.contains(&seat) {
                self.seen.push(seat);
                let part = DecodeExt::decode(Copying(&part)).ok();
                let part = part.map(|value| PartialSignature { index: Participant::new(seat), value });
                self.parts.extend(part.filter(|part| !self.wary || genuine(part)));
            }
        }
        loop {
            let whole = threshold::recover(polynomial, &self.parts, &Sequential).ok()?.encode_fixed();
            if self.wary || self.group.endorsed(&digest, &whole) {
                return Some(whole);
            }
            self.parts.retain(genuine);
            self.wary = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::{dealt, group_key};

    #[test]
    fn a_false_part_delays_an_endorsement_until_a_quorum_of_true_ones() {
        let keys = dealt(4);
        let (group, digest) = (group_key(&keys[0].outcome), Digest::of("statement", &1));
        let part = |seat: u32, digest: Digest| {
            let part = threshold::sign_message::<MinSig>(&keys[seat as usize].share, NAMESPACE, &digest.0);
            (seat, part.value.encode_fixed())
        };
        let mut tally = Tally { keys: &keys[0], group, digest, seen: Vec::new(), parts: Vec::new(), wary: false };
        assert_eq!(tally.count(vec![part(0, digest), part(1, Digest::default()), part(2, digest)]), None);
        let whole = tally.count(vec![part(3, digest)]).unwrap();
        assert!(group.endorsed(&digest, &whole));
        assert!(!group.endorsed(&Digest::default(), &whole) && !group.endorsed(&digest, &part(0, digest).1));
    }
}
