//! The far end of a link that this end opens.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use ledgerline_committee::PublicKey;

/// Somebody to talk to. The address is a hint; the key is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Peer {
    /// The key that it must prove.
    pub key: PublicKey,
    /// Where it listens.
    pub address: SocketAddr,
}

impl Peer {
    /// One on this machine, whose listener is bound to `address`.
    pub fn local(key: PublicKey, mut address: SocketAddr) -> Self {
        if address.ip().is_unspecified() {
            address.set_ip(if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
        }
        Self { key, address }
    }
}
