//! What a command says when its time runs out.

use crate::harness::{Cooperative, eventually};
use crate::jobs::loaded;
use crate::trips::Row;

/// Four nodes with some trips. Two have been named, and are honest again.
fn with_two_named() -> (Cooperative, Vec<Row>) {
    let (network, rows) = loaded("--nodes 4", 20);
    for liar in 0..2 {
        network.corrupt(liar, "wrong-opening");
        eventually("the liar is named", || {
            network.run(&["query", "SELECT median(hourly_pay) FROM trips", "--timeout", "20s"]);
            network.run(&["verdicts"]).ok().iter().any(|it| it["node"] == network.nodes()[liar]["id"])
        });
        network.kill(&[liar]);
        network.restart();
    }
    (network, rows)
}

#[test]
fn trips_that_are_sent_again_while_too_many_members_are_named_get_the_reason_and_a_receipt_once_nodes_are_added() {
    let (network, rows) = with_two_named();
    let file = network.file(&rows);
    eventually("the driver is told why", || {
        let again = network.run(&["load", file.to_str().unwrap(), "--timeout", "3s"]);
        again.code == Some(4) && again.stderr.contains("the cooperative should add nodes")
    });
    network.local("add", "2").ok();
    network.load(&rows).ok();
}

mod open_bugs {
    use super::*;

    /// P17. Nothing shows that a named node has stopped lying, so the groups could still give those trips up.
    #[test]
    #[should_panic(expected = "they get no receipt")]
    fn trips_that_are_sent_again_get_a_receipt_though_no_node_can_replace_the_named_ones() {
        let (network, rows) = with_two_named();
        let again = network.run(&["load", network.file(&rows).to_str().unwrap(), "--timeout", "20s"]);
        assert!(again.code != Some(4), "they get no receipt");
    }
}
