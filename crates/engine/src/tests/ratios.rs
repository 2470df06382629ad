//! Quotients, what is asked of them, and the digits by which they are ranked.

use ledgerline_query::MAX_DRIVER_ROWS;

use super::*;

fn times(of: Expr, factor: i128) -> Expr {
    Expr::integer(factor).with(Op::Multiply, of)
}

/// A dividend beside a multiple of its divisor, where an estimate goes wrong, and often the largest that there is.
fn beside_a_multiple(coins: &mut Prg, [a, b]: [i128; 2], [above, below]: [[i128; 2]; 2]) -> [i128; 2] {
    let divisor = if coins.below(3) == 0 { draw(coins, [below[0], below[1].min(300)]) } else { draw(coins, below) };
    let any = [draw(coins, above), above[1] - draw(coins, [0, above[1]]), above[0]][coins.below(3) as usize];
    let near = (a * any).checked_div(b * divisor).map_or(any, |quotient| quotient * b * divisor / a);
    [(near + i128::from(coins.below(3)) - 1).clamp(above[0], above[1]), divisor]
}

#[test]
fn a_quotient_of_any_width_with_constant_factors_is_exact() {
    let mut coins = Prg::new(&Seed([5; 32]));
    for bits in 0..=60 {
        for (factors @ [a, b], below) in [([1, 1], 1 << 40), ([1000, 1], 1 << 17), ([18, 5], 1 << 35), ([3, 7001], 77)]
        {
            let most = (((1 << bits) + i128::from(coins.below(1 << bits))) / a).max(1);
            let ranges = [[-most, most], [0, below]];
            let [left, right] = [0, 1].map(|side| times(Expr::Total(side, ranges[side]), factors[side]));
            let mut circuit = circuit();
            let number = circuit.number(&left.with(Op::Divide, right));
            assert!(!circuit.is_too_wide, "{a} * {most} // ({b} * {below})");
            for _ in 0..12 {
                let [x, y] = beside_a_multiple(&mut coins, factors, ranges);
                let expected = (a * x).checked_div(b * y).unwrap_or(0);
                assert_eq!(evaluate(&circuit, &[&number.value], &[1, x, y]), [expected], "{a} * {x} // ({b} * {y})");
            }
        }
    }
}

/// Where a trip's divisor can be zero, as a fare can, a driver's quotient is not bounded by a trip's.
#[test]
fn a_drivers_quotient_is_exact_for_the_most_rows_whether_or_not_each_adds_to_the_divisor() {
    let mut coins = Prg::new(&Seed([6; 32]));
    let net = ([18, 5], [[-42 * 1_048_575, 3000 * 131_071], [1, 131_070]]);
    for (factors @ [a, b], ranges) in [net, ([1000, 1], [[-131_071, 131_071], [0, 131_071]])] {
        let mut circuit = circuit();
        circuit.subject.cells = Some((Grouping::default().into(), MAX_DRIVER_ROWS));
        let [left, right] = [0, 1].map(|side| times(Expr::Total(side, ranges[side]), factors[side]));
        let number = circuit.number(&left.with(Op::Divide, right));
        let packs = circuit.packs.len();
        let has_rows = circuit.filter(&Expr::Total(2, [1, 1]).positive());
        assert_eq!(circuit.packs.len() == packs, ranges[1][0] > 0);
        for _ in 0..600 {
            let rows = [MAX_DRIVER_ROWS.into(), draw(&mut coins, [1, MAX_DRIVER_ROWS.into()])][coins.below(2) as usize];
            let [above, [least, most]] = ranges.map(|range| range.map(|end| end * rows));
            let y = least + draw(&mut coins, [0, most - least]);
            let any = [above[0], above[1], draw(&mut coins, above)][coins.below(3) as usize];
            let near = (a * any).checked_div(b * y).map_or(any, |quotient| quotient * b * y / a);
            let x = (near + i128::from(coins.below(3)) - 1).clamp(above[0], above[1]);
            let expected = [(a * x).checked_div(b * y).unwrap_or(0), 1];
            assert_eq!(evaluate(&circuit, &[&number.value, &has_rows], &[1, x, y, rows]), expected, "{x}, {y}");
        }
        assert_eq!(evaluate(&circuit, &[&number.value, &number.known, &has_rows], &[1, 0, 0, 0]), [0; 3]);
    }
}

#[test]
fn a_series_is_within_its_tolerance_at_both_ends_of_every_entry() {
    let mut circuit = circuit();
    let normal = circuit.normal(&Wire::of(Source::Stored(1)), 1 << 50);
    let asked = [(56, 21), (48, 17), (30, 14), (12, 7)];
    let series = asked.map(|(scale, tolerance)| {
        circuit.series(&normal, crate::normal::reciprocal(2f64.powi(scale)), 2f64.powi(tolerance))
    });
    assert!(!circuit.is_too_wide);
    for x in (64..256).flat_map(|entry| [entry << 40, ((entry + 1) << 40) - 1]) {
        for (found, (scale, tolerance)) in evaluate(&circuit, &series.each_ref(), &[1, x]).into_iter().zip(asked) {
            assert!((found * x - (1i128 << (scale + 46))).abs() <= x << tolerance, "{x} at 2^{scale}");
        }
    }
}

#[test]
fn a_ladder_spells_every_number_in_one_bucket_and_none_on_padding() {
    let mut coins = Prg::new(&Seed([7; 32]));
    let ends = [1, 2, 3, 9, 10, 39, 1023, 2559, 4095, 4096, 8191, 10_239, 16_384, 40_959, 40_960, 1 << 31, 1 << 60];
    for range in ends.into_iter().flat_map(|end| [[0, end], [-end, end], [-3, end], [-end, 0]]) {
        let mut circuit = circuit();
        let ladder = circuit.ladder(&Expr::Total(0, range)).map(Wire::clone);
        let lead = Vec::from_iter(&ladder.lead);
        let only = |hot: Vec<i128>| {
            assert!(hot.iter().sum::<i128>() == 1 && hot.iter().all(|it| (0..2).contains(it)), "{range:?}: {hot:?}");
            hot.iter().position(|&it| it == 1).unwrap()
        };
        for x in Vec::from_iter((0..30).map(|_| draw(&mut coins, range)).chain(range)) {
            let bucket = only(evaluate(&circuit, &lead, &[1, x]));
            let tiers = Vec::from_iter(ladder.tiers.iter().flat_map(|it| vec![it; it.0.buckets as usize]));
            let floor: i128 = tiers[..bucket].iter().map(|it| i128::from(it.0.bucket_width())).sum();
            let digit =
                |sum, hot: &Vec<Wire>| sum * hot.len() + only(evaluate(&circuit, &Vec::from_iter(hot), &[1, x]));
            assert_eq!(ladder.least + floor + tiers[bucket].1.iter().fold(0usize, digit) as i128, x, "{range:?}");
        }
        assert!(evaluate(&circuit, &lead, &[0, 0]).iter().all(|&it| it == 0));
    }
}

#[test]
fn a_quotient_is_compared_without_dividing_and_is_on_neither_side_where_it_is_null() {
    for (below, divisors) in [(times(Expr::Total(1, [0, 4]), 4), 0..=4), (Expr::integer(8), 2..=2)] {
        let quotient = times(Expr::Total(0, [-9, 14]), 6).with(Op::Divide, below);
        for edge in -15..23 {
            let mut circuit = circuit();
            let sets = [Ranges::integers(-99, edge - 1), Ranges::integers(edge, 99)];
            let sides = sets.map(|set| circuit.filter(&Filter::Among(quotient.clone(), set, true)));
            assert!(!circuit.is_at_hand(&quotient));
            for (x, y) in (-9..=14).flat_map(|x| divisors.clone().map(move |y| (x, y))) {
                let expected = (6i128 * x).checked_div(4 * y).map_or([false; 2], |it| [it < edge, it >= edge]);
                assert_eq!(
                    evaluate(&circuit, &sides.each_ref(), &[1, x, y]),
                    expected.map(i128::from),
                    "{x}, {y}, {edge}"
                );
            }
            assert_eq!(evaluate(&circuit, &sides.each_ref(), &[0, 0, 0]), [0, 0]);
        }
    }
}
