//! All that can be asked of a number's digits.

use ledgerline_query::Bounds;

use super::*;

/// For each count of digits, the widest bounds that it has room for, and some others.
fn all_bounds() -> impl Iterator<Item = [i128; 2]> {
    (1..=32).flat_map(|digits| {
        let (most, unit) = (i128::from(capacity(digits)) - 1, 1 << (2 * digits - 2));
        [[0, most], [0, unit], [-unit, most - unit], [-unit, unit - 1], [-unit / 2 - 1, 0], [-1, unit / 3]]
    })
}

type Asked = Vec<(Wire, Box<dyn Fn(i128) -> i128>)>;

/// Checks some functions of a number under each of the bounds, and that they are zero on padding.
fn check(ask: impl Fn(&mut Circuit, &Wire, Bounds, &mut Prg) -> Asked) {
    let mut coins = Prg::new(&Seed([6; 32]));
    for [low, high] in all_bounds() {
        let mut circuit = circuit();
        let asked = ask(&mut circuit, &Wire::of(Source::Stored(1)), Bounds::new(low, high), &mut coins);
        let wires = Vec::from_iter(asked.iter().map(|it| &it.0));
        assert!(!circuit.is_too_wide);
        for (dice, x) in (0..).zip([low, high, 0].into_iter().chain((0..20).map(|_| draw(&mut coins, [low, high])))) {
            let expected = Vec::from_iter(asked.iter().map(|it| i128::from(element(it.1(x)).centred())));
            assert_eq!(evaluate(&circuit, &wires, &[1, x, dice]), expected, "{x} from {low} to {high}");
            assert!(evaluate(&circuit, &wires, &[0, 0, dice]).iter().all(|&it| it == 0), "from {low} to {high}");
        }
    }
}

#[test]
fn shifts_are_exact_in_whatever_order_their_borrows_are_made() {
    check(|circuit, of, bounds, coins| {
        let (number, mut asked) = (circuit.binary(of, bounds), Asked::new());
        for _ in 0..12 {
            let places = coins.below(u64::from(number.width) + 4) as i32;
            asked.push((circuit.shifted(&number, places), Box::new(move |x| x >> places)));
            if coins.below(6) == 0 {
                circuit.ripple(&number, coins.below(33) as u32);
            }
        }
        asked.push((circuit.is_negative(of, bounds), Box::new(|x| (x < 0).into())));
        asked
    });
}

#[test]
fn bits_and_one_hot_digits_spell_the_number() {
    check(|circuit, of, bounds, _| {
        let (number, mut asked) = (circuit.binary(of, bounds), Asked::new());
        let lift = number.lift;
        for place in 0..number.digits {
            for (has, value) in circuit.one_hot(&number, place).into_iter().zip(0..) {
                asked.push((has, Box::new(move |x| ((x + lift) >> (2 * place) & 3 == value).into())));
            }
        }
        for (place, bit) in circuit.bits(&number).into_iter().enumerate() {
            asked.push((bit, Box::new(move |x| x >> place & 1)));
        }
        asked
    });
}

#[test]
fn a_number_is_told_from_constants_and_ordered_among_them() {
    check(|circuit, of, bounds, coins| {
        let (number, range) = (circuit.binary(of, bounds), [bounds.low, bounds.high]);
        let mut asked: Asked = vec![(circuit.is_zero(of, bounds), Box::new(|x| (x == 0).into()))];
        for constant in [bounds.low, bounds.high, -1, 0, draw(coins, range), draw(coins, range)] {
            let (start, lift) = (coins.below(number.digits.into()) as u32, number.lift);
            let high = move |x: i128| (x + lift) >> (2 * start);
            let spells = circuit.spells(&number, start, high(constant));
            asked.push((spells, Box::new(move |x| (high(x) == high(constant)).into())));
            asked.push((circuit.at_least(&number, &[constant]).remove(0), Box::new(move |x| (x >= constant).into())));
        }
        asked
    });
}

#[test]
fn a_rough_shift_less_its_borrow_is_the_exact_one() {
    check(|circuit, of, bounds, _| {
        let (number, mut asked) = (circuit.binary(of, bounds), Asked::new());
        let (lift, mut borrow) = (number.lift, circuit.rough(&number, 0).above - &number.lifted());
        for place in 0..number.digits {
            let rough = circuit.rough(&number, place);
            asked.push((rough.above - &borrow, Box::new(move |x| (x + lift) >> (2 * place))));
            borrow = circuit.times(&rough.propagate, &borrow) + &rough.generate;
        }
        asked
    });
}

#[test]
fn one_more_than_a_mask_has_room_for_is_too_wide() {
    for [low, high] in [[0, capacity(32).into()], [-(1 << 62) - 1, 0], [-1, 3 << 61], [-i128::MAX, i128::MAX]] {
        let mut circuit = circuit();
        circuit.is_negative(&Wire::of(Source::Stored(1)), Bounds::new(low, high));
        assert!(circuit.is_too_wide);
    }
}

#[test]
fn a_sign_and_a_zero_test_take_few_gates_and_part_of_a_mask() {
    let (of, [mut sign, mut zero]) = (Wire::of(Source::Stored(1)), [circuit(), circuit()]);
    sign.is_negative(&of, Bounds::new(-(1 << 30), (1 << 30) - 1));
    zero.is_zero(&of, Bounds::new(0, (1 << 17) - 1));
    assert_eq!([sign, zero].map(|it| (it.gates.len(), it.masks(600))), [(19, 300), (6, 200)]);
}
