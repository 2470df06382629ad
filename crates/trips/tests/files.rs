//! Reading and writing files, good and bad.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use ledgerline_query::{Origin, Schema, Trip};
use ledgerline_trips::{ReadError, Reader, Totals, Writer, default_cities, default_platforms, synthesize};
use parquet::column::writer::ColumnWriter;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use tempfile::TempDir;

const HEADER: &str = "driver_id,started_at,city,platform,service,duration_s,wait_s,distance_m,base_pay_cents,\
                      tip_cents,bonus_cents,rider_fare_cents,surge_pct";
const ROW: &str = "ann,2024-03-01T17:30:00-05:00,boston,lyft,ride,600,30,4000,900,200,0,1500,100";

fn schema() -> Schema {
    Schema::new(default_cities(), default_platforms()).unwrap()
}

fn scratch(name: &str) -> (TempDir, PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join(name);
    (folder, path)
}

fn csv(text: impl AsRef<[u8]>) -> Result<Reader, ReadError> {
    let (_folder, path) = scratch("trips.csv");
    std::fs::write(&path, text).unwrap();
    Reader::open(path, &schema())
}

fn complaint(reader: Result<Reader, ReadError>) -> String {
    reader.and_then(Reader::check).unwrap_err().to_string()
}

fn first_trip(reader: Result<Reader, ReadError>) -> Trip {
    reader.unwrap().next().unwrap().unwrap().trips.unwrap().remove(0)
}

fn row_with(column: &str, value: &str) -> String {
    let cells = HEADER.split(',').zip(ROW.split(',')).map(|(name, usual)| if name == column { value } else { usual });
    cells.collect::<Vec<_>>().join(",")
}

fn write_synthetic(path: &Path, rows: u64) {
    let mut writer = Writer::create(path).unwrap();
    for driver in synthesize(&schema(), rows, 1) {
        driver.trips.iter().for_each(|trip| writer.write(&driver.id, trip).unwrap());
    }
    writer.finish().unwrap();
}

/// A Parquet file of [`ROW`], all text except for one column of this type and value.
fn parquet_with(column: &str, physical: &str, logical: &str, value: f64) -> Result<Reader, ReadError> {
    parquet_of([HEADER, ROW], (column, physical, logical, value))
}

fn parquet_of([header, row]: [&str; 2], typed: (&str, &str, &str, f64)) -> Result<Reader, ReadError> {
    let (column, physical, logical, value) = typed;
    let field = |name| match name == column {
        true => format!("required {physical} {name} {logical};"),
        false => format!("required binary {name} (STRING);"),
    };
    let fields = parse_message_type(&format!("message m {{ {} }}", header.split(',').map(field).collect::<String>()));
    let (_folder, path) = scratch("trips");
    let file = std::fs::File::create(&path).unwrap();
    let mut writer = SerializedFileWriter::new(file, Arc::new(fields.unwrap()), Arc::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for text in row.split(',') {
        let mut column = group.next_column().unwrap().unwrap();
        match column.untyped() {
            ColumnWriter::ByteArrayColumnWriter(writer) => writer.write_batch(&[text.into()], None, None),
            ColumnWriter::Int32ColumnWriter(writer) => writer.write_batch(&[value as i32], None, None),
            ColumnWriter::Int64ColumnWriter(writer) => writer.write_batch(&[value as i64], None, None),
            ColumnWriter::DoubleColumnWriter(writer) => writer.write_batch(&[value], None, None),
            ColumnWriter::BoolColumnWriter(writer) => writer.write_batch(&[value > 0.0], None, None),
            _ => unreachable!("no test writes another type"),
        }
        .unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.close().unwrap();
    Reader::open(path, &schema())
}

#[test]
fn both_formats_give_back_what_was_written() {
    for (name, rows) in [("a.csv", 0), ("a.parquet", 0), ("a.csv", 5000), ("a.parquet", 70_000)] {
        let (_folder, path) = scratch(name);
        write_synthetic(&path, rows);
        let (mut reader, mut next_row) = (Reader::open(&path, &schema()).unwrap(), 0);
        for driver in synthesize(&schema(), rows, 1) {
            let run = reader.next().unwrap().unwrap();
            assert_eq!((run.driver_id, run.first_row, run.trips.unwrap()), (driver.id, next_row, driver.trips));
            next_row += run.rows;
        }
        assert!(reader.next().is_none());
    }
}

#[test]
fn a_bad_value_is_named_by_line_and_column_with_what_is_allowed() {
    for (column, value, expected) in [
        ("duration_s", "0", r#""0" is not a whole number from 1 to 65535"#),
        ("tip_cents", "131072", r#""131072" is not a whole number from 0 to 131071"#),
        ("tip_cents", "2.50", r#""2.50" is not a whole number"#),
        ("wait_s", "-1", r#""-1" is not a whole number"#),
        ("rider_fare_cents", "99999999999999999999", "is not a whole number"),
        ("surge_pct", "", "it is empty"),
        ("city", "atlantis", "atlantis"),
        ("platform", "zeppelin", "zeppelin"),
        ("service", "taxi", "ride, delivery, grocery or parcel"),
        ("started_at", "2024-03-01T17:30:00", "RFC 3339"),
        ("started_at", "2009-12-31T23:59:59-05:00", "2010 to 2041"),
    ] {
        let message = complaint(csv(format!("{HEADER}\n{ROW}\n{}\n", row_with(column, value))));
        assert!(message.starts_with(&format!("line 3, column {column}: ")) && message.contains(expected), "{message}");
    }
}

#[test]
fn lines_are_counted_as_an_editor_counts_them() {
    let (two_lines, bad) = (row_with("driver_id", "\"a\nb\""), row_with("wait_s", "x"));
    for (ending, last) in [("\n", "\n"), ("\n", ""), ("\r\n", "\r\n"), ("\r\n", "")] {
        let text = [HEADER, &two_lines, "", ROW, "", &bad].join(ending) + last;
        assert!(complaint(csv(text)).starts_with("line 7, column wait_s"));
    }
}

#[test]
fn an_id_with_a_space_beside_it_is_refused_and_makes_no_second_driver() {
    for id in [" ann", "ann ", "ann\u{a0}"] {
        let message = complaint(csv([HEADER, ROW, &row_with("driver_id", id)].join("\n")));
        assert!(message.starts_with("line 3, column driver_id") && message.contains("has a space"), "{message}");
    }
}

#[test]
fn a_bad_value_spoils_only_its_own_run() {
    let (bob, bad) = (row_with("driver_id", "bob"), row_with("wait_s", "x"));
    let runs = csv([HEADER, ROW, &bad, ROW, &bob, ROW].join("\n")).unwrap().map(Result::unwrap);
    let runs: Vec<_> = runs.map(|run| (run.driver_id, run.first_row, run.rows, run.trips.is_ok())).collect();
    assert_eq!(runs, [("ann".into(), 0, 3, false), ("bob".into(), 3, 1, true), ("ann".into(), 4, 1, true)]);
}

#[test]
fn a_run_that_is_cut_short_is_never_yielded() {
    let mut reader = csv([HEADER, ROW, &ROW[..36], ROW].join("\n")).unwrap();
    assert!(reader.next().unwrap().unwrap_err().to_string().starts_with("line 3, column platform"));
    assert!(reader.next().is_none());
    assert!(complaint(csv(format!("{HEADER}\n{ROW},1"))).starts_with("line 2, column 14"));
}

#[test]
fn a_spreadsheets_habits_are_tolerated() {
    let reversed = |line: &str| line.rsplit(',').collect::<Vec<_>>().join(",");
    let row = reversed(&row_with("rider_fare_cents", " 1500.0"));
    let text = format!(
        "\u{feff}{}\r\n{}\r\n",
        reversed(HEADER).replace("city", "note,City"),
        row.replace("boston", "\"a, b\",boston")
    );
    assert_eq!(csv(&text).unwrap().next().unwrap().unwrap().driver_id, "ann");
    assert_eq!(first_trip(csv(text)), first_trip(csv([HEADER, ROW].join("\n"))));
}

#[test]
fn a_title_another_separator_and_empty_rows_change_neither_the_trips_nor_their_lines() {
    for separator in [",", ";", "\t"] {
        let file = |row: &str| csv(["My trips,,", "", HEADER, ",,,", row].join("\r\n").replace(',', separator));
        assert_eq!(first_trip(file(ROW)), first_trip(csv([HEADER, ROW].join("\n"))));
        assert!(complaint(file(&row_with("wait_s", "x"))).starts_with("line 5, column wait_s"));
    }
}

#[test]
fn an_extra_column_of_money_or_of_a_status_refuses_the_file_until_it_is_ignored() {
    for (column, harmless, value) in [
        ("cash_tip_cents", "0", "200"),
        ("PeakPay", "", "$1.50"),
        ("total_cents", "1100", "1400"),
        ("status", "completed", "rider_canceled"),
        ("state", "completed", "cancelled"),
        ("status", "completed", "cancelled after 5 min"),
        ("completed", "true", ""),
        ("no_show", "0", "1"),
        ("trip_state", "completed", "aborted"),
        ("ccy", "USD", "MXN"),
        ("is_cancelled", "false", "true"),
        ("cancelled_at", "", "2024-03-01T17:31:00-05:00"),
    ] {
        let header = format!("{HEADER},{column}");
        let file = || csv(format!("{header}\r\n{ROW},{harmless}\r\n{ROW},{value}\r\n"));
        assert!(complaint(file()).starts_with(&format!("line 3, column {column:?}: {value:?}")));
        assert_eq!(file().unwrap().ignoring(&[column.to_uppercase()]).check().unwrap().rows, 2);
        let parquet = parquet_of([&header, &format!("{ROW},{value}")], ("", "", "", 0.0));
        assert!(value.is_empty() || complaint(parquet).starts_with(&format!("row 1, column {column:?}")));
    }
    let flag =
        |value| parquet_of([&format!("{HEADER},declined"), &format!("{ROW},")], ("declined", "boolean", "", value));
    assert!(complaint(flag(1.0)).contains("declined") && flag(0.0).unwrap().check().is_ok());
}

#[test]
fn any_other_word_beside_one_for_a_completed_trip_refuses_the_file() {
    for [first, second] in [["storniert", "completed"], ["Delivered", "storniert"]] {
        let file = csv(format!("{HEADER},phase\n{ROW},{first}\n{ROW},{second}"));
        assert!(complaint(file).starts_with("line 3, column \"phase\""));
    }
}

#[test]
fn a_time_of_cancellation_refuses_a_parquet_file() {
    let time = ("cancelled_at", "int64", "(TIMESTAMP(MICROS, true))", 1_709_314_200e6);
    assert!(
        complaint(parquet_of([&format!("{HEADER},cancelled_at"), &format!("{ROW},")], time)).contains("cancelled_at")
    );
}

#[test]
fn parquet_strings_that_are_plain_bytes_are_read_in_extra_columns_too() {
    let file =
        |value| parquet_of([&format!("{HEADER},status"), &format!("{ROW},{value}")], ("status", "binary", "", 0.0));
    assert!(complaint(file("cancelled")).starts_with("row 1, column \"status\""));
    assert_eq!(file("completed").unwrap().check().unwrap().rows, 1);
}

fn with_extra(column: &str, [first, second]: [&str; 2]) -> Result<Reader, ReadError> {
    csv(format!("{HEADER},{column}\n{ROW},{first}\n{ROW},{second}"))
}

#[test]
fn another_currency_refuses_the_file_though_it_is_not_the_first_value() {
    for column in ["ccy", "zork"] {
        for values in [["n/a", "MXN"], ["US$", "MX$"], ["$", "€"], ["unknown", "mxn"], ["USD", "ron"], ["", "RON"]] {
            assert!(complaint(with_extra(column, values)).contains(column), "{values:?}");
        }
        assert_eq!(with_extra(column, ["USD", "US$"]).unwrap().check().unwrap().rows, 2);
    }
}

#[test]
fn an_extra_column_that_only_resembles_a_status_or_a_currency_does_no_harm() {
    for (column, values) in [
        ("time_taken_s", ["600", ""]),
        ("trips_completed", ["0", "152"]),
        ("completed_date", ["20240615", "20240616"]),
        ("trip_completed", ["true", "true"]),
        ("language", ["fr", "en"]),
        ("driver_name", ["ron", "ron"]),
        ("vehicle_trim", ["RS", "LE"]),
        ("qa_check", ["passed", "passed"]),
        ("notes", ["done", ""]),
        ("http_status", ["200", "200"]),
        ("status", ["1", "1"]),
        ("status", ["true", "true"]),
        ("promo", ["expired", ""]),
        ("state", ["D.C.", "Ill."]),
        ("decline_rate", ["0.1", "0.2"]),
        ("cancellations_30d", ["1", "2"]),
        ("state", ["IL", "Indiana"]),
        ("currency_iso", ["840", "840"]),
    ] {
        assert_eq!(with_extra(column, values).unwrap().check().unwrap().rows, 2);
    }
    for (column, values) in [
        ("trip_completed", ["true", "false"]),
        ("taken", ["0", "0"]),
        ("status", ["2", "3"]),
        ("notes", ["done", "cancelled"]),
        ("status", ["4", "completed"]),
        ("status", ["true", ""]),
        ("completed", ["1", "2"]),
        ("status_cd", ["10", "40"]),
        ("currency_type", ["cop", "cop"]),
        ("paid_in", ["pounds", "pounds"]),
        ("never_delivered", ["true", "true"]),
        ("notes", ["completed", "returned to store"]),
        ("estado", ["realizado", "perdido"]),
        ("aborted_at", ["", "2024-03-01T17:31:00-05:00"]),
        ("fecha_cancelacion", ["", "2024-03-01"]),
        ("currency_iso", ["484", "484"]),
        ("pay_currency", ["Mexican peso", "Mexican peso"]),
        ("trinkgeld", ["", "$3.00"]),
        ("fulfilled", ["true", "false"]),
        ("denom", ["Mex$", "Mex$"]),
    ] {
        assert!(complaint(with_extra(column, values)).contains(column));
    }
}

#[test]
fn a_title_that_names_another_currency_refuses_the_file() {
    assert!(
        complaint(csv(["All amounts in MXN", HEADER, ROW].join("\n"))).starts_with("line 1 names another currency")
    );
}

#[test]
fn a_row_without_its_driver_refuses_the_file() {
    let rows = [HEADER, ROW, &row_with("driver_id", " ")];
    assert!(complaint(csv(rows.join("\n"))).starts_with("line 3, column driver_id: it is empty"));
}

#[test]
fn other_extra_columns_do_no_harm() {
    let header =
        "hourly_pay,payment_id,payment_type,pay_date,surge_multiplier,total,total_miles,completed_at,rating,state";
    let row = "6600,81,2,2024-03-08,1.0,11.00,2.5,2024-03-01T17:40:00-05:00,4.95,MA";
    assert_eq!(first_trip(csv(format!("{header},{HEADER}\n{row},{ROW}"))), first_trip(csv([HEADER, ROW].join("\n"))));
}

#[test]
fn every_column_must_come_once_except_a_drivers_own_id() {
    assert!(complaint(csv("")).starts_with("there is no column driver_id"));
    assert!(complaint(csv(HEADER.replace("tip_", "tips_"))).starts_with("there is no column tip_cents"));
    assert_eq!(complaint(csv(format!("{HEADER},city"))), "there are two columns named city");
    let (_folder, path) = scratch("mine.csv");
    std::fs::write(&path, [&HEADER[10..], &ROW[4..], &ROW[4..]].join("\n")).unwrap();
    assert_eq!(Reader::own(&path, &schema()).unwrap().check().unwrap(), Totals { runs: 1, rows: 2 });
}

#[test]
fn parquet_numbers_may_be_of_any_type_but_must_be_whole() {
    let fare = |physical, logical, value| parquet_with("rider_fare_cents", physical, logical, value);
    assert_eq!(first_trip(fare("int32", "(UINT_16)", 7.0)).rider_fare_cents, Some(7));
    assert_eq!(first_trip(fare("int64", "(DECIMAL(18, 3))", 7000.0)).rider_fare_cents, Some(7));
    assert_eq!(first_trip(fare("double", "", 7.0)).rider_fare_cents, Some(7));
    assert_eq!(first_trip(fare("double", "", f64::NAN)).rider_fare_cents, None);
    assert!(complaint(fare("double", "", 7.5)).starts_with(r#"row 1, column rider_fare_cents: "7.5" is not"#));
    assert!(complaint(fare("int64", "(DECIMAL(18, 3))", 7001.0)).contains("7.001"));
    assert!(complaint(fare("int32", "(DATE)", 7.0)).starts_with("column rider_fare_cents is of a type"));
}

#[test]
fn a_parquet_time_is_taken_as_the_wall_clock_unless_that_is_lost() {
    let time = |logical| parquet_with("started_at", "int64", logical, 1_709_314_200e6);
    assert_eq!(first_trip(time("(TIMESTAMP(MICROS, false))")).started_at.local().to_string(), "2024-03-01 17:30:00");
    assert_eq!(time("(TIMESTAMP(MICROS, false))").unwrap().next().unwrap().unwrap().origin, Origin::Zoneless);
    assert!(complaint(time("(TIMESTAMP(MICROS, true))")).contains("the local time of day is lost"));
}

#[test]
fn a_mangled_file_never_causes_a_panic() {
    for name in ["a.csv", "a.parquet"] {
        let (_folder, path) = scratch(name);
        write_synthetic(&path, 12);
        let (whole, schema) = (std::fs::read(&path).unwrap(), schema());
        for index in 0..whole.len() {
            let mut bytes = whole.clone();
            bytes[index] ^= 1 << (index % 8);
            std::fs::write(&path, bytes).unwrap();
            let _ = Reader::open(&path, &schema).and_then(Reader::check);
        }
    }
}

#[test]
fn nor_is_one_printed() {
    let mut mangle = std::process::Command::new(std::env::current_exe().unwrap());
    let output = mangle.args(["--exact", "a_mangled_file_never_causes_a_panic", "--nocapture"]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"));
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
}

#[test]
fn a_stray_quote_refuses_the_file_and_swallows_no_rows() {
    let noted = |notes: [&str; 3]| csv(format!("{HEADER},note\n{}", notes.map(|it| format!("{ROW},{it}")).join("\n")));
    for notes in [["", "\"late", ""], ["", "\"late", "6'2\""], ["", "\"great\" tipper", ""]] {
        assert!(complaint(noted(notes)).contains("line 3 has a stray quote"), "{notes:?}");
    }
    assert!(complaint(noted(["", "", "\"cut sho"])).contains("line 4 has a stray quote"));
    let good = ["6'2\"", "\"late, and\n\"\"great\"\"\"\r", "\"\""];
    assert_eq!(noted(good).unwrap().check().unwrap().rows, 3);
}

/// The file was written by pyarrow, with `write_page_checksum`. Our own writer gives none.
#[test]
fn a_parquet_page_whose_checksum_is_wrong_refuses_the_file() {
    let mut bytes = include_bytes!("checksums.parquet").to_vec();
    assert_eq!(first_trip(csv(&bytes)), first_trip(csv([HEADER, ROW].join("\n"))));
    let pay = bytes.windows(8).position(|it| it == 900u64.to_le_bytes()).unwrap();
    bytes[pay] ^= 1;
    assert!(complaint(csv(bytes)).contains("checksum"));
}

#[test]
fn a_parquet_schema_that_is_very_deep_is_refused() {
    let nested = |levels: usize| {
        // The version, and a list of groups with one child each, which ends in a number.
        let mut footer = vec![0x15, 2, 0x19, 0xfc];
        footer.extend([0, 7].map(|bits| ((levels + 1) >> bits) as u8 | 0x80));
        footer.push(((levels + 1) >> 14) as u8);
        footer.extend(b"\x35\x00\x18\x01g\x15\x02\x00".repeat(levels));
        // No rows, and no groups of them.
        footer.extend(b"\x15\x02\x25\x00\x18\x01n\x00\x16\x00\x19\x0c\x00");
        complaint(csv([b"PAR1", &footer[..], &(footer.len() as u32).to_le_bytes(), b"PAR1"].concat()))
    };
    assert!(nested(100).starts_with("there is no column driver_id"), "{}", nested(100));
    for levels in [101, 9_999, 200_000] {
        assert!(nested(levels).contains("nests them over 100 deep"), "{levels}");
    }
}

#[test]
fn a_column_of_currencies_must_name_no_other_than_dollars_in_either_format() {
    for (currency, is_dollars) in [("USD", true), ("usd", true), ("", true), ("MXN", false)] {
        let (header, row) = (format!("{HEADER},Currency"), format!("{ROW},{currency}"));
        for reader in [csv(format!("{header}\n{row}")), parquet_of([&header, &row], ("wait_s", "int32", "", 30.0))] {
            match reader.unwrap().next().unwrap().unwrap().trips {
                Ok(_) => assert!(is_dollars, "{currency}"),
                Err(why) => assert!(!is_dollars && why.to_string().contains("column currency: the pay is not in US")),
            }
        }
    }
}

#[test]
fn a_column_of_currencies_is_known_by_each_of_its_names() {
    for name in ["currency_code", "currencyCode", "moneda", "Divisa"] {
        let (header, row) = (format!("{HEADER},{name}"), format!("{ROW},MXN"));
        for reader in [csv(format!("{header}\n{row}")), parquet_of([&header, &row], ("wait_s", "int32", "", 30.0))] {
            let why = reader.unwrap().next().unwrap().unwrap().trips.unwrap_err();
            assert!(why.to_string().contains("the pay is not in US"), "{name}: {why}");
        }
    }
}

#[test]
fn lines_that_end_in_a_bare_carriage_return_are_not_taken_for_one_header() {
    for last in ["note", ""] {
        let text = format!("{HEADER},{last}\r{ROW},\r");
        assert!(complaint(csv(text)).contains("carriage return"), "{last}");
    }
    let noted = format!("{HEADER},\"a\r\nnote\"\r\n{ROW},\r\n");
    assert_eq!(csv(noted).unwrap().check().unwrap().rows, 1);
}

#[test]
fn a_further_column_whose_heading_is_not_known_must_set_no_row_apart_and_hold_no_amount() {
    for (column, values) in [
        ("ergebnis", ["fertig", "abgebrochen"]),
        ("ergebnis", ["", "abgebrochen"]),
        ("ergebnis", ["abgebrochen", ""]),
        ("wynik", ["A", "B"]),
        ("geliefert", ["1", "0"]),
        ("geliefert", ["true", "false"]),
        ("trinkgeld", ["0", "1.50"]),
        ("trinkgeld", ["150", "150"]),
        ("napiwek", ["", "2 zl"]),
        ("rueckgabe", ["", "2024-03-01T17:31:00-05:00"]),
    ] {
        assert!(complaint(with_extra(column, values)).contains(column), "{values:?}");
        assert_eq!(with_extra(column, values).unwrap().ignoring(&[column.into()]).check().unwrap().rows, 2);
    }
    for (column, values) in [
        ("quelle", ["app", "app"]),
        ("trinkgeld", ["0", ""]),
        ("fahrt", ["8812345", "8812399"]),
        ("fahrt", ["tr-1041", "tr-1077"]),
        ("erfasst", ["2024-03-01T17:31:00-05:00", "2024-03-02T09:00:00-05:00"]),
        ("rating", ["4.5", "5"]),
        ("__index_level_0__", ["7", "3"]),
        ("Unnamed: 0.1", ["7", "3"]),
        ("level_0", ["7", "3"]),
        ("pickup_zone", ["Loop", "Uptown"]),
        ("source_file", ["a.csv", "b.csv"]),
    ] {
        assert_eq!(with_extra(column, values).and_then(Reader::check).map(|it| it.rows).ok(), Some(2), "{column}");
    }
    assert_eq!(csv(format!(",{HEADER}\n0,{ROW}\n1,{ROW}")).unwrap().check().unwrap().rows, 2);
}
