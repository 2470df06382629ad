//! Which trips a regression may run on. It is one figure, whose cells are the atoms of its own grid. Those do not overlap, so
//! the ones that pass are the fat ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_sharing::Digest;

use super::Grid;
use super::figure::{Figure, Values};
use super::forms::round_amounts;
use super::keys::{GridKey, Source, union};
use super::links::{Fitted, Links};
use crate::regression::Wording;
use crate::{Attribute, Expr, Filter, Ranges, Refusal, Regression, Schema, Thin, Value};

/// The audit of a regression.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RegressionAudit {
    /// That of all its sums.
    pub grid: Grid,
    /// A driver counts in an atom by the trips on which this is above zero.
    pub weight: Expr,
    schema: Schema,
    /// See [`Links::round_amounts`].
    pub(crate) round_amounts: Vec<(Expr, Filter)>,
    /// If its errors are clustered by driver, and a study's audit has chosen its trips.
    clustered: Option<Clustered>,
}

/// One of a study's regressions whose errors are clustered by driver, with the others of its file, and any that earlier files have published.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Clustered {
    /// The study's.
    pub(super) grid: Grid,
    pub(super) weight: Expr,
    /// Each with the atoms that it runs on.
    pub(super) fits: Vec<(Arc<Regression>, Vec<bool>)>,
    /// Whether each is that one, or has been published.
    pub(super) is_given: Vec<bool>,
}

impl RegressionAudit {
    pub(crate) fn new(schema: &Schema, regression: &Regression) -> Result<Self, Refusal> {
        super::forms::check(regression)?;
        let values = Values { all: regression.numbers.iter().collect(), totals: &[] };
        let (figure, reads_distance) = regression.figure(&values, true)?;
        let weight = if reads_distance { Attribute::Distance.expr() } else { Expr::ONE };
        let grid = Grid::new(Source { schema, subquery: None }, &regression.filter, &[figure])?;
        Ok(Self { grid, weight, schema: schema.clone(), round_amounts: round_amounts(regression)?, clustered: None })
    }

    /// That of a regression whose trips a study's audit has chosen. It has one atom, which is known to be fat.
    pub(crate) fn decided(
        schema: &Schema,
        regression: &Regression,
        clustered: Option<Clustered>,
    ) -> Result<Self, Refusal> {
        let all = Filter::EVERYTHING;
        let grid = Grid::new(Source { schema, subquery: None }, &all, &[Figure::of(&all)])?;
        Ok(Self {
            grid,
            weight: Expr::ONE,
            schema: schema.clone(),
            round_amounts: round_amounts(regression)?,
            clustered,
        })
    }

    /// Those of its regression, given which atoms are fat. `seed` must not have been known when that was asked.
    pub fn links(&self, regression: &Regression, fat: &[bool], seed: Digest) -> Links {
        let mut links = match &self.clustered {
            Some(clustered) => clustered.links(regression, seed),
            None => {
                let (passing, trips) = (self.passing(fat), (regression.filter.clone(), self.weight.clone()));
                Links::new(
                    &self.grid,
                    regression.pairs_trips().then_some((regression, &passing[..])).as_slice(),
                    trips,
                    seed,
                )
            }
        };
        let of_its_own =
            |(amount, rows): &(Expr, Filter)| (amount.clone(), Filter::all([rows.clone(), regression.filter.clone()]));
        links.round_amounts = self.round_amounts.iter().map(of_its_own).collect();
        links
    }

    /// Whether each atom passes, given which are fat.
    pub fn passing(&self, fat: &[bool]) -> Vec<bool> {
        self.grid.cover(fat)
    }

    /// Of the regression's trips, those in the atoms that pass.
    pub fn trips(&self, fat: &[bool]) -> Filter {
        let passing = self.passing(fat);
        if passing.contains(&false) { self.grid.trips(&passing) } else { Filter::EVERYTHING }
    }

    /// The same trips, as conditions in SQL of which each meets one.
    pub(crate) fn cells(&self, fat: &[bool]) -> Vec<String> {
        self.grid.conditions(Source { schema: &self.schema, subquery: None }, &self.passing(fat))
    }

    /// The refusal of a regression that has trips elsewhere, or none there.
    pub(crate) fn refusal(&self, regression: &Regression, wording: &Wording, fat: &[bool]) -> Thin {
        let passing = self.passing(fat);
        let lacking = |factor| {
            let key = regression.factor(factor);
            let mut passes = BTreeMap::<usize, bool>::new();
            for (level, is_passing) in self.grid.levels(key).into_iter().zip(&passing) {
                level.into_iter().for_each(|level| *passes.entry(level).or_default() |= is_passing);
            }
            let labels = passes.into_iter().filter(|(_, passes)| !passes).map(|(at, _)| key.levels[at].label.clone());
            (factor, labels.collect::<Vec<Value>>())
        };
        let poolable = (0..regression.factors()).map(lacking).filter(|(_, labels)| labels.len() > 1);
        Thin::outside(&self.cells(fat), wording, &poolable.collect())
    }

    /// What it publishes and refuses, a sentence or two a line.
    pub(crate) fn description(&self, drops_thin: bool) -> Vec<String> {
        let rule = match drops_thin {
            _ if self.grid.atoms().len() <= 1 => "Refuses if they have not.",
            true => "Leaves out the trips of the atoms that have too few, and lists the others.",
            false => {
                "Publishes whether any trip at all lies in an atom that has too few, and refuses if one does. Asking again \
                 then takes another approval, so consider --thin drop, which leaves such trips out."
            }
        };
        vec![self.grid.description(), rule.into()]
    }
}

impl Clustered {
    fn links(&self, regression: &Regression, seed: Digest) -> Links {
        let links_of = |fits: &[Fitted]| {
            let own = |(regression, atoms): &Fitted| Filter::all([regression.filter.clone(), self.grid.trips(atoms)]);
            let filter = match fits.len() {
                1 => regression.filter.clone(),
                _ => Filter::any(fits.iter().map(own)).without_held_out(),
            };
            Links::new(&self.grid, fits, (filter, self.weight.clone()), seed)
        };
        let all = Vec::from_iter(self.fits.iter().map(|(regression, atoms)| (&**regression, &atoms[..])));
        let mut links = links_of(&all);
        if links.is_whole() || !self.is_given.contains(&false) {
            links.is_given.clone_from(&self.is_given);
        } else {
            // The file has too many kinds for one test, so it must do without.
            links = links_of(&Vec::from_iter(all.into_iter().zip(&self.is_given).filter(|it| *it.1).map(|it| it.0)));
            links.may_tell = false;
        }
        links
    }
}

impl Regression {
    /// All its sums as one figure, and whether a driver may count in that only by trips that have a distance. Unless it `may_weigh`
    /// drivers so, the distance is a key.
    pub(super) fn figure(&self, values: &Values, may_weigh: bool) -> Result<(Figure, bool), Refusal> {
        let mut figure = values.products(&self.numbers)?;
        // Its filter leaves out whatever is NULL.
        figure.rows = Filter::EVERYTHING;
        // Nearly every regression reads the distance. As a key it would cost a mask a trip, and half the grid.
        let reads_distance = may_weigh && figure.unmark(&Attribute::Distance.expr());
        figure.cut_first_by((0..self.factors()).map(|factor| self.factor(factor)));
        Ok((figure, reads_distance))
    }
}

impl Grid {
    /// The trips in some of its atoms.
    pub(super) fn trips(&self, chosen: &[bool]) -> Filter {
        Filter::Among(indicator(&self.keys().0, &self.by_combination(chosen)), Ranges::integers(1, 1), true)
    }
}

/// 1 in the chosen combinations of some keys, and 0 in the others. It takes a product for each choice, so the widest key is last.
fn indicator(keys: &[GridKey], chosen: &[bool]) -> Expr {
    let strides = keys.iter().scan(chosen.len(), |stride, key| {
        *stride /= key.levels.len();
        Some((key, *stride))
    });
    let mut keys = Vec::from_iter(strides);
    keys.sort_by_key(|(key, _)| key.levels.len());
    choice(&keys, chosen)
}

fn choice(keys: &[(&GridKey, usize)], chosen: &[bool]) -> Expr {
    match keys {
        [] => Expr::integer(chosen[0].into()),
        [(key, stride)] => {
            let levels = key.levels.iter().enumerate().filter(|(at, _)| chosen[at * stride]);
            Expr::indicator(Filter::all([key.subject.among(&union(levels.map(|(_, set)| set)))]))
        }
        [(key, stride), rest @ ..] => {
            let arm = |(at, set)| (key.subject.among(set), choice(rest, &chosen[at * stride..]));
            Expr::case(key.levels.iter().enumerate().map(arm))
        }
    }
}
