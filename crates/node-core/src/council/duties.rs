//! What a node does at each step of a rotation. Each duty is dropped when the log moves on, done or not.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_council::{Convened, Inheritance, Predecessor, Successor};
use ledgerline_ledger::{Council, Entry, Feature, Motion, Readiness, Rotation, Signed, Snapshot, Speech, Statement};
use ledgerline_messages::addresses::DialBack;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::letters::{self, RESEND};
use super::{attach, settings, sitting_members};
use crate::{Node, NodeError, blocking, lock};

/// Most roll calls are over by then, with every sitting member present, and the rest of the roster need say nothing.
const OUTSIDERS_WAIT: Duration = Duration::from_secs(1);
/// How long a nominee waits to hear whether its port is open.
const KNOCKING: Duration = DialBack::PATIENCE.saturating_add(Duration::from_secs(1));

/// Starts this node's duties at the step that `current` has reached.
pub(super) fn begin(node: &Arc<Node>, current: &Arc<Snapshot>, duties: &mut JoinSet<()>) {
    let (council, duty) = (current.state.council(), || Duty { node: node.clone(), current: current.clone() });
    match council.rotation() {
        Rotation::RollCall(_) => _ = duties.spawn(duty().perform(Duty::answer)),
        Rotation::Resharing { nominees, .. } => {
            if council.has(node.network(), &node.id()) {
                duties.spawn(duty().perform(Duty::deal));
            }
            if nominees.iter().any(|nominee| nominee.id == node.id()) {
                duties.spawn(duty().perform(Duty::succeed));
                duties.spawn(duty().perform(Duty::collect));
            }
        }
        Rotation::Closing { .. } if council.has(node.network(), &node.id()) => {
            duties.spawn(duty().perform(Duty::make_way));
        }
        Rotation::Resting | Rotation::Closing { .. } => {}
    }
}

#[derive(Clone)]
struct Duty {
    node: Arc<Node>,
    current: Arc<Snapshot>,
}

/// What a duty has to tell the log, if anything.
type Done = Result<Option<Speech>, NodeError>;

impl Duty {
    fn council(&self) -> &Council {
        self.current.state.council()
    }

    async fn perform<F: Future<Output = Done>>(self, work: impl FnOnce(Self) -> F) {
        let (node, term) = (&self.node, self.council().issued());
        // A node that replays an old log must not deal to nominees of long ago. But a closing term has no deadline, so each
        // that votes must sign for the next, even if its clock is so fast that no block looks fresh.
        let is_closing = matches!(self.council().rotation(), Rotation::Closing { .. });
        if !is_closing && node.caught_up().await.state.council().issued() != term {
            return;
        }
        match work(self.clone()).await {
            Ok(Some(speech)) => {
                let motion = Signed::new(node.network(), &node.keys.signing, Motion { term, speech });
                _ = node.submit(&Entry::Council(motion)).await;
            }
            Ok(None) => {}
            Err(error) => tracing::warn!(term, ?error, "this node cannot do its part in the council's rotation"),
        }
    }

    /// Offers the council port that the sitting term does not use.
    async fn answer(self) -> Done {
        let (node, config) = (&self.node, &self.node.config);
        let ports = &node.chamber.ports;
        if self.council().has(node.network(), &node.id()) {
            _ = timeout(OUTSIDERS_WAIT, ports.check(node, |_, was_open| was_open == Some(false))).await;
        } else {
            tokio::join!(sleep(OUTSIDERS_WAIT), ports.check(node, |_, was_open| was_open != Some(true)));
            // A log under earlier rules would seat it.
            if node.replica().current().state.roster().is_leaving(&node.id()) {
                return Ok(None);
            }
        }
        let listed = node.replica().until(|current| current.state.roster().node(&node.id()).copied()).await;
        let members = sitting_members(node, self.council())?;
        let in_use = members.iter().find(|member| member.id == node.id()).map(|member| member.address.port());
        let port = config.council_ports.into_iter().flatten().find(|&port| Some(port) != in_use);
        let is_shut_in = ports.any_is_closed() && self.current.state.has(Feature::ShutInCouncillors);
        let speech = if is_shut_in { Speech::ShutIn } else { Speech::Present };
        Ok(port.map(|port| speech(SocketAddr::new(listed.contact.address.ip(), port))))
    }

    async fn deal(self) -> Done {
        let (node, council) = (&self.node, self.council());
        let era = node.replica().current().state.era();
        let sitting = settings(&node.folder, era, council.term(), &sitting_members(node, council)?)?;
        let (term, nominees) = (council.issued(), council.rotation().nominees().iter());
        let nominees: Vec<_> = nominees.map(|nominee| nominee.id).collect();
        let (mut predecessor, letters) = blocking(move || Predecessor::deal(&sitting, term, &nominees)).await?;

        for (by, acknowledgement) in letters::send(node, term, letters, council.dealers_patience()).await {
            predecessor.acknowledged(&by, &acknowledgement);
        }
        Ok(Some(Speech::Dealt(predecessor.record())))
    }

    async fn collect(self) -> Done {
        letters::collect(&self.node, self.council().issued(), self.council().members(self.node.network())).await;
        Ok(None)
    }

    /// Gets this node's share of the next term, saves it, and waits for that term's links.
    async fn succeed(self) -> Done {
        let (node, council, key) = (&self.node, self.council(), self.node.replica().council_key());
        let (term, chamber) = (council.issued(), &node.chamber);
        let mut next =
            settings(&node.folder, node.replica().current().state.era(), term, council.rotation().nominees())?;
        *chamber.successor.lock().await = Some((term, Successor::new(&next, key, &council.members(node.network()))?));

        // A nominee that finds its port closed only now lets this attempt fail, and says so at the next roll call.
        if !chamber.ports.any_is_closed() {
            _ = timeout(KNOCKING, chamber.ports.check(node, |port, _| port == next.listen.port())).await;
            if chamber.ports.any_is_closed() {
                return Ok(None);
            }
        }
        let inheritance = self.inheritance().await;
        let readiness =
            Readiness { sharing: inheritance.sharing(), key: inheritance.key().0, exposed: inheritance.exposed() };
        if readiness.exposed.is_empty() {
            attach(node, &self.current.state, &mut next);
            let mut convened = blocking(move || Convened::inherit(next, key, inheritance)).await?;
            convened.linked().await;
            *lock(&chamber.incoming) = Some((term, convened));
        }
        Ok(Some(Speech::Ready(readiness)))
    }

    /// Signs for the next term's key, together with the other sitting members.
    async fn make_way(self) -> Done {
        let Rotation::Closing { succession, .. } = self.council().rotation() else { return Ok(None) };
        loop {
            if let Some(seat) = self.node.chamber.council()
                && let Some([_, signature]) = seat.endorse(succession.digest(self.node.network())).await
            {
                return Ok(Some(Speech::Succeeded(signature)));
            }
            sleep(RESEND.after(0)).await;
        }
    }

    async fn inheritance(&self) -> Inheritance {
        let (term, mut states) = (self.council().issued(), self.node.replica().watch());
        loop {
            let current = states.borrow_and_update().clone();
            let mut successor = self.node.chamber.successor.clone().lock_owned().await;
            let inherit = move || match current.state.council().rotation() {
                Rotation::Resharing { records, .. } if current.state.council().issued() == term => {
                    successor.as_mut()?.1.inherit(records.iter().map(|(dealer, record)| (*dealer, &record[..])))
                }
                _ => None,
            };
            if let Some(inheritance) = blocking(inherit).await {
                return inheritance;
            }
            states.changed().await.expect("the node holds the sender");
        }
    }
}
