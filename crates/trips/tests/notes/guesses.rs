//! Nothing is saved on a guess. `web/test/guessing.test.ts` draws many more such tables.

use super::*;

fn lost(outcome: Result<Imported, ImportError>) -> Vec<(usize, String)> {
    let Err(ImportError::LeftOut(lost)) = outcome else { panic!("{outcome:?}") };
    lost.into_iter().map(|it| (it.place.row, it.reason)).collect()
}

fn asked(lines: &[&str], said: Value) -> Vec<String> {
    open(lines, said).questions().into_iter().map(|it| it.column).collect()
}

#[test]
fn the_usual_trip_is_judged_with_the_length_that_would_be_saved() {
    let rows = [(25, 1025), (22, 1200), (20, 675), (18, 875), (28, 1060), (24, 1010), (21, 870)];
    let rows =
        rows.map(|(minutes, cents)| format!("2024-06-13,17:00,{minutes},{},{}", minutes / 5, f64::from(cents) / 100.0));
    let table = [HEADINGS, &rows.join("\n")];
    let shared = |answer| saying(&[("real_trips", "all"), ("shared_time", answer)]);
    assert_eq!(proposed(read(&table, shared("perhaps"))), [("shared_time", (2..=8).collect())]);
    assert!(complaint(&table, shared("yes")).contains("the usual trip here pays 1"));
    assert_eq!(trips(&table, shared("no")).iter().map(|it| it.duration_s).sum::<u32>(), 158 * 60);
}

#[test]
fn notes_share_no_time_unasked_and_an_apps_records_only_a_handover() {
    let rows = ["2024-06-13,17:00,17:30", "2024-06-13,17:28,17:50"];
    let said = saying(&[("shared_time", "yes")]);
    assert_eq!(times("Date,Start,End", &rows, said), ["2024-06-13 17:00 29", "2024-06-13 17:28 21"]);
    let table = [HEADINGS, "2024-06-13,17:00,30,4,8", "2024-06-13,17:29,30,5,9"];
    assert_eq!(proposed(read(&table, json!({}))), [("shared_time", vec![2, 3])]);

    let recorded = |seconds| activities(json!([{"duration": seconds}, {}]));
    assert_eq!(trips(&[&recorded(3700)], json!({}))[1].duration_s, 1150);
    assert_eq!(proposed(read(&[&recorded(4000)], json!({}))), [("shared_time", vec![1, 2])]);
}

#[test]
fn a_date_is_carried_past_a_long_pause_unasked_only_if_the_next_date_leaves_no_day_between() {
    let day = "2024-06-13,13:30,25,4,8\n,14:20,35,7,11\n,19:05,20,3,7\n,19:40,22,5,9.50";
    for below in ["", "2024-06-15,17:00,18,3,6"] {
        assert_eq!(proposed(read(&[HEADINGS, day, below], json!({}))), [("date_above", vec![4, 5])], "{below}");
    }
    assert_eq!(trips(&[HEADINGS, day], saying(&[("date_above", "yes")])).len(), 4);
    for below in ["2024-06-14,17:00,18,3,6", "2024-06-12,17:00,18,3,6"] {
        assert_eq!(trips(&[HEADINGS, day, below], json!({})).len(), 5);
    }
}

#[test]
fn a_year_that_is_written_once_holds_for_the_rows_below_on_the_drivers_word() {
    let dated = ["12/30/2024,19:30,25", "12/31,21:20,35", "1/2,17:05,20"];
    let in_a_column = ["12/30,2024,19:30,25", "12/31,,21:20,35", "1/2,,17:05,20"];
    for (headings, rows) in [("Date,Time,Minutes", dated), ("Date,Year,Time,Minutes", in_a_column)] {
        let driven = ["2024-12-30 19:30 25", "2024-12-31 21:20 35", "2025-01-02 17:05 20"];
        assert_eq!(times(headings, &rows, saying(&[("year_above", "yes")])), driven);
    }
    for (dates, last) in [
        ("12/29/2023 3/14", "2024-03-14"),
        ("10/28/2023 1/14", "2024-01-14"),
        ("1/20/2024 11/14", "2024-11-14"),
        ("1/14/2024 12/30", "2023-12-30"),
        ("6/20/2024 6/18", "2024-06-18"),
        ("3/14/2024 2/20 2/15 1/17 9/30", "2023-09-30"),
    ] {
        let rows = Vec::from_iter(dates.split(' ').map(|it| format!("{it},19:30,25")));
        let said = saying(&[("year_above", "yes"), ("real_trips", "all")]);
        let read = times("Date,Time,Minutes", &Vec::from_iter(rows.iter().map(String::as_str)), said);
        assert_eq!(&read[rows.len() - 1][..10], last, "{dates}");
    }
    let table = [HEADINGS, "6/13/2024,19:30,25,4,8", "6/14,21:20,35,7,11"];
    assert_eq!(proposed(read(&table, json!({}))), [("year_above", vec![3])]);
    assert_eq!(odd_cells(read(&table, saying(&[("year_above", "no")]))), [(3, "Date".into())]);
}

#[test]
fn a_row_that_is_months_out_of_its_turn_is_asked_for_its_year_and_moves_no_other() {
    for (dates, late) in [
        ("6/13/2024 6/22 4/17 6/23 6/24", "4/17/2024"),
        ("6/13/2024 6/22 4/17 4/18 6/24", "4/17/2024"),
        ("6/13/2024 6/22 4/17", "4/17/2024"),
        ("8/13/2024 8/22 1/15 8/23 8/24", "1/15/2024"),
        ("2/13/2024 2/22 12/20 2/23 2/24", "12/20/2023"),
        ("6/24/2024 6/23 8/17 6/22 6/21 6/20", "8/17/2024"),
    ] {
        let row = |(at, date)| format!("{date},19:30,25,4.{at},8.{at}5");
        let rows = Vec::from_iter(dates.split(' ').enumerate().map(row));
        let mut table = Vec::from_iter([HEADINGS].into_iter().chain(rows.iter().map(String::as_str)));
        let said = || saying(&[("year_above", "yes"), ("real_trips", "all")]);
        assert_eq!(odd_cells(read(&table, said()))[0], (4, "Date".into()), "{dates}");
        let corrected = row((2, late));
        table[3] = &corrected;
        let mut years = Vec::from_iter(trips(&table, said()).iter().map(|it| it.started_at.to_string()));
        years.retain(|it| it.starts_with("2024"));
        assert_eq!(years.len(), rows.len() - usize::from(late.ends_with("2023")), "{dates}");
    }
}

#[test]
fn a_date_is_carried_past_a_break_only_on_the_drivers_word_and_never_past_another_day() {
    let table = |line| [HEADINGS, "2024-06-13,13:30,25,4,8", ",14:20,35,7,11", line, ",17:05,20,3,7"];
    for line in ["", "Total,,,,19", ",lunch,,,"] {
        let said = |answer| saying(&[("real_trips", "all"), ("date_above", answer)]);
        assert_eq!(proposed(read(&table(line), json!({}))), [("date_above", vec![5])], "{line}");
        assert_eq!(trips(&table(line), said("yes"))[2].started_at.to_string(), "2024-06-13T17:05:00-05:00");
        assert_eq!(odd_cells(read(&table(line), said("no"))), [(5, "Date".into())]);
    }
    for line in [",6/14/2024,,,", ",,Friday,,", ",,,June 14,"] {
        assert_eq!(odd_cells(read(&table(line), json!({}))), [(5, "Date".into())], "{line}");
    }
}

#[test]
fn a_carried_date_goes_by_the_drivers_clock_and_leaves_a_night_to_its_own_question() {
    let rows = ["2024-06-13,11:30,25", ",12:20,35", ",6:10,20"];
    assert_eq!(
        times("Date,Time,Minutes", &rows, saying(&[("clock", "from-10am"), ("date_above", "yes")]))[2],
        "2024-06-13 18:10 20"
    );
    let rows = ["2024-06-13,11:30 PM,25", ",12:20 AM,35"];
    assert_eq!(times("Date,Time,Minutes", &rows, saying(&[("next_day", "yes")]))[1], "2024-06-14 00:20 35");
}

#[test]
fn a_cell_that_cannot_be_read_is_shown_as_the_file_has_it() {
    let table = ["Date,Time,Miles,Base Pay", "2024-06-13,13:30-13:55,4,8", "2024-06-13,14:20-14:75,7,11"];
    let Err(ImportError::LeftOut(lost)) = read(&table, json!({})) else { panic!() };
    assert_eq!(json!(lost[0].cell), json!({"column": "Time", "text": "14:20-14:75"}));
}

#[test]
fn an_amount_on_a_line_that_is_no_trip_is_dropped_only_by_agreement() {
    let table = |line| [line, "Date,Time,Minutes,Miles,Base Pay,Cash", "2024-06-13,13:30,25,4,8,"];
    assert_eq!(lost(read(&table("Weekly bonus $8"), json!({})))[0].0, 1);
    assert_eq!(trips(&table("Total earned: $8.00"), json!({})).len(), 1);
    let below = |line| [&table("")[1..], &[line]].concat();
    for line in [",,,,,10", "Total,,,,8,$10", ",,,3.5,,", ",,,,,,got $10"] {
        assert_eq!(lost(read(&below(line), json!({})))[0].0, 3, "{line}");
        assert_eq!(trips(&below(line), saying(&[("leave_out", "1")])).len(), 1);
    }
    let added = json!({"tip_cents": {"plus": [{"column": "Cash"}]}});
    assert_eq!(lost(read(&below(",,,,,10"), added)), [(3, "it has \"10\" under Cash, and is no trip".into())]);
    assert_eq!(trips(&below(",,,,,10"), json!({"ignored": ["Cash"]})).len(), 1);
}

#[test]
fn totals_may_go_by_the_app() {
    let rows = ["2024-06-13,13:30,25,4,8,Uber", "2024-06-13,14:20,35,7,11,Lyft", "2024-06-13,17:05,20,3,7,Uber"];
    let said = || json!({"service": {"value": "ride"}});
    let table = |ubers| ["Date,Time,Minutes,Miles,Base Pay,App", rows[0], rows[1], rows[2], ubers, "Lyft total,,,,11,"];
    assert_eq!(trips(&table("Total,,,,15,Uber"), said()).len(), 3);
    assert!(complaint(&table("Total,,,,16,Uber"), said()).starts_with("row 5 gives $16.00"));
}

#[test]
fn a_part_of_the_date_or_of_the_place_is_asked_about_if_it_is_not_its_rows() {
    for (heading, right, wrong) in [
        ("Month", "6", "3"),
        ("Mes", "junio", "marzo"),
        ("Day", "Mon", "Wed"),
        ("Día", "lunes", "mar"),
        ("Quarter", "Q2", "Q1"),
        ("Week of", "2024-06-02", "2024-03-03"),
        ("Week", "23", "10"),
        ("State", "IN", "KS"),
        ("Address", "\"5 Elm St, Gary, IN 46402\"", "\"5 Elm St, Manhattan, KS 66502\""),
    ] {
        let asked = |cell| asked(&[&format!("{HEADINGS},{heading}\n2024-06-03,19:30,25,4,8,{cell}")], json!({}));
        assert_eq!([asked(right), asked(wrong)], [vec![], vec![heading]]);
    }
    let days = |[a, b, c]: [u8; 3]| {
        let rows = format!("2024-03-06,19:30,25,4,8,{a}\n2024-04-06,19:30,25,5,9,{b}\n2024-05-06,19:30,25,5,7,{c}");
        asked(&[&format!("{HEADINGS},Day"), &rows], json!({})).len()
    };
    assert_eq!([[6, 6, 6], [3, 6, 1], [1, 2, 3], [3, 4, 5]].map(days), [0, 0, 0, 1]);
    let zip = |zip| asked(&[&format!("{HEADINGS},City,ZIP\n2024-06-03,19:30,25,4,8,Manhattan,{zip}")], json!({})).len();
    assert_eq!(["10001", "66502"].map(zip), [0, 1]);
    let table = [HEADINGS, "Thu 6/13/2024,19:30,25,4,8", "Thu 6/14/2024,19:30,25,5,9"];
    assert_eq!(odd_cells(read(&table, json!({}))), [(3, "Date".into())]);
}

#[test]
fn a_year_beside_a_car_is_the_trips_only_on_the_drivers_word() {
    let table = ["Date,Time,Minutes,Miles,Base Pay,Car,Year", "6/13,19:30,25,4,8,Prius,2015"];
    assert_eq!(proposed(read(&table, json!({}))), [("year_of_trips", vec![2])]);
    assert_eq!(open(&table, json!({})).unused(), ["Car"]);
    assert!(trips(&table, saying(&[("year_of_trips", "no")])).is_empty());
}

#[test]
fn midnight_in_utc_is_not_taken_for_a_date_if_it_is_the_very_time_of_the_start() {
    let table = [HEADINGS, "2024-06-14T00:00:00Z,7:00 PM,25,4,8"];
    assert!(read(&table, in_chicago()).unwrap().skipped[0].reason.contains("7:00 PM on the day before"));
}

#[test]
fn a_start_that_the_driver_gives_is_on_their_citys_clock() {
    let table = ["Date,Minutes,Miles,Base Pay", "2024-06-13,25,4,8"];
    let read = trips(&table, saying(&[("started_at", "5:00PM")]));
    assert_eq!(read[0].started_at.to_string(), "2024-06-13T17:00:00-05:00");
}

#[test]
fn a_heading_with_an_offset_gets_no_advice_that_would_move_its_trips() {
    let table = ["Start (UTC-05:00),Minutes,Miles,Base Pay", "2024-06-13 19:30,25,4,8"];
    let imported = read(&table, json!({"started_at": {"column": "Start (UTC-05:00)"}})).unwrap();
    assert!(imported.skipped[0].reason.ends_with("take that out of the heading"));
}

#[test]
fn equal_rows_count_once_unasked_only_if_an_id_shows_that_they_are_one() {
    let row = "2024-06-13,19:30,25,4,8,4411";
    assert_eq!(trips(&[&format!("{HEADINGS},Order ID"), row, row], json!({})).len(), 1);
    assert_eq!(proposed(read(&[&format!("{HEADINGS},ZIP"), row, row], json!({}))), [("copies", vec![3])]);
    let two_ids = activities(json!([{"hour": 15}, {"hour": 15, "id": "b"}]));
    assert_eq!(proposed(read(&[&two_ids], json!({}))), [("copies", vec![2])]);
}

#[test]
fn one_ride_under_two_ids_is_asked_about_though_its_records_differ() {
    let earlier = json!({"start_date": "2024-06-15T14:56:00Z", "duration": 1440, "id": "a"});
    for other in
        [json!({"hour": 15}), json!({"hour": 15, "distance": "3.8", "income": {"currency": "USD", "pay": "9"}})]
    {
        let twice = activities(json!([earlier, other]));
        assert_eq!(doubts(read(&[&twice], json!({}))), [(2, "it may be a copy of row 1".into())]);
    }
}

#[test]
fn an_activity_that_had_a_surge_is_saved_with_none_only_on_the_drivers_word() {
    let argyle = activities(json!([false, true].map(|it| json!({"circumstances": {"is_surge": it}}))));
    assert_eq!(proposed(read(&[&argyle], json!({}))), [("no_surge", vec![2])]);
    assert_eq!(["yes", "no"].map(|it| trips(&[&argyle], saying(&[("no_surge", it)])).len()), [2, 1]);
}

#[test]
fn money_that_a_driver_adds_to_an_apps_export_is_asked_about() {
    let argyle = activities(json!([{"cash": "5.00", "metadata": {"tip_in_hand": "2.00", "build": "7"}}]));
    assert_eq!(asked(&[&argyle], json!({})), ["cash", "metadata.tip_in_hand"]);

    let list = "Status,request_time,begintrip_time,dropoff_time,trip_distance_miles,base_fare_usd,courier_commission_rate,Tips\n\
                completed,2024-06-13 19:30:05,2024-06-13 19:34:00,2024-06-13 19:55:05,4.2,1.50,0.25,5";
    let payments = format!(
        "Local Amount,Classification,Category,City Name,Currency Code,Local Timestamp\n{FARE},Chicago,USD,2024-06-13 19:30:05"
    );
    let opened =
        Opened::new(vec![("trips.csv".into(), list.into()), ("payments.csv".into(), payments.into())], None).unwrap();
    let read = |said| import(&opened.clone().hear(&serde_json::from_value(said).unwrap()).unwrap(), &schema());
    assert_eq!(read(json!({})).unwrap_err().to_string(), "it is not known what to do with Tips (added)");
    let added = json!({"fields": {"tip_cents": {"plus": [{"column": "Tips (added)"}]}}});
    assert_eq!(read(added).unwrap().trips[0].tip_cents, 500);
}

mod open_bugs {
    use super::*;

    /// FI5. The last trip was on the 14th. The file is also that of a driver who drove all three on the 13th.
    #[test]
    #[should_panic(expected = "it is saved as it stands")]
    fn a_new_day_that_seems_to_go_on_with_the_last_shift_is_asked_about() {
        let table = [HEADINGS, "2024-06-13,13:30,25,4,8", ",14:20,35,7,11", ",15:05,20,3,7"];
        assert!(read(&table, json!({})).is_err(), "it is saved as it stands");
    }
}
