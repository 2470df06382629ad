//! A dealer that holds up the members outside the crew, for whom no attempt waits.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use ledgerline_client::lock;
use ledgerline_committee::message::{Envelope, Message, Word};
use ledgerline_committee::{Keys, Place, PublicKey, Task};
use ledgerline_messages::wire;
use ledgerline_node::{Folder, Node, Tap};
use ledgerline_sharing::Digest;
use tokio::runtime::Runtime;

use super::run_here;

/// In a long part a member complains only after this.
const LATE: Duration = Duration::from_secs(5);

/// In each transfer, one of some liars sends one parcel to each honest follower late, or never.
#[derive(Default)]
pub struct Slighter {
    accomplices: Vec<PublicKey>,
    withholds: bool,
    node: OnceLock<Arc<Node>>,
    tasks: Mutex<HashMap<Digest, Arc<Task>>>,
    /// By attempt, the first liar that has a part in it, and the honest followers that it has yet to slight.
    slights: Mutex<HashMap<Digest, (Place, Vec<Place>)>>,
}

impl Slighter {
    /// Runs the stopped node of one of the `accomplices` as one, until the runtime is dropped. If it `withholds`, it never
    /// sends the parcel, even when a witness demands it.
    pub fn start(folder: Folder, accomplices: Vec<PublicKey>, withholds: bool, runtime: &Runtime) {
        let slighter = Self::new(accomplices, withholds);
        run_here(folder, slighter.clone(), &slighter.node, runtime);
    }

    pub(crate) fn new(accomplices: Vec<PublicKey>, withholds: bool) -> Arc<Self> {
        Arc::new(Self { accomplices, withholds, ..Self::default() })
    }

    fn note_plan(&self, message: &wire::Message) -> Option<()> {
        let wire::Message::Task(Envelope { task, message: Message::Plan(plan), .. }) = message else { return None };
        let task = lock(&self.tasks).get(task).filter(|task| task.senders.is_some())?.clone();
        let lies = |place: &Place| task.member(*place).is_some_and(|member| self.accomplices.contains(&member.id));
        let liar = plan.crew(&task).into_iter().chain(plan.senders(&task)).find(lies)?;
        let followers = plan.members(&task).into_iter().skip(task.committee.quorum()).filter(|place| !lies(place));
        lock(&self.slights).entry(plan.attempt(&task)).or_insert((liar, followers.collect()));
        Some(())
    }

    /// Whether a parcel is the one of its attempt that its member is to miss.
    fn slights(&self, attempt: &Digest, from: Place, to: Place) -> bool {
        let mut slights = lock(&self.slights);
        let followers = slights.get_mut(attempt).filter(|it| it.0 == from).map(|it| &mut it.1);
        followers.is_some_and(|followers| followers.extract_if(.., |follower| *follower == to).count() > 0)
    }
}

impl Tap for Slighter {
    fn started(&self, node: &Arc<Node>) {
        _ = self.node.set(node.clone());
    }

    fn joined(&self, task: &Arc<Task>, _: Place, _: &Arc<Keys>) {
        lock(&self.tasks).insert(task.id(), task.clone());
    }

    fn lets_in(&self, _: &PublicKey, message: &wire::Message) -> bool {
        self.note_plan(message);
        true
    }

    fn lets_out(&self, victim: &PublicKey, message: &wire::Message) -> bool {
        self.note_plan(message);
        let wire::Message::Task(Envelope { from, to, message: Message::Step { attempt, step, word }, .. }) = message
        else {
            return true;
        };
        match **word {
            Word::Handover { .. } => return !self.withholds,
            // Lateness in the first step counts thrice.
            Word::Note { parcel: Some(_), .. } if *step > 0 && self.slights(attempt, *from, *to) => {}
            _ => return true,
        }
        let (node, bytes) = (self.node.wait().clone(), wire::encode(message));
        if let Some(peer) = node.follower().peer(victim).filter(|_| !self.withholds) {
            tokio::spawn(async move {
                tokio::time::sleep(LATE).await;
                node.follower().endpoint().send(peer, bytes);
            });
        }
        false
    }
}
