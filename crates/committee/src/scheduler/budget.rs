//! How a node's memory is shared out. Every bound on it is here.

use crate::Class;

const MB: usize = 1 << 20;

/// What a node keeps within.
const NODE: usize = 1_000_000_000;
/// What is not counted: the program, the log's state, a partition's index, and attempts that are [small](SMALL).
const UNCOUNTED: usize = 144 * MB;
/// What all uses may hold together.
pub const TOTAL: usize = 800 * MB;
/// What the chunks that all jobs work towards may hold. It is the same at every member, so that they want the same chunks.
pub const WINDOW: usize = 384 * MB;
/// What the window leaves of the jobs' room, so that a member that is a chunk behind the others still answers them.
pub(super) const SLACK: usize = 64 * MB;
/// An attempt that holds less never waits for memory, unless it is a chunk. A usual batch of uploads is one.
pub const SMALL: usize = 4 * MB;

/// What memory is held for. Those that wait for it are served in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Use {
    /// Running attempts.
    Work(Class),
    /// What nodes have sent and this one has yet to take, and replies to them.
    NodeFrames,
    /// The same for anybody else.
    ClientFrames,
    /// Words that came before their plan or their step.
    EarlyWords,
    /// What finished attempts keep for members that lag.
    Finished,
    /// Uploads that wait for a batch. The rest wait on disk.
    Uploads,
    /// Results that wait for a job's next task. The rest wait on disk.
    Results,
    /// Parts of repair sessions that wait to be sent, or for the rest of their load. The rest wait on disk.
    Parts,
    /// Messages that wait for the uplink.
    SendQueues,
}

/// What one use may hold, in bytes.
#[derive(Clone, Copy)]
pub struct Share {
    /// It has this much whatever the others want.
    pub floor: usize,
    /// It has up to this while the budget lasts.
    pub room: usize,
    /// Attempts that others have begun, or have long waited to begin, are joined up to this. What a disk has no room for stays up to this,
    /// and what the parts of repairs leave behind.
    pub ceiling: usize,
}

impl Use {
    /// Every one.
    pub const ALL: [Self; 15] = {
        use {Class::*, Use::*};
        [
            Work(Control),
            Work(Intake),
            Work(TopUp),
            Work(Rescue),
            Work(Job),
            Work(Repair),
            Work(Background),
            NodeFrames,
            ClientFrames,
            EarlyWords,
            Finished,
            Uploads,
            Results,
            Parts,
            SendQueues,
        ]
    };

    /// Its share.
    pub const fn share(self) -> Share {
        let [floor, room, ceiling] = match self {
            Self::Work(Class::Control) => [0, 16, 16],
            Self::Work(Class::Intake) => [64, 288, 288],
            Self::Work(Class::TopUp | Class::Rescue) => [8, 288, 352],
            Self::Work(Class::Repair) => [16, 288, 352],
            Self::Work(Class::Job) => [48, 448, 544],
            Self::Work(Class::Background | Class::Filler) => [8, 96, 128],
            Self::NodeFrames => [32, 256, 256],
            Self::ClientFrames => [8, 128, 128],
            Self::EarlyWords => [16, 192, 192],
            Self::Finished => [0, 96, 160],
            Self::Uploads => [8, 64, 224],
            Self::Results => [0, 96, 352],
            Self::Parts => [7, 96, 96],
            Self::SendQueues => [1, 192, 192],
        };
        Share { floor: floor * MB, room: room * MB, ceiling: ceiling * MB }
    }
}

impl From<Class> for Use {
    fn from(class: Class) -> Self {
        Self::Work(class.min(Class::Background))
    }
}

const _: () = {
    let (mut floors, mut widest, mut at) = (0, 0, 0);
    while at < Use::ALL.len() {
        let Share { floor, room, ceiling } = Use::ALL[at].share();
        assert!(floor <= room && room <= ceiling);
        floors += floor;
        widest = if ceiling - floor > widest { ceiling - floor } else { widest };
        at += 1;
    }
    let (jobs, left_by_jobs) = (Use::Work(Class::Job).share(), Use::Finished.share().room + Use::Results.share().room);
    assert!(UNCOUNTED + TOTAL <= NODE);
    assert!(floors + widest <= TOTAL, "each use can reach its ceiling while the others keep their floors");
    assert!(floors + Use::Uploads.share().ceiling + Use::Results.share().ceiling <= TOTAL, "a full disk strikes both");
    assert!(WINDOW + SLACK <= jobs.room);
    assert!(floors + WINDOW + left_by_jobs <= TOTAL, "what earlier chunks have left hardly narrows the window");
};
