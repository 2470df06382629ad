//! Random sharings for kings. A median takes tens of megabytes of them, so they lie on disk, in files with no name, under
//! keys that are only in memory.
//!
//! One attempt makes a *crate* of lots, for one bay of the rack. When a round begins, each of its chunks reserves the next
//! few lots. Members who have the same crates so reserve the same lots, and no two conductors go for one. Where they differ,
//! the chunk goes without.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use ledgerline_committee::{Context, Halt, Input, Program, Randoms, Voucher};
use ledgerline_sharing::{Digest, Fp};
use tokio::sync::watch;

use crate::{Node, blocking, lock};

/// The sharings of a lot. A chunk wastes half of one.
const LOT: usize = 1 << 15;
const LOTS_A_CRATE: usize = 16;
/// That is 256 MB.
const MOST_CRATES: usize = 64;
/// What a median by city takes, with the waste.
const SHARINGS_A_ROW: u64 = 9;
/// Shares come first: no stock is kept on a disk with less room than this.
const ROOM: u64 = 1 << 30;

#[derive(Default)]
pub(in crate::jobs) struct Rack {
    bays: watch::Sender<BTreeMap<usize, Vec<Lot>>>,
    forecast: Mutex<Forecast>,
    used: Arc<AtomicU64>,
}

/// In lots.
#[derive(Default)]
struct Forecast {
    /// What jobs have asked for since the last idle spell.
    asked: usize,
    /// The most that they have asked for between two spells, fading by a quarter each time.
    peak: usize,
}

struct Lot {
    name: Digest,
    voucher: Voucher,
    file: Arc<File>,
    offset: u64,
}

/// The lots that are set aside for one chunk. They never go back.
pub(in crate::jobs) struct Reserved {
    lots: Mutex<Vec<Lot>>,
    used: Arc<AtomicU64>,
}

/// What a median takes of a partition with so many rows. One that is too small for kings takes nothing.
pub(super) fn crates_for(rows: u64) -> usize {
    let sharings = if rows < LOT as u64 { 0 } else { (rows * SHARINGS_A_ROW) as usize };
    sharings.div_ceil(LOT * LOTS_A_CRATE).min(MOST_CRATES)
}

impl Rack {
    /// How many sharings it holds.
    pub fn len(&self) -> usize {
        self.bays.borrow().values().map(Vec::len).sum::<usize>() * LOT
    }

    /// How many have gone into attempts.
    pub fn used(&self) -> u64 {
        self.used.load(Relaxed)
    }

    /// Sets aside the lots for so many products. Empty bays are counted too, so that a member that lacks one crate keeps step.
    pub fn reserve(&self, products: usize) -> Arc<Reserved> {
        let (mut forecast, mut lots) = (lock(&self.forecast), Vec::new());
        let first = forecast.asked;
        forecast.asked += if products < LOT / 4 { 0 } else { products.div_ceil(LOT) };
        self.bays.send_modify(|bays| {
            lots.extend((first..forecast.asked).filter_map(|lot| bays.get_mut(&(lot / LOTS_A_CRATE))?.pop()));
        });
        Arc::new(Reserved { lots: lots.into(), used: self.used.clone() })
    }

    /// Begins an idle spell, and returns how many bays to fill. Opened crates go, since members may differ on what is left.
    pub(super) fn take_stock(&self, fewest: usize) -> usize {
        let mut forecast = lock(&self.forecast);
        if forecast.asked > 0 {
            *forecast = Forecast { asked: 0, peak: forecast.asked.max(forecast.peak * 3 / 4) };
        }
        let wanted = if fewest == 0 { 0 } else { forecast.peak.div_ceil(LOTS_A_CRATE).clamp(fewest, MOST_CRATES) };
        self.bays.send_modify(|bays| bays.retain(|&bay, lots| bay < wanted && lots.len() == LOTS_A_CRATE));
        wanted
    }

    /// Waits for the bays before this one to be full, and says whether it is empty.
    pub(super) async fn is_due(&self, bay: usize) -> bool {
        let mut bays = self.bays.subscribe();
        bays.wait_for(|bays| bays.range(..bay).count() == bay).await.is_ok_and(|bays| !bays.contains_key(&bay))
    }

    /// Puts a crate in a bay, in place of any that is there: it was made for somebody who lacks that one.
    pub(super) async fn put(&self, node: &Node, bay: usize, name: Digest, lots: Vec<Randoms>) {
        let folder = node.folder().clone();
        let write = move || (folder.free_bytes()? > ROOM).then(|| write(&folder.data(), name, lots)).transpose();
        match blocking(write).await {
            Ok(lots) => self.bays.send_modify(|bays| bays.extend(lots.map(|lots| (bay, lots)))),
            Err(error) => tracing::warn!(%error, "cannot put stock away"),
        }
    }
}

fn write(folder: &Path, name: Digest, lots: Vec<Randoms>) -> io::Result<Vec<Lot>> {
    let file = Arc::new(tempfile::tempfile_in(folder)?);
    let put_away = |(index, lot): (usize, Randoms)| {
        let (voucher, bytes) = lot.put_away();
        let offset = (index * bytes.len()) as u64;
        file.write_all_at(&bytes, offset)?;
        Ok(Lot { name: Digest::of("lot of a crate", &(name, index)), voucher, file: file.clone(), offset })
    };
    lots.into_iter().enumerate().map(put_away).collect()
}

impl Reserved {
    pub fn offer(&self, slot: usize) -> Option<Input> {
        name(&lock(&self.lots)).map(|name| Input { slot, name })
    }

    /// Gives the lots up, if they are the ones named. They are then spent whatever becomes of the attempt.
    pub fn take(&self, named: &Digest) -> Option<Vec<Randoms>> {
        let mut lots = lock(&self.lots);
        let lots = (name(&lots)? == *named).then(|| std::mem::take(&mut *lots))?;
        self.used.fetch_add((lots.len() * LOT) as u64, Relaxed);
        lots.into_iter().map(Lot::read).collect()
    }
}

fn name(lots: &[Lot]) -> Option<Digest> {
    (!lots.is_empty()).then(|| Digest::of("reserved lots", &Vec::from_iter(lots.iter().map(|lot| lot.name))))
}

impl Lot {
    fn read(self) -> Option<Randoms> {
        let mut bytes = vec![0; LOT * size_of::<Fp>()];
        self.file.read_exact_at(&mut bytes, self.offset).ok()?;
        self.voucher.redeem(bytes)
    }
}

pub(super) struct MakeCrate;

impl Program for MakeCrate {
    type Output = Vec<Randoms>;

    /// A member that lacks a crate, or has another, keeps all the rest from using theirs.
    fn wants_everybody(&self) -> bool {
        true
    }

    async fn run(&self, cx: &mut Context) -> Result<Vec<Randoms>, Halt> {
        Randoms::lots(cx, LOTS_A_CRATE, LOT).await
    }
}
