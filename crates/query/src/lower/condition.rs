//! Conditions. SQL's third truth value goes away here: a condition is the rows on which it is true, and those on which it
//! is false.

use std::borrow::Cow;
use std::cmp::Ordering;

use chrono::NaiveDate;

use super::{Rows, calendar};
use crate::budget::spend;
use crate::expr::MAX_CHOICES;
use crate::ratio::Ratio;
use crate::time::parse_moment;
use crate::tree::{Function, Literal, Period, Relation, Scalar};
use crate::{Expr, Filter, Op, Ranges, Refusal, Value};

/// On the rows that meet neither filter, the condition is NULL.
pub(super) struct Truth {
    pub yes: Filter,
    pub no: Filter,
}

impl Truth {
    fn never_null(yes: Filter) -> Self {
        Self { no: yes.clone().negated(), yes }
    }

    /// From the rows on which two things compare each way.
    fn by(relation: Relation, ways: impl IntoIterator<Item = (Ordering, Filter)>) -> Self {
        let (yes, no): (Vec<_>, Vec<_>) = ways.into_iter().partition(|(order, _)| relation.holds(*order));
        let [yes, no] = [yes, no].map(|ways| Filter::any(ways.into_iter().map(|(_, rows)| rows)));
        Self { yes, no }
    }

    pub fn into_value(self) -> Expr {
        self.choose([true, false].map(|truth| Expr::Constant(Value::Boolean(truth))))
    }

    pub fn into_number(self) -> Expr {
        self.choose([Expr::ONE, Expr::integer(0)])
    }

    fn choose(self, [if_true, if_false]: [Expr; 2]) -> Expr {
        let (Self { yes, no }, not_yes) = (&self, self.yes.clone().negated());
        let neither = if *no == not_yes { Filter::NOTHING } else { Filter::all([not_yes, no.clone().negated()]) };
        Expr::case([(yes.clone(), if_true), (no.clone(), if_false), (neither, Expr::NULL)])
    }

    fn negated(self) -> Self {
        Self { yes: self.no, no: self.yes }
    }

    fn all(parts: Vec<Self>) -> Self {
        let (yes, no): (Vec<_>, Vec<_>) = parts.into_iter().map(|Self { yes, no }| (yes, no)).unzip();
        Self { yes: Filter::all(yes), no: Filter::any(no) }
    }

    fn any(parts: Vec<Self>) -> Self {
        Self::all(parts.into_iter().map(Self::negated).collect()).negated()
    }
}

/// One side of a comparison.
pub(super) enum Operand<'a> {
    Value(Ratio),
    /// `started_at`, or the first day of its period.
    Clock(Option<Period>, &'a Scalar),
    /// Text or a moment, which is a time if the other side is one.
    Written(&'a Literal, &'a Scalar),
}

impl Rows {
    pub fn truth(&self, condition: &Scalar) -> Result<Truth, Refusal> {
        let Scalar::Call(function, arguments) = condition else {
            return self.truth_of(&self.value(condition)?, condition);
        };
        let parts = || arguments.iter().map(|part| self.truth(part)).collect::<Result<Vec<_>, _>>();
        let compared = |relations: &[Relation]| {
            let (subject, others) = (self.operand(&arguments[0])?, arguments[1..].iter().zip(relations.iter().cycle()));
            others
                .map(|(other, &how)| self.comparison(&subject, how, &self.operand(other)?, condition))
                .collect::<Result<_, _>>()
        };
        match function {
            Function::And => parts().map(Truth::all),
            Function::Or => parts().map(Truth::any),
            Function::Not => Ok(self.truth(&arguments[0])?.negated()),
            Function::IsNull => Ok(Truth::never_null(self.known(&arguments[0])?).negated()),
            Function::Compare(relation) => compared(&[*relation]).map(Truth::all),
            Function::Between => compared(&[Relation::AtLeast, Relation::AtMost]).map(Truth::all),
            Function::In => compared(&[Relation::Equal]).map(Truth::any),
            _ => self.truth_of(&self.value(condition)?, condition),
        }
    }

    /// The truth of a Boolean value.
    pub fn truth_of(&self, value: &Ratio, whole: &Scalar) -> Result<Truth, Refusal> {
        let choices = value.above.choices().ok_or_else(|| self.unchecked(whole))?;
        let known = choices.into_iter().filter(|(value, _)| *value != Value::Null);
        Ok(Truth::by(Relation::Equal, known.map(|(value, rows)| (value.cmp(&Value::Boolean(true)), rows))))
    }

    /// The rows on which something is not NULL.
    pub fn known(&self, of: &Scalar) -> Result<Filter, Refusal> {
        Ok(if self.is_driver(of) || self.is_moment(of) { Filter::EVERYTHING } else { self.value(of)?.known() })
    }

    pub fn operand<'a>(&self, scalar: &'a Scalar) -> Result<Operand<'a>, Refusal> {
        match scalar {
            _ if self.is_moment(scalar) => Ok(Operand::Clock(None, scalar)),
            Scalar::Call(Function::Truncate(period), of) if self.is_moment(&of[0]) => {
                Ok(Operand::Clock(Some(*period), scalar))
            }
            Scalar::Constant(literal @ (Literal::Text(_) | Literal::Moment(_))) => {
                Ok(Operand::Written(literal, scalar))
            }
            _ => self.value(scalar).map(Operand::Value),
        }
    }

    pub fn comparison(&self, a: &Operand, relation: Relation, b: &Operand, whole: &Scalar) -> Result<Truth, Refusal> {
        let value = |operand: &Operand| match operand {
            Operand::Value(value) => Ok(value.clone()),
            Operand::Clock(_, scalar) | Operand::Written(_, scalar) => self.value(scalar),
        };
        let (period, time) = match (a, b) {
            (Operand::Clock(period, _), Operand::Written(Literal::Moment(moment), _)) => (period, *moment),
            (Operand::Clock(period, _), Operand::Written(Literal::Text(text), _)) => (period, parse_moment(text)?),
            (Operand::Written(..), Operand::Clock(..)) => return self.comparison(b, relation.turned(), a, whole),
            _ => {
                let (a, b) = (value(a)?, value(b)?);
                if a.is_number() && b.is_number() {
                    return Ok(compare(&a, relation, &b));
                }
                return compare_labels(&a.above, relation, &b.above).ok_or_else(|| {
                    Refusal::expression(self.text(whole), "compare with a constant, and write a date as '2024-03-01'")
                });
            }
        };
        Ok(Truth::by(relation, calendar::order(*period, time)?))
    }
}

/// Compares two numbers.
pub(super) fn compare(a: &Ratio, relation: Relation, b: &Ratio) -> Truth {
    let reversed = relation.turned();
    if let Some(sets) = thresholds(a, b) {
        among(&a.above, relation, sets)
    } else if let Some(sets) = thresholds(b, a) {
        among(&b.above, reversed, sets)
    } else {
        let difference = a.clone().plus(Op::Subtract, b.clone());
        let signs = || around(0, 1);
        let forwards = among(&difference.above, relation, signs());
        if difference.has_positive_denominator() {
            return forwards;
        }
        let backwards = among(&difference.above, reversed, signs());
        let [negative, _, positive] = signs().map(|(_, set)| difference.denominator().among(set));
        let negative = if difference.denominator().bounds(u64::MAX).low < 0 { negative } else { Filter::NOTHING };
        let either = |a, b| Filter::any([Filter::all([positive.clone(), a]), Filter::all([negative.clone(), b])]);
        Truth { yes: either(forwards.yes, backwards.yes), no: either(forwards.no, backwards.no) }
    }
}

/// The integers that are below a fraction, equal to it, and above it.
fn around(numerator: i128, denominator: i128) -> [(Ordering, Ranges); 3] {
    let floor = numerator.div_euclid(denominator);
    let [equal, above] =
        [i128::from(numerator % denominator != 0), 1].map(|up| Ranges::position(floor.saturating_add(up)));
    [
        (Ordering::Less, Ranges::between(0, equal)),
        (Ordering::Equal, Ranges::between(equal, above)),
        (Ordering::Greater, Ranges::from(above)),
    ]
}

/// Where a numerator must lie to compare each way with a constant, if its denominator is constant too.
fn thresholds(of: &Ratio, constant: &Ratio) -> Option<[(Ordering, Ranges); 3]> {
    let numerator = constant.above.as_integer()?.checked_mul(of.scale()?)?;
    (numerator.unsigned_abs() >> 62 == 0).then_some(around(numerator, constant.scale()?))
}

fn among(of: &Expr, relation: Relation, sets: [(Ordering, Ranges); 3]) -> Truth {
    let chosen = sets.into_iter().filter(|(order, _)| relation.holds(*order));
    let set = chosen.fold(Ranges::default(), |set, (_, more)| set.combine(&more, |a, b| a || b));
    let yes = of.among(set.clone());
    if of.is_nullable() { Truth { yes, no: of.among(set.complement()) } } else { Truth::never_null(yes) }
}

fn compare_labels(a: &Expr, relation: Relation, b: &Expr) -> Option<Truth> {
    let (left, right) = (arms(a)?, arms(b)?);
    (left.len() * right.len() <= MAX_CHOICES).then_some(())?;
    spend(left.len() * right.len());
    let mut ways = Vec::new();
    for ((a, first), (b, second)) in left.iter().flat_map(|a| right.iter().map(move |b| (a, b))) {
        let order = match (&**a, &**b) {
            (Value::Null, _) | (_, Value::Null) => continue,
            (Value::Date(date), Value::Text(text)) => date.cmp(&as_date(text)?),
            (Value::Text(text), Value::Date(date)) => as_date(text)?.cmp(date),
            (a, b) => a.goes_with(b).then(|| a.cmp(b))?,
        };
        ways.push((relation.holds(order), [&**first, &**second]));
    }
    let rows = |truth| {
        Filter::any(ways.iter().filter(|way| way.0 == truth).map(|(_, both)| Filter::all(both.map(Filter::clone))))
    };
    let is_total = ways.len() == left.len() * right.len();
    Some(if is_total { Truth::never_null(rows(true)) } else { Truth { yes: rows(true), no: rows(false) } })
}

/// Its [choices](Expr::choices), which a column such as the city has ready.
fn arms(of: &Expr) -> Option<Vec<(Cow<'_, Value>, Cow<'_, Filter>)>> {
    let arms = if let Expr::Case(arms) = of { &arms[..] } else { &[] };
    let ready = arms.iter().map(|(rows, arm)| match arm {
        Expr::Constant(label) => Some((Cow::Borrowed(label), Cow::Borrowed(rows))),
        _ => None,
    });
    let listed =
        || Some(of.choices()?.into_iter().map(|(label, rows)| (Cow::Owned(label), Cow::Owned(rows))).collect());
    ready.collect::<Option<Vec<_>>>().filter(|ready| !ready.is_empty()).or_else(listed)
}

fn as_date(text: &str) -> Option<String> {
    text.parse::<NaiveDate>().ok().map(|date| date.to_string()).filter(|date| date.len() == "2024-03-01".len())
}
