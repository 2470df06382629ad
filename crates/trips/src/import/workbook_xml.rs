//! What a workbook says that calamine does not pass on.

use std::collections::HashMap;
use std::io::{BufReader, Cursor};

use quick_xml::Reader;
use quick_xml::events::Event;
use zip::ZipArchive;

use super::marks::Marks;

/// These shade every cell by its size, and so mark none.
const SCALES: [&str; 3] = ["colorScale", "dataBar", "iconSet"];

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
    let (mut row, mut ranges) = (0, String::new());
    let rows_of = |range: &str| {
        let number = |cell: &str| cell.trim_start_matches(|it: char| !it.is_ascii_digit()).parse().ok();
        let (first, last) = range.split_once(':').unwrap_or((range, range));
        number(first).unwrap_or(1)..=number(last).unwrap_or(usize::MAX)
    };
    let part = part_of(workbook, sheet)?;
    if let Some(comments) = comments_of(workbook, &part) {
        visit(workbook, &comments, &["comment"], |_, it| _ = marks.noted.insert(*rows_of(it.get("ref")).start()))?;
    }
    visit(workbook, &part, &["row", "conditionalFormatting", "cfRule"], |name, it| match name {
        "row" => {
            row = it.get("r").parse().unwrap_or(row + 1);
            marks.hidden.extend(it.is_set("hidden").then_some(row));
        }
        "conditionalFormatting" => ranges = it.get("sqref").into(),
        _ if SCALES.contains(&it.get("type")) => {}
        _ => marks.ruled.extend(std::mem::take(&mut ranges).split_whitespace().map(rows_of)),
    })
}
