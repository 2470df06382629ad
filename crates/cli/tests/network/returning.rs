//! A device keeps a driver's tags, and believes them only as far as the log bears them out.

use std::fs;
use std::path::PathBuf;

use ledgerline_client::saving::{Courier, Driver};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::Enrolment;

use crate::harness::{Cooperative, in_time};
use crate::trips::{Row, UNGUARDED, totals};

/// The trips of the network's own driver.
pub fn own_trips(network: &Cooperative, count: u64, seed: u64) -> Vec<Row> {
    network.synthesize(count, seed).into_iter().map(|row| ("me".to_owned(), row.1)).collect()
}

/// Returns how many were new.
pub fn contribute(network: &Cooperative, rows: &[Row]) -> usize {
    with_driver(network, async |courier, driver| {
        let receipt = courier.contribute(driver, rows.iter().map(|row| row.1.clone()).collect());
        in_time("a receipt", receipt).await.unwrap().new_trips
    })
    .0
}

/// Has a new process act for that driver, with the file that the commands keep. Also returns the bytes that it received meanwhile.
fn with_driver<T>(network: &Cooperative, work: impl AsyncFnOnce(&Courier, &mut Driver) -> T) -> (T, u64) {
    let (home, file) = (network.home(), kept(network));
    let (secret, enroller) = (home.secret("driver").unwrap(), home.key("enrolment").unwrap());
    let enrol = |driver| Enrolment::new(home.network(), &enroller, driver);
    let (key, mut driver) = (SigningKey::new(&secret), Driver::new(&secret, enrol));
    driver.resume(home.network(), &fs::read(&file).unwrap_or_default());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = home.client(&key);
        in_time("the log", client.catch_up()).await;
        let received = || client.follower().endpoint().traffic().received;
        let (before, done) = (received(), work(&Courier::new(client.clone(), enrol(key.public())), &mut driver).await);
        fs::write(file, driver.remembered(home.network())).unwrap();
        (done, received() - before)
    })
}

/// The file.
pub fn kept(network: &Cooperative) -> PathBuf {
    network.dir().join(format!("tags-{}", network.home().key("driver").unwrap().public()))
}

fn up() -> Cooperative {
    Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4"))
}

#[test]
fn a_returning_driver_does_not_fetch_its_tags_again() {
    let network = up();
    let rows = own_trips(&network, 8000, 1);
    network.run(&["contribute", network.file(&rows).to_str().unwrap()]).ok();
    let resend =
        async |courier: &Courier, driver: &mut Driver| courier.contribute(driver, vec![rows[0].1.clone()]).await;
    let (receipt, returning) = with_driver(&network, resend);
    fs::remove_file(kept(&network)).unwrap();
    let (same, afresh) = with_driver(&network, resend);
    assert_eq!((&receipt, same.as_ref().unwrap().new_trips), (&same, 0));
    let tags = 16 * rows.len() as u64;
    assert!(returning < tags && afresh > tags, "{returning} and {afresh} bytes");
}

#[test]
fn a_file_that_is_stale_or_damaged_neither_doubles_a_trip_nor_holds_back_a_withdrawn_one() {
    let network = up();
    let rows = own_trips(&network, 12, 1);
    assert_eq!(contribute(&network, &rows[..4]), 4);
    let stale = fs::read(kept(&network)).unwrap();
    let again = |bytes: &[u8], rows| fs::write(kept(&network), bytes).map(|()| contribute(&network, rows)).unwrap();
    assert_eq!((contribute(&network, &rows[..8]), again(&stale, &rows)), (4, 4));
    let whole = fs::read(kept(&network)).unwrap();
    let mut damaged = whole.clone();
    damaged[whole.len() - 60] ^= 1;
    assert_eq!((again(&damaged, &rows), again(&whole[..99], &rows), network.totals()), (0, 0, totals(&rows)));

    network.run(&["withdraw"]).ok();
    assert!(fs::read(kept(&network)).unwrap().len() < whole.len(), "withdrawn tags are not kept");
    assert_eq!((again(&whole, &rows[2..]), network.totals()), (10, totals(&rows[2..])));
}

/// Every node is put back to an earlier day, and no decree tells of it.
#[test]
fn a_file_with_uploads_that_the_log_lacks_is_not_believed() {
    let network = up();
    let rows = own_trips(&network, 12, 1);
    contribute(&network, &rows[..4]);
    let earlier = fs::read(kept(&network)).unwrap();
    network.kill(&[0, 1, 2, 3]);
    let restores = [0, 1, 2, 3].map(|index| network.back_up(index));
    network.restart();
    contribute(&network, &rows[..8]);
    let later = fs::read(kept(&network)).unwrap();
    network.kill(&[0, 1, 2, 3]);
    restores.into_iter().for_each(|restore| restore());
    fs::remove_file(network.dir().join("checkpoint")).unwrap();
    network.restart();

    // The same sequence number goes to another upload.
    fs::write(kept(&network), earlier).unwrap();
    assert_eq!(contribute(&network, &rows[8..]), 4);
    fs::write(kept(&network), later).unwrap();
    assert_eq!((contribute(&network, &rows), network.totals()), (4, totals(&rows)));
}
