//! Liars can steer a coordinator to a sharing that only t+1 honest members hold, and then lie where nobody can be blamed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Conduct, Context, Halt, Input, Moment, Place, Program, one_of_each, transfer};
use ledgerline_lab::sim::{Cast, TIMEOUT};
use ledgerline_sharing::{Digest, Field, Fp, Prg, Shares};

use crate::stage::{SECRET, SEED, Stage, usual_roll};

/// Opens or transfers any one of several sharings of the secret.
struct Rivals(Vec<(Input, Shares)>);

impl Program for Rivals {
    type Output = Shares;

    fn holdings(&self) -> Vec<Input> {
        self.0.iter().map(|held| held.0).collect()
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        one_of_each(1, offers, quorum)
    }

    async fn run(&self, cx: &mut Context) -> Result<Shares, Halt> {
        let held = self.0.iter().find(|held| cx.inputs() == [held.0]).map(|held| &held.1[..]);
        match cx.task().senders {
            Some(_) => transfer(cx, 1, held).await,
            None => Ok(cx.open(held.ok_or(Halt::Abstained)?).await?.into()),
        }
    }
}

/// All the honest hold one sharing. The liar offers only another, which the last in the roll lacks.
fn baited(cast: &Cast) -> (Stage<Rivals>, Place) {
    let [.., liar, _, last] = usual_roll(cast)[..] else { unreachable!() };
    let mut coins = Prg::new(&SEED);
    let sharings = [(1, liar), (2, last)].map(|(name, lacking): (u8, Place)| {
        (Input { slot: 0, name: Digest([name; 32]) }, lacking, cast.share(&[SECRET], &mut coins))
    });
    let stage = Stage::of(cast, move |place| {
        let held = sharings.iter().filter(|(_, lacking, shares)| place != *lacking && !shares[place].is_empty());
        Rivals(held.map(|(input, _, shares)| (*input, shares[place].clone())).collect())
    });
    (stage, liar)
}

fn moves_on_from_a_thin_sharing(cast: &Cast) {
    let (mut stage, liar) = baited(cast);
    stage.nudge(liar, &[Purpose::Values, Purpose::Shares, Purpose::Fingerprints], 0);
    let first = stage.begin();
    assert_eq!(first.inputs[0].name, Digest([2; 32]), "the bait was not taken");
    assert!(stage.retry(&first).inputs != first.inputs, "the coordinator chose the thin sharing again");
    assert!(stage.finishes_despite(&[liar]));
}

#[test]
fn an_opening_moves_on_from_a_sharing_that_too_few_honest_members_hold() {
    moves_on_from_a_thin_sharing(&Cast::new(4, &SEED));
}

#[test]
fn a_transfer_moves_on_from_a_sharing_that_too_few_honest_senders_hold() {
    moves_on_from_a_thin_sharing(&Cast::with_senders(4, 4, &SEED));
}

/// Adds up one sharing for each of three slots, and opens or transfers that. An honest coordinator has made one for each, which
/// all the honest hold. For each slot the liar has made two that one of them lacks, and it makes others after each attempt.
struct Remade {
    shares: Shares,
    holds_good: bool,
    holds_thin: bool,
    generation: Arc<AtomicU8>,
}

impl Program for Remade {
    type Output = Shares;

    fn holdings(&self) -> Vec<Input> {
        let latest = self.generation.load(Relaxed);
        let good = [(2, 0)].into_iter().filter(|_| self.holds_good);
        let thin = [(1, latest), (1, latest.wrapping_sub(1))].into_iter().filter(|_| self.holds_thin);
        let name = |(maker, generation): (u8, u8)| Digest(std::array::from_fn(|at| [maker, generation][at.min(1)]));
        good.chain(thin).map(name).flat_map(|name| (0..3).map(move |slot| Input { slot, name })).collect()
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        one_of_each(3, offers, quorum)
    }

    async fn run(&self, cx: &mut Context) -> Result<Shares, Halt> {
        match cx.task().senders {
            Some(_) => transfer(cx, 1, Some(&self.shares)).await,
            None => Ok(cx.open(&self.shares).await?.into()),
        }
    }
}

/// Gives a wrong share, and has fresh sharings ready for the next attempt.
struct Remaker(Arc<AtomicU8>);

impl Conduct for Remaker {
    fn uttering(&self, at: Moment, values: &mut [Fp]) {
        if matches!(at.purpose, Purpose::Values | Purpose::Shares | Purpose::Fingerprints) {
            values[0] += Fp::ONE;
            self.0.fetch_add(1, Relaxed);
        }
    }
}

#[test]
fn a_liar_that_always_has_fresh_thin_sharings_for_several_slots_stops_nothing() {
    for cast in [Cast::new(4, &SEED), Cast::with_senders(4, 4, &SEED)] {
        let (shares, generation) = (cast.share(&[SECRET], &mut Prg::new(&SEED)), Arc::<AtomicU8>::default());
        let [.., liar, _, last] = usual_roll(&cast)[..] else { unreachable!() };
        let remaker = Arc::new(Remaker(generation.clone()));
        let mut stage = Stage::of(&cast, move |place| Remade {
            shares: shares[place].clone(),
            holds_good: place != liar,
            holds_thin: place != last,
            generation: generation.clone(),
        });
        stage.sim.set_conduct(liar, remaker);
        assert_eq!(stage.begin().inputs[0].name.0[0], 1, "the bait was not taken");
        assert!(stage.finishes_despite(&[liar]), "no result after {} attempts", stage.wire.plans().len());
    }
}

/// The liar plays along, so the attempt succeeds, and its result is as thin as its input.
#[test]
fn a_result_that_is_wanted_again_is_not_made_from_the_same_thin_sharing() {
    let (mut stage, _) = baited(&Cast::new(4, &SEED));
    let first = stage.begin();
    assert_eq!((first.roll.len(), stage.sim.record.results[first.coordinator].len()), (3, 1), "the bait was not taken");
    stage.sim.worker_mut(first.coordinator).unwrap().again();
    assert!(stage.retry(&first).inputs != first.inputs, "the coordinator chose the thin sharing again");
    assert!(stage.sim.record.lacking.contains(&first.coordinator), "it did not ask for a better one");
}

/// The others have their results and coordinate no more, so passing the turn to one of them does nothing.
#[test]
fn a_member_that_lacks_the_thin_sharing_does_not_choose_it_for_ever() {
    let (mut stage, liar) = baited(&Cast::new(4, &SEED));
    assert!(stage.finishes_despite(&[liar]), "the member that was left out never got a result");
}

/// Nothing else wakes it, since the others are done.
#[test]
fn and_it_chooses_again_as_soon_as_its_pause_is_over() {
    let (mut stage, _) = baited(&Cast::new(4, &SEED));
    let members = stage.sim.cast.members();
    let last = usual_roll(&stage.sim.cast)[3];
    assert!(stage.sim.run_until(TIMEOUT * 100, |record| record.lacking.contains(&last)), "it never left itself out");
    let pause = TIMEOUT * 2 * members.len() as u32;
    assert!(stage.sim.finish(&[last], pause + TIMEOUT), "it slept through the end of its pause");
}

/// A liar's result may reach only t+1 honest members, and none of them can tell.
#[test]
fn a_liar_cannot_meet_every_wish_for_another_result() {
    let cast = Cast::new(4, &SEED);
    let [_, _, member, liar] = usual_roll(&cast)[..] else { unreachable!() };
    let mut stage = Stage::multiplying(&cast);
    stage.begin();
    stage.sim.crash_at(stage.sim.now(), liar);
    for (serial, coordinates) in [(100, false), (101, true)] {
        let before = stage.sim.record.results[member].len();
        stage.sim.worker_mut(member).unwrap().again();
        stage.convene(liar, serial);
        assert_eq!(stage.sim.record.results[member].len(), before + 1, "the liar came first");
        stage.sim.run_for(TIMEOUT * 100);
        let plans = stage.wire.plans();
        assert_eq!(plans.iter().any(|plan| plan.coordinator == member), coordinates, "whether the member coordinated");
    }
}

/// Each is a sharing that nobody doubts yet, and costs the next task an attempt to find out.
#[test]
fn a_liar_cannot_make_fresh_sharings_without_end() {
    let cast = Cast::new(4, &SEED);
    let [_, _, member, liar] = usual_roll(&cast)[..] else { unreachable!() };
    let mut stage = Stage::multiplying(&cast);
    stage.begin();
    stage.sim.crash_at(stage.sim.now(), liar);
    let results = |stage: &Stage| stage.sim.record.results[member].len();
    for serial in 100..200 {
        stage.convene(liar, serial);
        stage.sim.run_for(TIMEOUT);
    }
    let unasked = results(&stage);
    assert!((6..=16).contains(&unasked), "{unasked} results in a hundred timeouts");
    stage.sim.worker_mut(member).unwrap().again();
    stage.convene(liar, 200);
    stage.sim.run_for(TIMEOUT * 20);
    assert_eq!(results(&stage), unasked + 1, "an honest coordinator is not held to the liar's pauses");
}
