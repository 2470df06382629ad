//! Exports from apps. The web page's tests read the same files, and expect the same.

use std::collections::BTreeMap;
use std::io::{Cursor, Write};
use std::path::{Path, PathBuf};

use ledgerline_query::Schema;
use ledgerline_trips::Reader;
use ledgerline_trips::import::{File, ImportError, Imported, Opened, Said, import};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use zip::ZipWriter;
use zip::write::SimpleFileOptions;

fn path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/exports").join(name)
}

fn decode<T: DeserializeOwned + Default>(value: &Value) -> T {
    Option::deserialize(value).unwrap().unwrap_or_default()
}

fn expected() -> (Schema, Vec<Value>) {
    let expected: Value = serde_json::from_slice(&std::fs::read(path("expected.json")).unwrap()).unwrap();
    (Schema::new(decode(&expected["cities"]), decode(&expected["platforms"])).unwrap(), decode(&expected["cases"]))
}

/// The cases of `tables.json`, each of which gives only how it differs from the usual answers and the usual trip.
fn tables() -> Vec<Value> {
    let tables: Value = serde_json::from_slice(&std::fs::read(path("tables.json")).unwrap()).unwrap();
    let over = |usual: &Value, own: &Value| {
        Value::from_iter([usual, own].into_iter().flat_map(decode::<BTreeMap<String, Value>>))
    };
    let spelt_out = |mut case: Value| {
        let file = case["files"][0].as_str().and_then(|it| it.rsplit('/').next()).unwrap_or("table.csv").to_owned();
        let skipped = decode::<Vec<(usize, String)>>(&case["skipped"]).into_iter();
        case["skipped"] = skipped.map(|(row, reason)| json!({"file": file, "row": row, "reason": reason})).collect();
        case["fields"] = over(&tables["fields"], &case["fields"]);
        case["trips"].as_array_mut().into_iter().flatten().for_each(|trip| *trip = over(&tables["trip"], trip));
        case
    };
    decode::<Vec<Value>>(&tables["cases"]).into_iter().map(spelt_out).collect()
}

fn zipped(files: Vec<File>) -> Vec<File> {
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    for (name, bytes) in files {
        zip.start_file(name, SimpleFileOptions::default()).unwrap();
        zip.write_all(&bytes).unwrap();
    }
    vec![("export.zip".into(), zip.finish().unwrap().into_inner())]
}

/// Reads a case's files, with what its driver says of them.
fn read(case: &Value, schema: &Schema) -> Result<Imported, ImportError> {
    let names: Vec<String> = decode(&case["files"]);
    let mut files: Vec<File> = names.iter().map(|name| (name.clone(), std::fs::read(path(name)).unwrap())).collect();
    files.extend(
        decode::<Option<Vec<String>>>(&case["lines"]).map(|lines| ("table.csv".into(), lines.join("\n").into())),
    );
    let files = if case["zipped"] == true { zipped(files) } else { files };
    let (renames, ignored, fields) = (decode(&case["renames"]), decode(&case["ignored"]), decode(&case["fields"]));
    let said = Said { renames, ignored, fields, ..Said::default() };
    let export = Opened::new(files, case["sheet"].as_str())?.hear(&said)?;
    assert!(case["name"].is_null() || case["name"] == export.recipe.name);
    import(&export, schema)
}

/// What became of a case, under the names by which cases say what should.
fn outcome(case: &Value, schema: &Schema) -> Vec<(&'static str, Value)> {
    match read(case, schema) {
        Ok(mut imported) => {
            imported.skipped.iter_mut().for_each(|it| it.cell = None);
            ["trips", "skipped", "payments"].map(|part| (part, json!(imported)[part].take())).into()
        }
        Err(ImportError::Unmapped(unsaid)) => vec![("lacks", json!([case["lacks"][0], unsaid.join(", ")]))],
        Err(ImportError::Unused(asked)) => {
            vec![("asks", asked.iter().map(|it| json!([it.column, it.field])).collect())]
        }
        Err(ImportError::Doubts(doubts)) => {
            vec![("doubts", doubts.iter().map(|it| json!([it.row, it.reason])).collect())]
        }
        Err(ImportError::Proposals(open)) => {
            vec![("proposes", open.iter().map(|it| json!([it.key, it.rows.len()])).collect())]
        }
        Err(ImportError::LeftOut(lost)) => vec![("lost", lost.iter().map(|it| it.place.row).collect())],
        Err(why) => vec![("refused", why.to_string().into())],
    }
}

#[test]
fn each_export_gives_its_trips_and_the_reason_for_every_other_row_or_is_refused_whole() {
    let (schema, cases) = expected();
    let mut wrong = Vec::new();
    for case in cases.into_iter().chain(tables()) {
        for (part, found) in outcome(&case, &schema).into_iter().filter(|(part, found)| case[part] != *found) {
            wrong.push(format!("{}: {part} is {found}, not {}", case["about"], case[part]));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn a_zip_that_is_cut_short_or_unpacks_to_too_much_is_refused() {
    let mut files = zipped(vec![("trips.csv".into(), vec![b' '; 101 << 20])]);
    assert!(matches!(Opened::new(files.clone(), None), Err(ImportError::TooLarge)));
    files[0].1.truncate(1000);
    assert!(matches!(Opened::new(files, None), Err(ImportError::Zip)));
}

#[test]
fn a_workbook_that_unpacks_to_too_much_is_refused_whatever_it_is_called() {
    let files = zipped(vec![("xl/workbook.xml".into(), vec![b' '; 33 << 20])]);
    assert!(matches!(Opened::new(files, None), Err(ImportError::LargeWorkbook)));
}

#[test]
fn the_canonical_recipe_reads_a_good_row_as_the_strict_reader_does() {
    let (schema, file) = (expected().0, tempfile::NamedTempFile::new().unwrap());
    let text = std::fs::read_to_string(path("canonical.csv")).unwrap().lines().take(3).collect::<Vec<_>>().join("\n");
    std::fs::write(&file, &text).unwrap();
    let strict = Reader::own(&file, &schema).unwrap().next().unwrap().unwrap();
    let export = Opened::new(vec![("own.csv".into(), text.into())], None).unwrap().hear(&Said::default()).unwrap();
    let mut stored = strict.trips.unwrap();
    stored.iter_mut().for_each(|trip| trip.started_at = trip.started_at.in_whole_seconds());
    assert_eq!(import(&export, &schema).unwrap().trips, stored);
}

mod open_bugs {
    use super::*;

    /// Each could just as well be true as it stands.
    fn is_asked_about(rows: [&str; 2]) -> bool {
        let mut case = json!({"lines": ["Start,Minutes,Miles,Pay", rows[0], rows[1]], "fields": tables()[0]["fields"]});
        case["fields"]["clock"] = json!({});
        read(&case, &expected().0).is_err()
    }

    /// N4.
    #[test]
    #[should_panic(expected = "it is saved as it stands")]
    fn an_evening_that_is_written_as_a_morning_is_asked_about() {
        assert!(is_asked_about(["6/15/2024 17:00,20,3,10", "6/16/2024 07:30,20,3,10"]), "it is saved as it stands");
    }

    /// N5 and N8.
    #[test]
    #[should_panic(expected = "it is saved as it stands")]
    fn a_short_shift_or_a_whole_fare_that_nothing_shows_is_asked_about() {
        assert!(is_asked_about(["6/15/2024 17:00,40,9,21", "6/16/2024 17:00,35,8,19"]), "it is saved as it stands");
    }

    /// N10. Chicago's offset is -05:00.
    #[test]
    #[should_panic(expected = "it is saved as it stands")]
    fn the_offset_of_another_city_is_asked_about_in_our_own_columns() {
        let header = "started_at,city,platform,service,duration_s,wait_s,distance_m,base_pay_cents,tip_cents,bonus_cents,\
                      rider_fare_cents,surge_pct";
        let case = json!({"lines": [header, "2024-06-15T08:00:00-07:00,chicago,lyft,ride,1200,0,4828,1000,0,0,,100"]});
        assert!(read(&case, &expected().0).is_err(), "it is saved as it stands");
    }
}
