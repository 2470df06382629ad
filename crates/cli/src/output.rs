//! Standard output: JSON lines for scripts, or text for people, and never both.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::OnceLock;

static UNWRITTEN: OnceLock<io::Error> = OnceLock::new();

/// Prints what suits the reader, and drops the rest.
#[derive(Clone, Copy, Debug)]
pub struct Output {
    /// Whether the reader is a script.
    pub json: bool,
}

impl Output {
    /// A line for scripts.
    pub fn record(self, record: &serde_json::Value) {
        if self.json {
            print(record);
        }
    }

    /// A line for people.
    pub fn say(self, text: impl Display) {
        if !self.json {
            print(text);
        }
    }

    /// A table for people. Columns of numbers are set to the right.
    pub fn table(self, titles: &[&str], rows: &[Vec<String>]) {
        table(titles, rows).iter().for_each(|line| self.say(line));
    }
}

/// A failure stops no work half way, and is reported by [`finish`].
pub(crate) fn print(line: impl Display) {
    note(writeln!(io::stdout().lock(), "{line}"));
}

fn note(written: io::Result<()>) {
    // A reader that has left, as `head` does, wants no more.
    if let Some(error) = written.err().filter(|error| error.kind() != io::ErrorKind::BrokenPipe) {
        _ = UNWRITTEN.set(error);
    }
}

/// Fails unless all that was printed has been written.
pub(crate) fn finish() -> anyhow::Result<()> {
    note(io::stdout().flush());
    UNWRITTEN
        .get()
        .map_or(Ok(()), |error| Err(anyhow::anyhow!("the work is done, but its output is cut short: {error}")))
}

/// An analyst's words must not drive the reader's terminal, or turn its text round. The end of a line stays visible, since
/// it ends a comment in SQL.
pub(crate) fn plain(text: &str) -> String {
    let is_unsafe = |it: char| it.is_control() || matches!(it, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    text.replace('\n', "↵").replace(is_unsafe, " ")
}

fn table(titles: &[&str], rows: &[Vec<String>]) -> Vec<String> {
    let mut lines = vec![String::new(); rows.len() + 1];
    for (column, title) in titles.iter().enumerate() {
        let cells: Vec<_> = [*title].into_iter().chain(rows.iter().map(|row| row[column].as_str())).collect();
        let width = cells.iter().map(|cell| cell.chars().count()).max().unwrap_or(0);
        let numeric = cells[1..].iter().all(|cell| cell.is_empty() || cell.parse::<f64>().is_ok());
        for (line, cell) in lines.iter_mut().zip(cells) {
            *line += &if numeric { format!("{cell:>width$}  ") } else { format!("{cell:width$}  ") };
        }
    }
    lines.iter().map(|line| plain(line.trim_end())).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn words_line_up_on_the_left_and_numbers_on_the_right() {
        let rows = [["oakland", "7"], ["nyc", "2150"]].map(|row| row.map(String::from).to_vec());
        assert_eq!(super::table(&["city", "pay"], &rows), ["city      pay", "oakland     7", "nyc      2150"]);
    }

    #[test]
    fn a_name_or_a_label_cannot_rewrite_the_screen() {
        assert_eq!(super::table(&["\x1b[1An"], &[vec!["a\nb\u{202e}c".into()]]), [" [1An", "a↵b c"]);
    }
}
