//! Making out the text of any table: where its headings are, what its words suggest, and what time a cell gives.

pub mod clock;
pub mod header;
mod memo;
pub mod quoting;
mod tzdb;
pub mod words;

use regex::Regex;
use serde::de::DeserializeOwned;

/// How a gzip file begins.
pub const GZIP: &[u8] = b"\x1f\x8b";

pub fn embedded<T: DeserializeOwned>(json: &str) -> T {
    serde_json::from_str(json).expect("the tests read each file of recipes/")
}

/// Digits, letters and spaces are ASCII's. The page's importer would be far larger with Unicode's tables.
pub fn pattern(text: &str) -> Regex {
    let classes = [
        (r"\d", "[0-9]"),
        (r"\D", "[^0-9]"),
        (r"\w", "[[:word:]]"),
        (r"\W", "[[:^word:]]"),
        (r"\s", "[[:space:]]"),
        (r"\S", "[[:^space:]]"),
        (r"\b", r"(?-u:\b)"),
    ];
    let spelt = |part: &str| classes.iter().fold(part.to_owned(), |text, (class, ascii)| text.replace(class, ascii));
    Regex::new(&Vec::from_iter(text.split(r"\\").map(spelt)).join(r"\\")).expect("the tests compile each")
}
