//! Formulas as R writes them. A variable is parsed as SQL, so terms and keys are spelt alike.

mod terms;

use self::terms::{Expansion, Term, split};
use crate::guard::{Marks, Selection};
use crate::key::MAX_CELLS;
use crate::ratio::Ratio;
use crate::regression::{Block, MAX_SCORES, Part, Shifted, WIDEST};
use crate::sql::{self, Call, Scope};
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
    /// R tells variables apart by name: `x:I(x)` is a square, where `x:x` is `x`.
    fn identity(&self) -> (String, &Ratio) {
        (self.name.to_lowercase().replace([' ', '"'], ""), &self.value)
    }
}

pub(crate) fn plan(
    schema: &Schema,
    formula: &str,
    filter: Option<&str>,
    errors: StandardErrors,
) -> Result<Regression, Refusal> {
    let malformed = || Refusal::Term(formula.to_owned());
    let [(_, left), (_, right)] = split(formula, &['~'])[..] else { return Err(malformed()) };
    let mut variables = vec![variable(schema, left, false)?];
    if variables[0].key.is_some() {
        return Err(Refusal::Term(format!("{left} as the response")));
    }
    let (right, absorbed) = match split(right, &['|'])[..] {
        [(_, right)] => (right, None),
        [(_, right), (_, absorbed)] => (right, Some(variable(schema, absorbed, true)?)),
        _ => return Err(malformed()),
    };
    let number = |text: &str| {
        let new = variable(schema, text, false)?;
        let known = variables.iter().position(|it| it.identity() == new.identity());
        variables.extend(known.is_none().then_some(new));
        Ok(known.unwrap_or(variables.len() - 1))
    };
    let mut expansion = Expansion { variable: number, has_intercept: true };
    let mut terms = expansion.terms(right)?;
    let has_intercept = expansion.has_intercept || absorbed.is_some();
    terms.retain(|term| *term != Term::from([0]));

    let used = || terms.iter().flatten().chain(&[0]).map(|&at| &variables[at]).chain(&absorbed);
    let chosen = Scope::of_trips(schema).filter(filter.map(sql::expression).transpose()?.as_ref())?;
    // As in R, this counts a variable whose terms were all taken out.
    let known = variables.iter().chain(&absorbed).map(|variable| variable.value.known());
    let filter = Filter::all([chosen].into_iter().chain(known));
    let mut model = Model::default();
    model.number(variables[0].value.above.clone());
    let absorbed_key = absorbed.as_ref().and_then(|variable| variable.key.clone()).map(|key| model.factor(key));
    let blocks = model.blocks(&variables, &terms, has_intercept)?;
    let (groupings, tested) = model.groupings(used().filter(|variable| variable.key.is_none()))?;
    let unfixed = model.unfixed(&filter, used())?;
    let regression = Regression {
        filter,
        numbers: model.numbers.iter().map(|number| number.shifted()).collect(),
        groupings,
        tested,
        terms: [model.marks.terms, unfixed].concat(),
        errors,
        shifts: model.numbers,
        scale: variables[0].value.scale().unwrap_or(1),
        has_intercept,
        absorbed: absorbed_key,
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

/// Text and conditions are factors, as in R.
fn variable(schema: &Schema, text: &str, is_absorbed: bool) -> Result<Variable, Refusal> {
    let unsupported = || Refusal::Term(if text.is_empty() { "an empty term" } else { text }.to_owned());
    let expr = sql::variable(text).map_err(|_| unsupported())?;
    let call = Call::plain(&expr);
    let (inner, is_factor) = match call.as_ref().map(|(name, arguments)| (name.as_str(), &arguments[..])) {
        Some(("factor", [inner])) => (*inner, true),
        Some(("i", [inner])) => (*inner, is_absorbed),
        _ if call.is_some() || Call::is_name(&expr) => (&expr, is_absorbed),
        _ => return Err(unsupported()),
    };
    // R puts no spaces around these two signs.
    let name = if text.contains('^') { text.to_owned() } else { expr.to_string().replace(" / ", "/") };
    let value = Scope::of_terms(schema).value(inner)?;
    let key = match (is_factor || !value.is_number(), &value.below) {
        (true, None) => Some(Key::new(name.clone(), &value.above)?),
        (true, Some(_)) => return Err(Refusal::Key(name)),
        (false, _) => value.scale().map(|_| None).ok_or(Refusal::Fraction(name.clone()))?,
    };
    Ok(Variable { name, value, key })
}

/// What the terms need summed.
#[derive(Default)]
struct Model {
    numbers: Vec<Shifted>,
    factors: Vec<Key>,
    marks: Marks,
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
                self.marks.value(above, &Filter::EVERYTHING);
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

    /// The groupings whose sums are opened, and those that are only tested. A choice inside a number is a factor to these.
    fn groupings<'a>(
        &mut self,
        numbers: impl Iterator<Item = &'a Variable>,
    ) -> Result<(Vec<Grouping>, Vec<Grouping>), Refusal> {
        let levels = self.factors.iter().filter(|key| !key.is_city()).map(|key| key.levels.len()).sum();
        Refusal::at_most(MAX_LEVELS_BESIDE_CITY, levels, "levels of factors other than city")?;
        let mut keys = self.factors.clone();
        for Variable { name, value, .. } in numbers {
            let mut marks = Marks::default();
            marks.value(&value.above, &Filter::EVERYTHING);
            self.marks.value(&value.above, &Filter::EVERYTHING);
            for arms in marks.sets {
                let rest = Filter::any(arms.clone()).negated();
                let level = |(at, rows)| Level { label: Value::Text(format!(" (case {})", at + 1)), rows };
                let levels = Vec::from_iter(arms.into_iter().chain([rest]).enumerate().map(level));
                keys.extend(keys.iter().all(|key| key.levels != levels).then(|| Key { name: name.clone(), levels }));
            }
        }
        Refusal::at_most(MAX_KEYS, keys.len() + self.marks.terms.len(), "factors, conditions and products")?;
        let pairs = (0..keys.len()).flat_map(|a| (a + 1..keys.len()).map(move |b| vec![a, b]));
        let (mut opened, mut tested) = (Vec::new(), Vec::new());
        for members in [Vec::new()].into_iter().chain((0..keys.len()).map(|key| vec![key])).chain(pairs) {
            let list = if members.iter().all(|&key| key < self.factors.len()) { &mut opened } else { &mut tested };
            list.push(Grouping::new(members.into_iter().map(|key| keys[key].clone()).collect())?);
        }
        let cells = opened.iter().chain(&tested).map(Grouping::cells).sum();
        Refusal::at_most(MAX_CELLS, cells, "levels and pairs of levels")?;
        Ok((opened, tested))
    }

    /// Each number is multiplied by every other, and so summed over each arm of any of them.
    fn unfixed<'a>(&self, filter: &Filter, used: impl Iterator<Item = &'a Variable>) -> Result<Vec<Expr>, Refusal> {
        let (factors, numbers): (Vec<_>, Vec<_>) = used.partition(|variable| variable.key.is_some());
        let mut marks = Marks::default();
        for number in numbers {
            marks.sums(&number.value.above, self.marks.sets.iter().flatten().chain([&Filter::EVERYTHING]));
        }
        marks.unfixed(&Selection {
            filter,
            telling: &[],
            keys: factors.iter().map(|factor| factor.value.above.clone()).collect(),
        })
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
