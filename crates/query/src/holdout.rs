//! The sixteenth of the trips that every reviewed study leaves out. No standard question can tell them from the rest, so no
//! standard answer cancels a study's. `docs/design/privacy.md` has the argument.

use crate::{Attribute, Filter, Ranges, Scale};

/// Which trips are held out, in SQL. The day is in it for apps that round their times to a quarter of an hour.
pub const HELD_OUT: &str = "(60 * minute(started_at) + second(started_at)) % 16 = (day(started_at) - 1) % 16";

/// How many of the lowest bits of the second, and of the day, are compared.
pub const HELD_OUT_BITS: u32 = 4;

impl Filter {
    /// The trips that are held out.
    pub fn held_out() -> Self {
        Self::Within(Scale::HeldOut, Ranges::from(1))
    }

    /// Those of its trips that a study takes.
    pub(crate) fn without_held_out(&self) -> Self {
        Self::all([self.clone(), Self::held_out().negated()])
    }

    /// The trips that no standard question's least duration leaves out.
    pub(crate) fn untrimmed() -> Self {
        Attribute::Duration.expr().among(Ranges::from(Ranges::position(crate::disclosure::LONGEST_TRIM_S)))
    }
}
