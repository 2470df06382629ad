//! Swearing for a jury, with the signing keys of nodes that are honest again.

use std::sync::Arc;

use ledgerline_committee::{Keys, Offence, SigningKey};
use ledgerline_ledger::{Accusation, Entry, Finding, Oath, Statement};
use ledgerline_node::Node;
use ledgerline_sharing::Digest;

/// Accuses a fellow whose key it does not have, with no evidence, in each form that a jury's word has had. It needs a seat.
pub async fn perjure(node: Arc<Node>, signers: Vec<SigningKey>) -> Option<()> {
    let current = node.caught_up().await;
    let jury = current.state.jury(&node.id()).ok()?;
    let own = node.keys().behind(&jury.members[jury.seat_of(&node.id())?].epoch_key)?;
    let victim = jury.members.iter().find(|member| signers.iter().all(|key| key.public() != member.id))?;
    let finding = Finding { culprit: victim.id, offence: Offence::WrongProduct, evidence: Digest::default() };
    let digest = finding.digest(node.network());

    let jurors = || signers.iter().filter(|key| jury.seat_of(&key.public()).is_some());
    let oath = |key: &SigningKey| Oath::new(&Keys { signing: key.clone(), epoch: own.epoch.clone() }, &digest);
    for accusation in [
        Accusation::Sworn { finding, jurors: jurors().map(|key| (key.public(), key.sign(&digest))).collect() },
        Accusation::Oaths { finding, jurors: jurors().map(|key| (key.public(), oath(key))).collect() },
    ] {
        let rejection = node.submit(&Entry::Verdict(accusation)).await.err();
        tracing::info!(?rejection, "it has sworn falsely");
    }
    Some(())
}
