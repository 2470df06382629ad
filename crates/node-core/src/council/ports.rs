//! Whether others can connect to this node's council ports. Two members whose ports are closed have no link to each other.

use std::collections::BTreeMap;
use std::sync::Mutex;

use futures::future::join_all;
use ledgerline_client::reach;

use crate::{Node, lock};

/// Whether each was open when it was last tried.
#[derive(Default)]
pub(super) struct Ports(Mutex<BTreeMap<u16, bool>>);

impl Ports {
    pub fn any_is_closed(&self) -> bool {
        lock(&self.0).values().any(|is_open| !is_open)
    }

    /// Has others try the ports that are `wanted`, given what is known of each.
    pub async fn check(&self, node: &Node, wanted: impl Fn(u16, Option<bool>) -> bool) {
        let due =
            node.config.council_listens_on().filter(|it| wanted(it.port(), lock(&self.0).get(&it.port()).copied()));
        let check = async |listen: std::net::SocketAddr| {
            let Some(is_open) = reach::is_open(&node.follower, listen).await else { return };
            let port = listen.port();
            if lock(&self.0).insert(port, is_open) != Some(false) && !is_open {
                tracing::error!(port, "other nodes cannot reach this council port; check the firewall and the router");
            }
        };
        join_all(Vec::from_iter(due).into_iter().map(check)).await;
    }
}
