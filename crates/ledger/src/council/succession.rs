//! The keys of the terms.
//!
//! Whoever has a quorum's shares of any one term has the lasting key for good. So each term has a key of its own besides, which the
//! term before signs as its last act. A follower that has reached a term then believes nothing that earlier councils sign.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

use super::Council;
use super::rotation::term_ms;
use crate::{Network, Statement};

/// So many terms last a day, at the usual pace.
const REMEMBERED: usize = 288;

/// What a council signs under its term's key, to make way for the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Succession {
    /// The next term.
    pub term: u32,
    /// Its key.
    pub key: [u8; 96],
}

impl Statement for Succession {
    const DOMAIN: &'static str = "succession";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Link {
    succession: Succession,
    /// No quorum ends its term without it.
    signature: Option<[u8; 48]>,
    time_ms: u64,
}

/// The latest successions since the founding or the last decree, earliest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Successions(Vec<Link>);

impl Successions {
    /// It keeps more than any follower asks for, in case the follower's clock is slow or the log's has jumped ahead.
    pub fn push(&mut self, network: &Network, succession: Succession, signature: Option<[u8; 48]>, time_ms: u64) {
        let kept_ms = Council::memory(network).as_millis() as u64 * 9 / 8;
        let old = self.0.partition_point(|link| link.time_ms.saturating_add(kept_ms) < time_ms);
        self.0.drain(..old.min(self.0.len().saturating_sub(REMEMBERED)));
        self.0.push(Link { succession, signature, time_ms });
    }
}

impl Council {
    /// How old a state can be, and still be sure that the latest [follows](Self::follows) it.
    pub fn memory(network: &Network) -> Duration {
        Duration::from_millis(term_ms(network) * REMEMBERED as u64)
    }

    /// The key that certifies the sitting term's blocks, snapshots and beacon. The founders' is the lasting one, and so is that of a decree's first term.
    pub fn term_key(&self, network: &Network) -> [u8; 96] {
        self.successions.0.last().map_or(self.key(network), |link| link.succession.key)
    }

    /// Those that it remembers, earliest first, each with the signature of the term before.
    pub(crate) fn successions(&self) -> impl Iterator<Item = (Succession, Option<[u8; 48]>)> {
        self.successions.0.iter().map(|link| (link.succession, link.signature))
    }

    /// Whether its term's key is that of an earlier state, or has been signed for from there on. `endorsed` checks a threshold signature.
    pub fn follows(
        &self,
        network: &Network,
        earlier: &Self,
        endorsed: impl Fn([u8; 96], &Digest, &[u8; 48]) -> bool,
    ) -> bool {
        let mut since = self.successions.0.iter().filter(|link| link.succession.term > earlier.term());
        let reached = since.try_fold(earlier.term_key(network), |key, Link { succession, signature, .. }| {
            endorsed(key, &succession.digest(network), signature.as_ref()?).then_some(succession.key)
        });
        reached == Some(self.term_key(network))
    }
}
