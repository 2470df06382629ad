//! What a member is told, and what can go wrong with it.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::num::{NonZeroU32, NonZeroU64};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use commonware_codec::{Copying, DecodeExt, EncodeFixed};
use commonware_cryptography::{Signer, ed25519};
use commonware_p2p::{Address, Ingress};
use commonware_utils::ordered::{Map, Quorum, Set};
use commonware_utils::{Hostname, N3f1, NZU64, Participant};
use ledgerline_committee::PublicKey;
use ledgerline_disk::{Dir, FileError};
use ledgerline_sharing::Seed;
use tokio::sync::watch;

use crate::CertifiedBlock;
use crate::conduct::{Conduct, Faithful};
use crate::referee::{Lenient, Referee};

/// A seat on the council.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    /// The node that holds the seat.
    pub key: PublicKey,
    /// Where the other members reach it. The council has a TCP port to itself.
    pub address: SocketAddr,
}

/// How far the log had come outside the council, where receipts are given, when this member started.
#[derive(Clone, Debug)]
pub enum Outside {
    /// Too few have said.
    Unknown,
    /// No further than this block, which has been verified.
    Reaches(Option<Arc<CertifiedBlock>>),
}

type Locate = Arc<dyn Fn(&PublicKey) -> Option<IpAddr> + Send + Sync>;

/// One member's settings.
#[derive(Clone)]
pub struct Config {
    /// The term. The founders' is 0, and no two sets of members may ever be given the same.
    pub term: u32,
    /// Holds this member's share, its votes and every block, of this term alone.
    pub folder: PathBuf,
    /// An open folder above that one. Once it is out of its place, as after an unmount, nothing is made at the path.
    pub within: Option<Dir>,
    /// The seed of this node's [`SigningKey`](ledgerline_committee::SigningKey).
    pub identity: Seed,
    /// Where to accept the other members' connections.
    pub listen: SocketAddr,
    /// The whole council, this member included, in any order.
    pub members: Vec<Member>,
    /// Where a member's node was last heard to be. It keeps its port when it moves.
    pub locate: Locate,
    /// The time between the empty blocks of an idle council. It must be the same at every member.
    pub heartbeat: Duration,
    /// The least time that this member leaves between a block and its own proposal. A block costs every member the
    /// same signatures however little it holds, so this caps what a steady trickle of entries costs.
    pub spacing: Duration,
    /// A starting member that sees no block made for this long takes the council to have stalled.
    pub patience: Duration,
    /// As how many entries one counts, which is at least one. It bounds what a block costs those who read it, so they
    /// need pass over nothing. It must be the same at every member.
    pub weigh: fn(&[u8]) -> usize,
    /// It votes for no entries while more than this many final blocks wait for its node. So the log goes
    /// no faster than a quorum's nodes can check it, whatever a leader puts in it.
    pub backlog: u64,
    /// How many blocks it keeps from before the state on its node's disk, for members that lag. It must be the same at every member.
    pub kept: NonZeroU64,
    /// A member that resumes from its journal waits until this is known.
    pub outside: watch::Receiver<Outside>,
    /// What it leaves out, and whom it tells of bad work.
    pub referee: Arc<dyn Referee>,
    /// How it leads.
    pub conduct: Arc<dyn Conduct>,
}

impl Config {
    /// Settings for the founders' term, with a heartbeat of one second. A block's votes grow as the square of the
    /// council's size, and so does the spacing: 13 members make at most twenty blocks a second, and 31 four.
    pub fn new(folder: PathBuf, identity: Seed, listen: SocketAddr, members: Vec<Member>) -> Self {
        let spacing = Duration::from_millis((members.len().pow(2) as u64 / 4).clamp(50, 500));
        Self {
            term: 0,
            folder,
            within: None,
            identity,
            listen,
            members,
            locate: Arc::new(|_| None),
            heartbeat: Duration::from_secs(1),
            spacing,
            patience: Duration::from_secs(4),
            weigh: |_| 1,
            kept: NZU64!(16_384),
            backlog: u64::MAX,
            outside: watch::channel(Outside::Reaches(None)).1,
            referee: Arc::new(Lenient),
            conduct: Arc::new(Faithful),
        }
    }

    /// Opens the member's folder. Nothing else may make it.
    pub(crate) fn make_folder(&self) -> Result<Dir, FileError> {
        let Some(within) = &self.within else { return Dir::make(&self.folder) };
        let path = std::path::absolute(&self.folder).map_err(FileError::at(&self.folder))?;
        let below = path.strip_prefix(within.path()).map_err(io::Error::other).map_err(FileError::at(&path))?;
        below.iter().try_fold(within.clone(), |above, name| above.make_folder(name))
    }
}

/// Why a member cannot found or start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A member's key is malformed, or is listed twice.
    #[error("the council's keys must be distinct Ed25519 keys")]
    BadMembers,
    /// This node's key is not listed.
    #[error("this node has no seat on the council")]
    NotAMember,
    /// The folder was founded with other members, or under another group key.
    #[error("the folder belongs to another council")]
    OtherCouncil,
    /// It has lost its share, and the others have not made up for it yet.
    #[error("this member has no share")]
    NoShare,
    /// The member sent a bad dealing, or arrived at another key. Found again without it.
    #[error("founding failed: member {0} dealt badly or arrived at another key")]
    Dissent(PublicKey),
    /// Too many of the founders' records were invalid.
    #[error("founding failed: too few dealings were valid")]
    TooFewDealings,
    /// The council's port cannot be had.
    #[error("cannot listen on {0}")]
    Listen(SocketAddr, #[source] io::Error),
    /// The folder cannot be used, or a thread cannot be started.
    #[error("cannot use the council's folder or start its thread")]
    Io(#[from] io::Error),
    /// One of its files cannot be used just now.
    #[error(transparent)]
    File(#[from] FileError),
    /// The engine's thread panicked, and said why as it did.
    #[error("the council's engine stopped")]
    Crashed,
}

/// A member, as the engine names it.
pub(crate) type Peer = ed25519::PublicKey;

pub(crate) fn peer(key: &PublicKey) -> Option<Peer> {
    Peer::decode(Copying(&key.0)).ok()
}

pub(crate) fn key_of(peer: &Peer) -> PublicKey {
    PublicKey(peer.encode_fixed())
}

pub(crate) fn peers(keys: &[PublicKey]) -> Result<Set<Peer>, Error> {
    let peers: Vec<_> = keys.iter().map(peer).collect::<Option<_>>().ok_or(Error::BadMembers)?;
    peers.try_into().map_err(|_| Error::BadMembers)
}

/// Where the members are, by their places in the [`Config`].
#[derive(Clone)]
pub(crate) struct Whereabouts {
    members: Arc<[Member]>,
    locate: Locate,
}

impl Whereabouts {
    const NAME: &str = "member-";

    pub fn of(config: &Config) -> Self {
        Self { members: config.members.clone().into(), locate: config.locate.clone() }
    }

    /// Where a member began the term, and where it is now.
    pub fn at(&self, place: usize) -> Vec<IpAddr> {
        let both = |member: &Member| [Some(member.address.ip()), (self.locate)(&member.key)];
        self.members.get(place).into_iter().flat_map(both).flatten().collect()
    }

    /// The same, by the name under which the engine dials it.
    pub fn named(&self, name: &str) -> Vec<IpAddr> {
        name.strip_prefix(Self::NAME).and_then(|place| place.parse().ok()).map_or_else(Vec::new, |place| self.at(place))
    }

    fn address(place: usize, member: &Member) -> Address {
        let host = Hostname::new(format!("{}{place}", Self::NAME)).expect("that is a host's name");
        Address::Asymmetric { ingress: Ingress::Dns { host, port: member.address.port() }, egress: member.address }
    }
}

/// A checked [`Config`]'s account of who is who.
#[derive(Clone)]
pub(crate) struct Seats {
    pub signer: ed25519::PrivateKey,
    pub mine: Participant,
    pub addresses: Map<Peer, Address>,
    pub whereabouts: Whereabouts,
}

impl Seats {
    pub fn new(config: &Config) -> Result<Self, Error> {
        let signer = ed25519::PrivateKey::decode(Copying(&config.identity.0)).expect("any 32 bytes are a private key");
        let seat = |(place, member): (_, &Member)| Some((peer(&member.key)?, Whereabouts::address(place, member)));
        let seats: Vec<_> =
            config.members.iter().enumerate().map(seat).collect::<Option<_>>().ok_or(Error::BadMembers)?;
        let addresses: Map<Peer, Address> = seats.try_into().map_err(|_| Error::BadMembers)?;
        let mine = addresses.keys().index(&signer.public_key()).ok_or(Error::NotAMember)?;
        Ok(Self { signer, mine, addresses, whereabouts: Whereabouts::of(config) })
    }

    pub fn me(&self) -> Peer {
        self.signer.public_key()
    }

    /// Everybody, in the order of their seats.
    pub fn all(&self) -> &Set<Peer> {
        self.addresses.keys()
    }

    pub fn count(&self) -> NonZeroU32 {
        NonZeroU32::new(self.all().len() as u32).expect("this member has a seat")
    }

    pub fn quorum(&self) -> usize {
        self.all().quorum::<N3f1>() as usize
    }
}
