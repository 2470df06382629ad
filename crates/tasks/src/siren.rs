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
        let rest_ms = network.parameters().grace_ms.saturating_mul(REST);
        let is_long_ago = |time_ms| now.time_ms.saturating_sub(time_ms) >= rest_ms;
        let is_calm =
            matches!(state.draw(), Draw::Made { time_ms, .. } | Draw::Inquorate { time_ms } if is_long_ago(time_ms));
        let may_hurry = is_urgent && is_long_ago(self.hurried_ms);
        let alarm = |registration| Signed::new(network, &node.keys().signing, Alarm { registration });
        let entry = if state.may_alarm(network, &node.id(), now) {
            Entry::Alarm(alarm(state.registration() + 1))
        } else if is_urgent && state.may_second_alarm(&node.id()) {
            Entry::Alarm(alarm(state.registration()))
        } else if (is_calm || may_hurry) && state.may_alarm_jointly(network, &node.id(), now) {
            Entry::JointAlarm(alarm(state.registration() + 1))
        } else {
            return;
        };
        tracing::warn!(is_urgent, "members of a committee are silent; calling a registration");
        if node.submit(&entry).await.is_ok() && may_hurry && matches!(entry, Entry::JointAlarm(_)) {
            self.hurried_ms = now.time_ms;
        }
    }
}
