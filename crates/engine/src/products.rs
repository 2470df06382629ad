//! Where a regression's sums of products lie among those of its round.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_committee::gadget::Masks;
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Expr, LIMB_BITS};
use ledgerline_sharing::{Fp, Shares};

use crate::exact::CrossProducts;
use crate::tally::{Block, Tallies};
use crate::wire::Wire;

/// Where some sums of products lie.
pub(crate) struct Products {
    pub cross: Range<usize>,
    pub stripes: Range<usize>,
    pub shape: Arc<CrossProducts>,
}

impl Products {
    /// Takes some sums of products of some numbers. Also gives the numbers, as zero on the rows that are not chosen, and
    /// their sums in each of some levels.
    pub fn new(
        tallies: &mut Tallies,
        chosen: &Wire,
        (of, entries): (&[Expr], &[Vec<[usize; 2]>]),
        levels: Vec<Wire>,
        rows: u64,
    ) -> (Self, Vec<Wire>, Block) {
        let (mut limbs, mut numbers, mut bounds) = (Vec::new(), Vec::new(), Vec::new());
        for number in of {
            let (own, most): (Vec<_>, Vec<_>) = tallies.circuit.limbs(number).into_iter().unzip();
            let own = Vec::from_iter(own.iter().map(|limb| tallies.circuit.times(chosen, limb)));
            numbers.push(own.iter().rev().fold(Wire::ZERO, |sum, limb| &sum * Fp::new(1 << LIMB_BITS) + limb));
            bounds.push(most);
            limbs.extend(own);
        }
        let shape = Arc::new(CrossProducts::new(&bounds, entries, rows));
        let [cross, by_level, stripes] = tallies.cross(limbs, levels, &shape);
        (Self { cross: cross.entry(0), stripes: stripes.entry(0), shape }, numbers, by_level)
    }

    /// The same from stored products, if there are those. The numbers are then as they are on every row.
    pub fn stored(
        tallies: &mut Tallies,
        chosen: &Wire,
        (of, entries): (&[Expr], &[Vec<[usize; 2]>]),
        levels: &[Wire],
        rows: u64,
    ) -> Option<(Self, Vec<Wire>, Block)> {
        let (numbers, bounds): (_, Vec<_>) =
            of.iter().map(|number| tallies.circuit.limbs(number).swap_remove(0)).map(|it| (it.0, vec![it.1])).unzip();
        let shape = Arc::new(CrossProducts::new(&bounds, entries, rows));
        let [cross, by_level, stripes] = tallies.stored_cross(chosen, of, levels, &shape)?;
        Some((Self { cross: cross.entry(0), stripes: stripes.entry(0), shape }, numbers, by_level))
    }

    /// The sums, in places that may be opened.
    pub async fn carried(&self, cx: &mut Context, total: &[Fp], masks: &mut Masks) -> Result<Shares, Halt> {
        self.shape.carry(cx, &total[self.cross.clone()], &total[self.stripes.clone()], masks).await
    }
}
