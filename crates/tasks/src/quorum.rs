//! Collecting a committee's signatures on one statement. It does no I/O.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledgerline_committee::{Committee, Place, PublicKey, Signature};
use ledgerline_ledger::{DatedSignature, Seats};
use ledgerline_sharing::Digest;
use tokio::time::Instant;

/// How long those who are expected are waited for, once enough have signed.
const GRACE: Duration = Duration::from_millis(500);
/// How long each signer leaves the one before it to post the statement.
const TURN: Duration = Duration::from_millis(500);

/// A kind of signature.
pub trait Vote: Copy {
    /// Whether it is this signer's, on this statement.
    fn is_by(&self, signer: &PublicKey, statement: &Digest) -> bool;

    /// Whether it is of more use than the same signer's other one.
    fn replaces(&self, _other: &Self) -> bool {
        false
    }
}

impl Vote for Signature {
    fn is_by(&self, signer: &PublicKey, statement: &Digest) -> bool {
        signer.signed(statement, self)
    }
}

impl Vote for DatedSignature {
    fn is_by(&self, signer: &PublicKey, statement: &Digest) -> bool {
        self.is_genuine(signer, statement)
    }

    fn replaces(&self, other: &Self) -> bool {
        self.made_ms > other.made_ms
    }
}

/// Each seat's latest few votes, unchecked, since they may come before this member knows the statement that `K` stands for.
pub struct Inbox<K, V, const EACH: usize>(BTreeMap<Place, VecDeque<(K, V)>>);

impl<K, V, const EACH: usize> Default for Inbox<K, V, EACH> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Copy + PartialEq, V: Copy, const EACH: usize> Inbox<K, V, EACH> {
    /// Keeps a member's vote, in place of any that it has cast on that subject before.
    pub fn keep(&mut self, seat: Place, subject: K, vote: V) {
        let latest = self.0.entry(seat).or_default();
        latest.retain(|kept| kept.0 != subject);
        latest.truncate(EACH - 1);
        latest.push_front((subject, vote));
    }

    /// Every vote, with who cast it and on what.
    pub fn iter(&self) -> impl Iterator<Item = (Place, K, V)> {
        self.0.iter().flat_map(|(&seat, latest)| latest.iter().rev().map(move |&(subject, vote)| (seat, subject, vote)))
    }

    /// The votes on one subject.
    pub fn on(&self, subject: K) -> impl Iterator<Item = (Place, V)> {
        self.iter().filter(move |it| it.1 == subject).map(|(seat, _, vote)| (seat, vote))
    }
}

/// The genuine votes for a statement.
pub struct Quorum<V> {
    /// What is signed.
    pub statement: Digest,
    signers: Vec<PublicKey>,
    needed: usize,
    expected: Seats,
    votes: BTreeMap<Place, V>,
    /// Those who have sent a false vote. Checking costs more than sending, so they get one try.
    forgers: Seats,
    /// When the first signer in turn should post it.
    closes: Option<Instant>,
}

impl<V: Vote> Quorum<V> {
    /// Nobody has signed yet.
    pub fn new(committee: &Committee, statement: Digest, needed: usize) -> Self {
        let signers = committee.members.iter().map(|member| member.id).collect();
        let (expected, votes, forgers, closes) = Default::default();
        Self { statement, signers, needed, expected, votes, forgers, closes }
    }

    /// Gives some seats a little longer before it is [due](Self::due).
    #[must_use]
    pub fn expecting(self, expected: Seats) -> Self {
        Self { expected, ..self }
    }

    /// Takes the genuine ones among some seats' votes. None is checked twice.
    pub fn count(&mut self, votes: impl IntoIterator<Item = (Place, V)>) {
        for (seat, vote) in votes {
            if self.forgers.contains(seat) || self.votes.get(&seat).is_some_and(|known| !vote.replaces(known)) {
                continue;
            } else if vote.is_by(&self.signers[seat], &self.statement) {
                self.votes.insert(seat, vote);
            } else {
                self.forgers = self.forgers.with(seat);
            }
        }
        if self.is_reached() {
            let is_complete = self.expected.iter().all(|seat| self.votes.contains_key(&seat));
            let closes = Instant::now() + if is_complete { Duration::ZERO } else { GRACE };
            self.closes = Some(self.closes.map_or(closes, |earlier| earlier.min(closes)));
        }
    }

    /// Drops the votes that count no longer, and begins the turns again.
    pub fn reopen(&mut self, counts: impl Fn(&V) -> bool) {
        self.votes.retain(|_, vote| counts(vote));
        self.closes = None;
    }

    /// Whether enough have signed.
    pub fn is_reached(&self) -> bool {
        self.votes.len() >= self.needed
    }

    /// When a seat should post the statement, unless the log has it by then.
    pub fn due(&self, seat: Place) -> Option<Instant> {
        let rank = |signer: Place| (signer + usize::from(self.statement.0[0])) % self.signers.len();
        let ahead = self.votes.keys().filter(|&&signer| rank(signer) < rank(seat)).count();
        Some(self.closes? + TURN * ahead as u32)
    }

    /// By seat, as the log has them.
    pub fn signatures<C: FromIterator<(u8, V)>>(&self) -> C {
        self.votes.iter().map(|(&seat, &vote)| (seat as u8, vote)).collect()
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_committee::{EpochKey, Member, SigningKey};
    use ledgerline_sharing::Seed;

    use super::*;

    const STATEMENT: Digest = Digest([0; 32]);

    fn key(seat: Place) -> SigningKey {
        SigningKey::new(&Seed([seat as u8; 32]))
    }

    fn three_of_four<V: Vote>() -> Quorum<V> {
        let members = (0..4).map(|seat| Member { id: key(seat).public(), epoch_key: EpochKey([0; 32]) }).collect();
        Quorum::new(&Committee { members }, STATEMENT, 3)
    }

    fn vote(seat: Place) -> (Place, Signature) {
        (seat, key(seat).sign(&STATEMENT))
    }

    #[test]
    fn a_seat_counts_once_and_only_for_its_own_signature_on_this_statement() {
        let mut quorum = three_of_four();
        quorum.count([vote(0), vote(0), vote(1), (2, vote(1).1), (3, key(3).sign(&Digest([1; 32])))]);
        assert!(!quorum.is_reached() && quorum.due(0).is_none());
        assert_eq!(quorum.signatures::<Vec<_>>(), [(0, vote(0).1), (1, vote(1).1)]);
    }

    #[test]
    fn stragglers_are_waited_for_and_then_the_signers_post_in_turn() {
        let (mut quorum, began) = (three_of_four().expecting((0..4).collect()), Instant::now());
        quorum.count([1, 2, 3].map(vote));
        let first = quorum.due(1).unwrap();
        assert!(first >= began + GRACE && quorum.due(3) == Some(first + 2 * TURN));
        quorum.count([vote(0)]);
        let first = quorum.due(0).unwrap();
        assert!(first <= Instant::now() && quorum.due(1) == Some(first + TURN));
    }

    #[test]
    fn a_dated_signature_gives_way_only_to_a_later_one() {
        let mut quorum = three_of_four();
        let dated = |(seat, made_ms)| (seat, DatedSignature::new(&key(seat), &STATEMENT, made_ms));
        quorum.count([(0, 1), (0, 3), (0, 2), (1, 1), (2, 3)].map(dated));
        assert!(quorum.is_reached() && quorum.votes[&0].made_ms == 3);
        quorum.reopen(|vote| vote.made_ms > 1);
        assert!(!quorum.is_reached() && quorum.due(0).is_none());
    }
}
