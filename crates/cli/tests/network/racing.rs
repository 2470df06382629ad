//! One device sends a file while another withdraws. Each is held between two of its steps, by not being polled.

use std::pin::{Pin, pin};
use std::time::Duration;

use ledgerline_client::Client;
use ledgerline_client::saving::{Courier, Driver};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::Enrolment;
use ledgerline_query::Trip;
use ledgerline_sharing::Seed;

use crate::harness::{Cooperative, in_time};
use crate::trips::UNGUARDED;

async fn device(network: &Cooperative, secret: &Seed) -> (Client, Courier, Driver) {
    let (home, key) = (network.home(), SigningKey::new(&Seed::fresh()));
    let enrol = |key| Enrolment::new(home.network(), &home.key("enrolment").unwrap(), key);
    let client = Client::start(home.network().clone(), &key, None, Vec::new());
    in_time("a client is ready", client.catch_up()).await;
    (client.clone(), Courier::new(client, enrol(key.public())), Driver::new(secret, enrol))
}

/// A network that has the first 20 of a driver's 25 trips.
async fn with_20_saved() -> (Cooperative, Seed, Vec<Trip>) {
    let (network, secret) =
        (Cooperative::up(&format!("--nodes 4 --committee 4 --grace 1h {UNGUARDED}")), Seed::fresh());
    let trips = Vec::from_iter(network.synthesize(25, 1).into_iter().map(|row| row.1));
    let (_, courier, mut driver) = device(&network, &secret).await;
    in_time("they are saved", courier.contribute(&mut driver, trips[..20].to_vec())).await.unwrap();
    (network, secret, trips)
}

/// Runs some work until its own client sees the log take one more batch.
async fn until_its_upload(client: &Client, work: Pin<&mut impl Future>) {
    let before = client.replica().current().state.extent().batches;
    let is_saved = client.replica().until(|now| (now.state.extent().batches > before).then_some(()));
    tokio::select! {
        biased;
        () = in_time("its upload is saved", is_saved) => {}
        _ = work => panic!("it has sent nothing"),
    }
}

async fn uploads(client: &Client) -> u64 {
    in_time("it catches up", client.catch_up()).await.state.extent().uploads
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_sent_amid_a_withdrawal_is_saved_whole_after_it() {
    let (network, secret, trips) = with_20_saved().await;
    let (client, courier, mut driver) = device(&network, &secret).await;
    let mut withdrawal = pin!(courier.withdraw(&mut driver));
    until_its_upload(&client, withdrawal.as_mut()).await;

    let (_, courier, mut driver) = device(&network, &secret).await;
    let mut sending = pin!(courier.contribute(&mut driver, trips));
    let early = tokio::time::timeout(Duration::from_secs(3), &mut sending).await;
    assert!(early.is_err(), "it has left out trips that are being withdrawn: {early:?}");
    let (withdrawn, receipt) = in_time("both end", futures::future::join(withdrawal, sending)).await;
    assert_eq!((withdrawn.unwrap().had_any, receipt.unwrap().new_trips, uploads(&client).await), (true, 25, 2));
    assert_eq!(network.totals()[0][0], 25);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_withdrawn_before_its_receipt_is_not_sent_again() {
    let (network, secret, trips) = with_20_saved().await;
    let (client, courier, mut driver) = device(&network, &secret).await;
    let mut sending = pin!(courier.contribute(&mut driver, trips));
    until_its_upload(&client, sending.as_mut()).await;

    let (_, courier, mut driver) = device(&network, &secret).await;
    assert!(in_time("it has withdrawn", courier.withdraw(&mut driver)).await.unwrap().had_any);
    assert_eq!(uploads(&client).await, 2);
    assert_eq!((in_time("it ends", sending).await.unwrap().new_trips, uploads(&client).await), (5, 2));
    assert_eq!(network.totals(), serde_json::json!([]));
}
