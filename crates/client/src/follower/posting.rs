//! Getting an entry into the log, and learning what became of it.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_council::MAX_ENTRY_BYTES;
use ledgerline_ledger::{Accepted, Entry, Rejection};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Message;
use ledgerline_net::Peer;
use ledgerline_sharing::Digest;
use tokio::sync::broadcast::Receiver;
use tokio::sync::broadcast::error::{RecvError, TryRecvError};
use tokio::time::{Instant, timeout_at};

use super::reposts::Reposts;
use super::{Follower, shuffled};
use crate::{Applied, Step, is_fresh};

/// How often a poster looks whether its entry can still count.
const LOOK: Duration = Duration::from_secs(1);

impl Follower {
    /// Sends an entry towards the council, once. When `widely`, or without upstreams, it also goes straight to some
    /// council member, in case the upstreams are dropping it.
    pub fn post(&self, entry: &Entry, widely: bool) {
        let mut peers: Vec<_> = self.upstreams.borrow().iter().flatten().copied().collect();
        if widely || peers.is_empty() {
            peers.extend(shuffled(self.council()).into_iter().take(2));
        }
        self.post_to(peers, entry);
    }

    /// A copy that still waits for a link keeps its place there, and gets no second behind it.
    pub(crate) fn post_to(&self, peers: impl IntoIterator<Item = Peer>, entry: &Entry) {
        let message = wire::encode(&Message::Post(entry.clone()));
        let topic = Applied::name(entry).0;
        peers.into_iter().for_each(|peer| self.endpoint.send_unless_waiting(peer, message.clone(), topic));
    }

    /// Calls `post` again and again until the log has the entry, or until the state shows that it cannot count.
    /// [`Rejection::Repeated`] means that it did count, before this call or in blocks that a snapshot stood in for.
    pub async fn settle(&self, entry: &Entry, post: impl Fn(bool)) -> Result<Accepted, Rejection> {
        let Ok(length @ ..MAX_ENTRY_BYTES) = borsh::object_length(entry) else { return Err(Rejection::TooLarge) };
        let name = Applied::name(entry);
        let mut steps = self.replica.subscribe();
        let (first_height, mut again) = (self.replica.current().tip.height, false);
        let mut reposts = Reposts::new(&self.reposts, length);
        let (shared, mut rehearsed) = (Arc::new(entry.clone()), None);
        loop {
            let (tip, term) = (self.replica.current().tip, self.replica.current().state.council().term());
            let prospect = match rehearsed {
                Some((at, prospect)) if at == tip => prospect,
                _ => self.replica.rehearse_aside(shared.clone()).await,
            };
            rehearsed = Some((tip, prospect));
            match prospect {
                Ok(()) => {
                    if reposts.take_turn(self.endpoint.capacity(), Instant::now()) {
                        post(std::mem::replace(&mut again, true));
                    }
                }
                Err(rejection) if rejection.may_pass() && (tip.height == first_height || !is_fresh(tip)) => {
                    // Only a later block can tell.
                    if self.replica.current().is_idle() {
                        self.wake().await;
                        continue;
                    }
                }
                Err(rejection) => return outcome_so_far(&mut steps, name).unwrap_or(Err(rejection)),
            }
            // A council that ends takes with it what was waiting at the members who leave.
            let replaced = self.replica.until(|current| (current.state.council().term() != term).then_some(None));
            let news = async {
                tokio::select! {
                    biased;
                    outcome = next_outcome(&mut steps, name) => outcome,
                    nothing = replaced => nothing,
                }
            };
            let (now, look) = (Instant::now(), Instant::now() + LOOK);
            let next = reposts.due.filter(|&due| due > now).map_or(look, |due| due.min(look));
            if let Ok(Some((height, outcome))) = timeout_at(next, news).await {
                self.replica.until(|current| (current.tip.height >= height).then_some(())).await;
                return outcome;
            } else if self.replica.current().state.council().term() != term {
                reposts = Reposts::new(&self.reposts, length);
            }
        }
    }
}

type Outcome = Result<Accepted, Rejection>;

fn outcome_in(step: &Step, entry: Digest) -> Option<Outcome> {
    step.applied.iter().find(|applied| applied.entry == entry).map(|applied| applied.outcome.clone())
}

fn outcome_so_far(steps: &mut Receiver<Arc<Step>>, entry: Digest) -> Option<Outcome> {
    loop {
        match steps.try_recv().map(|step| outcome_in(&step, entry)) {
            Ok(None) | Err(TryRecvError::Lagged(_)) => {}
            found => return found.ok().flatten(),
        }
    }
}

async fn next_outcome(steps: &mut Receiver<Arc<Step>>, entry: Digest) -> Option<(u64, Outcome)> {
    loop {
        match steps.recv().await.map(|step| Some((step.reached.tip.height, outcome_in(&step, entry)?))) {
            Ok(None) | Err(RecvError::Lagged(_)) => {}
            found => return found.ok().flatten(),
        }
    }
}
