//! Which atoms of an audited question's grid are fat. Partitions take the power sums of each combination of its keys. Those add
//! up, so the home can make any atom's from them.

use ledgerline_committee::{Context, Halt};
use ledgerline_sharing::{Fp, Shares};

use crate::enough::have_enough;
use crate::groups::{ByCell, Groups};
use crate::tally::Tallies;
use crate::wire::Wire;

/// For each atom, or union of them, where the power sums of its combinations lie.
pub(crate) struct Atoms(Vec<ByCell>);

impl Atoms {
    /// `groups` are the second of the grid's [groupings](ledgerline_query::Grid::groupings), and `weights` has the rows of each
    /// cell of the first.
    pub fn new(tallies: &mut Tallies, atoms: &[impl AsRef<[usize]>], groups: &Groups, weights: &[Wire]) -> Self {
        let sums = Vec::from_iter(weights.iter().flat_map(|weight| groups.drivers(tallies, weight)));
        Self::of(atoms, &sums)
    }

    /// Given where each combination's power sums lie.
    pub fn of(atoms: &[impl AsRef<[usize]>], sums: &ByCell) -> Self {
        Self(
            atoms
                .iter()
                .map(|own| own.as_ref().iter().map(|&combination| sums[combination].clone()).collect())
                .collect(),
        )
    }

    /// Opens whether each has enough drivers. An empty one looks like any other that has not.
    pub async fn open(&self, cx: &mut Context, total: &[Fp]) -> Result<Vec<bool>, Halt> {
        let powers = self.0.first().map_or(0, |own| own[0].len());
        let added = |own: &ByCell| Shares::sum(&Vec::from_iter(own.iter().map(|sums| &total[sums.clone()])));
        let places = Vec::from_iter((0..self.0.len()).map(|atom| atom * powers..(atom + 1) * powers));
        have_enough(cx, &Shares::concat(self.0.iter().map(added)), &places).await
    }
}
