//! What a node tells its fellows of its own line. One that is far slower than the rest is left out of crews.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_committee::{PublicKey, SuspectList, USUAL_RATE};
use ledgerline_ledger::State;
use ledgerline_messages::wire::Message;
use ledgerline_node_core::NodeError;
use tokio::time::{Instant, sleep};

use crate::Tasks;

const GLANCE: Duration = Duration::from_millis(500);
/// How often a slow member [sounds](ledgerline_net::Endpoint::sound) its line: while a job runs, and otherwise.
const SOUNDING_IN_A_JOB: Duration = Duration::from_secs(15);
const SOUNDING: Duration = Duration::from_secs(300);

impl Tasks {
    /// Members who differ on whether one is slow wait for each other to coordinate. So all hear of a change at once, and only of a large one.
    pub async fn announce_rate(self: Arc<Self>) -> Result<(), NodeError> {
        let (me, follower) = (self.node.id(), self.node.follower());
        let rate = || follower.endpoint().capacity().map_or(USUAL_RATE, |rate| rate.min(USUAL_RATE));
        let (mut sounded, is_narrow) = (Instant::now(), SuspectList::is_narrow);
        loop {
            sleep(GLANCE).await;
            let (current, said) = (self.node.replica().current(), self.suspect_list.rate(&me));
            let fellows = || self.detector.fellows(&current.state);
            let has_changed = || rate().abs_diff(said) > rate().max(said) / 4;
            // Full downlinks and busy receivers lower the estimate too, so a node makes sure before it calls its line narrow.
            let sounds = match is_narrow(said) {
                false => has_changed() && is_narrow(rate()),
                true => self.is_due_for_sounding(&current.state, &me, sounded),
            };
            if sounds {
                tracing::debug!(mbit_s = rate() / 125_000, "sounding the line");
                let present = fellows().into_iter().filter(|id| self.suspect_list.is_expected(id));
                follower.endpoint().sound(&Vec::from_iter(present.filter_map(|id| follower.peer(&id)))).await;
                sounded = Instant::now();
            }
            let rate = rate();
            if has_changed() || (sounds && is_narrow(said) && !is_narrow(rate)) {
                tracing::info!(mbit_s = rate / 125_000, "announcing the rate of this node's line");
                self.suspect_list.note_rate(me, Some(rate));
                fellows().iter().for_each(|fellow| self.node.send(fellow, &Message::Rate(rate)));
            }
        }
    }

    fn is_due_for_sounding(&self, state: &State, me: &PublicKey, sounded: Instant) -> bool {
        let period = if state.jobs().under_way().next().is_some() { SOUNDING_IN_A_JOB } else { SOUNDING };
        sounded.elapsed() >= period
            && state.custodies_of(*me).any(|(_, custody, _)| self.suspect_list.is_slow(&custody.committee, me))
    }
}
