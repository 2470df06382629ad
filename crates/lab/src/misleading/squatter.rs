//! A coordinator that would keep the saving of a batch to itself, by having one invalid upload tested after another.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, Mutex, OnceLock};

use ledgerline_client::{Client, lock};
use ledgerline_committee::message::{Envelope, Message};
use ledgerline_committee::{Input, Keys, Place, Plan, PublicKey, Task, Ticket};
use ledgerline_messages::wire;
use ledgerline_node::{Folder, Node, Tap};
use ledgerline_sharing::Digest;
use tokio::runtime::Runtime;

use super::run_here;
use crate::liar::to_all;

/// Its roll calls are numbered from here, apart from those of its honest worker, which are never sent.
const FIRST_SERIAL: u32 = 1000;

/// The liar.
#[derive(Default)]
pub struct Squatter {
    node: OnceLock<Arc<Node>>,
    plot: Mutex<Plot>,
}

#[derive(Default)]
struct Plot {
    /// The latest task of its own committee alone, and its place in that.
    task: Option<(Arc<Task>, Place)>,
    invalid: HashSet<Digest>,
    present: BTreeMap<Place, (Ticket, Vec<Input>)>,
    plans: u32,
    was_first: bool,
}

impl Squatter {
    /// Runs the node of a folder as one.
    pub fn start(folder: Folder, runtime: &Runtime) -> Arc<Self> {
        let squatter = Arc::<Self>::default();
        run_here(folder, squatter.clone(), &squatter.node, runtime);
        squatter
    }

    /// The member whose turn comes first when the first partition saves its next batch.
    pub fn first_in_turn(client: &Client) -> PublicKey {
        let current = client.replica().current();
        let partition = current.state.partitions().next().expect("committees have been drawn");
        let work = Digest::of("saving a batch", &(partition.id, partition.extent.batches, partition.head));
        let task = Task {
            network: client.network().id_with_rules(),
            work,
            committee: partition.committee.clone(),
            senders: None,
        };
        task.committee.members[first_seat(&task)].id
    }

    /// Whether it was that member, in the task of its latest attempt.
    pub fn is_first_in_turn(&self) -> bool {
        lock(&self.plot).was_first
    }

    /// Learns the name of an invalid upload, and calls the roll. Returns how many attempts it has started so far.
    pub fn call(&self, invalid: Digest) -> u32 {
        let mut plot = lock(&self.plot);
        plot.invalid.insert(invalid);
        plot.present.clear();
        self.tell(&plot, &Message::Call { serial: FIRST_SERIAL + plot.plans });
        plot.plans
    }

    fn tell(&self, plot: &Plot, message: &Message) {
        let (Some((task, me)), follower) = (&plot.task, self.node.wait().follower()) else { return };
        for envelope in to_all(task, *me, message) {
            if let Some(peer) = task.member(envelope.to).and_then(|member| follower.peer(&member.id)) {
                follower.endpoint().send(peer, wire::encode(&wire::Message::Task(envelope)));
            }
        }
    }
}

fn first_seat(task: &Task) -> Place {
    usize::from(u16::from_le_bytes([task.id().0[0], task.id().0[1]])) % task.committee.n()
}

impl Plot {
    /// A plan for all the others, once they hold the same invalid upload.
    fn plan(&self) -> Option<Plan> {
        let (_, me) = self.task.as_ref().filter(|(task, _)| self.present.len() + 1 == task.committee.n())?;
        let is_bait =
            |it: &&Input| self.invalid.contains(&it.name) && self.present.values().all(|of| of.1.contains(it));
        let bait = self.present.values().next()?.1.iter().rfind(is_bait)?;
        let roll = self.present.iter().map(|(&place, answer)| (place, answer.0));
        Some(Plan {
            coordinator: *me,
            serial: 0,
            roll: roll.chain([(*me, Ticket([0; 16]))]).collect(),
            inputs: vec![*bait],
        })
    }
}

impl Tap for Squatter {
    fn started(&self, node: &Arc<Node>) {
        _ = self.node.set(node.clone());
    }

    fn joined(&self, task: &Arc<Task>, place: Place, _: &Arc<Keys>) {
        if task.senders.is_none() {
            lock(&self.plot).task = Some((task.clone(), place));
        }
    }

    fn lets_in(&self, _: &PublicKey, message: &wire::Message) -> bool {
        let mut plot = lock(&self.plot);
        if let wire::Message::Task(Envelope { from, message: Message::Present { serial, ticket, holdings }, .. }) =
            message
            && *serial == FIRST_SERIAL + plot.plans
        {
            plot.present.insert(*from, (*ticket, holdings.clone()));
            if let Some(plan) = plot.plan() {
                plot.plans += 1;
                plot.was_first = plot.task.as_ref().is_some_and(|(task, me)| first_seat(task) == *me);
                self.tell(&plot, &Message::Plan(plan));
            }
        }
        true
    }

    fn lets_out(&self, _: &PublicKey, message: &wire::Message) -> bool {
        !matches!(message, wire::Message::Task(Envelope { message: Message::Call { .. } | Message::Plan(_), .. }))
    }
}
