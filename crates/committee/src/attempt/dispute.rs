//! Telling everybody of the two lies that name nobody in a crew-only attempt: a wrong share, and a result kept from a follower.
//!
//! A liar can aim either at one member, so the others go by that member's word. A false word costs no more than the lie would.

use super::Attempt;
use crate::message::Word;
use crate::{FallbackCause, Halt, Place};

impl<O: Send> Attempt<O> {
    /// Says that this member has met one.
    pub fn dispute(&mut self) {
        let setting = self.setting.clone();
        for place in setting.plan.everybody().filter(|&place| place != setting.me) {
            self.send(place, 0, Word::Dispute);
        }
        self.hear_dispute(setting.me);
    }

    pub(super) fn hear_dispute(&mut self, member: Place) {
        let setting = self.setting.clone();
        if !setting.plan.is_crew_only() || !setting.plan.everybody().any(|place| place == member) {
            return;
        }
        let is_of_crew = setting.plan.rank(&setting.task, member).is_some();
        if !std::mem::replace(&mut self.is_disputed, true) {
            let cause = if is_of_crew { FallbackCause::FailedCheck } else { FallbackCause::Slighted };
            self.effects.dispute = Some(cause(member));
        }
        // That member says no more, and would be struck for its silence.
        if is_of_crew && setting.me == setting.plan.coordinator {
            self.halt(Halt::Spoilt);
        }
    }
}
