//! Gaussian elimination on cells, which are rows of 0 and 1 over the atoms.
//!
//! It is done in the field. That could differ from the rationals only where 2^61 - 1 divides a minor.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ledgerline_sharing::{Field, Fp};

use crate::budget::spend;

/// The steps of changing one weight of a row.
const A_WEIGHT: usize = 8;

/// The atoms of a cell.
pub(super) type Cell = Vec<usize>;

/// The weights that are not zero, with fat atoms first. Cells mostly come in the order of their atoms, so the last atom leads: a long
/// row is then seldom met.
type Row = BTreeMap<(bool, Reverse<usize>), Fp>;

/// The combinations of the cells that have passed. Each of them weighs a fat atom, or is one of the cells that were assumed.
#[derive(Clone)]
pub(super) struct Span<'a> {
    fat: &'a [bool],
    /// A basis in echelon form, by the atom that leads each row. Its weight there is 1.
    basis: BTreeMap<usize, Row>,
}

impl<'a> Span<'a> {
    pub fn new(fat: &'a [bool]) -> Self {
        Self { fat, basis: BTreeMap::new() }
    }

    /// The most steps that so many cells can take, if they lie within so many atoms.
    pub fn most_steps(cells: usize, atoms: usize) -> usize {
        cells * cells.min(atoms) * atoms
    }

    /// Takes in all of a figure's cells if they pass together, and otherwise none.
    pub fn admit(&mut self, cells: &[Cell]) -> bool {
        let mut replaced = Vec::new();
        let passes = cells.iter().all(|cell| self.insert(cell, &mut replaced).is_none_or(|lead| self.fat[lead]));
        while !passes && let Some((lead, row)) = replaced.pop() {
            self.basis.remove(&lead);
            self.basis.extend(row.map(|row| (lead, row)));
        }
        passes
    }

    /// Takes in cells that have passed on coarser atoms, so that every combination of them is known to be harmless.
    pub fn assume(&mut self, cells: &[Cell]) {
        cells.iter().for_each(|cell| _ = self.insert(cell, &mut Vec::new()));
    }

    /// Adds a cell, and gives the atom that leads a row because of it, if one does. Notes what each row that it changes was before.
    fn insert(&mut self, cell: &Cell, replaced: &mut Vec<(usize, Option<Row>)>) -> Option<usize> {
        let mut rest = Row::from_iter(cell.iter().map(|&atom| ((!self.fat[atom], Reverse(atom)), Fp::ONE)));
        loop {
            let (&(_, Reverse(lead)), &(mut times)) = rest.first_key_value()?;
            // The shorter row stays, or one total would make every row under it as long as itself.
            if self.basis.get(&lead).is_none_or(|row| rest.len() < row.len()) {
                spend(A_WEIGHT * rest.len());
                let scale = times.inverse().expect("a row keeps no zeros");
                rest.values_mut().for_each(|weight| *weight *= scale);
                let longer = self.basis.insert(lead, rest);
                replaced.push((lead, longer.clone()));
                let Some(longer) = longer else { return Some(lead) };
                spend(longer.len());
                (rest, times) = (longer, Fp::ONE);
            }
            spend(A_WEIGHT * self.basis[&lead].len());
            for (at, &weight) in &self.basis[&lead] {
                let left = rest.remove(at).unwrap_or(Fp::ZERO) - times * weight;
                rest.extend((left != Fp::ZERO).then_some((*at, left)));
            }
        }
    }
}
