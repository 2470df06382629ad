//! One sheet of an Excel workbook as CSV, which is then read as any other table is.
//!
//! A number keeps all its digits, and the signs and units that its format shows. A date is written with its year first.

use std::collections::BTreeMap;
use std::io::{self, Cursor, Read};
use std::sync::LazyLock;

use calamine::{
    Color, DataRef, Dimensions, FillPattern, FontStyle, FontWeight, Reader, SheetType, SheetVisible, Style,
    UnderlineStyle, Xlsx,
};
use chrono::{Days, NaiveDate, NaiveDateTime};
use regex::Regex;
use zip::ZipArchive;

use super::marks::{Mark, Marks};
use super::{ImportError, workbook_xml};
use crate::text::clock::{respelt, time_of_day};
use crate::text::header::FEWEST_COLUMNS;
use crate::text::pattern;
use crate::text::words::{CELLS, looks};

/// Of its sheets and their text, unpacked. A phone must be able to hold them.
pub const MOST_MEGABYTES: u64 = 32;
const MOST_ROWS: u32 = 99_999;
/// Up to column CZ.
const MOST_COLUMNS: u32 = 104;
const DAY_S: u64 = 86_400;
/// A time that is so few days from Excel's first has no date.
const DATELESS_DAYS: u64 = 60;
const UNCALCULATED: &str = "#FORMULA!";

static LITERALS: LazyLock<Regex> = LazyLock::new(|| pattern(&CELLS.formats.literals));
static REWRITES: LazyLock<Vec<(Regex, &str)>> =
    LazyLock::new(|| CELLS.formats.rewrites.iter().map(|(from, to)| (pattern(from), to.as_str())).collect());

type Workbook<'a> = Xlsx<Cursor<&'a [u8]>>;
/// Those that have anything in them, by row and column.
type Cells = BTreeMap<(u32, u32), String>;

/// Whether a file is one, or is named as one and is at least the start of a zip.
pub fn is_workbook(name: &str, bytes: &[u8]) -> bool {
    let has_part = || ZipArchive::new(Cursor::new(bytes)).is_ok_and(|mut it| it.by_name("xl/workbook.xml").is_ok());
    bytes.starts_with(b"PK\x03\x04") && (name.to_lowercase().ends_with(".xlsx") || has_part())
}

/// The sheet that is `wanted`, or else the only one that may have trips.
pub fn sheet_as_csv(bytes: &[u8], wanted: Option<&str>) -> Result<(String, Marks), ImportError> {
    if unpacked_size(bytes).map_err(damaged)? > MOST_MEGABYTES << 20 {
        return Err(ImportError::LargeWorkbook);
    }
    let mut workbook = Workbook::new(Cursor::new(bytes)).map_err(damaged)?;
    let (mut sheets, mut room) = (Vec::new(), (MOST_MEGABYTES << 20) as usize);
    let is_uncalculated = workbook_xml::is_uncalculated(bytes).ok_or(ImportError::Workbook)?;
    for (index, sheet) in workbook.sheets_metadata().to_vec().into_iter().enumerate() {
        if sheet.typ == SheetType::WorkSheet {
            let arrays = workbook_xml::arrays(bytes, index).ok_or(ImportError::Workbook)?;
            let (mut cells, marks, is_cut) = cells(&mut workbook, &sheet.name, is_uncalculated, &mut room)?;
            arrays.into_iter().try_for_each(|range| spoil_array(range, is_uncalculated, &mut cells, &mut room))?;
            let is_offered =
                if sheet.visible == SheetVisible::Visible { is_cut || !cells.is_empty() } else { has_figures(&cells) };
            sheets.extend(is_offered.then_some((sheet.name, index, cells, marks, is_cut)));
        }
    }
    let is_it = |name: &str| wanted.map_or(sheets.len() == 1, |it| it.to_lowercase() == name.to_lowercase());
    let (name, index, mut cells, mut marks, is_cut) = match sheets.iter().position(|(name, ..)| is_it(name)) {
        Some(at) => sheets.swap_remove(at),
        None if sheets.is_empty() => return Err(ImportError::EmptyWorkbook),
        None => return Err(ImportError::Sheets(sheets.into_iter().map(|(name, ..)| name).collect())),
    };
    if is_cut {
        return Err(ImportError::LargeWorkbook);
    }
    for range in workbook.merge_cells_by_sheet_name(&name).map_err(damaged)? {
        unmerge(range, &mut cells, &mut marks, &mut room)?;
    }
    workbook_xml::add_marks(bytes, index, &mut marks).ok_or(ImportError::Workbook)?;
    Ok((csv(&cells), marks))
}

/// Whether some row has enough to be a trip. A hidden sheet without any holds a template's lists.
fn has_figures(cells: &Cells) -> bool {
    let rows = Vec::from_iter(cells.iter().filter(|(_, text)| looks(text, "digit")).map(|(at, _)| at.0));
    rows.windows(FEWEST_COLUMNS).any(|it| it.first() == it.last())
}

/// Words and dates hold for each row that they are merged over. Any other figure may not, so its rows are marked.
fn unmerge(
    Dimensions { start, end }: Dimensions,
    cells: &mut Cells,
    marks: &mut Marks,
    room: &mut usize,
) -> Result<(), ImportError> {
    let last = end.0.min(cells.last_key_value().map_or(0, |(at, _)| at.0));
    let Some(text) = cells.get(&start).filter(|_| last > start.0).cloned() else { return Ok(()) };
    let is_figure = !looks(&respelt(&text), "date") && looks(&text, "digit");
    for row in start.0..=last {
        *room = room.checked_sub(text.len()).ok_or(ImportError::LargeWorkbook)?;
        if is_figure {
            marks.merged.insert(row as usize + 1);
        } else {
            cells.insert((row, start.1), text.clone());
        }
    }
    Ok(())
}

/// The rest of an array is as little worked out as a single formula would be, though only its first cell has one.
fn spoil_array(
    [first, last]: [(u32, u32); 2],
    is_uncalculated: bool,
    cells: &mut Cells,
    room: &mut usize,
) -> Result<(), ImportError> {
    if !is_uncalculated && cells.get(&first).is_none_or(|it| it != UNCALCULATED) {
        return Ok(());
    }
    for row in first.0..=last.0.min(cells.last_key_value().map_or(0, |(at, _)| at.0)) {
        for column in first.1..=last.1.min(MOST_COLUMNS - 1) {
            *room = room.checked_sub(UNCALCULATED.len()).ok_or(ImportError::LargeWorkbook)?;
            let cell = cells.entry((row, column)).or_default();
            if cell.is_empty() || looks(cell, "digit") && (!looks(cell, "something") || time_of_day(cell) == Some(0)) {
                *cell = UNCALCULATED.into();
            }
        }
    }
    Ok(())
}

fn damaged<E>(_: E) -> ImportError {
    ImportError::Workbook
}

/// It goes by what the parts hold and not by what they claim, checks their checksums, and stops a byte past the limit.
fn unpacked_size(bytes: &[u8]) -> io::Result<u64> {
    let mut archive = ZipArchive::new(Cursor::new(bytes))?;
    let parts = archive.file_names().flatten().filter(|name| !name.starts_with("xl/media/"));
    Vec::from_iter(parts.map(String::from)).iter().try_fold(0, |size, name| {
        let mut part = archive.by_name(name)?.take((MOST_MEGABYTES << 20) + 1 - size);
        Ok(size + io::copy(&mut part, &mut io::sink())?)
    })
}

/// Their text comes out of `room`, since many cells can share one long string. It also says whether any lie beyond the limits.
fn cells(
    workbook: &mut Workbook,
    sheet: &str,
    is_uncalculated: bool,
    room: &mut usize,
) -> Result<(Cells, Marks, bool), ImportError> {
    let (year, month, day) = if workbook.has_1904_epoch() { (1904, 1, 1) } else { (1899, 12, 30) };
    let epoch = NaiveDate::from_ymd_opt(year, month, day).unwrap_or_default();
    let (mut cells, mut marks) = (Cells::new(), Marks::default());
    let mut is_cut = false;
    let mut put = |(row, column): (u32, u32), text: String| {
        match text.trim() {
            "" => {}
            _ if row >= MOST_ROWS || column >= MOST_COLUMNS => is_cut = true,
            _ => {
                *room = room.checked_sub(text.len()).ok_or(ImportError::LargeWorkbook)?;
                cells.insert((row, column), text);
            }
        }
        Ok::<_, ImportError>(())
    };
    let mut reader = workbook.worksheet_cells_reader(sheet).map_err(damaged)?;
    while let Some((cell, style)) = reader.next_cell_with_style_id().map_err(damaged)? {
        let ((row, column), style) = (cell.get_position(), reader.styles().get(style));
        let mark = style.map(mark).filter(|it| *it != Mark::default() && row < MOST_ROWS && column < MOST_COLUMNS);
        marks.cells.extend(mark.map(|it| ((row as usize + 1, column as usize), it)));
        let format = style.and_then(|it| it.number_format.as_ref());
        put(cell.get_position(), text(cell.get_value(), format.map_or("General", |it| &it.format_code), epoch))?;
    }
    drop(reader);
    // A formula that no spreadsheet has worked out must not pass for an empty cell, nor for the zero that stands in for it.
    let mut reader = workbook.worksheet_cells_reader(sheet).map_err(damaged)?;
    while let Some(cell) = reader.next_cell_with_formula_metadata().map_err(damaged)? {
        let is_zero = matches!(cell.value, DataRef::Int(0) | DataRef::Float(0.0))
            || matches!(&cell.value, DataRef::String(it) if it == "0")
            || matches!(&cell.value, DataRef::DateTime(it) if it.as_f64() == 0.0);
        if cell.formula.is_some() && (cell.value == DataRef::Empty || is_uncalculated && is_zero) {
            put(cell.pos, UNCALCULATED.into())?;
        }
    }
    Ok((cells, marks, is_cut))
}

fn mark(Style { font, fill, borders, number_format, .. }: &Style) -> Mark {
    let unless =
        |plain, colour: Option<Color>| colour.map(|it| [it.red, it.green, it.blue]).filter(|it| *it != [plain; 3]);
    let is_patterned = fill.as_ref().is_some_and(|it| !matches!(it.pattern, FillPattern::None | FillPattern::Solid));
    let fill = fill.as_ref().filter(|it| it.pattern != FillPattern::None).and_then(|it| it.foreground_color);
    let is_crossed = borders.as_ref().is_some_and(|it| it.diagonal_down.is_visible() || it.diagonal_up.is_visible());
    let is_blanked = number_format.as_ref().is_some_and(|it| it.format_code.starts_with(';'));
    Mark {
        is_struck: is_crossed || font.as_ref().is_some_and(|it| it.strikethrough),
        colours: [unless(0, font.as_ref().and_then(|it| it.color)), unless(255, fill)],
        emphasis: font.as_ref().map_or([false; 3], |it| {
            [it.weight == FontWeight::Bold, it.style == FontStyle::Italic, it.underline != UnderlineStyle::None]
        }),
        is_patterned: is_patterned || is_blanked,
        is_rich: false,
    }
}

fn text(value: &DataRef, format: &str, epoch: NaiveDate) -> String {
    match value {
        DataRef::Empty => String::new(),
        DataRef::Int(value) => number(*value as f64, format),
        DataRef::Float(value) => number(*value, format),
        DataRef::DateTime(value) => moment(value.as_f64(), format, epoch).unwrap_or_else(|| "#NUM!".into()),
        DataRef::DateTimeIso(text) => {
            serial(text, epoch).and_then(|it| moment(it, format, epoch)).unwrap_or(text.clone())
        }
        DataRef::String(text) | DataRef::DurationIso(text) => text.clone(),
        DataRef::SharedString(text) => (*text).into(),
        DataRef::Bool(value) => value.to_string(),
        DataRef::Error(error) => error.to_string(),
    }
}

/// A date that is stored as text. A spreadsheet shows it as it stands, though it may end in Z.
fn serial(text: &str, epoch: NaiveDate) -> Option<f64> {
    let time =
        text.trim_end_matches('Z').parse().or_else(|_| text.parse::<NaiveDate>().map(NaiveDateTime::from)).ok()?;
    Some((time - NaiveDateTime::from(epoch)).as_seconds_f64() / DAY_S as f64)
}

/// A format in lower case, without the text that it shows as it is.
fn codes(format: &str) -> String {
    LITERALS.replace_all(&format.to_lowercase(), "").into_owned()
}

/// To the 15 digits that Excel keeps, so that a sum is not a hair under its half cent.
fn number(value: f64, format: &str) -> String {
    let scaled = if format.contains('%') && codes(format).contains('%') { 100.0 * value } else { value };
    let size = if scaled.abs() < 1e-6 { 0.0 } else { format!("{:.14e}", scaled.abs()).parse().unwrap_or(f64::NAN) };
    let shape = REWRITES.iter().fold(format.to_owned(), |shape, (from, to)| from.replace_all(&shape, *to).into_owned());
    let (before, after) = shape.trim().split_once('#').unwrap_or_default();
    format!("{}{before}{size}{after}", if value < 0.0 && size > 0.0 { "-" } else { "" })
}

/// It has AM or PM only if the driver sees that, and no padding: 5:30 is stored as the morning, whatever they meant.
/// Nor has it a date that they do not see, which may be the day on which they typed it. A length has its seconds.
fn moment(serial: f64, format: &str, epoch: NaiveDate) -> Option<String> {
    let whole = (0.0..2e6).contains(&serial).then(|| (serial * DAY_S as f64).round() as u64)?;
    let codes = codes(format);
    let (days, seconds) = if codes.contains('[') { (0, whole) } else { (whole / DAY_S, whole % DAY_S) };
    let (hour, minute, second) = (seconds / 3600, seconds / 60 % 60, seconds % 60);
    let rest = if codes.contains(['s', '[']) || second > 0 {
        format!("{minute:02}:{second:02}")
    } else {
        format!("{minute:02}")
    };
    let time = match codes.contains("/p") {
        true => format!("{}:{rest} {}", (hour + 11) % 12 + 1, if hour < 12 { "AM" } else { "PM" }),
        false => format!("{hour}:{rest}"),
    };
    if days < DATELESS_DAYS || codes.contains('h') && !codes.contains(['d', 'y']) {
        return Some(time);
    }
    let date = (epoch + Days::new(days)).to_string().replace('-', "/");
    Some(if seconds > 0 || codes.contains('h') { format!("{date} {time}") } else { date })
}

fn csv(cells: &Cells) -> String {
    let (height, width) = cells.keys().fold((0, 0), |(rows, columns), at| (rows.max(at.0 + 1), columns.max(at.1 + 1)));
    let quoted = |text: &String| format!("\"{}\"", text.replace('"', "\"\"").replace(|it| it < ' ', " "));
    let line = |row| match cells.range((row, 0)..(row + 1, 0)).next() {
        Some(_) => Vec::from_iter((0..width).map(|at| cells.get(&(row, at)).map(quoted).unwrap_or_default())).join(","),
        None => String::new(),
    };
    Vec::from_iter((0..height).map(line)).join("\n")
}
