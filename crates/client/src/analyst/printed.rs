//! An answer in words, as the command and Python print it. The pages translate theirs: `web/src/ui/answer.tsx`.

use std::collections::HashSet;

use ledgerline_query::{Answer, Fit, Frame, Rows, Value};

use super::Caveats;

const MOST_LISTED: usize = 12;
const MISDATED: &str = "Do not rely on this answer. Wrong clocks or an earlier release may have misdated some trips, so \
                        saved_at may have chosen the wrong ones. Ask again, with other bounds if this comes back.";

/// A table's titles and its rows, with the N of each figure that has one. What is withheld says so.
pub fn printed_table(table: &Rows) -> (Vec<String>, Vec<Vec<String>>) {
    let mut rows = Vec::from_iter(table.rows.iter().map(|row| printed_row(row, &[])));
    for &[row, column] in &table.withheld_values {
        rows[row][column] = as_withheld(&table.rows[row][column]);
    }
    let sizes = |column: usize| Vec::from_iter(table.n.iter().flatten().map(|row| row[column]));
    let mut figures =
        Vec::from_iter((0..table.columns.len()).filter(|at| table.n.is_some() && !table.key_columns.contains(at)));
    let is_shared = figures.iter().all(|&at| sizes(at) == sizes(figures[0]));
    figures.truncate(if is_shared { 1 } else { usize::MAX });
    let mut titles = table.columns.clone();
    for at in figures {
        titles.push(if is_shared { "N".into() } else { format!("N of {}", table.columns[at]) });
        for (row, size) in rows.iter_mut().zip(sizes(at)) {
            row.push(size.map_or("withheld".into(), |it| it.to_string()));
        }
    }
    (titles, rows)
}

/// A row in which the values of some columns are `withheld`.
pub fn printed_row(row: &[Value], withheld: &[usize]) -> Vec<String> {
    let cell = |(at, value): (usize, &Value)| if withheld.contains(&at) { as_withheld(value) } else { value.printed() };
    row.iter().enumerate().map(cell).collect()
}

fn as_withheld(value: &Value) -> String {
    value.printed().replace("NULL", "withheld")
}

impl Caveats {
    /// The sentences that go under a table or a fit. In a study, `held_out` is the study's.
    pub fn notes(&self, answer: &Answer, held_out: Option<&str>) -> Vec<String> {
        let mut notes = Vec::new();
        if self.interim {
            notes.push(format!("This is an interim answer: it has no trip saved after version {}.", self.version));
        }
        if self.may_be_misdated {
            notes.push(MISDATED.into());
        }
        match answer {
            Answer::Rows(table) => notes.extend(self.on_withholding(table)),
            Answer::Fit(fit) => notes.extend(on_cells_left_out(fit)),
            Answer::Study(_) => {}
        }
        notes.extend(self.again.iter().map(|study| format!("It revises study {study}, on the very same trips.")));
        notes.extend(self.frame.iter().flat_map(Frame::description));
        notes.extend(held_out.map(|held_out| {
            format!("Every figure is exact for fifteen sixteenths of the trips: all but those where {held_out}.")
        }));
        let drivers = HashSet::<_>::from_iter(self.excluded.iter().filter_map(|it| it["pseudonym"].as_str())).len();
        if drivers > 0 {
            notes.push(format!("Drivers with uploads that are excluded: {drivers}."));
        }
        if self.excluded.iter().any(|it| it["reason"] == "decree") {
            notes.push("A decree may have dropped some partitions' contributions.".into());
        }
        if self.excluded.iter().any(|it| it["reason"] == "lost") {
            notes.push("Batches that were lost are excluded.".into());
        }
        notes
    }

    fn on_withholding(&self, table: &Rows) -> Vec<String> {
        let drivers = if self.counts_only_new { "new drivers" } else { "drivers" };
        let (small, thin) = (Vec::from_iter(&table.withheld_small), table.withheld_thin());
        let mut notes = Vec::from_iter(listed(&thin).map(|names| match names.as_str() {
            "" => format!("The answer is withheld: too few {drivers} have such trips."),
            _ => format!("Withheld, for too few {drivers}: {names}."),
        }));
        notes.extend(listed(&small).map(|names| match names.as_str() {
            "" => "The answer is withheld: a small city is shown only in weekly editions.".into(),
            _ => format!("Withheld, since a small city is shown only in weekly editions: {names}."),
        }));
        notes.extend(listed(&Vec::from_iter(&table.withheld_beyond)).map(|names| {
            let names = if names.is_empty() { "the whole answer" } else { &names };
            format!(
                "Withheld, since a quantile is too high or low for the summary, and the archive too large to scan: {names}."
            )
        }));
        let unranked = listed(&Vec::from_iter(&table.withheld_unranked));
        notes
            .extend(unranked.map(|names| {
                format!("These rows may belong in the answer, but what ranks them is withheld: {names}.")
            }));
        if table.withheld_partly_small {
            notes.push("Trips in small cities made no driver count here.".into());
        }
        if table.audited && !(thin.is_empty() && table.withheld_values.is_empty()) {
            notes.push(format!(
                "A reviewed figure is also withheld if too few {drivers} are on one side of its conditions, or set it apart \
                 from another figure. Fewer conditions, or one WHERE for all the figures, may show more."
            ));
        }
        notes
    }
}

/// The sentences that say which trips a fit rests on, and which terms it has dropped.
pub fn printed_basis(fit: &Fit) -> Vec<String> {
    let aliased = (!fit.aliased.is_empty())
        .then(|| format!("Dropped, as combinations of earlier terms: {}.", fit.aliased.join(", ")));
    let heading = (!fit.cells.is_empty()).then(|| "It leaves out any thin cells, and rests on the trips where:".into());
    aliased.into_iter().chain(heading).chain(fit.cells.iter().map(|cell| format!("  {cell}"))).collect()
}

/// Those that say what its terms are measured against.
pub fn on_cells_left_out(fit: &Fit) -> impl Iterator<Item = String> {
    let references = Vec::from_iter(fit.references.iter().map(|(factor, level)| format!("{level} for {factor}")));
    let references = (!references.is_empty()).then(|| format!("The reference levels are {}.", references.join("; ")));
    let absent = first_few(fit.absent.iter().cloned());
    references.into_iter().chain(absent.map(|terms| format!("These terms have no trips in its cells: {terms}.")))
}

/// The first few of some cells by their keys, if there are any.
fn listed(cells: &[&Vec<Value>]) -> Option<String> {
    first_few(cells.iter().map(|keys| printed_row(keys, &[]).join("/")))
}

fn first_few(all: impl ExactSizeIterator<Item = String>) -> Option<String> {
    let (count, names) = (all.len(), Vec::from_iter(all.take(MOST_LISTED)).join(", "));
    match count {
        0 => None,
        1..=MOST_LISTED => Some(names),
        _ => Some(format!("{names} and {} more", count - MOST_LISTED)),
    }
}
