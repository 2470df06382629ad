//! A node is found again when its address changes, and may go by a name.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use ledgerline_cli::local::{self, folders};
use ledgerline_node::{Address, Config};

use crate::harness::{Cooperative, PROGRAM, in_time};
use crate::log::connect;
use crate::trips::{UNGUARDED, totals};

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_moved_learns_its_address_from_others_or_from_its_name() {
    let network = Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4"));
    network.local("add", "1 --no-council").ok();
    let (client, folder) = (connect(&network).await, folders(network.dir()).unwrap().swap_remove(4));
    let (id, first) = (folder.id().unwrap(), folder.peer().unwrap().address);
    let stale = |port| Address::Ip(SocketAddr::new(first.ip(), port));
    let named = |port| Address::Name("localhost".into(), port);
    for address in [&stale as &dyn Fn(u16) -> Address, &named] {
        // Its links come from there, whichever of the machine's own addresses they go to.
        let new = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap().local_addr().unwrap();
        assert_ne!(new.ip(), first.ip());
        network.kill(&[4]);
        folder
            .configure(&Config { address: address(new.port()), listen: Some(new), ..folder.config().unwrap() })
            .unwrap();
        local::spawn(PROGRAM.as_ref(), &folder).unwrap();
        let is_there = |now: &std::sync::Arc<ledgerline_ledger::Snapshot>| {
            (now.state.roster().node(&id)?.contact.address == new).then_some(())
        };
        in_time("the roster has its new address", client.replica().until(is_there)).await;
    }
    let rows = network.synthesize(100, 1);
    network.load(&rows).ok();
    network.local("leave", "0 --shares-only --timeout 180s").ok();
    assert!(network.members(0).contains(&4));
    assert_eq!(network.totals(), totals(&rows));
}
