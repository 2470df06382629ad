//! What equations cannot see: a mask or a coin that takes every value, but not evenly.

use ledgerline_committee::gadget::{self, Masks};
use ledgerline_committee::note::Purpose;
use ledgerline_lab::sim::Step;
use ledgerline_sharing::{Fp, Shares};

use crate::scene::Scene;
use crate::view::Wiretap;

const COUNT: usize = 600;

/// Pearson's test on every four neighbouring bits. With 15 degrees of freedom, 70 is passed once in 2·10^8 times.
fn looks_uniform(elements: &[Fp]) -> bool {
    assert!(elements.len() >= COUNT);
    (0..=60).all(|shift| {
        let (mut counts, expected) = ([0.0; 16], elements.len() as f64 / 16.0);
        elements.iter().for_each(|element| counts[(element.value() >> shift) as usize % 16] += 1.0);
        counts.iter().map(|count: &f64| (count - expected).powi(2) / expected).sum::<f64>() < 70.0
    })
}

/// Runs a protocol on many copies of one value.
fn run_on(value: u64, run: Step<Shares, ()>) -> Wiretap {
    Scene::new(4, run).once(&[Fp::new(value); COUNT])
}

#[test]
fn all_that_a_comparison_opens_is_uniform_and_so_are_the_coins_behind_it() {
    for value in [0, (1 << 20) - 1] {
        let run = run_on(value, |values, cx| {
            Box::pin(async move {
                let mut masks = Masks::new(cx, 4 * COUNT).await?;
                gadget::is_zero(cx, values, &mut masks).await?;
                // Two share a mask. The crew state the longer batch.
                gadget::is_negative(cx, &values.repeat(2), 20, &mut masks).await?;
                let sums = masks.hide(cx, &values.repeat(2)).await?.sums;
                assert!(looks_uniform(&Vec::from_iter(sums.into_iter().map(Fp::new))) && masks.is_empty());
                Ok(())
            })
        });
        // The digits' fourth powers, the test of the masks' range, and the values under three mask batches of masks.
        let (stated, opened) = (run.stated(Purpose::PublicSums), run.opened(Purpose::Values));
        assert!(stated[0].len() >= 32 * 4 * COUNT && stated.len() + opened.len() == 5);
        assert!(stated.iter().chain(&opened).all(|step| looks_uniform(step)));
        let [.., first, second] = &opened[..] else { panic!("short batches are opened by all") };
        assert!(looks_uniform(&(Shares::from(&first[..]) - second)), "no mask serves twice");
        for dealt in run.dealings(Purpose::Randoms) {
            assert!(looks_uniform(&dealt.values()) && dealt.shares.values().all(|shares| looks_uniform(shares)));
        }
    }
}

#[test]
fn pads_and_blinds_are_uniform() {
    let run = run_on(0, |values, cx| {
        Box::pin(async move {
            for _ in 0..3 {
                let square = cx.times(&values[..1], &values[..1]).await?;
                cx.open(&square).await?;
            }
            Ok(())
        })
    });
    assert!(looks_uniform(&Vec::from_iter(
        run.dealings(Purpose::Products).flat_map(|dealt| dealt.values().split_off(1))
    )));
}

/// Splits values under masks whose digits have been tampered with. Returns whether the masked values look uniform.
fn masked_evenly(run: Step<Shares, ()>) -> bool {
    looks_uniform(run_on(0, run).opened(Purpose::Values).last().unwrap())
}

#[test]
fn a_mask_that_is_one_bit_short_is_a_leak() {
    assert!(!masked_evenly(|values, cx| {
        Box::pin(async move {
            let mut digits = gadget::random_digits(cx, 32 * COUNT).await?.pieces(32);
            let [one, _, three] = std::mem::take(&mut digits[31].0);
            digits[31].0 = [one + &three, Shares::zeros(COUNT), Shares::zeros(COUNT)];
            let mut masks = Masks::from_digits(cx, digits).await?;
            gadget::split(cx, values, 1, &mut masks).await.map(drop)
        })
    }));
}

#[test]
fn a_mask_with_one_loaded_digit_is_a_leak() {
    assert!(!masked_evenly(|values, cx| {
        Box::pin(async move {
            let mut digits = gadget::random_digits(cx, 32 * COUNT).await?.pieces(32);
            let is_high = digits[20].0[1].clone() + &digits[20].0[2];
            digits[2].0[2] = cx.times(&digits[2].0[2], &is_high).await?;
            let mut masks = Masks::from_digits(cx, digits).await?;
            gadget::split(cx, values, 1, &mut masks).await.map(drop)
        })
    }));
}
