//! Where a member that starts may begin to vote. Its disk may be old, so its journal cannot show that it has not voted in a view.
//!
//! **While the council runs without it,** it offers the log a random *token*, and votes only after the block that holds it. That
//! block was made after the member started, and a view that ends in a final block has no other way out. So all its earlier
//! votes are in that view or before, however old its disk is and whatever anybody says.
//!
//! **When the council has stalled,** that would be for ever. The member learns how far the log had come [outside](Outside) the
//! council, fetches every final block, and has the others hand back the last vote that each saw of it. A block that it led or
//! a vote that it signed, beyond the end of its journal, proves that it has *forgotten*. Nobody can forge such proof.
//!
//! - Without proof it resumes from its journal. It first waits for those that have not answered, so liars cannot hurry it.
//! - With proof it waits until *every* other member has either forgotten too or voted to nullify one and the same view, and
//!   f+1 have voted so. Then none of those can help to finalize that view, or has gone beyond it. It joins them behind a [`Bar`].
//!
//! No rule can do without the first case: a disk that only liars and absent members know to be old looks just like a crash.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_actor::Feedback;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::simplex::types::{Activity, Attributable};
use commonware_consensus::types::{Epoch, Height};
use commonware_consensus::{Epochable, Reporter, Viewable};
use commonware_cryptography::blake3;
use commonware_parallel::Sequential;
use commonware_utils::{Participant, sys_rng};
use ledgerline_sharing::Seed;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::bar::Bar;
use crate::chain::{Finalization, Marshal};
use crate::config::{Peer, Seats};
use crate::inquiry::{Inquirer, Question};
use crate::past::{Past, Vote};
use crate::scheme::{LastVote, Scheme};
use crate::{Outside, term};

const POLL: Duration = Duration::from_millis(200);

/// An entry that means nothing, and that nobody can have known before now.
pub fn token() -> Bytes {
    [&[u8::MAX][..], &Seed::fresh().0].concat().into()
}

/// Where a member stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stance {
    #[default]
    Starting,
    Forgetful,
    /// With the view that it has voted to nullify, if it has cast no vote beyond it.
    Voting(Option<u64>),
}

/// What a member tells one that starts.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub stance: Stance,
    /// Its latest, encoded.
    pub finalization: Option<Vec<u8>>,
    /// The asker's latest, encoded.
    pub vote: Option<Vec<u8>>,
}

/// What this member knows of itself and the others, kept up to date with its engine.
#[derive(Clone, Default)]
pub struct Position {
    seen: Arc<Mutex<Seen>>,
    pub last: LastVote,
}

#[derive(Default)]
struct Seen {
    stance: Stance,
    has_certificate: bool,
    /// Unchecked: each came over its signer's link, and is only ever handed back.
    votes: BTreeMap<Participant, Vote>,
}

impl Position {
    fn lock(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock().expect("nothing panics while it holds the position")
    }

    pub fn take(&self, stance: Stance) {
        self.lock().stance = stance;
    }

    pub fn is_voting(&self) -> bool {
        self.lock().has_certificate
    }

    pub fn report(&self, asker: Participant, finalization: Option<Finalization>) -> Report {
        let seen = self.lock();
        let stance = match seen.stance {
            Stance::Voting(_) => Stance::Voting(self.last.nullified()),
            waiting => waiting,
        };
        let vote = seen.votes.get(&asker).map(|vote| vote.encode().into());
        Report { stance, finalization: finalization.map(|it| it.encode().into()), vote }
    }
}

impl Reporter for Position {
    type Activity = Activity<Scheme, blake3::Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let mut seen = self.lock();
        let vote = match activity {
            Activity::Notarize(vote) => Vote::Notarize(vote),
            Activity::Nullify(vote) => Vote::Nullify(vote),
            Activity::Finalize(vote) => Vote::Finalize(vote),
            Activity::Notarization(_) | Activity::Nullification(_) | Activity::Finalization(_) => {
                seen.has_certificate = true;
                return Feedback::Ok;
            }
            _ => return Feedback::Ok,
        };
        if seen.votes.get(&signer(&vote)).is_none_or(|known| known.view() <= vote.view()) {
            seen.votes.insert(signer(&vote), vote);
        }
        Feedback::Ok
    }
}

pub fn signer(vote: &Vote) -> Participant {
    match vote {
        Vote::Notarize(vote) => vote.signer(),
        Vote::Nullify(vote) => vote.signer(),
        Vote::Finalize(vote) => vote.signer(),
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

/// What the others have said of themselves since this member started.
struct Hearing {
    members: usize,
    quorum: usize,
    stances: BTreeMap<Peer, Stance>,
}

impl Hearing {
    fn has_heard_all(&self) -> bool {
        self.stances.len() + 1 == self.members
    }

    /// Whether a journal that nobody has shown to be old may be trusted. `has_stalled` says that for a while there has been no
    /// new block and no new voice.
    fn may_resume(&self, has_stalled: bool) -> bool {
        let voting = self.stances.values().filter(|stance| matches!(stance, Stance::Voting(_))).count();
        (self.has_heard_all() && voting < self.quorum) || (self.stances.len() + 1 >= self.quorum && has_stalled)
    }

    /// The view at which a member that has forgotten may join the others.
    fn deadlock(&self) -> Option<u64> {
        let remembering = Vec::from_iter(self.stances.values().filter(|&&stance| stance != Stance::Forgetful));
        let agree = remembering.len() > self.members - self.quorum && remembering.windows(2).all(|it| it[0] == it[1]);
        match remembering.first() {
            Some(Stance::Voting(view)) if agree && self.has_heard_all() => *view,
            _ => None,
        }
    }
}

/// What the final blocks on this member's disk show.
#[derive(Default)]
struct Reading {
    /// The last block that has been read, counted from the opening, and its view.
    height: u64,
    view: u64,
    has_token: bool,
    /// The last view of a block that this member led.
    led: u64,
}

pub struct Rejoin<'a> {
    pub seats: &'a Seats,
    pub scheme: &'a Scheme,
    pub folder: &'a Path,
    pub inquirer: Inquirer,
    /// Is told of the finalizations that are heard of, so that the member catches up while it waits.
    pub marshal: Marshal,
    /// The height up to which the marshal has every block, and that from which it counts.
    pub settled: watch::Receiver<u64>,
    pub base: u64,
    pub epoch: Epoch,
    pub position: &'a Position,
    pub past: &'a Past,
    /// Is in this member's pool.
    pub token: &'a Bytes,
    pub outside: watch::Receiver<Outside>,
    /// A council that makes no block for this long has stalled.
    pub patience: Duration,
}

impl Rejoin<'_> {
    /// Waits until this member may vote. Returns the finalization that it starts from, and its bar, which is on disk by then.
    pub async fn wait(mut self, journal: Journal) -> io::Result<(Option<Finalization>, Bar)> {
        let mut bar = match journal {
            Journal::New => return Ok((None, Bar::default())),
            Journal::Kept => Bar::load(self.folder)?,
            Journal::Lost => Bar::ALL,
        };
        let (members, quorum) = (self.seats.all().len(), self.seats.quorum());
        let (mut hearing, mut reading) = (Hearing { members, quorum, stances: BTreeMap::new() }, Reading::default());
        let (mut floor, mut news, mut is_old) = (None, Instant::now(), false);
        let bar = 'waiting: loop {
            self.position.take(if bar == Bar::ALL { Stance::Forgetful } else { Stance::Starting });
            let before = (view_of(floor.as_ref()), hearing.stances.len());
            let mut answers = self.inquirer.ask(&Question::Position, POLL);
            while let Some((peer, answer)) = answers.next().await {
                let Ok(Report { stance, finalization, vote }) = borsh::from_slice(&answer) else { continue };
                hearing.stances.insert(peer, stance);
                self.raise(&mut floor, finalization.and_then(|it| Finalization::decode(it).ok()));
                is_old |= vote.and_then(|it| Vote::decode(it).ok()).is_some_and(|it| self.has_forgotten(&it, bar));
            }
            let outside = self.outside.borrow().clone();
            if let Outside::Reaches(Some(last)) = &outside {
                self.raise(&mut floor, last.certificate.finalization(&last.block.header).ok());
            }
            self.read(&mut reading).await;
            let after = Bar::through(view_of(floor.as_ref()).max(reading.view));
            if reading.has_token {
                tracing::info!(view = reading.view, "rejoining the council past every earlier vote");
                break 'waiting after;
            }
            if bar != Bar::ALL && (is_old || (reading.led > self.past.view && bar.allows(reading.led, false))) {
                tracing::warn!(
                    "this member's disk is old: it waits for a new block, or to hear from every other member"
                );
                bar = Bar::ALL;
                bar.save(self.folder)?;
            }
            if before != (view_of(floor.as_ref()), hearing.stances.len()) {
                news = Instant::now();
            }
            if matches!(outside, Outside::Unknown) || reading.view < view_of(floor.as_ref()) {
                continue;
            }
            match hearing.deadlock().filter(|&view| view > reading.view) {
                Some(view) if bar == Bar::ALL => {
                    tracing::info!(
                        view,
                        "every other member has been heard, and this one joins them in leaving the view"
                    );
                    break Bar::stalled_in(view);
                }
                _ if bar != Bar::ALL && hearing.may_resume(news.elapsed() > self.patience) => {
                    tracing::info!("the council does not run without this member, which resumes from its journal");
                    // The engine cuts a view's votes short where they have rotted, and says nothing. The others hand back only the last.
                    break bar.and(after).and(Bar::through(self.past.view.saturating_sub(1)));
                }
                _ => {}
            }
        };
        bar.save(self.folder)?;
        Ok((floor, bar))
    }

    /// Whether this member cast a vote that neither its journal nor its bar accounts for.
    fn has_forgotten(&self, vote: &Vote, bar: Bar) -> bool {
        let (rng, scheme) = (&mut sys_rng(), self.scheme);
        (vote.epoch(), signer(vote)) == (self.epoch, self.seats.mine)
            && bar.allows(vote.view().get(), false)
            && self.past.lacks(vote)
            && match vote {
                Vote::Notarize(vote) => vote.verify(rng, scheme, &Sequential),
                Vote::Nullify(vote) => vote.verify::<_, blake3::Digest>(rng, scheme, &Sequential),
                Vote::Finalize(vote) => vote.verify(rng, scheme, &Sequential),
            }
    }

    /// Reads the blocks that have come since the last time, backwards, as far as the end of the journal or the oldest that is kept.
    async fn read(&self, reading: &mut Reading) {
        let last = *self.settled.borrow() - self.base;
        for height in (reading.height + 1..=last).rev() {
            let Some(link) = self.marshal.get_block(Height::new(height)).await else { break };
            let block = link.inner().block();
            let view = term::round_of(block.header.round).view().get();
            reading.view = reading.view.max(view);
            reading.has_token |= block.entries.contains(self.token);
            if term::seat_of_leader(block.header.round, self.seats.all().len()) == usize::from(self.seats.mine) {
                reading.led = reading.led.max(view);
            }
            if view < self.past.view || reading.has_token {
                break;
            }
        }
        reading.height = last;
    }

    /// Takes in a finalization. Only what is news needs its signature checked, and other terms' are under the same key.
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

    use super::Stance::*;
    use super::*;

    fn hearing(members: usize, stances: &[Stance]) -> Hearing {
        let peers = (0..).map(|seed| ed25519::PrivateKey::from_seed(seed).public_key());
        Hearing { members, quorum: members - (members - 1) / 3, stances: peers.zip(stances.to_vec()).collect() }
    }

    #[test]
    fn a_member_is_needed_only_when_the_others_cannot_be_a_quorum() {
        let voting = Voting(None);
        assert!(!hearing(7, &[Starting, voting, voting, voting, voting, voting]).may_resume(false));
        assert!(hearing(7, &[Starting, Starting, voting, voting, voting, voting]).may_resume(false));
    }

    #[test]
    fn one_liar_who_says_that_it_is_starting_does_not_make_a_member_vote() {
        assert!(!hearing(4, &[Starting, Voting(None)]).may_resume(false), "the third may know that the disk is old");
        assert!(!hearing(4, &[Starting]).may_resume(true), "no honest member has been asked");
        assert_eq!(hearing(4, &[Starting, Voting(Some(9)), Voting(Some(9))]).deadlock(), None);
    }

    #[test]
    fn a_member_that_has_forgotten_waits_until_all_who_remember_have_given_up_one_view() {
        let nine = Voting(Some(9));
        assert_eq!(hearing(4, &[Forgetful, nine, nine]).deadlock(), Some(9));
        assert_eq!(hearing(4, &[nine, nine]).deadlock(), None);
        assert_eq!(hearing(4, &[Forgetful, Forgetful, nine]).deadlock(), None);
        assert_eq!(hearing(4, &[nine, nine, Voting(Some(10))]).deadlock(), None);
        assert_eq!(hearing(4, &[nine, nine, Voting(None)]).deadlock(), None);
    }

    mod open_bugs {
        use super::*;

        /// K47. One of the two lies, and only it and the third have seen the vote that is forgotten. Had the third died, this
        /// member would hear just the same, and would have to vote.
        #[test]
        #[should_panic(expected = "it trusts a journal that may be old")]
        fn a_member_does_not_vote_while_the_only_honest_witness_of_its_last_vote_is_out_of_reach() {
            assert!(!hearing(4, &[Voting(Some(9)); 2]).may_resume(true), "it trusts a journal that may be old");
        }
    }
}
