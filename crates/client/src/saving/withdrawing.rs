//! Taking back all that a driver has sent.
//!
//! The log takes a withdrawal of what is saved. An upload that was stopped may still be saved later, under the driver's next sequence
//! number. So first an empty upload spends that number. If the stopped one gets it instead, that is withdrawn with the rest.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::archive::{Account, ArchivedWithdrawal};
use ledgerline_ledger::{Entry, Exclusion, History, Partition, Position, Rejection, Signed, Snapshot, Withdrawal};
use ledgerline_messages::saving::{Recall, Refusal};
use ledgerline_messages::wire::Secured;
use tokio::time::sleep;

use super::archived::Archived;
use super::courier::{PATIENCE, PAUSE, unless};
use super::{ContributeError, Courier, Driver};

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

struct Withdrawing<'a> {
    pub courier: &'a Courier,
    pub had_any: bool,
}

impl Courier {
    /// Withdraws all that the driver has sent, whether it is saved or still on its way. It may then send those trips again.
    pub async fn withdraw(&self, driver: &mut Driver) -> Result<Withdrawn, WithdrawError> {
        let mut withdrawing = Withdrawing { courier: self, had_any: false };
        loop {
            let (era, outdated) = self.enter(driver);
            let attempt = async {
                let refusal = withdrawing.run(driver).await?;
                let secured = self.client.replica().current();
                self.secure(driver, Secured { era, position: secured.state.position() }).await;
                let withdrawn = Withdrawn { had_any: withdrawing.had_any, secured };
                refusal.map_or(Ok(withdrawn), |refusal| Err(WithdrawError::Unfinished(refusal)))
            };
            if let Some(outcome) = unless(outdated, attempt).await {
                return outcome;
            }
        }
    }
}

impl Withdrawing<'_> {
    /// Gives the committee's reason, if it will not spend the driver's next sequence number.
    pub async fn run(&mut self, driver: &mut Driver) -> Result<Option<Refusal>, Rejection> {
        let (pseudonym, replica) = (driver.pseudonym(), self.courier.client.replica());
        self.courier.client.catch_up().await;
        loop {
            let partition = replica.until(|current| current.state.partition_of(&pseudonym).ok().cloned()).await;
            let reseated = |current: &Arc<Snapshot>| {
                (current.state.partition_of(&pseudonym).ok()?.tenure > partition.tenure).then_some(())
            };
            tokio::select! {
                outcome = self.run_with(&partition, driver) => if outcome != Err(Rejection::Outdated) { return outcome },
                () = replica.until(reseated) => {}
            }
        }
    }

    async fn run_with(&mut self, partition: &Partition, driver: &mut Driver) -> Result<Option<Refusal>, Rejection> {
        let uploads = self.count_uploads(&partition.committee, driver.pseudonym()).await;
        self.courier.recall(partition.id, &partition.committee, driver, uploads).await;
        let refusal = self.spend_next_number(partition, driver).await.err();
        loop {
            self.courier.forget(driver);
            let Some(span) = driver.span() else { return Ok(refusal) };
            self.had_any = true;
            self.withdraw_span(partition, driver, span).await?;
        }
    }

    async fn spend_next_number(&self, partition: &Partition, driver: &mut Driver) -> Result<(), Refusal> {
        let current = self.courier.forget(driver);
        let (exclusions, pseudonym) = (current.state.exclusions(), driver.pseudonym());
        // Either covers all uploads to come.
        if exclusions.is_revoked(&pseudonym)
            || (exclusions.is_at_last_withdrawal(&pseudonym) && driver.span().is_some())
        {
            return Ok(());
        }
        match self.courier.upload((current.state.era(), partition.id), &partition.committee, driver, &[]).await {
            // No other upload of that number can count either.
            Err(ContributeError::Refused(Refusal::Revoked | Refusal::OverQuota)) => Ok(()),
            Err(ContributeError::Refused(refusal)) => Err(refusal),
            _ => Ok(()),
        }
    }

    /// Withdraws the driver's uploads between two positions. An earlier withdrawal may get in first, and take only some.
    async fn withdraw_span(
        &self,
        partition: &Partition,
        driver: &Driver,
        (from, through): (Position, Position),
    ) -> Result<(), Rejection> {
        let (follower, replica) = (self.courier.client.follower(), self.courier.client.replica());
        let (entry, pseudonym) =
            (Entry::Exclusion(self.sign(partition, driver, (from, through)).await?), driver.pseudonym());
        let post = |again| {
            follower.post(&entry, again);
            // A full batch's record is more than nodes take from a stranger, and only these have seen an enrolment.
            let members = self.courier.depot.links.likeliest(&partition.committee);
            follower.post_to(members.iter().take(2).filter_map(|member| follower.peer(member)), &entry);
        };
        let outcome = tokio::select! {
            biased;
            outcome = follower.settle(&entry, post) => outcome,
            never = self.courier.depot.links.stay_known_to(&partition.committee, PATIENCE.longest()) => match never {},
        };
        let is_withdrawn = |current: &Arc<Snapshot>| current.state.exclusions().is_withdrawn(&pseudonym, from);
        match outcome {
            Ok(_) => replica.until(|current| is_withdrawn(current).then_some(())).await,
            // The log says the same to a driver who has no withdrawals left.
            Err(Rejection::Repeated) if is_withdrawn(&replica.current()) => {}
            Err(rejection) => return Err(rejection),
        }
        Ok(())
    }

    /// A withdrawal proves its first upload: by its batch's record, or by the driver's account once that has been given a key.
    async fn sign(
        &self,
        partition: &Partition,
        driver: &Driver,
        (from, through): (Position, Position),
    ) -> Result<Exclusion, Rejection> {
        let (client, batch, enrolment) = (&self.courier.client, driver.batch_at(from), driver.enrolment);
        let (replica, history) = (client.replica(), History::Partition(partition.id));
        let archived = Archived { courier: self.courier, partition: partition.id, committee: &partition.committee };
        // The client has caught up, and its own clock may be wrong.
        let made_ms = || replica.current().tip.moment.unix_ms();
        let against = || replica.until(|current| current.state.history(history).ok().cloned());
        let is_keyed = replica
            .until(|current| (Some(from) <= current.state.partition(partition.id).ok()?.keyed_until()).then_some(()));
        if let Some(mut receipts) = unless(is_keyed, client.follower().proofs(history, batch, 1, against)).await {
            let withdrawal =
                Withdrawal { enrolment, batch, receipt: receipts.swap_remove(0), through, made_ms: made_ms() };
            return Ok(Exclusion::ByDriver(Signed::new(client.network(), &driver.key, withdrawal)));
        }
        let newest = archived.account_in(|partition| partition.archive().kept().next(), driver.pseudonym()).await;
        let has_it = |account: &Account| account.keys.iter().any(|key| key.positions.contains(&from));
        let (_, account, _) = newest.filter(|it| has_it(&it.0)).ok_or(Rejection::Outdated)?;
        // It must reach as far as any key does.
        let through = replica.current().state.position();
        let withdrawal = ArchivedWithdrawal { enrolment, account, first: from, through, made_ms: made_ms() };
        Ok(Exclusion::OfArchived(Signed::new(client.network(), &driver.key, withdrawal)))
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
