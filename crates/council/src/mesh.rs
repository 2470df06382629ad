//! The encrypted, mutually authenticated links between every two members.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::time::Duration;

use commonware_cryptography::ChaCha20Poly1305;
use commonware_p2p::AddressableManager;
use commonware_p2p::authenticated::lookup::{self, Network};
use commonware_runtime::{Handle, Quota, Supervisor};
use commonware_stream::cups::{self, Cups};
use commonware_utils::{NZU32, NZUsize};

use crate::MAX_BLOCK_BYTES;
use crate::config::{Peer, Seats};
use crate::handshake::Dated;
use crate::runtime::Context;

/// A full block, with its lengths, its header and a certificate.
const MAX_MESSAGE_BYTES: u32 = MAX_BLOCK_BYTES as u32 + (64 << 10);
/// The length of each queue between the engine's parts.
pub const MAILBOX: NonZeroUsize = NZUsize!(1024);

pub type Sender = lookup::Sender<Peer, Context>;
pub type Receiver = lookup::Receiver<Peer>;
pub type Oracle = lookup::Oracle<Peer>;

#[derive(Clone, Copy)]
pub enum Channel {
    Founding,
    Votes,
    Certificates,
    MissingCertificates,
    Blocks,
    MissingBlocks,
    Entries,
    Questions,
    Answers,
    Endorsements,
    Greetings,
    Ballots,
    Pieces,
}

impl Channel {
    /// What one member may send another. The burst also sizes the channel's queue.
    fn quota(self) -> Quota {
        match self {
            Self::Founding | Self::Questions | Self::Answers | Self::Endorsements | Self::Greetings | Self::Ballots => {
                Quota::per_second(NZU32!(64))
            }
            Self::Blocks | Self::Entries => Quota::per_second(NZU32!(1000)).allow_burst(NZU32!(16)),
            _ => Quota::per_second(NZU32!(2000)).allow_burst(NZU32!(64)),
        }
    }
}

pub struct Mesh {
    network: Network<Context, Cups<Dated, ChaCha20Poly1305>>,
    pub oracle: Oracle,
}

impl Mesh {
    /// Prepares links to the members that use the same `namespace`.
    pub fn new(context: &Context, seats: &Seats, listen: SocketAddr, namespace: &[u8]) -> Self {
        let handshake = Cups::new(Dated::new(context, seats.signer.clone()), cups::Version::V1);
        let members = seats.count().try_into().expect("a usize holds a u32");
        let rate = context.fuse.rations.share_among(seats);
        let config = lookup::Config {
            // Keys name members. Addresses do not: many members may share one, or dial from behind a NAT.
            allow_private_ips: true,
            bypass_ip_check: true,
            allowed_handshake_rate_per_ip: Quota::per_second(rate),
            allowed_handshake_rate_per_subnet: Quota::per_second(rate),
            // A handshake is given up after five seconds, and a second's worth may come at once.
            max_concurrent_handshakes: NZU32!(512).saturating_add(rate.get() * 6),
            // The defaults would keep a restarted member out for a minute.
            peer_connection_cooldown: Duration::from_millis(500),
            dial_frequency: Duration::from_millis(20),
            ping_frequency: Duration::from_secs(4),
            block_duration: Duration::from_secs(60),
            tracked_peer_sets: NZUsize!(1),
            ..lookup::Config::recommended(handshake, namespace, listen, members, MAX_MESSAGE_BYTES, MAILBOX)
        };
        let (network, mut oracle) = Network::new(context.child("mesh"), config);
        oracle.track(0, seats.addresses.clone());
        Self { network, oracle }
    }

    pub fn open(&mut self, channel: Channel) -> (Sender, Receiver) {
        self.network.register(channel as u64, channel.quota())
    }

    /// Starts to listen and to dial. Every channel must be open by now.
    pub fn start(self) -> Handle<()> {
        self.network.start()
    }
}
