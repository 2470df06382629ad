//! SQL's expressions, spelt with arithmetic and choices.

use std::cmp::Ordering;

use sqlparser::ast::{self, BinaryOperator, CaseWhen, CastKind, DataType, UnaryOperator};

use super::condition::{Truth, compare, is_condition};
use super::{Call, Scope, bare, calendar, column_name, commas, constant};
use crate::key::column;
use crate::ratio::Ratio;
use crate::{Attribute, Expr, Filter, LOG_FRACTION_BITS, Op, Refusal, Value};

/// How many parts an expression may have once its functions are spelt out.
const MAX_PARTS: usize = 1 << 13;

impl Scope<'_> {
    pub(super) fn is_driver(&self, expr: &ast::Expr) -> bool {
        column_name(expr).is_some_and(|(table, name)| matches!(self.column(table, &name), Ok(None)))
    }

    pub fn value(&mut self, expr: &ast::Expr) -> Result<Ratio, Refusal> {
        let value = self.nested(|scope| scope.of_cells(expr)?.map_or_else(|| scope.spell(expr), Ok))?;
        let mut parts = 0;
        for side in value.below.iter().chain([&value.above]) {
            side.visit(&mut |_| {
                parts += 1;
                parts <= MAX_PARTS
            });
        }
        Refusal::at_most(MAX_PARTS, parts, "parts in one expression")?;
        Ok(value)
    }

    pub fn number(&mut self, expr: &ast::Expr) -> Result<Ratio, Refusal> {
        let value = self.value(expr)?;
        if value.is_number() { Ok(value) } else { Err(constant::expected(expr, "a number")) }
    }

    fn integer(&mut self, expr: &ast::Expr) -> Result<Expr, Refusal> {
        let Ratio { above, below: None } = self.number(expr)? else {
            return Err(constant::expected(expr, "a whole number"));
        };
        Ok(above)
    }

    fn spell(&mut self, expr: &ast::Expr) -> Result<Ratio, Refusal> {
        let unsupported = || Refusal::Expression(expr.to_string());
        if let Some((table, name)) = column_name(expr) {
            return self.column(table, &name)?.ok_or(Refusal::SinglesOut(name));
        } else if let Some(part) = self.sees_trips().then(|| calendar::part(expr)).flatten() {
            return Ok(part.into());
        } else if is_condition(bare(expr)) {
            return Ok(self.truth(expr)?.into_value().into());
        }
        match bare(expr) {
            ast::Expr::Value(_) | ast::Expr::TypedString(_) => literal(expr),
            ast::Expr::UnaryOp { op: UnaryOperator::Plus, expr } => self.number(expr),
            ast::Expr::UnaryOp { op: UnaryOperator::Minus, expr } => Ok(negative(self.number(expr)?)),
            ast::Expr::BinaryOp { left, op, right } => Ok(match op {
                BinaryOperator::Plus => self.number(left)?.plus(Op::Add, self.number(right)?),
                BinaryOperator::Minus => self.number(left)?.plus(Op::Subtract, self.number(right)?),
                BinaryOperator::Multiply => self.number(left)?.times(self.number(right)?),
                BinaryOperator::Divide => self.number(left)?.over(self.number(right)?),
                BinaryOperator::DuckIntegerDivide => self.integer(left)?.with(Op::Divide, self.integer(right)?).into(),
                BinaryOperator::Modulo => self.integer(left)?.with(Op::Remainder, self.integer(right)?).into(),
                _ => return Err(unsupported()),
            }),
            ast::Expr::Case { operand, conditions, else_result, .. } => {
                let mut arms = Vec::new();
                for CaseWhen { condition, result } in conditions {
                    let truth = match operand {
                        Some(operand) => self.comparison(operand, Ordering::is_eq, condition)?,
                        None => self.truth(condition)?,
                    };
                    arms.push((truth.yes, self.value(result)?));
                }
                arms.extend(
                    else_result
                        .as_ref()
                        .map(|last| self.value(last))
                        .transpose()?
                        .map(|last| (Filter::EVERYTHING, last)),
                );
                first_of(arms).ok_or_else(unsupported)
            }
            ast::Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr: inner, data_type, format: None } => {
                if *data_type == DataType::Date && constant::literal(inner).is_some() {
                    return literal(expr);
                }
                cast(self.value(inner)?, data_type).ok_or_else(unsupported)
            }
            _ => self.function(expr)?.ok_or_else(unsupported),
        }
    }

    /// `None` is the driver.
    fn column(&self, table: Option<String>, name: &str) -> Result<Option<Ratio>, Refusal> {
        let is_shadowed = table.is_none() && self.from.shadowed.iter().any(|alias| alias.eq_ignore_ascii_case(name));
        let is_ours = table.is_none_or(|table| table == self.from.alias.as_deref().unwrap_or("trips"));
        let found = match &self.from.columns {
            Some(columns) => columns.iter().find(|column| column.0.eq_ignore_ascii_case(name)).map(|it| it.1.clone()),
            None if name == "driver_id" => Some(None),
            None if name == "started_at" => return Err(Refusal::Expression(name.to_owned())),
            None => column(self.schema, name).map(|column| Some(column.into())),
        };
        if is_shadowed && found.is_some() {
            return Err(Refusal::Clause(format!("HAVING on {name}, which is both a column and an alias,")));
        }
        found.filter(|_| is_ours).ok_or_else(|| {
            let of_trips = ["started_at", "city", "platform", "service"].into_iter();
            let columns = match &self.from.columns {
                Some(columns) => commas(columns.iter().map(|(name, _)| name)),
                None => commas(of_trips.chain(Attribute::NUMBERS.map(Attribute::column))),
            };
            Refusal::UnknownColumn { name: name.to_owned(), columns }
        })
    }

    /// `None` if there is no such function of such arguments.
    fn function(&mut self, expr: &ast::Expr) -> Result<Option<Ratio>, Refusal> {
        let Some((name, arguments)) = Call::plain(expr) else { return Ok(None) };
        let last = |value: Ratio| (Filter::EVERYTHING, value);
        Ok(match (name.as_str(), &arguments[..]) {
            ("if", [test, a, b]) => first_of(vec![(self.truth(test)?.yes, self.value(a)?), last(self.value(b)?)]),
            ("nullif", [a, b]) => {
                first_of(vec![(self.comparison(a, Ordering::is_eq, b)?.yes, Expr::NULL.into()), last(self.value(a)?)])
            }
            ("pow" | "power", [base, exponent]) => {
                let exponent = constant::count(exponent).ok().filter(|exponent| (1..=4).contains(exponent));
                vec![self.number(base)?; exponent.unwrap_or(0)].into_iter().reduce(Ratio::times)
            }
            ("log" | "ln" | "log1p", [of]) if self.is_formula => {
                let of = self.integer(of)?.with(Op::Add, Expr::integer((name == "log1p").into()));
                Some(Ratio { above: Expr::Log(of.into()), below: Some(Expr::integer(1 << LOG_FRACTION_BITS)) })
            }
            ("abs", [of]) => {
                let of = self.number(of)?;
                let below_zero = compare(&of, Ordering::is_lt, &Expr::integer(0).into());
                below_zero.and_then(|Truth { yes, .. }| first_of(vec![(yes, negative(of.clone())), last(of)]))
            }
            ("coalesce", [_, ..]) | ("ifnull", [_, _]) => {
                let arms = arguments.iter().map(|argument| self.value(argument).map(|value| (value.known(), value)));
                first_of(arms.collect::<Result<_, _>>()?)
            }
            ("least" | "greatest", [_] | [_, _] | [_, _, _]) => {
                let beats = if name == "least" { Ordering::is_lt } else { Ordering::is_gt };
                // These two pass over NULL.
                let better = |a: Ratio, b: Ratio| {
                    let wins = Filter::any([compare(&b, beats, &a)?.yes, a.known().negated()]);
                    first_of(vec![(wins, b), last(a)])
                };
                let mut values = arguments.iter().map(|argument| self.number(argument));
                let first = values.next().transpose()?;
                values.try_fold(first, |best, next| next.map(|next| better(best?, next)))?
            }
            _ => None,
        })
    }
}

fn negative(Ratio { above, below }: Ratio) -> Ratio {
    Ratio { above: Expr::integer(0).with(Op::Subtract, above), below }
}

/// The value of the first arm whose filter is met, or else NULL. `None` if the arms are of different types.
fn first_of(arms: Vec<(Filter, Ratio)>) -> Option<Ratio> {
    let kind = arms.iter().map(|(_, arm)| arm.above.sample()).min()?;
    arms.iter().all(|(_, arm)| arm.above.sample().goes_with(&kind)).then_some(())?;
    let (mut rest, mut exclusive) = (Filter::EVERYTHING, Vec::new());
    for (filter, arm) in arms.into_iter().chain([(Filter::EVERYTHING, Expr::NULL.into())]) {
        exclusive.push((Filter::all([rest.clone(), filter.clone()]), arm));
        rest = Filter::all([rest, filter.negated()]);
    }
    Some(Ratio::case(exclusive))
}

fn literal(expr: &ast::Expr) -> Result<Ratio, Refusal> {
    let value = match constant::literal(expr) {
        Some(ast::Value::Null) => Value::Null,
        Some(ast::Value::Boolean(truth)) => Value::Boolean(*truth),
        Some(ast::Value::Number(digits, _)) => {
            let (above, below) = constant::decimal(expr)?;
            return Ok(Ratio {
                above: Expr::integer(above),
                below: digits.contains('.').then(|| Expr::integer(below)),
            });
        }
        Some(_) => Value::Text(constant::text(expr)?.to_owned()),
        None => match constant::moment(expr)? {
            moment if moment == moment.date().into() => Value::Date(moment.date().to_string()),
            _ => return Err(constant::expected(expr, "a date such as '2024-03-01'")),
        },
    };
    Ok(Expr::Constant(value).into())
}

/// Only casts that round nothing.
fn cast(value: Ratio, to: &DataType) -> Option<Ratio> {
    let is_whole =
        matches!(to, DataType::Int(None) | DataType::Integer(None) | DataType::BigInt(None) | DataType::HugeInt);
    let is_fraction = matches!(to, DataType::Double(_) | DataType::DoublePrecision);
    let number = match value.above.sample() {
        Value::Boolean(_) => {
            let Truth { yes, no } = Truth::of(&value.above)?;
            first_of(vec![(yes, Expr::ONE.into()), (no, Expr::integer(0).into())])?
        }
        _ => value.is_number().then_some(value)?,
    };
    match number.below {
        None if is_whole => Some(number),
        _ => is_fraction.then(|| Ratio { below: Some(number.denominator()), above: number.above }),
    }
}
