//! A relay that holds no key must not be able to change what a node makes of the log.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_cli::local::{folders, spawn};
use ledgerline_client::{Client, Replica, files};
use ledgerline_council::{CertifiedBlock, Stage};
use ledgerline_lab::relay::{FalseRelay, stand_in, stuff};
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Follow, Probe};
use ledgerline_net::Peer;
use rustix::process::Signal;

use crate::harness::{Cooperative, in_time};
use crate::log::connect;

const PATIENCE: Duration = Duration::from_secs(10);
const HONEST: [usize; 4] = [0, 1, 2, 3];
const VICTIM: usize = 4;

fn peer(network: &Cooperative, index: usize) -> Peer {
    let folder = &folders(network.dir()).unwrap()[index];
    folder.peer().unwrap()
}

/// The whole log as an honest node tells it, and the position after each block.
struct Truth {
    replica: Replica,
    blocks: Vec<CertifiedBlock>,
    positions: BTreeMap<u64, u64>,
}

impl Truth {
    fn new(client: &Client) -> Self {
        let replica = Replica::new(client.replica().network().clone());
        Self { replica, blocks: Vec::new(), positions: BTreeMap::new() }
    }

    async fn read_more(&mut self, network: &Cooperative, client: &Client) {
        let follow = Follow::beyond(&self.replica.current(), false);
        let Ok(update) = wire::call(client.follower().endpoint(), peer(network, 0), follow, PATIENCE).await else {
            return;
        };
        assert!(update.snapshot.is_none(), "the test fell behind the log");
        for certified in self.replica.verify(update).unwrap().blocks {
            self.replica.publish(self.replica.step(&certified.block));
            self.positions.insert(certified.block.header.height, self.replica.current().state.position().0);
            self.blocks.push(certified);
        }
    }
}

fn add_victim(network: &Cooperative) {
    network.local("add", "1 --no-council").ok();
    network.kill(&[VICTIM]);
    network.wipe(VICTIM);
}

fn start_victim(network: &Cooperative, relay: &FalseRelay) -> impl Sized + use<> {
    let folder = &folders(network.dir()).unwrap()[VICTIM];
    files::write_hints(&folder.hints(), &[relay.peer]).unwrap();
    spawn(env!("CARGO_BIN_EXE_ledgerline").as_ref(), folder).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_cannot_put_an_empty_block_in_the_place_of_a_terms_last() {
    let network = Cooperative::up("--nodes 4 --committee 4 --epoch 30s");
    let client = connect(&network).await;
    let mut truth = Truth::new(&client);
    let is_last = |it: &CertifiedBlock| it.block.header.stage == Stage::Last;
    let last = in_time("a term ends", async {
        loop {
            truth.read_more(&network, &client).await;
            if let Some(last) = truth.blocks.iter().position(is_last).filter(|last| last + 1 < truth.blocks.len()) {
                return last;
            }
        }
    })
    .await;
    add_victim(&network);

    let before = truth.blocks[..last].to_vec();
    let rest = [&[stand_in(&truth.blocks[last])], &truth.blocks[last + 1..]].concat();
    let mut relay = FalseRelay::start(move |after| if after < last { before.clone() } else { rest.clone() }).await;

    // The pause stands for a moment in which both of the victim's upstreams lie, or one lies and the other is slow.
    network.signal(Signal::STOP, &HONEST);
    let _victim = start_victim(&network, &relay);
    in_time("the liar has lied", relay.has_told(last as u64)).await;
    drop(relay);
    network.signal(Signal::CONT, &HONEST);

    // From here on the victim hears only honest nodes, for two more terms.
    let term = truth.replica.current().state.council().term();
    let (health, position) = in_time("the victim has followed the log for two more terms", async {
        let mut later = None;
        loop {
            let health = wire::call(client.follower().endpoint(), peer(&network, VICTIM), Probe, PATIENCE).await;
            truth.read_more(&network, &client).await;
            if truth.replica.current().state.council().term() >= term + 2
                && let Ok(health) = health
                && health.tip.height >= *later.get_or_insert(truth.blocks.len() as u64)
                && let Some(&position) = truth.positions.get(&health.tip.height)
            {
                return (health, position);
            }
        }
    })
    .await;
    assert_eq!(health.position.0, position, "block {} was swapped, and the node has another state", last + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_cannot_fill_a_nodes_memory_and_disk_with_certificates() {
    const GENUINE: usize = 4;
    let network = Cooperative::up("--nodes 4 --committee 4");
    let client = connect(&network).await;
    let mut truth = Truth::new(&client);
    in_time("there are blocks", async {
        while truth.blocks.len() < GENUINE + 2 {
            truth.read_more(&network, &client).await;
        }
    })
    .await;
    add_victim(&network);

    let (genuine, mut stuffed) = (truth.blocks[..GENUINE].to_vec(), truth.blocks[GENUINE..][..2].to_vec());
    stuff(&mut stuffed[0]);
    let mut relay =
        FalseRelay::start(move |after| if after < GENUINE { genuine.clone() } else { stuffed.clone() }).await;

    // This stands for a spell in which both of the victim's upstreams lie.
    network.kill(&HONEST);
    let _victim = start_victim(&network, &relay);
    in_time("the liar has lied", relay.has_told(GENUINE as u64)).await;
    let disk = std::fs::metadata(network.data(VICTIM).join("log/blocks")).unwrap().len();
    assert!((1..1 << 20).contains(&disk), "a few blocks take {disk} bytes of disk");
}
