//! What a network's organisers must act on. `ledgerline status` and the network's page both say all of it.

use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::{Network, Partition, Snapshot, State};
use ledgerline_messages::fragments::Tally;

use crate::roll_call::holders_of_any;
use crate::tallies::archive_alarm;
use crate::{Holdup, RollCall, age, has_stopped, roughly};

/// A few sentences for each, the gravest first. There is a tally for each partition.
pub fn alarms(network: &Network, current: &Snapshot, roll: &RollCall, tallies: &[Option<Tally>]) -> Vec<String> {
    let (state, is_there) = (&current.state, |id: &PublicKey| roll.is_there(&current.state, id));
    let mut alarms = Vec::from_iter(state.partitions().filter_map(|it| too_few_holders(state, it, roll)));
    alarms.extend(state.partitions().zip(tallies).filter_map(|(partition, &tally)| archive_alarm(partition, tally)));
    if !roll.emptied.is_empty() {
        alarms.push(format!("Alarm: these nodes have come back without their shares: {}.", list(&roll.emptied)));
    }
    alarms.extend(standstill(current).map(|it| format!("Alarm: {it}.")));
    let nodes = state.roster().nodes().map(|node| &node.id);
    let keepers =
        list(nodes.filter(|id| !is_there(id) && !state.roster().is_revoked(id) && may_have_fragments(state, id)));
    if !alarms.is_empty() && !keepers.is_empty() {
        alarms.push(format!(
            "These nodes are missing, and may have fragments of archived trips. Keep their disks, and start them again: {keepers}."
        ));
    }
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

/// What is no danger, but would last for ever if nobody acted.
pub fn notices(network: &Network, state: &State) -> Vec<String> {
    let is_kept = |id: &PublicKey| state.has_let_go(id) && !state.roster().is_absent(id);
    let kept = list(state.council().members(network).iter().filter(|id| is_kept(id)));
    Vec::from_iter((!kept.is_empty()).then(|| {
        format!("These nodes want to leave, and wait for others to take their places on the council. If this lasts, add a node with open council ports: {kept}.")
    }))
}

/// What a log that has stopped means for all that it says, and what to do.
pub fn standstill(current: &Snapshot) -> Option<String> {
    has_stopped(current).then(|| {
        format!(
            "the last block is {} old, and what nodes have lost since is unknown. Keep every disk, and bring the council back. \
             If a third of it have lost their disks, the groups must recover the log: see `ledgerline recover --help`",
            roughly(age(current.tip))
        )
    })
}

fn too_few_holders(state: &State, partition: &Partition, roll: &RollCall) -> Option<String> {
    let present = |it: &Committee| (0..it.n()).filter(|&seat| roll.may_hold(state, &it.members[seat].id)).collect();
    let scarce = Some(partition.scarce(partition.committee.quorum(), present)).filter(|it| !it.is_empty())?;
    let missing = list(holders_of_any(partition, &scarce).iter().filter(|id| !roll.is_there(state, id)));
    let mut alarm =
        format!("Alarm: too few of the nodes that are present hold the shares of partition {}.", partition.id);
    if !missing.is_empty() {
        alarm += &format!(" Keep the disks of these nodes, and start them again, or its trips may be lost: {missing}.");
    }
    Some(alarm)
}

fn list<'a>(nodes: impl IntoIterator<Item = &'a PublicKey>) -> String {
    Vec::from_iter(nodes.into_iter().map(PublicKey::to_string)).join(", ")
}

/// Whether a node owns slots of the archive, or has yet to hand some on.
pub fn may_have_fragments(state: &State, node: &PublicKey) -> bool {
    state.slots().owners().contains(node) || state.passed_slots(node).is_some()
}

/// Whether a node has left in good order, so that nobody misses it.
pub fn has_left(network: &Network, state: &State, node: &PublicKey) -> bool {
    state.has_let_go(node) && !state.council().needs(network, node)
}
