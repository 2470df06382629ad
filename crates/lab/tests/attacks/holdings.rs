//! Liars can steer a conductor to a sharing that only t+1 honest members hold, and then lie where nobody can be blamed.

use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Context, Halt, Input, Place, Program, one_of_each, transfer};
use ledgerline_lab::sim::Cast;
use ledgerline_sharing::{Digest, Prg, Shares};

use crate::stage::{SECRET, SEED, Stage, usual_roll};

/// Opens or transfers any one of several sharings of the secret.
struct Rivals(Vec<(Input, Shares)>);

impl Program for Rivals {
    type Output = Shares;

    fn holdings(&self) -> Vec<Input> {
        self.0.iter().map(|held| held.0).collect()
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        one_of_each(1, offers, quorum)
    }

    async fn run(&self, cx: &mut Context) -> Result<Shares, Halt> {
        let held = self.0.iter().find(|held| cx.inputs() == [held.0]).map(|held| &held.1[..]);
        match cx.task().senders {
            Some(_) => transfer(cx, 1, held).await,
            None => Ok(cx.open(held.ok_or(Halt::Abstained)?).await?.into()),
        }
    }
}

/// All the honest hold one sharing. The liar offers only another, which the last in the roll lacks.
fn moves_on_from_a_thin_sharing(cast: &Cast) {
    let [.., liar, _, last] = usual_roll(cast)[..] else { unreachable!() };
    let mut coins = Prg::new(&SEED);
    let sharings = [(1, liar), (2, last)].map(|(name, lacking): (u8, Place)| {
        (Input { slot: 0, name: Digest([name; 32]) }, lacking, cast.share(&[SECRET], &mut coins))
    });
    let mut stage = Stage::of(cast, move |place| {
        let held = sharings.iter().filter(|(_, lacking, shares)| place != *lacking && !shares[place].is_empty());
        Rivals(held.map(|(input, _, shares)| (*input, shares[place].clone())).collect())
    });
    stage.nudge(liar, &[Purpose::Values, Purpose::Shares, Purpose::Fingerprints], 0);
    let first = stage.begin();
    assert_eq!(first.inputs[0].name, Digest([2; 32]), "the bait was not taken");
    assert!(stage.retry(&first).inputs != first.inputs, "the conductor chose the thin sharing again");
    assert!(stage.finishes_despite(&[liar]));
}

#[test]
fn an_opening_moves_on_from_a_sharing_that_too_few_honest_members_hold() {
    moves_on_from_a_thin_sharing(&Cast::new(4, &SEED));
}

#[test]
fn a_transfer_moves_on_from_a_sharing_that_too_few_honest_senders_hold() {
    moves_on_from_a_thin_sharing(&Cast::with_senders(4, 4, &SEED));
}
