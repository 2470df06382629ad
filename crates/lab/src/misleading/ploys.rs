//! What a lying leader can do with its calls.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_ledger::{Attested, Entry, Load, Position, Ranges, Resharing, Seats};
use ledgerline_messages::repair_sessions::{Join, RepairSession};
use ledgerline_sharing::Digest;
use tokio::time::{Instant, sleep, timeout};

use super::{Misleader, PATIENCE, Part, load};

/// How long a hog keeps the floor for each batch. A leader has wasted its turn only after 35 s.
const HOLD: Duration = Duration::from_secs(15);
const BEAT: Duration = Duration::from_millis(500);

/// The result of a part, which some receivers have and have not been told to keep.
pub struct Late(Part, Seats, Digest);

impl Misleader {
    /// Carries a repair session of one part, and has all but the `late` keep it.
    pub async fn carry_late(&mut self, repair_session: &RepairSession, late: Seats) -> Option<(Load, Late)> {
        let mut part = self.join(repair_session, 0, late).await?;
        let name = self.coordinate(&mut part).await?;
        self.adopt(&part, part.receivers.without(late), 0, name).await;
        Some((load(repair_session, &[name]), Late(part, late, name)))
    }

    /// Has them keep it after all. Returns whether they do.
    pub async fn deliver(&self, Late(part, late, name): Late) -> bool {
        self.adopt(&part, late, 0, name).await == late
    }

    /// Takes a load to the log without some holders, as soon as the others have found them silent.
    pub async fn pass_over(&self, repair_session: &RepairSession, load: Load, silent: Seats) -> Option<()> {
        let (quorum, began) = (self.committee(repair_session.to)?.quorum(), Instant::now());
        while began.elapsed() < PATIENCE {
            let attested = self.attest_without(repair_session, vec![load.clone()], silent, silent).await?;
            if attested.signatures.len() >= quorum && self.submit(attested).await.is_ok() {
                return Some(());
            }
            sleep(BEAT).await;
        }
        None
    }

    /// Has part `repeated` carried twice, and offers the second result as the next part, under either number. If that is
    /// refused it goes on as it should, so it ends with a load either way. Returns that, and how many parts it has.
    pub async fn stutter(&mut self, repair_session: &RepairSession, repeated: u32) -> Option<(Load, usize)> {
        let mut names = Vec::new();
        while let Some(mut part) = self.join(repair_session, names.len() as u32, Seats::default()).await {
            let (number, name) = (names.len() as u32, self.coordinate(&mut part).await?);
            self.adopt(&part, part.receivers, number, name).await;
            names.push(name);
            if number == repeated {
                let again = self.coordinate(&mut part).await?;
                for number in [number + 1, number] {
                    if !self.adopt(&part, part.receivers, number, again).await.is_empty() {
                        names.push(again);
                        break;
                    }
                }
            }
        }
        (!names.is_empty()).then(|| (load(repair_session, &names), names.len()))
    }

    /// Takes a re-sharing of one batch to the log, which all but `left_out` get.
    pub async fn reshare(&mut self, to: u64, batch: u64, left_out: Seats) -> Option<()> {
        let repair_session = self.repair_session(to, (batch..batch + 1).into(), true).await?;
        let load = self.carry(&repair_session, left_out).await?;
        self.submit(self.attest(&repair_session, vec![load], Seats::default()).await?).await.ok()
    }

    /// Keeps the floor for a long while, and then takes one batch to the log. It calls for more in the same moment.
    pub async fn hog(&mut self, to: u64, batch: u64) -> Option<()> {
        self.hogs.store(true, Relaxed);
        let (repair_session, began) = (self.repair_session(to, (batch..batch + 1).into(), true).await?, Instant::now());
        while began.elapsed() < HOLD {
            tokio::join!(self.call_fellows(repair_session.clone()), sleep(BEAT));
        }
        let load = self.carry(&repair_session, Seats::default()).await?;
        let entry = Entry::Resharing(self.attest(&repair_session, vec![load], Seats::default()).await?);
        // This waits at the fellows until the log has taken the entry.
        let previous = Position(self.node.replica().current().state.position().0 + 1);
        tokio::join!(self.call_fellows(RepairSession { previous, ..repair_session }), self.post(&entry)).1.ok()
    }

    /// Tells the receivers that it is leading.
    async fn call_fellows(&self, repair_session: RepairSession) {
        let Some(committee) = self.committee(repair_session.to) else { return };
        self.poll(&committee, (0..committee.n()).collect(), Join { repair_session, part: 0, sending: false }).await;
    }

    /// Does one thing after another at random, on any of its committees, for ever.
    pub async fn run_wild(mut self) {
        let mut kept = Vec::new();
        loop {
            sleep(BEAT * self.below(4) as u32 + BEAT).await;
            _ = timeout(PATIENCE, self.improvise(&mut kept)).await;
        }
    }

    async fn improvise(&mut self, kept: &mut Vec<(RepairSession, Attested<Resharing>)>) -> Option<()> {
        let current = self.node.caught_up().await;
        let receiving =
            current.state.custodies_of(self.node.id()).filter(|(it, custody, _)| it.receives(custody.tenure));
        let (partition, custody, _) = self.pick(&Vec::from_iter(receiving))?;
        let first = self.pick(&Vec::from_iter(0..partition.extent.batches))?;
        let batches = Ranges::from(first..first + 1 + self.below(3) as u64).below(partition.extent.batches);
        let (rescue, anybody) = (self.below(2) == 0, Seats::default().with(self.below(custody.committee.n())));
        self.partition = partition.id;
        let repair_session = self.repair_session(custody.tenure, batches, rescue).await?;
        let left_out = self.pick(&[Seats::default(), anybody])?;
        self.sponsor =
            Some(self.below(2 * custody.committee.n()) as u8).filter(|&it| it <= custody.committee.n() as u8);
        let load = match self.below(6) {
            0 => self.stutter(&repair_session, 0).await?.0,
            1 => self.scramble(&repair_session).await?,
            2 => {
                // Old signatures, whether or not the log has had them, or new ones on old loads.
                let (repair_session, old) = self.pick(kept)?;
                self.partition = repair_session.partition;
                let anew = self.attest(&repair_session, old.statement.loads.clone(), left_out).await?;
                _ = self.submit(old).await;
                return self.submit(anew).await.ok();
            }
            _ => self.carry(&repair_session, left_out).await?,
        };
        (self.below(5) > 0).then_some(())?;
        let attested = self.attest(&repair_session, vec![load], left_out).await?;
        kept.truncate(3);
        kept.insert(0, (repair_session, attested.clone()));
        (self.below(3) > 0).then_some(())?;
        self.submit(attested).await.ok().inspect(|()| tracing::info!("the log has taken a misleader's re-sharing"))
    }

    /// Calls for parts, results and their adoption in any order. Returns the load that its fellows have if they obey.
    async fn scramble(&mut self, repair_session: &RepairSession) -> Option<Load> {
        let (mut part, mut results, mut names) =
            (self.join(repair_session, 0, Seats::default()).await?, Vec::new(), Vec::new());
        for _ in 0..8 {
            let number = self.below(names.len() + 2) as u32;
            match self.below(4) {
                0 => part = self.join(repair_session, number, Seats::default()).await.unwrap_or(part),
                1 => results.extend(self.coordinate(&mut part).await),
                _ => {
                    let Some(name) = self.pick(&results) else { continue };
                    let adopters = timeout(BEAT, self.adopt(&part, part.receivers, number, name)).await;
                    names.extend(adopters.is_ok_and(|seats| !seats.is_empty()).then_some(name));
                }
            }
        }
        Some(load(repair_session, &names))
    }

    fn below(&mut self, bound: usize) -> usize {
        self.coins.below(bound as u64) as usize
    }

    fn pick<T: Clone>(&mut self, among: &[T]) -> Option<T> {
        among.get(self.below(among.len().max(1))).cloned()
    }
}
