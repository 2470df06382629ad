//! The rows of a driver's table that are plainly no trips. They are set aside first, so that they decide nothing about the rest.

use std::collections::HashSet;

use super::clock::{respelt, time_of_day};
use super::table::Row;
use super::words::{is_amount, looks};
use super::{Recipe, Table};

const MONEY: [&str; 4] = ["base_pay_cents", "tip_cents", "bonus_cents", "total_cents"];

/// Sets aside totals and unused rows by a first guess at the columns, and notes the rows that are short or under a caption.
pub fn sort_rows(table: &mut Table, recipe: &Recipe) {
    let (mut so_far, mut earlier) = (0, HashSet::new());
    let mut caption = None;
    for mut row in std::mem::take(&mut table.rows) {
        let pay = recipe.fields.get("base_pay_cents").and_then(|it| it.sum(table, &row, "cents")).unwrap_or(0);
        let line = Line { table, recipe, row: &row };
        if line.is_unsplit() {
            table.rows.push(row);
        } else if let Some(text) = line.caption() {
            caption = Some(format!("it is under the line \"{text}\""));
            table.blanks.push(row.place.row);
        } else if line.is_called_total() || pay != 0 && earlier.contains(&(so_far - pay)) && line.is_undated() {
            table.totals.push(row);
        } else if line.is_blank() {
            table.blanks.push(row.place.row);
        } else {
            let is_short = row.cells.len() < table.header.len();
            let sign = table.check_width(&row).err().filter(|_| is_short).or(caption.clone());
            table.signs.extend(sign.map(|it| (row.place.row, it)));
            row.cells.resize(row.cells.len().max(table.header.len()), String::new());
            table.rows.push(row);
            earlier.insert(so_far);
            so_far += pay;
        }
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

    fn has_no_time(&self) -> bool {
        !self.row.cells.iter().any(|it| looks(it, "something") && time_of_day(it).is_some())
    }

    /// Whether nothing says when it began. A start may be midnight.
    fn is_undated(&self) -> bool {
        match self.recipe.column("started_on") {
            Some(_) if self.recipe.column("started_at").is_some() => time_of_day(self.cell("started_at")).is_none(),
            _ => self.row.cells.iter().all(|it| time_of_day(it).is_none()),
        }
    }

    /// The word alone settles nothing, since a store may have it in its name.
    fn is_called_total(&self) -> bool {
        let says_so = |cell: &str| looks(cell, "mentions_total");
        self.row.cells.iter().any(|it| says_so(it))
            && (self.is_undated() || says_so(self.cell("started_at")) || says_so(self.cell("started_on")))
    }

    fn is_blank(&self) -> bool {
        let is_unpaid = match self.recipe.column("base_pay_cents") {
            Some(_) => self.lacks(&MONEY),
            None => !self.row.cells.iter().skip(1).any(|it| looks(it, "something") && is_amount(it)),
        };
        // A row of another width may have its figures in the wrong cells.
        let is_aligned = self.row.cells.len() == self.table.header.len();
        is_unpaid && (self.has_no_time() || is_aligned && self.lacks(&["ended_at", "duration_s"]))
    }

    /// Whether it may be a trip whose cells are parted in some other way.
    fn is_unsplit(&self) -> bool {
        matches!(&self.row.cells[..], [only] if only.contains(':') && looks(only, "many_figures"))
    }

    /// Its text, if that is all words.
    fn caption(&self) -> Option<String> {
        let filled = Vec::from_iter(self.row.cells.iter().map(String::as_str).filter(|it| !it.is_empty()));
        let is_figure = |cell: &&str| {
            cell.starts_with('#') || is_amount(cell) || looks(&respelt(cell), "date") || time_of_day(cell).is_some()
        };
        (!filled.iter().any(is_figure)).then(|| filled.join(" "))
    }
}
