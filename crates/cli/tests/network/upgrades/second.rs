//! What only the second release left: misdated trips.

use ledgerline_ledger::{Position, Rules};
use ledgerline_query::Days;
use serde_json::json;

use super::last;
use crate::harness::eventually;
use crate::recorded::Recorded;

const SECOND: Rules = Rules(2);

#[test]
fn misdated_trips_get_their_day_and_a_node_with_a_state_of_its_own_takes_the_certified_one() {
    let old = Recorded::unpack_under(SECOND, "spoilt").reserved();
    let (spoilt, astray) = (old.certified_at(0), old.certified_at(4));
    assert!(spoilt.state.rules() == SECOND && astray.state.rules() == Rules::FIRST);
    let first = Position(old.told.loads[0].receipts[0]["position"].as_u64().unwrap());
    assert!(spoilt.state.saved_on(Days { first: 0, end: 1 }, first)(first));
    old.check_exhibits();

    old.start(0..5);
    eventually("it has the certified state", || old.certified_at(4).tip.height >= spoilt.tip.height);
    assert_eq!(old.certified_at(4).state.rules(), SECOND);

    old.network.local("upgrade", "--timeout 180s").ok();
    let saved: usize = old.told.loads.iter().map(|load| old.trips(load).len()).sum();
    let version = old.told.answers.last().unwrap().result["version"].to_string();
    for sql in ["SELECT count(*) FROM trips", "SELECT count(*) FROM trips WHERE saved_at >= '2020-01-01'"] {
        assert_eq!(last(&old.network, &["query", sql])["rows"], json!([[saved]]), "{sql}");
        assert_eq!(last(&old.network, &["query", sql, "--version", &version])["rows"], json!([[saved]]), "{sql}");
    }
    eventually("all agree", || (0..5).all(|index| old.certified_at(index).state.rules() == Rules::current()));
    old.check_old_versions();
    old.check_resent_trips();
}

#[test]
fn an_answer_that_was_given_while_trips_were_misdated_says_so_and_no_other_does() {
    let old = Recorded::unpack_under(SECOND, "spoilt").reserved();
    let spoilt = old.certified_at(0);
    let doubts = |first, end| spoilt.state.may_have_misdated(Days { first, end }, spoilt.state.position());
    assert!(doubts(1, u32::MAX) && doubts(0, 1) && !doubts(0, 99_999) && !doubts(99_999, u32::MAX));

    old.start(0..5);
    old.network.local("upgrade", "--timeout 180s").ok();
    let sql = "SELECT count(*) FROM trips WHERE saved_at >= '2020-01-01'";
    let wrong = old.network.run(&["jobs"]).ok().into_iter().find(|it| it.to_string().contains(sql)).unwrap();
    let unbounded = &old.told.answers.last().unwrap().result;
    let right = last(&old.network, &["query", sql, "--version", &wrong["version"].to_string()]);
    let path = old.path("new exhibit");
    for (asked, caveat) in [(&wrong, json!(true)), (unbounded, json!(null)), (&right, json!(null))] {
        let (job, exhibit) = (asked["job"].as_str().unwrap(), path.to_str().unwrap());
        last(&old.network, &["export", job, "--out", exhibit]);
        for command in [["result", job], ["verify", exhibit]] {
            assert_eq!(last(&old.network, &command)["may_be_misdated"], caveat, "{command:?} of {asked}");
        }
    }
}
