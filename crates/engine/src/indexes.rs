//! An attribute's one-hot digits, as wires.

use ledgerline_query::{Attribute, Digit, Format, Index};

use crate::wire::Wire;

pub(crate) fn wires(digit: &Digit) -> Vec<Wire> {
    digit.iter().map(Wire::from).collect()
}

pub(crate) fn index_of(format: &Format, attribute: Attribute) -> &Index {
    format.column(attribute).index.as_ref().expect("categories and the calendar are always indexed")
}
