//! Finding the headings of a CSV file, which may come under a title, and what parts them.

/// How many lines are searched.
const REACH: usize = 30;
/// A trip takes at least a start, a length and its pay.
pub(crate) const FEWEST_COLUMNS: usize = 3;

/// Where a table begins.
#[derive(Clone, Default)]
pub(crate) struct Header {
    /// How many bytes come before it.
    pub offset: usize,
    /// The rows that do, each as the words of its cells.
    pub above: Vec<String>,
    /// The same as they are written, with spaces for their quotes and for any separator within those.
    pub lines: Vec<String>,
    /// Those of them that have enough figures to be trips, counting from 1.
    pub strays: Vec<usize>,
    pub separator: u8,
}

/// The line with the most cells of plain words. Once figures have begun, as under a summary, it must have none itself,
/// and wider rows of figures must follow. Otherwise it is a remark below the table.
pub(crate) fn find(text: &[u8]) -> Header {
    let mut is_quoted = false;
    let unquoted = text.iter().map(|&byte| {
        is_quoted ^= byte == b'"';
        if byte == b'"' || is_quoted && b"|\t;,\n".contains(&byte) { b' ' } else { byte }
    });
    let (mut best, mut most_words) = (Header { separator: b',', ..Header::default() }, 0);
    let mut here = Header::default();
    let (mut has_begun, mut later) = (false, None);
    for line in Vec::from_iter(unquoted).split(|&byte| byte == b'\n').take(REACH) {
        let count = |separator: &u8| line.iter().filter(|&byte| byte == separator).count();
        here.separator = b"|\t;,".iter().copied().max_by_key(count).unwrap_or(b',');
        let cells = line.split(|&byte| byte == here.separator).filter(|cell| !cell.trim_ascii().is_empty());
        let (figures, words): (Vec<_>, Vec<_>) = cells.partition(|cell| cell.iter().any(u8::is_ascii_digit));
        has_begun |= figures.len() >= FEWEST_COLUMNS && most_words >= FEWEST_COLUMNS;
        if words.len() > most_words && !has_begun {
            (best, most_words) = (here.clone(), words.len());
        } else if figures.is_empty() && words.len() > later.as_ref().map_or(most_words, |(_, words)| *words) {
            later = Some((here.clone(), words.len()));
        } else if figures.len() >= FEWEST_COLUMNS && count(&here.separator) >= most_words {
            (best, most_words) = later.take().unwrap_or((best, most_words));
        }
        here.offset += line.len() + 1;
        let line = String::from_utf8_lossy(line);
        here.above.push(words_in(&line));
        here.lines.push(line.into());
        here.strays.extend((figures.len() >= FEWEST_COLUMNS).then_some(here.above.len()));
    }
    best
}

/// A line's words, whatever parts them.
pub(crate) fn words_in(line: &str) -> String {
    Vec::from_iter(line.split([' ', '|', '\t', ';', ',']).filter(|it| !it.is_empty())).join(" ")
}
