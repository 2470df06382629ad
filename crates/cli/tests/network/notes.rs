//! What `contribute` asks of a driver with a table of their own, and what it makes of the answers.

use serde_json::{Value, json};

use crate::harness::{Cooperative, Ran};
use crate::trips::UNGUARDED;

const SAID: &str =
    "--timezone America/Chicago --set city=boston --set platform=lyft --set service=ride --set currency=usd";
const OWN: &str = "started_at,city,platform,service,duration_s,wait_s,distance_m,base_pay_cents,tip_cents,bonus_cents,\
                   rider_fare_cents,surge_pct";
const STACKED: &str = "--set real_trips=all --set shared_time=yes";

fn up() -> Cooperative {
    Cooperative::up(&format!("--nodes 4 --committee 4 {UNGUARDED}"))
}

fn send(network: &Cooperative, lines: &[&str], options: &str) -> Ran {
    let path = network.dir().join("notes.csv");
    std::fs::write(&path, lines.join("\n")).unwrap();
    network.run(&Vec::from_iter(["contribute", path.to_str().unwrap()].into_iter().chain(options.split_whitespace())))
}

#[test]
fn nothing_is_saved_until_each_column_is_answered_for_and_a_dry_run_ends_as_the_real_one_does() {
    let network = up();
    let both =
        |lines: &[&str], options: &str| ["--dry-run", ""].map(|dry| send(&network, lines, &format!("{options} {dry}")));
    let figures = |ran: Ran| {
        let line = ran.ok().into_iter().find(|it| it["event"] == "figures").unwrap();
        json!(["trips", "duration_s", "pay_cents", "hourly_pay"].map(|name| &line[name]))
    };
    let table = ["Start,Minutes,Miles,Base,Cash,Fee,Tolls", "2024-06-01 12:00,20,3,10,5,2,4"];
    for ran in both(&table, &format!("{SAID} --add tip_cents=Cash --subtract base_pay_cents=Fee")) {
        ran.fails(2, "--ignore 'Tolls'");
    }
    for ran in both(&table, &format!("{SAID} --add tip_cents=Cash --subtract base_pay_cents=Fee --ignore Tolls")) {
        assert_eq!(figures(ran), json!([1, 1200, 1300, 3900]));
    }
    let row = |city| format!("2024-06-02T12:00:00-05:00,{city},lyft,ride,900,0,5000,1000,0,0,,100");
    both(&[OWN, &row("boston"), &row("atlantis")], "").iter().for_each(|ran| ran.fails(2, "line 3, column city"));
    let [tried, sent] = both(&[OWN, &row("boston")], "");
    assert_eq!(figures(tried), json!([1, 900, 1000, 4000]));
    sent.ok();
    assert_eq!(network.totals(), json!([[2, 9828]]));
}

#[test]
fn the_service_is_asked_for_each_app_that_one_for_the_whole_file_may_not_be_true_of() {
    let network = up();
    let table = ["Start,Minutes,Miles,Pay,App", "2024-06-01 13:00,20,3,10,Uber", "2024-06-01 14:00,25,4,9,Uber Eats"];
    send(&network, &table, SAID).fails(2, "Give --set 'service:Uber Eats=KIND',");
    send(&network, &table, &format!("{SAID} --set service:ubereats=delivery")).ok();
    let pay =
        network.run(&["query", "SELECT service, sum(base_pay_cents) FROM trips GROUP BY service ORDER BY 2"]).ok();
    assert_eq!(pay.last().unwrap()["rows"], json!([["delivery", 900], ["ride", 1000]]));
}

#[test]
fn a_days_notes_are_known_again_though_they_have_grown_and_two_answers_are_corrected() {
    let network = up();
    let day = ["Start,Minutes,Miles,Pay,Tip", "17:03,21,3,11,2", "17:41,18,2,9,1", "18:17,26,4,14,3", "18:52,14,1,8,2"];
    send(&network, &day[..4], &format!("{SAID} --set started_on=2024-06-16 --set pay_has_tips=no")).ok();
    let again = send(&network, &day, &format!("{SAID} --set started_on=2024-06-15 --set pay_has_tips=yes"));
    again.fails(2, "--other-trips 2,3,4");
}

#[test]
fn a_trip_that_resembles_a_saved_one_is_left_out_if_it_must_be_the_same_work_and_else_is_asked_about() {
    let network = up();
    let left_out = |ran: Ran| ran.ok().last().unwrap()["left_out"].clone();
    let tipped = |tip| format!("2024-05-02T12:00:00-05:00,boston,lyft,ride,900,0,5000,1000,{tip},0,,100");
    send(&network, &[OWN, &tipped(0)], "").ok();
    assert_eq!(left_out(send(&network, &[OWN, &tipped(300)], "")), json!([0]));

    let notes = |rows: &[&str], options| {
        send(&network, &[&["Start,End,Miles,Pay"], rows].concat(), &format!("{SAID} {options}"))
    };
    notes(&["2024-06-01 09:00,9:30,5,11"], "").ok();
    let (second_order, redated) = ("2024-06-01 09:10,9:40,4,8", "2024-06-03 09:00,9:30,5,11");
    notes(&["2024-06-01 09:10,9:40,5,11"], "").fails(2, "--other-trips 2");
    notes(&[second_order, redated], "").fails(2, "--other-trips 2,3");
    assert_eq!(network.totals()[0][0], 2);
    assert_eq!(left_out(notes(&[second_order, redated], "--other-trips 2 --at-once 2")), json!([1]));
    assert_eq!(left_out(notes(&[redated], "--other-trips none")), json!([0]));

    // It is first read from its pickup and without some of its pay, and then rightly.
    let table = ["Date,Accepted,Pickup,End,Miles,Pay,Extra", "2024-07-01,19:00,19:10,19:30,5,12,3"];
    send(&network, &table, &format!("{SAID} --map started_at=Pickup --ignore Accepted --ignore Extra")).ok();
    assert_eq!(left_out(send(&network, &table, &format!("{SAID} --add base_pay_cents=Extra"))), json!([0]));
    assert_eq!(network.totals()[0][0], 4);
}

#[test]
fn a_stack_counts_each_second_once_and_is_known_again_if_its_orders_were_saved_whole() {
    let network = up();
    let notes = |rows: &[&str], options| {
        send(&network, &[&["Start,End,Miles,Pay"], rows].concat(), &format!("{SAID} {options}"))
    };
    let worked =
        || network.run(&["query", "SELECT count(*), sum(duration_s) FROM trips"]).ok().pop().unwrap()["rows"].take();
    let stack = ["2024-06-01 17:48,18:09,3,7", "2024-06-01 17:52,18:20,4,8"];
    let unanswered = notes(&stack, "--set real_trips=all");
    unanswered.fails(2, "Row 3: 2024-06-01 17:52 | 18:20 | 4 | 8");
    unanswered.fails(2, "becomes Sat Jun 1 2024, 5:52 PM, lyft ride in boston, 20 minutes");
    unanswered.fails(2, "Give --set shared_time=yes");
    notes(&stack, STACKED).ok();
    assert_eq!(worked(), json!([[2, 32 * 60]]));

    let stack = ["2024-06-02 17:48,18:09,2,6", "2024-06-02 17:52,18:20,5,9"];
    notes(&stack[..1], "").ok();
    notes(&stack[1..], "--other-trips 2 --at-once none").ok();
    let saved = worked();
    let again = notes(&stack, STACKED).ok();
    assert_eq!((&again.last().unwrap()["left_out"], worked()), (&Value::Null, saved));

    // A second order that is noted later is no rival of the first.
    let stack = ["2024-06-03 13:11,13:35,6,11", "2024-06-03 13:13,13:46,6,11"];
    notes(&stack[..1], "").ok();
    notes(&stack, STACKED).fails(2, "Row 3 would keep 11 minutes");
    notes(&stack, &format!("{STACKED} --at-once 3")).ok();
    assert_eq!(worked(), json!([[6, (32 + 21 + 28 + 35) * 60]]));
}

#[test]
fn an_activity_that_was_saved_at_another_zones_hour_does_not_count_again_at_its_citys() {
    let network = up();
    let activity = json!([{
        "employer": "lyft", "status": "completed", "type": "rideshare", "start_date": "2024-06-15T15:00:00Z",
        "duration": 1200, "timezone": "America/Denver", "distance": "4.0", "distance_unit": "miles",
        "income": {"currency": "USD", "pay": "8.00"},
    }]);
    let sent = |options: &str| send(&network, &[&activity.to_string()], &format!("--set city=boston {options}"));
    sent("").fails(2, "is not the time zone of boston");
    sent("--timezone America/Denver").ok();
    assert_eq!(sent("--timezone America/New_York").ok().last().unwrap()["left_out"], json!([0]));
    assert_eq!(network.totals()[0][0], 1);
}

#[test]
fn an_odd_cell_is_asked_about_and_three_rows_are_shown_as_they_were_read() {
    let network = up();
    let table = [
        "Start,Minutes,Miles,Pay,Store,ZIP",
        "2024-06-01 13:00,20,3,10,Aldi,02114",
        "2024-06-01 14:00,25,,9,Aldi,02113",
        "2024-06-01 15:00,35,6,17,KFC,02114",
        "2024-06-01 16:00,15,2,7,Aldi,02157",
    ];
    let said = "--set city=boston --set platform=lyft --set service=ride --dry-run";
    send(&network, &table, said).fails(2, "Miles: it is empty. To say what it should be, give --cell '3:Miles=TEXT'");
    let lines = send(&network, &table, &format!("{said} --cell 3:Miles=4")).ok();
    let of = |event: &'static str| lines.iter().filter(move |it| it["event"] == event);
    let samples = Vec::from_iter(of("sample").map(|it| json!([it["row"], it["trip"]["base_pay_cents"]])));
    assert_eq!(json!(samples), json!([[2, 1000], [4, 1700], [5, 700]]));
    assert_eq!(of("unused").next().unwrap()["columns"], json!(["Store", "ZIP"]));
    assert_eq!(of("figures").next().unwrap()["pay_cents"], 4300);
}
