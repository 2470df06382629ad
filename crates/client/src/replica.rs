//! A verified copy of the log's state, and the ways to watch it.

use std::sync::{Arc, Mutex};
use std::time::Instant;

use ledgerline_council::{Block, Certificate, CertifiedBlock, Forged, GroupKey, Header, Opening, Stage, leader};
use ledgerline_ledger::{
    Accepted, Beacon, CertifiedSnapshot, Council, Endorsed, Entry, Item, LastBlock, Network, Position, Rejection,
    Snapshot, SnapshotError, State, Tip, is_unknown,
};
use ledgerline_messages::wire::Update;
use ledgerline_query::Format;
use ledgerline_sharing::Digest;
use tokio::sync::{broadcast, watch};

use crate::{blocking, clock, lock};

/// How many steps a subscriber may fall behind before it misses some.
const BACKLOG: usize = 64;

/// Why an [`Update`] is thrown away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadUpdate {
    /// A block is not the council's.
    #[error(transparent)]
    Block(#[from] Forged),
    /// The snapshot is not the council's.
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    /// The blocks do not continue the log.
    #[error("the blocks do not follow one another")]
    Gap,
    /// The council signed a block that does not descend from those that are held here.
    #[error("the log has forked: the council signed a block {0} that is not on the branch held here")]
    Fork(u64),
    /// A block comes with more proof than is kept of any.
    #[error("a block's certificate is too long")]
    Padded,
    /// The council signed a block that this program cannot apply. To go on without it would be to fork.
    #[error("block {0} holds an entry that this program does not know; install a later release of ledgerline")]
    Unknown(u64),
}

/// The part of an [`Update`] that was new, once it has been checked.
#[derive(Debug)]
pub struct Verified {
    /// A state to jump to.
    pub snapshot: Option<(CertifiedSnapshot, Snapshot)>,
    /// The blocks to apply after that.
    pub blocks: Vec<CertifiedBlock>,
}

/// What became of one entry.
#[derive(Debug)]
pub struct Applied {
    /// Its [`Applied::name`].
    pub entry: Digest,
    /// Whether it counted.
    pub outcome: Result<Accepted, Rejection>,
}

impl Applied {
    /// Tells one entry from all others.
    pub fn name(entry: &Entry) -> Digest {
        Digest::of("entry", entry)
    }
}

/// One move of a replica: over a block, or to a snapshot, in which case what lay between is unknown.
#[derive(Debug)]
pub struct Step {
    /// The state after it.
    pub reached: Arc<Snapshot>,
    /// The block's entries, in order.
    pub applied: Vec<Applied>,
    /// The block's endorsements, unchecked.
    pub endorsements: Vec<Endorsed>,
    /// What the block has gathered into [`ledgerline_ledger::State::marked`].
    pub marks: Vec<Digest>,
}

impl From<Snapshot> for Step {
    fn from(snapshot: Snapshot) -> Self {
        Self { reached: Arc::new(snapshot), applied: Vec::new(), endorsements: Vec::new(), marks: Vec::new() }
    }
}

struct CouncilBeacon(GroupKey);

impl Beacon for CouncilBeacon {
    fn value(&self, round: u64, proof: &[u8]) -> Option<Digest> {
        self.0.beacon(round, proof)
    }

    fn endorsed(&self, key: [u8; 96], digest: &Digest, endorsement: &[u8; 48]) -> bool {
        GroupKey(key).endorsed(digest, endorsement)
    }

    fn fits(&self, claim: &[u8]) -> bool {
        ledgerline_council::fits(claim)
    }
}

fn rehearse(network: &Network, Snapshot { tip, state }: &mut Snapshot, entry: &Entry) -> Result<(), Rejection> {
    let beacon = CouncilBeacon(GroupKey(state.council().term_key(network)));
    let (after, mut outcomes) = state.after(network, &beacon, tip.moment, std::slice::from_ref(entry));
    *state = after;
    outcomes.remove(0).map(drop)
}

/// The state after the last block that is known to be final. It has many readers, and must have one writer at a time.
pub struct Replica {
    network: Arc<Network>,
    current: watch::Sender<Arc<Snapshot>>,
    steps: broadcast::Sender<Arc<Step>>,
    /// The last that was asked for.
    format: Mutex<Option<Arc<Format>>>,
    /// When the state last moved.
    moved: Mutex<Instant>,
}

impl Replica {
    /// Starts from the empty state before the first block.
    pub fn new(network: Arc<Network>) -> Self {
        Self {
            current: watch::Sender::new(Snapshot::founding(&network).into()),
            network,
            steps: broadcast::Sender::new(BACKLOG),
            format: Mutex::default(),
            moved: Mutex::new(Instant::now()),
        }
    }

    /// Whose log it is.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// What a trip is in a version that this replica has reached, or else now.
    pub fn format(&self, version: Option<Position>) -> Arc<Format> {
        let current = self.current();
        let (cities, at) = (current.state.cities(), version.unwrap_or(current.state.position()));
        let mut last = lock(&self.format);
        // By their names, since a decree can drop cities, whose places then go to others.
        let founding = self.network.charter().schema.cities().len();
        last.take_if(|format| !cities.added(at).eq(format.schema().cities()[founding..].iter().cloned()));
        last.get_or_insert_with(|| Format::new(&cities.schema(&self.network, at)).into()).clone()
    }

    /// The state now.
    pub fn current(&self) -> Arc<Snapshot> {
        self.current.borrow().clone()
    }

    /// Whether blocks keep coming, if late. That is how an overloaded network looks, and other upstreams would be no quicker.
    pub fn is_in_step(&self) -> bool {
        let current = self.current();
        clock::is_current(&current) || (clock::is_recent(&current) && lock(&self.moved).elapsed() < clock::FRESH)
    }

    /// The council's lasting key.
    pub fn council_key(&self) -> GroupKey {
        GroupKey(self.current().state.council().key(&self.network))
    }

    /// What checks the proofs of the sitting term.
    pub fn beacon(&self) -> impl Beacon + use<> {
        CouncilBeacon(self.term_key(&self.current().state))
    }

    fn term_key(&self, state: &State) -> GroupKey {
        GroupKey(state.council().term_key(&self.network))
    }

    /// The latest state, with a wake-up at every block, empty ones included.
    pub fn watch(&self) -> watch::Receiver<Arc<Snapshot>> {
        self.current.subscribe()
    }

    /// Every step from now on. A jump to a snapshot skips entries, and so does a slow reader: work that must be done
    /// should be derived from the state and the histories.
    pub fn subscribe(&self) -> broadcast::Receiver<Arc<Step>> {
        self.steps.subscribe()
    }

    /// Waits for a state, the present one included, in which `find` finds something.
    pub async fn until<T>(&self, mut find: impl FnMut(&Arc<Snapshot>) -> Option<T>) -> T {
        let mut states = self.watch();
        loop {
            let current = states.borrow_and_update().clone();
            if let Some(found) = find(&current) {
                return found;
            }
            states.changed().await.expect("this replica holds the sender");
        }
    }

    /// Whether an entry would count if it were the next.
    pub fn rehearse(&self, entry: &Entry) -> Result<(), Rejection> {
        self.rehearse_on(&mut Snapshot::clone(&self.current()), entry)
    }

    /// The same after other entries: it is applied to the caller's copy of the state.
    pub fn rehearse_on(&self, snapshot: &mut Snapshot, entry: &Entry) -> Result<(), Rejection> {
        rehearse(&self.network, snapshot, entry)
    }

    /// As [`Replica::rehearse`], but not on the caller's thread, which has links to read.
    pub(crate) async fn rehearse_aside(&self, entry: Arc<Entry>) -> Result<(), Rejection> {
        let (network, current) = (self.network.clone(), self.current());
        blocking(move || rehearse(&network, &mut Snapshot::clone(&current), &entry)).await
    }

    /// Checks what is new in `update`, with every certificate, so that the blocks may be kept and passed on.
    pub fn verify(&self, update: Update) -> Result<Verified, BadUpdate> {
        let is_short = update.blocks.iter().all(|certified| certified.certificate.is_short());
        if is_short { self.verify_own(update) } else { Err(BadUpdate::Padded) }
    }

    /// The same for what a node has kept, whose own seat on the council may have had no short certificate.
    pub fn verify_own(&self, update: Update) -> Result<Verified, BadUpdate> {
        self.check(update, usize::MAX)
    }

    /// Checks and applies what is new in `update`, and keeps no block. So a term's last certificate is enough: the hashes that chain
    /// the blocks extend it to the others.
    pub fn take(&self, update: Update) -> Result<(), BadUpdate> {
        self.check(update, 1).map(|verified| self.apply(verified))
    }

    /// Applies what has just been checked against its present state.
    pub(crate) fn apply(&self, verified: Verified) {
        if let Some((_, snapshot)) = verified.snapshot {
            self.publish(snapshot.into());
        }
        verified.blocks.iter().for_each(|certified| self.publish(self.step(&certified.block)));
    }

    /// Checks that a final block is the next on this replica's branch, and that this program can apply it.
    pub fn expects(&self, block: &Block) -> Result<(), BadUpdate> {
        continues(&self.current(), &block.header).and_then(|()| check_known(block))
    }

    fn check(&self, Update { snapshot, mut blocks, .. }: Update, certificates: usize) -> Result<Verified, BadUpdate> {
        let known = self.current();
        let endorsed = |key, digest: &_, endorsement: &_| GroupKey(key).endorsed(digest, endorsement);
        let is_news = |it: &CertifiedSnapshot| it.height > known.tip.height || it.era() > known.state.era();
        let snapshot = match snapshot.filter(is_news) {
            Some(certified) => Some(certified.verify(&self.network, &known, endorsed).map(|it| (certified, it))?),
            None => None,
        };
        // A state that is too old to tell has no more to go by than a newcomer. All councils of a later era came after it.
        if let Some((certified, Snapshot { state, .. })) = &snapshot
            && certified.era() == known.state.era()
            && known.tip.height > 0
            && clock::age(known.tip) < Council::memory(&self.network)
            && !state.council().follows(&self.network, known.state.council(), endorsed)
        {
            return Err(SnapshotError::PastCouncil.into());
        }
        if let Some(height) = snapshot.as_ref().and_then(|(_, snapshot)| snapshot.parts_from(&known)) {
            return Err(BadUpdate::Fork(height));
        }
        let start = snapshot.as_ref().map_or(&*known, |(_, snapshot)| snapshot);
        blocks.retain(|certified| certified.block.header.height > start.tip.height);
        if !blocks.windows(2).all(|pair| pair[1].block.header.follows(&pair[0].block.header)) {
            return Err(BadUpdate::Gap);
        } else if !blocks.iter().all(|certified| certified.block.is_whole()) {
            return Err(Forged::Entries.into());
        }
        self.check_terms(start, &blocks, certificates)?;
        Ok(Verified { snapshot, blocks })
    }

    /// Checks the certificates of a chain of blocks, term by term. Only the state after one term has the key of the next.
    fn check_terms(&self, start: &Snapshot, blocks: &[CertifiedBlock], certificates: usize) -> Result<(), BadUpdate> {
        let mut start = Arc::new(start.clone());
        let mut terms = blocks.split_inclusive(|certified| certified.block.header.stage == Stage::Last).peekable();
        while let Some(term @ [first, rest @ ..]) = terms.next() {
            // The first is always checked, so that no relay can raise the alarm of a fork.
            let checked = rest.iter().rev().take(certificates).chain([first]);
            Certificate::verify_all(
                &self.term_key(&start.state),
                checked.map(|it| (&it.certificate, &it.block.header)),
            )?;
            continues(&start, &first.block.header)?;
            term.iter().try_for_each(|certified| check_known(&certified.block))?;
            if terms.peek().is_some() {
                start = term.iter().fold(start, |before, certified| self.step_from(&before, &certified.block).reached);
            }
        }
        Ok(())
    }

    /// Works out what the next final block does. Nobody sees the result before it is [published](Self::publish).
    ///
    /// Every entry is judged, however many have failed: the council drops what a block holds, so one that was passed over
    /// would be censored. What that can cost is bounded by the entries' [weights](Item::weight).
    pub fn step(&self, block: &Block) -> Step {
        self.step_from(&self.current(), block)
    }

    /// The same from any state.
    pub fn step_from(&self, before: &Snapshot, block: &Block) -> Step {
        let moment = before.tip.moment.next(block.header.round, block.header.time_ms);
        let (mut entries, mut endorsements, mut marks) = (Vec::new(), Vec::new(), Vec::new());
        for item in block.entries.iter().filter_map(|bytes| borsh::from_slice(bytes).ok()) {
            match item {
                Item::Entry(entry) => entries.push(entry),
                Item::Endorsement(endorsement) => endorsements.push(endorsement),
                Item::Mark(mark) => marks.push(mark),
            }
        }
        let beacon = CouncilBeacon(self.term_key(&before.state));
        let (mut state, outcomes) = before.state.after(&self.network, &beacon, moment, &entries);
        let applied = entries.iter().zip(outcomes).map(|(it, outcome)| Applied { entry: Applied::name(it), outcome });
        let applied = applied.collect();
        state.mark(moment, &mut marks);
        let Header { height, time_ms, stage, .. } = block.header;
        let digest = block.header.digest();
        state.pass(height, digest);
        let last = (stage == Stage::Last).then_some(LastBlock { height, time_ms, digest });
        state.led_by(&self.network, leader(moment.round, state.council().members(&self.network)), moment);
        state.end_block(&self.network, moment, last);
        let reached = Arc::new(Snapshot { tip: Tip { height, moment, digest }, state });
        Step { reached, applied, endorsements, marks }
    }

    /// Makes a step known. Subscribers have it before the state moves, so whoever finds an entry repeated in the state
    /// can also find out how it first fared; they should read the state from the step.
    pub fn publish(&self, step: Step) {
        let reached = step.reached.clone();
        clock::note(reached.tip);
        *lock(&self.moved) = Instant::now();
        _ = self.steps.send(Arc::new(step));
        self.current.send_replace(reached);
    }
}

fn check_known(block: &Block) -> Result<(), BadUpdate> {
    let is_known = !block.entries.iter().any(|entry| is_unknown(entry));
    is_known.then_some(()).ok_or(BadUpdate::Unknown(block.header.height))
}

/// Checks that a final block is the one after a state's.
fn continues(Snapshot { tip, state }: &Snapshot, header: &Header) -> Result<(), BadUpdate> {
    if header.height != tip.height + 1 {
        return Err(BadUpdate::Gap);
    }
    let parent = match state.council().sitting().map(|term| term.after).filter(|after| after.height == tip.height) {
        Some(LastBlock { height, time_ms, digest }) => Opening { height, time_ms, digest }.stand_in().digest(),
        None => tip.digest,
    };
    if tip.height == 0 || header.parent == parent { Ok(()) } else { Err(BadUpdate::Fork(header.height)) }
}
