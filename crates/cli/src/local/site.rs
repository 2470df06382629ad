//! Where a local network listens.
//!
//! Asking the system for free ports would race with other networks, and would give ports that an outgoing connection can
//! take while their node is down. So each network draws a loopback address of its own, of sixteen million, and a block of
//! ports below the ephemeral range. Where only 127.0.0.1 is routed, the block alone has to do.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::Context;
use ledgerline_node::Config;
use ledgerline_sharing::{Prg, Seed};

use crate::Failure;

const MAX_NODES: usize = 5000;
/// Each node has one for nodes and clients, two for the council, and one for browsers.
const PORTS: usize = 4;
const EPHEMERAL_PORTS: u16 = 32_768;
/// Where a block may begin: above 10080, the last of the ports that browsers refuse to call.
const FIRST_PORTS: Range<u16> = 10_081..EPHEMERAL_PORTS - (PORTS * MAX_NODES) as u16;

/// The address of node 0, from which all others follow.
#[derive(Clone, Copy)]
pub struct Site {
    first: SocketAddr,
    /// Whether its nodes listen on every interface, since the address may be a router's.
    public: bool,
}

impl Site {
    /// The site of a node that has this index there.
    pub fn of(index: usize, node: &Config) -> std::io::Result<Self> {
        let address = node.address.resolve()?;
        let port = address.port().saturating_sub((PORTS * index) as u16);
        Ok(Self { first: SocketAddr::new(address.ip(), port), public: node.listen.is_some() })
    }

    /// A site that other machines reach.
    pub fn public(first: SocketAddr) -> Self {
        Self { first, public: true }
    }

    /// A site where the ports of `nodes` nodes are free.
    pub fn find(nodes: usize) -> anyhow::Result<Self> {
        let mut coins = Prg::new(&Seed::fresh());
        let mut draw = || {
            let [a, b, c] = coins.bytes().map(|byte| byte.clamp(1, 254));
            let host = Some(Ipv4Addr::new(127, a, b, c)).filter(|&host| TcpListener::bind((host, 0)).is_ok());
            let port = FIRST_PORTS.start + coins.below(FIRST_PORTS.len() as u64) as u16;
            Self { first: (host.unwrap_or(Ipv4Addr::LOCALHOST), port).into(), public: false }
        };
        let free = |site: &Self| (0..PORTS * nodes).all(|offset| TcpListener::bind(site.port(offset)).is_ok());
        (0..100).map(|_| draw()).find(free).context("cannot find free ports on the loopback interface")
    }

    pub fn check(nodes: usize) -> Result<(), Failure> {
        let too_many = || Failure::BadInput(format!("a local network has at most {MAX_NODES} nodes"));
        (nodes <= MAX_NODES).then_some(()).ok_or_else(too_many)
    }

    pub fn has_room(self, nodes: usize) -> bool {
        usize::from(self.first.port()) + PORTS * nodes <= usize::from(u16::MAX)
    }

    /// The settings of a node that also serves browsers.
    pub fn gateway(self, index: usize) -> Config {
        Config { gateway: Some(self.port(PORTS * index + 3)), ..self.config(index) }
    }

    /// A node's settings.
    pub fn config(self, index: usize) -> Config {
        let address = self.port(PORTS * index);
        if self.public { Config::public(address) } else { Config::at(address) }
    }

    fn port(self, offset: usize) -> SocketAddr {
        SocketAddr::new(self.first.ip(), self.first.port() + offset as u16)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_gateway_gets_a_port_that_browsers_refuse_or_that_a_connection_may_take() {
        // The unprivileged "bad ports" of the Fetch standard.
        let refused = [
            1719, 1720, 1723, 2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668, 6669, 6679, 6697,
            10080,
        ];
        for first in FIRST_PORTS {
            let site = Site { first: (Ipv4Addr::LOCALHOST, first).into(), public: false };
            let port = |index| site.gateway(index).gateway.unwrap().port();
            let ports = port(0)..=port(MAX_NODES - 1);
            assert!(!refused.iter().any(|port| ports.contains(port)), "browsers refuse one of {ports:?}");
            assert!(*ports.end() < EPHEMERAL_PORTS);
        }
    }
}
