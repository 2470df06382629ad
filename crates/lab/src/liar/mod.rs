//! Named attackers. A liar runs the honest worker, changes the values that it utters, and rewrites what it sends.

mod forge;
mod tap;

use std::sync::{Arc, Mutex};

use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Conduct, Moment, Place};
use ledgerline_sharing::{Fp, Prg, Seed};

pub use self::forge::{babble, redeal, repledge, spoil_parcel};
pub use self::tap::{LyingTap, to_all};

/// A way to misbehave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, serde::Serialize, serde::Deserialize)]
pub enum Attack {
    /// Deals a product with one wrong element, sends a king one, or deals a wrong sum as a king.
    WrongProduct,
    /// Deals the right products, and states something false in their proof.
    WrongProof,
    /// Deals a wrong share or fingerprint in a transfer or a rescue.
    WrongTransfer,
    /// Gives a wrong share in an opening, of a value or of a check.
    WrongOpening,
    /// Deals zeros in place of random numbers. Nobody can tell, and it must do no harm.
    LoadedDice,
    /// Commits to a parcel that is off the polynomial, for one member only.
    BadParcel,
    /// Signs one version of a step for half the members and another for the rest.
    TwoFaced,
    /// Sends some members nothing until a witness demands it.
    Grudging,
    /// Sends some members nothing, and ignores the witnesses.
    Withholder,
    /// Sends some members nothing, and hands the witnesses rubbish for them.
    Garbler,
    /// Says that parcels never came, and then that they are unusable.
    FalseAccuser,
    /// Answers every roll call, and falls silent part of the way through.
    Staller,
    /// Never says anything.
    Mute,
    /// Coordinates out of turn, with the fewest honest members possible, and replays its old plans.
    Tyrant,
    /// Sends damaged and misplaced copies of everything that it says and hears.
    Babbler,
    /// Lies only to a king or as one, and in half of its attempts gives false accounts too.
    Deserter,
    /// Signs notes that are too long, or hold no field elements.
    Scribbler,
}

/// A lie that was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lie {
    /// Where.
    pub at: Moment,
    /// Of what kind.
    pub attack: Attack,
}

/// One lying member. As a [`Conduct`] it changes values; a [`LyingTap`] does the rest.
pub struct Liar {
    attack: Attack,
    /// It takes one chance in this many, so that lies also come late in an attempt.
    one_in: u64,
    seed: Seed,
    told: Mutex<Vec<Lie>>,
}

impl Liar {
    /// A liar that takes one chance to lie in `one_in`.
    pub fn new(attack: Attack, one_in: u64, seed: Seed) -> Arc<Self> {
        Arc::new(Self { attack, one_in, seed, told: Mutex::default() })
    }

    /// The lies that it has told.
    pub fn told(&self) -> Vec<Lie> {
        self.told.lock().expect("no liar panics").clone()
    }

    /// The member of a committee of `n` that the liar at `me` picks on at this moment.
    pub fn victim(&self, at: Moment, me: Place, n: usize) -> Place {
        let mut coins = Prg::new(&self.seed.derive(&("victim", at.attempt, at.step)));
        (me + 1 + coins.below(n as u64 - 1) as usize) % n
    }

    /// The coins for a lie at this moment, if the liar takes the chance. They are the same at every call.
    fn chance(&self, at: Moment) -> Option<Prg> {
        let mut coins = Prg::new(&self.seed.derive(&(at.attempt, at.step)));
        (coins.below(self.one_in) == 0).then_some(coins)
    }

    fn confess(&self, at: Moment) {
        let (mut told, lie) = (self.told.lock().expect("no liar panics"), Lie { at, attack: self.attack });
        if !told.contains(&lie) {
            told.push(lie);
        }
    }
}

impl Conduct for Liar {
    fn uttering(&self, at: Moment, values: &mut [Fp]) {
        let is_for_kings = matches!(at.purpose, Purpose::Pieces | Purpose::Sums | Purpose::PublicSums);
        let applies = match self.attack {
            Attack::WrongProduct => at.purpose == Purpose::Products || is_for_kings,
            Attack::WrongProof => matches!(at.purpose, Purpose::Folding | Purpose::Proof),
            Attack::WrongTransfer => matches!(at.purpose, Purpose::Shares | Purpose::Fingerprints) || is_for_kings,
            Attack::Deserter => is_for_kings || (at.purpose == Purpose::Accounts && at.attempt.0[0].is_multiple_of(2)),
            Attack::WrongOpening => at.purpose.opens(),
            Attack::LoadedDice => matches!(at.purpose, Purpose::Randoms | Purpose::Seeds),
            _ => false,
        };
        let Some(mut coins) = self.chance(at).filter(|_| applies && !values.is_empty()) else { return };
        if self.attack == Attack::LoadedDice {
            values.fill(Fp::new(0));
        } else if at.purpose == Purpose::Accounts {
            values.iter_mut().for_each(|value| *value += coins.elements(1)[0]);
        } else {
            values[coins.below(values.len() as u64) as usize] += Fp::new(1 + coins.below(Fp::MODULUS - 1));
        }
        self.confess(at);
    }
}
