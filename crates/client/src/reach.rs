//! Finding out whether others can reach a node, by asking them to dial it.

use std::net::{IpAddr, SocketAddr, TcpListener};

use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use ledgerline_ledger::{Dialled, Reached, Signed, Statement, Vouch};
use ledgerline_messages::addresses::{DialBack, Knock};
use ledgerline_messages::wire;
use ledgerline_net::Peer;

use crate::Follower;
use crate::follower::shuffled;

/// So many of the nodes that are present are asked at most.
pub const ASKED: usize = 12;
const AT_ONCE: usize = 3;
/// So many are asked to [`Knock`], all at once, since a roll call is waiting.
const KNOCKERS: usize = 5;

/// What came of asking.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Reachability {
    /// Enough have reached the node there.
    Reached(SocketAddr, Reached),
    /// Most of those who were asked tried, and could not. They may agree on where its calls come from.
    Unreachable(Option<IpAddr>),
    /// Too few replied to tell.
    #[default]
    Unknown,
}

/// Asks nodes at random to dial `address`, and failing that its port where this node's calls come from, since a home's address may
/// change. The follower must have the key that the vouch is for, and a fresh state.
pub async fn check(follower: &Follower, vouch: &Signed<Vouch>, address: SocketAddr) -> Reachability {
    let [present, absent] = whom_to_ask(follower);
    let first = Poll::take(follower, vouch, address, &present, &absent).await;
    // Those who are silent may have moved too, so it goes by those who answer.
    let Some(elsewhere) = first.elsewhere(address).filter(|_| !first.is_complete()) else {
        return first.finding(address, present.len());
    };
    let second = Poll::take(follower, vouch, elsewhere, &present, &absent).await;
    second.finding(elsewhere, present.len())
}

/// As [`check`], for a log that stands still. Most nodes may have moved too, so it goes by the few `witnesses` that have been found.
pub async fn sight(
    follower: &Follower,
    vouch: &Signed<Vouch>,
    address: SocketAddr,
    witnesses: &[Peer],
) -> Option<SocketAddr> {
    let poll = Poll::take(follower, vouch, address, witnesses, &[]).await;
    if poll.is_carried() {
        return Some(address);
    }
    let address = poll.elsewhere(address)?;
    Poll::take(follower, vouch, address, witnesses, &[]).await.is_carried().then_some(address)
}

/// Whether others can connect to another port of the follower's node, unless too few say. It listens there meanwhile, if nothing does.
pub async fn is_open(follower: &Follower, listen: SocketAddr) -> Option<bool> {
    let (listener, [present, _]) = (TcpListener::bind(listen), whom_to_ask(follower));
    let ask = |peer| wire::call(follower.endpoint(), peer, Knock(listen.port()), 2 * DialBack::PATIENCE);
    let mut replies = FuturesUnordered::from_iter(present.into_iter().take(KNOCKERS).map(ask));
    let (asked, mut closed) = (replies.len(), 0);
    while 2 * closed <= asked {
        match replies.next().await? {
            Ok(Some(true)) => return Some(true),
            Ok(Some(false)) => closed += 1,
            Ok(None) | Err(_) => {}
        }
    }
    // Whatever had the port may have let go of it since.
    (listener.is_ok() || TcpListener::bind(listen).is_err()).then_some(false)
}

/// Other nodes at random: some of those who are present, and some of the absent.
fn whom_to_ask(follower: &Follower) -> [Vec<Peer>; 2] {
    let is_listed = |peer: &Peer| peer.key != follower.endpoint().key() && follower.locate(&peer.key) == Some(*peer);
    let keys = Vec::from_iter(shuffled(follower.everybody()).into_iter().filter(is_listed).map(|peer| peer.key));
    let asked = Reached::whom_to_ask(follower.replica().current().state.roster(), &keys, ASKED);
    asked.map(|keys| keys.iter().filter_map(|key| follower.locate(key)).collect())
}

/// What those who were asked to dial one address have said.
#[derive(Default)]
struct Poll {
    reached: Reached,
    /// For each that could not, where it was called from.
    failed: Vec<Option<IpAddr>>,
    /// The same of the spares.
    failed_spares: Vec<Option<IpAddr>>,
}

impl Poll {
    /// Asks until enough have signed. The failures of the `spares` do not count.
    async fn take(
        follower: &Follower,
        vouch: &Signed<Vouch>,
        address: SocketAddr,
        voters: &[Peer],
        spares: &[Peer],
    ) -> Self {
        let made_ms = follower.replica().current().tip.moment.time_ms;
        let dialled = Dialled { node: vouch.statement.key, address, made_ms };
        let digest = dialled.digest(follower.replica().network());
        let ask = |peer: Peer| {
            let call = DialBack { vouch: vouch.clone(), dialled };
            async move { (peer, wire::call(follower.endpoint(), peer, call, 2 * DialBack::PATIENCE).await) }
        };
        let mut replies = stream::iter([voters, spares].concat()).map(ask).buffer_unordered(AT_ONCE);
        let mut poll = Self { reached: Reached { made_ms, ..Reached::default() }, ..Self::default() };
        while !poll.is_complete()
            && let Some((peer, reply)) = replies.next().await
        {
            match reply {
                Ok(Ok(signature)) if peer.key.signed(&digest, &signature) => {
                    poll.reached.signatures.insert(peer.key, signature);
                }
                Ok(reply) if voters.contains(&peer) => poll.failed.push(reply.err().flatten()),
                Ok(reply) => poll.failed_spares.push(reply.err().flatten()),
                Err(_) => {}
            }
        }
        poll
    }

    fn is_complete(&self) -> bool {
        self.reached.signatures.len() == Reached::SIGNERS
    }

    fn is_carried(&self) -> bool {
        self.is_complete() || self.reached.signatures.len() > self.failed.len()
    }

    /// What it shows of its address, if so many voters were asked.
    fn finding(self, address: SocketAddr, voters: usize) -> Reachability {
        if self.is_complete() {
            Reachability::Reached(address, self.reached)
        } else if 2 * self.failed.len() > voters {
            Reachability::Unreachable(source(&self.failed, voters))
        } else {
            Reachability::Unknown
        }
    }

    /// The same port at another address, if most of those who answered were called from there. After a registration that nobody
    /// could answer, there are only spares to go by.
    fn elsewhere(&self, address: SocketAddr) -> Option<SocketAddr> {
        let failed = if self.failed.is_empty() { &self.failed_spares } else { &self.failed };
        let source = source(failed, self.reached.signatures.len() + failed.len())?;
        (source != address.ip()).then_some(SocketAddr::new(source, address.port()))
    }
}

/// Where most of so many say that this node's calls come from.
fn source(said: &[Option<IpAddr>], of: usize) -> Option<IpAddr> {
    let is_agreed = |source: &&Option<IpAddr>| 2 * said.iter().filter(|it| it == source).count() > of;
    said.iter().find(is_agreed).copied().flatten()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_absent_say_where_a_node_is_only_if_nobody_else_does() {
        let at = |last| SocketAddr::from(([203, 0, 113, last], 7400));
        let poll = Poll { failed_spares: vec![Some(at(2).ip()); 3], ..Poll::default() };
        assert_eq!(poll.elsewhere(at(1)), Some(at(2)));
        assert_eq!(Poll { failed: vec![Some(at(3).ip())], ..poll }.elsewhere(at(1)), Some(at(3)));
    }
}
