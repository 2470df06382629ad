//! What this node's seat takes for rubbish, and how it signs for its work and takes others' to the log.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_committee::{PublicKey, Signature, SigningKey};
use ledgerline_council::Work;
use ledgerline_ledger::{Accusation, Beacon, Breach, Entry, Item, Network, Rules, Signed, State, Warrant, is_rubbish};
use ledgerline_messages::wire;
use tokio::sync::watch;

use crate::{Folder, Node};

/// True evidence, one piece for each culprit.
pub(super) type Breaches = watch::Sender<BTreeMap<PublicKey, Entry>>;

struct Referee<B> {
    network: Network,
    beacon: B,
    key: SigningKey,
    breaches: Breaches,
    /// The node's folder, if the term began under earlier rules.
    to_upgrade: Option<Folder>,
}

/// For a term in the era of `state`.
pub(super) fn referee(node: &Node, state: &State) -> Arc<dyn ledgerline_council::Referee> {
    let (network, beacon) = (node.network().in_era(state.era()), node.replica().beacon());
    let to_upgrade = (state.rules() < Rules::current()).then(|| node.folder.clone());
    Arc::new(Referee {
        network,
        beacon,
        key: node.keys.signing.clone(),
        breaches: node.chamber.breaches.clone(),
        to_upgrade,
    })
}

impl<B> Referee<B> {
    fn statement(&self, work: Work) -> Warrant {
        match work {
            Work::Block(entries) => Warrant::of_block(&self.network, entries),
            Work::Piece(claim) => Warrant::Piece(claim.into()),
        }
    }
}

impl<B: Beacon + Send + Sync> ledgerline_council::Referee for Referee<B> {
    fn is_rubbish(&self, entry: &[u8]) -> bool {
        is_rubbish(&self.network, entry)
    }

    /// An earlier release would go on from a block that this node had voted for, and pass over the upgrade in it. A seat votes only
    /// once a quorum of this release has answered it, so the folder stays open to the earlier one until then.
    fn is_ready_for(&self, entries: &[Bytes]) -> bool {
        let upgrades = || entries.iter().any(|entry| wire::is_upgrade(entry));
        self.to_upgrade.as_ref().is_none_or(|folder| !upgrades() || folder.raise_format().is_ok())
    }

    fn claimant(&self, entry: &[u8]) -> Option<PublicKey> {
        claimant(entry)
    }

    fn is_urgent(&self, entry: &[u8]) -> bool {
        matches!(borsh::from_slice(entry), Ok(Item::Endorsement(_) | Item::Entry(Entry::Chime(_) | Entry::Draw(_))))
    }

    fn warrant(&self, work: Work) -> Signature {
        Signed::new(&self.network, &self.key, self.statement(work)).signature
    }

    fn report(&self, signer: PublicKey, work: Work, signature: Signature, entry: &[u8]) {
        let breach = Breach::new(Signed { statement: self.statement(work), signer, signature }, entry);
        if !self.breaches.borrow().contains_key(&signer)
            && let Some((node, offence)) = breach.check(&self.network, &self.beacon)
        {
            tracing::warn!(%node, %offence, "a member of the council has signed for bad work");
            self.breaches.send_modify(|all| _ = all.insert(node, Entry::Verdict(Accusation::Breach(breach.into()))));
        }
    }
}

/// Nothing but a relay's ration bounds how often a member says what it holds.
fn claimant(entry: &[u8]) -> Option<PublicKey> {
    match borsh::from_slice(entry) {
        Ok(Item::Entry(Entry::Holding(claim))) => Some(claim.signer),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_ledger::{Holding, PartitionId, Position};
    use ledgerline_sharing::Digest;

    use super::*;

    #[test]
    fn a_members_claim_gives_way_as_its_signers_and_what_is_offered_only_once_never_does() {
        let (signer, missing) = (PublicKey([7; 32]), (0..1).into());
        let statement = Holding { partition: PartitionId(0), tenure: 0, as_of: Position(0), batches: 1, missing };
        let claim = Item::Entry(Entry::Holding(Signed { statement, signer, signature: Signature([0; 64]) }));
        let claimants = [claim, Item::Mark(Digest::default())].map(|item| claimant(&wire::encode(&item)));
        assert_eq!(claimants, [Some(signer), None]);
    }
}
