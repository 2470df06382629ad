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
/// How often a slow member [sounds](ledgerline_net::Endpoint::sound) its line at first: while a job runs, and otherwise.
const SOUNDING_IN_A_JOB: Duration = Duration::from_secs(15);
const SOUNDING: Duration = Duration::from_secs(300);
/// How often it does in the end.
const RAREST_SOUNDING: Duration = Duration::from_hours(1);

impl Tasks {
    /// Members who differ on whether one is slow wait for each other to coordinate. So all hear of a change at once, and only of a large one.
    pub async fn announce_rate(self: Arc<Self>) -> Result<(), NodeError> {
        let (me, follower) = (self.node.id(), self.node.follower());
        let rate = || follower.endpoint().capacity().map_or(USUAL_RATE, |rate| rate.min(USUAL_RATE));
        let (mut sounded, mut last_wide, is_narrow) = (Instant::now(), Instant::now(), SuspectList::is_narrow);
        loop {
            sleep(GLANCE).await;
            let (current, said) = (self.node.replica().current(), self.suspect_list.rate(&me));
            if !is_narrow(said) {
                last_wide = Instant::now();
            }
            let has_job = current.state.jobs().under_way().next().is_some();
            let fellows = || self.detector.fellows(&current.state);
            let has_changed = || rate().abs_diff(said) > rate().max(said) / 4;
            // Full downlinks and busy receivers lower the estimate too, so a node makes sure before it calls its line narrow.
            let sounds = match is_narrow(said) {
                false => has_changed() && is_narrow(rate()),
                true => sounded.elapsed() >= period(last_wide.elapsed(), has_job) && self.is_slow(&current.state, &me),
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

    fn is_slow(&self, state: &State, me: &PublicKey) -> bool {
        state.custodies_of(*me).any(|(_, custody, _)| self.suspect_list.is_slow(&custody.committee, me))
    }
}

/// The time between soundings. Each fills the line for a second, and one that has long been narrow, or is capped, will likely stay so.
fn period(narrow_for: Duration, has_job: bool) -> Duration {
    (narrow_for / 4).clamp(if has_job { SOUNDING_IN_A_JOB } else { SOUNDING }, RAREST_SOUNDING)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_stays_narrow_is_sounded_often_at_first_and_then_seldom() {
        let moments = || std::iter::successors(Some(Duration::ZERO), |&at| Some(at + period(at, true)));
        let within = |span| moments().take_while(|&at| at <= span).count();
        assert_eq!(within(Duration::from_mins(1)), 5);
        assert!(within(Duration::from_hours(24)) < 60);
    }
}
