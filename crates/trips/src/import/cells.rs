//! The cells of one row. An empty one takes no memory, however wide its table is.

/// Columns count from 0.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Cells {
    /// All of them, one after another.
    text: Box<str>,
    /// The column of each that has anything in it, and where it ends in `text`.
    ends: Box<[(u32, u32)]>,
    /// How many were written, with the empty ones.
    width: usize,
}

impl Cells {
    /// The columns must come in order.
    pub fn new(width: usize, cells: impl IntoIterator<Item = (usize, impl AsRef<str>)>) -> Self {
        let (mut text, mut ends) = (String::new(), Vec::new());
        for (column, cell) in cells.into_iter().filter(|(_, cell)| !cell.as_ref().is_empty()) {
            text.push_str(cell.as_ref());
            ends.push((column as u32, text.len() as u32));
        }
        Self { text: text.as_str().into(), ends: ends.as_slice().into(), width }
    }

    pub fn width(&self) -> usize {
        self.width
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    pub fn get(&self, column: usize) -> &str {
        self.ends.binary_search_by_key(&column, |it| it.0 as usize).map_or("", |nth| self.nth(nth))
    }

    fn nth(&self, nth: usize) -> &str {
        let start = nth.checked_sub(1).map_or(0, |it| self.ends[it].1);
        &self.text[start as usize..self.ends[nth].1 as usize]
    }

    /// Those that have anything in them, each with its column.
    pub fn filled(&self) -> impl DoubleEndedIterator<Item = (usize, &str)> + Clone {
        self.ends.iter().enumerate().map(|(nth, it)| (it.0 as usize, self.nth(nth)))
    }

    pub fn texts(&self) -> impl DoubleEndedIterator<Item = &str> + Clone {
        self.filled().map(|(_, text)| text)
    }

    /// As one line.
    pub fn joined(&self) -> String {
        Vec::from_iter(self.texts()).join(" ")
    }

    pub fn set(&mut self, column: usize, text: &str) {
        let before = self.filled().filter(|it| it.0 < column);
        let after = self.filled().filter(|it| it.0 > column);
        *self = Self::new(self.width.max(column + 1), before.chain([(column, text)]).chain(after));
    }

    /// Puts a cell in, and moves those from its column on to the right. An empty one leaves a short row as it is.
    pub fn insert(&mut self, column: usize, text: &str) {
        if self.width >= column {
            self.ends.iter_mut().filter(|it| it.0 as usize >= column).for_each(|it| it.0 += 1);
            self.width += 1;
        }
        if !text.is_empty() {
            self.set(column, text);
        }
    }
}
