//! What `load` and `contribute` make of files that are malformed, or that need the driver's word.

use std::io::Write;

use crate::harness::{Cooperative, Ran};
use crate::trips::UNGUARDED;

const HEADER: &str = "driver_id,started_at,city,platform,service,duration_s,wait_s,distance_m,base_pay_cents,\
                      tip_cents,bonus_cents,rider_fare_cents,surge_pct";

fn up() -> Cooperative {
    Cooperative::up(&format!("--nodes 4 --committee 4 {UNGUARDED}"))
}

fn send(network: &Cooperative, verb: &str, lines: &[&str], options: &str) -> Ran {
    let path = network.dir().join("trips.csv");
    std::fs::write(&path, lines.join("\n")).unwrap();
    network.run(&Vec::from_iter([verb, path.to_str().unwrap()].into_iter().chain(options.split_whitespace())))
}

#[test]
fn a_malformed_value_refuses_the_file_wherever_it_is_and_one_that_is_out_of_range_spoils_only_its_run() {
    let network = up();
    let row = |driver, city, seconds, pay| {
        format!("{driver},2024-06-01T12:00:00-05:00,{city},lyft,ride,{seconds},0,5000,{pay},0,0,,100")
    };
    let (good, short) = (row("ann", "boston", 900, "1000.0"), row("bob", "boston", 0, "1000"));
    let saved = |ran: Ran| Vec::from_iter(ran.lines.into_iter().filter(|it| it["position"].is_u64()));
    for rest in [
        [&short, &row("bob", "boston", 900, "abc")],
        [&row("bob", "boston", 0, "abc"), &short],
        [&row("bob", "", 900, "abc"), &short],
    ] {
        let ran = send(&network, "load", &[HEADER, &good, rest[0], rest[1]], "");
        ran.fails(2, "Nothing was sent");
        assert!(saved(ran).is_empty());
    }
    for pay in ["200000.0", "-1.0", &"9".repeat(50)] {
        let ran = send(&network, "load", &[HEADER, &good, &row("bob", "boston", 900, pay)], "");
        ran.fails(2, "1 of 2 contributions not saved");
        assert_eq!(saved(ran)[0]["driver_id"], "ann");
    }
}

#[test]
fn a_file_in_our_own_columns_counts_once_whatever_its_driver_says_of_it() {
    let network = up();
    let (chicago, new_york) = ("--timezone America/Chicago", "--timezone America/New_York");
    let cases = [
        ("", "boston", chicago, new_york, true),
        ("Z", "boston", "", new_york, true),
        ("Z", "boston", chicago, "", true),
        ("-05:00", "", "--set city=boston", "--set city=miami", true),
        ("-05:00", "boston", "", "--rename boston=miami", true),
        ("-05:00", "boston", "", chicago, false),
    ];
    for (earlier, (offset, city, first, second, differs)) in cases.into_iter().enumerate() {
        let row = format!("me,2024-06-1{earlier}T12:00:00{offset},{city},lyft,ride,900,0,500{earlier},1000,0,0,,100");
        send(&network, "contribute", &[HEADER, &row], first).ok();
        let again = send(&network, "contribute", &[HEADER, &row], second).ok();
        assert_eq!(network.totals()[0][0], earlier + 1, "{first}, and then {second}");
        assert_eq!(again.last().unwrap()["left_out"].is_array(), differs, "{first}, and then {second}");
    }
}

#[test]
fn a_column_is_mapped_to_one_field_and_its_name_may_have_a_colon() {
    let network = up();
    let table = ["Start,Length(h:mm:ss),Miles,Pay,Extra", "2024-06-01 12:00,0:20:00,3,10,2"];
    let said = "--timezone America/Chicago --set city=boston --set platform=lyft --set service=ride --set currency=usd \
                --set pay_has_tips=no --map duration_s=Length(h:mm:ss) --map tip_cents=Extra";
    send(&network, "contribute", &table, &format!("{said} --map bonus_cents=extra")).fails(2, "mapped to both");
    send(&network, "contribute", &table, said).ok();
}

#[test]
fn a_pipe_is_refused_as_one_since_it_cannot_be_read_twice() {
    let network = up();
    for verb in ["load", "contribute"] {
        let (reader, mut writer) = std::io::pipe().unwrap();
        writeln!(writer, "{HEADER}\nann,2024-06-01T12:00:00-05:00,boston,lyft,ride,900,0,5000,1000,0,0,,100").unwrap();
        drop(writer);
        let ran = network.command().args([verb, "/dev/stdin"]).stdin(reader).output().unwrap();
        assert!(
            ran.status.code() == Some(2) && String::from_utf8_lossy(&ran.stderr).contains("a plain file"),
            "{ran:?}"
        );
    }
}
