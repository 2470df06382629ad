//! Which partitions have summed a round, by their members' word. The home then has the log take a round's opening while the totals travel.

use std::collections::BTreeMap;

use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::PartitionId;
use ledgerline_messages::rounds::Ready;
use tokio::sync::watch;

/// For each seat of each partition, the member who last spoke for it, and the round that it has summed.
#[derive(Default)]
pub(super) struct Readiness(watch::Sender<BTreeMap<(PartitionId, usize), (PublicKey, u32)>>);

impl Readiness {
    /// Takes the word of a member of the partition's sitting committee.
    pub(crate) fn take(&self, committee: &Committee, from: &PublicKey, Ready { partition, round, .. }: Ready) {
        if let Some(seat) = committee.seat_of(from) {
            self.0.send_modify(|words| _ = words.insert((partition, seat), (*from, round)));
        }
    }

    /// Waits until 2t+1 of a committee have said that they have summed a round. A word may be lost, so that may be for ever.
    pub(crate) async fn until_ready(&self, partition: PartitionId, committee: &Committee, round: u32) {
        let is_ready = |words: &BTreeMap<_, _>| {
            let seats = committee.members.iter().enumerate();
            seats.filter(|(seat, it)| words.get(&(partition, *seat)) == Some(&(it.id, round))).count()
                >= committee.quorum()
        };
        _ = self.0.subscribe().wait_for(is_ready).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use ledgerline_committee::{EpochSecret, Keys, SigningKey};
    use ledgerline_ledger::JobId;
    use ledgerline_sharing::{Digest, Seed};

    use super::*;

    #[test]
    fn a_total_is_ready_only_on_the_word_of_a_quorum_of_its_own_committee_about_that_round() {
        let keys = |number| Keys {
            signing: SigningKey::new(&Seed([number; 32])),
            epoch: EpochSecret::new(&Seed([number; 32])),
        };
        let committee = Committee { members: (0..4).map(|number| keys(number).member()).collect() };
        let (readiness, [own, other]) = (Readiness::default(), [0, 1].map(PartitionId));
        let is_ready_after = |number, partition, round| {
            let ready = Ready { job: JobId(Digest::default()), partition, round };
            readiness.take(&committee, &keys(number).signing.public(), ready);
            readiness.until_ready(own, &committee, 1).now_or_never().is_some()
        };
        for (number, partition, round) in
            [(0, own, 1), (1, own, 1), (1, own, 1), (9, own, 1), (2, other, 1), (2, own, 0)]
        {
            assert!(!is_ready_after(number, partition, round));
        }
        assert!(is_ready_after(2, own, 1));
    }
}
