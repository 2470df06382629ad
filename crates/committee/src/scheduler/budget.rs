//! How a node's memory is shared out. Every bound on it is here.

use crate::Class;

const MB: usize = 1 << 20;

/// What all classes may hold together.
pub const TOTAL: usize = 768 * MB;
/// What the chunks that all jobs work towards may hold. It is the same at every member, so that they want the same chunks.
pub const WINDOW: usize = 384 * MB;

/// What one class may hold, in bytes.
#[derive(Clone, Copy)]
pub struct Share {
    /// It has this much whatever the others want.
    pub floor: usize,
    /// Nothing more is begun beyond this.
    pub room: usize,
    /// What others have begun, or have long waited to begin, is joined up to this.
    pub ceiling: usize,
}

/// A class's share.
pub const fn share(class: Class) -> Share {
    let [floor, room, ceiling] = match class {
        Class::Control => [0, 16, 16],
        Class::Intake => [64, 128, 192],
        Class::Rescue | Class::Repair => [32, 192, 256],
        Class::Job => [48, 448, 544],
        Class::Background => [16, 64, 96],
    };
    Share { floor: floor * MB, room: room * MB, ceiling: ceiling * MB }
}

const _: () = {
    let (mut floors, mut beyond, mut at) = (0, 0, 0);
    while at < Class::ALL.len() {
        let Share { floor, room, ceiling } = share(Class::ALL[at]);
        assert!(floor <= room && room <= ceiling);
        floors += floor;
        beyond = if ceiling - floor > beyond { ceiling - floor } else { beyond };
        at += 1;
    }
    assert!(floors + beyond <= TOTAL, "each class can reach its ceiling while the others keep their floors");
    assert!(WINDOW < share(Class::Job).room, "a member that is a chunk behind the others still answers them");
};
