//! The handle on a running member.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{Mutex, mpsc, watch};

use crate::beacon::Beacons;
use crate::config::Seats;
use crate::engine::Engine;
use crate::keys::{self, Keys};
use crate::pool::Pool;
use crate::rejoin::Position;
use crate::runtime::Running;
use crate::{CertifiedBlock, Config, Error, GroupKey, Rejected};

/// How many blocks are read from disk ahead of the node.
const READ_AHEAD: usize = 8;

/// This node's seat on the council. The member stops when the last clone is dropped.
#[derive(Clone)]
pub struct Council {
    pool: Arc<Pool>,
    beacons: Beacons,
    position: Position,
    /// Closes when the engine ends.
    alive: watch::Receiver<()>,
    running: Arc<Mutex<Option<Running<()>>>>,
}

/// The final blocks, in order and without gaps. Each is on this member's disk before it is seen here.
pub struct Blocks(mpsc::Receiver<CertifiedBlock>);

impl Council {
    /// Starts this member of the council of `group`, on threads of its own, with the blocks from `from_height` on.
    ///
    /// The folder may be old, or empty: the other members then supply the blocks and the share that it lacks. This
    /// returns without waiting for them, and entries may be submitted at once.
    pub async fn start(config: Config, group: GroupKey, from_height: u64) -> Result<(Self, Blocks), Error> {
        let seats = Seats::new(&config)?;
        let stored = Keys::load(&config.folder, &seats)?;
        if stored.as_ref().is_some_and(|stored| keys::group_key(&stored.outcome) != group) {
            return Err(Error::OtherCouncil);
        }
        let pool = Arc::new(Pool::new(seats.all().len(), seats.mine.into()));
        let (out, blocks) = mpsc::channel(READ_AHEAD);
        let (living, alive) = watch::channel(());
        let (beacons, position) = (Beacons::default(), Position::default());
        let engine = Engine {
            config: config.clone(),
            seats,
            group,
            pool: pool.clone(),
            beacons: beacons.clone(),
            position: position.clone(),
        };
        let running = Running::start(&config, async move |context| {
            let _living = living;
            if let Err(error) = engine.run(context, stored, (from_height.max(1), out)).await {
                tracing::error!(?error, "this council member has stopped");
            }
        })?;
        Ok((Self { pool, beacons, position, alive, running: Arc::new(Mutex::new(Some(running))) }, Blocks(blocks)))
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

    /// Whether this member has rejoined since it started. Until then it counts among the f that may be missing.
    pub fn is_voting(&self) -> bool {
        self.position.report().is_some()
    }

    /// Stops the member, and waits until its port and its folder are free.
    pub async fn stop(&self) {
        let mut running = self.running.lock().await;
        if let Some(running) = running.take() {
            running.stop().await;
        }
    }
}

impl Blocks {
    /// The next block, or `None` once the member has stopped. No block is lost if this is cancelled.
    pub async fn next(&mut self) -> Option<CertifiedBlock> {
        self.0.recv().await
    }
}
