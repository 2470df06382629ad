//! Where a member that starts may begin to vote.
//!
//! Its disk may be old, so its journal cannot show that it has not voted in a view. But if it ever voted in view v, it
//! had a certificate of v - 1, whose signers had one of v - 2, and any quorum of the other members includes an honest
//! one of those. So it asks a quorum for their latest certificates, and votes only after a finalization at least two
//! views past them all.
//!
//! That needs a council that runs without it. When there is none, as after everybody restarts at once, waiting would
//! be for ever, and the member trusts its journal. But first it learns how far the log had come [outside](Outside) the council,
//! and votes only after that. So old disks, however many, undo no block that anybody was given a receipt for. For later views
//! a member with an old disk counts among the f that may lie. One that *knows* that it has lost its journal never does this.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use commonware_actor::Feedback;
use commonware_codec::Decode;
use commonware_consensus::simplex::types::{self, Activity};
use commonware_consensus::types::Epoch;
use commonware_consensus::{Epochable, Reporter, Viewable};
use commonware_cryptography::blake3;
use commonware_parallel::Sequential;
use commonware_utils::sys_rng;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::Outside;
use crate::chain::{Finalization, Marshal};
use crate::config::{Peer, Seats};
use crate::inquiry::{Inquirer, Question};
use crate::keys::Scheme;

const POLL: Duration = Duration::from_millis(200);

type AnyCertificate = types::Certificate<Scheme, blake3::Digest>;

/// A member's latest certificate of any kind and its latest finalization. It has none until it votes.
pub type Report = Option<(AnyCertificate, Option<Finalization>)>;

/// Keeps this member's [`Report`] up to date with its engine.
#[derive(Clone, Default)]
pub struct Position(Arc<Mutex<Report>>);

impl Position {
    fn lock(&self) -> MutexGuard<'_, Report> {
        self.0.lock().expect("nothing panics while it holds the position")
    }

    pub fn report(&self) -> Report {
        self.lock().clone()
    }
}

impl Reporter for Position {
    type Activity = Activity<Scheme, blake3::Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let certificate = match activity {
            Activity::Notarization(notarization) => AnyCertificate::Notarization(notarization),
            Activity::Nullification(nullification) => AnyCertificate::Nullification(nullification),
            Activity::Finalization(finalization) => AnyCertificate::Finalization(finalization),
            _ => return Feedback::Ok,
        };
        let mut report = self.lock();
        let (latest, finalized) = report.get_or_insert_with(|| (certificate.clone(), None));
        if let AnyCertificate::Finalization(finalization) = &certificate
            && view_of(finalized.as_ref()) < finalization.view().get()
        {
            *finalized = Some(finalization.clone());
        }
        if latest.view() < certificate.view() {
            *latest = certificate;
        }
        Feedback::Ok
    }
}

fn view_of(finalization: Option<&Finalization>) -> u64 {
    finalization.map_or(0, |finalization| finalization.view().get())
}

/// Whether this member's journal may hold all of its votes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Journal {
    /// The share was made by this process, so nobody has voted with it.
    New,
    Kept,
    Lost,
}

/// What a starting member has heard, by view numbers alone.
struct Hearing {
    members: usize,
    quorum: usize,
    voting: BTreeSet<Peer>,
    waiting: BTreeSet<Peer>,
    latest: u64,
    /// The last view that this member can have voted in, once a quorum has reported.
    bound: Option<u64>,
}

impl Hearing {
    fn new(members: usize, quorum: usize) -> Self {
        Self { members, quorum, voting: BTreeSet::new(), waiting: BTreeSet::new(), latest: 0, bound: None }
    }

    /// Notes the view of `peer`'s latest certificate, or that it does not vote yet.
    fn hear(&mut self, peer: Peer, view: Option<u64>) {
        let Some(view) = view else {
            self.waiting.insert(peer);
            return;
        };
        self.waiting.remove(&peer);
        self.voting.insert(peer);
        self.latest = self.latest.max(view);
        if self.voting.len() >= self.quorum {
            self.bound.get_or_insert(self.latest + 2);
        }
    }

    fn is_safe_after(&self, finalized: u64) -> bool {
        self.bound.is_some_and(|bound| finalized >= bound)
    }

    /// Whether so many others wait too that the rest are no quorum.
    fn is_needed(&self) -> bool {
        self.members - 1 - self.waiting.len() < self.quorum
    }
}

pub struct Rejoin<'a> {
    pub seats: &'a Seats,
    pub scheme: &'a Scheme,
    pub inquirer: Inquirer,
    /// Is told of the finalizations that are heard of, so that the member catches up while it waits.
    pub marshal: Marshal,
    pub epoch: Epoch,
    pub journal: Journal,
    pub outside: watch::Receiver<Outside>,
    /// A council that makes no certificate for this long has stalled.
    pub patience: Duration,
}

impl Rejoin<'_> {
    /// Waits until this member may vote, and returns the latest finalization, at or below which it must not.
    pub async fn floor(mut self) -> Option<Finalization> {
        if self.journal == Journal::New {
            return None;
        }
        let mut hearing = Hearing::new(self.seats.all().len(), self.seats.quorum());
        let (mut floor, mut progress) = (None, Instant::now());
        loop {
            let before = hearing.latest;
            let mut answers = self.inquirer.ask(&Question::Position, POLL);
            while let Some((peer, answer)) = answers.next().await {
                let Ok(report) = Report::decode_cfg(answer, &((), ())) else { continue };
                self.weigh(peer, report, &mut hearing, &mut floor);
                if hearing.is_safe_after(view_of(floor.as_ref())) {
                    tracing::info!(view = view_of(floor.as_ref()), "rejoining the council past every earlier vote");
                    return floor;
                }
            }
            if hearing.latest > before {
                progress = Instant::now();
            }
            let outside = self.outside.borrow().clone();
            if self.journal == Journal::Kept
                && (hearing.is_needed() || progress.elapsed() > self.patience)
                && let Outside::Reaches(last) = outside
            {
                self.raise(&mut floor, last.and_then(|it| it.certificate.finalization(&it.block.header).ok()));
                tracing::info!("the council does not run without this member, which resumes from its journal");
                return floor;
            }
        }
    }

    /// Takes in a report. Only what is news needs its signature checked.
    fn weigh(&mut self, peer: Peer, report: Report, hearing: &mut Hearing, floor: &mut Option<Finalization>) {
        let Some((latest, finalization)) = report else { return hearing.hear(peer, None) };
        // Other terms' certificates are under the same key.
        if latest.epoch() != self.epoch || finalization.as_ref().is_some_and(|it| it.epoch() != self.epoch) {
            return;
        }
        if latest.view().get() <= hearing.latest || latest.verify(&mut sys_rng(), self.scheme, &Sequential) {
            hearing.hear(peer, Some(latest.view().get()));
        }
        self.raise(floor, finalization);
    }

    fn raise(&mut self, floor: &mut Option<Finalization>, finalization: Option<Finalization>) {
        if let Some(finalization) = finalization
            && finalization.epoch() == self.epoch
            && finalization.view().get() > view_of(floor.as_ref())
            && finalization.verify(&mut sys_rng(), self.scheme, &Sequential)
        {
            self.marshal.report(Activity::Finalization(finalization.clone()));
            *floor = Some(finalization);
        }
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::{Signer, ed25519};

    use super::*;

    fn peer(seed: u64) -> Peer {
        ed25519::PrivateKey::from_seed(seed).public_key()
    }

    #[test]
    fn voting_waits_for_a_finalization_two_views_past_what_a_quorum_reports() {
        let mut hearing = Hearing::new(4, 3);
        [(1, 7), (2, 10), (2, 10)].into_iter().for_each(|(seed, view)| hearing.hear(peer(seed), Some(view)));
        assert!(!hearing.is_safe_after(1000), "two members are no quorum, however often they answer");
        hearing.hear(peer(3), Some(0));
        hearing.hear(peer(1), Some(12));
        assert!(!hearing.is_safe_after(11));
        assert!(hearing.is_safe_after(12));
    }

    #[test]
    fn a_member_is_needed_only_when_the_others_cannot_be_a_quorum() {
        let mut hearing = Hearing::new(7, 5);
        hearing.hear(peer(1), None);
        assert!(!hearing.is_needed());
        hearing.hear(peer(2), None);
        assert!(hearing.is_needed());
        hearing.hear(peer(1), Some(3));
        assert!(!hearing.is_needed());
    }

    mod open_bugs {
        use super::*;

        /// K47.
        #[test]
        #[should_panic(expected = "it trusts a journal that may be old")]
        fn one_liar_who_says_that_it_is_starting_does_not_make_a_member_vote() {
            let mut hearing = Hearing::new(4, 3);
            [(1, None), (2, Some(9)), (3, Some(9))].into_iter().for_each(|(seed, view)| hearing.hear(peer(seed), view));
            assert!(!hearing.is_needed(), "it trusts a journal that may be old");
        }
    }
}
