//! The ways in which a table names its time zone, each held to the clock of the city.

use super::*;

const TIMES: [&str; 3] = ["6/13/2024,7:30 PM,25", "6/13/2024,9:20 PM,35", "6/14/2024,5:05 PM,20"];

#[test]
fn a_zone_in_a_heading_or_in_a_column_is_as_good_as_one_after_each_time() {
    let beside = |zone| TIMES.map(|it| format!("{it},{zone}"));
    let tables = |zone: &str| {
        let in_heading = (format!("Date,Time ({zone}),Minutes"), TIMES.map(String::from));
        [in_heading, ("Date,Time,Minutes,Time zone".into(), beside(zone.to_owned()))]
    };
    for (headings, rows) in ["CT", "CDT", "Central"].into_iter().flat_map(tables) {
        assert_eq!(times(&headings, &rows.each_ref().map(String::as_str), json!({})), DRIVEN, "{headings}");
    }
    for ((headings, rows), key) in tables("ET").into_iter().zip(["heading_zone", "city_clock"]) {
        let table = format!("{headings},Miles,Base Pay\n{},4,8", rows[0]);
        assert_eq!(proposed(read(&[&table], json!({}))), [(key, vec![2])], "{headings}");
        let moved = trips(&[&table], saying(&[(key, "yes")]));
        assert_eq!(moved[0].started_at.to_string(), "2024-06-13T18:30:00-05:00");
    }
}

#[test]
fn a_heading_moves_no_time_without_the_drivers_word_since_it_may_speak_of_an_estimate() {
    for headings in ["Date,Start,End (est.)", "Date,Start time (est),End", "Date,START (EST),END"] {
        let table = format!("{headings},Miles,Base Pay\n6/13/2024,13:00,13:25,4,8");
        assert_eq!(proposed(read(&[&table], in_chicago())), [("heading_zone", vec![2])], "{headings}");
        let read = |answer| times(headings, &["6/13/2024,13:00,13:25"], saying(&[("heading_zone", answer)])).remove(0);
        assert_eq!(["yes", "no"].map(read), ["2024-06-13 12:00 25", "2024-06-13 13:00 25"]);
    }
}

#[test]
fn a_time_under_a_heading_with_the_drivers_zone_is_put_on_the_clock_of_its_rows_city() {
    for headings in ["Start (ET),End", "Start,End (ET)"] {
        let header = format!("Date,{headings},City,Miles,Base Pay");
        let table = [&header, "6/13/2024,13:00,13:25,Chicago,4,8", "6/20/2024,16:00,16:20,Toronto,5,9"];
        let said = |answers: &[(&str, &str)]| {
            let mut said = saying(answers);
            said["city"] = json!({"column": "City"});
            said["currency"] = json!({"value": "usd"});
            said["started_at"] = json!({"zone": "America/New_York"});
            said
        };
        assert_eq!(proposed(read(&table, said(&[]))), [("heading_zone", vec![2]), ("city_clock", vec![2])]);
        let starts = |answer| {
            let trips = trips(&table, said(&[("heading_zone", answer), ("city_clock", answer)]));
            Vec::from_iter(trips.iter().map(|it| it.started_at.local().format("%R").to_string()))
        };
        assert_eq!(["yes", "no"].map(starts), [["12:00", "16:00"], ["13:00", "16:00"]], "{headings}");
    }
}

#[test]
fn a_column_of_zones_yields_to_the_driver_and_is_asked_about_if_a_time_names_another() {
    let table = |time| format!("{HEADINGS},Time zone\n6/13/2024,{time},25,4,8,ET");
    let ignored = trips(&[&table("7:30 PM")], json!({"ignored": ["Time zone"]}));
    assert_eq!(ignored[0].started_at.to_string(), "2024-06-13T19:30:00-05:00");
    assert_eq!(complaint(&[&table("7:30 PM CT")], json!({})), "it is not known what to do with Time zone");
}

#[test]
fn a_trip_that_begins_in_summer_time_and_ends_in_winter_time_has_its_true_length() {
    let rows = ["2024-11-03,1:50 AM CDT,1:15 AM CST", "2024-11-03,12:10 PM CDT,12:40 PM CST"];
    assert_eq!(times("Date,Start,End", &rows, json!({})), ["2024-11-03 01:50 25", "2024-11-03 12:10 30"]);
    // People write CST all the year round, so by itself it does not say which of the two hours is meant.
    let table = ["Date,Start,End,Miles,Base Pay", "2024-11-03,12:50 AM CST,1:15 AM CST,4,8"];
    assert!(read(&table, json!({})).unwrap().trips.is_empty());
}

#[test]
fn an_offset_of_the_citys_other_season_is_put_to_the_driver() {
    let table = ["Start,Minutes,Miles,Pay", "2024-01-13T17:30:00-05:00,20,4,8.25", "2024-06-13T17:30:00-05:00,20,5,9"];
    assert_eq!(proposed(read(&table, json!({}))), [("other_season", vec![2])]);
    let start = |answer| trips(&table, saying(&[("other_season", answer)]))[0].started_at.to_string();
    assert_eq!(["yes", "no"].map(start), ["2024-01-13T16:30:00-06:00", "2024-01-13T17:30:00-05:00"]);
}

#[test]
fn an_offset_is_held_to_the_drivers_zone_in_a_city_that_is_not_among_the_usual_ones() {
    let in_toronto = |zone: Option<&str>| json!({"city": {"value": "toronto"}, "currency": {"value": "usd"}, "started_at": {"zone": zone}});
    let notes = "Start,Minutes,Miles,Pay\n2024-06-15T08:00:00-07:00,25,4,8";
    let argyle = activities(json!([{"timezone": "America/Los_Angeles"}, {"timezone": "America/Toronto"}]));
    for file in [notes, &argyle] {
        assert!(complaint(&[file], in_toronto(None)).contains("the time zone"), "{file}");
        let start = trips(&[file], in_toronto(Some("America/Toronto")))[0].started_at;
        assert_eq!(start.to_string(), "2024-06-15T11:00:00-04:00");
    }
    assert_eq!(trips(&[&activities(json!([{"timezone": "America/Toronto"}]))], in_toronto(None)).len(), 1);
}

#[test]
fn the_offsets_of_a_smaller_city_need_no_answer_if_they_are_its_own() {
    let read = |offset| {
        let notes = format!("Start,Minutes,Miles,Pay\n2024-06-15T08:00:00{offset},25,4,8");
        read(&[&notes], saying(&[("city", "tulsa"), ("currency", "usd")]))
    };
    assert_eq!(read("-05:00").unwrap().trips.len(), 1);
    assert_eq!(proposed(read("-06:00")), [("other_season", vec![2])]);
    assert!(read("-07:00").unwrap_err().to_string().contains("the time zone"));
}

/// Its clocks did not go back in November 2026.
#[test]
fn a_time_in_utc_is_put_on_vancouvers_clock() {
    let said = json!({"started_at": {"zone": "america/vancouver"}});
    assert_eq!(times("Start,Minutes", &["2026-12-01T07:30Z,25"], said), ["2026-12-01 00:30 25"]);
}
