//! A quarter of the slots answer as late as they may, with nothing. Time is virtual, and the waits are a node's on a home link.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_archive::fake::InMemory;
use ledgerline_archive::repair::Repair;
use ledgerline_archive::wire::Request;
use ledgerline_archive::{SlotSet, Transport};
use tokio::time::{Instant, sleep};

use crate::access::{archive, stored};
use crate::*;

const PATIENCE: Duration = Duration::from_secs(15);

struct Slow {
    owners: InMemory,
    liars: BTreeSet<PublicKey>,
}

impl Transport for &Slow {
    fn nodes(&self) -> Vec<PublicKey> {
        (&self.owners).nodes()
    }

    async fn call(&self, owner: PublicKey, request: Request) -> Option<Vec<u8>> {
        let lies = self.liars.contains(&owner);
        sleep(if lies { PATIENCE } else { Duration::from_millis(60) }).await;
        // It takes every fragment, so that it is sent the next.
        if lies && !matches!(request, Request::Put(..)) {
            return Some(Vec::new());
        }
        (&self.owners).call(owner, request).await
    }

    async fn pause(&self, bytes: usize) {
        sleep(Duration::from_millis(1000 + bytes as u64 / 1250)).await;
    }

    async fn compute<V>(&self, work: impl FnOnce() -> V) -> V {
        work()
    }

    fn suspect(&self, owner: PublicKey) {
        (&self.owners).suspect(owner);
    }

    fn is_suspect(&self, owner: PublicKey) -> bool {
        (&self.owners).is_suspect(owner)
    }
}

async fn timed<V>(work: impl Future<Output = V>) -> (V, u64) {
    let began = Instant::now();
    (work.await, began.elapsed().as_secs())
}

#[tokio::test(start_paused = true)]
async fn slow_liars_cost_a_read_and_a_census_seconds_and_a_repair_one_timeout() {
    for nodes in [800, 40] {
        let (listings, roster) = (listings([9; 9]), roster(nodes, 40));
        let (object, slots) = (object(&listings), dealt(&roster, 7));
        let liars = BTreeSet::from_iter((0..nodes).filter(|node| node % 40 < 10).map(|node| key("node", node)));
        let lying = SlotSet::from_iter(Slot::all().filter(|&slot| liars.contains(&slots.owner(slot).unwrap())));
        let (slow, name) = (Slow { owners: stored(&object, &slots), liars }, object.header().name());
        let archive = archive(&slow, &slots);

        let (census, counting) = timed(archive.held(&[name])).await;
        assert_eq!(census.held[&name], SlotSet::from_iter(Slot::all()).without(&lying));
        let mut reading = Vec::new();
        for _ in 0..3 {
            let (read, seconds) = timed(archive.read(object.header(), EVERYBODY)).await;
            assert_eq!(read.unwrap().len(), listings.len());
            reading.push(seconds);
        }
        assert!(slow.owners.network().suspects.is_subset(&slow.liars));
        let (sent, repairing) =
            timed(archive.repair(&Repair { name, missing: lying, held: 700, is_late: false })).await;
        assert_eq!(sent, Ok(lying));
        println!("{nodes} nodes: a census takes {counting} s, reads {reading:?}, and a repair {repairing}");
        assert!(counting <= 10 && reading[0] <= 2 && reading[2] == 0 && repairing < PATIENCE.as_secs() + 7);
    }
}
