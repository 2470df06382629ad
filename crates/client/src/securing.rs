//! Waiting until no decree can drop a block: 2t+1 members of a committee have it on disk, and a decree needs 2t+1 of their pledges.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::{Entry, Era, Position, Rejection, State};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Secured;
use tokio::time::sleep;

use crate::{Backoff, Client, Follower};

pub(crate) const PATIENCE: Duration = Duration::from_secs(10);
/// The pause before a member is asked again. It doubles.
const PAUSE: Backoff = Backoff::from_millis(200, 1000);
/// How long one committee has before the next is asked too.
const STAGGER: Duration = Duration::from_secs(1);

/// Asks each member until 2t+1 have said yes, which may be for ever.
pub async fn await_quorum<F: Future<Output = bool>>(committee: &Committee, ask: impl Fn(PublicKey) -> F) {
    await_members(committee, committee.quorum(), ask).await;
}

async fn await_members<F: Future<Output = bool>>(committee: &Committee, needed: usize, ask: impl Fn(PublicKey) -> F) {
    let await_one = async |member| {
        let mut pause = PAUSE;
        while !ask(member).await {
            pause.wait().await;
        }
    };
    let answers = FuturesUnordered::from_iter(committee.members.iter().map(|member| await_one(member.id)));
    answers.take(needed).count().await;
}

/// The same for any one of the sitting committees, since a decree asks them all. They are tried in turn, from some index on.
pub async fn await_any_quorum<F: Future<Output = bool>>(state: &State, first: usize, ask: impl Fn(PublicKey) -> F) {
    await_any(state, first, Committee::quorum, ask).await;
}

/// The same for some other number of its members.
pub async fn await_any<F: Future<Output = bool>>(
    state: &State,
    first: usize,
    needed: fn(&Committee) -> usize,
    ask: impl Fn(PublicKey) -> F,
) {
    let committees = Vec::from_iter(state.partitions().map(|partition| &partition.committee));
    let in_turn = async |turn: usize| {
        sleep(STAGGER * turn as u32).await;
        let committee = committees[(first + turn) % committees.len()];
        await_members(committee, needed(committee), &ask).await;
    };
    FuturesUnordered::from_iter((0..committees.len()).map(in_turn)).next().await;
}

impl Follower {
    /// Whether a node says that it has the log on disk so far.
    pub async fn has_secured(&self, node: PublicKey, wanted: Secured) -> bool {
        let Some(peer) = self.peer(&node) else { return false };
        wire::call(self.endpoint(), peer, wanted, PATIENCE).await.unwrap_or(false)
    }
}

impl Client {
    /// Waits until a position that this client has reached is safe from decrees, and says so, unless one drops it first.
    /// Before the first draw there is nobody to ask, and no decree starts from there.
    pub async fn secure(&self, position: Position) -> bool {
        let seated = |state: &State| (state.era(), Vec::from_iter(state.partitions().map(|it| it.tenure)));
        loop {
            let current = self.replica().current();
            if current.state.council().restarts().iter().any(|restart| restart.skips(position)) {
                return false;
            }
            let (wanted, before) = (Secured { era: current.state.era(), position }, seated(&current.state));
            let ask = |member| self.follower().has_secured(member, wanted);
            tokio::select! {
                biased;
                () = await_any_quorum(&current.state, position.0 as usize, ask) => return true,
                () = self.replica().until(|now| (seated(&now.state) != before).then_some(())) => {}
            }
        }
    }

    /// The same for all that this client has read since it was in some era. If that has ended, it may be of either log.
    pub(crate) async fn secure_since(&self, era: Era) -> bool {
        let reached = self.replica().current();
        reached.state.era() == era && self.secure(reached.state.position()).await
    }

    /// [Submits](Self::submit) an entry, again if a decree drops it, until no decree can undo it. That goes for
    /// [`Rejection::Repeated`] too. Meanwhile `unsecured` is told whether the log has it, for a caller who may give up.
    pub async fn submit_for_good(&self, entry: &Entry, unsecured: impl Fn(bool)) -> Result<(), Rejection> {
        loop {
            let era = self.replica().current().state.era();
            let position = match self.submit(entry).await {
                Ok(accepted) => Some(accepted.position),
                Err(Rejection::Repeated) => None,
                Err(rejection) => return Err(rejection),
            };
            unsecured(true);
            match position {
                Some(position) if self.secure(position).await => return Ok(()),
                None if self.secure_since(era).await => return Err(Rejection::Repeated),
                _ => unsecured(false),
            }
        }
    }
}
