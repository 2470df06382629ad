//! A member's consent to one coordinator's next attempt.

use crate::Ticket;

/// The outstanding tickets, each with the serial of its call.
///
/// A call with a lower serial than the last was either overtaken, or is from a coordinator that has restarted. Nothing tells
/// which, so it gets a ticket of its own, and whichever a plan spends takes the other with it.
#[derive(Default)]
pub(super) struct Tickets {
    highest: Option<(u32, Ticket)>,
    lower: Option<(u32, Ticket)>,
}

impl Tickets {
    /// The ticket for a call, which is the same if the call is repeated.
    pub fn give(&mut self, serial: u32, fresh: impl FnOnce() -> Ticket) -> Ticket {
        let is_lower = self.highest.is_some_and(|(highest, _)| serial < highest);
        let slot = if is_lower { &mut self.lower } else { &mut self.highest };
        slot.take_if(|(answered, _)| *answered != serial);
        slot.get_or_insert_with(|| (serial, fresh())).1
    }

    /// Spends them all, if a plan lists one.
    pub fn spend(&mut self, is_listed: impl Fn(Ticket) -> bool) -> bool {
        let consents = self.lower.iter().chain(&self.highest).any(|&(_, ticket)| is_listed(ticket));
        if consents {
            *self = Self::default();
        }
        consents
    }

    /// The calls that they answer.
    pub fn serials(&self) -> impl Iterator<Item = u32> + use<> {
        self.lower.into_iter().chain(self.highest).map(|(serial, _)| serial)
    }
}
