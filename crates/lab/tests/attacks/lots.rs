//! Rule 3, for the random sharings that kings spend: each hides one sum, whoever names its lot and whatever a disk does to it.

use std::collections::BTreeSet;
use std::sync::Mutex;

use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Context, Halt, Place, Plan, Randoms, Voucher};
use ledgerline_lab::sim::{Cast, TIMEOUT, calmly};
use ledgerline_sharing::{Prg, Product, Shares};

use crate::spending::{LOT, Spending, VALUES, Work};
use crate::stage::{SECRET, SEED, Stage, usual_roll};

type PutAway = (Voucher, Vec<u8>);
type Squaring = Spending<Square>;

/// Squares the secret through kings.
struct Square(Shares);

impl Work for Square {
    type Lot = PutAway;

    async fn run(&self, cx: &mut Context, lot: Option<PutAway>) -> Result<Shares, Halt> {
        if let Some((voucher, bytes)) = lot {
            cx.supply(voucher.redeem(bytes).ok_or(Halt::Abstained)?);
        }
        Ok(cx.multiply_through_kings(&[Product::each(&self.0, &self.0)]).await?.remove(0))
    }
}

/// A committee in which each place has what `keep` leaves of two copies of one lot.
fn stocked(
    cast: &Cast,
    conductor: Option<Place>,
    keep: impl Fn(Place, &mut Vec<PutAway>) + 'static,
) -> Stage<Squaring> {
    let (n, factors) = (cast.task.places(), cast.share(&[SECRET], &mut Prg::new(&SEED)));
    let make = || calmly(cast, vec![(); n], |(), cx| Box::pin(Randoms::lots(cx, 1, 1)));
    let put_away =
        |(one, other): (Vec<Randoms>, _)| Vec::from_iter(one.into_iter().chain(other).map(Randoms::put_away));
    let racks = Mutex::new(Vec::from_iter(make().into_iter().zip(make()).map(put_away)));
    Stage::of(cast, move |place| {
        let mut copies = std::mem::take(&mut racks.lock().unwrap()[place]);
        keep(place, &mut copies);
        Spending { work: Square(factors[place].clone()), copies: copies.into(), conductor }
    })
}

fn assert_exact(stage: &Stage<Squaring>) {
    let results = stage.sim.record.results.iter().enumerate();
    let results = Vec::from_iter(results.filter_map(|(place, results)| Some((place, results.first()?))));
    let alike = results.iter().filter(|result| result.1.0 == results[0].1.0);
    let shares = Vec::from_iter(alike.map(|(place, result)| (*place, &result.1)));
    assert_eq!(stage.sim.cast.reconstruct(&shares), Some(vec![SECRET * SECRET]));
}

fn speakers(stage: &Stage<Squaring>, plan: &Plan, purpose: Purpose) -> BTreeSet<Place> {
    let steps = (plan.attempt(&stage.sim.cast.task), purpose);
    let headers = stage.wire.notes().into_iter().map(|(_, note, _)| *note.header());
    headers.filter(|header| (header.attempt, header.purpose) == steps).map(|header| header.speaker).collect()
}

/// Sums come before any endorsement, so it is not that which stops the second attempt.
#[test]
fn a_lot_that_is_named_in_two_attempts_draws_honest_tributes_in_one_at_most() {
    const ACCOMPLICE: Place = 5;
    const CONDUCTOR: Place = 6;
    // Member 0 is kept out of the first attempt, and brings its lot to the second.
    let copies = |place, copies: &mut Vec<_>| copies.truncate(if place == ACCOMPLICE { 2 } else { 1 });
    let mut stage = stocked(&Cast::new(7, &SEED), Some(CONDUCTOR), copies);
    stage.sim.keep_away(CONDUCTOR);
    let plans = [(100, [1, 2, 3, 4, ACCOMPLICE]), (101, [0, 1, 2, 3, ACCOMPLICE])].map(|(serial, roll)| {
        let plan = stage.convene_with(CONDUCTOR, serial, |plan| {
            plan.roll = roll.iter().chain(&[CONDUCTOR]).map(|&place| plan.roll[place]).collect();
            plan.inputs = vec![VALUES, LOT];
        });
        stage.sim.run_for(TIMEOUT * 10);
        plan
    });
    assert!(speakers(&stage, &plans[0], Purpose::Randoms).is_empty(), "the lot was not used");
    assert!(speakers(&stage, &plans[1], Purpose::Seeds).contains(&0), "the member that still had the lot kept away");
    assert!(speakers(&stage, &plans[1], Purpose::Tributes).is_empty(), "a lot was paid under twice");
    assert_exact(&stage);
    assert_eq!(stage.named(), []);
}

#[test]
fn a_lot_that_its_disk_has_damaged_costs_an_attempt_and_names_nobody() {
    let cast = Cast::new(4, &SEED);
    let unlucky = usual_roll(&cast)[1];
    let mut stage = stocked(&cast, None, move |place, copies| {
        copies.truncate(1);
        copies[0].1[0] ^= u8::from(place == unlucky);
    });
    assert!(stage.finishes_despite(&[]));
    assert_eq!(stage.wire.plans()[0].inputs, [VALUES, LOT]);
    assert_eq!(stage.named(), [], "a member was named for its disk");
    assert_exact(&stage);
}
