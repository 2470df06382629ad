//! Who is in: nodes, analysts and drivers.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{Committee, EpochKey, Member, PublicKey, Signature, SigningKey};
use ledgerline_sharing::Digest;

use crate::room::MOST_KEYS_OF_A_GROUP;
use crate::{Groups, Network, Position, Rejection, Resolved, Seats, Signed, Statement};

/// A node that has missed this many registrations in a row is forgotten. It may join again.
const REGISTRATIONS_REMEMBERED: u64 = 256;

/// What a member group vouches for somebody to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Role {
    /// A volunteer's node.
    Node,
    /// Somebody who may ask for jobs.
    Analyst,
}

/// A member group's word for a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vouch {
    /// Whom it is for.
    pub key: PublicKey,
    /// As what.
    pub role: Role,
}

impl Statement for Vouch {
    const DOMAIN: &'static str = "vouch";
}

impl Signed<Vouch> {
    /// Checks that its signer vouches for `key` in `role`. Only the log knows whether that is a member group.
    pub fn is_for(&self, network: &Network, key: PublicKey, role: Role) -> Result<(), Rejection> {
        if self.statement != (Vouch { key, role }) {
            return Err(Rejection::WrongVouch);
        }
        self.verify(network)
    }
}

/// A node's word on how to reach it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Contact {
    /// Where it listens.
    pub address: SocketAddr,
    /// The key for its parcels in the seats that this registration's draw gives it, and in no others.
    pub epoch_key: EpochKey,
    /// The registration that this answers.
    pub registration: u64,
    /// Whether it asks to be relieved of its seats, and given no more.
    pub leaving: bool,
    /// Counts up, so that nobody can bring back an old contact.
    pub serial: u64,
    /// The member group that it joins as one of. A group can vouch for any key, and must not get hold of another's node.
    pub voucher: PublicKey,
}

impl Statement for Contact {
    const DOMAIN: &'static str = "contact";
}

/// The cooperative's signature on a driver's pseudonym. The driver shows it with each upload, so the log lists no drivers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Enrolment {
    /// The pseudonym.
    pub driver: PublicKey,
    /// By the charter's enrolment key.
    pub signature: Signature,
}

impl Enrolment {
    /// Enrols a driver.
    pub fn new(network: &Network, enrolment_key: &SigningKey, driver: PublicKey) -> Self {
        Self { driver, signature: enrolment_key.sign(&Self::digest(network, &driver)) }
    }

    /// Checks it against the charter.
    pub fn verify(&self, network: &Network) -> Result<(), Rejection> {
        let genuine = network.charter().enrolment.signed(&Self::digest(network, &self.driver), &self.signature);
        genuine.then_some(()).ok_or(Rejection::NotEnrolled)
    }

    fn digest(network: &Network, driver: &PublicKey) -> Digest {
        Digest::of("enrolment", &(network.id(), driver))
    }
}

/// A node on the roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Node {
    /// Its name.
    pub id: PublicKey,
    /// The member group that vouched for it.
    pub group: PublicKey,
    /// How to reach it.
    pub contact: Contact,
    /// When it joined.
    pub joined: Position,
}

impl Node {
    /// The node as a committee knows it.
    pub fn member(&self) -> Member {
        Member { id: self.id, epoch_key: self.contact.epoch_key }
    }
}

/// The nodes and analysts that member groups have vouched for.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Roster {
    nodes: BTreeMap<PublicKey, Node>,
    /// Each with the groups that vouch for it.
    analysts: BTreeMap<PublicKey, BTreeSet<PublicKey>>,
    groups: Groups,
    named: BTreeSet<PublicKey>,
    /// The last registration that closed.
    counted: u64,
}

impl Roster {
    /// Every node, in the order of their ids.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = &Node> {
        self.nodes.values()
    }

    /// One node.
    pub fn node(&self, id: &PublicKey) -> Option<&Node> {
        self.nodes.get(id)
    }

    /// Whether a key may ask for jobs.
    pub fn is_analyst(&self, key: &PublicKey) -> bool {
        self.analysts.contains_key(key)
    }

    pub(crate) fn vouchers(&self, analyst: &PublicKey) -> Option<&BTreeSet<PublicKey>> {
        self.analysts.get(analyst)
    }

    /// Checks that a key may be listed on a group's word. One that is already always may, so no vouch is kept from being withdrawn.
    pub(crate) fn has_room(&self, group: &PublicKey, key: &PublicKey) -> Result<(), Rejection> {
        let nodes = self.nodes.values().filter(|node| node.group == *group).map(|node| &node.id);
        let analysts =
            self.analysts.iter().filter(|(_, vouchers)| vouchers.contains(group)).map(|(analyst, _)| analyst);
        let mut listed = nodes.chain(analysts).chain(self.groups.withdrawn_by(group));
        let has_room = listed.clone().count() < MOST_KEYS_OF_A_GROUP || listed.any(|other| other == key);
        has_room.then_some(()).ok_or(Rejection::NoRoomForKeys)
    }

    /// The member groups.
    pub fn groups(&self) -> &Groups {
        &self.groups
    }

    /// Whether a node's vouch no longer counts. It is then leaving, whatever it says, and hands over like any that leaves.
    pub fn is_revoked(&self, id: &PublicKey) -> bool {
        self.node(id).is_some_and(|node| self.groups.has_revoked(node.group, node.id))
    }

    /// Whether a node missed the last registration, and has not been heard from since.
    pub fn is_absent(&self, id: &PublicKey) -> bool {
        self.node(id).is_none_or(|node| node.contact.registration < self.counted)
    }

    pub(crate) fn is_merely_absent(&self, id: &PublicKey) -> bool {
        self.is_absent(id) && !self.named.contains(id) && !self.is_leaving(id)
    }

    /// Whether a node has asked to leave.
    pub fn is_leaving(&self, id: &PublicKey) -> bool {
        self.node(id).is_some_and(|node| node.contact.leaving)
    }

    /// Whether a node could be drawn: it is not absent, not leaving, and has never been named.
    pub fn is_candidate(&self, id: &PublicKey) -> bool {
        self.serves(id) && !self.is_leaving(id)
    }

    /// The nodes that could be drawn.
    pub fn candidates(&self) -> impl Iterator<Item = &Node> {
        self.nodes().filter(|node| self.is_candidate(&node.id))
    }

    /// The nodes that are there and would serve, named or not.
    pub(crate) fn willing(&self) -> impl Iterator<Item = &Node> {
        self.nodes().filter(|node| !self.is_absent(&node.id) && !node.contact.leaving)
    }

    /// The seats whose members are neither absent nor named.
    pub fn serving(&self, committee: &Committee) -> Seats {
        self.serving_since(self.counted, committee)
    }

    /// The seats whose members are not named, and have answered some registration from this one on.
    pub(crate) fn serving_since(&self, registration: u64, committee: &Committee) -> Seats {
        (0..committee.n()).filter(|&seat| self.has_served_since(registration, &committee.members[seat].id)).collect()
    }

    pub(crate) fn has_served_since(&self, registration: u64, id: &PublicKey) -> bool {
        !self.named.contains(id) && self.node(id).is_some_and(|node| node.contact.registration >= registration)
    }

    pub(crate) fn counted(&self) -> u64 {
        self.counted
    }

    pub(crate) fn serves(&self, id: &PublicKey) -> bool {
        !self.is_absent(id) && !self.named.contains(id)
    }

    pub(crate) fn count(&mut self, registration: u64) {
        self.counted = registration;
    }

    /// Forgets the nodes that have long been absent, unless they may hold shares.
    pub(crate) fn prune(&mut self, holds_shares: impl Fn(PublicKey) -> bool) {
        let is_gone = |node: &Node| {
            node.contact.registration + REGISTRATIONS_REMEMBERED <= self.counted && !holds_shares(node.id)
        };
        for (id, node) in self.nodes.extract_if(.., |_, node| is_gone(node)) {
            // Its verdict stays for good, and so it keeps its place among its group's keys.
            if self.named.contains(&id) {
                self.groups.withdraw(node.group, id);
            }
        }
    }

    pub(crate) fn name(&mut self, id: PublicKey) {
        self.named.insert(id);
    }

    /// Checks that a node's contact is news.
    pub(crate) fn admits(&self, node: &Node) -> Result<(), Rejection> {
        match self.nodes.get(&node.id) {
            Some(known) if node.contact.serial <= known.contact.serial => Err(Rejection::Repeated),
            // A node that was forgotten counts its serials from 1 again.
            Some(known) if node.contact.registration < known.contact.registration => Err(Rejection::Repeated),
            None if node.contact.voucher != node.group => Err(Rejection::WrongVouch),
            None if self.groups.has_revoked(node.group, node.id) => Err(Rejection::Revoked),
            // Or anybody could bring back a node that has been forgotten.
            None if node.contact.registration < self.counted => Err(Rejection::Repeated),
            None => self.has_room(&node.group, &node.id),
            Some(_) => Ok(()),
        }
    }

    /// A node that is already known keeps its group, so that it cannot choose which cap it counts against.
    pub(crate) fn add_node(&mut self, node: Node) {
        let known = self.nodes.entry(node.id).or_insert(node);
        let leaving = node.contact.leaving || self.groups.has_revoked(known.group, known.id);
        known.contact = Contact { leaving, ..node.contact };
    }

    /// Checks a vouch, and that it is by a member group, past or present.
    pub(crate) fn check(
        &self,
        network: &Network,
        vouch: &Signed<Vouch>,
        key: PublicKey,
        role: Role,
    ) -> Result<(), Rejection> {
        self.groups.knows(network, &vouch.signer).then_some(()).ok_or(Rejection::UnknownGroup)?;
        vouch.is_for(network, key, role)
    }

    pub(crate) fn add_analyst(&mut self, key: PublicKey, group: PublicKey) -> Result<(), Rejection> {
        if self.groups.has_revoked(group, key) {
            return Err(Rejection::Revoked);
        }
        self.has_room(&group, &key)?;
        self.analysts.entry(key).or_default().insert(group).then_some(()).ok_or(Rejection::Repeated)
    }

    pub(crate) fn resolve(&mut self, resolved: &Resolved) {
        self.groups.resolve(resolved);
        for node in self.nodes.values_mut() {
            node.contact.leaving |= self.groups.has_revoked(node.group, node.id);
        }
        self.analysts.retain(|&analyst, vouchers| {
            vouchers.retain(|&group| !self.groups.has_revoked(group, analyst));
            !vouchers.is_empty()
        });
    }
}
