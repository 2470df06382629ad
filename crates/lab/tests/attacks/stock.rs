//! Rule 3, for masks that were made ahead of time: a mask batch serves one attempt, whoever offers it to how many.

use std::collections::BTreeSet;
use std::sync::Mutex;

use ledgerline_committee::gadget::{Masks, Stock, less_than};
use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Context, Halt, Place, Plan};
use ledgerline_lab::sim::{Cast, TIMEOUT, calmly};
use ledgerline_sharing::{Fp, Prg, Shares};

use crate::spending::{MASK_BATCH, Spending, VALUES, Work};
use crate::stage::{SEED, Stage, usual_roll};

const BITS: u32 = 32;
const TOP: u64 = (1 << BITS) - 1;
const PAIRS: [(u64, u64); 7] = [(0, 0), (0, 1), (1, 0), (0, TOP), (TOP, 0), (TOP, TOP), (TOP - 1, TOP)];

type Comparing = Spending<Compare>;

/// Compares each pair.
struct Compare([Shares; 2]);

impl Work for Compare {
    type MaskBatch = Stock;

    async fn run(&self, cx: &mut Context, mask_batch: Option<Stock>) -> Result<Shares, Halt> {
        let mut masks = Masks::from_stock(cx, mask_batch);
        less_than(cx, &self.0[0], &self.0[1], BITS, &mut masks).await
    }
}

/// A committee in which each place has so many copies of one mask batch of `masks`. The simulator makes the same mask batch each time.
fn stocked(
    cast: &Cast,
    masks: usize,
    coordinator: Option<Place>,
    copies: impl Fn(Place) -> usize + 'static,
) -> Stage<Comparing> {
    let (n, mut coins) = (cast.task.places(), Prg::new(&SEED));
    let sides = [PAIRS.map(|pair| pair.0), PAIRS.map(|pair| pair.1)];
    let sides = sides.map(|side| cast.share(&side.map(Fp::new), &mut coins));
    let mut shelves = Vec::from_iter((0..n).map(|_| Vec::new()));
    for _ in 0..2 {
        let mask_batch = calmly(cast, vec![masks; n], |&masks, cx| Box::pin(Stock::new(cx, masks)));
        shelves.iter_mut().zip(mask_batch).for_each(|(shelf, copy)| shelf.push(copy));
    }
    let shelves = Mutex::new(shelves);
    Stage::of(cast, move |place| Spending {
        work: Compare(sides.each_ref().map(|side| side[place].clone())),
        copies: Mutex::new(shelves.lock().unwrap()[place].drain(..).take(copies(place)).collect()),
        coordinator,
    })
}

fn assert_exact(stage: &Stage<Comparing>) {
    let results = stage.sim.record.results.iter().enumerate();
    let shares = Vec::from_iter(results.filter_map(|(place, results)| Some((place, results.first()?.1.clone()))));
    assert_eq!(stage.sim.cast.reconstruct(&shares).unwrap(), PAIRS.map(|(left, right)| Fp::from(left < right)));
}

#[test]
fn a_stocked_comparison_is_exact_whether_the_mask_batch_is_short_enough_or_long() {
    for masks in [3, PAIRS.len(), 20] {
        let mut stage = stocked(&Cast::new(4, &SEED), masks, None, |_| 1);
        assert!(stage.finishes_despite(&[]));
        assert_eq!(stage.wire.plans()[0].inputs, [VALUES, MASK_BATCH]);
        assert_exact(&stage);
        let opened = stage.wire.opened(Purpose::Values).len();
        assert_eq!(opened == 1, masks >= PAIRS.len(), "masks are made just if the lot is short");
    }
}

/// Both liars know their own shares, so one honest share in a second opening would give them the masked value.
#[test]
fn a_mask_batch_that_is_offered_to_two_attempts_opens_under_one_at_most() {
    const ACCOMPLICE: Place = 5;
    const COORDINATOR: Place = 6;
    // Member 4 is kept out of the first attempt, and brings its mask batch to the second: in the crew, or as a follower.
    for second in [&[4, ACCOMPLICE, 0, 1, 2][..], &[ACCOMPLICE, 0, 1, 2, 3, 4]] {
        let copies = |place| if place == ACCOMPLICE { 2 } else { 1 };
        let mut stage = stocked(&Cast::new(7, &SEED), PAIRS.len(), Some(COORDINATOR), copies);
        stage.sim.keep_away(COORDINATOR);
        let plans = [(100, &[0, 1, 2, 3, ACCOMPLICE][..]), (101, second)].map(|(serial, roll)| {
            let plan = stage.convene_with(COORDINATOR, serial, |plan| {
                plan.roll = roll.iter().chain(&[COORDINATOR]).map(|&place| plan.roll[place]).collect();
                plan.inputs = vec![VALUES, MASK_BATCH];
            });
            stage.sim.run_for(TIMEOUT * 10);
            plan
        });
        assert_exact(&stage);
        assert_eq!(gave_shares(&stage, &plans[0]).len(), 5);
        assert!(gave_shares(&stage, &plans[1]).is_subset(&[ACCOMPLICE].into()), "a lot was opened under twice");
        assert!(stage.named().is_empty());
    }
}

fn gave_shares(stage: &Stage<Comparing>, plan: &Plan) -> BTreeSet<Place> {
    let opening = (plan.attempt(&stage.sim.cast.task), Purpose::Values);
    let headers = stage.wire.notes().into_iter().map(|(_, note, _)| *note.header());
    headers.filter(|header| (header.attempt, header.purpose) == opening).map(|header| header.speaker).collect()
}

/// A chunk's kept columns are chosen in the same way. Were a member left out for want of them, so would it be in every
/// later round, and liars could withhold the total at will.
#[test]
fn nobody_is_left_out_for_want_of_an_input_that_can_be_done_without() {
    let cast = Cast::new(4, &SEED);
    let last = usual_roll(&cast)[3];
    let mut stage = stocked(&cast, PAIRS.len(), None, move |place| usize::from(place != last));
    assert_eq!(stage.begin().roll.len(), 4, "the result is as thin as the extra input");
    assert!(stage.finishes_despite(&[]));
    assert_exact(&stage);
}
