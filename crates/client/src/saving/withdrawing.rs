//! Taking back all that a driver has sent.
//!
//! The log takes a withdrawal of what is saved. An upload that was stopped may still be saved later, under the driver's next sequence
//! number. So first a [notice](super::notice) spends that number. If another upload gets it instead, the notice takes the next.
//!
//! No device sends trips after an open notice: it first finishes that withdrawal itself. So a withdrawal takes all that is saved when
//! the log takes it, and no upload leaves out trips that have gone by the time it is saved.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::archive::{Account, ArchivedWithdrawal, Proof};
use ledgerline_ledger::{
    Entry, Exclusion, History, Moment, Partition, PartitionId, Position, Rejection, Signed, Snapshot, State, Withdrawal,
};
use ledgerline_messages::saving::{Recall, Refusal};
use ledgerline_messages::wire::Secured;
use ledgerline_sharing::Seed;
use tokio::time::sleep;

use super::archived::Archived;
use super::courier::{PATIENCE, PAUSE, unless};
use super::draft::Draft;
use super::{Courier, Driver, notice};

/// How a withdrawal has ended.
pub struct Withdrawn {
    /// Whether there was anything to withdraw.
    pub had_any: bool,
    /// A state that has it, and that no decree can drop.
    pub secured: Arc<Snapshot>,
}

/// Why some of a driver's trips may still count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WithdrawError {
    /// The log does not take the withdrawal.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// t+1 members refuse the empty upload.
    #[error("your saved trips are withdrawn, but any that are still on their way could not be stopped: {0}. Try again")]
    Unfinished(Refusal),
}

/// One wish to withdraw. It outlives every handoff and decree, so that it is carried out once.
struct Withdrawing<'a> {
    courier: &'a Courier,
    /// A state that was current when it began.
    begun: Arc<Snapshot>,
    /// How many of the driver's first uploads must be gone, the one that may be on its way included, and since when they are so numbered.
    meant: Option<(usize, Position)>,
    /// Whether a notice is needless, or has been refused.
    is_unannounced: bool,
    refusal: Option<Refusal>,
    had_any: bool,
}

/// The second half of a withdrawal, which any of the driver's devices can do.
struct Finishing<'a> {
    courier: &'a Courier,
    partition: PartitionId,
    committee: &'a Committee,
}

impl Courier {
    /// Withdraws all that the driver has sent, whether it is saved or still on its way. It may then send those trips again.
    pub async fn withdraw(&self, driver: &mut Driver) -> Result<Withdrawn, WithdrawError> {
        let begun = self.client.catch_up().await;
        let mut withdrawing =
            Withdrawing { courier: self, begun, meant: None, is_unannounced: false, refusal: None, had_any: false };
        loop {
            let (era, outdated) = self.enter(driver);
            let attempt = async {
                withdrawing.run(driver).await?;
                let secured = self.client.replica().current();
                self.secure(driver, Secured { era, position: secured.state.position() }).await;
                let had_any = withdrawing.had_any || withdrawing.has_withdrawn(&secured.state, driver);
                let withdrawn = Withdrawn { had_any, secured };
                withdrawing.refusal.map_or(Ok(withdrawn), |refusal| Err(WithdrawError::Unfinished(refusal)))
            };
            if let Some(outcome) = unless(outdated, attempt).await {
                return outcome;
            }
            self.client.catch_up().await;
        }
    }

    /// Finishes a withdrawal that has been begun elsewhere. Says whether the driver must look at the log again before it sends trips.
    pub(super) async fn finish_withdrawal(
        &self,
        partition: PartitionId,
        committee: &Committee,
        driver: &Driver,
        now: Moment,
    ) -> bool {
        let finishing = Finishing { courier: self, partition, committee };
        let Some(made_ms) = notice::open_among(&driver.chain.uploads, now) else { return false };
        let Some(from) = finishing.first_left(driver).await else { return false };
        // What the log refuses for good, it refuses to the other device too.
        finishing.withdraw(driver, from, made_ms).await.is_ok()
    }
}

impl Withdrawing<'_> {
    async fn run(&mut self, driver: &mut Driver) -> Result<(), Rejection> {
        let (pseudonym, replica) = (driver.pseudonym(), self.courier.client.replica());
        loop {
            let partition = replica.until(|current| current.state.partition_of(&pseudonym).ok().cloned()).await;
            let reseated = replica.until(|current| {
                (current.state.partition_of(&pseudonym).ok()?.tenure > partition.tenure).then_some(())
            });
            if let Some(outcome) = unless(reseated, self.run_with(&partition, driver)).await {
                return outcome;
            }
        }
    }

    async fn run_with(&mut self, partition: &Partition, driver: &mut Driver) -> Result<(), Rejection> {
        let (courier, committee) = (self.courier, &partition.committee);
        let uploads = self.count_uploads(committee, driver.pseudonym()).await;
        courier.recall(partition.id, committee, driver, uploads).await;
        let numbered_since = driver.chain.footing.1;
        let mut meant = match self.meant {
            Some((meant, since)) if since == numbered_since => meant,
            Some(_) if self.has_withdrawn(&courier.client.replica().current().state, driver) => return Ok(()),
            _ => driver.chain.uploads.len() + 1,
        };
        let finishing = Finishing { courier, partition: partition.id, committee };
        loop {
            if self.is_unannounced {
                meant = meant.min(driver.chain.uploads.len());
            }
            self.meant = Some((meant, numbered_since));
            let current = courier.forget(driver);
            let Some(uploads) = driver.chain.uploads.get(..meant) else {
                self.give_notice(partition, driver).await;
                continue;
            };
            let last = uploads.iter().map(|it| it.position).fold(self.begun.state.position(), Position::max);
            let Some(from) = finishing.first_left(driver).await.filter(|&first| first <= last) else { return Ok(()) };
            self.had_any = true;
            // The client has caught up, and its own clock may be wrong.
            let now = current.tip.moment;
            match notice::open_among(&driver.chain.uploads, now).or(self.is_unannounced.then(|| now.unix_ms())) {
                Some(made_ms) => finishing.withdraw(driver, from, made_ms).await?,
                None => self.give_notice(partition, driver).await,
            }
        }
    }

    /// Whether the log has taken a withdrawal of the driver's since this began, from any device.
    fn has_withdrawn(&self, state: &State, driver: &Driver) -> bool {
        let pseudonym = driver.pseudonym();
        let earlier = Vec::from_iter(self.begun.state.exclusions().withdrawn_by(&pseudonym));
        state.exclusions().withdrawn_by(&pseudonym).any(|saved| !earlier.contains(&saved))
    }

    /// Has the driver's next sequence number spent, if that can be done and is needed.
    async fn give_notice(&mut self, partition: &Partition, driver: &mut Driver) {
        let (client, current) = (&self.courier.client, self.courier.forget(driver));
        let (exclusions, pseudonym) = (current.state.exclusions(), driver.pseudonym());
        // Either covers all uploads to come.
        if exclusions.is_revoked(&pseudonym)
            || (exclusions.is_at_last_withdrawal(&pseudonym) && driver.span().is_some())
        {
            self.is_unannounced = true;
            return;
        }
        let (network, format) = (client.network().id(), client.replica().format(None));
        let mut draft = Draft::new(network, format, partition.committee.clone(), driver, &[], &Seed::fresh());
        notice::date(&mut draft.manifest.nonce, current.tip.moment.unix_ms());
        if let Err(refusal) = self.courier.upload((current.state.era(), partition.id), driver, &draft.into()).await {
            self.is_unannounced = true;
            // After those, no other upload of that number can count either.
            self.refusal = Some(refusal).filter(|it| !matches!(it, Refusal::Revoked | Refusal::OverQuota));
        }
    }

    /// A count of a driver's uploads that lies between two honest members' counts, each made after reading as far as
    /// this client has. No upload follows a withdrawal to show that one member hid the earlier ones.
    async fn count_uploads(&self, committee: &Committee, driver: PublicKey) -> u64 {
        let seen = Some(self.courier.client.replica().current().state.position());
        let ask = async |member| loop {
            match self
                .courier
                .depot
                .links
                .call(member, Recall { driver, from: u64::MAX, seen }, PATIENCE.longest())
                .await
            {
                Some(Some(recalled)) => return recalled.uploads,
                _ => sleep(PAUSE).await,
            }
        };
        let answers = FuturesUnordered::from_iter(committee.members.iter().map(|member| ask(member.id)));
        let mut counts: Vec<_> = answers.take(committee.quorum()).collect().await;
        counts.sort();
        counts[committee.t()]
    }
}

impl Finishing<'_> {
    /// The position of the driver's first upload that has trips and is not withdrawn. One that has been given up counts while the
    /// committee has its key, since a copy of its object may be anywhere.
    async fn first_left(&self, driver: &Driver) -> Option<Position> {
        let (replica, pseudonym) = (self.courier.client.replica(), driver.pseudonym());
        let mut firsts = Vec::from_iter(driver.span().map(|(first, _)| first));
        let is_bereft = |partition: &Partition| {
            driver.chain.uploads.iter().any(|it| it.position == Position(0) || partition.lost.contains(it.record))
        };
        if replica.current().state.partition(self.partition).is_ok_and(is_bereft) {
            let keys = self.newest_account(pseudonym).await.into_iter().flat_map(|(account, _)| account.keys);
            let current = replica.current();
            let starts = keys.map(|key| *key.positions.start());
            firsts.extend(starts.filter(|&start| !current.state.exclusions().is_withdrawn(&pseudonym, start)));
        }
        firsts.into_iter().min()
    }

    async fn newest_account(&self, driver: PublicKey) -> Option<(Account, Proof)> {
        let archived = Archived { courier: self.courier, partition: self.partition, committee: self.committee };
        let (account, proof, _) = archived.account_in(|partition| partition.archive().kept().next(), driver).await?;
        Some((account, proof))
    }

    /// Signs one withdrawal of all from some upload on, and learns its fate. Unless that is a refusal for good, the caller looks
    /// what is left: another withdrawal may have got in first, and this one or its proof may have gone out of date.
    async fn withdraw(&self, driver: &Driver, from: Position, made_ms: u64) -> Result<(), Rejection> {
        let (client, links) = (&self.courier.client, &self.courier.depot.links);
        let Some(entry) = self.sign(driver, from, made_ms).await.map(Entry::Exclusion) else {
            sleep(PAUSE).await;
            return Ok(());
        };
        let (follower, replica) = (client.follower(), client.replica());
        let post = |again| {
            follower.post(&entry, again);
            // A full batch's record is more than nodes take from a stranger, and only these have seen an enrolment.
            let members = links.likeliest(self.committee);
            follower.post_to(members.iter().take(2).filter_map(|member| follower.peer(member)), &entry);
        };
        let outcome = tokio::select! {
            biased;
            outcome = follower.settle(&entry, post) => outcome,
            never = links.stay_known_to(self.committee, PATIENCE.longest()) => match never {},
        };
        let is_withdrawn = |current: &Arc<Snapshot>| current.state.exclusions().is_withdrawn(&driver.pseudonym(), from);
        match outcome {
            Ok(_) => replica.until(|current| is_withdrawn(current).then_some(())).await,
            Err(Rejection::Outdated | Rejection::Expired) => {}
            // Only the state tells, since the log says `Repeated` to a driver who has no withdrawals left too.
            Err(_) if is_withdrawn(&replica.current()) => {}
            Err(rejection) => return Err(rejection),
        }
        Ok(())
    }

    /// A withdrawal proves its first upload: by its batch's record, or by the driver's account once that has been given a key.
    async fn sign(&self, driver: &Driver, from: Position, made_ms: u64) -> Option<Exclusion> {
        let (client, enrolment) = (&self.courier.client, driver.enrolment);
        let (replica, history) = (client.replica(), History::Partition(self.partition));
        let against = || replica.until(|current| current.state.history(history).ok().cloned());
        let is_keyed = replica
            .until(|current| (Some(from) <= current.state.partition(self.partition).ok()?.keyed_until()).then_some(()));
        if let Some((_, through)) = driver.span().filter(|&(first, _)| first == from)
            && let batch = driver.batch_at(from)
            && let Some(mut receipts) = unless(is_keyed, client.follower().proofs(history, batch, 1, against)).await
        {
            let withdrawal = Withdrawal { enrolment, batch, receipt: receipts.swap_remove(0), through, made_ms };
            return Some(Exclusion::ByDriver(Signed::new(client.network(), &driver.key, withdrawal)));
        }
        let has_it = |account: &Account| account.keys.iter().any(|key| key.positions.contains(&from));
        let (_, account) = self.newest_account(driver.pseudonym()).await.filter(|it| has_it(&it.0))?;
        // It must reach as far as any key does.
        let through = replica.current().state.position();
        let withdrawal = ArchivedWithdrawal { enrolment, account, first: from, through, made_ms };
        Some(Exclusion::OfArchived(Signed::new(client.network(), &driver.key, withdrawal)))
    }
}
