//! Taking a seat, leaving it, and erasing what is left of it.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::mem::{Discriminant, discriminant};
use std::sync::Arc;

use ledgerline_client::{Backoff, age, files, is_current, is_fresh};
use ledgerline_committee::PublicKey;
use ledgerline_council::{Blocks, Config, Convened, Council, Error, GroupKey, Opening, Outside};
use ledgerline_ledger::{Entry, LastBlock, Rotation, Snapshot};
use ledgerline_net::Peer;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::{
    TERMS, attach, bearings, draft_name, draft_path, duties, era_of, settings, sitting_members, term_name,
    terms_on_disk,
};
use crate::{Folder, Node, NodeError, blocking, lock};

/// The pause before a seat that failed is taken again. It doubles with each failure in a term, five times at most.
const RETRY: Backoff = Backoff::from_millis(500, 16_000);
/// The free space without which a seat that has failed is not taken again: a full block, with its copies and its votes.
const ROOM: u64 = 4 * ledgerline_council::MAX_BLOCK_BYTES as u64;

/// Keeps this node's engines and duties in step with the state, for ever. A seat that fails, as on a damaged or full
/// disk, costs the council a vote for a while, and the rest of the node nothing.
pub async fn run(node: Arc<Node>) -> Result<(), NodeError> {
    if let Some((engine, blocks)) = node.tap.engine(node.replica().current().tip.height + 1) {
        node.chamber.stand_in.get_or_init(|| engine);
        feed(node, 0, blocks).await;
        return Err(Error::Crashed.into());
    }
    let mut accusing = JoinSet::new();
    accusing.spawn(accuse(node.clone(), node.chamber.breaches.subscribe()));
    let (mut states, mut secured) = (node.replica().watch(), node.log.secured.subscribe());
    let (mut usher, mut pledged) = (Usher::default(), node.log.pledged.subscribe());
    loop {
        if !pledged.borrow_and_update().is_empty() {
            usher.resign(&node).await;
            return std::future::pending().await;
        }
        let current = states.borrow_and_update().clone();
        usher.change_seats(&node, &current).await;
        usher.rotate(&node, &current).await;
        if let Some(seat) = node.chamber.council().filter(|_| current.is_idle() && is_current(&current)) {
            seat.rest_after(current.tip.height, age(current.tip), current.rest());
        }
        let secured_height = *secured.borrow_and_update();
        usher.tidy(&node, &current, secured_height).await;
        let retry = usher.retry;
        tokio::select! {
            _ = states.changed() => {}
            _ = secured.changed() => {}
            _ = pledged.changed() => {}
            Some(ended) = usher.feed.join_next() => {
                ended.map_err(|_| NodeError::Panicked)?;
                usher.fail(&node, Error::Crashed.into()).await;
            }
            () = sleep_until(retry.unwrap_or_else(Instant::now)), if retry.is_some() => usher.retry(&node).await,
        }
    }
}

#[derive(Default)]
struct Usher {
    term: Option<u32>,
    members: Vec<PublicKey>,
    /// The nodes that the hints on disk name.
    hinted: HashSet<Peer>,
    /// The registration when it first left any.
    first_registration: Option<u64>,
    feed: JoinSet<()>,
    bearings: JoinSet<()>,
    failures: u32,
    /// When to take a seat that has failed again.
    retry: Option<Instant>,
    /// The term before, which goes on voting in case others still lack its last block.
    outgoing: Option<Council>,
    step: Option<(u32, Discriminant<Rotation>)>,
    duties: JoinSet<()>,
    /// The issued term, and the term before which all was erased, when the folders were last swept.
    swept: Option<(u32, u32)>,
}

impl Usher {
    async fn change_seats(&mut self, node: &Arc<Node>, current: &Arc<Snapshot>) {
        let council = current.state.council();
        if self.term.replace(council.term()) == Some(council.term()) {
            return;
        }
        self.feed.shutdown().await;
        self.bearings.shutdown().await;
        self.dismiss().await;
        (self.failures, self.retry) = (0, None);
        self.outgoing = node.chamber.council();
        let seated = council.has(node.network(), &node.id());
        tracing::info!(term = council.term(), height = current.tip.height, seated, "a council sits");
        match seated {
            true => self.sit(node, current).await,
            false => *lock(&node.chamber.sitting) = None,
        }
        let mut members = council.members(node.network());
        members.sort();
        if members != self.members {
            self.members = members;
            node.chamber.pulse.send_replace(());
        }
    }

    /// Takes this node's seat in the sitting term, and hands it the entries that the term before left over.
    async fn sit(&mut self, node: &Arc<Node>, current: &Snapshot) {
        let (seat, blocks) = match self.convene(node, current).await {
            Ok(convened) => convened.open(opening(node, current), current.tip.height + 1),
            Err(error) => return self.fail(node, error).await,
        };
        node.tap.sitting(opening(node, current));
        self.feed.spawn(feed(node.clone(), current.state.council().term(), blocks));
        tokio::spawn(accuse(node.clone(), seat.caught()));
        *lock(&node.chamber.sitting) = Some(seat.clone());
        self.outgoing.iter().flat_map(Council::waiting).for_each(|entry| _ = seat.submit(entry));
    }

    /// The sitting term's engine: the one that has been waiting since this node got its share, or else one from the disk.
    async fn convene(&mut self, node: &Arc<Node>, current: &Snapshot) -> Result<Convened, NodeError> {
        let council = current.state.council();
        let incoming = lock(&node.chamber.incoming).take_if(|(term, _)| *term <= council.term());
        match incoming {
            Some((term, convened)) if term == council.term() => return Ok(convened),
            Some((_, convened)) => convened.stop().await,
            None => {}
        }
        // After a jump over several terms the two seats may have the same port.
        self.dismiss().await;
        let members = sitting_members(node, council)?;
        let mut config = settings(&node.folder, current.state.era(), council.term(), &members)?;
        if let Some(decree) = council.decree().filter(|decree| decree.term == council.term()) {
            // The members may have founded the draft once more since, with another key.
            let draft = Config { folder: draft_path(&node.folder, decree), ..config.clone() };
            if ledgerline_council::founded(&draft)? == Some(GroupKey(decree.key)) {
                adopt(&node.folder, &draft_name(decree), &term_name(current.state.era(), council.term()))
                    .map_err(Error::from)?;
            }
        }
        let (tell, outside) = watch::channel(Outside::Unknown);
        config.outside = outside;
        self.bearings.shutdown().await;
        self.bearings.spawn(bearings::take(node.clone(), tell));
        attach(node, &current.state, &mut config);
        Ok(Convened::resume(config, GroupKey(council.key(node.network())))?)
    }

    async fn fail(&mut self, node: &Node, error: NodeError) {
        tracing::error!(?error, "this node's seat on the council has failed, and will be taken again");
        let seat = lock(&node.chamber.sitting).take();
        if let Some(seat) = seat {
            seat.stop().await;
        }
        node.chamber.pulse.send_replace(());
        self.retry = Some(Instant::now() + RETRY.after(self.failures));
        self.failures += 1;
    }

    /// Nothing is thrown away for a failure: the engine sets damaged files aside as it starts, and the rest may be sound.
    async fn retry(&mut self, node: &Arc<Node>) {
        let current = node.replica().current();
        self.retry = None;
        if self.term != Some(current.state.council().term()) {
            return;
        } else if node.folder.free_bytes().is_ok_and(|free| free < ROOM) {
            return self.retry = Some(Instant::now() + RETRY.after(0));
        }
        self.sit(node, &current).await;
    }

    /// A node that has pledged itself to a decree votes no more under the old key.
    async fn resign(&mut self, node: &Node) {
        self.feed.shutdown().await;
        self.duties.shutdown().await;
        self.dismiss().await;
        self.outgoing = lock(&node.chamber.sitting).take();
        self.dismiss().await;
    }

    async fn dismiss(&mut self) {
        if let Some(outgoing) = self.outgoing.take() {
            outgoing.stop().await;
        }
    }

    async fn rotate(&mut self, node: &Arc<Node>, current: &Arc<Snapshot>) {
        let council = current.state.council();
        let step = (council.issued(), discriminant(council.rotation()));
        if let Rotation::Closing { signature: Some(_), .. } = council.rotation() {
            return node.chamber.council().iter().for_each(Council::close);
        } else if self.step.replace(step) == Some(step) {
            return;
        } else if let Rotation::Closing { .. } = council.rotation() {
            // The next term's engine stays up.
            return duties::begin(node, current, &mut self.duties);
        }
        self.duties.shutdown().await;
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
        node.chamber.council().iter().for_each(|seat| seat.rest_on(secured_height, node.log.last_synced_block()));
        let superseded = secured_height > council.opened_after() && self.outgoing.is_none();
        let sweep = (council.issued(), if superseded { council.term() } else { 0 });
        if self.swept != Some(sweep) {
            let (node, current) = (node.clone(), current.clone());
            let is_over = move |term| term < sweep.1 || current.state.council().has_given_up(term);
            match blocking(move || erase(&node, is_over)).await {
                Ok(()) => self.swept = Some(sweep),
                Err(error) => tracing::warn!(%error, "cannot yet erase a term's share and blocks"),
            }
        }
        if is_fresh(current.tip) {
            self.leave_hints(node, current).await;
        }
    }

    /// Notes whom to ask if `data` is lost. The council's may be lost with it, and then this node's fellows have the log.
    ///
    /// A hint that leads elsewhere than the roster may be the only live one. It stays until its node has answered a new registration.
    async fn leave_hints(&mut self, node: &Arc<Node>, current: &Arc<Snapshot>) {
        let fellows = current.state.custodies_of(node.id()).flat_map(|(_, custody, _)| &custody.committee.members);
        let fellows = Vec::from_iter(fellows.filter_map(|member| node.follower.peer(&member.id)));
        let peers = HashSet::from_iter([node.follower.council(), fellows].concat());
        if peers != self.hinted {
            let (path, mut listed, current) = (node.folder.hints(), peers.clone(), current.clone());
            let first_registration = *self.first_registration.get_or_insert(current.state.registration());
            self.hinted = peers;
            let write = move || {
                listed.extend(files::read_hints(&path).into_iter().filter(|hint| {
                    let contact = current.state.roster().node(&hint.key).map(|it| &it.contact);
                    contact.is_some_and(|it| it.address != hint.address && it.registration <= first_registration)
                }));
                files::write_hints(&path, &Vec::from_iter(listed))
            };
            if let Err(error) = blocking(write).await {
                tracing::warn!(%error, "cannot note where other nodes are");
            }
        }
    }
}

/// Makes a draft's folder its term's. Whatever is there already has no share of it.
fn adopt(folder: &Folder, draft: &str, term: &str) -> io::Result<()> {
    let terms = folder.data_dir()?.make_folder(TERMS)?;
    let _retiring = [folder.retire(&format!("{TERMS}/{draft}"))?, folder.retire(&format!("{TERMS}/{term}"))?];
    ledgerline_council::erase(&terms, term)?;
    terms.rename(draft, term)?;
    Ok(terms.sync()?)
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

/// Takes each member that a seat catches to the log, even after that seat's term.
async fn accuse(node: Arc<Node>, mut caught: watch::Receiver<BTreeMap<PublicKey, impl Clone + Into<Entry>>>) {
    while caught.changed().await.is_ok() {
        let evidence = caught.borrow_and_update().clone();
        for proof in evidence.into_values() {
            _ = node.submit(&proof.into()).await;
        }
    }
}

/// Erases some terms of this era, and all of earlier ones. A node that has lost its log may have later ones.
fn erase(node: &Node, is_over: impl Fn(u32) -> bool) -> io::Result<()> {
    let (now, mut outcome) = (node.replica().current().state.era(), Ok(()));
    let is_due = |term, era| era < now || (era == now && is_over(term));
    let Some(terms) = node.folder.data_dir()?.folder(TERMS)? else { return Ok(()) };
    for (term, name) in terms_on_disk(&node.folder)? {
        if is_due(term, era_of(&name).unwrap_or(now)) {
            match node.folder.erase_part(&format!("{TERMS}/{name}"), || ledgerline_council::erase(&terms, &name)) {
                Ok(()) => tracing::info!(term, "erased a term's share and blocks"),
                failed => outcome = failed,
            }
        }
    }
    outcome
}
