//! What somebody with no standing at all can try.

use std::net::SocketAddr;
use std::sync::Arc;

use ledgerline_ledger::{Enrolment, Entry, Item};
use ledgerline_messages::saving::Introduce;
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Follow, Message, Request};
use ledgerline_net::{Endpoint, Peer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::conduit::{self, Flow};
use super::{BREACH, BREATH, Flood, forgeries, fresh_key, rubbish};

/// How many entries it posts in one go.
const VOLLEY: usize = 64;

impl Flood {
    pub(super) fn as_outsider(self: &Arc<Self>, crowd: usize) -> anyhow::Result<()> {
        let stranger = || Endpoint::client(&fresh_key());
        let follow = |after| wire::encode(&Request::Follow(Follow { after, starting: false, ..Follow::AFRESH }));
        let (nodes, council) = (self.client.follower().everybody(), self.council_ports()?);
        let slowly = conduit::open_all(&nodes, Flow::Trickle)?;
        for _ in 0..crowd / 2 {
            nodes.iter().for_each(|node| self.keep_idle("idle connections", node.address));
        }
        for _ in 0..crowd / 20 {
            council.iter().for_each(|&address| self.keep_idle("idle connections to the council", address));
            self.keep_calling("slow frames", &stranger(), &slowly, &rubbish(60 << 10), 1);
            self.keep_calling("replies that are not read", &stranger(), &slowly, &follow(0), 16);
        }
        for _ in 0..crowd {
            self.keep_calling("long polls", &stranger(), &self.targets, &follow(u64::MAX), 3);
        }
        self.keep_calling("downloads", &stranger(), &self.targets, &follow(0), 4);
        self.keep_calling("huge frames", &stranger(), &self.targets, &rubbish(4 << 20), 1);
        for &target in &self.targets {
            let (forger, replayer) = (stranger(), stranger());
            self.keep("forged entries", move |flood| flood.forge(forger.clone(), target));
            self.keep("replayed entries", move |flood| flood.replay(replayer.clone(), target));
            self.keep("forged enrolments", move |flood| flood.enrol_itself(target));
        }
        Ok(())
    }

    fn council_ports(&self) -> anyhow::Result<Vec<SocketAddr>> {
        let sitting = self.client.replica().current().state.council().sitting().map(|term| term.members.clone());
        let members = sitting.map_or_else(|| self.folders[0].founders(), Ok)?;
        Ok(members.iter().map(|member| member.address).collect())
    }

    /// Begins a handshake, and waits.
    fn keep_idle(self: &Arc<Self>, name: &'static str, address: SocketAddr) {
        self.keep(name, move |_| async move {
            let idle = async {
                let mut socket = conduit::dial(address).await?;
                socket.write_all(&[0x16]).await?;
                socket.read_to_end(&mut Vec::new()).await
            };
            _ = idle.await;
            tokio::time::sleep(BREATH * 100).await;
            "closed".into()
        });
    }

    async fn forge(self: Arc<Self>, forger: Endpoint, target: Peer) -> String {
        let volley = Vec::from_iter(forgeries(self.client.network(), &self.client.replica().current()).take(VOLLEY));
        post_all(&forger, target, volley.iter().cloned()).await;
        let current = self.client.replica().current();
        let counted = |entry: &Entry| match entry {
            Entry::Analyst(vouch) => current.state.roster().is_analyst(&vouch.statement.key),
            _ => false,
        };
        if volley.iter().any(counted) { BREACH.into() } else { format!("{VOLLEY} posted") }
    }

    async fn replay(self: Arc<Self>, replayer: Endpoint, target: Peer) -> String {
        let follow = Follow {
            after: self.client.replica().current().tip.height.saturating_sub(32),
            starting: false,
            ..Follow::AFRESH
        };
        match wire::call(&replayer, target, follow, Follow::WAIT * 10).await {
            Ok(update) => {
                let items = update.blocks.iter().flat_map(|certified| &certified.block.entries);
                let entry = |item| if let Ok(Item::Entry(entry)) = item { Some(entry) } else { None };
                let entries = Vec::from_iter(items.filter_map(|bytes| entry(borsh::from_slice(bytes))).take(VOLLEY));
                post_all(&replayer, target, entries.into_iter()).await;
                "the latest blocks posted again".into()
            }
            Err(error) => error.to_string(),
        }
    }

    async fn enrol_itself(self: Arc<Self>, target: Peer) -> String {
        tokio::time::sleep(BREATH * 20).await;
        let key = fresh_key();
        let introduction = Introduce(Enrolment::new(self.client.network(), &key, key.public()));
        match wire::call(&Endpoint::client(&key), target, introduction, Follow::WAIT * 10).await {
            Ok(true) => BREACH.into(),
            Ok(false) => "refused".into(),
            Err(error) => error.to_string(),
        }
    }
}

/// Posts entries, and waits until the target has read them.
pub(super) async fn post_all(from: &Endpoint, target: Peer, entries: impl Iterator<Item = Entry>) {
    entries.for_each(|entry| from.send(target, wire::encode(&Message::Post(entry))));
    _ = from.call(target, rubbish(1)).await;
}
