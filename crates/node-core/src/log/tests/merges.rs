use std::fs;

use ledgerline_client::files;
use ledgerline_disk::Dir;
use ledgerline_ledger::Position;
use ledgerline_messages::wire::Update;

use super::starts::{SNAPSHOT, Stopped, TIP, network};
use crate::log::merge;

#[tokio::test]
async fn of_two_logs_the_later_stands_with_its_mark_whichever_the_node_ran_on_last() {
    for is_other_later in [true, false] {
        let node = Stopped::new();
        files::create_charter(&node.folder().charter(), &network(&node.notary)).unwrap();
        let (own, other) = (node.file(""), node.file("../other"));
        let (log, replica) = node.start().unwrap();
        assert!(log.can_vouch_for(&replica.current().state).await);
        let later = own.with_file_name("later");
        fs::rename(&own, &later).unwrap();
        let (log, replica) = node.start().unwrap();
        log.take(&replica, Update { snapshot: Some(node.snapshot(SNAPSHOT)), ..node.update(1..=TIP - 2) }).unwrap();
        assert!(log.can_vouch_for(&replica.current().state).await);
        match is_other_later {
            true => fs::rename(&later, &other),
            false => fs::rename(&own, own.with_file_name("other")).and_then(|()| fs::rename(&later, &own)),
        }
        .unwrap();

        merge(&node.folder(), &Dir::open(&other).unwrap(), &Dir::open(&own).unwrap()).unwrap();
        assert_eq!((node.height(), node.start().unwrap().0.vouched.inherited.1), (TIP, Position(TIP)));
    }
}
