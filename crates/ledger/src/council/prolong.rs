//! A quiet term goes on past its usual end, for as long as the blocks show that a roll call would change nothing.
//!
//! Members lead in turn. One that leads a block is up, is linked to a quorum and has its share. So a member that is gone shows
//! within one turn of the council, as a round without a block, and that is no later than a roll call would have found it.

use super::Council;
use super::nominate::Nomination;
use super::rotation::{RETIREMENT_MS, term_ms};
use crate::{Feature, Moment, Network, REST, State};

/// The time between an idle council's blocks.
const IDLE_ROUND_MS: u64 = REST.as_millis() as u64 + 1_000;
/// A term is quiet while it has fewer blocks than a council that never rests makes in five minutes. So it takes no more disk.
const QUIET_BLOCKS: u64 = 280;

impl Council {
    /// Whether the sitting term, whose usual time is up, goes on after the block of this moment.
    pub(super) fn is_prolonged(&self, network: &Network, state: &State, now: Moment) -> bool {
        let Some(term) = self.sitting.as_ref().filter(|_| state.has(Feature::ProlongedTerms)) else { return false };
        let end_ms = (self.retired_ms.saturating_add(RETIREMENT_MS))
            .min(self.step.opened_ms.saturating_add(network.parameters().epoch_ms / 2));
        let blocks = state.landmarks.height().saturating_sub(term.after.height);
        // A round's number has the term's above these bits.
        let rounds = now.round & u64::from(u32::MAX);
        let present = &term.members.iter().map(|member| (member.id, member.address)).collect();
        let ip_of = |id| state.roster().node(id).map(|node| node.contact.address.ip());
        now.time_ms < end_ms
            && blocks < QUIET_BLOCKS
            && blocks == rounds
            && term.members.len() as u64 * IDLE_ROUND_MS <= term_ms(network)
            && term.members.iter().all(|member| ip_of(&member.id) == Some(member.address.ip()))
            && Nomination { council: self, network, state, present, retiring: false }.changes_nothing()
    }
}
