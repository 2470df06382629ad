//! Getting one upload to its committee, and keeping it there until the log decides.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_ledger::{PartitionId, Seats};
use ledgerline_messages::saving::{Fate, Inquire, Offer, PIECE, Refusal};
use ledgerline_sharing::Fp;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use super::archived::RECALLS_AT_ONCE;
use super::draft::Draft;
use super::links::Links;
use super::receipts::{Receipts, Slot, Taken};
use crate::{Backoff, blocking};

/// The pause before members are asked about an upload that the log does not show. It doubles each time.
const PAUSE: Backoff = Backoff::from_millis(500, 4000);
/// How long a member may take over one call once it has all of it. It may wait for room in its pool.
const PATIENCE: Duration = Duration::from_secs(60);
/// How long the other members are waited for once 2t+1 have answered, besides as long again as those took.
const GRACE: Duration = Duration::from_secs(3);
/// That doubles whenever an offer is cut short, up to this: the member may be needed, and the line slow.
const LONGEST_GRACE: Duration = Duration::from_secs(1000);
const FOR_EVER: Duration = Duration::from_hours(24);
/// The bytes of parcels that are dealt and not yet delivered. The largest committee's largest piece must fit.
const PARCEL_BYTES: usize = 64 * PIECE * size_of::<Fp>();

/// Each member's latest word, by seat, if it gave one.
type Fates = Vec<Option<Fate>>;

/// What all deliveries share.
pub(super) struct Depot {
    pub links: Links,
    pub receipts: Arc<Receipts>,
    /// Each delivery holds a clone while it sends its upload for the first time.
    pub sending: Arc<()>,
    /// Held by each recall from the archive.
    pub recalls: Semaphore,
    cores: Semaphore,
    parcel_bytes: Arc<Semaphore>,
}

impl Depot {
    pub fn new(links: Links, receipts: Arc<Receipts>) -> Self {
        let cores = Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from));
        let (recalls, parcel_bytes) = (Semaphore::new(RECALLS_AT_ONCE), Arc::new(Semaphore::new(PARCEL_BYTES)));
        Self { links, receipts, sending: Arc::default(), recalls, cores, parcel_bytes }
    }
}

pub(super) struct Delivery<'a> {
    pub depot: &'a Arc<Depot>,
    pub partition: PartitionId,
    pub draft: Arc<Draft>,
    /// The members whom the log takes to be absent. They get the upload only if they answer an inquiry.
    pub absent: Seats,
}

impl Delivery<'_> {
    /// Goes on until the log gives the upload's sequence number to it or to a rival, or t+1 members refuse it.
    pub async fn run(&self) -> Result<Taken, Refusal> {
        tokio::select! {
            biased;
            taken = self.depot.receipts.sight(self.slot()) => Ok(taken),
            outcome = self.press() => outcome,
        }
    }

    async fn press(&self) -> Result<Taken, Refusal> {
        let first_fate = |seat| (!self.absent.contains(seat)).then_some(Fate::Unknown);
        let (mut fates, mut pause) = (Vec::from_iter((0..self.draft.committee.n()).map(first_fate)), PAUSE);
        let (mut grace, mut sending) = (GRACE, Some(self.depot.sending.clone()));
        loop {
            if !self.offer(&mut fates, grace).await {
                grace = LONGEST_GRACE.min(grace * 2);
            }
            drop(sending.take());
            if let Some(outcome) = self.judge(&fates).await {
                return outcome;
            }
            pause.wait().await;
            fates = self.inquire().await;
        }
    }

    /// Offers the upload to the members that do not know it. Each gets the next piece only if it took the last.
    /// Says whether all of them were waited for.
    async fn offer(&self, fates: &mut Fates, grace: Duration) -> bool {
        let mut heard_all = true;
        let mut seats: Vec<_> = (0..fates.len()).filter(|&seat| fates[seat] == Some(Fate::Unknown)).collect();
        for (piece, elements) in self.draft.pieces().enumerate() {
            if seats.is_empty() {
                break;
            }
            let mut calls = JoinSet::new();
            for (seat, (offer, room)) in self.deal(piece, elements).await.into_iter().enumerate() {
                if seats.contains(&seat) {
                    let (depot, member) = (self.depot.clone(), self.draft.committee.members[seat].id);
                    calls.spawn(async move { (seat, (depot.links.carry(member, offer, PATIENCE).await, room).0) });
                    fates[seat] = None;
                }
            }
            heard_all &= self.gather(calls, fates, grace).await;
            seats.retain(|&seat| fates[seat] == Some(Fate::Held));
        }
        heard_all
    }

    async fn deal(&self, piece: usize, elements: Range<usize>) -> Vec<(Offer, Option<OwnedSemaphorePermit>)> {
        let each = elements.len() * size_of::<Fp>();
        let room = self.depot.parcel_bytes.clone().acquire_many_owned((each * self.draft.committee.n()) as u32);
        let mut room = room.await.expect("it is never closed");
        let (_core, draft) = (self.depot.cores.acquire().await, self.draft.clone());
        let offers = blocking(move || draft.deal(piece, elements)).await;
        offers.into_iter().map(|offer| (offer, room.split(each))).collect()
    }

    async fn inquire(&self) -> Fates {
        let (mut calls, mut fates) = (JoinSet::new(), vec![None; self.draft.committee.n()]);
        for (seat, member) in self.draft.committee.members.iter().enumerate() {
            let (depot, member, inquiry) = (self.depot.clone(), member.id, Inquire(self.draft.manifest.clone()));
            calls.spawn(async move { (seat, depot.links.call(member, inquiry, PATIENCE).await) });
        }
        self.gather(calls, &mut fates, GRACE).await;
        fates
    }

    /// Takes the answers of all but the members that are much slower than a quorum. Nor are the last t waited for long if
    /// the others have failed, since they may be liars.
    async fn gather(&self, mut calls: JoinSet<(usize, Option<Fate>)>, fates: &mut Fates, grace: Duration) -> bool {
        let (start, mut end, committee) = (Instant::now(), Instant::now() + FOR_EVER, &self.draft.committee);
        loop {
            if fates.iter().flatten().count() >= committee.quorum() {
                end = end.min(Instant::now() + start.elapsed() + grace);
            } else if calls.len() <= committee.t() {
                end = end.min(Instant::now() + start.elapsed() + grace + PATIENCE);
            }
            let Ok(Some(Ok((seat, fate)))) = timeout_at(end, calls.join_next()).await else { return calls.is_empty() };
            fates[seat] = fate;
        }
    }

    /// What the members' words add up to, if anything. One is enough if the log bears it out.
    async fn judge(&self, fates: &Fates) -> Option<Result<Taken, Refusal>> {
        let (mut records, mut refusals) = (Vec::new(), Vec::new());
        for fate in fates.iter().flatten() {
            match *fate {
                Fate::Spent { record } if !records.contains(&record) => records.push(record),
                // The member's state or the client's is behind, and will not be for long. To a member that kept its
                // seat through a handoff, an upload for the other committee looks forged.
                Fate::Refused(Refusal::WrongCommittee | Refusal::Forged) => {}
                Fate::Refused(refusal) => refusals.push(refusal),
                _ => {}
            }
        }
        for record in records {
            let check = self.depot.receipts.check(self.partition, record, self.slot());
            match timeout(PAUSE.longest(), check).await {
                Ok(Some(taken)) => return Some(Ok(taken)),
                Ok(None) if self.is_spent_in_blank(record, fates) => {
                    return Some(Ok(Taken::unknown()));
                }
                _ => {}
            }
        }
        if fates.iter().filter(|&&fate| fate == Some(Fate::Archived)).count() > self.draft.committee.t() {
            return Some(Ok(Taken::unknown()));
        }
        let commonest = refusals.iter().max_by_key(|&refusal| refusals.iter().filter(|&it| it == refusal).count());
        commonest.filter(|_| refusals.len() > self.draft.committee.t()).map(|&refusal| Err(refusal))
    }

    /// Whether t+1 members say that a batch which has been given up took this upload's number.
    fn is_spent_in_blank(&self, record: u64, fates: &Fates) -> bool {
        let witnesses = fates.iter().filter(|&&fate| fate == Some(Fate::Spent { record })).count();
        witnesses > self.draft.committee.t() && self.depot.receipts.may_be_blank(self.partition, record)
    }

    fn slot(&self) -> Slot {
        (self.draft.manifest.driver, self.draft.manifest.sequence)
    }
}
