//! Finding out whether a node can be dialled, and where one is that has moved.

use std::net::SocketAddr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_ledger::{Dialled, Node, Signed, Statement, Vouch};
use ledgerline_sharing::Digest;

/// Asks a node whether it can connect to this port of the caller's, at the roster's address.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Knock(pub u16);

/// Asks a node to dial the caller, and to sign if it is answered. Otherwise it says where the call came from.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct DialBack {
    /// Shows that the caller is a node, though it may not be on the roster yet.
    pub vouch: Signed<Vouch>,
    /// What is to be signed.
    pub dialled: Dialled,
}

impl DialBack {
    /// How long the dialling may take.
    pub const PATIENCE: Duration = Duration::from_secs(4);
}

/// A node's word on where it is. The greater of two is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Notice {
    /// The registration and the serial of the contact that it follows.
    pub after: (u64, u64),
    /// The date, or more if an earlier notice had that. The roster's own word has 0.
    pub number: u64,
    /// Where it is.
    pub address: SocketAddr,
}

impl Statement for Notice {
    const DOMAIN: &'static str = "notice of address";
}

impl From<&Node> for Notice {
    fn from(Node { contact, .. }: &Node) -> Self {
        Self { after: (contact.registration, contact.serial), number: 0, address: contact.address }
    }
}

/// Asks a node for the notices that it has.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Locate {
    /// Only its signer may bring a notice unasked, so nobody can misdirect a working network with an old one.
    pub own: Option<Signed<Notice>>,
    /// The moves that the caller knows of. A node that knows the same sends only its own notice.
    pub known: Digest,
}
