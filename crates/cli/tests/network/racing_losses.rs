//! A sender is held as its upload is saved. By the time that it goes on, the batch has been given up, and nothing shows whose it was.

use std::pin::pin;

use futures::future::maybe_done;
use ledgerline_sharing::Seed;

use crate::exclusions::{ask, exclude, lose_disks_of, network};
use crate::harness::in_time;
use crate::racing::{device, go_on, staged, until_its_upload};
use crate::trips::UNGUARDED;

#[tokio::test(flavor = "multi_thread")]
async fn it_sends_its_lost_file_again_unless_its_driver_has_withdrawn_that() {
    staged(two_senders_go_on).await;
}

async fn two_senders_go_on() -> bool {
    let network = network(UNGUARDED, 6);
    let trips = Vec::from_iter(network.synthesize(8, 1).into_iter().map(|row| row.1));
    let (withdrawer, other) = (Seed::fresh(), Seed::fresh());
    let (client, courier, mut driver) = device(&network, &withdrawer).await;
    let mut withdrawn = pin!(maybe_done(courier.contribute(&mut driver, trips[..5].to_vec())));
    let is_held = until_its_upload(&client, withdrawn.as_mut()).await;
    let (_, courier, mut driver) = device(&network, &withdrawer).await;
    assert!(in_time("it has withdrawn", courier.withdraw(&mut driver)).await.unwrap().had_any);

    let (other_client, courier, mut driver) = device(&network, &other).await;
    let mut lost = pin!(maybe_done(courier.contribute(&mut driver, trips[5..].to_vec())));
    let is_other_held = until_its_upload(&other_client, lost.as_mut()).await;

    tokio::task::block_in_place(|| lose_disks_of(&network, 4));
    exclude(&network, ["--lost", "0"]).ok();
    for client in [client, other_client] {
        in_time("it hears of that", client.catch_up()).await;
    }
    _ = go_on(withdrawn.as_mut()).await;
    assert_eq!(go_on(lost.as_mut()).await.unwrap().new_trips, 3);
    let counted = ask(&network, "SELECT count(*) FROM trips", &["--without-lost"]).ok().pop().unwrap();
    assert_eq!(counted["rows"][0][0].as_u64().unwrap_or(0), if is_other_held { 3 } else { 0 });
    is_held && is_other_held
}
