//! With an intercept for each driver, only those who have trips at two levels of a factor tell the levels apart. If just one has, the
//! coefficient is that driver's own gap. So any two levels that a driver has must be joined by *links* that have enough drivers each.
//! Likewise a slope comes only from the drivers within whom its number varies, so that is a link too.

use crate::{Expr, Filter, Regression};

/// The links of a regression with driver effects.
pub struct Links {
    /// All the trips, twice over, and then each level of each factor. The first link is thus that of having two trips at all.
    pub levels: Vec<Filter>,
    /// The two levels of each of the first links.
    pub pairs: Vec<[usize; 2]>,
    /// The number of each of the rest. A driver has it by two trips that differ in that.
    pub numbers: Vec<Expr>,
}

impl Regression {
    /// `None` unless it is audited, and has driver effects.
    pub fn links(&self) -> Option<Links> {
        (self.absorbs_drivers && self.audit.is_some()).then_some(())?;
        let (mut levels, mut pairs) = (vec![Filter::EVERYTHING; 2], vec![[0, 1]]);
        for factor in 0..self.factors() {
            let first = levels.len();
            levels.extend(self.factor(factor).levels.iter().map(|level| level.rows.clone()));
            pairs.extend((first..levels.len()).flat_map(|later| (first..later).map(move |earlier| [earlier, later])));
        }
        let numbers = self.unshifted().take(self.shifts.len() - self.rests.len()).cloned().collect();
        Some(Links { levels, pairs, numbers })
    }
}

impl Links {
    /// How many there are.
    pub fn count(&self) -> usize {
        self.pairs.len() + self.numbers.len()
    }

    /// Those that no driver may have, given which have enough.
    pub fn unjoined(&self, fat: &[bool]) -> Vec<usize> {
        let mut sets = Vec::from_iter(0..self.levels.len());
        for (pair, _) in self.pairs.iter().zip(fat).filter(|(_, is_fat)| **is_fat) {
            let [kept, joined] = pair.map(|level| sets[level]);
            sets.iter_mut().filter(|set| **set == joined).for_each(|set| *set = kept);
        }
        let is_joined = |link: usize| self.pairs.get(link).map_or(fat[link], |&[a, b]| sets[a] == sets[b]);
        (0..self.count()).filter(|&link| !is_joined(link)).collect()
    }
}
