//! The handle on a running member.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_committee::{PublicKey, TwoBallots};
use ledgerline_sharing::Digest;
use tokio::sync::{Mutex, mpsc, oneshot, watch};

use crate::ballots::Caught;
use crate::beacon::Beacons;
use crate::config::Seats;
use crate::endorse::Endorser;
use crate::engine::{Engine, Summons};
use crate::keys::{self, Keyring};
use crate::pool::Pool;
use crate::pruning::Footing;
use crate::rejoin::{self, Journal, Position};
use crate::runtime::Running;
use crate::{CertifiedBlock, Config, Endorsement, Error, GroupKey, Inheritance, Opening, Rejected};

/// How many blocks are read from disk ahead of the node.
const READ_AHEAD: usize = 8;
/// A term that opens before all its links are up waits out the turns of those that are missing.
const STRAGGLERS: Duration = Duration::from_secs(1);

/// This node's seat on the council, for one term. The member stops when the last clone is dropped.
#[derive(Clone)]
pub struct Council {
    pool: Arc<Pool>,
    heartbeat: Duration,
    beacons: Beacons,
    position: Position,
    endorser: Arc<Endorser>,
    closing: watch::Sender<bool>,
    caught: watch::Receiver<Caught>,
    footing: watch::Sender<Footing>,
    /// Closes when the engine ends.
    alive: watch::Receiver<()>,
    running: Arc<Mutex<Option<Running<()>>>>,
}

/// A member whose links are up, and that waits to be told where its term starts. Dropping this stops it.
pub struct Convened {
    council: Council,
    summons: oneshot::Sender<Summons>,
    reached: watch::Receiver<usize>,
    seats: Seats,
}

/// The term's final blocks, in order and without gaps. Each is on this member's disk before it is seen here.
pub struct Blocks(mpsc::Receiver<CertifiedBlock>);

impl Convened {
    /// Starts a member from whatever its folder holds, on threads of its own. `group` is the council's lasting key.
    ///
    /// The folder may be old, or empty: the other members then supply the blocks and the share that it lacks.
    pub fn resume(config: Config, group: GroupKey) -> Result<Self, Error> {
        let stored = Keyring::load(config.make_folder()?.path(), &Seats::new(&config)?)?;
        Self::new(config, group, stored.map(|keys| (keys, Journal::Kept)))
    }

    /// Starts a member of a term that has not opened. Its share is on disk when this returns.
    pub fn inherit(config: Config, group: GroupKey, Inheritance(keys): Inheritance) -> Result<Self, Error> {
        keys.save(config.make_folder()?.path())?;
        Self::new(config, group, Some((keys, Journal::New)))
    }

    fn new(config: Config, group: GroupKey, stored: Option<(Keyring, Journal)>) -> Result<Self, Error> {
        let seats = Seats::new(&config)?;
        if stored.as_ref().is_some_and(|(stored, _)| keys::group_key(&stored.lasting.outcome) != group) {
            return Err(Error::OtherCouncil);
        }
        let pool = Pool::new(seats.all().len(), seats.mine.into()).weighing(config.weigh);
        let pool = Arc::new(pool.refereed(config.referee.clone()));
        let token = rejoin::token();
        if stored.as_ref().is_none_or(|(_, journal)| *journal != Journal::New) && seats.quorum() < seats.all().len() {
            // Before any other entry, so that whoever sees one of those in a block knows that the member can vote.
            pool.submit(&token).expect("the pool is empty");
        }
        let endorser = Arc::new(Endorser::new(seats.all().len()));
        let ((living, alive), (summons, summoned)) = (watch::channel(()), oneshot::channel());
        let (beacons, position, closing) = (Beacons::default(), Position::default(), watch::Sender::new(false));
        let ((reaching, reached), (catching, caught)) = (watch::channel(0), watch::channel(Caught::new()));
        let footing = watch::Sender::default();
        let engine = Engine {
            footing: footing.subscribe(),
            config: config.clone(),
            seats: seats.clone(),
            reached: reaching,
            token,
            caught: catching,
            group,
            pool: pool.clone(),
            beacons: beacons.clone(),
            position: position.clone(),
            endorser: endorser.clone(),
            closing: closing.subscribe(),
        };
        let running = Running::start(&config, async move |context| {
            let _living = living;
            if let Err(error) = engine.run(context, stored, summoned).await {
                tracing::error!(?error, "this council member has stopped");
            }
        })?;
        let running = Arc::new(Mutex::new(Some(running)));
        Ok(Self {
            council: Council {
                pool,
                heartbeat: config.heartbeat,
                beacons,
                position,
                endorser,
                closing,
                caught,
                footing,
                alive,
                running,
            },
            summons,
            reached,
            seats,
        })
    }

    /// Waits until this member has heard from a quorum over the term's links, and a moment longer for the rest. If its
    /// engine has stopped, that is for ever.
    pub async fn linked(&mut self) {
        if self.reached.wait_for(|&count| count >= self.seats.quorum()).await.is_err() {
            return std::future::pending().await;
        }
        _ = tokio::time::timeout(STRAGGLERS, self.reached.wait_for(|&count| count == self.seats.all().len())).await;
    }

    /// Has the member sit, and send the blocks from `from_height` on. Entries may be submitted at once.
    pub fn open(self, opening: Opening, from_height: u64) -> (Council, Blocks) {
        let (out, blocks) = mpsc::channel(READ_AHEAD);
        _ = self.summons.send((opening, from_height.max(opening.height + 1), out));
        (self.council, Blocks(blocks))
    }

    /// Stops the member, and waits until its port and its folder are free.
    pub async fn stop(self) {
        self.council.stop().await;
    }
}

impl Council {
    /// Lets this member propose the term's last block, and vote for it. Call it only once a final block has shown that
    /// the next term can sit: after the last block, this one orders nothing.
    pub fn close(&self) {
        self.closing.send_if_modified(|closing| !std::mem::replace(closing, true));
    }

    /// Says that the node has the state at height `secured` on its disk, and could come back to a block from that disk alone. The member then lets go of
    /// blocks that are [long past](Config::kept). If it is far behind that block itself, it skips to there, and so do its [`Blocks`].
    pub fn rest_on(&self, secured: u64, applied: Option<CertifiedBlock>) {
        self.footing.send_replace(Footing { secured, applied: applied.map(Arc::new) });
    }

    /// Says that nothing waits for the block after the final one at `height`, which is of this `age`. Unless an entry comes, the member
    /// then lets `rest` pass besides the heartbeat, before it proposes that block or misses it. All members should be told alike.
    pub fn rest_after(&self, height: u64, age: Duration, rest: Duration) {
        let start = self.heartbeat.saturating_sub(age);
        self.pool.plan_rest(height, start..start + rest);
    }

    /// The entries that were submitted here and are not final yet, which the next term may want.
    pub fn waiting(&self) -> Vec<Bytes> {
        self.pool.waiting()
    }

    /// The council's signatures on `digest`, for [`GroupKey::endorsed`], if a quorum asks for them within a few seconds.
    pub async fn endorse(&self, digest: Digest) -> Option<Endorsement> {
        self.endorser.endorse(digest).await
    }

    /// Offers an entry to the log, through every member.
    ///
    /// Waiting entries live in memory only, so submit again one that is not in a block after a few seconds. An entry
    /// equal to one that waits, or that became final in the last two seconds, is taken for a copy of it. Even so an
    /// entry may become final twice.
    pub fn submit(&self, entry: Bytes) -> Result<(), Rejected> {
        self.alive.has_changed().map_err(|_| Rejected::Stopped)?;
        self.pool.submit(&entry)
    }

    /// The proof of the beacon's value in `round`, for [`GroupKey::beacon`], if this member saw that round end and
    /// it is among the last few thousand. A member that was away, or has restarted since, may lack it.
    pub fn beacon(&self, round: u64) -> Option<Vec<u8>> {
        self.beacons.proof(round).map(Vec::from)
    }

    /// The members that this one has caught voting twice, each with the evidence. It closes when the member stops.
    pub fn caught(&self) -> watch::Receiver<BTreeMap<PublicKey, TwoBallots>> {
        self.caught.clone()
    }

    /// Whether this member has rejoined since it started. Until then it counts among the f that may be missing.
    pub fn is_voting(&self) -> bool {
        self.position.is_voting()
    }

    /// Stops the member, and waits until its port and its folder are free.
    pub async fn stop(&self) {
        let mut running = self.running.lock().await;
        if let Some(running) = running.take() {
            running.stop().await;
        }
    }
}

impl From<mpsc::Receiver<CertifiedBlock>> for Blocks {
    fn from(blocks: mpsc::Receiver<CertifiedBlock>) -> Self {
        Self(blocks)
    }
}

impl Blocks {
    /// The next block, or `None` once the member has stopped. No block is lost if this is cancelled.
    pub async fn next(&mut self) -> Option<CertifiedBlock> {
        self.0.recv().await
    }
}
