//! What a protocol runs over: one member's seat in one attempt.
//!
//! A protocol is a coroutine. It leaves a request for its next step in a slot and yields; the attempt, which owns all
//! the messages and timers, puts the reply there and polls it again.

use std::future::poll_fn;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use borsh::BorshSerialize;
use ledgerline_sharing::{Digest, Factor, Field, Fp, Prg, Product, Seed, Shares};

use crate::exchange::{Objection, Reply, Request, Round, Setting, Slot, Speech};
use crate::fold::MOST_WEIGHTS;
use crate::gadget::Stock;
use crate::note::Purpose;
use crate::protocol::Sharing;
use crate::workings::Unproved;
use crate::{Input, Moment, Place, Task};

/// Why an attempt's program stopped without a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Halt {
    /// This member does not hold the inputs, or will not work on them.
    #[error("this member abstains")]
    Abstained,
    /// This sender has done its part.
    #[error("this sender's part is over")]
    Dismissed,
    /// Too few honest senders took part to tell what they hold.
    #[error("too few of the senders agree")]
    Inconclusive,
    /// A liar spoilt the attempt, and has been named.
    #[error("a liar spoilt the attempt")]
    Spoilt,
}

/// From this many values, it takes fewer bytes to have the crew state them and prove that than to send all shares to all.
const WORTH_STATING: usize = 1 << 10;
/// On a home link, a step's hop takes about so many times as long as its notes do.
const HOP: usize = 8;

/// One member's seat in one attempt.
pub struct Context {
    setting: Arc<Setting>,
    slot: Arc<Mutex<Slot>>,
    step: usize,
    transcript: Digest,
    /// Whether the crew has signed everything in the transcript that its speakers could have told two ways.
    endorsed: bool,
    challenges: u64,
    /// How many times as many bytes it spends to save a step as it would on busy links.
    haste: usize,
    pub(crate) has_keyless_sender: bool,
    pub(crate) coins: Prg,
    pub(crate) stock: Stock,
    pub(crate) unproved: Option<Unproved>,
    pub(crate) sharing: Sharing,
}

impl Context {
    pub(crate) fn new(setting: Arc<Setting>, slot: Arc<Mutex<Slot>>, coins: Prg) -> Self {
        Self {
            transcript: setting.id,
            setting,
            slot,
            step: 0,
            endorsed: false,
            challenges: 0,
            haste: 1,
            has_keyless_sender: false,
            coins,
            stock: Stock::default(),
            unproved: None,
            sharing: Sharing::default(),
        }
    }

    /// The task.
    pub fn task(&self) -> &Task {
        &self.setting.task
    }

    /// This member's place in it.
    pub fn place(&self) -> Place {
        self.setting.me
    }

    /// The committee's members who take part in this attempt.
    pub fn members(&self) -> Vec<Place> {
        self.setting.plan.members(self.task())
    }

    /// The inputs that the coordinator chose.
    pub fn inputs(&self) -> &[Input] {
        self.setting.plan.sharings()
    }

    /// Public randomness that depends on the plan and on everything dealt so far. Whoever spoke last can try many
    /// values of it, so a check that uses it must fail only with a probability of the order of 1/p².
    pub fn challenge(&mut self) -> Prg {
        Prg::new(&self.challenge_seed())
    }

    pub(crate) fn challenge_seed(&mut self) -> Seed {
        self.challenges += 1;
        self.oracle(&("program", self.transcript, self.challenges))
    }

    /// Says that only so many attempts share the links, this one included. If they are few, it spends bytes to save steps.
    /// Every member must say the same.
    pub fn hurry(&mut self, attempts: usize) {
        self.haste = HOP / attempts.clamp(1, HOP);
    }

    /// Whether `len` elements should go by a way with more steps, which saves bytes from `least` on.
    pub(crate) fn is_worth_steps(&self, len: usize, least: usize) -> bool {
        len >= least * self.haste
    }

    /// Opens a vector to the committee. Every product so far is proved first.
    ///
    /// A long one is multiplied by one, and the crew state the products. In a committee of 22 that takes a ninth of the bytes.
    pub async fn open(&mut self, shares: &[Fp]) -> Result<Vec<Fp>, Halt> {
        self.settle().await?;
        if self.is_worth_steps(shares.len(), WORTH_STATING) && shares.len() <= MOST_WEIGHTS {
            let one = Factor::ByRun(&[Fp::ONE], &[shares.len()]);
            return self.open_products(&[Product::sum_each([(shares, one)])]).await;
        }
        self.reveal(Purpose::Values, shares.to_vec()).await
    }

    /// Proves what is unproved, and has the crew sign the transcript.
    pub(crate) async fn settle(&mut self) -> Result<(), Halt> {
        self.prove().await?;
        self.endorse().await
    }

    /// Lets a crew-only attempt make masks and open values under them. Nothing that its followers need may be among what is opened.
    pub fn allow_masks(&mut self) {
        self.slot.lock().expect("nothing panics while it holds the slot").allows_masks = true;
    }

    /// Whether only the crew holds the inputs, and what is made on the way.
    pub fn is_crew_only(&self) -> bool {
        self.setting.plan.is_crew_only()
    }

    pub(crate) fn attempt(&self) -> Digest {
        self.setting.id
    }

    pub(crate) fn transcript(&self) -> Digest {
        self.transcript
    }

    /// The name of the result that this member has [awaited](Self::await_result).
    pub fn awaited_name(&self) -> Digest {
        self.setting.plan.name_result(self.transcript)
    }

    /// Ends the program, and returns the transcript after which its result is named.
    pub(crate) async fn conclude(&mut self) -> Result<Digest, Halt> {
        if self.is_crew_only() && !matches!(self.sharing, Sharing::Done) {
            return Err(Halt::Abstained);
        }
        self.settle().await?;
        Ok(self.transcript)
    }

    /// The members who deal, prove and endorse.
    pub fn crew(&self) -> Vec<Place> {
        self.setting.plan.crew(self.task())
    }

    /// Where this member stands in the crew, if it does.
    pub(crate) fn rank(&self) -> Option<usize> {
        self.setting.plan.rank(self.task(), self.place())
    }

    pub(crate) fn senders(&self) -> Vec<Place> {
        self.setting.plan.senders(self.task())
    }

    pub(crate) fn oracle(&self, subject: &impl BorshSerialize) -> Seed {
        let mut seed = Seed::from(Digest::of("challenge", subject));
        self.setting.conduct.challenged(&mut seed);
        seed
    }

    /// Passes what this member is about to utter through its [`Conduct`](crate::Conduct).
    pub(crate) fn uttered(&self, purpose: Purpose, mut values: Vec<Fp>) -> Vec<Fp> {
        self.setting.conduct.uttering(Moment { attempt: self.setting.id, step: self.step, purpose }, &mut values);
        values
    }

    /// A step in which each speaker deals a vector. Returns this member's shares of each dealing.
    pub(crate) async fn deal(&mut self, mut round: Round, values: Option<Vec<Fp>>) -> Result<Vec<Shares>, Halt> {
        round.overheard |= matches!(self.sharing, Sharing::Next);
        self.endorsed = false;
        Ok(self.take_step(round, values.map_or(Speech::Silence, |it| Speech::Dealing(it.into()))).await.vectors)
    }

    /// A step in which each speaker sends each of the crew a piece of a packed sharing. Returns those that this member got,
    /// and the step's number.
    pub(crate) async fn scatter(&mut self, round: Round, pieces: Option<Arc<[Shares]>>) -> (Vec<Shares>, usize) {
        self.endorsed = false;
        let step = self.step;
        (self.take_step(round, pieces.map_or(Speech::Silence, Speech::Pieces)).await.vectors, step)
    }

    pub(crate) fn connives(&self) -> bool {
        self.setting.conduct.connives()
    }

    /// Has the attempt, which holds the notes, name a sender.
    pub(crate) fn object(&self, objection: Objection) -> Halt {
        self.slot.lock().expect("nothing panics while it holds the slot").objection = Some(objection);
        Halt::Spoilt
    }

    /// A step in which each speaker says some elements in public.
    pub(crate) async fn state(&mut self, round: Round, mine: Option<Vec<Fp>>) -> Result<Vec<Shares>, Halt> {
        self.endorsed = false;
        Ok(self.take_step(round, mine.map_or(Speech::Silence, Speech::Elements)).await.vectors)
    }

    /// The only way to open anything: never before the whole crew, and so 2t+1 members, have signed this transcript.
    pub(crate) async fn reveal(&mut self, purpose: Purpose, shares: Vec<Fp>) -> Result<Vec<Fp>, Halt> {
        self.endorse().await?;
        let members = if self.is_crew_only() { self.crew() } else { self.members() };
        let shares = self.uttered(purpose, shares);
        let mut opened = self.take_step(Round::new(purpose, &members, shares.len()), Speech::Elements(shares)).await;
        Ok(opened.vectors.remove(0).into_vec())
    }

    async fn endorse(&mut self) -> Result<(), Halt> {
        if !self.endorsed {
            self.state(Round::new(Purpose::Endorsement, &self.crew(), 0), self.rank().map(|_| Vec::new())).await?;
            self.endorsed = true;
        }
        Ok(())
    }

    /// All that a follower does in a crew-only attempt. The crew's confirmations stand for its endorsement.
    pub(crate) async fn follow_crew(&mut self, len: usize) -> Shares {
        self.endorsed = true;
        self.request(Request::Result(len)).await.vectors.remove(0)
    }

    async fn take_step(&mut self, round: Round, speech: Speech) -> Reply {
        self.request(Request::Step(round, speech)).await
    }

    async fn request(&mut self, request: Request) -> Reply {
        let slot = || self.slot.lock().expect("nothing panics while it holds the slot");
        slot().request = Some(request);
        let reply = poll_fn(|_| slot().reply.take().map_or(Poll::Pending, Poll::Ready)).await;
        (self.transcript, self.step) = (reply.transcript, self.step + 1);
        self.has_keyless_sender |= reply.is_keyless;
        reply
    }
}
