//! Taking a seat, leaving it, and erasing what is left of it.

use std::mem::{Discriminant, discriminant};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::{files, is_fresh};
use ledgerline_committee::PublicKey;
use ledgerline_council::{Blocks, Convened, Council, Error, GroupKey, Opening};
use ledgerline_ledger::{LastBlock, Rotation, Snapshot};
use tokio::task::JoinSet;

use super::{duties, settings, sitting_members, terms_path};
use crate::{Node, NodeError, blocking, lock};

/// An engine that was given up on holds its port for a moment longer.
const PORT_TRIES: u32 = 100;
const PORT_PAUSE: Duration = Duration::from_millis(50);

/// Keeps this node's engines and duties in step with the state, until its seat fails.
pub async fn run(node: Arc<Node>) -> Result<(), NodeError> {
    let (mut states, mut secured) = (node.replica().watch(), node.log.secured.subscribe());
    let mut usher = Usher::default();
    loop {
        let current = states.borrow_and_update().clone();
        usher.change_seats(&node, &current).await?;
        usher.rotate(&node, &current).await;
        let secured_height = *secured.borrow_and_update();
        usher.tidy(&node, &current, secured_height).await;
        tokio::select! {
            _ = states.changed() => {}
            _ = secured.changed() => {}
            Some(_) = usher.feed.join_next() => return Err(Error::Crashed.into()),
        }
    }
}

#[derive(Default)]
struct Usher {
    term: Option<u32>,
    members: Vec<PublicKey>,
    /// Whether the hints on disk name those members.
    hinted: bool,
    feed: JoinSet<()>,
    /// The term before, which goes on voting in case others still lack its last block.
    outgoing: Option<Council>,
    step: Option<(u32, Discriminant<Rotation>)>,
    duties: JoinSet<()>,
    /// The issued term, and the term before which all was erased, when the folders were last swept.
    swept: Option<(u32, u32)>,
}

impl Usher {
    async fn change_seats(&mut self, node: &Arc<Node>, current: &Arc<Snapshot>) -> Result<(), NodeError> {
        let council = current.state.council();
        if self.term.replace(council.term()) == Some(council.term()) {
            return Ok(());
        }
        self.feed.shutdown().await;
        self.dismiss().await;
        let seat = match council.has(node.network(), &node.id()) {
            true => {
                let (seat, blocks) = convene(node, current).await?.open(opening(node, current), current.tip.height + 1);
                self.feed.spawn(feed(node.clone(), council.term(), blocks));
                Some(seat)
            }
            false => None,
        };
        tracing::info!(term = council.term(), height = current.tip.height, seated = seat.is_some(), "a council sits");
        self.outgoing = std::mem::replace(&mut *lock(&node.chamber.sitting), seat.clone());
        if let (Some(outgoing), Some(seat)) = (&self.outgoing, seat) {
            outgoing.waiting().into_iter().for_each(|entry| _ = seat.submit(entry));
        }
        let mut members = council.members(node.network());
        members.sort();
        if members != self.members {
            (self.members, self.hinted) = (members, false);
            node.chamber.pulse.send_replace(());
        }
        Ok(())
    }

    async fn dismiss(&mut self) {
        if let Some(outgoing) = self.outgoing.take() {
            outgoing.stop().await;
        }
    }

    async fn rotate(&mut self, node: &Arc<Node>, current: &Arc<Snapshot>) {
        let council = current.state.council();
        let step = (council.issued(), discriminant(council.rotation()));
        if self.step.replace(step) == Some(step) {
            return;
        }
        self.duties.shutdown().await;
        if let Rotation::Closing { .. } = council.rotation() {
            return node.chamber.seat().iter().for_each(Council::close);
        }
        *node.chamber.successor.lock().await = None;
        let given_up = lock(&node.chamber.incoming).take();
        if let Some((_, convened)) = given_up {
            convened.stop().await;
        }
        duties::begin(node, current, &mut self.duties);
    }

    /// The old terms' blocks are the only record of the state until a snapshot stands in for them, so they stay until
    /// one is safely on this disk and the new term has shown that it works. Their shares go with them.
    async fn tidy(&mut self, node: &Arc<Node>, current: &Arc<Snapshot>, secured_height: u64) {
        let council = current.state.council();
        if current.tip.height > council.opened_after() {
            self.dismiss().await;
        }
        let superseded = secured_height > council.opened_after() && self.outgoing.is_none();
        let sweep = (council.issued(), if superseded { council.term() } else { 0 });
        if self.swept.replace(sweep) != Some(sweep) {
            let (node, current) = (node.clone(), current.clone());
            blocking(move || erase(&node, |term| term < sweep.1 || current.state.council().has_given_up(term))).await;
        }
        if !self.hinted && is_fresh(current.tip) {
            self.hinted = true;
            let node = node.clone();
            if let Err(error) =
                blocking(move || files::write_hints(&node.folder.hints(), &node.follower.council())).await
            {
                tracing::warn!(%error, "cannot note where the council is");
            }
        }
    }
}

/// The sitting term's engine: the one that is waiting since this node got its share, or else one from the disk.
async fn convene(node: &Arc<Node>, current: &Snapshot) -> Result<Convened, NodeError> {
    let (council, incoming) = (current.state.council(), lock(&node.chamber.incoming).take());
    match incoming {
        Some((term, convened)) if term == council.term() => return Ok(convened),
        Some((_, convened)) => convened.stop().await,
        None => {}
    }
    // After a jump over several terms the two seats may have the same port.
    let former = lock(&node.chamber.sitting).take();
    if let Some(former) = former {
        former.stop().await;
    }
    let config = settings(&node.folder, council.term(), &sitting_members(&node.config, council))?;
    let resume = || Convened::resume(config.clone(), GroupKey(council.key(node.network())));
    for _ in 1..PORT_TRIES {
        match resume() {
            Err(Error::Listen(..)) => tokio::time::sleep(PORT_PAUSE).await,
            resumed => return Ok(resumed?),
        }
    }
    Ok(resume()?)
}

fn opening(node: &Node, current: &Snapshot) -> Opening {
    match current.state.council().sitting().map(|term| term.after) {
        Some(LastBlock { height, time_ms, digest }) => Opening { height, time_ms, digest },
        None => Opening::genesis(&GroupKey(node.network().charter().council_key)),
    }
}

/// Applies the seat's blocks. It ends only if the engine fails.
async fn feed(node: Arc<Node>, term: u32, mut blocks: Blocks) {
    while let Some(block) = blocks.next().await {
        let (applier, height) = (node.clone(), block.block.header.height);
        blocking(move || applier.log.take_final(applier.replica(), term, block)).await;
        let tip = node.replica().current().tip;
        if tip.height == height && is_fresh(tip) {
            node.chamber.pulse.send_replace(());
        }
    }
}

fn erase(node: &Node, is_over: impl Fn(u32) -> bool) {
    for entry in std::fs::read_dir(terms_path(&node.folder)).into_iter().flatten().flatten() {
        if let Some(term) = entry.file_name().to_str().and_then(|name| name.parse().ok()).filter(|&term| is_over(term))
        {
            match ledgerline_council::erase(&entry.path()) {
                Ok(()) => tracing::info!(term, "erased a term's share and blocks"),
                Err(error) => tracing::warn!(term, %error, "cannot erase a term's share and blocks"),
            }
        }
    }
}
