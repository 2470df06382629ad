//! The one place where what peers send is sorted by kind, and handed to the part of the node that deals with it.

use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use ledgerline_committee::PublicKey;
use ledgerline_fragments::Fragments;
use ledgerline_intake::Intake;
use ledgerline_jobs::Jobs;
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Call, Health, Message, Probe, Request};
use ledgerline_net::{BoxFuture, Host, Standing};
use ledgerline_node_core::relay::Relay;
use ledgerline_node_core::{Node, council, log};
use ledgerline_repair::{Amending, Keeping};
use ledgerline_seat::Seating;
use ledgerline_tasks::Tasks;

use crate::{reach, status, witness};

/// The parts of a node that peers talk to.
pub(crate) struct Parts {
    pub node: Arc<Node>,
    pub relay: Arc<Relay>,
    pub tasks: Arc<Tasks>,
    pub jobs: Arc<Jobs>,
    pub seating: Arc<Seating>,
    pub intake: Arc<Intake>,
    pub keeping: Arc<Keeping>,
    pub amending: Arc<Amending>,
    pub fragments: Arc<Fragments>,
}

impl Parts {
    fn standing(&self, peer: &PublicKey) -> Standing {
        let current = self.node.replica().current();
        if current.state.roster().node(peer).is_some() || self.node.network().is_founder(peer) {
            Standing::Node
        } else if current.state.roster().is_analyst(peer)
            || self.intake.knows(peer)
            || current.state.roster().groups().members(self.node.network()).contains(peer)
        {
            Standing::Client
        } else {
            Standing::Stranger
        }
    }

    fn health(&self) -> Health {
        Health {
            lag_ms: self.tasks.lags.own().as_millis() as u32,
            parts: self.keeping.parts(),
            rate: Some(self.tasks.suspect_list().rate(&self.node.id())),
            ..self.node.health()
        }
    }

    /// Decodes a message, and takes it out of its pouch if it has one.
    fn read(&self, from: &PublicKey, frame: &[u8]) -> Option<Message> {
        match borsh::from_slice(frame).ok()? {
            Message::Pouch(pouch) => self.tasks.open(from, pouch).map(Message::Task),
            message => Some(message),
        }
    }

    /// The sender's link is not read until this returns. The sender's key is proved, but it may be anybody's.
    async fn message(&self, from: PublicKey, message: Message, frame: Bytes) {
        self.tasks.suspect_list().hear(&from);
        match message {
            Message::Post(entry) => self.relay.take(from, self.standing(&from), entry, frame).await,
            Message::Decreed(era) if self.standing(&from) == Standing::Node => {
                log::hear_decree(self.node.clone(), from, era).await;
            }
            Message::Lagging(word) if self.standing(&from) == Standing::Node => self.tasks.lags.hear(from, word),
            Message::Rate(rate) if self.standing(&from) == Standing::Node => {
                self.tasks.suspect_list().note_rate(from, Some(rate))
            }
            Message::Slowness(word) if self.standing(&from) == Standing::Node => {
                self.tasks.detector.timekeeper.hear(from, word)
            }
            Message::Hello | Message::Pouch(_) | Message::Decreed(_) => {}
            Message::Lagging(_) | Message::Rate(_) | Message::Slowness(_) => {}
            Message::Task(envelope) => self.tasks.deliver(from, envelope, frame),
            Message::Ready(ready) => self.jobs.take_ready(&from, ready),
            Message::Vote(vote) => self.jobs.take_vote(&from, &vote),
            Message::Order(order) => self.jobs.take_order(&from, &order),
            Message::Signed(signed) => self.intake.take_signature(from, signed),
            Message::Passed(passed) => self.intake.take_claim(from, passed),
        }
    }

    /// Runs in a task of its own, which is dropped if the caller gives up.
    async fn request(&self, from: PublicKey, request: Request) -> Bytes {
        match request {
            Request::Follow(call) => answer(call, |call| log::serve_update(&self.node, call)).await,
            Request::Piece(call) => answer(call, |call| async move { self.node.log.piece(call) }).await,
            Request::Records(call) => answer(call, |call| log::serve_records(self.node.clone(), call)).await,
            Request::Unproved(call) => answer(call, |call| log::serve_unproved(self.node.clone(), call)).await,
            Request::Glean(call) => answer(call, |call| log::serve_remains(self.node.clone(), call)).await,
            Request::Secured(call) => answer(call, |call| log::serve_secured(&self.node, call)).await,
            Request::Summon(call) => answer(call, |call| log::pledge(self.node.clone(), call)).await,
            Request::Probe(call) => answer(call, |Probe| async { self.health() }).await,
            Request::Mark(call) => answer(call, |call| self.node.log.marks.take(&self.node, call)).await,
            Request::DialBack(call) => answer(call, |call| reach::dial_back(&self.node, from, call)).await,
            Request::Knock(call) => answer(call, |call| reach::knock(&self.node, from, call)).await,
            Request::Locate(call) => {
                answer(call, |call| async move { self.node.follower().share_notices(from, call) }).await
            }
            Request::Inventory(call) => answer(call, |call| self.jobs.inventory(call)).await,
            Request::AskStore(call) => {
                answer(call, |wire::AskStore(partition)| status::has_shares(&self.node, &self.seating, partition)).await
            }
            Request::AskFailing(call) => answer(call, |wire::AskFailing(it)| self.seating.is_failing(it)).await,
            Request::Watch(call) => answer(call, |call| self.jobs.news(call)).await,
            Request::Judge(call) => answer(call, |call| self.tasks.court.judge(from, call)).await,
            Request::Exhibit(call) => answer(call, |call| self.tasks.court.exhibit(call)).await,
            Request::Bequeath(call) => answer(call, |call| council::read_letter(&self.node, from, call)).await,
            Request::Collect(call) => {
                answer(call, |call| async move { council::serve_letter(&self.node, from, call) }).await
            }
            Request::Introduce(call) => answer(call, |call| self.intake.introduce(from, call)).await,
            Request::Offer(call) => answer(call, |call| self.intake.offer(call)).await,
            Request::Inquire(call) => answer(call, |call| self.intake.inquire(call)).await,
            Request::AwaitSaved(call) => answer(call, |call| self.intake.await_saved(call)).await,
            Request::Recall(call) => answer(call, |call| self.intake.recall(call)).await,
            Request::Testify(call) => {
                let gateway = (self.standing(&from) == Standing::Node).then_some(from);
                answer(call, |call| witness::testify(&self.node, (&self.intake, &self.seating), gateway, call)).await
            }
            Request::FetchPapers(call) => answer(call, |call| self.seating.serve_papers(from, call)).await,
            Request::FetchDirectory(call) => answer(call, |call| self.fragments.directory(from, call)).await,
            Request::Join(call) => answer(call, |call| self.keeping.join(from, call)).await,
            Request::Rummage(call) => answer(call, |call| self.keeping.rummage(from, call)).await,
            Request::Claim(call) => answer(call, |call| async move { self.keeping.consents(&from, call) }).await,
            Request::Adopt(call) => answer(call, |call| self.keeping.adopt(from, call)).await,
            Request::Approve(call) => answer(call, |call| self.keeping.approve(from, call)).await,
            Request::Confirm(call) => answer(call, |call| self.keeping.confirm(from, call)).await,
            Request::Spoil(call) => answer(call, |call| self.keeping.spoil(from, call)).await,
            Request::Retire(call) => answer(call, |call| self.keeping.retire(from, call)).await,
            Request::Certify(call) => answer(call, |call| self.keeping.certify(from, call)).await,
            Request::Countersign(call) => answer(call, |call| self.keeping.countersign(from, call)).await,
            Request::AskOwner(call) => answer(call, |call| self.fragments.answer(from, call)).await,
            Request::RecallArchived(call) => answer(call, |call| self.fragments.recall(call)).await,
            Request::AskTally(call) => answer(call, |call| async move { self.fragments.tally(call) }).await,
            Request::AskRecount(call) => answer(call, |call| self.fragments.recount(call)).await,
            Request::Lacking(call) => answer(call, |call| async move { self.fragments.note_lack(from, call) }).await,
            Request::Gaps(call) => answer(call, |call| async move { self.amending.gaps(call) }).await,
            Request::StandIns(call) => answer(call, |call| self.amending.serve(from, call)).await,
            Request::Amend(call) => answer(call, |call| self.amending.sign(from, call)).await,
        }
    }
}

/// Holds a handler to the type of reply that its caller expects.
async fn answer<C: Call, F: Future<Output = C::Reply>>(call: C, handler: impl FnOnce(C) -> F) -> Bytes {
    wire::encode(&handler(call).await)
}

/// The endpoint's host. The parts need the endpoint, so they are put in afterwards, before it listens.
#[derive(Default)]
pub(crate) struct Dispatch(pub OnceLock<Parts>);

impl Host for Dispatch {
    fn standing(&self, peer: &PublicKey) -> Standing {
        self.0.get().map_or(Standing::Stranger, |parts| parts.standing(peer))
    }

    fn expects(&self, address: IpAddr) -> bool {
        let is_there = |parts: &Parts| {
            let current = parts.node.replica().current();
            current
                .state
                .roster()
                .nodes()
                .any(|node| parts.node.follower().find(node).address.ip().to_canonical() == address.to_canonical())
        };
        self.0.get().is_some_and(is_there)
    }

    fn message(&self, from: PublicKey, bytes: Bytes) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            if let Some(parts) = self.0.get()
                && let Some(message) = parts.read(&from, &bytes)
                && parts.node.tap.lets_in(&from, &message)
            {
                parts.message(from, message, bytes).await;
            }
        })
    }

    fn heard(&self, peer: &PublicKey) {
        if let Some(parts) = self.0.get() {
            parts.tasks.detector.hear(peer);
        }
    }

    fn lost(&self, peer: &PublicKey) {
        if let Some(parts) = self.0.get() {
            parts.tasks.lose(*peer);
            parts.tasks.detector.lose(*peer);
        }
    }

    fn request(self: Arc<Self>, from: PublicKey, bytes: Bytes) -> BoxFuture<'static, Bytes> {
        let (tap, asked) = (self.0.get().map(|parts| parts.node.tap.clone()), bytes.clone());
        // The bytes live as long as the handler, so that what they decode to counts against the caller's memory.
        let reply = Box::pin(async move {
            match (self.0.get(), borsh::from_slice(&bytes)) {
                (Some(parts), Ok(request)) => parts.request(from, request).await,
                _ => Bytes::new(),
            }
        });
        match tap {
            Some(tap) => tap.reply(asked, reply),
            None => reply,
        }
    }
}
