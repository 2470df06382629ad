//! What members send each other. Links must be authenticated and encrypted; they may delay, reorder, repeat and drop.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ledgerline_sharing::Digest;

use crate::handover::{Mailbox, Protest, Waybill};
use crate::note::{Note, Signed};
use crate::{Input, Place, Plan, Ticket, Verdict};

/// A message and its address.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    /// The [task's id](crate::Task::id).
    pub task: Digest,
    /// The sender's place, which is checked against the link's key.
    pub from: Place,
    /// The recipient's place.
    pub to: Place,
    /// What it says.
    pub message: Message,
}

impl Envelope {
    /// The wire form.
    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(self.size());
        self.serialize(&mut bytes).expect("a vector accepts every write");
        bytes.into()
    }

    /// Reads the wire form, in memory proportional to its length.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        borsh::from_slice(bytes).ok()
    }

    /// The length of the wire form.
    pub fn size(&self) -> usize {
        borsh::object_length(self).expect("lengths fit in memory")
    }
}

/// Everything that a worker says.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A coordinator calls the roll.
    Call {
        /// How many attempts it has made.
        serial: u32,
    },
    /// A member answers.
    Present {
        /// The call that it answers.
        serial: u32,
        /// Its consent to one attempt.
        ticket: Ticket,
        /// The inputs that it holds.
        holdings: Vec<Input>,
    },
    /// A coordinator that lacks the inputs passes its turn to a member that has them.
    YourTurn,
    /// A coordinator starts an attempt.
    Plan(Plan),
    /// Somebody is named.
    Verdict(Box<Verdict>),
    /// Something within an attempt.
    Step {
        /// Which attempt.
        attempt: Digest,
        /// Which step.
        step: usize,
        /// What is said of it.
        word: Box<Word>,
    },
    /// A member tells the coordinator not to wait for it in this attempt, since it lacks what the plan names. Or a coordinator
    /// tells the members that it has given up a bulky one.
    Abstention(Digest),
    /// To a member that was left out of a bulky attempt: "I have a result."
    LeftOut {
        /// Whether it need not get one.
        excused: bool,
    },
}

impl Message {
    /// The bytes of its note and its parcel, if it is one.
    pub fn note_len(&self) -> usize {
        let Self::Step { word, .. } = self else { return 0 };
        let Word::Note { note, parcel } = &**word else { return 0 };
        note.body.len() + parcel.as_ref().map_or(0, Bytes::len)
    }
}

/// What is said about one step of an attempt.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Word {
    /// A speaker's note, from itself or through a witness.
    Note {
        /// The note.
        note: Note,
        /// The recipient's parcel, if it comes straight from its dealer.
        parcel: Option<Bytes>,
    },
    /// To a witness: "I never got these speakers' notes or parcels." For parcels, there is a mailbox for each.
    Missing(Vec<Place>, Vec<Mailbox>),
    /// From a witness to a dealer: "Hand me this member's parcel."
    Demand(Place, Mailbox),
    /// A parcel on its way from the dealer, through a witness, to its member.
    Handover {
        /// The dealer's note.
        note: Note,
        /// The dealer's word on the ciphertext.
        waybill: Waybill,
        /// The parcel, encrypted to the member's mailbox.
        ciphertext: Bytes,
    },
    /// From the member, through a witness, to the dealer.
    Rejected(Protest),
    /// "Somebody's transcript differs from mine, and these headers made mine."
    Differs(Vec<Signed>),
    /// To everybody in a crew-only attempt: "The shares that I was given disagree", or from a follower, "I was not dealt the result."
    Dispute,
}
