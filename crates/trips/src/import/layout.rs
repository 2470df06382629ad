//! The rows of a driver's table that are plainly no trips. They are set aside first, so that they decide nothing about the rest.

use std::collections::{HashMap, HashSet};

use super::table::Row;
use super::{Recipe, Table};
use crate::text::clock::{respelt, time_of_day};
use crate::text::header::FEWEST_COLUMNS;
use crate::text::words::{is_amount, looks, says};

const MONEY: [&str; 4] = ["base_pay_cents", "tip_cents", "bonus_cents", "total_cents"];
/// What a row of totals adds up, the pay first.
const SUMMED: [&str; 5] = ["base_pay_cents", "tip_cents", "bonus_cents", "distance_m", "duration_s"];

type Figures = [i128; SUMMED.len()];

/// Sets aside totals and unused rows by a first guess at the columns, and notes the rows that are short or under a caption.
/// The driver may yet correct the guess, so a row stays if any other cell could make it a trip.
pub fn sort_rows(table: &mut Table, recipe: &Recipe) {
    let mut above = Above { sums: vec![Figures::default()], by_pay: HashMap::new() };
    let (mut caption, gapped) = (None, gapped_rows(table));
    let (mut rows, called) = (std::mem::take(&mut table.rows), std::mem::take(&mut table.totals));
    let (timed, others): (Vec<_>, _) =
        called.into_iter().partition(|row| time_of_day(recipe.cell(table, row, recipe.timed())).is_some());
    table.totals = others;
    rows.extend(timed);
    rows.sort_by_key(|row| row.place.row);
    for mut row in rows {
        let figures =
            SUMMED.map(|field| recipe.fields.get(field).and_then(|it| it.sum(table, &row, field)).unwrap_or(0));
        let line = Line { table, recipe, row: &row };
        if line.is_unsplit() {
            table.rows.push(row);
        } else if let Some(text) = line.caption() {
            caption = Some(format!("it is under the line \"{}\"", super::remarks::beginning(&text)));
            table.remarks.push((row.place.row, text));
            table.blanks.push(row);
        } else if line.is_total(&above, figures) {
            table.totals.push(row);
        } else if line.is_blank() {
            table.blanks.push(row);
        } else {
            let sign = table.check_width(&row).err().filter(|_| gapped.contains(&row.place.row)).or(caption.clone());
            table.signs.extend(sign.map(|it| (row.place.row, it)));
            row.is_padded = true;
            table.rows.push(row);
            above.push(figures);
        }
    }
    table.totals.sort_by_key(|row| row.place.row);
}

/// The short rows that may lack a cell in the middle. Many writers leave off the empty cells at a row's end, but then they
/// do so in several rows, whose cells look like those above and below them.
fn gapped_rows(table: &Table) -> HashSet<usize> {
    let is_short = |row: &&Row| row.cells.width() < table.header.len();
    let (short, full): (Vec<_>, Vec<_>) = table.rows.iter().filter(|it| it.cells.width() > 1).partition(is_short);
    let shapes = |row: &Row| {
        let shape = |at: usize, cell: &str| {
            let is_stray_amount =
                looks(cell, "cents") && !table.header.get(at).is_none_or(|it| says(it, "money") || says(it, "total"));
            ([':', '/', '$'].map(|it| cell.contains(it)), is_stray_amount)
        };
        let figures = row.cells.filled().filter(|(_, it)| it.contains(|it: char| it.is_ascii_digit()));
        Vec::from_iter(figures.map(|(at, cell)| (at, shape(at, cell))))
    };
    let usual = HashSet::<_>::from_iter(full.iter().take_while(|_| !short.is_empty()).flat_map(|row| shapes(row)));
    let columns = HashSet::<_>::from_iter(usual.iter().map(|it| it.0));
    let keeps_empty_ends = full.iter().any(|row| row.cells.get(row.cells.width() - 1).is_empty());
    let is_habit = short.len() > 1 && !keeps_empty_ends;
    // A spreadsheet drops a last zero.
    let is_usual =
        |&(at, (signs, has_cents)): &_| [has_cents, true].iter().any(|&it| usual.contains(&(at, (signs, it))));
    let fits = |row: &Row| is_habit && shapes(row).iter().all(|it| is_usual(it) || !columns.contains(&it.0));
    let lone = table.rows.iter().filter(|it| it.cells.width() <= 1).filter(is_short);
    short.iter().copied().filter(|row| !fits(row)).chain(lone).map(|row| row.place.row).collect()
}

/// The running sums of the rows that were kept.
struct Above {
    /// Before each row, and after the last.
    sums: Vec<Figures>,
    /// The first and the last row that have so much pay before them.
    by_pay: HashMap<i128, [usize; 2]>,
}

impl Above {
    fn push(&mut self, figures: Figures) {
        let row = self.sums.len() - 1;
        let before = self.sums[row];
        self.by_pay.entry(before[0]).or_insert([row; 2])[1] = row;
        self.sums.push(std::array::from_fn(|at| before[at] + figures[at]));
    }

    /// Whether the last few, and at least so many, add up to each figure that is given. The pay of one row alone shows nothing.
    fn come_to(&self, figures: Figures, fewest: usize) -> bool {
        let end = self.sums.len() - 1;
        let given = || (0..SUMMED.len()).filter(|&at| figures[at] != 0);
        let firsts = self.by_pay.get(&(self.sums[end][0] - figures[0])).filter(|_| figures[0] != 0);
        firsts.into_iter().flatten().filter(|&first| end - first >= fewest).any(|&first| {
            let rows = (end - first) as i128;
            // Each was rounded by itself.
            let adds_up = |at: usize| (self.sums[end][at] - self.sums[first][at] - figures[at]).abs() <= rows;
            (rows > 1 || given().count() > 1) && given().all(adds_up)
        })
    }
}

struct Line<'a> {
    table: &'a Table,
    recipe: &'a Recipe,
    row: &'a Row,
}

impl Line<'_> {
    fn cell(&self, field: &str) -> &str {
        self.recipe.cell(self.table, self.row, field)
    }

    /// Whether some of these fields have columns, and none has a figure other than zero.
    fn lacks(&self, fields: &[&str]) -> bool {
        fields.iter().any(|it| self.recipe.column(it).is_some())
            && !fields.iter().any(|it| looks(self.cell(it), "something"))
    }

    /// A spreadsheet shows a time of zero as midnight, so that counts only beside a length.
    fn times(&self) -> usize {
        let length = self.cell("duration_s");
        let earliest = i64::from(!looks(length, "something") || time_of_day(length) == Some(0));
        self.row.cells.texts().filter(|it| time_of_day(it) >= Some(earliest)).count()
    }

    /// Whether nothing says when it began. A start may be midnight.
    fn is_undated(&self) -> bool {
        let is_time = |cell: &str| time_of_day(cell).is_some();
        let has_both = ["started_on", self.recipe.timed()].iter().all(|it| self.recipe.column(it).is_some());
        let lengths = usize::from(has_both && is_time(self.cell("duration_s")));
        self.row.cells.texts().filter(|it| is_time(it)).count() == lengths
    }

    /// The word alone settles nothing, since a store may have it in its name.
    fn is_called_total(&self) -> bool {
        let says_so = |cell: &str| looks(cell, "mentions_total");
        self.row.cells.texts().any(says_so)
            && (self.is_undated() || says_so(self.cell("started_at")) || says_so(self.cell("started_on")))
    }

    /// One with a start may be a trip to a store called Total, unless its distance or its length adds up with its money.
    fn is_total(&self, above: &Above, figures: Figures) -> bool {
        let [pay, tip, bonus, metres, seconds] = figures;
        let adds_up = || {
            metres != 0 && above.come_to([pay, tip, bonus, metres, 0], 1)
                || seconds != 0 && above.come_to([pay, tip, bonus, 0, seconds], 1)
        };
        // A second order may have no time, and pay what some others did. Only more than that makes a total of it.
        let is_sum = match (metres, seconds) {
            (0, 0) => self.cell("started_on").is_empty() && above.come_to(figures, 3),
            _ => above.come_to(figures, 2),
        };
        self.is_called_total()
            || is_sum && self.is_undated() && !self.names_anything()
            || adds_up() && self.row.cells.texts().any(|it| looks(it, "total"))
    }

    /// Whether it has words in a column that is not read, as an order has its store.
    fn names_anything(&self) -> bool {
        let read = || self.recipe.fields.values().flat_map(|it| it.columns()).filter_map(|it| self.table.find(it));
        let has_names = |at: usize| self.table.rows.last().is_some_and(|row| looks(row.cells.get(at), "worded"));
        self.row.cells.filled().any(|(at, cell)| looks(cell, "worded") && has_names(at) && read().all(|it| it != at))
    }

    fn is_blank(&self) -> bool {
        let has_no_amount =
            || !self.row.cells.filled().any(|(at, it)| at > 0 && looks(it, "something") && is_amount(it));
        let is_unpaid =
            if self.recipe.column("base_pay_cents").is_some() { self.lacks(&MONEY) } else { has_no_amount() };
        // A row of another width may have its figures in the wrong cells.
        let is_aligned = self.row.cells.width() == self.table.header.len();
        let has_only_start = || self.times() == 1 && has_no_amount() && self.lacks(&["ended_at", "duration_s"]);
        is_unpaid && (self.times() == 0 || is_aligned && has_only_start())
    }

    /// Whether it may be a trip whose cells are parted in some other way.
    fn is_unsplit(&self) -> bool {
        let only = self.row.cells.get(0);
        self.row.cells.width() == 1 && only.contains(':') && looks(only, "many_figures")
    }

    /// Its text, if that is all words, or if it is no trip and has words where a trip has figures.
    fn caption(&self) -> Option<String> {
        let filled = Vec::from_iter(self.row.cells.texts());
        let is_time = |cell: &&str| looks(&respelt(cell), "date") || time_of_day(cell).is_some();
        // An amount is far quicker to tell than a time, and nearly every row has one.
        let has_figures =
            filled.iter().rev().any(|it| it.starts_with('#') || is_amount(it)) || filled.iter().any(is_time);
        let has_words = || {
            let fields = SUMMED.iter().chain(&["started_on", "started_at", "ended_at"]);
            let worded = fields.map(|it| self.cell(it)).filter(|it| looks(it, "worded") && !is_time(it)).count();
            // Headings may have the hour at which a shift began.
            worded > 0 && self.times() == 0 || worded >= FEWEST_COLUMNS
        };
        let is_caption = !has_figures || self.is_blank() && has_words() && !self.is_called_total();
        is_caption.then(|| filled.join(" "))
    }
}
