//! A formula, as the sums that least squares needs.

use super::Rows;
use crate::formula::{self, Formula, Term};
use crate::key::MAX_CELLS;
use crate::ratio::Ratio;
use crate::regression::{Block, MAX_SCORES, Part, Shifted, WIDEST};
use crate::tree::Operator;
use crate::{Expr, Filter, Grouping, Key, Level, Refusal, Regression, Schema, StandardErrors, Value};

/// These bound the dense part of the normal equations, which is solved in fractions of thousands of digits.
const MAX_LEVELS_BESIDE_CITY: usize = 128;
const MAX_NUMBERS: usize = 64;
const MAX_KEYS: usize = 24;

struct Variable {
    name: String,
    value: Ratio,
    /// Its levels, if it is a factor.
    key: Option<Key>,
}

impl Variable {
    fn new(rows: &Rows, formula::Variable { of, is_factor }: &formula::Variable) -> Result<Self, Refusal> {
        let name = of.name.clone();
        if *is_factor {
            return rows.key(of).map(|(value, key)| Self { name, value: value.into(), key: Some(key) });
        }
        let value = rows.value(&of.scalar)?;
        if value.scale().is_some() { Ok(Self { name, value, key: None }) } else { Err(Refusal::Fraction(name)) }
    }
}

pub(crate) fn regression(schema: &Schema, formula: &Formula) -> Result<Regression, Refusal> {
    let (mut rows, errors) = (Rows::trips(schema), formula.errors);
    if let Operator::Filter(condition) = &formula.selection.operator {
        rows.narrow(condition)?;
    }
    let variables = formula.variables.iter().map(|it| Variable::new(&rows, it)).collect::<Result<Vec<_>, _>>()?;
    let absorbed = formula.absorbed.as_ref().map(|it| Variable::new(&rows, it)).transpose()?;
    // As in R, this counts a variable whose terms were all taken out.
    let known = variables.iter().chain(&absorbed).map(|variable| variable.value.known());
    let filter = Filter::all([rows.filter].into_iter().chain(known));
    let mut model = Model::default();
    model.number(variables[0].value.above.clone());
    let absorbed = absorbed.and_then(|variable| variable.key).map(|key| model.factor(key));
    let blocks = model.blocks(&variables, &formula.terms, formula.has_intercept)?;
    let regression = Regression {
        filter,
        numbers: model.numbers.iter().map(|number| number.shifted()).collect(),
        groupings: model.groupings()?,
        errors,
        shifts: model.numbers,
        scale: variables[0].value.scale().unwrap_or(1),
        has_intercept: formula.has_intercept,
        absorbed,
        blocks,
    };
    if errors != StandardErrors::Classical {
        Refusal::at_most(MAX_SCORES, regression.most_columns(), "coefficients with robust errors, unless absorbed")?;
        if regression.shifts.iter().any(|number| number.of.bounds(1).magnitude() >> WIDEST != 0) {
            return Err(Refusal::TooWide);
        }
    }
    Ok(regression)
}

/// What the terms need summed.
#[derive(Default)]
struct Model {
    numbers: Vec<Shifted>,
    factors: Vec<Key>,
}

impl Model {
    fn number(&mut self, of: Expr) -> usize {
        self.numbers.push(Shifted::new(of));
        self.numbers.len() - 1
    }

    fn factor(&mut self, key: Key) -> usize {
        self.factors.iter().position(|earlier| earlier.levels == key.levels).unwrap_or_else(|| {
            self.factors.push(key);
            self.factors.len() - 1
        })
    }

    /// As in R, a factor leaves out its first level if the rest of its term is part of an earlier one; but with no
    /// intercept the first such factor keeps it.
    fn blocks(
        &mut self,
        variables: &[Variable],
        terms: &[Term],
        mut has_constant: bool,
    ) -> Result<Vec<Block>, Refusal> {
        let mut blocks = Vec::new();
        for (at, term) in terms.iter().enumerate() {
            let part = |&variable: &usize| {
                let (Variable { name, key, .. }, rest) = (&variables[variable], term - &Term::from([variable]));
                let is_covered = rest.is_empty() || terms[..at].iter().any(|earlier| earlier.is_superset(&rest));
                let has_reference = key.is_some() && is_covered && std::mem::replace(&mut has_constant, true);
                let labels = key.as_ref().map(|key| key.levels.iter().map(|level| level.label.clone()).collect());
                Part { name: name.clone(), labels, has_reference }
            };
            let parts = term.iter().map(part).collect();
            let (keys, numbers): (Vec<_>, Vec<_>) =
                term.iter().map(|&at| &variables[at]).partition(|it| it.key.is_some());
            let key = joint(keys.into_iter().flat_map(|variable| variable.key.clone()).collect())?;
            let product = numbers.into_iter().map(|variable| variable.value.clone()).reduce(Ratio::times);
            let first_number = product.as_ref().map(|_| self.numbers.len());
            if let Some(Ratio { above, .. }) = &product {
                let rows = key
                    .as_ref()
                    .map_or(vec![Filter::EVERYTHING], |key| key.levels.iter().map(|it| it.rows.clone()).collect());
                Refusal::at_most(MAX_NUMBERS, self.numbers.len() + rows.len(), "numeric columns")?;
                rows.into_iter().for_each(|rows| _ = self.number(above.clone().when(rows, Expr::integer(0))));
            }
            let scale = product.map_or(Some(1), |product| product.scale()).ok_or(Refusal::TooWide)?;
            blocks.push(Block { parts, factor: key.map(|key| self.factor(key)), first_number, scale });
        }
        Ok(blocks)
    }

    /// No key, each factor, and each pair of them.
    fn groupings(&self) -> Result<Vec<Grouping>, Refusal> {
        let (keys, count) = (&self.factors, self.factors.len());
        let levels = keys.iter().filter(|key| !key.is_city()).map(|key| key.levels.len()).sum();
        Refusal::at_most(MAX_LEVELS_BESIDE_CITY, levels, "levels of factors other than city")?;
        Refusal::at_most(MAX_KEYS, count, "factors")?;
        let pairs = (0..count).flat_map(|a| (a + 1..count).map(move |b| vec![a, b]));
        let all = [Vec::new()].into_iter().chain((0..count).map(|key| vec![key])).chain(pairs);
        let all = all.map(|members| Grouping::new(members.into_iter().map(|key| keys[key].clone()).collect()));
        let groupings = all.collect::<Result<Vec<_>, _>>()?;
        Refusal::at_most(MAX_CELLS, groupings.iter().map(Grouping::cells).sum(), "levels and pairs of levels")?;
        Ok(groupings)
    }
}

/// The factor whose levels are the combinations of some factors' levels, the last changing fastest.
fn joint(mut keys: Vec<Key>) -> Result<Option<Key>, Refusal> {
    if keys.len() < 2 {
        return Ok(keys.pop());
    }
    let grouping = Grouping::new(keys)?;
    Refusal::at_most(MAX_LEVELS_BESIDE_CITY, grouping.cells(), "levels of factors other than city")?;
    let level = |cell| {
        let rows = grouping.keys().iter().zip(grouping.coordinates(cell)).map(|(key, at)| key.levels[at].rows.clone());
        Level { label: Value::Text(grouping.name(cell)), rows: Filter::all(rows) }
    };
    Ok(Some(Key { name: String::new(), levels: (0..grouping.cells()).map(level).collect() }))
}
