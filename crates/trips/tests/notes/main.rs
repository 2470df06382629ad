//! Tables as drivers and trackers write them, each held to the trips that were driven.

mod columns;
mod copies;
mod guesses;
mod services;
mod times;
mod unseen;
mod workbooks;
mod zones;

use ledgerline_query::{Origin, Schema, Service, Trip};
use ledgerline_trips::import::{Export, ImportError, Imported, Opened, Said, import};
use serde_json::{Value, json};

const HEADINGS: &str = "Date,Time,Minutes,Miles,Base Pay";
/// The starts and minutes of the trips that most of these tables have.
const DRIVEN: [&str; 3] = ["2024-06-13 19:30 25", "2024-06-13 21:20 35", "2024-06-14 17:05 20"];

fn schema() -> Schema {
    let platforms = ["uber", "lyft", "doordash", "instacart", "amazon-flex"];
    Schema::new(vec!["chicago".into(), "toronto".into(), "tulsa".into()], platforms.map(String::from).into()).unwrap()
}

/// A file, with its driver's city, app and kind of work, and whatever else they say. `cells` are their corrections.
fn hear(lines: &[&str], said: Value) -> Result<Export, ImportError> {
    let usual = json!({"city": {"value": "chicago"}, "platform": {"value": "uber"}, "service": {"value": "delivery"}});
    let mut fields = usual.as_object().unwrap().clone();
    fields.extend(said.as_object().cloned().unwrap_or_default());
    let [corrections, ignored] = ["cells", "ignored"].map(|it| fields.remove(it).unwrap_or(json!([])));
    let said = json!({"fields": fields, "corrections": corrections, "ignored": ignored});
    Opened::new(vec![("notes.csv".into(), lines.join("\n").into())], None)?.hear(&serde_json::from_value(said).unwrap())
}

fn open(lines: &[&str], said: Value) -> Export {
    hear(lines, said).unwrap()
}

fn read(lines: &[&str], said: Value) -> Result<Imported, ImportError> {
    import(&hear(lines, said)?, &schema())
}

fn trips(lines: &[&str], said: Value) -> Vec<Trip> {
    read(lines, said).unwrap_or_else(|why| panic!("{lines:?}: {why:?}")).trips
}

fn complaint(lines: &[&str], said: Value) -> String {
    read(lines, said).unwrap_err().to_string()
}

fn saying(answers: &[(&str, &str)]) -> Value {
    answers.iter().map(|(key, value)| (*key, json!({"value": value}))).collect()
}

fn in_chicago() -> Value {
    json!({"started_at": {"zone": "America/Chicago"}})
}

/// The starts and minutes of rows that give only their times.
fn times(headings: &str, rows: &[&str], said: Value) -> Vec<String> {
    let rows = rows.iter().enumerate().map(|(at, row)| format!("{row},{}.2,{}.25", 3 + 2 * (at % 2), 8 + at * at));
    let lines = Vec::from_iter([format!("{headings},Miles,Base Pay")].into_iter().chain(rows));
    let shown = |it: &Trip| format!("{} {}", it.started_at.local().format("%F %R"), f64::from(it.duration_s) / 60.0);
    trips(&Vec::from_iter(lines.iter().map(String::as_str)), said).iter().map(shown).collect()
}

/// The cells that are asked about.
fn odd_cells(outcome: Result<Imported, ImportError>) -> Vec<(usize, String)> {
    let Err(ImportError::LeftOut(lost)) = outcome else { panic!("{outcome:?}") };
    lost.into_iter().map(|it| (it.place.row, it.cell.unwrap().column)).collect()
}

fn doubts(outcome: Result<Imported, ImportError>) -> Vec<(usize, String)> {
    let Err(ImportError::Doubts(doubts)) = outcome else { panic!("{outcome:?}") };
    doubts.into_iter().map(|it| (it.row, it.reason)).collect()
}

/// The open questions about values that their rows do not state, each with those rows.
fn proposed(outcome: Result<Imported, ImportError>) -> Vec<(&'static str, Vec<usize>)> {
    let Err(ImportError::Proposals(open)) = outcome else { panic!("{outcome:?}") };
    open.into_iter().map(|it| (it.key, it.rows.iter().map(|it| it.row).collect())).collect()
}

/// Argyle's activities, an hour apart, each with how it differs from a ride of $8.
fn activities(changes: Value) -> String {
    let activity = |(at, change): (usize, &Value)| {
        let hour = change["hour"].as_u64().unwrap_or(15 + at as u64);
        let mut activity = json!({
            "id": format!("activity-{hour}"), "employer": "uber", "status": "completed", "type": "rideshare",
            "start_date": format!("2024-06-15T{hour}:00:00Z"), "duration": 1200, "timezone": "America/Chicago",
            "distance": "4.0", "distance_unit": "miles",
            "income": {"currency": "USD", "pay": "8.00", "tips": change["tips"]},
        });
        let mut others = change.as_object().unwrap().clone();
        others.retain(|name, _| name != "hour" && name != "tips");
        activity.as_object_mut().unwrap().extend(others);
        activity
    };
    Value::from_iter(changes.as_array().unwrap().iter().enumerate().map(activity)).to_string()
}

const FARE: &str = "12.00,transport.fare.base,driver_payment_fares";

/// Uber's export of one ride, which is listed once for each of the products.
fn ubers(products: &[&str], payments: &[&str]) -> Vec<Trip> {
    let file = |name: &str, headings: &str, lines: &[&str], rest: &str| {
        let rows = String::from_iter(lines.iter().map(|it| format!("\n{it},{rest}")));
        (name.to_owned(), (headings.to_owned() + &rows).into_bytes())
    };
    let list = file(
        "trips.csv",
        "Product Name,Local Request Timestamp,Begin Trip Local Timestamp,Local Dropoff Timestamp,Trip Distance (miles),Status",
        products,
        "2024-06-13 19:30:05,2024-06-13 19:34:00,2024-06-13 19:55:05,4.2,completed",
    );
    let headings = "Local Amount,Classification,Category,City Name,Currency Code,Local Timestamp";
    let payments = file("payments.csv", headings, payments, "Chicago,USD,2024-06-13 19:30:05");
    import(&Opened::new(vec![list, payments], None).unwrap().hear(&Said::default()).unwrap(), &schema()).unwrap().trips
}
