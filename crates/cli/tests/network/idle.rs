//! A network on which nothing happens.

use std::time::Duration;

use ledgerline_client::{Client, Holdup, is_fresh};

use crate::harness::in_time;
use crate::jobs::loaded;
use crate::log::connect;
use crate::trips::totals;

/// Waits until the council has let an idle block grow old.
async fn rest(client: &Client) {
    let rests = || Some(client.replica().current()).is_some_and(|it| it.is_idle() && !is_fresh(it.tip));
    in_time("the council rests", async {
        while !rests() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resting_council_takes_work_and_is_told_from_a_dead_one() {
    let (network, rows) = loaded("--nodes 4", 20);
    let client = connect(&network).await;
    rest(&client).await;
    assert_eq!(network.totals(), totals(&rows));
    rest(&client).await;
    network.kill(&[0, 1]);
    assert!(matches!(client.holdup(None).await, Holdup::Council));
    network.restart();
    assert_eq!(network.totals(), totals(&rows));
}
