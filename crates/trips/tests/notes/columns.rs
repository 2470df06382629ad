use super::*;

/// What is asked of one more column, in a table of three trips.
fn asked(heading: &str, cells: [&str; 3]) -> Option<&'static str> {
    let rows = ["2024-06-13,19:30,25,4,8", "2024-06-13,21:20,30,7.5,12", "2024-06-14,17:05,20,3,6.75"];
    let rows = rows.iter().zip(cells).map(|(row, cell)| format!("{row},\"{cell}\""));
    let text = Vec::from_iter([format!("{HEADINGS},{heading}")].into_iter().chain(rows)).join("\n");
    let export = open(&[&text], json!({}));
    assert_eq!(export.unused(), [heading]);
    export.questions().first().map(|it| it.field)
}

fn earned(trips: &[Trip]) -> Vec<u32> {
    trips.iter().map(|it| it.base_pay_cents + it.tip_cents).collect()
}

#[test]
fn a_column_that_cannot_change_a_trip_is_only_listed() {
    for (heading, cells) in [
        ("Store", ["Noodle Bar", "7 Eleven", "Noodle Bar"]),
        ("restaurant_name", ["Pho 88", "", "Pho 88"]),
        ("Pickup", ["Pho 88", "12 Main", "Aldi"]),
        ("Dropoff Address", ["123 Main St", "123 Main St", "5 W Elm, Apt 2"]),
        ("Pickup ZIP", ["60614", "60614-1234", ""]),
        ("Código postal", ["2134", "2134", "2139"]),
        ("start_lat", ["41.8781", "41.9", "41.8781"]),
        ("Dropoff lat/lng", ["41.87, -87.62", "41.88, -87.63", "41.89, -87.60"]),
        ("Order #", ["4411", "A17", "#93"]),
        ("batch_id", ["7", "7", "8"]),
        ("PULocationID", ["142", "236", "142"]),
        ("Order", ["#4411", "A-4412", "4419"]),
        ("Trip", ["1", "2", "3"]),
        ("Dropoff", ["(41.92, -87.65)", "(41.93, -87.66)", "(41.92, -87.65)"]),
        ("Pickup City", ["Chicago", "Evanston", "Chicago"]),
        ("Week of", ["6/10/2024", "6/10/2024", "6/10/2024"]),
        ("Month", ["6.0", "6.0", "6.0"]),
        ("Zork", ["90210", "90210", "10001"]),
        ("Month", ["6", "6", "6"]),
        ("Day of week", ["Thu", "Thu", "Fri"]),
        ("Customer rating", ["5", "4.5", ""]),
        ("Odometer start", ["81,200", "81,230", "81,301"]),
        ("$/hr", ["$19.20", "$24.00", "$20.25"]),
        ("App used", ["Uber", "Uber", "Uber"]),
    ] {
        assert_eq!(asked(heading, cells), None, "{heading}");
    }
}

#[test]
fn a_mark_or_an_amount_in_such_a_column_is_asked_about_and_only_money_is_offered_as_pay() {
    for (heading, cells, field) in [
        ("Store", ["Aldi", "Aldi", "X"], "status"),
        ("Store", ["Aldi", "declined", "Aldi"], "status"),
        ("Store", ["", "zu weit", ""], "status"),
        ("Store", ["5 min", "8 min", "5 min"], "added_s"),
        ("Pickup", ["gut", "nie", "gut"], "status"),
        ("Customer", ["Ann", "Bo ($5 cash)", "Ann"], "base_pay_cents"),
        ("Customer", ["12", "18", "9"], "status"),
        ("Dropoff ZIP", ["60614", "60613", "2.50"], "status"),
        ("Status ID", ["3", "3", "4"], "status"),
        ("Order", ["12", "8", "15"], "base_pay_cents"),
        ("Pickup City", ["Chicago", "Detroit", "Chicago"], "city"),
        ("Driver", ["Ann", "Bo", "Ann"], "status"),
        ("Year", ["2023", "2023", "2023"], "started_on"),
        ("Pay per mile", ["2.40", "4.50", "1.80"], "base_pay_cents"),
        ("Extra cents", ["10000", "12000", "15000"], "base_pay_cents"),
    ] {
        assert_eq!(asked(heading, cells), Some(field), "{heading}: {cells:?}");
    }
}

#[test]
fn one_odd_cell_is_asked_about_and_its_trip_is_saved_once_it_is_corrected() {
    let rows = (10..30).map(|day| format!("2024-06-{day},19:30,25,4,8.{day},"));
    let good = Vec::from_iter([format!("{HEADINGS},Tip")].into_iter().chain(rows)).join("\n");
    for (row, column, text) in [
        ("2024-06-30,19:30,25,,9,1", "Miles", "4"),
        ("2024-06-30,19:30,25,4,9,forgot", "Tip", "1"),
        ("2024-06-30,19:30,25,4,$9 cancelled,1", "Base Pay", "9"),
        ("2024-06-30,19:30,25,4,9,$5 removed", "Tip", "$1 cash"),
        ("2024-06-30 00:00 declined,19:30,25,4,9,1", "Date", "2024-06-30"),
        (",19:30,25,4,9,1", "Date", "2024-06-30"),
        ("2024-06-31,19:30,25,4,9,1", "Date", "2024-06-30"),
        ("2024-06-30,19:3o,25,4,9,1", "Time", "19:30"),
    ] {
        assert_eq!(odd_cells(read(&[&good, row], json!({}))), [(22, column.into())]);
        assert_eq!(earned(&trips(&[&good, row], json!({"cells": [[22, column, text]]})))[20], 1000);
        assert_eq!(trips(&[&good, row], json!({"leave_out": {"value": "1"}})).len(), 20);
    }
}

#[test]
fn no_under_a_tip_is_none() {
    let table = ["Start,Minutes,Miles,Base,Tip,Cash", "2024-06-13 19:30,25,4,8,No,5", "2024-06-13 21:20,35,7,11,2,no"];
    assert_eq!(earned(&trips(&table, json!({"tip_cents": {"plus": [{"column": "Cash"}]}}))), [1300, 1300]);
}

#[test]
fn rows_may_leave_off_their_empty_last_cells_but_not_one_in_the_middle() {
    let table = |last| {
        let rows = ["2024-06-13 19:30,25,4,$8", "2024-06-13 21:20,35,7,$11,$2", "2024-06-14 17:05,20,3,$7", last];
        read(&["Start,Minutes,Miles,Base,Tip", &rows.join("\n")], json!({}))
    };
    assert_eq!(earned(&table("2024-06-14 18:05,30,5,$9").unwrap().trips), [800, 1300, 700, 900]);
    assert_eq!(odd_cells(table("2024-06-14 18:05,30,$9,$3")), [(5, "Miles".into())]);
    let unsigned =
        ["Start,Minutes,Miles,Base,Tip", "2024-06-13 19:30,25,4.2,8.25,2.00", "2024-06-13 21:20,35,7.5,11.50"];
    let shifted = read(&[&unsigned.join("\n"), "2024-06-14 18:05,30,9.25,3.00"], json!({}));
    assert_eq!(doubts(shifted), [(4, "it has 4 cells, and the header has 5".into())]);
}

#[test]
fn ubers_list_of_trips_is_read_with_the_pay_that_its_driver_adds_and_never_with_its_own_fares() {
    let list = |heading: &str| {
        format!(
            "Status,Local Request Timestamp,Begin Trip Local Timestamp,Local Dropoff Timestamp,Trip Distance (miles),\
             Duration (Seconds),Local Original Fare,{heading}\n\
             completed,2024-06-13T19:30:00.000Z,2024-06-13T19:34:00.000Z,2024-06-13T19:55:00.000Z,4.2,1260,16.50,8.25\n\
             rider_canceled,2024-06-13T20:30:00.000Z,,,0,0,0,"
        )
    };
    let figures = |it: Vec<Trip>| {
        Vec::from_iter(it.iter().map(|it| (it.started_at.to_string(), it.duration_s, it.base_pay_cents)))
    };
    let driven = [("2024-06-13T19:30:00-05:00".to_owned(), 1500, 825)];
    assert_eq!(figures(trips(&[&list("Pay")], json!({}))), driven);
    assert_eq!(figures(trips(&[&list("Mine")], json!({"base_pay_cents": {"column": "Mine"}}))), driven);
    for said in [json!({}), json!({"base_pay_cents": {"column": "Local Original Fare"}})] {
        assert!(matches!(read(&[&list("Mine")], said), Err(ImportError::NoPayments)));
    }
}

#[test]
fn a_title_may_name_a_town_that_is_called_like_a_currency() {
    let open = |title: &str| {
        let text = format!("\"{title}\"\n{HEADINGS}\n2024-06-13,19:30,25,4,8");
        hear(&[&text], json!({}))
    };
    for title in ["Driving in Sterling", "My earnings in Sterling, VA", "Trips in Canadian County"] {
        assert_eq!(earned(&trips(&[&format!("\"{title}\""), HEADINGS, "2024-06-13,19:30,25,4,8"], json!({}))), [800]);
    }
    for title in ["Figures in Sterling", "Trips in sterling", "In Sterling", "Trips in Canadian Dollars"] {
        assert!(matches!(open(title), Err(ImportError::OtherMoney(1))), "{title}");
    }
}
