//! A chunk's factors are read in the middle of its attempt, where a disk may fail.

use ledgerline_committee::{Halt, Lender, Place, WORTH_KINGS};
use ledgerline_lab::sim::{Cast, Script, Step};
use ledgerline_sharing::{Prg, Product, Shares, vector};

use crate::stage::{MOMENT, SEED, Stage};

/// Two layers of squares. Each reads its factors twice, and the member in one place fails at one of those four reads.
const FOURTH_POWERS: Step<(Shares, (Place, usize)), Shares> = |(input, failure), cx| {
    Box::pin(async move {
        let (mut powers, place, mut reads) = (input.clone(), cx.place(), 0..);
        for _ in 0..2 {
            let lender: &mut Lender = &mut |take| {
                let (low, high) = powers.split_at(powers.len() / 2);
                take(&[Product::each(low, low)]);
                reads.next().filter(|&read| (place, read) != *failure).ok_or(Halt::Abstained)?;
                take(&[Product::each(high, high)]);
                Ok(())
            };
            powers = Shares::concat(cx.multiply_lent(lender).await?);
        }
        Ok(powers)
    })
};

#[test]
fn a_member_whose_read_fails_at_any_point_is_not_named_and_the_others_get_the_result() {
    let cast = Cast::new(4, &SEED);
    for input in [2, WORTH_KINGS].map(|len| Prg::new(&SEED).elements(len)) {
        for failure in (0..4).flat_map(|place| (0..4).map(move |read| (place, read))) {
            let shares = cast.share(&input, &mut Prg::new(&SEED));
            let mut stage = Stage::of(&cast, move |place| Script::new((shares[place].clone(), failure), FOURTH_POWERS));
            assert!(stage.finishes_despite(&[failure.0]), "{failure:?}");
            stage.sim.run_for(MOMENT);
            assert_eq!(stage.named(), []);
            let (results, squares) = (&stage.sim.record.results, vector::times(&input, &input));
            assert!(results[failure.0].is_empty());
            // Two coordinators may each have got a result, which members have in either order.
            let name = results[(failure.0 + 1) % 4][0].0;
            let others =
                (0..4).filter_map(|place| Some((place, results[place].iter().find(|it| it.0 == name)?.1.clone())));
            assert_eq!(others.clone().count(), 3);
            assert_eq!(cast.reconstruct(&Vec::from_iter(others)), Some(vector::times(&squares, &squares)));
        }
    }
}
