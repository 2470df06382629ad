//! Rule 5, and the seal's random row. What a transfer or a rescue opens depends on the lies alone.

use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Offence, Place, rescue, transfer};
use ledgerline_lab::sim::{Cast, Script, TIMEOUT};
use ledgerline_sharing::polynomial::{Point, lagrange};
use ledgerline_sharing::vector::Fingerprint;
use ledgerline_sharing::{Field, Fp, Prg};

use crate::stage::{SECRET, SEED, Stage, usual_roll};

/// Any t+1 fingerprints would give the secret's, which for one element is a known multiple of it.
#[test]
fn a_transfer_opens_the_senders_errors_and_nothing_else() {
    let cast = Cast::with_senders(4, 4, &SEED);
    let liar = *usual_roll(&cast).last().unwrap();
    let mut stage = Stage::new(&cast, &[SECRET], |held, cx| Box::pin(transfer(cx, 1, Some(held))));
    stage.nudge(liar, &[Purpose::Fingerprints], 0);
    stage.begin();
    assert_eq!(stage.wire.opened(Purpose::Differences), [[0, 0, 1, 0].map(Fp::new)]);
    assert!(stage.wire.opened(Purpose::Values).is_empty());
    assert_eq!(stage.named(), [(liar, Offence::WrongTransfer)]);
}

const LIAR: Place = 4;
/// Where the key and the only cell are in a flat table of one column and one row.
const KEY: usize = 0;
const CELL: usize = 3;

/// A rescue of one cell, under the secret as its key, from the liar and one honest sender. It can succeed only if the
/// liar's error goes unseen.
fn rescue_with_error(cell: Fp, error_at: usize) -> Stage {
    let (cast, random_row) = (Cast::with_senders(4, 4, &SEED), Fp::new(0x7a4d_0a11));
    let table = [SECRET, random_row, SECRET * random_row, cell, SECRET * cell];
    let shares = cast.share(&table, &mut Prg::new(&SEED));
    let mut stage = Stage::of(&cast, move |place| Script {
        rescuing: true,
        ..Script::new(shares[place].clone(), |held, cx| {
            Box::pin(async move { Ok(rescue(cx, &[(1, 1)], Some(held)).await?[0].flatten()) })
        })
    });
    [6, 7].into_iter().for_each(|gone| stage.sim.keep_away(gone));
    stage.nudge(LIAR, &[Purpose::Shares], error_at);
    stage
}

/// An error in a cell makes the gap a known multiple of the key. With the key, the liar could forge any row.
#[test]
fn a_rescue_never_opens_a_bare_gap() {
    let mut stage = rescue_with_error(Fp::new(7), CELL);
    let challenges = stage.challenges(&[0]);
    stage.begin();
    let opened = stage.wire.opened(Purpose::Values).concat();
    assert!(!opened.is_empty());
    let error = lagrange(&[Point::seat(0), Point::seat(1)], Point::SECRET)[0];
    for mut challenge in challenges.streams() {
        let gap = Fingerprint::new(1, &mut Prg::new(&challenge.seed())).of(&[error]) * SECRET;
        assert!(!opened.contains(&gap.re) && !opened.contains(&gap.im), "the liar solved for the key");
    }
}

/// An error in the key meets each row in one column, so among the rows alone it would pass just if that column is zero.
#[test]
fn an_error_in_the_key_tests_no_guess_about_a_column() {
    let passes = [Fp::ZERO, Fp::ONE].map(|cell| {
        let mut stage = rescue_with_error(cell, KEY);
        stage.sim.run_for(TIMEOUT * 10);
        let opened = stage.wire.opened(Purpose::Values).concat();
        assert!(!opened.is_empty());
        opened.contains(&Fp::ZERO)
    });
    assert_eq!(passes, [false, false], "the outcome tells the liar whether the column is zero");
}
