//! Finding who lied to a king, or as one, when every proof holds and the sums are wrong all the same.
//!
//! All that is shown here is known to the liars already, or could have been: tributes go to kings, who may be anybody, and
//! a seed is shown only for a pair that has a liar in it. Members all find the same culprit, and say so.

use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::vector::ExtVec;
use ledgerline_sharing::{Ext, Field, Fp, Shares};

use super::Judgement;
use super::kings::{SEED, veil};
use crate::exchange::Round;
use crate::note::Purpose;
use crate::workings::Batch;
use crate::{Context, Halt, Place};

/// Why an inquest stops early.
enum Stop {
    /// The rank of a liar.
    Guilty(usize),
    Halted(Halt),
}

impl From<Halt> for Stop {
    fn from(halt: Halt) -> Self {
        Self::Halted(halt)
    }
}

impl Context {
    /// Names one liar. `folds` are this member's shares of what each of the crew has proved.
    pub(super) async fn inquire(&mut self, batches: &[Batch], folds: &[Ext]) -> Halt {
        let rank = match self.find_liar(batches, folds).await {
            Stop::Guilty(rank) => rank,
            Stop::Halted(halt) => return halt,
        };
        self.reveal(Purpose::Finding, vec![Fp::new(rank as u64)]).await.err().unwrap_or(Halt::Spoilt)
    }

    async fn find_liar(&mut self, batches: &[Batch], folds: &[Ext]) -> Stop {
        let steps = async {
            let tributes = self.disclose_tributes(batches).await?;
            let (pair, veils) = self.compare_veils(batches, folds, &tributes).await?;
            self.lift_veil(batches, pair, veils).await
        };
        steps.await.map_or_else(|stop| stop, Stop::Guilty)
    }

    /// Holds each of the crew to the tributes that it committed to, and each king to their sum. Returns their folds.
    async fn disclose_tributes(&mut self, batches: &[Batch]) -> Result<Vec<Ext>, Stop> {
        let crew = self.crew();
        let mut folds = vec![Ext::ZERO; crew.len()];
        for batch in batches {
            let (realm, mine) = (batch.sums[0].len(), batch.own_tribute.clone());
            let mine = mine.map(|tribute| self.uttered(Purpose::Disclosure, tribute));
            let tributes = self.state(Purpose::Disclosure, realm * crew.len(), mine).await?;
            let sent = |&from, tribute: &[Fp]| {
                crew.iter().zip(tribute.chunks(realm)).all(|(&king, piece)| batch.tributes.has(from, king, piece))
            };
            convict(crew.iter().zip(&tributes).map(|(from, tribute)| !sent(from, tribute)))?;
            convict(Shares::sum(&tributes).chunks(realm).zip(&batch.sums).map(|(right, stated)| *right != **stated))?;
            folds.iter_mut().zip(&tributes).for_each(|(fold, tribute)| *fold += batch.fold(tribute));
        }
        Ok(folds)
    }

    /// The crew deal the folds of their veils, which must account for their tributes. Returns the ranks of a pair that
    /// differ on theirs, and this member's share of what the first of them dealt.
    async fn compare_veils(
        &mut self,
        batches: &[Batch],
        folds: &[Ext],
        tributes: &[Ext],
    ) -> Result<([usize; 2], Ext), Stop> {
        let (crew, weights) = (self.crew(), self.crew_weights());
        let own_veils = self.rank().zip(self.supplies.veils.as_ref()).map(|(rank, veils)| {
            let sign = |other: usize| Fp::signed(other.cmp(&rank) as i64);
            Ext::to_pairs(veils.seeds.iter().enumerate().map(|(other, seed)| folded_veil(seed, batches) * sign(other)))
        });
        let mine = own_veils.map(|veils| self.uttered(Purpose::Fingerprints, veils));
        let veils = self.deal(Round::new(Purpose::Fingerprints, &crew, 2 * crew.len()), mine).await?;
        let veils = Vec::from_iter(veils.iter().map(|dealt| Ext::from_pairs(dealt)));

        let ranks = 0..crew.len();
        let unexplained = |d: usize| tributes[d] - folds[d] * weights[d] - veils[d].iter().copied().sum();
        // A member has no veil with itself, so that "pair" must add up to zero too.
        let pairs = Vec::from_iter(ranks.clone().flat_map(|d| (d..crew.len()).map(move |j| [d, j])));
        let discrepancies = ranks.map(unexplained).chain(pairs.iter().map(|&[d, j]| veils[d][j] + veils[j][d]));
        let opened = Ext::from_pairs(&self.reveal(Purpose::Discrepancies, Ext::to_pairs(discrepancies)).await?);
        let (alone, in_pairs) = opened.split_at(crew.len());
        convict(alone.iter().map(|&rest| rest != Ext::ZERO))?;
        // Were these all zero too, the sums would have been right.
        match pairs.into_iter().zip(in_pairs).find(|(_, sum)| **sum != Ext::ZERO).ok_or(Halt::Spoilt)?.0 {
            [d, j] if d == j => Err(Stop::Guilty(d)),
            [d, j] => Ok(([d, j], veils[d][j])),
        }
    }

    /// The first of a pair shows their seed. Returns the rank of whichever has not followed it.
    async fn lift_veil(&mut self, batches: &[Batch], [first, second]: [usize; 2], dealt: Ext) -> Result<usize, Stop> {
        let (crew, veils) = (self.crew(), self.supplies.veils.take().expect("there have been kings"));
        let shown = |rank| if rank == first { veils.seeds[second].to_vec() } else { vec![Fp::ZERO; SEED] };
        let mine = self.rank().map(|rank| self.uttered(Purpose::Disclosure, shown(rank)));
        let seed = self.state(Purpose::Disclosure, SEED, mine).await?.swap_remove(first);
        if !veils.scattered.has(crew[first], crew[second], &seed) {
            return Ok(first);
        }
        let error = self.reveal(Purpose::Discrepancies, Ext::to_pairs([dealt - folded_veil(&seed, batches)])).await?;
        Ok(if error == [Fp::ZERO; 2] { second } else { first })
    }
}

/// Stops at the first of the crew who is guilty.
fn convict(mut guilty: impl Iterator<Item = bool>) -> Result<(), Stop> {
    guilty.position(|is_guilty| is_guilty).map_or(Ok(()), |rank| Err(Stop::Guilty(rank)))
}

fn folded_veil(seed: &[Fp], batches: &[Batch]) -> Ext {
    let outputs = |batch: &Batch| batch.by_output.iter().map(ExtVec::len).sum();
    batches.iter().map(|batch| batch.fold(&veil(seed, &batch.name).elements(outputs(batch)))).sum()
}

/// A finding is the rank that 2t+1 members give.
pub(super) fn judge(crew: &[Place], shares: &[(Place, impl AsRef<[Fp]>)]) -> Option<Judgement> {
    let [rank] = interpolate(shares, Point::SECRET)[..] else { return None };
    Some(Judgement { culprits: vec![*crew.get(usize::try_from(rank.value()).ok()?)?], spoilt: true })
}
