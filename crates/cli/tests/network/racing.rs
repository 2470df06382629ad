//! One device sends a file while another withdraws. Each is held between two of its steps, by not being polled.

use std::pin::{Pin, pin};

use futures::future::{MaybeDone, maybe_done};
use ledgerline_client::Client;
use ledgerline_client::saving::{Courier, Driver};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{Enrolment, State};
use ledgerline_query::Trip;
use ledgerline_sharing::Seed;

use crate::decrees::{FOUNDERS, OTHERS, apart, lose_council, recover, start};
use crate::harness::{Cooperative, in_time};
use crate::trips::UNGUARDED;

pub async fn device(network: &Cooperative, secret: &Seed) -> (Client, Courier, Driver) {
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
    send(&network, &secret, &trips[..20]).await;
    (network, secret, trips)
}

/// Runs some work until its own client sees a state, and says whether it is held there. If the state comes amid a poll, the work may
/// run on to its end.
async fn until(client: &Client, work: Pin<&mut MaybeDone<impl Future>>, has_come: impl Fn(&State) -> bool) -> bool {
    let is_held = tokio::select! {
        biased;
        () = in_time("the log has its step", client.replica().until(|now| has_come(&now.state).then_some(()))) => true,
        () = work => false,
    };
    assert!(has_come(&client.replica().current().state), "it has ended without that step");
    is_held
}

pub async fn until_its_upload(client: &Client, work: Pin<&mut MaybeDone<impl Future>>) -> bool {
    let before = in_time("it catches up", client.catch_up()).await.state.extent().batches;
    until(client, work, |state| state.extent().batches > before).await
}

/// Plays a race until its first device has been held. What it asserts must be true of every try.
pub async fn staged(race: impl AsyncFn() -> bool) {
    for _ in 0..6 {
        if race().await {
            return;
        }
        eprintln!("the first device ran on to its end");
    }
    panic!("the race was never staged");
}

pub async fn go_on<F: Future>(mut work: Pin<&mut MaybeDone<F>>) -> F::Output {
    in_time("it ends", work.as_mut()).await;
    work.take_output().unwrap()
}

/// Sends a file from a new device, and gives how many of its trips were new.
async fn send(network: &Cooperative, secret: &Seed, trips: &[Trip]) -> usize {
    let (_, courier, mut driver) = device(network, secret).await;
    in_time("they are saved", courier.contribute(&mut driver, trips.to_vec())).await.unwrap().new_trips
}

pub fn hand_over(network: &Cooperative) {
    network.local("add", "1 --no-council").ok();
    network.local("leave", &format!("{} --shares-only --timeout 180s", network.members(0)[0])).ok();
}

fn decree(network: &Cooperative) {
    lose_council(network);
    start(network, &[FOUNDERS, OTHERS].concat());
    recover(network, "");
}

async fn uploads(client: &Client) -> u64 {
    in_time("it catches up", client.catch_up()).await.state.extent().uploads
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_sent_amid_a_withdrawal_is_saved_whole_after_it() {
    staged(async || {
        let (network, secret, trips) = with_20_saved().await;
        let (client, courier, mut driver) = device(&network, &secret).await;
        let mut withdrawal = pin!(maybe_done(courier.withdraw(&mut driver)));
        let is_held = until_its_upload(&client, withdrawal.as_mut()).await;

        assert_eq!(send(&network, &secret, &trips).await, 25, "it has left out trips that are being withdrawn");
        let withdrawn = go_on(withdrawal.as_mut()).await.unwrap();
        assert_eq!((withdrawn.had_any, uploads(&client).await), (true, 2));
        assert_eq!(network.totals()[0][0], 25);
        is_held
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_is_one_that_follows_a_file_of_only_new_trips() {
    staged(async || {
        let (network, secret, trips) = with_20_saved().await;
        let (client, courier, mut driver) = device(&network, &secret).await;
        let mut withdrawal = pin!(maybe_done(courier.withdraw(&mut driver)));
        let is_held = until_its_upload(&client, withdrawal.as_mut()).await;

        assert_eq!((send(&network, &secret, &trips[23..]).await, send(&network, &secret, &trips).await), (2, 23));
        assert!(go_on(withdrawal.as_mut()).await.unwrap().had_any);
        assert_eq!(network.totals()[0][0], 25);
        is_held
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_is_one_that_comes_once_the_withdrawals_notice_has_been_retired() {
    staged(async || {
        let (network, secret) = (crate::bereft::network(), Seed::fresh());
        let trips = Vec::from_iter(network.synthesize(25, 9).into_iter().map(|row| row.1));
        send(&network, &secret, &trips[..20]).await;
        let (client, courier, mut driver) = device(&network, &secret).await;
        let mut withdrawal = pin!(maybe_done(courier.withdraw(&mut driver)));
        let is_held = until_its_upload(&client, withdrawal.as_mut()).await;
        tokio::task::block_in_place(|| crate::bereft::retire_two(&network));
        let others = network.totals()[0][0].as_u64().unwrap() - 20;

        assert_eq!(send(&network, &secret, &trips).await, 25, "it has left out trips that are being withdrawn");
        assert!(go_on(withdrawal.as_mut()).await.unwrap().had_any);
        assert_eq!(network.totals()[0][0], others + 25);
        is_held
    })
    .await;
}

/// Drivers' withdrawals are held once the log has them. Each sends a corrected file, and then comes an upheaval.
async fn corrected_files_outlast(network: Cooperative, drivers: u64, upheaval: fn(&Cooperative)) -> bool {
    let trips = Vec::from_iter(network.synthesize(8, 1).into_iter().map(|row| row.1));
    let (mut held, mut is_any_held) = (Vec::new(), false);
    for _ in 0..drivers {
        let secret = Seed::fresh();
        send(&network, &secret, &trips[..5]).await;
        let (client, courier, mut driver) = device(&network, &secret).await;
        let pseudonym = driver.pseudonym();
        let mut withdrawal = Box::pin(maybe_done(async move { courier.withdraw(&mut driver).await }));
        is_any_held |=
            until(&client, withdrawal.as_mut(), |state| state.exclusions().withdrawn_by(&pseudonym).count() > 0).await;
        assert_eq!(send(&network, &secret, &trips).await, 8);
        held.push((client, withdrawal));
    }
    upheaval(&network);
    for (client, mut withdrawal) in held {
        in_time("it hears of that", client.catch_up()).await;
        assert!(go_on(withdrawal.as_mut()).await.unwrap().had_any);
    }
    assert_eq!(network.totals()[0][0], 8 * drivers);
    is_any_held
}

#[tokio::test(flavor = "multi_thread")]
async fn a_withdrawal_that_goes_on_after_a_handoff_spares_the_corrected_file() {
    let network = || Cooperative::up(&format!("--nodes 4 --committee 4 --grace 5s {UNGUARDED}"));
    staged(async || corrected_files_outlast(network(), 6, hand_over).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_withdrawal_that_goes_on_after_a_decree_spares_the_corrected_file() {
    staged(async || corrected_files_outlast(apart(), 1, decree).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sender_that_begins_again_after_a_decree_does_not_send_a_withdrawn_file() {
    staged(async || {
        let (network, secret) = (apart(), Seed::fresh());
        let trips = Vec::from_iter(network.synthesize(5, 1).into_iter().map(|row| row.1));
        let (client, courier, mut driver) = device(&network, &secret).await;
        let mut sending = pin!(maybe_done(courier.contribute(&mut driver, trips)));
        let is_held = until_its_upload(&client, sending.as_mut()).await;

        let (_, courier, mut driver) = device(&network, &secret).await;
        assert!(in_time("it has withdrawn", courier.withdraw(&mut driver)).await.unwrap().had_any);
        decree(&network);
        in_time("it hears of that", client.catch_up()).await;
        assert_eq!((go_on(sending.as_mut()).await.unwrap().new_trips, uploads(&client).await), (5, 1));
        assert_eq!(network.totals(), serde_json::json!([]));
        is_held
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_withdrawn_before_its_receipt_is_not_sent_again() {
    staged(async || {
        let (network, secret, trips) = with_20_saved().await;
        let (client, courier, mut driver) = device(&network, &secret).await;
        let mut sending = pin!(maybe_done(courier.contribute(&mut driver, trips)));
        let is_held = until_its_upload(&client, sending.as_mut()).await;

        let (_, courier, mut driver) = device(&network, &secret).await;
        assert!(in_time("it has withdrawn", courier.withdraw(&mut driver)).await.unwrap().had_any);
        assert_eq!(uploads(&client).await, 2);
        assert_eq!((go_on(sending.as_mut()).await.unwrap().new_trips, uploads(&client).await), (5, 2));
        assert_eq!(network.totals(), serde_json::json!([]));
        is_held
    })
    .await;
}
