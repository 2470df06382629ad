//! Gaussian elimination on cells, which are rows of 0 and 1 over the atoms.
//!
//! It is done in the field. That could differ from the rationals only where 2^61 - 1 divides a minor.

use std::collections::BTreeMap;

use ledgerline_sharing::{Field, Fp};

/// The atoms of a cell.
pub(super) type Cell = Vec<usize>;

/// The weights that are not zero, by whether the atom is thin and then by its number. So fat atoms come first.
type Row = BTreeMap<(bool, usize), Fp>;

/// The combinations of the cells that have passed. Each of them weighs a fat atom, or none at all.
pub(super) struct Span<'a> {
    fat: &'a [bool],
    /// A basis in echelon form, by the fat atom that leads each row. Its weight there is 1.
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
        let mut added = Vec::new();
        for cell in cells {
            let mut rest = self.reduced(cell);
            match rest.first_key_value() {
                None => {}
                Some((&(false, atom), weight)) => {
                    let scale = weight.inverse().expect("a row keeps no zeros");
                    rest.values_mut().for_each(|weight| *weight *= scale);
                    self.basis.insert(atom, rest);
                    added.push(atom);
                }
                Some(((true, _), _)) => {
                    added.iter().for_each(|atom| drop(self.basis.remove(atom)));
                    return false;
                }
            }
        }
        true
    }

    /// A cell, less multiples of the basis, until it begins with an atom that leads no row.
    fn reduced(&self, cell: &Cell) -> Row {
        let mut rest = Row::from_iter(cell.iter().map(|&atom| ((!self.fat[atom], atom), Fp::ONE)));
        while let Some((&(_, atom), &times)) = rest.first_key_value()
            && let Some(row) = self.basis.get(&atom)
        {
            for (at, &weight) in row {
                let left = rest.remove(at).unwrap_or(Fp::ZERO) - times * weight;
                rest.extend((left != Fp::ZERO).then_some((*at, left)));
            }
        }
        rest
    }
}
