use super::*;

fn all_are_trips() -> Value {
    json!({"real_trips": {"value": "all"}, "shared_time": {"value": "yes"}})
}

#[test]
fn orders_that_were_carried_together_share_their_time() {
    let pair = ["2024-06-13,17:48,18:09", "2024-06-13,17:52,18:20", "2024-06-13,18:20,18:40"];
    let shared = ["2024-06-13 17:48 12.5", "2024-06-13 17:52 19.5", "2024-06-13 18:20 20"];
    assert_eq!(times("Date,Start,End", &pair, all_are_trips()), shared);
    let nested = ["2024-06-13 23:50,40", "2024-06-13 23:56,18", "2024-06-14 00:02,6"];
    let shared = ["2024-06-13 23:50 30", "2024-06-13 23:56 8", "2024-06-14 00:02 2"];
    assert_eq!(times("Start,Minutes", &nested, all_are_trips()), shared);
}

#[test]
fn a_stack_keeps_its_length_to_the_second_and_each_trip_is_known_by_its_whole_span() {
    let argyle = activities(json!([
        {"duration": 1201},
        {"id": "b", "start_date": "2024-06-15T15:00:01Z", "employer": "lyft"},
        {"id": "c", "start_date": "2024-06-15T15:00:03Z", "duration": 1300},
    ]));
    let Imported { trips, origin: Origin::Export { traits }, shared_s, .. } =
        read(&[&argyle], all_are_trips()).unwrap()
    else {
        panic!()
    };
    assert_eq!(Vec::from_iter(trips.iter().map(|it| it.duration_s)), [401, 401, 501]);
    assert_eq!(Vec::from_iter(traits.into_iter().flatten().map(|it| it.span_s)), [1201, 1200, 1300]);
    assert_eq!(shared_s, 1201 + 1200 + 1300 - 1303);
}

#[test]
fn a_drive_to_the_pickup_is_not_taken_to_overlap_the_next_trip() {
    let rows = ["2024-06-13,17:08,17:20,8", "2024-06-13,17:25,17:45,4"];
    let said = json!({"added_s": {"column": "Minutes to pickup"}});
    assert_eq!(
        times("Date,Pickup,Dropoff,Minutes to pickup", &rows, said),
        ["2024-06-13 17:08 20", "2024-06-13 17:25 24"]
    );
}

#[test]
fn an_activity_counts_once_in_whatever_zones_and_editions_a_file_has_it() {
    let tips = |copies: Value| Vec::from_iter(trips(&[&activities(copies)], json!({})).iter().map(|it| it.tip_cents));
    assert_eq!(tips(json!([{"hour": 15}, {"hour": 15, "timezone": "America/New_York"}])), [0]);
    assert_eq!(tips(json!([{"hour": 15, "id": null}, {"hour": 15, "id": null, "timezone": "America/Denver"}])), [0]);
    assert_eq!(tips(json!([{"hour": 15}, {"hour": 15, "tips": "3.00", "duration": 1260}])), [300]);
    let [earlier, later] = ["2024-06-15T18:00:00Z", "2024-06-20T18:00:00Z"];
    let lowered =
        json!([{"hour": 15, "tips": "1.00", "updated_at": later}, {"hour": 15, "tips": "9.00", "updated_at": earlier}]);
    assert_eq!(tips(lowered), [100]);
    let cancelled =
        json!([{"hour": 15, "updated_at": earlier}, {"hour": 15, "updated_at": later, "status": "cancelled"}]);
    assert_eq!(tips(cancelled), [0; 0]);
}

#[test]
fn a_row_that_may_be_a_copy_is_asked_about() {
    let copy_of = |first: usize, row: usize| [(row, format!("it may be a copy of row {first}"))];
    let moved = activities(json!([{"id": "a"}, {"id": "a"}]));
    assert_eq!(doubts(read(&[&moved], json!({}))), copy_of(1, 2));
    let linked_twice = activities(json!([{"hour": 15}, {"hour": 15, "id": "b", "tips": "2.00"}]));
    assert_eq!(doubts(read(&[&linked_twice], json!({}))), copy_of(1, 2));
    let notes = ["Order #,Start,Minutes,Miles,Pay", "4411,2024-06-13 19:30,25,4,8", "4411,2024-06-14 19:35,25,4,8"];
    assert_eq!(doubts(read(&notes, json!({}))), copy_of(2, 3));
}

#[test]
fn two_of_ubers_exports_in_one_file_pay_once() {
    let paid =
        |lines: &[&str]| Vec::from_iter(ubers(&["UberX"; 2], lines).iter().map(|it| (it.base_pay_cents, it.tip_cents)));
    let (cut, tip) = ("-3.00,intermediary.commission,commission", "2.00,transport.misc.tip,tip");
    let adjustment = "1.00,transport.fare.adjustment,driver_payment_fares";
    assert_eq!(paid(&[FARE, cut, FARE, cut, tip]), [(900, 200)]);
    assert_eq!(paid(&[FARE, cut, tip, FARE, cut, tip]), [(900, 200)]);
    assert_eq!(paid(&[FARE, cut, FARE, cut, adjustment]), [(1000, 0)]);
    assert_eq!(paid(&[FARE, cut, adjustment, adjustment]), [(1100, 0)]);
    assert_eq!(paid(&[FARE, cut, tip, tip]), [(900, 400)]);
}

#[test]
fn of_two_copies_the_one_in_its_citys_zone_gives_the_time() {
    for zone in ["UTC", "America/New_York"] {
        let [other, local] = [json!({"hour": 15, "timezone": zone}), json!({"hour": 15})];
        for copies in [json!([other, local]), json!([local, other])] {
            let read = trips(&[&activities(copies)], json!({}));
            let times = Vec::from_iter(read.iter().map(|it| it.started_at.local().format("%R").to_string()));
            assert_eq!(times, ["10:00"]);
        }
    }
}

#[test]
fn of_two_copies_with_no_id_the_one_in_its_citys_zone_is_kept() {
    let copies = json!([{"hour": 15, "id": null, "timezone": "America/Denver"}, {"hour": 15, "id": null}]);
    let read = trips(&[&activities(copies)], json!({}));
    assert_eq!(Vec::from_iter(read.iter().map(|it| it.started_at.offset_minutes())), [-300]);
}

#[test]
fn equal_orders_are_trips_of_their_own_and_so_keep_the_pay_by_which_they_are_known_again() {
    let row = "2024-06-13,19:30,30,7,13";
    let said = json!({"copies": {"value": "no"}, "shared_time": {"value": "yes"}});
    let read = trips(&[HEADINGS, row, row, row], said);
    let saved = read.iter().map(|it| format!("{} {}", it.started_at.local().format("%T"), it.base_pay_cents));
    assert_eq!(Vec::from_iter(saved), ["19:30:00 1300", "19:30:01 1300", "19:30:02 1300"]);
    assert_eq!(read.iter().map(|it| it.duration_s).sum::<u32>(), 1802);
}
