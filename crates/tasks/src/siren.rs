//! How a node that misses others calls a registration: alone while its ration lasts, and then together with its fellows.
//!
//! The log does not ration joint alarms, so honest nodes do. A fellow that ignores probes and answers registrations is missed for ever.

use ledgerline_ledger::{Alarm, Draw, Entry, Signed, Snapshot};

use ledgerline_node_core::Node;

/// A joint alarm comes so many grace periods after the last registration. For a lost quorum one in as many may come at once.
const REST: u64 = 6;

/// One part of a node's calls for a registration.
#[derive(Default)]
pub struct Siren {
    /// When the log last took a joint alarm of its own for a lost quorum.
    hurried_ms: u64,
}

impl Siren {
    /// Raises such an alarm as is allowed just now, if any is. It is urgent if the node's own committee has lost its quorum.
    pub async fn sound(&mut self, node: &Node, current: &Snapshot, is_urgent: bool) {
        let (network, state, now) = (node.network(), &current.state, current.tip.moment);
        let may_hurry = is_urgent && is_long_ago(node, current, self.hurried_ms);
        let alarm = |registration| Signed::new(network, &node.keys().signing, Alarm { registration });
        let entry = if state.may_alarm(network, &node.id(), now) {
            Entry::Alarm(alarm(state.registration() + 1))
        } else if is_urgent && state.may_second_alarm(&node.id()) {
            Entry::Alarm(alarm(state.registration()))
        } else if (is_calm(node, current) || may_hurry) && state.may_alarm_jointly(network, &node.id(), now) {
            Entry::JointAlarm(alarm(state.registration() + 1))
        } else {
            return;
        };
        tracing::warn!(is_urgent, "members of a committee are silent; calling a registration");
        if node.submit(&entry).await.is_ok() && may_hurry && matches!(entry, Entry::JointAlarm(_)) {
            self.hurried_ms = now.time_ms;
        }
    }

    /// Calls a registration for owners of slots that are silent. It spends no ration, so liars among those cannot use that up.
    pub async fn sound_for_owners(node: &Node, current: &Snapshot) {
        let (network, state) = (node.network(), &current.state);
        if is_calm(node, current) && state.may_alarm_jointly(network, &node.id(), current.tip.moment) {
            tracing::warn!("the owners of many slots are silent; calling a registration");
            let alarm = Signed::new(network, &node.keys().signing, Alarm { registration: state.registration() + 1 });
            _ = node.submit(&Entry::JointAlarm(alarm)).await;
        }
    }
}

fn is_long_ago(node: &Node, current: &Snapshot, time_ms: u64) -> bool {
    current.tip.moment.time_ms.saturating_sub(time_ms) >= node.network().parameters().grace_ms.saturating_mul(REST)
}

fn is_calm(node: &Node, current: &Snapshot) -> bool {
    let (Draw::Made { time_ms, .. } | Draw::Inquorate { time_ms }) = current.state.draw() else { return false };
    is_long_ago(node, current, time_ms)
}
