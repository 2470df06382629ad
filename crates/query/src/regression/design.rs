//! From terms to the columns of the design matrix. Which levels are present, and so which is the reference, is known
//! only once the counts are opened.

use std::collections::BTreeSet;

use super::moments::Variable;
use crate::{Grouping, Key, Regression, Value};

/// One variable of a term.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Part {
    pub name: String,
    /// A factor's.
    pub labels: Option<Vec<Value>>,
    /// Whether its first level present has no column.
    pub has_reference: bool,
    /// Whether its levels are the sides of the question's own conditions, and not the values of a column.
    pub is_coded: bool,
}

/// A term, and where its columns are found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Block {
    pub parts: Vec<Part>,
    /// The factor whose levels are the combinations of its factors' levels.
    pub factor: Option<usize>,
    /// If it has numeric variables, their product. That is one number for each of those levels.
    pub first_number: Option<usize>,
    /// What that product has been multiplied by.
    pub scale: i128,
}

/// A column of the design matrix.
pub(super) struct Column {
    /// `None` if it is absorbed.
    pub name: Option<String>,
    pub variable: Variable,
    pub scale: i128,
}

/// Some levels, by their factors' numbers and their own.
type Levels<'a> = &'a dyn Fn(usize, usize) -> bool;

impl Regression {
    pub(crate) fn factor(&self, number: usize) -> &Key {
        &self.groupings[1 + number].keys()[0]
    }

    pub(crate) fn factors(&self) -> usize {
        self.groupings.iter().filter(|grouping| grouping.keys().len() == 1).count()
    }

    /// The numbers of a grouping's factors.
    pub(super) fn factors_of(&self, grouping: &Grouping) -> Vec<usize> {
        let number = |key| (0..self.factors()).position(|factor| self.factor(factor) == key);
        grouping.keys().iter().filter_map(number).collect()
    }

    pub(super) fn has_absorbed(&self, grouping: &Grouping) -> bool {
        self.absorbed.is_some_and(|factor| grouping.keys().first() == Some(self.factor(factor)))
    }

    /// The columns, given which levels of which factors have trips.
    pub(super) fn design(&self, is_present: impl Fn(usize, usize) -> bool) -> Vec<Column> {
        self.columns(&is_present, &is_present)
    }

    /// The same with the same references, but with columns for the levels that have no trips too.
    pub(super) fn design_with_absent(&self, is_present: impl Fn(usize, usize) -> bool) -> Vec<Column> {
        self.columns(&is_present, &|_, _| true)
    }

    fn columns(&self, is_present: Levels, is_listed: Levels) -> Vec<Column> {
        let plain = |name, variable| Column { name, variable, scale: 1 };
        let constants = match self.absorbed {
            Some(factor) => {
                let levels = (0..self.factor(factor).levels.len()).filter(|&level| is_listed(factor, level));
                levels.map(|level| plain(None, Variable::Level(factor, level))).collect()
            }
            None if self.absorbs_drivers => Vec::new(),
            None => Vec::from_iter(self.has_intercept.then(|| plain(Some("(Intercept)".to_owned()), Variable::One))),
        };
        constants.into_iter().chain(self.blocks.iter().flat_map(|block| block.columns(is_present, is_listed))).collect()
    }

    /// The trips outside which a number is zero: those of its level, if its term has a factor.
    pub(super) fn support(&self, number: usize) -> Variable {
        let level = |block: &Block| {
            let (factor, level) = (block.factor?, number.checked_sub(block.first_number?)?);
            (level < self.factor(factor).levels.len()).then_some(Variable::Level(factor, level))
        };
        self.blocks.iter().find_map(level).unwrap_or(Variable::One)
    }

    /// A name that two columns could have. An answer gives its coefficients by name.
    pub(crate) fn namesake(&self) -> Option<String> {
        let mut seen = BTreeSet::new();
        let mut names = self.design(|_, _| true).into_iter().filter_map(|column| column.name);
        names.find(|name| !seen.insert(name.clone()))
    }

    /// How many coefficients are reported if every level is present.
    pub(crate) fn most_columns(&self) -> usize {
        self.design(|_, _| true).iter().filter(|column| column.name.is_some()).count()
    }
}

impl Part {
    fn width(&self) -> usize {
        self.labels.as_ref().map_or(1, Vec::len)
    }
}

impl Block {
    /// Each part's own levels that occur in some levels of the term's factor.
    pub(super) fn own_levels(&self, has: &dyn Fn(usize) -> bool) -> Vec<Vec<usize>> {
        let mut stride: usize = self.parts.iter().map(Part::width).product();
        let chosen = Vec::from_iter((0..stride).filter(|&level| has(level)));
        let own = |part: &Part| {
            stride /= part.width();
            Vec::from_iter(BTreeSet::from_iter(chosen.iter().map(|level| level / stride % part.width())))
        };
        self.parts.iter().map(own).collect()
    }

    /// The first factor changes fastest, as in R.
    fn columns(&self, is_present: Levels, is_listed: Levels) -> Vec<Column> {
        let [present, listed] = [is_present, is_listed]
            .map(|has| self.own_levels(&|level| self.factor.is_none_or(|factor| has(factor, level))));
        let (mut columns, mut stride) = (vec![(Vec::new(), 0)], self.parts.iter().map(Part::width).product::<usize>());
        for ((part, present), listed) in self.parts.iter().zip(present).zip(listed) {
            stride /= part.width();
            let reference = present.first().filter(|_| part.has_reference);
            let extended = listed.into_iter().filter(|own| Some(own) != reference).flat_map(|own| {
                let label = part.labels.as_ref().map(|labels| labels[own].to_string()).unwrap_or_default();
                let name = vec![format!("{}{label}", part.name)];
                columns.iter().map(move |(names, level)| ([&names[..], &name].concat(), level + own * stride))
            });
            columns = extended.collect();
        }
        let column = |(names, level): (Vec<String>, usize)| {
            let variable = match (self.first_number, self.factor) {
                (Some(first), _) => Variable::Number(first + level),
                (None, factor) => factor.map_or(Variable::One, |factor| Variable::Level(factor, level)),
            };
            Column { name: Some(names.join(":")), variable, scale: self.scale }
        };
        columns.into_iter().map(column).collect()
    }
}
