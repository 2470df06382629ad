//! Calls to committees' members, each of which must first be shown an enrolment.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::select_all;
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::Enrolment;
use ledgerline_messages::saving::Introduce;
use ledgerline_messages::wire;
use ledgerline_messages::wire::Call;
use ledgerline_net::Peer;
use ledgerline_sharing::{Prg, Seed};
use tokio::time::{sleep, timeout};

use crate::{Client, lock};

const REMINDER: Duration = Duration::from_secs(2);

pub(super) struct Links {
    client: Client,
    enrolment: Enrolment,
    links: Mutex<HashMap<PublicKey, Arc<Link>>>,
}

#[derive(Default)]
struct Link {
    introduced: tokio::sync::Mutex<bool>,
    /// Its last call failed. It may have restarted, and forgotten the introduction.
    failed: AtomicBool,
}

impl Links {
    pub fn new(client: Client, enrolment: Enrolment) -> Self {
        Self { client, enrolment, links: Mutex::default() }
    }

    /// A member's answer, if it gives one in time.
    pub async fn call<C: Call>(&self, member: PublicKey, call: C, patience: Duration) -> Option<C::Reply> {
        let reply = timeout(patience, self.exchange(member, call)).await.ok().flatten();
        self.link(member).failed.fetch_or(reply.is_none(), Relaxed);
        reply
    }

    /// The same for a long call, whose time does not run while the member says that bytes are arriving. A liar can say so for ever.
    pub async fn carry<C: Call>(&self, member: PublicKey, call: C, patience: Duration) -> Option<C::Reply> {
        let endpoint = self.client.follower().endpoint();
        let reply = endpoint.while_moving(&member, patience, self.exchange(member, call)).await.flatten();
        self.link(member).failed.fetch_or(reply.is_none(), Relaxed);
        reply
    }

    /// Opens a link and shows the enrolment ahead of any call, which saves that three round trips.
    pub async fn open(&self, member: PublicKey, patience: Duration) {
        let link = self.link(member);
        if link.introduced.try_lock().is_ok_and(|is_introduced| !*is_introduced) && !link.failed.load(Relaxed) {
            _ = timeout(patience, self.introduce(member)).await;
        }
    }

    /// Shows the enrolment again and again. A member that restarts forgets it, and only a call would reveal that.
    pub async fn stay_known_to(&self, committee: &Committee, patience: Duration) -> Infallible {
        let remind = async |member| loop {
            sleep(REMINDER).await;
            self.call(member, Introduce(self.enrolment), patience).await;
        };
        select_all(committee.members.iter().map(|member| Box::pin(remind(member.id)))).await.0
    }

    async fn introduce(&self, member: PublicKey) -> Option<Peer> {
        let (link, follower) = (self.link(member), self.client.follower());
        let (peer, mut introduced) = (follower.peer(&member)?, link.introduced.lock().await);
        if !*introduced || link.failed.load(Relaxed) {
            *introduced = wire::call(follower.endpoint(), peer, Introduce(self.enrolment), Duration::MAX).await.ok()?;
            link.failed.store(false, Relaxed);
        }
        Some(peer)
    }

    async fn exchange<C: Call>(&self, member: PublicKey, call: C) -> Option<C::Reply> {
        let peer = self.introduce(member).await?;
        wire::call(self.client.follower().endpoint(), peer, call, Duration::MAX).await.ok()
    }

    /// A committee's members in a random order, those that answered their last call first.
    pub fn likeliest(&self, committee: &Committee) -> Vec<PublicKey> {
        let mut members: Vec<_> = committee.members.iter().map(|member| member.id).collect();
        let mut coins = Prg::new(&Seed::fresh());
        members.sort_by_cached_key(|&member| (self.link(member).failed.load(Relaxed), coins.bytes::<4>()));
        members
    }

    fn link(&self, member: PublicKey) -> Arc<Link> {
        lock(&self.links).entry(member).or_default().clone()
    }
}
