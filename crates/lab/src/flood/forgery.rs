//! Entries that only their signatures give away, so that each costs a check.

use ledgerline_committee::{EpochSecret, Keys, SigningKey};
use ledgerline_ledger::{
    Accusation, Batch, Dated, DatedSignature, Entry, Finding, Network, Oath, Role, Signed, Snapshot, Vouch,
};
use ledgerline_sharing::{Digest, Prg, Seed};

/// Endless different ones: a group's word for an analyst, a committee's for a batch, and a jury's against a member.
pub(crate) fn forgeries(network: &Network, current: &Snapshot) -> impl Iterator<Item = Entry> + use<> {
    let (mut coins, group) = (Prg::new(&Seed::fresh()), network.charter().groups[0]);
    let (forger, partition) = (SigningKey::new(&coins.seed()), current.state.partitions().next().cloned());
    // It is well formed, and so is checked to the end.
    let signature = forger.sign(&Digest::default());
    let oath = Oath::new(&Keys { signing: forger, epoch: EpochSecret::new(&Seed([0; 32])) }, &Digest::default());
    (0..3).cycle().map_while(move |kind| {
        let (partition, novelty) = (partition.as_ref()?, Digest(coins.bytes()));
        let members = &partition.committee.members;
        Some(match kind {
            0 => {
                let statement = Vouch { key: ledgerline_committee::PublicKey(novelty.0), role: Role::Analyst };
                Entry::Analyst(Signed { statement, signer: group, signature })
            }
            1 => Entry::Batch(Dated {
                statement: Batch {
                    partition: partition.id,
                    tenure: partition.tenure,
                    number: partition.extent.batches,
                    previous: partition.head,
                    sharing: novelty,
                    uploads: Vec::new(),
                },
                signatures: (0..partition.committee.quorum() as u8)
                    .map(|seat| (seat, DatedSignature { made_ms: u64::MAX, signature }))
                    .collect(),
            }),
            _ => Entry::Verdict(Accusation::Oaths {
                finding: Finding {
                    culprit: members[0].id,
                    offence: ledgerline_committee::Offence::WrongProduct,
                    evidence: novelty,
                },
                jurors: members[1..].iter().map(|member| (member.id, oath)).collect(),
            }),
        })
    })
}
