//! What a driver, an analyst or a node can try, alone.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Context;
use ledgerline_client::blocking;
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{Contact, Enrolment, Entry, Role, Signed, Vouch};
use ledgerline_messages::saving::{Fate, Introduce};
use ledgerline_messages::wire;
use ledgerline_net::{Endpoint, Peer};
use ledgerline_query::Question;

use super::outsider::post_all;
use super::{BREACH, BREATH, Flood, fresh_key, rubbish};
use crate::hostile::{Cheat, Hostile};

const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone)]
struct Driver {
    key: SigningKey,
    enrolment: Enrolment,
    endpoint: Endpoint,
}

impl Flood {
    /// None of its uploads can be saved, so the network's answers stay those of the honest.
    pub(super) fn as_driver(self: &Arc<Self>) -> anyhow::Result<()> {
        let key = fresh_key();
        let enrolment = Enrolment::new(self.client.network(), &self.home.key("enrolment")?, key.public());
        let driver = Driver { endpoint: Endpoint::client(&key), key, enrolment };
        self.keep_calling("a driver's long rubbish", &driver.endpoint, &self.targets, &rubbish(7 << 20), 1);
        let assaults = [
            ("invalid uploads", Cheat::NonBits),
            ("uploads to too few", Cheat::None),
            ("forged uploads", Cheat::Forged),
        ];
        for (name, cheat) in assaults.into_iter().cycle().take(4 * assaults.len()) {
            let driver = driver.clone();
            self.keep(name, move |flood| flood.upload(driver.clone(), cheat));
        }
        Ok(())
    }

    async fn upload(self: Arc<Self>, Driver { key, enrolment, endpoint }: Driver, cheat: Cheat) -> String {
        let Ok(committee) =
            self.client.replica().current().state.partition_of(&key.public()).map(|it| it.committee.clone())
        else {
            return "there are no committees".into();
        };
        let (network, dealt_to) = (self.client.network().clone(), committee.clone());
        let format = self.client.replica().format(None);
        let offers = blocking(move || {
            let trips =
                Vec::from_iter(ledgerline_trips::synthesize(&network.charter().schema, 5, 1).flat_map(|it| it.trips));
            Hostile { network: &network, format: &format, committee: &dealt_to, key: &key, enrolment }
                .upload(&trips[..1], cheat)
                .remove(0)
        });
        let seats = if cheat == Cheat::None { committee.t() } else { committee.n() };
        let mut outcome = String::new();
        for (member, offer) in committee.members.iter().zip(offers.await).take(seats) {
            let Some(target) = self.target(member.id) else { continue };
            _ = wire::call(&endpoint, target, Introduce(enrolment), PATIENCE).await;
            outcome = match wire::call(&endpoint, target, offer, PATIENCE).await {
                Ok(Fate::Held) if cheat == Cheat::Forged => return BREACH.into(),
                Ok(Fate::Spent { .. } | Fate::Archived) => return BREACH.into(),
                Ok(Fate::Held) => "held for the test".into(),
                Ok(Fate::Unknown) => "no room for this driver".into(),
                Ok(Fate::Refused(refusal)) => refusal.to_string(),
                Err(error) => error.to_string(),
            };
        }
        outcome
    }

    pub(super) async fn as_analyst(self: &Arc<Self>) -> anyhow::Result<()> {
        let key = fresh_key();
        let vouch = Vouch { key: key.public(), role: Role::Analyst };
        _ = self
            .client
            .submit(&Entry::Analyst(Signed::new(self.client.network(), &self.home.key("group-0")?, vouch)))
            .await;
        for _ in 0..32 {
            let key = key.clone();
            self.keep("jobs", move |flood| flood.ask(key.clone()));
        }
        Ok(())
    }

    async fn ask(self: Arc<Self>, analyst: SigningKey) -> String {
        let question = Question::Sql("SELECT city, median(hourly_pay) FROM trips GROUP BY city".into());
        let Err(refusal) = self.client.ask(&analyst, question, Default::default()).await else { return "taken".into() };
        tokio::time::sleep(BREATH * 100).await;
        refusal.to_string()
    }

    pub(super) fn as_node(self: &Arc<Self>) -> anyhow::Result<()> {
        let folder = self.folders.last().context("the network has no nodes")?;
        let (key, vouch) = (folder.keys()?.signing.clone(), folder.vouch()?);
        let (endpoint, serials) = (Endpoint::client(&key), Arc::new(AtomicU64::new(1 << 20)));
        self.keep_calling("a node's longest rubbish", &endpoint, &self.targets, &rubbish(60 << 20), 1);
        for &target in &self.targets {
            let (key, vouch, endpoint, serials) = (key.clone(), vouch.clone(), endpoint.clone(), serials.clone());
            self.keep("valid entries", move |flood| {
                let listed = flood.client.replica().current().state.roster().node(&key.public()).map(|it| it.contact);
                let renew = |contact| {
                    let contact = Contact { serial: serials.fetch_add(1, Ordering::Relaxed), ..contact };
                    let contact = Signed::new(flood.client.network(), &key, contact);
                    Entry::Node { vouch: vouch.clone(), contact, reached: Default::default() }
                };
                let (entries, endpoint) =
                    (Vec::from_iter(listed.into_iter().cycle().take(64).map(renew)), endpoint.clone());
                async move {
                    post_all(&endpoint, target, entries.into_iter()).await;
                    "64 posted".into()
                }
            });
        }
        Ok(())
    }

    fn target(&self, id: ledgerline_committee::PublicKey) -> Option<Peer> {
        self.targets.iter().copied().find(|target| target.key == id)
    }
}
