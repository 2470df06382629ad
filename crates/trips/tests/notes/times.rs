use super::*;

#[test]
fn a_date_with_no_year_is_blamed_itself() {
    let lines = [HEADINGS, "12/14,18:00,30,4,8", "2024-06-13,17:00,30,4,8"];
    let Err(ImportError::LeftOut(lost)) = read(&lines, json!({})) else { panic!("nothing is lost") };
    assert_eq!(lost[0].reason, "Date: \"12/14\" has no year");
}

#[test]
fn a_range_gives_the_start_and_the_end() {
    for [a, b, c] in [
        ["19:30-19:55", "21:20-21:55", "17:05-17:25"],
        ["7:30-7:55 PM", "9:20 pm – 9:55", "5:05pm to 5:25pm"],
        ["19:30:00 - 19:55:00", "21:20:00 - 21:55:00", "17:05:00 - 17:25:00"],
    ] {
        let rows = [format!("2024-06-13,{a}"), format!("2024-06-13,{b}"), format!("2024-06-14,{c}")];
        assert_eq!(times("Date,Time", &rows.each_ref().map(String::as_str), json!({})), DRIVEN);
        let dated = rows.each_ref().map(|it| it.replace(',', " "));
        let said = json!({"started_at": {"column": "Slot"}});
        assert_eq!(times("Slot", &dated.each_ref().map(String::as_str), said), DRIVEN);
    }
    assert_eq!(times("Date,Time", &["2024-06-13,11:45-12:10 PM"], json!({})), ["2024-06-13 11:45 25"]);
}

#[test]
fn the_end_of_a_range_is_never_taken_for_an_offset_nor_an_offset_for_an_end() {
    let said = || json!({"clock": {"value": "24-hour"}, "started_at": {"zone": "America/Chicago"}});
    let rows = ["2024-06-13,09:30-10:00,30", "2024-06-14,07:35-08:00,25"];
    assert_eq!(times("Date,Time,Minutes", &rows, said()), ["2024-06-13 09:30 30", "2024-06-14 07:35 25"]);
    assert_eq!(times("Date,Time", &["2024-06-13,08:40-10:00"], said()), ["2024-06-13 08:40 80"]);
    assert_eq!(
        times("Date,Time", &["2024-06-13,12:30-01:00"], json!({"clock": {"value": "pm"}})),
        ["2024-06-13 12:30 30"]
    );
    let rows = ["2024-06-13 04:30-05:00,25", "2024-06-13 10:20-05:00,35", "2024-06-13 17:05-05:00,20"];
    let driven = ["2024-06-13 04:30 25", "2024-06-13 10:20 35", "2024-06-13 17:05 20"];
    assert_eq!(times("Start,Minutes", &rows, said()), driven);
}

#[test]
fn a_date_with_a_time_of_its_own_is_put_on_the_drivers_clock() {
    for [a, b, c] in [
        ["2024-06-14T00:30:00.000Z", "2024-06-14T02:20:00.000Z", "2024-06-14T22:05:00.000Z"],
        ["2024-06-14T00:58:12+00:00", "2024-06-14T04:10:00+00:00", "2024-06-15T01:00:00+00:00"],
        ["2024-06-14T02:30:00+02:00", "2024-06-14T04:20:00+02:00", "2024-06-15T00:05:00+02:00"],
        ["6/14/2024 0:30 UTC", "6/14/2024 2:20 UTC", "6/14/2024 22:05 UTC"],
        // These are only dates, or are on that clock already.
        ["2024-06-13T00:00:00Z", "2024-06-13T00:00:00Z", "2024-06-14T00:00:00Z"],
        ["2024-06-13T04:00:00Z", "2024-06-13T04:00:00Z", "2024-06-14T04:00:00Z"],
        ["2024-06-13T19:30:00Z", "2024-06-13T21:20:00Z", "2024-06-14T17:05:00Z"],
        ["2024-06-13 23:40", "2024-06-14 00:05", "2024-06-14 08:15"],
    ] {
        let rows = [format!("{a},7:30 PM,25"), format!("{b},9:20 PM,35"), format!("{c},5:05 PM,20")];
        assert_eq!(times("Date,Time,Minutes", &rows.each_ref().map(String::as_str), in_chicago()), DRIVEN, "{a}");
    }
    let unmarked = [HEADINGS, "2024-06-14 00:30,7:30 PM,25,4,8", "2024-06-14 22:05,5:05 PM,20,3,7"];
    assert_eq!(odd_cells(read(&unmarked, json!({}))), [(2, "Date".into())]);
}

#[test]
fn a_time_that_is_headed_local_is_not_moved_by_a_z() {
    let spans = [["13T19:30", "13T19:55"], ["13T21:20", "13T21:55"], ["14T17:05", "14T17:25"]];
    for (headings, zone) in [
        ("Local Request Timestamp,Local Dropoff Timestamp", ".000Z"),
        ("request_timestamp_local,dropoff_timestamp_local", "+00:00"),
        ("Start (local),End (local)", " UTC"),
    ] {
        let rows = spans.map(|[start, end]| format!("2024-06-{start}:00{zone},2024-06-{end}:00{zone}"));
        assert_eq!(times(headings, &rows.each_ref().map(String::as_str), in_chicago()), DRIVEN);
    }
}

#[test]
fn a_start_is_worked_out_from_an_end_and_a_length() {
    let rows = ["2024-06-13,19:55,25", "2024-06-13,21:55,35", "2024-06-14,17:25,20"];
    assert_eq!(times("Date,Dropoff Time,Minutes", &rows, json!({})), DRIVEN);
    assert_eq!(times("Date,Back,Minutes", &rows, json!({"ended_at": {"column": "Back"}})), DRIVEN);
    assert_eq!(times("Delivered at,Duration", &["6/14/2024 12:10 AM,25 min"], json!({})), ["2024-06-13 23:45 25"]);
    let bare = ["Date,End,Minutes,Miles,Pay", "6/3/2024,7:55,25,4,8"];
    assert_eq!(complaint(&bare, json!({})), "it does not give clock (AM or PM), the unit of started_on");
}

#[test]
fn lengths_are_read_as_programs_write_them() {
    for [a, b] in
        [["0 days 00:25:00", "0 days 01:05:00.250000"], ["PT25M", "P0DT1H5M0S"], ["25 min.", "\"1 hr, 5 min\""]]
    {
        let rows = [format!("2024-06-13 19:30,{a}"), format!("2024-06-13 21:20,{b}")];
        let read = times("Start,Duration", &rows.each_ref().map(String::as_str), json!({}));
        assert_eq!(read, ["2024-06-13 19:30 25", "2024-06-13 21:20 65"]);
    }
}

#[test]
fn a_time_may_name_its_zone() {
    for [a, b, c] in [
        ["2024/06/13 7:30:00 PM CDT", "2024/06/13 9:20:00 PM CDT", "2024/06/14 5:05:00 PM CDT"],
        ["6/13/2024 7:30 PM CST", "6/13/2024 9:20 PM (CT)", "6/14/2024 5:05 PM Central"],
        ["2024-06-13 20:30 EDT", "2024-06-13 19:20 PDT", "2024-06-14 18:05 EST"],
        [
            "6/13/2024 7:30 PM GMT-5",
            "6/14/2024 2:20 AM UTC",
            "Fri Jun 14 2024 17:05:00 GMT-0500 (Central Daylight Time)",
        ],
    ] {
        let rows = [format!("{a},25"), format!("{b},35"), format!("{c},20")];
        assert_eq!(times("Timestamp,Minutes", &rows.each_ref().map(String::as_str), in_chicago()), DRIVEN, "{a}");
    }
    assert_eq!(
        times("Date,Start,End", &["2024-06-13,8:30 PM ET,8:55 PM"], json!({"city_clock": {"value": "yes"}})),
        DRIVEN[..1]
    );
    assert_eq!(complaint(&[HEADINGS, "2024-06-13,7:30 CDT,25,4,8"], json!({})), "it does not give clock (AM or PM)");
}

#[test]
fn a_date_is_put_together_from_its_columns() {
    for (headings, [first, second]) in [
        ("Year,Date", ["2024,6/13", "2024,6/14"]),
        ("Date,Year", ["Thu Jun 13,2024", "14-Jun,2024"]),
        ("Year,Month,Day", ["2024,6,13", "2024,6,14"]),
        ("Día,Mes,Año", ["13,junio,2024", "14,junio,2024"]),
    ] {
        let rows = [format!("{first},19:30,25"), format!("{first},21:20,35"), format!("{second},17:05,20")];
        assert_eq!(times(&format!("{headings},Time,Minutes"), &rows.each_ref().map(String::as_str), json!({})), DRIVEN);
    }
    assert_eq!(times("Year,Start,Minutes", &["2024,6/13 7:30 PM,25"], json!({})), DRIVEN[..1]);
}

#[test]
fn a_date_on_each_days_first_row_does_for_the_rest_unless_a_day_may_be_unmarked() {
    let rows = ["2024-06-13,19:30,25", ",21:20,35", "2024-06-14,17:05,20"];
    assert_eq!(times("Date,Time,Minutes", &rows, json!({})), DRIVEN);
    let said = json!({"started_on": {"value": "2024-06-12"}});
    assert_eq!(times("Date,Time,Minutes", &rows, said)[1], "2024-06-12 21:20 35");
    let next_morning = [HEADINGS, "2024-06-13,19:30,25,4,8", ",21:20,35,7,11", ",08:15,20,3,7"];
    assert_eq!(odd_cells(read(&next_morning, json!({}))), [(4, "Date".into())]);
    let forgotten = [HEADINGS, "2024-06-13,13:30,25,4,8", "2024-06-13,15:20,35,7,11", ",18:15,20,3,7"];
    assert_eq!(odd_cells(read(&forgotten, json!({}))), [(4, "Date".into())]);
}

#[test]
fn a_city_gives_the_zone_and_the_currency_unless_they_could_change_a_figure() {
    let table = [HEADINGS, "2024-06-13,19:30,25,4,8"];
    assert_eq!(trips(&table, json!({}))[0].started_at.to_string(), "2024-06-13T19:30:00-05:00");
    assert_eq!(complaint(&table, json!({"city": {"value": "toronto"}})), "it does not give currency, the time zone");
    assert_eq!(
        complaint(&["Start,Minutes,Miles,Pay", "2024-06-14T00:30Z,25,4,8"], json!({})),
        "it does not give the time zone"
    );
}

#[test]
fn a_start_that_is_worked_out_across_a_change_of_clocks_is_what_the_clock_showed() {
    let start = |row| times("Date,Dropoff Time,Minutes", &[row], json!({}));
    assert_eq!(start("2024-03-10,3:10 AM,25"), ["2024-03-10 01:45 25"]);
    assert_eq!(start("2024-11-03,2:10 AM,40"), ["2024-11-03 01:30 40"]);
    let twice = ["Date,Dropoff Time,Minutes,Miles,Pay", "2024-11-03,1:10 AM,25,4,8", "2024-11-04,1:10 AM,20,5,9"];
    assert!(format!("{:?}", read(&twice, json!({})).unwrap_err()).contains("its start is not known"));
}

#[test]
fn an_activity_in_another_zone_than_its_citys_is_saved_only_on_the_drivers_word() {
    let starts = |zones: [&str; 2], said: Value| {
        let imported = read(&[&activities(json!(zones.map(|it| json!({"timezone": it}))))], said).unwrap();
        let starts = imported.trips.iter().map(|it| it.started_at.local().format("%R").to_string());
        Vec::from_iter(starts.chain(imported.skipped.into_iter().map(|it| it.reason)))
    };
    let moved = ["America/Winnipeg", "America/New_York"];
    let why = "timezone: \"America/New_York\" is not the time zone of chicago, so the trip may be from another city";
    assert_eq!(starts(moved, json!({})), ["10:00", why]);
    assert_eq!(starts(moved, in_chicago()), ["10:00", "11:00"]);
    assert_eq!(starts(moved, json!({"started_at": {"zone": "America/New_York"}})), ["10:00", "12:00"]);
    assert_eq!(starts(["UTC"; 2], json!({})), ["10:00", "11:00"]);

    let why = "timezone: \"UTC\" is in UTC, and the time zone is not known";
    assert_eq!(starts(["America/Toronto", "UTC"], json!({"city": {"value": "toronto"}})), ["11:00", why]);
}

#[test]
fn a_range_may_have_a_bare_hour_at_either_end() {
    let rows = ["2024-06-13,7 to 7:25pm", "2024-06-13,9:25pm-10", "2024-06-14,11-12:05 PM"];
    assert_eq!(
        times("Date,Time", &rows, json!({})),
        ["2024-06-13 19:00 25", "2024-06-13 21:25 35", "2024-06-14 11:00 65"]
    );
    assert_eq!(times("Date,Time", &rows[..1], json!({})), ["2024-06-13 19:00 25"]);
}
