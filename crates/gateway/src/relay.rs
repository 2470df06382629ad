//! Carrying a browser's calls to the members of a committee.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::{Extension, Json};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_committee::PublicKey;
use ledgerline_ledger::Statement;
use ledgerline_messages::saving::{Fate, Inquire, Offer, RecallArchived, Refusal};
use ledgerline_messages::testimony::{Account, Testify};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Call;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::http::{Caller, Problem, parse};
use crate::{Gateway, Lanes};

/// A member may make an offer wait for room in its pool.
const OFFER_PATIENCE: Duration = Duration::from_secs(30);
/// It is longer than a member takes, and shorter than a page waits.
const RECALL_PATIENCE: Duration = Duration::from_secs(13);
pub const PATIENCE: Duration = Duration::from_secs(10);

/// What waits here, and so not at the members.
pub struct Queues {
    /// By member. Anybody can come by an enrolment, and 32 offers are a quarter of this node's room there.
    offers: Lanes<PublicKey>,
    /// By caller and member, so that no one caller has all of those.
    own_offers: Lanes<(Caller, PublicKey)>,
    /// By caller, for matters that wait their turn at a member.
    matters: Lanes<Caller>,
}

impl Default for Queues {
    fn default() -> Self {
        Self { offers: Lanes::new(32, usize::MAX), own_offers: Lanes::new(8, 16), matters: Lanes::new(4, 64) }
    }
}

impl Gateway {
    pub async fn call<C: Call>(&self, member: &PublicKey, call: C, patience: Duration) -> Result<C::Reply, Problem> {
        let follower = self.host.follower();
        let peer = follower.peer(member).ok_or_else(|| Problem::unavailable("no such node is on the roster"))?;
        wire::call(follower.endpoint(), peer, call, patience).await.map_err(Problem::unavailable)
    }
}

pub async fn offer(
    gateway: State<Arc<Gateway>>,
    Extension(caller): Extension<Caller>,
    member: Path<String>,
    body: Bytes,
) -> Result<Json<Value>, Problem> {
    let offer: Offer = borsh::from_slice(&body).map_err(Problem::malformed)?;
    let member = member.parse().map_err(Problem::malformed)?;
    drop(body);
    if offer.enrolment.verify(gateway.host.follower().replica().network()).is_err() {
        return Ok(describe(Fate::Refused(Refusal::NotEnrolled)));
    }
    let _own = gateway.queues.own_offers.enter((caller, member)).await.ok_or_else(Problem::hurried)?;
    let _place = gateway.queues.offers.enter(member).await;
    gateway.call(&member, offer, OFFER_PATIENCE).await.map(describe)
}

pub async fn inquire(gateway: State<Arc<Gateway>>, member: Path<String>, body: Bytes) -> Result<Json<Value>, Problem> {
    let inquiry: Inquire = borsh::from_slice(&body).map_err(Problem::malformed)?;
    gateway.call(&member.parse().map_err(Problem::malformed)?, inquiry, PATIENCE).await.map(describe)
}

/// A member that gives no answer has given none. Only this gateway's own failures are errors, so that the page knows whom to leave.
pub async fn recall(
    gateway: State<Arc<Gateway>>,
    Extension(caller): Extension<Caller>,
    member: Path<String>,
    body: Bytes,
) -> Result<Bytes, Problem> {
    let recall: RecallArchived = borsh::from_slice(&body).map_err(Problem::malformed)?;
    let member = member.parse().map_err(Problem::malformed)?;
    let _place = gateway.queues.matters.enter(caller).await.ok_or_else(Problem::hurried)?;
    Ok(wire::encode(&gateway.call(&member, recall, RECALL_PATIENCE).await.ok().flatten()))
}

fn describe(fate: Fate) -> Json<Value> {
    Json(match fate {
        Fate::Held => json!({"fate": "held"}),
        Fate::Unknown => json!({"fate": "unknown"}),
        Fate::Spent { .. } | Fate::Archived => json!({"fate": "spent"}),
        // To a member that kept its seat through a handoff, an upload for the other committee looks forged.
        Fate::Refused(Refusal::WrongCommittee | Refusal::Forged) => json!({"fate": "moved"}),
        Fate::Refused(refusal) => json!({"fate": "refused", "reason": refusal.to_string()}),
    })
}

#[derive(Deserialize)]
struct Summons {
    members: BTreeSet<String>,
    /// Whether 2t+1 must sign.
    #[serde(default)]
    quorum: bool,
    #[serde(flatten)]
    testify: Testify,
}

/// Asks all the members at once, and answers with the first account that enough of them sign.
pub async fn testimony(
    gateway: State<Arc<Gateway>>,
    Extension(caller): Extension<Caller>,
    body: Bytes,
) -> Result<Json<Value>, Problem> {
    let (Summons { members, quorum, testify }, gateway) = (parse(&body)?, &gateway);
    drop(body);
    if testify.matter.is_too_long() {
        return Err(Problem::refused("it is too long"));
    }
    let network = gateway.host.follower().replica().network();
    let size = network.parameters().committee_size as usize;
    if members.len() != size {
        return Err(Problem::malformed(format!("a committee has {size} members")));
    }
    let members = members.iter().map(|id| id.parse()).collect::<Result<Vec<_>, _>>().map_err(Problem::malformed)?;
    let _place = match testify.matter.takes_turns() {
        true => Some(gateway.queues.matters.enter(caller).await.ok_or_else(Problem::hurried)?),
        false => None,
    };
    let summon = async |member| (member, gateway.call(&member, testify.clone(), PATIENCE).await);
    let mut calls: FuturesUnordered<_> = members.into_iter().map(summon).collect();
    let mut accounts = HashMap::<Account, BTreeMap<String, String>>::new();
    while let Some((member, reply)) = calls.next().await {
        let Ok(Some(testimony)) = reply else { continue };
        if member.signed(&testimony.account.digest(network), &testimony.signature) {
            let signatures = accounts.entry(testimony.account.clone()).or_default();
            signatures.insert(member.to_string(), hex::encode(testimony.signature.0));
            if signatures.len() > size / 3 * (1 + usize::from(quorum)) {
                return Ok(Json(json!({"account": testimony.account, "signatures": signatures})));
            }
        }
    }
    Err(Problem::unavailable("too few members gave one account"))
}
