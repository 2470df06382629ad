//! `config.toml`: what a volunteer chooses.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::{Address, Limits};

/// A node's settings. It reads them when it starts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where nodes and clients reach it. If they cannot, it tries the address that its links come from.
    pub address: Address,
    /// Where it listens, if that is not `address`, as behind a router that forwards the port.
    pub listen: Option<SocketAddr>,
    /// Two more ports, on which it takes part in consensus in turn. Without them it never stands for the council. They
    /// have the same numbers outside and inside a router.
    pub council_ports: Option<[u16; 2]>,
    /// Where it serves browsers, if it does. See `docs/how-to/host-the-pages.md`.
    // Off by default. Drivers' pages need some gateways, a gain that was not measured. It is off since it opens a port
    // to any stranger, and needs HTTPS in front. Turn it on when the cooperative wants another. See
    // journal/what-a-browser-believes.md and journal/bugs/E3-E7-strangers-at-gateways.md.
    pub gateway: Option<SocketAddr>,
    /// Where it serves its volunteer a status page and metrics, if it does.
    // Off by default, since the page has no password. Turn it on, on loopback, to watch the node. That gain was not
    // measured, and no journal entry covers it.
    pub status: Option<SocketAddr>,
    /// What it may use.
    #[serde(default)]
    pub limits: Limits,
}

impl Config {
    /// A node that listens where it is reached, and stands for the council on the next two ports.
    pub fn at(address: SocketAddr) -> Self {
        let council_ports = address.port().checked_add(2).map(|last| [last - 1, last]);
        Self {
            address: Address::Ip(address),
            listen: None,
            council_ports,
            gateway: None,
            status: None,
            limits: Limits::default(),
        }
    }

    /// The same for one that listens on every interface, since `address` may be a router's.
    pub fn public(address: SocketAddr) -> Self {
        let any: IpAddr = if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        Self { listen: Some(SocketAddr::new(any, address.port())), ..Self::at(address) }
    }

    /// Where it listens for nodes and clients.
    pub fn listens_on(&self) -> SocketAddr {
        self.listen.unwrap_or(match self.address {
            Address::Ip(address) => address,
            Address::Name(_, port) => (Ipv4Addr::UNSPECIFIED, port).into(),
        })
    }

    /// Where the other members reach it in the first term that it sits on the council.
    pub fn council_address(&self) -> io::Result<Option<SocketAddr>> {
        self.council_ports.map(|[port, _]| Ok(SocketAddr::new(self.address.resolve()?.ip(), port))).transpose()
    }

    /// Where it listens for the council's other members, in one term or the next.
    pub fn council_listens_on(&self) -> impl Iterator<Item = SocketAddr> {
        self.council_ports.into_iter().flatten().map(|port| SocketAddr::new(self.listens_on().ip(), port))
    }
}
