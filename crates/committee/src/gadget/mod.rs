//! What jobs are built from. Each works on whole vectors, in a number of steps that does not depend on their length.

mod binary;
mod digits;
mod drivers;
mod masks;
mod validity;
mod zero;

pub use binary::{MOST_DIGITS, Place};
pub use digits::{WIDEST_SPLIT, carry, is_negative, less_than, limbs, split};
pub use drivers::{drivers_determinant, enough_drivers, power_sums_needed};
pub use masks::{Masked, Masks, Stock, random_bits};
pub use validity::{Form, Rules, validate};
pub use zero::{is_zero, open_is_zero};
