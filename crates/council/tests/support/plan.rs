//! Who sits where, in a council that is made for one test.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use ledgerline_committee::SigningKey;
use ledgerline_council::{Config, Member};
use ledgerline_sharing::{Digest, Seed};

/// The settings of member `index` of `size`, all of them derived from the council's temporary `folder`.
///
/// The members share one loopback address, which is theirs alone, so no other test takes a stopped member's port.
pub fn config(folder: &Path, size: usize, index: usize) -> Config {
    let root = Seed::from(Digest::of("test council", folder.as_os_str().as_encoded_bytes()));
    let host = Ipv4Addr::new(127, root.0[0] | 1, root.0[1], root.0[2] & 0x7f | 1);
    let address = |index: usize| SocketAddr::from((host, 19_400 + index as u16));
    let member = |index| Member { key: SigningKey::new(&root.derive(&index)).public(), address: address(index) };
    Config::new(folder.join(index.to_string()), root.derive(&index), address(index), (0..size).map(member).collect())
}
