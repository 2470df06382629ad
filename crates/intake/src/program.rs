//! What the committee computes for a batch: a seal key, each row's seal, and whether each upload is valid.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_committee::{Class, Context, Halt, Input, Place, Program};
use tokio::time::Instant;

use super::choice::{BATCH_ELEMENTS, Candidate, choose, input};
use super::desk::Desk;
use super::pool::Pooled;
use super::slices;
use ledgerline_seat::Contents;

/// The most uploads that a member offers at a roll call.
const MOST_OFFERED: usize = 2048;
/// With more elements than this in the pool, topping a member up takes longer than waiting for it.
const BULK: usize = 200_000;

/// Makes the partition's batch of this number.
pub(super) struct Saving {
    pub(crate) desk: Arc<Desk>,
    pub(crate) number: u64,
    /// How often this member has chosen uploads for it.
    pub(crate) tries: AtomicU32,
    /// Each attempt holds a clone while it runs.
    pub(crate) attempts: Arc<()>,
}

/// What an attempt leaves a member with.
pub(super) struct Tested {
    pub(crate) invalid: Vec<Arc<Pooled>>,
    pub(crate) valid: Vec<Arc<Pooled>>,
    /// The valid uploads' rows, sealed.
    pub(crate) contents: Contents,
    /// The members who took part, and so should hold the same.
    pub(crate) members: Vec<Place>,
}

impl Program for Saving {
    type Output = Tested;

    fn class(&self) -> Class {
        Class::Intake
    }

    fn holdings(&self) -> Vec<Input> {
        self.on_offer().iter().map(|pooled| input(pooled.name)).collect()
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        let candidate = |pooled: &Arc<Pooled>| Candidate {
            name: pooled.name,
            driver: pooled.papers.manifest.driver,
            elements: pooled.elements,
            age: pooled.ready_since().map_or(Duration::ZERO, |since| since.elapsed()),
        };
        let (candidates, tries) = (Vec::from_iter(self.on_offer().iter().map(candidate)), self.tries.load(Relaxed));
        let names = choose(&candidates, offers, quorum, self.number % 2 == 1, tries)?;
        self.tries.store(tries.wrapping_add(1), Relaxed);
        Some(names.into_iter().map(input).collect())
    }

    fn wants_everybody(&self) -> bool {
        self.desk.pool.borrow().on_offer(Instant::now()).map(|pooled| pooled.elements).sum::<usize>() > BULK
    }

    fn memory(&self) -> usize {
        let pool = self.desk.pool.borrow();
        let sizes = || pool.on_offer(Instant::now()).map(|pooled| pooled.elements);
        let elements = sizes().sum::<usize>().min(BATCH_ELEMENTS).max(sizes().max().unwrap_or(0));
        slices::memory(&self.desk.seat.format, elements)
    }

    async fn run(&self, cx: &mut Context) -> Result<Tested, Halt> {
        let _running = self.attempts.clone();
        let uploads = self.chosen(cx.inputs()).ok_or(Halt::Abstained)?;
        let format = &self.desk.seat.format;
        let (verdicts, contents) = match &uploads[..] {
            [upload] if upload.is_large() => (vec![true], slices::seal(cx, format, upload).await?),
            _ => slices::test_and_seal(cx, format, &uploads).await?,
        };
        let those = |is_valid| {
            Vec::from_iter(uploads.iter().zip(&verdicts).filter(|it| *it.1 == is_valid).map(|it| it.0.clone()))
        };
        Ok(Tested { invalid: those(false), valid: those(true), contents, members: cx.members() })
    }
}

impl Saving {
    /// The oldest uploads that this batch could take, oldest first.
    fn on_offer(&self) -> Vec<Arc<Pooled>> {
        let mut uploads: Vec<_> = self.desk.pool.borrow().on_offer(Instant::now()).cloned().collect();
        uploads.retain(|pooled| self.is_next(pooled));
        uploads.sort_by_key(|pooled| pooled.ready_since());
        uploads.truncate(MOST_OFFERED);
        uploads
    }

    /// The uploads that a coordinator chose, if this member holds them and they make a batch.
    fn chosen(&self, inputs: &[Input]) -> Option<Vec<Arc<Pooled>>> {
        let mut held: HashMap<_, _> = self.desk.pool.borrow().whole().map(|it| (it.name, it.clone())).collect();
        let uploads: Vec<_> = inputs.iter().map(|input| held.remove(&input.name)).collect::<Option<_>>()?;
        let mut drivers = HashSet::new();
        let in_turn = uploads.iter().all(|it| self.is_next(it) && drivers.insert(it.papers.manifest.driver));
        let fits = match uploads.len() {
            0 => false,
            1 => uploads[0].ready_since().is_some(),
            _ => uploads.iter().map(|pooled| pooled.elements).sum::<usize>() <= BATCH_ELEMENTS,
        };
        (in_turn && fits).then_some(uploads)
    }

    /// Whether an upload's sequence number counts its driver's uploads in the batches before this one.
    fn is_next(&self, pooled: &Pooled) -> bool {
        let manifest = &pooled.papers.manifest;
        self.desk.accounts.sequence_at(&manifest.driver, self.number) == Some(manifest.sequence)
    }
}
