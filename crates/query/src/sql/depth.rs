//! A bound on the depth of the parser's trees, which printing, copying and binding all recurse through.
//!
//! The parser limits its own recursion, but builds chains in loops: of operators, casts, unions, `[]` after a type, and
//! more with each release. So no list of them is kept here. A tree is measured by the brackets of its derived `Debug`,
//! which reaches every node of every kind, and stops descending at its writer's first error.

use std::fmt::{self, Debug, Write};

use sqlparser::parser::ParserError;

use crate::budget::spend;

/// A call takes seven of these levels, and 48 calls may be nested.
const MAX_DEPTH: usize = 448;

pub(super) fn check(tree: &impl Debug) -> Result<(), ParserError> {
    write!(Gauge::default(), "{tree:?}").map_err(|_| ParserError::RecursionLimitExceeded)
}

#[derive(Default)]
struct Gauge {
    depth: usize,
    /// The sign that ends the text or character which is being written. Its brackets are the question's own.
    quote: Option<u8>,
    is_escaped: bool,
}

impl Write for Gauge {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        spend(1);
        for sign in text.bytes() {
            match (self.quote, sign) {
                _ if self.is_escaped => self.is_escaped = false,
                (Some(_), b'\\') => self.is_escaped = true,
                (Some(end), _) if sign == end => self.quote = None,
                (None, b'"' | b'\'') => self.quote = Some(sign),
                (None, b'(' | b'[' | b'{') => self.depth += 1,
                (None, b')' | b']' | b'}') => self.depth -= 1,
                _ => {}
            }
        }
        if self.depth <= MAX_DEPTH { Ok(()) } else { Err(fmt::Error) }
    }
}
