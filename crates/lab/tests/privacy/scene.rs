//! One protocol, run again and again in the simulator with only the input and the honest members' coins changing.
//!
//! The corrupt members' coins and input shares, the challenges and the schedule are all independent of the input, so
//! views that are alike with those held still are alike. Holding them still is what makes most of a view affine.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, Mutex};

use ledgerline_committee::message::{Envelope, Message, Word};
use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Conduct, Moment, Place};
use ledgerline_lab::liar::{Attack, Liar, LyingTap};
use ledgerline_lab::sim::{Cast, Script, Sim, Step, TIMEOUT, Tap};
use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::{Digest, Field, Fp, Prg, Seed, Shares};

use crate::likeness::{Leak, Lens, compare};
use crate::view::{PADS, Wiretap};

const SEED: Seed = Seed([9; 32]);

/// Changes what a member utters.
pub type Twist = fn(&mut [Fp]);

pub const ADD_ONE: Twist = |values| values[0] += Fp::ONE;
pub const ZERO: Twist = |values| values.fill(Fp::ZERO);

/// Where on the first plan's roll the corrupt of a committee are.
#[derive(Clone, Copy)]
pub enum Seated {
    /// The coordinator and more of the crew; or senders who deal their shares.
    First,
    /// Outside the crew; or senders who deal only fingerprints.
    Last,
    /// At these t positions. The crew's first t+1 are kings, and its others maskers.
    At(&'static [usize]),
}

/// Sets the numbers that a program draws, and leaves the kits alone, which are much longer.
pub fn load_dice(randoms: &mut [Fp], value: Fp) {
    if randoms.len() < PADS {
        randoms.fill(value);
    }
}

#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub n: usize,
    pub run: Step<Shares, ()>,
    /// Where the t corrupt members are.
    pub members: Seated,
    /// Where t more are among the senders, if there are senders.
    pub senders: Option<Seated>,
    /// Whether t senders are gone, and t+1 holders will do.
    pub rescuing: bool,
    /// Whether only t+1 of them are called on.
    pub thrifty: bool,
    /// What the corrupt do to what they utter.
    pub lie: &'a [(Purpose, Twist)],
    /// The position on the first plan's roll of the only one who does so. If that is not corrupt, the liars are too many.
    pub liar: Option<usize>,
    /// Whether they also say that their parcels never came, and then that they are unusable.
    pub accusing: bool,
    /// Whether they demand, as witnesses, every parcel of every dealing.
    pub demanding: bool,
    /// Whether all that must get somebody named, which shows that the scene does what it says.
    pub ends_in_a_verdict: bool,
    /// A planted leak: what the honest do to what they utter.
    pub flaw: &'a [(Purpose, Twist)],
    pub lens: Lens,
    /// Whether the view includes the pads that are never used.
    pub whole: bool,
}

/// Whose view is tested, and who lie.
#[derive(Default)]
struct Roles {
    corrupt: Vec<Place>,
    liars: Vec<Place>,
}

impl Scene<'_> {
    /// A committee in which t of the crew are curious.
    pub fn new(n: usize, run: Step<Shares, ()>) -> Self {
        let (lie, liar, flaw, rescuing, thrifty, accusing, demanding, ends_in_a_verdict, whole) = Default::default();
        let (members, lens) = (Seated::First, Lens::LINEAR);
        Self {
            n,
            run,
            members,
            senders: None,
            rescuing,
            thrifty,
            lie,
            liar,
            accusing,
            demanding,
            ends_in_a_verdict,
            flaw,
            lens,
            whole,
        }
    }

    /// Whether the corrupt can tell two inputs apart.
    pub fn compare(&self, inputs: &[Vec<Fp>; 2]) -> Result<(), Leak> {
        self.compare_with(self, inputs)
    }

    /// The same, where the second input is played in another scene.
    pub fn compare_with(&self, other: &Self, inputs: &[Vec<Fp>; 2]) -> Result<(), Leak> {
        let (cast, roles) = self.cast(&inputs[0]);
        let shares = inputs.each_ref().map(|input| share(&cast, &roles.corrupt, input));
        compare(self.lens, |input, salt| {
            let (wiretap, traffic) = [self, other][input].play(&cast, &roles, &shares[input], salt);
            let mut view = wiretap.view(self.whole);
            view.traffic = traffic;
            view
        })
    }

    /// The record of one run.
    pub fn once(&self, input: &[Fp]) -> Wiretap {
        let (cast, roles) = self.cast(input);
        self.play(&cast, &roles, &share(&cast, &roles.corrupt, input), 0).0
    }

    /// The cast and its corrupt places, which a rehearsal finds.
    fn cast(&self, input: &[Fp]) -> (Cast, Roles) {
        let cast = Cast::with_senders(self.n, self.senders.map_or(0, |_| self.n), &SEED);
        let rehearsal = self.play(&cast, &Roles::default(), &cast.share(input, &mut Prg::new(&SEED)), 0).0;
        let (plan, t) = (&rehearsal.plans[0].1, cast.task.committee.t());
        let pick = |seated, roll: Vec<Place>| match seated {
            Seated::First => roll[..t].to_vec(),
            Seated::Last => roll[roll.len() - t..].to_vec(),
            Seated::At(positions) => positions.iter().map(|&position| roll[position]).collect(),
        };
        let senders = self.senders.map(|seated| pick(seated, plan.senders(&cast.task))).unwrap_or_default();
        let corrupt = [pick(self.members, plan.members(&cast.task)), senders].concat();
        let liars = self.liar.map_or_else(|| corrupt.clone(), |position| vec![plan.roll[position].0]);
        (cast, Roles { corrupt, liars })
    }

    fn play(&self, cast: &Cast, roles: &Roles, shares: &[Shares], salt: u64) -> (Wiretap, Digest) {
        let Roles { corrupt, liars } = roles;
        let (shares, Self { run, rescuing, thrifty, n, .. }) = (shares.to_vec(), *self);
        let mut sim = Sim::new(cast.clone(), &SEED, move |place| Script {
            rescuing,
            thrifty,
            ..Script::new(shares[place].clone(), run)
        });
        let challenges = Arc::<Mutex<_>>::default();
        for place in 0..cast.task.places() {
            let twists = match (liars.contains(&place), corrupt.contains(&place)) {
                (true, _) => self.lie.to_vec(),
                (false, true) => Vec::new(),
                (false, false) => self.flaw.to_vec(),
            };
            sim.set_conduct(place, Arc::new(Actor { twists, challenges: challenges.clone() }));
            if !corrupt.contains(&place) {
                sim.reseed(place, salt);
            } else if self.accusing {
                let (liar, keys) = (Liar::new(Attack::FalseAccuser, 1, SEED), cast.keys[place].clone());
                sim.set_tap(place, LyingTap::new(liar, cast.task.clone(), place, keys, corrupt.to_vec()));
            } else if self.demanding {
                sim.set_tap(place, Demanding(cast.clone()));
            }
        }
        (n..n + n / 3).filter(|_| rescuing).for_each(|place| sim.keep_away(place));
        let wiretap = Rc::new(RefCell::new(Wiretap::new(cast.clone(), corrupt.to_vec())));
        let tapping = wiretap.clone();
        sim.watch(move |_, envelope| tapping.borrow_mut().hear(envelope));

        let honest = Vec::from_iter((0..n).filter(|place| !corrupt.contains(place) && !liars.contains(place)));
        assert!(sim.finish(&honest, TIMEOUT * 1000));
        sim.run_for(TIMEOUT / 4);
        assert_eq!(!sim.record.verdicts.is_empty(), self.ends_in_a_verdict && !corrupt.is_empty());
        let traffic = sim.record.trace;
        drop(sim);
        (Rc::into_inner(wiretap).expect("the simulator is gone").into_inner(), traffic)
    }
}

/// The one sharing of `input` that gives the corrupt the shares that they always have.
fn share(cast: &Cast, corrupt: &[Place], input: &[Fp]) -> Vec<Shares> {
    let (n, mut coins) = (cast.task.source().n(), Prg::new(&SEED));
    let first = cast.task.places() - n;
    let seats: Vec<_> = corrupt.iter().filter_map(|place| place.checked_sub(first)).collect();
    // A sharing is the input plus x times a polynomial of degree below t, which t shares fix.
    let slope = |seat| {
        let over_x = Point::seat(seat).x().inverse().expect("no seat is at zero");
        (seat, (Shares::from(coins.elements(input.len())) - input) * over_x)
    };
    let slopes: Vec<_> = seats.into_iter().map(slope).collect();
    let at = |point: Point| Shares::from(interpolate(&slopes, point)) * point.x() + input;
    vec![Shares::default(); first].into_iter().chain((0..n).map(Point::seat).map(at)).collect()
}

/// Asks for every parcel, as if every member had complained.
struct Demanding(Cast);

impl Tap for Demanding {
    fn incoming(&mut self, envelope: &Envelope) -> Vec<Envelope> {
        let Envelope { task, from, to, message: Message::Step { attempt, step, ref word } } = *envelope else {
            return Vec::new();
        };
        let Word::Note { note, .. } = &**word else { return Vec::new() };
        let demand = |member| Box::new(Word::Demand(member, self.0.mailbox(note.header(), member)));
        let demands = self.0.members().into_iter().map(|member| Message::Step { attempt, step, word: demand(member) });
        demands.map(|message| Envelope { task, from: to, to: from, message }).collect()
    }
}

struct Actor {
    twists: Vec<(Purpose, Twist)>,
    /// The real challenges of this run, in the order in which anybody first derived them.
    challenges: Arc<Mutex<Vec<Seed>>>,
}

impl Conduct for Actor {
    fn uttering(&self, at: Moment, values: &mut [Fp]) {
        self.twists.iter().filter(|twist| twist.0 == at.purpose).for_each(|twist| twist.1(values));
    }

    /// Challenges that were equal stay equal, and those that differed still differ.
    fn challenged(&self, challenge: &mut Seed) {
        let mut known = self.challenges.lock().unwrap();
        if !known.contains(challenge) {
            known.push(challenge.clone());
        }
        *challenge = SEED.derive(&known.iter().position(|seed| seed == challenge));
    }
}
