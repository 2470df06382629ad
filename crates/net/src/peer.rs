//! The far end of a link that this end opens.

use std::net::SocketAddr;

use ledgerline_committee::PublicKey;

/// Somebody to talk to. The address is a hint; the key is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Peer {
    /// The key that it must prove.
    pub key: PublicKey,
    /// Where it listens.
    pub address: SocketAddr,
}
