//! What a network's organisers must act on. `ledgerline status` and the network's page both say all of it.

use std::collections::BTreeSet;

use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::{Network, Partition, Snapshot, State};

use crate::Holdup;

/// A few sentences for each, the gravest first. `is_there` tells which nodes answer.
pub fn alarms(network: &Network, current: &Snapshot, is_there: impl Fn(&PublicKey) -> bool) -> Vec<String> {
    let state = &current.state;
    let mut alarms = Vec::from_iter(state.partitions().filter_map(|it| too_few_holders(it, &is_there)));
    let council = state.council().members(network);
    let missing = council.iter().filter(|id| !is_there(id)).count();
    let (size, faults) = (council.len(), (council.len() - 1) / 3);
    if missing > faults {
        alarms.push(format!(
            "Alarm: the council lacks {missing} of its {size} members. The log stands until they are back."
        ));
    } else if missing > 0 && missing == faults {
        alarms.push(format!("The council lacks {missing} of its {size} members. One more loss stops the log."));
    }
    alarms.extend(Holdup::of_rules(state).map(|holdup| format!("Saving and jobs wait: {holdup}.")));
    let turnout = state.turnout(network);
    if !turnout.is_met() {
        alarms.push(format!(
            "No committee is drawn or repaired: {} nodes count as present, and it takes {}. Bring nodes back, add some, or see \
             `ledgerline group accept-turnout`.",
            turnout.present, turnout.needed
        ));
    }
    if state.roster().nodes().any(|node| state.is_stranded(network, &node.id)) {
        alarms.push(
            "A node wants to leave, and no other can take its seat. Add a node, from a group that has few.".into(),
        );
    }
    if let Some(thin) = state.thin_draw() {
        alarms.push(format!(
            "Alarm: a draw of this epoch had only {} nodes, where about {} are usual. If somebody silenced the rest, colluders \
             have more seats than `ledgerline plan` forecasts. Ask the absent why they were.",
            thin.present,
            thin.usual()
        ));
    }
    alarms.extend(state.filling(network, current.tip.moment).map(|filling| format!("Alarm: {filling}")));
    alarms
}

/// Those who are missing may have lost their seats to a committee that waits for their shares.
fn too_few_holders(partition: &Partition, is_there: impl Fn(&PublicKey) -> bool) -> Option<String> {
    let present = |it: &Committee| (0..it.n()).filter(|&seat| is_there(&it.members[seat].id)).collect();
    let scarce = Some(partition.scarce(partition.committee.quorum(), present)).filter(|it| !it.is_empty())?;
    let mut missing = BTreeSet::new();
    for custody in partition.custodies() {
        let holders = custody.holders_of_any(&scarce).iter().map(|seat| custody.committee.members[seat].id);
        missing.extend(holders.filter(|id| !is_there(id)).map(|id| id.to_string()));
    }
    let mut alarm =
        format!("Alarm: too few of the nodes that are present hold the shares of partition {}.", partition.id);
    if !missing.is_empty() {
        let missing = Vec::from_iter(missing).join(", ");
        alarm += &format!(" Keep the disks of these nodes, and start them again, or its trips may be lost: {missing}.");
    }
    Some(alarm)
}

/// Whether a node has left in good order, so that nobody misses it.
pub fn has_left(network: &Network, state: &State, node: &PublicKey) -> bool {
    state.has_let_go(node) && !state.council().needs(network, node)
}
