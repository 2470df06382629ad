//! Where a volunteer says that their node is.

use std::net::{SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::{fmt, io};

use serde::{Deserialize, Serialize};

/// `IP:PORT` or `HOST:PORT`. Only the node itself looks its name up: the roster has what it finds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Address {
    /// In numbers.
    Ip(SocketAddr),
    /// A host's name, and a port.
    Name(String, u16),
}

impl Address {
    /// Where it is now. IPv4 comes first, since every node can dial that. It may block.
    pub fn resolve(&self) -> io::Result<SocketAddr> {
        let (host, port) = match self {
            Self::Ip(address) => return Ok(*address),
            Self::Name(host, port) => (host.as_str(), *port),
        };
        let first = (host, port).to_socket_addrs().and_then(|found| found.min().ok_or(io::ErrorKind::NotFound.into()));
        first.map_err(|error| io::Error::other(format!("cannot look up {host}: {error}")))
    }
}

impl FromStr for Address {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_name = |host: &str| {
            host.contains(|it: char| it.is_ascii_alphabetic())
                && host.chars().all(|it| it.is_ascii_alphanumeric() || ".-_".contains(it))
        };
        let name = || {
            let (host, port) = text.split_once(':').filter(|(host, _)| is_name(host))?;
            Some(Self::Name(host.into(), port.parse().ok()?))
        };
        text.parse().ok().map(Self::Ip).or_else(name).ok_or("an address is IP:PORT or HOST:PORT")
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ip(address) => address.fmt(f),
            Self::Name(host, port) => write!(f, "{host}:{port}"),
        }
    }
}

impl TryFrom<String> for Address {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_and_names_are_read_and_a_mistyped_number_is_no_name() {
        for text in ["203.0.113.7:7400", "[2001:db8::1]:7400", "ana.example.org:7400"] {
            assert_eq!(text.parse::<Address>().unwrap().to_string(), text);
        }
        for text in ["203.0.113:7400", "ana.example.org", "http://example.org:80", "example.org:70000", ":7400"] {
            assert!(text.parse::<Address>().is_err(), "{text}");
        }
    }
}
