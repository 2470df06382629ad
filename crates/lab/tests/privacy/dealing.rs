//! A driver's upload, as t members and a gateway see it.

use std::collections::BTreeSet;

use ledgerline_committee::note::Purpose;
use ledgerline_committee::{SigningKey, Upload};
use ledgerline_lab::sim::Cast;
use ledgerline_sharing::dealing::Dealing;
use ledgerline_sharing::polynomial::{Point, Polynomial};
use ledgerline_sharing::{Digest, Fp, Prg, Seed};

use crate::elements;
use crate::likeness::{Leak, Lens, compare};
use crate::view::{Dealt, View};

const SEED: Seed = Seed([2; 32]);

fn upload(n: usize, corrupt: &[usize], lens: Lens, flaw: fn(&mut Dealt)) -> Result<(), Leak> {
    let (cast, key, inputs) = (Cast::new(n, &SEED), SigningKey::new(&SEED), [elements(&[0, 0]), elements(&[1, 77])]);
    let (network, committee) = (&cast.task.network, &cast.task.committee);
    compare(lens, |input, salt| {
        let mut coins = Prg::new(&SEED.derive(&salt));
        let (upload, parcels) = Upload::deal(network, committee, &key, Digest::default(), &inputs[input], &mut coins);
        let unpack = |seat: usize| upload.unpack(network, committee, 2, seat, &cast.keys[seat].epoch, &parcels[seat]);
        let seats = BTreeSet::from_iter((0..=committee.t()).chain(corrupt.iter().copied()));
        let shares = seats.into_iter().map(|seat| (seat, unpack(seat).unwrap())).collect();
        let mut dealt = Dealt { commitment: upload.commitment, shares };
        flaw(&mut dealt);
        let mut view = View::default();
        view.extend(Purpose::Shares, dealt.seen_by(&corrupt.iter().copied().collect(), &(0..0)));
        view
    })
}

#[test]
fn t_members_learn_nothing_of_an_upload() {
    for seat in 0..4 {
        assert_eq!(upload(4, &[seat], Lens { degree: 2, on: &[Purpose::Shares] }, |_| {}), Ok(()));
    }
    for (n, corrupt) in [(7, &[0, 1][..]), (7, &[2, 6]), (13, &[0, 5, 6, 12])] {
        assert_eq!(upload(n, corrupt, Lens::LINEAR, |_| {}), Ok(()));
    }
}

#[test]
fn one_member_more_than_t_is_a_leak() {
    assert_eq!(upload(7, &[2, 3, 6], Lens::LINEAR, |_| {}), Err(Leak::Equation(1)));
}

#[test]
fn a_check_polynomial_without_its_pad_is_a_leak() {
    let strip_pad = |dealt: &mut Dealt| {
        let weights = dealt.commitment.fingerprint();
        let bare: Vec<_> = dealt.shares.iter().map(|(&seat, shares)| (Point::seat(seat), weights.of(shares))).collect();
        dealt.commitment.check = Polynomial::through(&bare).coefficients().to_vec();
    };
    assert_eq!(upload(4, &[3], Lens::LINEAR, strip_pad), Err(Leak::Equation(1)));
}

/// The hashes are left out of every view. Without a salt of its own, a parcel's hash would confirm a guess at the secret.
#[test]
fn every_parcel_has_a_salt_of_its_own() {
    let mut coins = Prg::new(&SEED);
    let dealings = (0..10).map(|_| Dealing::new(&Digest::default(), 7, 0, &[Fp::new(1)], &mut coins));
    let salts: BTreeSet<_> = dealings.flat_map(|dealing| dealing.parcels).map(|parcel| parcel.slice(32..64)).collect();
    assert_eq!(salts.len(), 70);
}
