//! Quotients, what is asked of them, and the digits by which they are ranked.

use ledgerline_query::MAX_DRIVER_ROWS;

use super::*;
use crate::clamp::SPAN;
use crate::digits::{Clamped, Distance};
use crate::gather::SHORT;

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

#[test]
fn a_clamped_quotient_is_exact_in_its_span_and_any_other_stays_on_its_side() {
    let mut coins = Prg::new(&Seed([8; 32]));
    let net = ([18, 5], [[-42 * 1_048_575, 3000 * 131_071], [1, 131_070]]);
    let take = ([1000, 1], [[-131_071, 131_071], [0, 131_071]]);
    let others = [
        ([3600, 1], [[0, 393_213], [1, 65_535]]),
        ([1, 1], [[0, 20_000], [0, 2]]),
        ([1, 977], [[-5, 1 << 36], [1, 1 << 20]]),
    ];
    for (factors @ [a, b], ranges) in [net, take].into_iter().chain(others) {
        for (most, is_short) in [(1, false), (SHORT as u64, true), (MAX_DRIVER_ROWS, false)] {
            let mut circuit = circuit();
            circuit.subject.cells = Some((Grouping::default().into(), if is_short { MAX_DRIVER_ROWS } else { most }));
            circuit.is_short = is_short;
            let [left, right] = [0, 1].map(|side| times(Expr::Total(side, ranges[side]), factors[side]));
            let of = left.with(Op::Divide, right);
            let Clamped { least, number, under, inside, .. } = circuit.clamp(&of).unwrap();
            let Distance::Opened(number) = number else { panic!("cells have no derived columns") };
            let value = circuit.shifted(&number, 0);
            let edges = [1, 1500, least + SPAN];
            let floors = edges.map(|edge| {
                circuit.filter(&Filter::Among(of.clone(), Ranges::between(0, Ranges::position(edge)), true))
            });
            // A long driver's quotient by what can be zero is too wide for anything but a whole division.
            let may_divide = most == MAX_DRIVER_ROWS && ranges[1][0] == 0;
            assert!(!circuit.is_too_wide && (may_divide || !circuit.is_at_hand(&of)), "{factors:?} for {most} rows");
            assert!((factors, is_short) != (net.0, true) || circuit.masks(2) == 5);
            let wires = Vec::from_iter([&value, &inside, &under].into_iter().chain(&floors));
            for _ in 0..500 {
                let rows = [most.into(), 1, draw(&mut coins, [1, most.into()])][coins.below(3) as usize];
                let [above, below] = ranges.map(|range| range.map(|end| end * rows));
                let y = [draw(&mut coins, below), below[0] + i128::from(coins.below((below[1] - below[0]) as u64))]
                    [coins.below(2) as usize];
                let wanted = [
                    0,
                    1,
                    -1,
                    1500,
                    SPAN,
                    SPAN + 1,
                    SPAN - i128::from(coins.below(999)),
                    1 << 62,
                    -1 << 62,
                    draw(&mut coins, above),
                ];
                let x = (wanted[coins.below(10) as usize] * b * y / a + i128::from(coins.below(3)) - 1)
                    .clamp(above[0], above[1]);
                let (quotient, found) = ((a * x).checked_div(b * y), evaluate(&circuit, &wires, &[1, x, y]));
                let distance = quotient.unwrap_or(0) - least;
                let sides = [(0..SPAN).contains(&distance), distance < 0].into_iter();
                let expected = sides.chain(edges.map(|edge| quotient.is_some_and(|it| it < edge))).map(i128::from);
                assert_eq!(found[1..], Vec::from_iter(expected), "{a} * {x} // ({b} * {y})");
                assert!(found[1] == 0 || found[0] == distance, "{a} * {x} // ({b} * {y})");
            }
            assert!(evaluate(&circuit, &wires, &[0, 0, 0]).iter().all(|&it| it == 0));
        }
    }
}
