//! Following the log through nodes that nobody trusts, and writing to it through them.
//!
//! A follower listens to two *upstreams* at once, and takes each block from whichever is first. So an upstream that dies,
//! stalls or withholds costs no time at all, and is replaced in the background. Entries travel the same links the other
//! way, since those are known to be alive.

mod marking;
mod moves;
mod owners;
mod pieces;
mod posting;
mod records;
mod reposts;
mod search;
mod turns;

use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Snapshot, Trail};
use ledgerline_messages::wire::{Follow, NoReply, Update};
use ledgerline_net::{Endpoint, Peer};
use ledgerline_sharing::{Prg, Seed};
use tokio::sync::watch;
use tokio::time::Instant;

pub use self::marking::Gatherer;
use self::moves::Notices;
pub use self::owners::Owners;
use self::search::Search;
pub(crate) use self::turns::Turns;
use crate::{Backoff, BadUpdate, Replica, Step, is_current, is_recent};

/// How long an answer may take beyond [`Follow::WAIT`]. It doubles after each late one, for the sake of slow links.
const PATIENCE: Backoff = Backoff::from_millis(1000, 30_000);

/// The pause after a failure. It doubles while failures last.
const PAUSE: Backoff = Backoff::from_millis(2, 500);

/// How long an upstream is kept whose blocks come late. It doubles while every upstream's do, as in an overloaded network, which
/// a handshake for each block would keep so.
const TRIAL: Backoff = Backoff::from_millis(250, 30_000);

/// Upstreams are picked afresh after one to two times this long. Else the first nodes would stay on the council for ever,
/// since there were no relays yet when they picked.
const TENURE_MS: u64 = 60_000;

/// How long the sender of a long snapshot has for the blocks that were made while it travelled.
const CATCHING_UP: Duration = Duration::from_secs(60);

/// A [`Replica`], and the links that feed it.
pub struct Follower {
    replica: Replica,
    endpoint: Endpoint,
    /// Nodes to try while the state is old, since all that it names may be gone.
    hints: Vec<Peer>,
    notices: Mutex<Notices>,
    /// The nodes whose last answers were good.
    upstreams: watch::Sender<[Option<Peer>; 2]>,
    /// Whether any answer has been good.
    heard: watch::Sender<bool>,
    marks: Gatherer<(Trail, Arc<Step>)>,
    reposts: reposts::Budget,
    suspects: owners::Suspects,
}

impl Follower {
    /// A follower that hears nothing until it is [run](Self::run).
    pub fn new(replica: Replica, endpoint: Endpoint, hints: Vec<Peer>) -> Self {
        Self {
            replica,
            endpoint,
            hints,
            notices: Mutex::default(),
            upstreams: watch::Sender::default(),
            heard: watch::Sender::default(),
            marks: Gatherer::default(),
            reposts: reposts::Budget::default(),
            suspects: Arc::default(),
        }
    }

    /// The state.
    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    /// The links.
    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// The sitting council's members.
    pub fn council(&self) -> Vec<Peer> {
        let members = self.replica.current().state.council().members(self.replica.network());
        members.iter().filter_map(|id| self.locate(id)).collect()
    }

    /// Every node that has been heard of: the council, the rest of the roster, and the hints.
    pub fn everybody(&self) -> Vec<Peer> {
        let current = self.replica.current();
        let roster = current.state.roster().nodes().map(|node| self.find(node));
        let hints = self.hints.iter().copied().filter(|_| !is_current(&current));
        self.council().into_iter().chain(roster).chain(hints).collect::<HashSet<_>>().into_iter().collect()
    }

    /// Where a node on the roster is to be found.
    pub fn peer(&self, id: &PublicKey) -> Option<Peer> {
        self.replica.current().state.roster().node(id).map(|node| self.find(node))
    }

    /// Follows for ever, through upstreams picked from `candidates`. `take` verifies and applies what they send.
    pub async fn run<F: Future<Output = Result<(), BadUpdate>>>(
        &self,
        candidates: impl Fn(&Snapshot) -> Vec<Peer>,
        take: impl Fn(Update) -> F,
        starting: bool,
    ) {
        let _leaves_no_upstreams = Unfollow(&self.upstreams);
        tokio::join!(self.listen(0, &candidates, &take, starting), self.listen(1, &candidates, &take, starting));
    }

    async fn listen<F: Future<Output = Result<(), BadUpdate>>>(
        &self,
        slot: usize,
        candidates: &impl Fn(&Snapshot) -> Vec<Peer>,
        take: &impl Fn(Update) -> F,
        mut starting: bool,
    ) {
        let (mut patience, mut pause, mut trial) = (PATIENCE, PAUSE, TRIAL);
        let (mut turns, mut search) = (Turns::default(), Search::default());
        let mut has_met_silence = false;
        // An upstream can feign a rest. Somebody is waiting for a client, so that goes on asking others with one of its two.
        let sits_out_rests = slot == 0 || !starting;
        loop {
            let mut next_round = || {
                let current = self.replica.current();
                turns.round(current.state.roster(), candidates(&current))
            };
            let round = if has_met_silence {
                let is_free = |peer| self.upstreams.borrow()[1 - slot] != Some(peer);
                vec![search.find(&self.endpoint, next_round, is_free).await]
            } else {
                next_round()
            };
            let tenure = Duration::from_millis(TENURE_MS + Prg::new(&Seed::fresh()).below(TENURE_MS));
            let began = Instant::now();
            let in_tenure = || began.elapsed() < tenure;
            for peer in round.into_iter().take_while(|_| in_tenure()) {
                let (mut lent, mut trial_ends) = (None, None);
                let is_lent = |lent: Option<Instant>| lent.is_some_and(|since| since.elapsed() < CATCHING_UP);
                while (in_tenure() || is_lent(lent)) && self.upstreams.borrow()[1 - slot] != Some(peer) {
                    let follow = Follow::beyond(&self.replica.current(), starting);
                    let asked = Instant::now();
                    let reply = self.ask(peer, follow, Follow::WAIT + patience.advance()).await;
                    has_met_silence = reply.is_err() && asked.elapsed() > Follow::WAIT;
                    let late = matches!(reply, Err(NoReply::Late));
                    patience = if late { patience } else { PATIENCE };
                    let is_decreed = |update: &Update| update.snapshot.as_ref().is_some_and(|it| it.era() > follow.era);
                    let Some(update) = reply.ok().filter(|it| it.height >= follow.after || is_decreed(it)) else {
                        break;
                    };
                    if !update.pieces.is_empty() {
                        lent.get_or_insert_with(Instant::now);
                    }
                    if let Err(error) = take(update).await {
                        match error {
                            BadUpdate::Fork(_) => tracing::error!(upstream = %peer.key, %error, "there are two logs"),
                            BadUpdate::Unknown(_) => tracing::error!(%error, "the log cannot be followed further"),
                            _ => {
                                tracing::warn!(upstream = %peer.key, %error, "an upstream sent what cannot be believed")
                            }
                        }
                        break;
                    }
                    self.upstreams.send_modify(|upstreams| upstreams[slot] = Some(peer));
                    self.heard.send_replace(true);
                    let current = self.replica.current();
                    let has_moved = current.tip.height > follow.after;
                    if has_moved {
                        pause = PAUSE;
                    }
                    // One that drips old blocks is left as surely as one that sends none. But a long snapshot has aged on its
                    // way, and only its sender has kept the blocks since.
                    let owes_nothing = starting || (sits_out_rests && current.is_idle());
                    let mut is_on_trial =
                        || Instant::now() < *trial_ends.get_or_insert_with(|| Instant::now() + trial.advance());
                    let is_excused = has_moved && (is_lent(lent) || (is_recent(&current) && is_on_trial()));
                    if !(is_current(&current) || is_excused) || !(has_moved || owes_nothing) {
                        break;
                    }
                    starting = false;
                }
                if trial_ends.is_none() && !in_tenure() {
                    trial = TRIAL;
                }
                self.upstreams.send_modify(|upstreams| upstreams[slot] = None);
                pause.wait().await;
                if has_met_silence {
                    break;
                }
            }
        }
    }

    /// Waits until some node has answered that was not behind this follower.
    pub async fn heard(&self) {
        _ = self.heard.subscribe().wait_for(|&heard| heard).await;
    }
}

struct Unfollow<'a>(&'a watch::Sender<[Option<Peer>; 2]>);

impl Drop for Unfollow<'_> {
    fn drop(&mut self) {
        self.0.send_replace([None; 2]);
    }
}

pub(crate) fn shuffled(mut peers: Vec<Peer>) -> Vec<Peer> {
    let mut coins = Prg::new(&Seed::fresh());
    peers.sort_by_cached_key(|_| coins.bytes::<8>());
    peers
}
