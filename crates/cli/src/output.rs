//! Standard output: JSON lines for scripts, or text for people, and never both.

use std::fmt::Display;
use std::io::Write;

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

/// A reader that has left, as `head` does, is no reason to panic.
fn print(line: impl Display) {
    _ = writeln!(std::io::stdout().lock(), "{line}");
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
    lines.iter().map(|line| line.trim_end().to_owned()).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn words_line_up_on_the_left_and_numbers_on_the_right() {
        let rows = [["oakland", "7"], ["nyc", "2150"]].map(|row| row.map(String::from).to_vec());
        assert_eq!(super::table(&["city", "pay"], &rows), ["city      pay", "oakland     7", "nyc      2150"]);
    }
}
