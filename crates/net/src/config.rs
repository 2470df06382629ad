//! What a peer may use.

use std::num::NonZero;
use std::time::Duration;

use ledgerline_committee::Scheduler;
use ledgerline_committee::budget::Use;

const KB: usize = 1 << 10;
const MB: usize = 1 << 20;

/// How well the host knows a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Standing {
    /// A node on the roster.
    Node,
    /// A driver or an analyst.
    Client,
    /// Anybody else.
    Stranger,
}

/// A bound on one resource.
#[derive(Clone, Copy, Debug)]
pub struct Cap {
    /// For one key.
    pub each: usize,
    /// For all keys of one standing together. Nobody is given more while it has more than is left, and strangers at one
    /// address count as one, so a flood leaves room for others. Each such address has 1/512 in any case, up to as much again in all.
    pub all: usize,
}

/// The bounds on peers of one standing.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The longest message or request, in bytes.
    pub frame: usize,
    /// Bytes received and not yet dropped by the host, and as many again of replies not yet sent. The allocation that
    /// crosses this bound is the last one granted.
    pub memory: Cap,
    /// Requests being answered.
    pub requests: Cap,
    /// Open links. One too many closes the oldest of whoever has most.
    pub links: Cap,
    /// Frames a second, in and out, for all together. Each 16 kB counts as one more.
    pub rate: Option<u32>,
}

/// An endpoint's bounds and timeouts.
#[derive(Clone, Debug)]
pub struct Config {
    /// For [`Standing::Node`]. Its frame and memory also bound the replies that this endpoint takes.
    pub node: Limits,
    /// For [`Standing::Client`].
    pub client: Limits,
    /// For [`Standing::Stranger`].
    pub stranger: Limits,
    /// Incoming handshakes in progress, and as many again from the addresses of nodes. One too many ends the oldest from the address that has most.
    pub handshakes: usize,
    /// Bytes of messages waiting for all peers. Beyond that, the peer with most loses its newest.
    pub queue: usize,
    /// How long connecting and the handshake may take.
    pub connect: Duration,
    /// How long a link stays open unused.
    pub idle: Duration,
    /// How long 64 kB may take to cross a link before the link counts as dead.
    pub stall: Duration,
    /// How long a frame waits for memory before it is shed.
    pub patience: Duration,
    /// The most bytes a second that it sends, over all its links.
    // Off by default, since a cap slows jobs and handoffs. A node turns it on for its volunteer's `upload_mbit_s`, to
    // leave room on a shared line. That gain was not measured. See journal/bugs/H3-narrow-job.md.
    pub upload: Option<NonZero<u64>>,
    /// The budget on which frames draw, besides their caps.
    pub scheduler: Scheduler,
    /// How many of the peers that it sends to may lie. It slows down only for a queue that more than these report.
    /// With `None`, as for a client, it leaves the rate to TCP.
    pub liars: Option<usize>,
}

impl Config {
    pub(crate) fn limits(&self, standing: Standing) -> &Limits {
        match standing {
            Standing::Node => &self.node,
            Standing::Client => &self.client,
            Standing::Stranger => &self.stranger,
        }
    }
}

/// The usual [`Config::stall`].
pub(crate) const STALL: Duration = Duration::from_secs(30);

impl Default for Config {
    fn default() -> Self {
        Self {
            node: Limits {
                frame: 64 * MB,
                memory: Cap { each: 128 * MB, all: 1536 * MB },
                requests: Cap { each: 1024, all: 16_384 },
                links: Cap { each: 4, all: 2048 },
                // Off for nodes, and no setting turns it on. It bounds the frames of a flood, and is for callers whose
                // keys cost little; on nodes it would also hold back the committees' own work. Its gain there was not
                // measured. See journal/floods.md.
                rate: None,
            },
            client: Limits {
                frame: 8 * MB,
                memory: Cap { each: 64 * MB, all: 256 * MB },
                requests: Cap { each: 1024, all: 8192 },
                links: Cap { each: 64, all: 1024 },
                rate: Some(20_000),
            },
            stranger: Limits {
                frame: 64 * KB,
                memory: Cap { each: MB, all: 64 * MB },
                requests: Cap { each: 64, all: 2048 },
                links: Cap { each: 16, all: 512 },
                rate: Some(4000),
            },
            handshakes: 256,
            queue: Use::SendQueues.share().room,
            connect: Duration::from_secs(10),
            idle: Duration::from_secs(30),
            stall: STALL,
            patience: Duration::from_secs(5),
            upload: None,
            scheduler: Scheduler::default(),
            liars: None,
        }
    }
}
