//! Who is charged for what.

use std::net::{IpAddr, Ipv6Addr};

use ledgerline_committee::PublicKey;

use crate::Standing;

/// The other end of a link.
#[derive(Clone, Copy)]
pub(crate) struct Party {
    pub key: PublicKey,
    pub address: IpAddr,
}

/// Whoever gets one share of something scarce.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Owner {
    Key(PublicKey),
    Address(IpAddr),
}

impl Party {
    /// Whether it is on this machine, so that no line is in the way.
    pub fn is_local(self) -> bool {
        self.address.to_canonical().is_loopback()
    }

    /// Keys cost a stranger nothing, so it is known by its address.
    pub fn owner(self, standing: Standing) -> Owner {
        if standing == Standing::Stranger { Owner::at(self.address) } else { Owner::Key(self.key) }
    }
}

impl Owner {
    /// One subscriber has a whole /64 of IPv6.
    pub fn at(address: IpAddr) -> Self {
        Self::Address(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}
