//! The algebra, held against plain integer arithmetic and against liars.

use ledgerline_sharing::dealing::{self, Dealing, ParcelError};
use ledgerline_sharing::polynomial::{Point, Polynomial, interpolate};
use ledgerline_sharing::sumcheck::{Claimed, blinded_claim, folded_claim};
use ledgerline_sharing::{Digest, Ext, Factor, Field, Fp, Prg, Product, Runs, Seed, decode, inverse_fourth_roots};

fn coins() -> Prg {
    Prg::new(&Seed([7; 32]))
}

#[test]
fn the_field_agrees_with_wide_integers() {
    let p = u128::from(Fp::MODULUS);
    let edges = [0, 1, 2, (1 << 32) - 1, 1 << 32, 1 << 63, Fp::MODULUS - 2, Fp::MODULUS - 1].map(Fp::new);
    let samples = [&edges[..], &coins().elements(100)].concat();
    for (a, b) in samples.iter().flat_map(|&a| samples.iter().map(move |&b| (a, b))) {
        let (x, y) = (u128::from(a.value()), u128::from(b.value()));
        assert_eq!([a + b, a - b, a * b].map(|e| u128::from(e.value())), [(x + y) % p, (x + p - y) % p, x * y % p]);
        let e = Ext { re: a, im: b };
        assert_eq!(e.inverse().map(|inverse| inverse * e), (e != Ext::ZERO).then_some(Ext::ONE));
    }
}

#[test]
fn only_nonzero_fourth_powers_have_inverse_roots() {
    let numbers = [vec![Fp::ONE, -Fp::ONE, Fp::new(2), Fp::new(1 << 48)], coins().elements(5000)].concat();
    let tried: Vec<_> = numbers.iter().flat_map(|&x| [1, 7, 49, 343, 0].map(|it| x.pow(4) * Fp::new(it))).collect();
    let roots = inverse_fourth_roots(&tried);
    assert_eq!(roots.len(), tried.len());
    for (&x, roots) in numbers.iter().zip(roots.chunks(5)) {
        assert_eq!((roots[0].unwrap() * x).pow(4), Fp::ONE);
        assert_eq!(roots[1..], [None; 4]);
    }
}

#[test]
fn a_vector_has_one_encoding() {
    let elements = coins().elements(5);
    assert_eq!(Fp::from_bytes(Fp::as_bytes(&elements)), Some(elements));
    assert_eq!(Fp::from_bytes(&Fp::MODULUS.to_le_bytes()), None);
    assert_eq!(Fp::from_bytes(&[0; 9]), None);
}

#[test]
fn decoding_succeeds_exactly_when_2t_plus_1_shares_are_right() {
    let mut coins = coins();
    for t in [1, 2, 4, 10] {
        for (heard, liars) in (t..=3 * t + 1).flat_map(|heard| (0..=t).map(move |liars| (heard, liars))) {
            for truth in [(0..=t).map(|_| coins.ext()).collect(), Vec::new()].map(Polynomial::new) {
                let share = |seat| truth.at(Point::seat(seat)) + if seat < liars { coins.ext() } else { Ext::ZERO };
                let shares: Vec<_> = (0..heard).zip((0..heard).map(share)).collect();
                let decoded = decode(&shares, t).map(|decoded| (decoded.polynomial, decoded.off));
                assert_eq!(decoded, (heard - liars > 2 * t).then(|| (truth, (0..liars).collect())));
            }
        }
    }
}

#[test]
fn any_t_plus_1_parcels_give_back_the_vector() {
    let (context, mut coins) = (Digest::default(), coins());
    for (n, len) in [(4, 0), (4, 1), (7, 1500), (13, 40), (31, 3)] {
        let values = coins.elements(len);
        let Dealing { commitment, parcels } = Dealing::new(&context, n, 2, &values, &mut coins);
        assert!(commitment.fits(n, len));
        assert_eq!(parcels.iter().filter(|parcel| parcel.len() == 97).count(), n / 3, "t parcels are seeds");
        let shares: Vec<_> =
            (0..n).map(|seat| (seat, commitment.unpack(&context, seat, &parcels[seat]).unwrap())).collect();
        shares.windows(n / 3 + 1).for_each(|some| assert_eq!(interpolate(some, Point::SECRET), values));
    }
}

#[test]
fn a_spoilt_parcel_is_evidence_only_if_the_dealer_committed_to_it() {
    let (context, mut coins) = (Digest::default(), coins());
    let Dealing { mut commitment, parcels } = Dealing::new(&context, 13, 0, &coins.elements(50), &mut coins);
    let mut spoilt = parcels[9].to_vec();
    spoilt[100] ^= 1;
    assert_eq!(commitment.unpack(&context, 9, &spoilt).err(), Some(ParcelError::Foreign));
    assert_eq!(commitment.unpack(&context, 8, &parcels[9]).err(), Some(ParcelError::Foreign));
    assert_eq!(commitment.unpack(&Digest([1; 32]), 9, &parcels[9]).err(), Some(ParcelError::Foreign));
    commitment.hashes[9] = dealing::hash(&spoilt);
    assert_eq!(commitment.unpack(&context, 9, &spoilt).err(), Some(ParcelError::Faulty));
}

#[test]
fn a_check_polynomial_of_higher_degree_does_not_fit() {
    let mut commitment = Dealing::new(&Digest::default(), 13, 0, &[Fp::ONE], &mut coins()).commitment;
    commitment.check.push(Ext::ONE);
    assert!(!commitment.fits(13, 1));
}

/// Runs the proof in the clear, for a dealer that states the truth in every round.
fn proof_passes(product: &Product, outputs: &[Fp], coins: &mut Prg) -> bool {
    let mut claimed = Claimed::default();
    let mut claim = product.fold(coins, &mut claimed).dot(outputs);
    while claimed.terms() > 1 {
        let r = coins.ext();
        claim = folded_claim(claim, &claimed.statement(), r);
        claimed = claimed.folded(r);
    }
    let (blinds, r) = ([coins.ext(), coins.ext()], coins.ext());
    let [u, v] = claimed.blinded(blinds, r);
    u * v == blinded_claim(claim, claimed.blinding_statement(blinds), r)
}

#[test]
fn a_factor_that_is_alike_within_runs_gives_the_same_product_under_a_shorter_proof() {
    let (mut coins, lengths) = (coins(), [3, 0, 1, 70]);
    let [a, b, c, by_run] = [74, 74, 74, 4].map(|len| coins.elements(len));
    let spread: Vec<_> = by_run.iter().zip(lengths).flat_map(|(&value, rows)| vec![value; rows]).collect();
    let product = Product::sum_each([(&a[..], Factor::ByRun(&by_run, &lengths)), (&b, Factor::ByRow(&c))]);
    let expected: Vec<_> = (0..74).map(|row| a[row] * spread[row] + b[row] * c[row]).collect();
    assert_eq!(product.evaluate(), expected);
    assert!(proof_passes(&product, &expected, &mut coins));

    // Errors that cancel within a run must not slip through the sum over it.
    let mut wrong = expected;
    (wrong[0], wrong[1]) = (wrong[0] + Fp::ONE, wrong[1] - Fp::ONE);
    assert!(!proof_passes(&product, &wrong, &mut coins));
    let mut claimed = Claimed::default();
    product.fold(&mut coins, &mut claimed);
    assert_eq!(claimed.left.len(), 4 + 74);
}

#[test]
fn products_of_every_shape_are_right_and_any_wrong_output_fails_the_proof() {
    let mut coins = coins();
    for rows in [0, 1, 5, 2100] {
        let columns: Vec<_> = (0..5).map(|_| coins.elements(rows)).collect();
        let c: Vec<&[Fp]> = columns.iter().map(Vec::as_slice).collect();
        let ragged = [rows / 3, 0, rows - rows / 3];
        let weights = [coins.elements(3), coins.elements(3)];
        for (runs, lengths) in [
            (Runs::Each, &vec![1; rows][..]),
            (Runs::Whole, &[rows]),
            (Runs::Ragged(&ragged), &ragged),
            (Runs::Weighted(&ragged, &weights), &ragged),
        ] {
            let plain = |terms: &[(usize, usize)]| {
                let mut cells = (0..rows).map(|row| terms.iter().map(|&(i, j)| c[i][row] * c[j][row]).sum::<Fp>());
                let sums: Vec<Fp> = lengths.iter().map(|&len| cells.by_ref().take(len).sum()).collect();
                let weighed = |weights: &Vec<Fp>| weights.iter().zip(&sums).map(|(&weight, &sum)| weight * sum).sum();
                if let Runs::Weighted(..) = runs { weights.iter().map(weighed).collect() } else { sums }
            };
            let cases = [
                (Product::new(vec![c[0]], vec![c[1]], runs).plus(vec![c[2]], vec![c[3]]), plain(&[(0, 1), (2, 3)])),
                (
                    Product::new(c[..2].to_vec(), c[3..].to_vec(), runs),
                    [(0, 3), (0, 4), (1, 3), (1, 4)].map(|pair| plain(&[pair])).concat(),
                ),
                (Product::cross(c[..2].to_vec(), runs), [(0, 0), (0, 1), (1, 1)].map(|pair| plain(&[pair])).concat()),
                (
                    Product::cross(c[..2].to_vec(), runs).bordered(vec![c[4]]),
                    [(0, 0), (0, 1), (1, 1), (4, 0), (4, 1)].map(|pair| plain(&[pair])).concat(),
                ),
            ];
            for (product, expected) in cases {
                assert_eq!(product.evaluate(), expected);
                assert!(proof_passes(&product, &expected, &mut coins));
                for k in (0..expected.len()).step_by(1 + expected.len() / 12) {
                    let mut wrong = expected.clone();
                    wrong[k] += Fp::ONE;
                    assert!(!proof_passes(&product, &wrong, &mut coins));
                }
            }
        }
    }
}
