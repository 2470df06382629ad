//! Conditions. SQL's third truth value goes away here: a condition is the rows on which it is true, and those on which it
//! is false.

use std::borrow::Cow;
use std::cmp::Ordering;

use chrono::NaiveDate;
use sqlparser::ast::{self, BinaryOperator, InTarget, UnaryOperator};

use super::{Scope, bare, calendar, constant};
use crate::budget::spend;
use crate::expr::MAX_CHOICES;
use crate::ratio::Ratio;
use crate::{Expr, Filter, Op, Ranges, Refusal, Value};

/// Which ways the left side may compare with the right.
type Relation = fn(Ordering) -> bool;

/// On the rows that meet neither filter, the condition is NULL.
pub(crate) struct Truth {
    pub yes: Filter,
    pub no: Filter,
}

impl Truth {
    fn never_null(yes: Filter) -> Self {
        Self { no: yes.clone().negated(), yes }
    }

    /// From the rows on which two things compare each way.
    fn by(relation: impl Fn(Ordering) -> bool, ways: impl IntoIterator<Item = (Ordering, Filter)>) -> Self {
        let (yes, no): (Vec<_>, Vec<_>) = ways.into_iter().partition(|(order, _)| relation(*order));
        let [yes, no] = [yes, no].map(|ways| Filter::any(ways.into_iter().map(|(_, rows)| rows)));
        Self { yes, no }
    }

    /// `None` if the value is not a Boolean.
    pub(super) fn of(value: &Expr) -> Option<Self> {
        value.sample().goes_with(&Value::Boolean(true)).then_some(())?;
        let known = value.choices()?.into_iter().filter(|(value, _)| *value != Value::Null);
        Some(Self::by(Ordering::is_eq, known.map(|(value, rows)| (value.cmp(&Value::Boolean(true)), rows))))
    }

    pub(super) fn into_value(self) -> Expr {
        let (Self { yes, no }, truth) = (self, |truth| Expr::Constant(Value::Boolean(truth)));
        let not_yes = yes.clone().negated();
        let neither = if no == not_yes { Filter::NOTHING } else { Filter::all([not_yes, no.clone().negated()]) };
        Expr::case([(yes, truth(true)), (no, truth(false)), (neither, Expr::NULL)])
    }

    fn unless(self, negated: bool) -> Self {
        if negated { Self { yes: self.no, no: self.yes } } else { self }
    }

    fn all(parts: Vec<Self>) -> Self {
        let (yes, no): (Vec<_>, Vec<_>) = parts.into_iter().map(|Self { yes, no }| (yes, no)).unzip();
        Self { yes: Filter::all(yes), no: Filter::any(no) }
    }

    fn any(parts: Vec<Self>) -> Self {
        Self::all(parts.into_iter().map(|part| part.unless(true)).collect()).unless(true)
    }
}

impl Scope<'_> {
    /// The rows that a WHERE chooses, or a missing one.
    pub fn filter(&mut self, condition: Option<&ast::Expr>) -> Result<Filter, Refusal> {
        condition.map_or(Ok(Filter::EVERYTHING), |condition| Ok(self.truth(condition)?.yes))
    }

    pub(super) fn truth(&mut self, expr: &ast::Expr) -> Result<Truth, Refusal> {
        let not_a_condition = || constant::expected(expr, "a condition");
        if !is_condition(bare(expr)) {
            return Truth::of(&self.value(expr)?.above).ok_or_else(not_a_condition);
        }
        self.nested(|scope| match bare(expr) {
            ast::Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => {
                let parts =
                    chain(bare(expr), op).into_iter().map(|part| scope.truth(part)).collect::<Result<_, _>>()?;
                Ok(if *op == BinaryOperator::And { Truth::all(parts) } else { Truth::any(parts) })
            }
            ast::Expr::UnaryOp { expr, .. } => Ok(scope.truth(expr)?.unless(true)),
            ast::Expr::BinaryOp { left, op, right } => {
                scope.comparison(left, relation(op).ok_or_else(not_a_condition)?, right)
            }
            // The parser reads `a = b IN (c)` from the left, and DuckDB does not.
            ast::Expr::Between { expr, .. } | ast::Expr::In { expr, .. } if is_condition(expr) => {
                Err(constant::expected(expr, "brackets around a condition before IN or BETWEEN"))
            }
            ast::Expr::Between { expr, negated, low, high } => {
                let ends =
                    [scope.comparison(expr, Ordering::is_ge, low)?, scope.comparison(expr, Ordering::is_le, high)?];
                Ok(Truth::all(ends.into()).unless(*negated))
            }
            ast::Expr::In { expr, target: InTarget::List(list), negated, global: false } => {
                let options = list.iter().map(|option| scope.comparison(expr, Ordering::is_eq, option));
                Ok(Truth::any(options.collect::<Result<_, _>>()?).unless(*negated))
            }
            ast::Expr::IsNotNull(of) => Ok(Truth::never_null(scope.known(of)?)),
            ast::Expr::IsNull(of) => Ok(Truth::never_null(scope.known(of)?).unless(true)),
            _ => Err(Refusal::Expression(expr.to_string())),
        })
    }

    /// The rows on which something is not NULL.
    pub(super) fn known(&mut self, of: &ast::Expr) -> Result<Filter, Refusal> {
        let is_there = self.is_driver(of) || (self.sees_trips() && calendar::is_moment(of));
        Ok(if is_there { Filter::EVERYTHING } else { self.value(of)?.known() })
    }

    pub(super) fn comparison(&mut self, a: &ast::Expr, relation: Relation, b: &ast::Expr) -> Result<Truth, Refusal> {
        match (calendar::order(a, b), calendar::order(b, a)) {
            (Some(ways), _) if self.sees_trips() => Ok(Truth::by(relation, ways?)),
            (_, Some(ways)) if self.sees_trips() => Ok(Truth::by(|order| relation(order.reverse()), ways?)),
            _ => compare(&self.value(a)?, relation, &self.value(b)?)
                .ok_or_else(|| Refusal::Expression(format!("comparing {a} with {b}"))),
        }
    }
}

pub(super) fn is_condition(expr: &ast::Expr) -> bool {
    match expr {
        ast::Expr::BinaryOp { op, .. } => {
            matches!(op, BinaryOperator::And | BinaryOperator::Or) || relation(op).is_some()
        }
        ast::Expr::UnaryOp { op, .. } => *op == UnaryOperator::Not,
        ast::Expr::Between { .. } | ast::Expr::In { .. } | ast::Expr::IsNull(_) | ast::Expr::IsNotNull(_) => true,
        _ => false,
    }
}

/// The operands of `a AND b AND c`. The parser limits nesting but not the length of a chain, so this must not recurse.
fn chain<'a>(mut expr: &'a ast::Expr, joint: &BinaryOperator) -> Vec<&'a ast::Expr> {
    let mut parts = Vec::new();
    while let ast::Expr::BinaryOp { left, op, right } = expr
        && op == joint
    {
        parts.push(&**right);
        expr = left;
    }
    parts.push(expr);
    parts.reverse();
    parts
}

fn relation(op: &BinaryOperator) -> Option<Relation> {
    Some(match op {
        BinaryOperator::Eq => Ordering::is_eq,
        BinaryOperator::NotEq => Ordering::is_ne,
        BinaryOperator::Lt => Ordering::is_lt,
        BinaryOperator::LtEq => Ordering::is_le,
        BinaryOperator::Gt => Ordering::is_gt,
        BinaryOperator::GtEq => Ordering::is_ge,
        _ => return None,
    })
}

/// `None` if the two are of different types.
pub(super) fn compare(a: &Ratio, relation: Relation, b: &Ratio) -> Option<Truth> {
    if !a.is_number() || !b.is_number() {
        return compare_labels(&a.above, relation, &b.above);
    }
    let reversed = |order: Ordering| relation(order.reverse());
    let truth = if let Some(sets) = thresholds(a, b) {
        among(&a.above, relation, sets)
    } else if let Some(sets) = thresholds(b, a) {
        among(&b.above, reversed, sets)
    } else {
        let difference = a.clone().plus(Op::Subtract, b.clone());
        let signs = || around(0, 1);
        let forwards = among(&difference.above, relation, signs());
        if difference.has_positive_denominator() {
            return Some(forwards);
        }
        let backwards = among(&difference.above, reversed, signs());
        let [negative, _, positive] = signs().map(|(_, set)| difference.denominator().among(set));
        let negative = if difference.denominator().bounds(u64::MAX).low < 0 { negative } else { Filter::NOTHING };
        let either = |a, b| Filter::any([Filter::all([positive.clone(), a]), Filter::all([negative.clone(), b])]);
        Truth { yes: either(forwards.yes, backwards.yes), no: either(forwards.no, backwards.no) }
    };
    Some(truth)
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

fn among(of: &Expr, relation: impl Fn(Ordering) -> bool, sets: [(Ordering, Ranges); 3]) -> Truth {
    let chosen = sets.into_iter().filter(|(order, _)| relation(*order));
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
        ways.push((relation(order), [&**first, &**second]));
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
