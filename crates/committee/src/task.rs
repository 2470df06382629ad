//! What members derive from the log, and the little that a coordinator chooses.

use std::collections::BTreeSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::{Digest, packing};

use crate::{Class, Committee, Context, Fallback, Halt, Member};

/// A part in a task. The committee's seats come first, then the senders'. A node that sits in both has two places.
pub type Place = usize;

/// One chunk of work, as every member derives it from the log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Task {
    /// The hash of the charter, and of the rules by which the task is run.
    pub network: Digest,
    /// Commits to everything public that the [`Program`] depends on. Members who disagree on it never meet.
    pub work: Digest,
    /// Those who compute, and who end up with the result.
    pub committee: Committee,
    /// Those who hold the inputs, if this is a transfer or a rescue. It may be the same committee.
    pub senders: Option<Committee>,
}

impl Task {
    /// What messages about this task are addressed to.
    pub fn id(&self) -> Digest {
        Digest::of("task", self)
    }

    /// The number of places.
    pub fn places(&self) -> usize {
        self.committee.n() + self.senders.as_ref().map_or(0, Committee::n)
    }

    /// Who has a place, if it exists.
    pub fn member(&self, place: Place) -> Option<&Member> {
        match self.sender_seat(place) {
            None => self.committee.members.get(place),
            Some(seat) => self.senders.as_ref()?.members.get(seat),
        }
    }

    /// The place's seat among the senders, unless it is in the committee.
    pub fn sender_seat(&self, place: Place) -> Option<usize> {
        place.checked_sub(self.committee.n())
    }

    /// Whether the place is in the committee.
    pub fn computes(&self, place: Place) -> bool {
        place < self.committee.n()
    }

    /// The committee that holds the inputs.
    pub fn source(&self) -> &Committee {
        self.senders.as_ref().unwrap_or(&self.committee)
    }

    pub(crate) fn is_sound(&self) -> bool {
        self.committee.is_sound() && self.source().is_sound()
    }
}

/// A sharing that a member holds, offered as one of a task's inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Input {
    /// Which input it is.
    pub slot: usize,
    /// Its [name](Plan::name_result).
    pub name: Digest,
}

impl Input {
    /// Who coordinated it, if an attempt made it.
    pub(crate) fn maker(&self) -> u8 {
        self.name.0[0]
    }
}

/// The most inputs that one member may offer, and so the most that a plan can list. Every verdict quotes its plan.
pub(crate) const MOST_INPUTS: usize = 1 << 14;

/// The last input of a [crew-only](Plan::is_crew_only) plan. Logged verdicts quote plans, so those can get no further field.
const CREW_ONLY: Input = Input { slot: usize::MAX, name: Digest([0; 32]) };

/// What a task computes.
pub trait Program: Send + Sync + 'static {
    /// What a member of the committee is left with.
    type Output: Send;

    /// What it is for.
    fn class(&self) -> Class {
        Class::Job
    }

    /// The sharings that this member could bring. Senders hold a transfer's inputs; otherwise the committee does.
    fn holdings(&self) -> Vec<Input> {
        Vec::new()
    }

    /// As coordinator, chooses inputs that at least `quorum` of the offers contain. The offers are in order of trust, and
    /// up to t of them are lies. See [`one_of_each`](crate::one_of_each).
    fn choose(&self, _offers: &[&[Input]], _quorum: usize) -> Option<Vec<Input>> {
        Some(Vec::new())
    }

    /// What it falls back by, if its attempts may be [crew-only](Plan::is_crew_only). Its result must be one that can be worked out
    /// again: nothing that is stored, and no masks.
    fn fallback(&self) -> Option<&Fallback> {
        None
    }

    /// [Chooses](Self::choose) inputs for such an attempt. Only its crew needs them, and the coordinator is one of that.
    fn choose_for_crew(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        self.choose(offers, quorum)
    }

    /// The fewest holders of the inputs that an attempt needs. Only a rescue can do with fewer than 2t+1.
    ///
    /// A rescue also takes senders that have lost their epoch keys. So may whoever has taken a seat after its Release take part, and the
    /// result must be of no use by then.
    fn fewest_holders(&self, source: &Committee) -> usize {
        source.quorum()
    }

    /// Whether to call on no more senders than that, though one liar among them then makes the attempt inconclusive.
    fn is_thrifty(&self) -> bool {
        false
    }

    /// Whether it costs more to leave a member out than to wait a few timeouts for it at the roll call.
    fn wants_everybody(&self) -> bool {
        false
    }

    /// For how long the roll call waits for a member in any case, even if it seems gone.
    fn wait_for(&self, _place: Place) -> Duration {
        Duration::ZERO
    }

    /// The one member that may coordinate, if they do not take turns. The task's `work` must commit to it.
    fn sole_coordinator(&self) -> Option<Place> {
        None
    }

    /// The bytes that one attempt holds at this member, for which it waits its [turn](crate::Scheduler).
    fn memory(&self) -> usize {
        0
    }

    /// Its place among the tasks of its class that wait for memory, the lowest first. All members must give the same.
    fn rank(&self) -> u64 {
        0
    }

    /// Its number in a series of tasks that run side by side, whose crews then follow each other round the committee.
    fn rotation(&self) -> Option<usize> {
        None
    }

    /// Whether a member is worth a turn to coordinate. One that lacks what a crew has kept is not, since it would have that made again.
    fn has_turn(&self, _member: Place) -> bool {
        true
    }

    /// Whether it is one of a job's many large tasks, which it is dear to do twice.
    fn is_chunk(&self) -> bool {
        false
    }

    /// Whether a member that was left out of a chunk can do without its result.
    fn excuses(&self, _left_out: Place) -> bool {
        false
    }

    /// How many times as long as usual its messages are waited for, if they are bulky and nobody waits for the result.
    fn leisure(&self) -> u32 {
        1
    }

    /// Runs one attempt. The coordinator chose [`Context::inputs`], so a member [abstains](Halt::Abstained) unless they are
    /// what the task calls for and it holds exactly those. Nothing random may outlive the call except in its output.
    fn run(&self, cx: &mut Context) -> impl Future<Output = Result<Self::Output, Halt>> + Send;
}

/// A member's consent to one attempt: random, known only to the running process, and spent by use.
///
/// It is the member's incarnation, renewed for every attempt. No plan can be replayed to a member, before or after a
/// restart, so no member can be led to sign two versions of one step, whatever its disk remembers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ticket(pub [u8; 16]);

/// All that a coordinator chooses.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Plan {
    /// Who chose.
    pub coordinator: Place,
    /// How many of its attempts came before. Timeouts grow with this.
    pub serial: u32,
    /// Who takes part, most trusted first. The committee's first 2t+1 are the crew; the first t+1 senders deal.
    pub roll: Vec<(Place, Ticket)>,
    /// The [sharings](Self::sharings) to work on, and then the mark of a crew-only plan.
    pub inputs: Vec<Input>,
}

impl Plan {
    /// The name of the attempt that follows this plan.
    pub fn attempt(&self, task: &Task) -> Digest {
        Digest::of("attempt", &(task.id(), self))
    }

    /// The name of the result of an attempt that ends in this transcript. It begins with the coordinator's place, so that whoever is
    /// offered the sharing knows who made it.
    pub fn name_result(&self, mut transcript: Digest) -> Digest {
        transcript.0[0] = self.coordinator as u8;
        transcript
    }

    /// Makes it [crew-only](Self::is_crew_only).
    pub fn keep_to_crew(&mut self) {
        self.inputs.push(CREW_ONLY);
    }

    /// Whether only the crew holds the inputs and what is made on the way. The followers get just the result.
    pub fn is_crew_only(&self) -> bool {
        self.inputs.last() == Some(&CREW_ONLY)
    }

    /// The sharings to work on.
    pub fn sharings(&self) -> &[Input] {
        self.inputs.strip_suffix(&[CREW_ONLY]).unwrap_or(&self.inputs)
    }

    /// Everybody who takes part.
    pub fn everybody(&self) -> impl Iterator<Item = Place> {
        self.roll.iter().map(|entry| entry.0)
    }

    /// The committee's members who take part.
    pub fn members(&self, task: &Task) -> Vec<Place> {
        self.everybody().filter(|&place| task.computes(place)).collect()
    }

    /// The 2t+1 members who deal, prove and endorse. The others follow, and help to open.
    pub fn crew(&self, task: &Task) -> Vec<Place> {
        self.members(task).into_iter().take(task.committee.quorum()).collect()
    }

    /// Where a place stands in the crew, if it does.
    pub fn rank(&self, task: &Task, place: Place) -> Option<usize> {
        self.crew(task).iter().position(|&member| member == place)
    }

    /// How many elements a place is sent of a packed sharing whose slices have so many.
    pub fn piece_len(&self, task: &Task, place: Place, slice: usize) -> usize {
        packing::piece_len(task.committee.t(), slice, self.rank(task, place))
    }

    /// The senders who take part.
    pub fn senders(&self, task: &Task) -> Vec<Place> {
        self.everybody().filter(|&place| !task.computes(place)).collect()
    }

    pub(crate) fn suits(&self, task: &Task) -> bool {
        let (mut seen, members) = (BTreeSet::new(), self.members(task));
        self.everybody().all(|place| place < task.places() && seen.insert(place))
            && members.len() >= task.committee.quorum()
            && members.contains(&self.coordinator)
            && self.inputs.len() <= MOST_INPUTS
    }
}
