//! A member group lists nodes that never answer.

use std::net::TcpListener;

use ledgerline_cli::local::folders;
use ledgerline_client::now_ms;
use ledgerline_committee::{EpochKey, SigningKey};
use ledgerline_ledger::{Contact, Dialled, Entry, Reached, Role, Signed, Statement, Vouch};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Message;
use ledgerline_sharing::Seed;

use crate::harness::{Cooperative, eventually};
use crate::log::connect;

const GHOSTS: usize = 1000;
/// A client picks a real node in time by chance, but never so often.
const TRIES: usize = 20;

#[tokio::test(flavor = "multi_thread")]
async fn a_groups_silent_nodes_do_not_hide_the_others() {
    let network = Cooperative::up("--nodes 5 --committee 4 --council 4");
    let (home, folders, client) = (network.home(), folders(network.dir()).unwrap(), connect(&network).await);
    network.run(&["status"]).ok();
    let (charter, group) = (home.network(), home.key("group-0").unwrap());

    // Nodes 0 and 4 are that group's. They say that they have reached its other nodes, at a port that never answers.
    let own = [0, 4].map(|index| SigningKey::new(&folders[index].identity().unwrap()));
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = silent.local_addr().unwrap();
    let ghost = |registration| {
        let (ghost, epoch_key, made_ms) = (SigningKey::new(&Seed::fresh()), EpochKey([9; 32]), now_ms());
        let contact = Contact { address, epoch_key, registration, leaving: true, serial: 1, voucher: group.public() };
        let dialled = Dialled { node: ghost.public(), address, made_ms }.digest(charter);
        let signatures = own.iter().map(|it| (it.public(), it.sign(&dialled))).collect();
        Entry::Node {
            vouch: Signed::new(charter, &group, Vouch { key: ghost.public(), role: Role::Node }),
            contact: Signed::new(charter, &ghost, contact),
            reached: Reached { made_ms, signatures },
        }
    };
    eventually("they are listed", || {
        let current = client.replica().current();
        for member in client.follower().council().into_iter().cycle().take(8) {
            client
                .follower()
                .endpoint()
                .send(member, wire::encode(&Message::Post(ghost(current.state.registration()))));
        }
        current.state.roster().nodes().len() >= GHOSTS
    });

    for _ in 0..TRIES {
        // As after any command, the next starts from the roster that this one saw.
        home.remember(&client);
        let status = network.run(&["status"]);
        assert_ne!(status.code, Some(4), "no client finds the log, with all five real nodes up");
        status.ok();
    }
}
