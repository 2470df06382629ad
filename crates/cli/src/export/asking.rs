//! What `ledgerline contribute` asks about a file, and the options that answer.

use std::collections::BTreeMap;

use ledgerline_query::Trip;
use ledgerline_trips::import::{
    Ambiguity, Change, Doubt, Export, ImportError, OddCell, Place, Proposal, Question, Skipped, dollars,
};
use serde_json::json;

use crate::Output;
use crate::output::plain;

const CLOCK: &str = "Give --set clock=pm, clock=am or clock=24-hour. If such times run past noon or midnight, give the \
                     first of twelve hours that hold them all, as in --set clock=from-10am.";
/// So many words of a column of statuses, or rows that would be left out, are spelt out.
pub const MOST_LISTED: usize = 20;
pub const METRES_A_MILE: f64 = 1609.344;

/// A word that can be pasted into a shell, whatever a file's headings have in them.
pub fn quoted(word: &str) -> String {
    format!("'{}'", plain(word).replace('\'', r"'\''"))
}

pub fn columns(header: &[String]) -> String {
    format!("Its columns are {}.", header.join(", "))
}

/// A trip, for its driver to compare with its row.
pub fn described(trip: &Trip) -> String {
    let (minutes, miles) = (f64::from(trip.duration_s) / 60.0, f64::from(trip.distance_m) / METRES_A_MILE);
    let amounts = [trip.base_pay_cents, trip.tip_cents, trip.bonus_cents].map(i128::from);
    let ([pay, tip, bonus], all) = (amounts.map(dollars), dollars(amounts.iter().sum()));
    format!(
        "{}, {} {} in {}, {minutes:.0} minutes, {miles:.1} miles, {pay} + {tip} tip + {bonus} bonus = {all}",
        trip.started_at.local().format("%a %b %-d %Y, %-I:%M %p"),
        trip.platform,
        trip.service.name(),
        trip.city,
    )
}

/// How to answer. All that is open is asked at once.
pub fn advice(export: &Export, why: &ImportError, output: Output) -> Vec<String> {
    let ask = |question: &Question| {
        let Question { column, field, sample, differs_in, contradicts } = question;
        output.record(&json!({"event": "question", "column": column, "field": field, "sample": sample}));
        if let Some(row) = differs_in {
            return format!(
                "{column} is {sample:.40} in row {row}, which is not the time from its start to its end. Correct the file, or \
                 give --map {} if that column is the whole trip, --add {} if it comes on top, or --ignore {}",
                quoted(&format!("duration_s={column}")),
                quoted(&format!("added_s={column}")),
                quoted(column)
            );
        }
        if *contradicts {
            let what = if *field == "city" { "city" } else { "date" };
            return format!(
                "{column} (such as {sample:.40}) does not agree with the {what} of its row. Correct the file or the options, or give \
                 --ignore {} if the {what} is right",
                quoted(column)
            );
        }
        if *field == "status" {
            return format!(
                "{column} (such as {sample:.40}) is not used. If it tells the trips that you completed from others, give \
                 --map {}, and otherwise --ignore {}",
                quoted(&format!("status={column}")),
                quoted(column)
            );
        }
        let option = if ["_cents", "_s", "_m"].iter().any(|it| field.ends_with(it)) { "add" } else { "map" };
        let answer = quoted(&format!("{field}={column}"));
        format!(
            "{column} (such as {sample:.40}) is not used. Give --ignore {} if it does not count or is counted already, \
             or say where it belongs, as in --{option} {answer}",
            quoted(column)
        )
    };
    match why {
        ImportError::Unused(questions) => questions.iter().map(ask).collect(),
        ImportError::Unmapped(_) | ImportError::MissingColumn(_) | ImportError::UnknownField(_) => {
            let options = "Give each by --map FIELD=COLUMN[:UNIT], --set FIELD=VALUE or --timezone ZONE.".to_owned();
            let lacks = |field| export.recipe.fields.get(field).is_none_or(|it| it.column.is_none());
            let is_lost = export.recipe.guessed && lacks("started_at") && lacks("ended_at");
            let header = Vec::from_iter(
                is_lost.then(|| format!("Row {} was taken for its headings.", export.table.rows_above + 1)),
            );
            let choices = export.ambiguities().iter().map(choice).collect();
            let columns = Vec::from_iter(export.recipe.guessed.then(|| columns(export.table.header())));
            [vec![options], choices, header, columns, export.questions().iter().map(ask).collect()].concat()
        }
        ImportError::Total { column, .. } => {
            vec![format!(
                "Correct the file or the options. If that column is not what a trip earned, give --ignore {}",
                quoted(column)
            )]
        }
        ImportError::MayBeIncluded { column, field, question } => vec![format!(
            "If the pay includes that column, give --map {} in place of --add. Otherwise give --set {question}=no",
            quoted(&format!("{field}={column}"))
        )],
        ImportError::MayBeShifts => vec!["If each row is one trip after all, give --set rows_are_trips=yes".into()],
        ImportError::Doubts(doubts) => ask_about_rows(doubts, output),
        ImportError::Proposals(proposals) => proposals.iter().flat_map(|it| propose(it, output)).collect(),
        ImportError::LeftOut(lost) => {
            output.record(&json!({"event": "question", "field": "leave_out", "rows": lost}));
            let rows = lost.iter().take(MOST_LISTED).map(ask_about_cell);
            let agree = format!("Correct them, or give --set leave_out={} to save the rest without them.", lost.len());
            rows.chain(open_statuses(export)).chain([agree]).collect()
        }
        _ => Vec::new(),
    }
}

/// The question, its rows before and after a yes, and the option that answers it.
fn propose(Proposal { key, question, rows }: &Proposal, output: Output) -> Vec<String> {
    output.record(&json!({"event": "question", "field": key, "question": question, "rows": rows}));
    let shown = |Change { row, before, after }: &Change| {
        [format!("Row {row}: {}", before.join(" | ")), format!("  becomes {}", described(&after.trip))]
    };
    let rest = Vec::from_iter(rows.iter().skip(MOST_LISTED).map(|it| it.row.to_string()));
    let rest = (!rest.is_empty()).then(|| format!("Likewise row {}. --json shows them all.", rest.join(",")));
    let answer = format!(
        "Give --set {key}=yes, --set {key}=no, or the rows for which it is yes, such as --set {key}={}",
        rows[0].row
    );
    let lines = rows.iter().take(MOST_LISTED).flat_map(shown).chain(rest);
    [(*question).to_owned()].into_iter().chain(lines).chain([answer]).collect()
}

/// The readings to choose from.
fn choice(ambiguity: &Ambiguity) -> String {
    match *ambiguity {
        Ambiguity::Clock(None) => CLOCK.into(),
        Ambiguity::Clock(Some(sample)) => format!("Is {sample:.40} AM or PM? {CLOCK}"),
        Ambiguity::Swapped(sample) => format!(
            "Your spreadsheet has stored a date as {sample} (after a year, the month comes first). If it took the days that you typed \
             for months, give --set dates_swapped=yes, and otherwise --set dates_swapped=no"
        ),
        Ambiguity::Night { ref rows, sample } => format!(
            "Row {} starts at {sample:.40}, next to an evening's trip of the same date. If such trips were after midnight, \
             on the day after their date, give --set next_day=yes, and otherwise --set next_day=no. Any that were \
             sent before keep their date until you withdraw them. A yes moves just these rows, so correct the dates in the \
             file if they are not the right ones: {}",
            rows[0],
            Vec::from_iter(rows.iter().map(usize::to_string)).join(",")
        ),
        Ambiguity::Services(ref apps) => {
            let option = |app| format!("--set {}", quoted(&format!("service:{app}=KIND")));
            format!(
                "What kind of work did you do on each app? Give {}, where KIND is ride, delivery, grocery or parcel. If one \
                 app had several kinds, add a column headed Service",
                Vec::from_iter(apps.iter().take(MOST_LISTED).map(option)).join(" ")
            )
        }
        Ambiguity::Unit { field, column, sample } => {
            let (question, units): (_, &[&str]) = match field.rsplit('_').next() {
                Some("at" | "on") => (
                    "Does the date begin with its month, its day or its year",
                    &["month-first", "day-first", "year-first"],
                ),
                Some("s") if sample.contains(':') => {
                    ("Is that hours and minutes, or minutes and seconds", &["h:mm", "m:ss"])
                }
                Some("s") => ("What is its unit", &["minutes", "seconds", "hours"]),
                Some("m") => ("What is its unit", &["miles", "km"]),
                Some("pct") => ("What is its unit", &["times", "percent"]),
                _ => ("What is its unit", &["dollars", "cents"]),
            };
            let options = Vec::from_iter(units.iter().map(|unit| quoted(&format!("{field}={column}:{unit}"))));
            format!("{column} has {sample:.40}. {question}? Give --map (or --add) {}", options.join(" or "))
        }
    }
}

fn ask_about_cell(Skipped { place: Place { file, row }, reason, cell }: &Skipped) -> String {
    let option = |it: &OddCell| {
        format!(". To say what it should be, give --cell {}", quoted(&format!("{row}:{}=TEXT", it.column)))
    };
    format!("Row {row} of {file}: {reason}{}", cell.as_ref().map(option).unwrap_or_default())
}

fn ask_about_rows(doubts: &[Doubt], output: Output) -> Vec<String> {
    output.record(&json!({"event": "question", "field": "real_trips", "rows": doubts}));
    let mut by_reason = BTreeMap::<_, Vec<_>>::new();
    doubts.iter().for_each(|it| by_reason.entry(&it.reason).or_default().push(it.row.to_string()));
    let answer = format!(
        "Correct the file, or say which of these rows are trips that you completed: --set real_trips=all, \
         --set real_trips=none, or a list such as --set real_trips={}. The others are left out.",
        doubts[0].row
    );
    by_reason.into_iter().map(|(reason, rows)| format!("Row {}: {reason}", rows.join(","))).chain([answer]).collect()
}

/// How to say what each status means, of those that are not known.
pub fn open_statuses(export: &Export) -> impl Iterator<Item = String> {
    let unknown = export.statuses().into_iter().filter(|(_, meaning)| meaning.is_none());
    unknown.take(MOST_LISTED).map(|(word, _)| match word {
        "" => "If an empty status means a trip that you completed, give --set status=completed, and otherwise --set status=not-completed".into(),
        _ => format!(
            "If {} means a trip that you completed, give --rename {}, and otherwise --rename {}",
            quoted(word),
            quoted(&format!("{word}=completed")),
            quoted(&format!("{word}=not-completed"))
        ),
    })
}
