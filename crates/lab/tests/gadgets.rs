//! Each gadget gives the plain answer, at the ends of its range too.

use std::sync::Arc;

use ledgerline_committee::gadget::{self, Masks, Rules};
use ledgerline_committee::{SealKey, SealedTable, rescue};
use ledgerline_lab::sim::{Cast, Step, calmly};
use ledgerline_sharing::{Field, Fp, Prg, Seed, Shares};

const SEED: Seed = Seed([5; 32]);

/// Shares `input` among `n` members, runs a protocol, and reconstructs what it leaves shared.
fn computed(n: usize, input: &[Fp], run: Step<Shares, Shares>) -> Vec<u64> {
    let cast = Cast::new(n, &SEED);
    let outputs = calmly(&cast, cast.share(input, &mut Prg::new(&SEED)), run);
    cast.reconstruct(&Vec::from_iter(outputs.into_iter().enumerate())).unwrap().into_iter().map(Fp::value).collect()
}

fn elements(numbers: &[u64]) -> Vec<Fp> {
    numbers.iter().copied().map(Fp::new).collect()
}

fn flags(opened: Vec<bool>) -> Shares {
    opened.into_iter().map(Fp::from).collect()
}

/// Numbers below 2^bits: the edges, and random ones of every length.
fn samples(bits: u32, count: usize) -> Vec<u64> {
    let mut coins = Prg::new(&SEED);
    let edges = (0..bits).flat_map(|place| [(1 << place) - 1, 1 << place]).chain([(1 << bits) - 1]);
    edges.chain((0..count).map(|_| coins.below(1 << bits))).collect()
}

/// The crew state the fourth powers of a long batch, and open those of a short one.
#[test]
fn random_digits_are_one_hot_and_even_in_long_batches_and_short() {
    let long: Step<Shares, Shares> =
        |_, cx| Box::pin(async { Ok(Shares::concat(gadget::random_digits(cx, 5000).await?.0)) });
    let short: Step<Shares, Shares> = |_, cx| {
        Box::pin(async {
            let mut batches = Vec::new();
            for _ in 0..25 {
                batches.push(gadget::random_digits(cx, 200).await?);
            }
            Ok(Shares::concat((0..3).flat_map(|value| batches.iter().map(move |batch| &batch.0[value]))))
        })
    };
    for (n, run) in [(4, long), (7, long), (4, short), (7, short)] {
        let has = computed(n, &[], run);
        assert!(has.len() == 15_000 && has.iter().all(|&has| has <= 1));
        assert!((0..5000).all(|at| has[at..].iter().step_by(5000).sum::<u64>() <= 1));
        assert!(has.chunks(5000).all(|value| (1130..1370).contains(&value.iter().sum::<u64>())));
        assert!((3630..3870).contains(&has.iter().sum::<u64>()));
    }
}

#[test]
fn zero_tests_tell_zero_from_everything_else() {
    let input = elements(&[0, 1, Fp::MODULUS - 1, 0, 1 << 32, 1 << 63, 0]);
    let tested = computed(7, &input, |values, cx| {
        Box::pin(async move {
            let mut masks = Masks::new(cx, 3).await?;
            let secret = gadget::is_zero(cx, values, &mut masks).await?;
            assert!(masks.is_empty());
            Ok(Shares::concat([secret, flags(gadget::open_is_zero(cx, values).await?)]))
        })
    });
    assert_eq!(tested, [1, 0, 0, 1, 0, 0, 1].repeat(2));
}

/// Values near 2^62 make a quarter of the masked sums wrap around p.
#[test]
fn splitting_is_exact_whether_or_not_the_masked_sum_wraps() {
    const WIDTHS: [u32; 4] = [1, 7, 31, 32];
    let numbers = samples(62, 100);
    let split = computed(4, &elements(&numbers), |values, cx| {
        Box::pin(async move {
            let (mut masks, mut parts) = (Masks::new(cx, WIDTHS.len() * values.len()).await?, Vec::new());
            for width in WIDTHS {
                parts.extend(gadget::split(cx, values, width, &mut masks).await?);
            }
            Ok(Shares::concat(parts))
        })
    });
    let plain =
        |width: u32| numbers.iter().map(move |x| x % (1u64 << width)).chain(numbers.iter().map(move |x| x >> width));
    assert_eq!(split, Vec::from_iter(WIDTHS.into_iter().flat_map(plain)));
}

#[test]
fn comparison_is_exact_for_neighbours_ties_and_the_widest_values() {
    const TOP: u64 = (1 << 61) - 1;
    let pairs =
        samples(61, 10).into_iter().flat_map(|x| [(x, x), (x, TOP.min(x + 1)), (TOP.min(x + 1), x), (0, x), (TOP, x)]);
    let (left, right): (Vec<_>, Vec<_>) = pairs.unzip();
    let less = computed(4, &elements(&[&left[..], &right].concat()), |values, cx| {
        Box::pin(async move {
            let (sides, mut masks) = (values.pieces(2), Masks::new(cx, values.len()).await?);
            gadget::less_than(cx, &sides[0], &sides[1], 61, &mut masks).await
        })
    });
    assert_eq!(less, Vec::from_iter(left.iter().zip(&right).map(|(a, b)| u64::from(a < b))));
}

#[test]
fn every_small_value_has_its_sign() {
    let values: Vec<_> = (-8..8).map(Fp::signed).collect();
    let signs = computed(13, &values, |values, cx| {
        Box::pin(async move {
            let mut masks = Masks::new(cx, 0).await?;
            gadget::is_negative(cx, values, 3, &mut masks).await
        })
    });
    assert_eq!(signs, [[1; 8], [0; 8]].concat());
}

#[test]
fn carrying_gives_the_digits_of_a_sum_far_past_two_to_the_64() {
    let sums = [(1 << 61) - 1, (1 << 61) - 1, 12345, (1 << 61) - 1];
    let limbs = computed(7, &elements(&sums), |sums, cx| {
        Box::pin(async move {
            let mut masks = Masks::new(cx, 5).await?;
            let carried = gadget::carry(cx, sums.pieces(4), 20, &mut masks).await?;
            let cut = gadget::limbs(cx, &sums[..1], 25, 3, &mut masks).await?;
            Ok(Shares::concat(carried.iter().chain(&cut)))
        })
    });
    let total: u128 = sums.iter().rev().fold(0, |total, &sum| (total << 20) + u128::from(sum));
    let digit = |place: u32| (total >> (20 * place)) as u64;
    assert_eq!(limbs[..4], [digit(0) % (1 << 20), digit(1) % (1 << 20), digit(2) % (1 << 20), digit(3)]);
    assert_eq!(limbs[4..], [(1 << 25) - 1, (1 << 25) - 1, (1 << 11) - 1]);
}

#[test]
fn the_driver_test_turns_at_exactly_k_however_many_trips_each_has() {
    for k in [1, 2, 10] {
        let points = Prg::new(&SEED).elements(24);
        let sum = |e, drivers| (0..drivers).map(|d: u64| Fp::new(1 + d.pow(4)) * points[d as usize].pow(e)).sum();
        let sums: Vec<Fp> =
            (0..gadget::power_sums_needed(k) as u64).flat_map(|e| (0..24).map(move |d| sum(e, d))).collect();
        let enough = computed(4, &sums, |sums, cx| {
            Box::pin(async move { Ok(flags(gadget::enough_drivers(cx, &sums.pieces(sums.len() / 24)).await?)) })
        });
        assert_eq!(enough, Vec::from_iter((0..24).map(|drivers| u64::from(drivers >= k))));
    }
}

#[test]
fn each_invalid_upload_is_refused_and_its_neighbours_are_not() {
    const MINUS_ONE: u64 = Fp::MODULUS - 1;
    // A row is `present`, a one-hot of three, and two flags that exclude each other.
    let good = [1, 0, 1, 0, 1, 0];
    let cases = [
        (good, true),
        ([0; 6], true),
        ([1, 0, 1, 0, 2, 0], false),
        ([1, 1, 1, 0, 0, 0], false),
        ([1, 0, 0, 0, 0, 0], false),
        ([1, 1, 1, MINUS_ONE, 0, 0], false),
        ([1, 0, 0, 1, 0, 1], true),
        ([0, 0, 0, 0, 1, 0], false),
        ([2, 2, 0, 0, 0, 0], false),
        ([1, 0, 1, 0, 1, 1], false),
    ];
    let uploads: Vec<_> = cases.iter().flat_map(|(row, _)| [good, *row].concat()).collect();
    let valid = computed(7, &elements(&uploads), |uploads, cx| {
        Box::pin(async move {
            let one_hot = vec![(1, Fp::ONE), (2, Fp::ONE), (3, Fp::ONE), (0, -Fp::ONE)];
            let products = vec![[vec![(4, Fp::ONE)], vec![(5, Fp::ONE)], Vec::new()]];
            let rules = Rules { width: 6, present: 0, zeros: vec![one_hot], products };
            let uploads: Vec<_> = uploads.chunks(12).map(|rows| vec![(&rules, rows)]).collect();
            Ok(flags(gadget::validate(cx, &uploads).await?))
        })
    });
    assert_eq!(valid, cases.map(|case| u64::from(case.1)));
}

#[test]
fn each_row_must_have_its_own_product_right() {
    let (right, over, under) = ([1, 1, 1, 1], [1, 1, 1, 0], [1, 1, 0, 1]);
    let uploads = [[right, [1, 0, 1, 0]], [right, over], [under, right], [over, under]];
    let valid = computed(4, &elements(&uploads.concat().concat()), |uploads, cx| {
        Box::pin(async move {
            let products = vec![[1, 2, 3].map(|at| vec![(at, Fp::ONE)])];
            let rules = Rules { width: 4, products, ..Rules::default() };
            let uploads: Vec<_> = uploads.chunks(8).map(|rows| vec![(&rules, rows)]).collect();
            Ok(flags(gadget::validate(cx, &uploads).await?))
        })
    });
    assert_eq!(valid, [1, 0, 0, 0]);
}

#[test]
fn rows_that_a_committee_seals_can_be_rescued_from_it() {
    let (old, rows) = (Cast::new(7, &SEED), elements(&[1, 2, 3, 4, 5, 6]));
    let tables = calmly(&old, old.share(&rows, &mut Prg::new(&SEED)), |rows, cx| {
        Box::pin(async move {
            let key = SealKey::generate(cx, 2).await?;
            let seals = cx.product(key.sealing(rows.chunks(2).collect())).await?;
            let column = |c: usize| rows.iter().skip(c).step_by(2).copied().collect();
            Ok(Arc::new(SealedTable { key, columns: vec![column(0), column(1), seals] }.flatten()))
        })
    });
    let new = Cast::with_senders(4, 7, &SEED);
    let held = [vec![Arc::default(); 4], tables].concat();
    let rescued = calmly(&new, held, |held, cx| {
        Box::pin(async move {
            let tables = rescue(cx, &[(2, 3); 2], Some(&held.repeat(2))).await?;
            Ok(Shares::concat([&tables[0].columns[0], &tables[1].columns[1]]))
        })
    });
    assert_eq!(new.reconstruct(&Vec::from_iter(rescued.into_iter().enumerate())), Some(elements(&[1, 3, 5, 2, 4, 6])));
}
