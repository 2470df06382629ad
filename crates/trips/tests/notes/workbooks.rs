//! Workbooks that are written here, part by part.

use std::io::{Cursor, Write};

use zip::ZipWriter;
use zip::write::SimpleFileOptions;

use super::*;

const RELATIONSHIPS: &str = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";

/// Three trips, with what their cells of tips hold. `foot` follows the cells, and `settings` the list of sheets.
fn workbook(tips: [&str; 3], foot: &str, settings: &str) -> Result<Imported, ImportError> {
    with_hidden_sheet(tips, foot, settings, "")
}

fn with_hidden_sheet(tips: [&str; 3], foot: &str, settings: &str, hidden: &str) -> Result<Imported, ImportError> {
    let texts =
        |line: &str| String::from_iter(line.split(',').map(|it| format!("<c t='inlineStr'><is><t>{it}</t></is></c>")));
    let trip = |(at, tip): (usize, &&str)| {
        format!("<row>{}{tip}</row>", texts(&format!("2024-06-13,1{}:30,25,4,{}", 3 + at, 8 + at * at)))
    };
    let rows = format!("<row>{}</row>", texts(&format!("{HEADINGS},Tip")))
        + &String::from_iter(tips.iter().enumerate().map(trip));
    let link = |id, kind, target| format!("<Relationship Id='{id}' Type='{RELATIONSHIPS}/{kind}' Target='{target}'/>");
    let links = |all: &[String]| format!("<Relationships>{}</Relationships>", all.concat());
    let sheets = "<sheet name='June' sheetId='1' r:id='a'/><sheet name='Lists' sheetId='2' state='hidden' r:id='b'/>";
    let sheet_links =
        [link("a", "worksheet", "worksheets/sheet1.xml"), link("b", "worksheet", "worksheets/sheet2.xml")];
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    for (name, text) in [
        ("_rels/.rels", links(&[link("a", "officeDocument", "xl/workbook.xml")])),
        (
            "xl/workbook.xml",
            format!("<workbook><sheets xmlns:r='{RELATIONSHIPS}'>{sheets}</sheets>{settings}</workbook>"),
        ),
        ("xl/_rels/workbook.xml.rels", links(&sheet_links)),
        ("xl/worksheets/sheet2.xml", format!("<worksheet><sheetData>{hidden}</sheetData></worksheet>")),
        ("xl/worksheets/sheet1.xml", format!("<worksheet><sheetData>{rows}</sheetData>{foot}</worksheet>")),
    ] {
        zip.start_file(name, SimpleFileOptions::default()).unwrap();
        zip.write_all(text.as_bytes()).unwrap();
    }
    let said =
        json!({"fields": {"city": {"value": "chicago"}, "platform": {"value": "uber"}, "service": {"value": "ride"}}});
    let opened = Opened::new(vec![("notes.xlsx".into(), zip.finish().unwrap().into_inner())], None)?;
    import(&opened.hear(&serde_json::from_value(said).unwrap())?, &schema())
}

#[test]
fn no_cell_of_an_array_that_was_never_worked_out_passes_for_zero() {
    let first = |value| format!("<c><f t='array' ref='F2:F4'>E2:E4/4</f>{value}</c>");
    let (zero, uncalculated) = ("<c><v>0</v></c>", "<calcPr fullCalcOnLoad='1'/>");
    let spoilt = |outcome: Result<Imported, _>| match outcome {
        Ok(imported) => Vec::from_iter(imported.skipped.iter().map(|it| it.place.row)),
        outcome => odd_cells(outcome).into_iter().map(|(row, _)| row).collect(),
    };
    assert_eq!(spoilt(workbook([&first("<v>0</v>"), zero, zero], "", uncalculated)), [2, 3, 4]);
    assert_eq!(spoilt(workbook([&first("<v>2</v>"), zero, zero], "", uncalculated)), [3, 4]);
    assert_eq!(spoilt(workbook([&first(""), "", ""], "", "")), [2, 3, 4]);
    assert_eq!(workbook([&first("<v>2</v>"), zero, zero], "", "").unwrap().trips.len(), 3);
}

#[test]
fn a_conditional_format_of_the_newer_form_puts_its_own_rows_in_doubt() {
    let ruled = |rule: &str| {
        let format =
            format!("<x14:conditionalFormatting>{rule}<xm:sqref>A2:F2 A3</xm:sqref></x14:conditionalFormatting>");
        let list = "<x14:dataValidation><xm:sqref>A4</xm:sqref></x14:dataValidation>";
        workbook(["<c><v>1</v></c>"; 3], &format!("<extLst><ext>{format}{list}</ext></extLst>"), "")
    };
    let struck =
        "<x14:cfRule type='expression'><xm:f>Other!A1</xm:f><x14:dxf><font><strike/></font></x14:dxf></x14:cfRule>";
    assert_eq!(doubts(ruled(struck)), [2, 3].map(|row| (row, "a conditional format may mark it".to_owned())));
    assert_eq!(ruled("<x14:cfRule type='dataBar'/>").unwrap().trips.len(), 3);
}

#[test]
fn only_the_sheet_that_is_read_must_keep_within_the_last_column() {
    let (tip, far) = ("<c><v>1</v></c>", "<c r='ZZ4'><v>1</v></c>");
    assert_eq!(with_hidden_sheet([tip; 3], "", "", &format!("<row r='4'>{far}</row>")).unwrap().trips.len(), 3);
    assert!(matches!(workbook([tip, tip, far], "", ""), Err(ImportError::LargeWorkbook)));
}
