//! What a table says beside its trips is heeded, and a title or a count is not taken for more than it is.

use super::*;

const BASE: &str = "Date,Time,Minutes,Miles,Pay\n6/13/2024,5:30 PM,20,4,8.25\n6/13/2024,6:10 PM,25,5,11.50\n\
                    6/17/2024,7:00 PM,18,3,6.75\n6/17/2024,7:40 PM,30,7,13.00";
const CARRIED: &str = "Date,Time,Minutes,Miles,Pay\n6/13/2024,11:30 AM,20,4,8.25\n,12:10 PM,25,5,11.50\n\
                       ,1:00 PM,18,3,6.75\n,2:40 PM,30,7,13.00";

/// A table with one more column: its heading, and then its cells.
fn beside(table: &str, column: [&str; 5]) -> String {
    Vec::from_iter(table.lines().zip(column).map(|(line, cell)| format!("{line},{cell}"))).join("\n")
}

fn assert_lost(row: usize, tables: &[[&str; 2]]) {
    let is_lost =
        |table: &&[&str; 2]| matches!(read(*table, json!({})), Err(ImportError::LeftOut(it)) if it[0].place.row == row);
    assert_eq!(Vec::from_iter(tables.iter().filter(|it| !is_lost(it))), [&[""; 2]; 0]);
}

fn contradicts(table: &str) -> bool {
    open(&[table], json!({})).questions().iter().any(|it| it.contradicts)
}

#[test]
fn an_amount_in_a_total_is_asked_about_under_any_heading() {
    let lines = ["Total cash tips,$45.50", "Total,$59.50", "Total,59.50", "Total bonus,,,$45.50", "Total bonus,,,45"];
    assert_lost(6, &lines.map(|it| [BASE, it]));
    assert_lost(6, &[[BASE, "Total,,93,19,39.50 + 20"], [BASE, "Total,,93,19,39.50,+20 quest"]]);
    for line in ["Total,$39.50", "Total pay,,93,19,39.50", "Total,1:33,93,19.00,$39.50"] {
        assert_eq!(trips(&[BASE, line], json!({})).len(), 4);
    }
}

#[test]
fn an_amount_is_asked_about_though_its_cell_names_a_day_or_it_has_no_cents() {
    let lines = ["6/14 Prop 22 adjustment 45.50", "Friday quest 15.00", "Promo for May 15.00", ",,,,15.00 on 6/14"];
    assert_lost(6, &lines.map(|it| [BASE, it]));
    assert_lost(6, &["Quest 40", ",,,,,referral 100", "Friday quest 15"].map(|it| [BASE, it]));
}

#[test]
fn an_amount_above_the_headings_is_asked_about_whatever_it_is_called() {
    assert_lost(1, &["Challenge reward,100.00", "Referral,100.00", "Quest,40", "From Bob,12.50"].map(|it| [it, BASE]));
}

#[test]
fn a_date_a_count_or_a_version_is_no_money() {
    let titles =
        ["Tips 2024", "2024 tips and pay", "June 2024 Cash Log", "Uber tips 6/10-6/16", "Earnings 6.10 - 6.16"];
    for title in titles.into_iter().chain(["Tips June 10-16", "Mileage rate 0.67", "Exported by Gridwise 4.12"]) {
        assert_eq!(trips(&[title, BASE], json!({})).len(), 4);
    }
    for footer in ["Trips,4", "Exported by Gridwise 4.12"] {
        assert_eq!(trips(&[BASE, footer], json!({})).len(), 4);
    }
    assert_lost(6, &[[BASE, "Trips,40"]]);
}

#[test]
fn a_count_of_days_or_weeks_may_begin_anywhere_and_changes_only_with_the_date() {
    assert!(!contradicts(&beside(BASE, ["Day", "45", "45", "46", "46"])));
    assert!(!contradicts(&beside(BASE, ["Week", "7", "7", "8", "8"])));
    assert!(!contradicts(&beside(CARRIED, ["Day", "1", "1", "1", "1"])));
    for [heading, one, two] in [["Day", "1", "2"], ["Week", "24", "25"], ["Week of", "6/10/2024", "6/17/2024"]] {
        assert!(contradicts(&beside(CARRIED, [heading, one, one, two, two])), "{heading}");
    }
}

#[test]
fn a_date_is_not_carried_unasked_past_a_cell_that_names_the_next_day() {
    for store in ["6/14 Chipotle", "Chipotle (next day)"] {
        let table = beside(CARRIED, ["Store", "Subway", "7/11", store, "Ruby Tuesday"]);
        assert_eq!(proposed(read(&[&table], json!({"ignored": ["Store"]}))), [("date_above", vec![4, 5])]);
    }
}

#[test]
fn a_no_to_carrying_dates_holds_where_nothing_was_asked() {
    let no = |cells| json!({"date_above": {"value": "no"}, "cells": cells});
    let dated = |row: usize| json!([[row, "Date", "6/14/2024"]]);
    assert_eq!(odd_cells(read(&[CARRIED], no(json!([])))), [3, 4, 5].map(|it| (it, "Date".into())));
    assert_eq!(odd_cells(read(&[CARRIED], no(dated(4)))), [3, 5].map(|it| (it, "Date".into())));
    // This no was about the row past the gap, and stays so once that has its date.
    assert_eq!(trips(&[CARRIED, "", ",9:00 PM,22,4,9.00"], no(dated(7))).len(), 5);
}

#[test]
fn a_no_to_moving_times_holds_beside_a_time_zone() {
    let said = json!({"started_at": {"zone": "America/Chicago"}, "city_clock": {"value": "no"}});
    let read = read(&[&BASE.replace(" PM", " PM ET")], said).unwrap();
    assert_eq!((read.trips.len(), &*read.skipped[0].reason), (0, "Time: it is not in the time zone of its city"));
}

#[test]
fn places_in_another_state_are_asked_about_and_names_are_not() {
    let all = |heading, cell| beside(BASE, [heading, cell, cell, cell, cell]);
    let [here, away] = ["\"1 Oak St, Chicago, IL\"", "\"2 Elm St, Houston, TX\""];
    let pickups = beside(BASE, ["Pickup", here, here, away, away]);
    let both_ends = beside(&pickups, ["Dropoff", here, here, away, away]);
    for table in [all("Pickup ZIP", "10001"), all("Pickup", "1 Oak St Houston TX"), both_ends] {
        assert!(contradicts(&table), "{table}");
    }
    let boston = json!({"city": {"value": "boston"}});
    assert!(open(&[&beside(BASE, ["ZIP", "02114", "02113", "02114", "02157"])], boston).questions().is_empty());
    let names = beside(BASE, ["Customer", "\"Smith, Al\"", "\"Lee, Georgia\"", "\"Diaz, Virginia\"", "\"Wu, Al\""]);
    let streets = ["\"1 Peachtree St, NE\"", "1 Peachtree St NE", "12 OLD OAK CT"].map(|it| all("Pickup", it));
    let one_end = beside(&pickups, ["Dropoff", here, here, here, here]);
    for table in [names, all("Pickup ZIP", "60601"), one_end].into_iter().chain(streets) {
        assert!(!contradicts(&table), "{table}");
    }
}

#[test]
fn a_long_line_is_not_copied_for_each_row_that_it_puts_in_doubt() {
    let (line, (headings, rows)) = ("cancelled ".repeat(2000), BASE.split_once('\n').unwrap());
    for table in [[headings, &line, rows], [&line, headings, rows]] {
        assert!(doubts(read(&table, json!({}))).iter().all(|(_, reason)| reason.len() < 300));
    }
}

#[test]
fn an_activity_with_both_ends_in_another_state_counts_in_the_city_only_on_the_drivers_word() {
    let [here, away] = ["1 Oak St, Gary, IN 46402, USA", "2 Elm St, Houston, TX 77002, USA"];
    let ride = |[from, to]: [&str; 2]| json!({"start_location": {"formatted_address": from}, "end_location": {"formatted_address": to}});
    let argyle = activities(json!([[here, here], [here, away], [away, away]].map(ride)));
    assert_eq!(proposed(read(&[&argyle], json!({}))), [("other_state", vec![3])]);
    assert_eq!(["yes", "no"].map(|it| trips(&[&argyle], saying(&[("other_state", it)])).len()), [3, 2]);
}

#[test]
fn a_title_is_corrected_as_any_cell_is() {
    let corrected = |title, column, text| read(&[title, BASE], json!({"cells": [[1, column, text]]}));
    for (title, column, text) in [
        ("Weekly bonus $8", "Date", ""),
        ("Week 24,,\"bonus, $8\"", "Minutes", "June"),
        ("Earnings in pesos", "Date", "Earnings"),
        ("Some were cancelled", "Date", ""),
    ] {
        assert!(read(&[title, BASE], json!({})).is_err(), "{title}");
        let Imported { trips, skipped, .. } = corrected(title, column, text).unwrap();
        assert_eq!((trips.len(), skipped.len()), (4, 0), "{title}");
    }
    assert!(matches!(corrected("Week 24,bonus $8", "Date", ""), Err(ImportError::LeftOut(_))));
    assert!(matches!(corrected("Week 24", "Time", "bonus $8"), Err(ImportError::LeftOut(_))));
}

#[test]
fn a_further_column_of_unknown_words_beside_our_own_is_asked_about() {
    let table = |heading: &str, cells: [&str; 2]| {
        let row = |at: usize| {
            format!("2024-06-1{at}T12:00:00-05:00,chicago,uber,ride,900,0,5000,1000,0,0,,100,{}", cells[at])
        };
        let own = "started_at,city,platform,service,duration_s,wait_s,distance_m,base_pay_cents,tip_cents,bonus_cents,\
                   rider_fare_cents,surge_pct";
        open(&[&format!("{own},{heading}"), &row(0), &row(1)], json!({})).questions().len()
    };
    assert_eq!([table("ergebnis", ["fertig", "abgebrochen"]), table("ergebnis", ["", "abgebrochen"])], [1, 1]);
    assert_eq!([table("quelle", ["app", "app"]), table("language", ["fr", "en"])], [0, 0]);
}
