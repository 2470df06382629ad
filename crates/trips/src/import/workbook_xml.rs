//! What a workbook says that calamine does not pass on.

use std::collections::{BTreeSet, HashMap};
use std::io::{BufReader, Cursor};

use quick_xml::Reader;
use quick_xml::events::Event;
use zip::ZipArchive;

use super::marks::{Mark, Marks};

/// These shade every cell by its size, and so mark none.
const SCALES: [&str; 3] = ["colorScale", "dataBar", "iconSet"];

/// No text can be read in a row of fewer points.
const LEAST_HEIGHT: f64 = 6.0;

/// The name by which the text between elements is visited, and of its one attribute.
const TEXT: &str = "#text";

/// An element's attributes, without their prefixes.
struct Attributes(HashMap<String, String>);

impl Attributes {
    fn get(&self, name: &str) -> &str {
        self.0.get(name).map_or("", String::as_str)
    }

    fn is_set(&self, name: &str) -> bool {
        matches!(self.get(name), "1" | "true")
    }
}

/// Visits the elements of one part that have these names, unless it is damaged.
fn visit(workbook: &[u8], part: &str, names: &[&str], mut see: impl FnMut(&str, Attributes)) -> Option<()> {
    let mut archive = ZipArchive::new(Cursor::new(workbook)).ok()?;
    let mut reader = Reader::from_reader(BufReader::new(archive.by_name(part).ok()?));
    let mut buffer = Vec::new();
    loop {
        buffer.clear();
        match reader.read_event_into(&mut buffer).ok()? {
            Event::Start(tag) | Event::Empty(tag) if names.contains(&tag.local_name().as_ref()) => {
                let all = tag.attributes().flatten().map(|it| (it.key.local_name().as_ref().into(), it.value.into()));
                see(tag.local_name().as_ref(), Attributes(all.collect()));
            }
            Event::Text(text) if names.contains(&TEXT) => {
                see(TEXT, Attributes([(TEXT.into(), text.to_string())].into()))
            }
            Event::Eof => return Some(()),
            _ => {}
        }
    }
}

/// Whether the program that wrote it left its formulas for a spreadsheet to work out.
pub fn is_uncalculated(workbook: &[u8]) -> Option<bool> {
    let mut is_so = false;
    visit(workbook, "xl/workbook.xml", &["calcPr"], |_, it| is_so = it.is_set("fullCalcOnLoad"))?;
    Some(is_so)
}

fn part_of(workbook: &[u8], sheet: usize) -> Option<String> {
    let (mut sheets, mut links) = (Vec::new(), Vec::new());
    visit(workbook, "xl/workbook.xml", &["sheet"], |_, it| sheets.push(it))?;
    visit(workbook, "xl/_rels/workbook.xml.rels", &["Relationship"], |_, it| links.push(it))?;
    let id = sheets.get(sheet)?.get("id");
    let target = links.iter().find(|it| it.get("Id") == id)?.get("Target");
    Some(path_of(target))
}

/// The part that the workbook or a sheet links to.
fn path_of(target: &str) -> String {
    target.strip_prefix('/').map_or_else(|| format!("xl/{}", target.trim_start_matches("../")), String::from)
}

fn comments_of(workbook: &[u8], sheet: &str) -> Option<String> {
    let ((folder, name), mut found) = (sheet.rsplit_once('/')?, None);
    visit(workbook, &format!("{folder}/_rels/{name}.rels"), &["Relationship"], |_, it| {
        if it.get("Type").ends_with("/comments") {
            found = Some(path_of(it.get("Target")));
        }
    })?;
    found
}

/// Adds the hidden rows, the comments and the conditional formats of the sheet at an index.
pub fn add_marks(workbook: &[u8], sheet: usize, marks: &mut Marks) -> Option<()> {
    let (mut row, mut ranges, mut usual_height) = (0, String::new(), LEAST_HEIGHT);
    let rows_of = |range: &str| {
        let number = |cell: &str| cell.trim_start_matches(|it: char| !it.is_ascii_digit()).parse().ok();
        let (first, last) = range.split_once(':').unwrap_or((range, range));
        number(first).unwrap_or(1)..=number(last).unwrap_or(usize::MAX)
    };
    let part = part_of(workbook, sheet)?;
    if let Some(comments) = comments_of(workbook, &part) {
        visit(workbook, &comments, &["comment"], |_, it| _ = marks.noted.insert(*rows_of(it.get("ref")).start()))?;
    }
    add_cell_marks(workbook, &part, marks)?;
    // The newer form gives a rule's ranges after it, as the text of an element.
    let (mut has_rule, mut is_in_ranges) = (false, false);
    let names =
        ["sheetFormatPr", "row", "conditionalFormatting", "dataValidation", "sparkline", "cfRule", "sqref", TEXT];
    visit(workbook, &part, &names, |name, it| {
        match name {
            "sheetFormatPr" => usual_height = it.get("defaultRowHeight").parse().unwrap_or(usual_height),
            "row" => {
                row = it.get("r").parse().unwrap_or(row + 1);
                let is_flat = it.get("ht").parse().unwrap_or(usual_height) < LEAST_HEIGHT;
                marks.hidden.extend((it.is_set("hidden") || is_flat).then_some(row));
            }
            "cfRule" => has_rule |= !SCALES.contains(&it.get("type")),
            "sqref" => is_in_ranges = true,
            TEXT if std::mem::take(&mut is_in_ranges) => ranges = it.get(TEXT).into(),
            TEXT => {}
            _ => (ranges, has_rule) = (it.get("sqref").into(), false),
        }
        if has_rule {
            marks.ruled.extend(std::mem::take(&mut ranges).split_whitespace().map(rows_of));
        }
    })
}

/// The first and the last cell of each formula that fills several, by row and column from 0. Only the first has the formula.
pub fn arrays(workbook: &[u8], sheet: usize) -> Option<Vec<[(u32, u32); 2]>> {
    let place = |cell: &str| {
        let row: u32 = cell.trim_start_matches(|it: char| !it.is_ascii_digit()).parse().ok()?;
        Some((row.checked_sub(1)?, column_of(cell.trim_start_matches('$'))? as u32))
    };
    let mut found = Vec::new();
    visit(workbook, &part_of(workbook, sheet)?, &["f"], |_, it| {
        let range = it.get("ref").split_once(':').filter(|_| matches!(it.get("t"), "array" | "dataTable"));
        found.extend(range.and_then(|(first, last)| Some([place(first)?, place(last)?])));
    })?;
    Some(found)
}

/// From 0, if a cell's name has one.
fn column_of(cell: &str) -> Option<usize> {
    let letters = cell.bytes().take(3).take_while(u8::is_ascii_uppercase);
    letters.fold(0, |number, letter| 26 * number + usize::from(letter - b'@')).checked_sub(1)
}

/// Takes note of one element of a text whose parts have fonts of their own.
fn note_run(mark: &mut Mark, name: &str, attributes: &Attributes) {
    mark.is_rich = true;
    mark.is_struck |= name == "strike" && !matches!(attributes.get("val"), "0" | "false");
}

/// The mark of each shared string. A workbook may have none.
fn string_marks(workbook: &[u8]) -> Vec<Mark> {
    let mut all = Vec::new();
    visit(workbook, "xl/sharedStrings.xml", &["si", "r", "strike"], |name, it| match all.last_mut() {
        Some(mark) if name != "si" => note_run(mark, name, &it),
        _ => all.push(Mark::default()),
    });
    all
}

/// Whether each style has a gradient for its fill.
fn gradients(workbook: &[u8]) -> Vec<bool> {
    let (mut fills, mut graded, mut styles) = (0, BTreeSet::new(), Vec::new());
    visit(workbook, "xl/styles.xml", &["fill", "gradientFill", "cellXfs", "xf"], |name, it| match name {
        "fill" => fills += 1,
        "gradientFill" => _ = graded.insert(fills - 1),
        "cellXfs" => styles.clear(),
        _ => styles.push(it.get("fillId").parse().is_ok_and(|fill: i64| graded.contains(&fill))),
    });
    styles
}

/// Adds gradients, and the fonts within cells.
fn add_cell_marks(workbook: &[u8], part: &str, marks: &mut Marks) -> Option<()> {
    let (strings, gradients) = (string_marks(workbook), gradients(workbook));
    let (mut place, mut is_shared) = ((0, usize::MAX), false);
    visit(workbook, part, &["row", "c", "r", "strike", "extLst", TEXT], |name, it| match name {
        // What follows is no cell's.
        "extLst" => (place, is_shared) = ((place.0, usize::MAX), false),
        "r" | "strike" if place.1 == usize::MAX => {}
        "row" => place = (it.get("r").parse().unwrap_or(place.0 + 1), usize::MAX),
        "c" => {
            place.1 = column_of(it.get("r")).unwrap_or(place.1.wrapping_add(1));
            is_shared = it.get("t") == "s";
            if it.get("s").parse().is_ok_and(|style: usize| gradients.get(style) == Some(&true)) {
                marks.cells.entry(place).or_default().is_patterned = true;
            }
        }
        TEXT => {
            let string = it.get(TEXT).parse().ok().filter(|_| is_shared).and_then(|at: usize| strings.get(at));
            if let Some(string) = string.filter(|it| it.is_rich) {
                let mark = marks.cells.entry(place).or_default();
                mark.is_rich = true;
                mark.is_struck |= string.is_struck;
            }
        }
        _ => note_run(marks.cells.entry(place).or_default(), name, &it),
    })
}
