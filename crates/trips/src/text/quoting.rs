//! Checking the quotes of a CSV file. Readers take any text for CSV, and a stray quote makes one cell of all that follows.

use std::io::{self, Read};

/// A quoted cell that is never closed, goes on after its closing quote, or has swallowed a row.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("line {0} has a stray quote. A quote within a cell must be doubled, and the whole cell put in quotes")]
pub struct StrayQuote(u64);

#[derive(Clone, Copy, PartialEq)]
enum State {
    Beginning,
    Bare,
    Quoted,
    /// Just after a quote that either ends the cell or is the first of two.
    Closing,
    Closed,
}

pub(crate) struct Quoting {
    separator: u8,
    state: State,
    line: u64,
    /// The separators in the header, and whether that has ended.
    header: (usize, bool),
    /// The line on which the last quoted cell began, and the separators in it.
    quoted: (u64, usize),
}

impl Quoting {
    pub fn new(separator: u8) -> Self {
        Self { separator, state: State::Beginning, line: 1, header: (0, false), quoted: (0, 0) }
    }

    pub fn take(&mut self, bytes: &[u8]) -> Result<(), StrayQuote> {
        bytes.iter().try_for_each(|&byte| self.step(byte))
    }

    pub fn end(&self) -> Result<(), StrayQuote> {
        if self.state == State::Quoted { Err(StrayQuote(self.quoted.0)) } else { Ok(()) }
    }

    fn step(&mut self, byte: u8) -> Result<(), StrayQuote> {
        use State::*;
        let is_separator = byte == self.separator;
        self.line += u64::from(byte == b'\n');
        self.state = match (self.state, byte) {
            (Quoted, b'"') => Closing,
            (Closing, b'"') => Quoted,
            (Quoted, _) => {
                self.quoted.1 += usize::from(is_separator);
                // Two stray quotes in one column look like a good cell, with a row's worth of separators in it.
                if self.header.1 && self.line > self.quoted.0 && self.quoted.1 >= self.header.0 {
                    return Err(StrayQuote(self.quoted.0));
                }
                Quoted
            }
            _ if is_separator => {
                self.header.0 += usize::from(!self.header.1);
                Beginning
            }
            (_, b'\n') => {
                self.header.1 = self.header.0 > 0;
                Beginning
            }
            (Beginning, b'"') => {
                self.quoted = (self.line, 0);
                Quoted
            }
            (Closing | Closed, b' ' | b'\r') => Closed,
            (Closing | Closed, _) => return Err(StrayQuote(self.quoted.0)),
            (Beginning | Bare, _) => Bare,
        };
        Ok(())
    }
}

/// Passes a file on, and fails at a stray quote.
pub(crate) struct Checked<R>(pub R, pub Quoting);

impl<R: Read> Read for Checked<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (length, is_first) = (self.0.read(buffer)?, self.1.line == 1 && self.1.state == State::Beginning);
        let bytes = &buffer[..length];
        let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).filter(|_| is_first).unwrap_or(bytes);
        let checked = if length == 0 { self.1.end() } else { self.1.take(bytes) };
        checked.map(|()| length).map_err(|why| io::Error::new(io::ErrorKind::InvalidData, why))
    }
}
