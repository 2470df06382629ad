//! The atoms of some claims alone, which are unions of the grid's. A figure that is withheld, or has not had its turn, tells no
//! trips apart, and so should thin no other.

use std::collections::HashMap;

use super::Claim;
use crate::audit::Grid;
use crate::audit::grid::cover;
use crate::audit::keys::grouped;
use crate::audit::span::Cell;
use crate::budget::spend;

pub(super) struct Merged {
    /// The grid's atoms in each of these.
    pub atoms: Vec<Vec<usize>>,
    /// Whether each has enough drivers, as far as that is known.
    pub fat: Vec<Option<bool>>,
    /// For each of the grid's atoms, which of these has it.
    place: Vec<Option<usize>>,
    /// Of its claims' marks, those that each meets.
    marks: Vec<u64>,
    /// Those that differ only in their marks.
    kin: Vec<Vec<usize>>,
}

impl Merged {
    pub fn new<'a>(grid: &Grid, claims: impl Iterator<Item = &'a Claim>) -> Self {
        let count = grid.atoms().len();
        let (mut alike, mut read, mut labels) = (vec![None; count], vec![0; count], 0..);
        for claim in claims {
            for part in &claim.parts {
                spend(4 * part.len());
                let mut renamed = HashMap::new();
                for &atom in part {
                    alike[atom] = *renamed.entry(alike[atom]).or_insert_with(|| labels.next());
                    read[atom] |= claim.marks;
                }
            }
        }
        let marks = |atom: usize| grid.marks_met(atom) & read[atom];
        let atoms = grouped((0..count).filter_map(|atom| Some(((alike[atom]?, marks(atom)), atom))));
        let mut place = vec![None; count];
        atoms.iter().enumerate().for_each(|(at, own)| own.iter().for_each(|&atom| place[atom] = Some(at)));
        Self {
            fat: vec![None; atoms.len()],
            place,
            marks: atoms.iter().map(|own| marks(own[0])).collect(),
            kin: grouped(atoms.iter().enumerate().map(|(at, own)| (alike[own[0]], at))),
            atoms,
        }
    }

    /// The one that has all of some of the grid's atoms, if any does.
    fn holding(&self, atoms: &[usize]) -> Option<usize> {
        spend(atoms.len());
        self.place[atoms[0]].filter(|&first| atoms.iter().all(|&atom| self.place[atom] == Some(first)))
    }

    /// What holds a fat set is fat, and what lies in a thin one is thin. So nothing is tested twice.
    pub fn infer_from(&mut self, tested: &Self) {
        for (atoms, _) in tested.atoms.iter().zip(&tested.fat).filter(|(_, fat)| **fat == Some(true)) {
            self.holding(atoms).into_iter().for_each(|own| self.fat[own] = Some(true));
        }
        for (atoms, fat) in self.atoms.iter().zip(&mut self.fat).filter(|(_, fat)| fat.is_none()) {
            *fat = tested.holding(atoms).and_then(|other| tested.fat[other]).filter(|is_fat| !is_fat);
        }
    }

    /// Which are as good as fat. One that is not known to be fat is taken for thin.
    pub fn covered(&self) -> Vec<bool> {
        cover(&self.kin, |atom| self.marks[atom], &Vec::from_iter(self.fat.iter().map(|fat| *fat == Some(true))))
    }

    /// The cells of a claim whose parts are unions of these atoms.
    pub fn cells(&self, claim: &Claim) -> Vec<Cell> {
        let of_part = |part: &Cell| {
            let own = part.iter().filter_map(|&atom| self.place[atom].filter(|&own| self.atoms[own][0] == atom));
            grouped(own.map(|own| (self.marks[own] & claim.marks, own)))
        };
        claim.parts.iter().inspect(|part| spend(part.len())).flat_map(of_part).collect()
    }
}
