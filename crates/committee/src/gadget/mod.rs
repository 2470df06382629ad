//! What jobs are built from. Each works on whole vectors, in a number of steps that hardly depends on their length.

mod digits;
mod drivers;
mod layered;
mod layout;
mod masks;
mod one_hot;
mod subtraction;
mod validity;
mod zero;

pub use self::zero::{Blinded, digit_matches, is_zero, open_is_zero};
pub use digits::{WIDEST_SPLIT, carry, is_negative, less_than, limbs, masks_for_signs, split};
pub use drivers::{Determinant, enough_drivers, power_sums_needed};
pub use layered::{Factors, Layered, side_by_side};
pub use layout::{capacity, masks_for};
pub use masks::{DIGITS, Masked, Masks, Stock};
pub use one_hot::{OneHot, random_digits};
pub use subtraction::{Place, Subtraction};
pub use validity::{Form, Rules, validate, validate_beside};
