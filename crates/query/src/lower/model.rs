//! A formula, as the sums that least squares needs.

use std::collections::{BTreeMap, BTreeSet};

use dashu_ratio::RBig;

use super::Rows;
use crate::formula::{self, Formula, Term};
use crate::key::{MAX_CELLS, column};
use crate::ratio::Ratio;
use crate::regression::{Block, MAX_SCORES, MAX_WITHIN, Part, Shifted, Wording, rest};
use crate::time::parse_moment;
use crate::tree::{Function, Operator, Scalar};
use crate::{Expr, Filter, Fraction, Grouping, Key, Level, Refusal, Regression, Schema, StandardErrors, Value};

/// These bound the dense part of the normal equations, which is solved in fractions of thousands of digits.
const MAX_LEVELS_BESIDE_CITY: usize = 128;
const MAX_NUMBERS: usize = 64;
const MAX_KEYS: usize = 24;

struct Variable {
    name: String,
    value: Ratio,
    /// Its levels, if it is a factor.
    key: Option<Key>,
    /// See [`Part::is_coded`].
    is_coded: bool,
}

impl Variable {
    fn new(rows: &Rows, formula::Variable { of, is_factor, pooled, .. }: &formula::Variable) -> Result<Self, Refusal> {
        let name = of.name.clone();
        if *is_factor {
            let (value, key) = rows.key(of)?;
            rest(&value)?;
            let labels = pooled.iter().map(|level| label(&rows.value(level)?, &value));
            let key = pool(key, &labels.collect::<Result<_, Refusal>>()?);
            let is_code = |(_, arm): &(Filter, Expr)| {
                matches!(arm, Expr::Constant(Value::Boolean(_) | Value::Integer(_) | Value::Null))
            };
            let is_coded = matches!(&value, Expr::Case(arms) if arms.iter().all(is_code))
                && !matches!(of.scalar, Scalar::Call(Function::Part(_), _));
            return Ok(Self { name, value: value.into(), key: Some(key), is_coded });
        }
        let value = rows.value(&of.scalar)?;
        rest(&value.above)?;
        if value.scale().is_some() {
            Ok(Self { name, value, key: None, is_coded: false })
        } else {
            Err(Refusal::Fraction(name))
        }
    }
}

/// The label that a constant is equal to, if that is a level of some key.
fn label(constant: &Ratio, key: &Expr) -> Result<Value, Refusal> {
    Ok(match (constant.above.sample(), constant.scale()) {
        (Value::Integer(above), Some(below)) if above % below == 0 => Value::Integer(above / below),
        (Value::Integer(above), Some(below)) => Value::Fraction(Fraction(RBig::from(above) / RBig::from(below))),
        (Value::Text(text), _) if matches!(key.sample(), Value::Date(_)) => {
            Value::Date(parse_moment(&text)?.date().to_string())
        }
        (other, _) => other,
    })
}

/// Makes some levels one, which comes last.
fn pool(Key { name, levels }: Key, labels: &BTreeSet<Value>) -> Key {
    let (pooled, mut levels): (Vec<_>, Vec<_>) = levels.into_iter().partition(|level| labels.contains(&level.label));
    if !pooled.is_empty() {
        levels.push(Level {
            label: Value::Text("(other)".to_owned()),
            rows: Filter::any(pooled.into_iter().map(|level| level.rows)),
        });
    }
    Key { name, levels }
}

pub(crate) fn regression(schema: &Schema, formula: &Formula) -> Result<(Regression, Wording), Refusal> {
    let (mut rows, errors) = (Rows::trips(schema), formula.errors);
    if let Operator::Filter(condition) = &formula.selection.operator {
        rows.narrow(condition)?;
    }
    let variables = formula.variables.iter().map(|it| Variable::new(&rows, it)).collect::<Result<Vec<_>, _>>()?;
    let absorbs_drivers = formula.absorbed.as_ref().is_some_and(|it| rows.is_driver(&it.of.scalar));
    let absorbed =
        formula.absorbed.as_ref().filter(|_| !absorbs_drivers).map(|it| Variable::new(&rows, it)).transpose()?;
    // As in R, this counts a variable whose terms were all taken out.
    let known = variables.iter().chain(&absorbed).map(|variable| variable.value.known());
    let filter = Filter::all([rows.filter.clone()].into_iter().chain(known));
    let mut model = Model::default();
    model.number(variables[0].value.above.clone());
    let absorbed_factor = absorbed.as_ref().and_then(|variable| variable.key.clone()).map(|key| model.factor(key));
    let blocks = model.blocks(&variables, &formula.terms, formula.has_intercept)?;
    let mut factors = BTreeMap::new();
    for (written, lowered) in formula.variables.iter().zip(&variables).chain(formula.absorbed.iter().zip(&absorbed)) {
        if let Some(factor) =
            lowered.key.as_ref().and_then(|key| model.known(key)).filter(|_| written.pooled.is_empty())
        {
            let (_, places) = factors.entry(factor).or_insert((rows.text(&written.of.scalar), Vec::new()));
            places.extend(written.places.clone());
        }
    }
    // Each city's scores are published, so the city is a factor, if perhaps one with no column.
    let city = column(schema, "city").filter(|_| errors == StandardErrors::City);
    let clusters = city.map(|city| Key::new("city".into(), &city)).transpose()?.map(|key| model.factor(key));
    clusters.into_iter().for_each(|factor| _ = factors.entry(factor).or_insert(("city".into(), Vec::new())));
    let rests = model.rests()?;
    let regression = Regression {
        filter,
        numbers: model.numbers.iter().map(|number| number.shifted()).collect(),
        groupings: model.groupings()?,
        errors,
        shifts: model.numbers,
        rests,
        scale: variables[0].value.scale().unwrap_or(1),
        has_intercept: formula.has_intercept,
        absorbs_drivers,
        drops_thin: formula.drops_thin,
        audit: None,
        small_cities: Default::default(),
        absorbed: absorbed_factor,
        clusters,
        blocks,
    };
    check_size(&regression)?;
    regression.namesake().map_or(Ok(()), |name| Err(Refusal::Namesakes(name)))?;
    Ok((regression, Wording { formula: formula.text.clone(), filter: formula.filter.clone(), errors, factors }))
}

fn check_size(regression: &Regression) -> Result<(), Refusal> {
    if regression.absorbs_drivers {
        Refusal::at_most(MAX_WITHIN, regression.demeaned().len(), "numeric columns and levels beside driver effects")?;
        if matches!(regression.errors, StandardErrors::Hc1 | StandardErrors::City) {
            return Err(Refusal::expression("--se hc1 or city with driver effects", "use --se cluster"));
        }
    }
    if regression.errors != StandardErrors::Classical {
        Refusal::at_most(MAX_SCORES, regression.most_columns(), "coefficients with robust errors, unless absorbed")?;
        if !regression.has_room_for_scores() {
            return Err(Refusal::TooWide);
        }
    }
    Ok(())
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

    /// Adds the rest of each number that has one.
    fn rests(&mut self) -> Result<Vec<[usize; 2]>, Refusal> {
        let mut rests = Vec::new();
        for at in 0..self.numbers.len() {
            rests.extend(rest(&self.numbers[at].of)?.map(|rest| [at, self.number(rest)]));
        }
        Ok(rests)
    }

    fn known(&self, key: &Key) -> Option<usize> {
        self.factors.iter().position(|earlier| earlier.levels == key.levels)
    }

    fn factor(&mut self, key: Key) -> usize {
        self.known(&key).unwrap_or_else(|| {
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
                let (Variable { name, key, is_coded, .. }, rest) =
                    (&variables[variable], term - &Term::from([variable]));
                let is_covered = rest.is_empty() || terms[..at].iter().any(|earlier| earlier.is_superset(&rest));
                let has_reference = key.is_some() && is_covered && std::mem::replace(&mut has_constant, true);
                let labels = key.as_ref().map(|key| key.levels.iter().map(|level| level.label.clone()).collect());
                Part { name: name.clone(), labels, has_reference, is_coded: *is_coded }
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
        let levels = keys.iter().filter(|key| key.cities().is_none()).map(|key| key.levels.len()).sum();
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
