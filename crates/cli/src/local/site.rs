//! Where a local network listens.
//!
//! Asking the system for free ports would race with other networks, and would give ports that an outgoing connection can
//! take while their node is down. So each network draws a loopback address of its own, of sixteen million, and a block of
//! ports below the ephemeral range. Where only 127.0.0.1 is routed, the block alone has to do.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use anyhow::Context;
use ledgerline_node::{Config, CouncilLinks};
use ledgerline_sharing::{Prg, Seed};

use crate::Failure;

const MAX_NODES: usize = 5000;
/// Each node has one for nodes and clients, two for the council, and one for browsers.
const PORTS: usize = 4;
const LOWEST_PORT: u16 = 10_000;
const EPHEMERAL_PORTS: u16 = 32_768;

/// The address of node 0, from which all others follow.
#[derive(Clone, Copy)]
pub struct Site(SocketAddr);

impl Site {
    pub fn of(first_node: SocketAddr) -> Self {
        Self(first_node)
    }

    /// A site where the ports of `nodes` nodes are free.
    pub fn find(nodes: usize) -> anyhow::Result<Self> {
        let mut coins = Prg::new(&Seed::fresh());
        let mut draw = || {
            let [a, b, c] = coins.bytes().map(|byte| byte.clamp(1, 254));
            let host = Some(Ipv4Addr::new(127, a, b, c)).filter(|&host| TcpListener::bind((host, 0)).is_ok());
            let choices = EPHEMERAL_PORTS - LOWEST_PORT - (PORTS * MAX_NODES) as u16;
            Self((host.unwrap_or(Ipv4Addr::LOCALHOST), LOWEST_PORT + coins.below(choices.into()) as u16).into())
        };
        let free = |site: &Self| (0..PORTS * nodes).all(|offset| TcpListener::bind(site.port(offset)).is_ok());
        (0..100).map(|_| draw()).find(free).context("cannot find free ports on the loopback interface")
    }

    pub fn check(nodes: usize) -> Result<(), Failure> {
        let too_many = || Failure::BadInput(format!("a local network has at most {MAX_NODES} nodes"));
        (nodes <= MAX_NODES).then_some(()).ok_or_else(too_many)
    }

    /// Where a node serves nodes and clients.
    pub fn node(self, index: usize) -> SocketAddr {
        self.port(PORTS * index)
    }

    /// Where it takes part in consensus, in the first term that it sits.
    pub fn council(self, index: usize) -> SocketAddr {
        self.port(PORTS * index + 1)
    }

    /// Where it may serve browsers.
    pub fn gateway(self, index: usize) -> SocketAddr {
        self.port(PORTS * index + 3)
    }

    /// A node's settings. Only a founder of the council needs the `founders`.
    pub fn config(self, index: usize, founders: Vec<CouncilLinks>) -> Config {
        let council_ports = Some([1, 2].map(|offset| self.port(PORTS * index + offset).port()));
        Config { address: self.node(index), council_ports, gateway: None, council: founders }
    }

    fn port(self, offset: usize) -> SocketAddr {
        SocketAddr::new(self.0.ip(), self.0.port() + offset as u16)
    }
}
