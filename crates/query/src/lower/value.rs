//! Scalars, spelt with arithmetic and choices.

use super::condition::{Operand, compare};
use super::{Column, Rows};
use crate::ratio::Ratio;
use crate::shown::Shown;
use crate::tree::{Function, Literal, Relation, Scalar, Sign};
use crate::{Expr, Filter, LOG_FRACTION_BITS, Op, Refusal, Value};

/// How many parts an expression may have once its functions are spelt out.
const MAX_PARTS: usize = 1 << 12;

impl Rows {
    /// A column of the answer. What needs no secrecy, and may be too large for the field, is left to be done in the clear.
    pub fn shown(&self, scalar: &Scalar) -> Result<Shown, Refusal> {
        let (function, arguments) = match scalar {
            Scalar::Column(at) if let Column::Shown(shown) = &self.columns[*at] => return Ok(shown.clone()),
            Scalar::Call(Function::Arithmetic(Sign::Divide | Sign::Remainder), _) => {
                return self.value(scalar).map(Shown::Exact);
            }
            Scalar::Call(it @ (Function::Arithmetic(_) | Function::Round(_) | Function::Sqrt | Function::List), of) => {
                (*it, of)
            }
            _ => return self.value(scalar).map(Shown::Exact),
        };
        let arguments = arguments.iter().map(|it| self.shown(it)).collect::<Result<Vec<_>, _>>()?;
        Ok(match (function, &arguments[..]) {
            (Function::Arithmetic(sign), [Shown::Exact(a), Shown::Exact(b)]) => {
                limited(arithmetic(sign, a.clone(), b.clone()))?.into()
            }
            (Function::Arithmetic(sign), [a, b]) => a.clone().with(sign, b.clone()),
            // A fraction is opened as it is. An integer is rounded to hide its last digits.
            (Function::Round(digits), [Shown::Exact(of @ Ratio { below: None, .. })]) => {
                limited(rounded(of.clone(), digits))?.into()
            }
            (Function::Round(digits), [of]) => Shown::Round(of.clone().into(), digits),
            (Function::Sqrt, [of]) => Shown::Sqrt(of.clone().into()),
            _ => Shown::List(arguments),
        })
    }

    pub fn value(&self, scalar: &Scalar) -> Result<Ratio, Refusal> {
        match scalar {
            Scalar::Constant(constant) => Ok(literal(constant)),
            Scalar::Column(at) if let Column::Shown(Shown::Exact(value)) = &self.columns[*at] => Ok(value.clone()),
            Scalar::Call(function, arguments) => limited(self.call(*function, arguments, scalar)?),
            _ => Err(self.unchecked(scalar)),
        }
    }

    /// For what checking lets no tree have. A question must not be able to stop a node, even if that has a hole.
    pub fn unchecked(&self, scalar: &Scalar) -> Refusal {
        Refusal::expression(self.text(scalar), "write it more simply")
    }

    fn call(&self, function: Function, arguments: &[Scalar], whole: &Scalar) -> Result<Ratio, Refusal> {
        let (first, rest) = (&arguments[0], &arguments[1..]);
        let values = || arguments.iter().map(|it| self.value(it)).collect::<Result<Vec<_>, _>>();
        Ok(match function {
            Function::Arithmetic(sign) => arithmetic(sign, self.value(first)?, self.value(&rest[0])?),
            Function::Case => self.arms(arguments, |condition| Ok(self.truth(condition)?.yes))?,
            Function::Switch => {
                let subject = self.operand(first)?;
                self.arms(rest, |value| {
                    Ok(self.comparison(&subject, Relation::Equal, &self.operand(value)?, whole)?.yes)
                })?
            }
            Function::NullIf => {
                let value = self.value(first)?;
                let same =
                    self.comparison(&Operand::Value(value.clone()), Relation::Equal, &self.operand(&rest[0])?, whole)?;
                first_of(vec![(same.yes, Expr::NULL.into()), (Filter::EVERYTHING, value)])
            }
            Function::Coalesce => first_of(values()?.into_iter().map(|value| (value.known(), value)).collect()),
            Function::Least => best(values()?, Relation::Less),
            Function::Greatest => best(values()?, Relation::Greater),
            Function::Abs => {
                let of = self.value(first)?;
                first_of(vec![
                    (is_negative(&of), arithmetic(Sign::Minus, zero(), of.clone())),
                    (Filter::EVERYTHING, of),
                ])
            }
            Function::Power(exponent) => {
                vec![self.value(first)?; exponent].into_iter().fold(Expr::ONE.into(), Ratio::times)
            }
            Function::Round(digits) => rounded(self.value(first)?, digits),
            Function::Log => Ratio {
                above: Expr::Log(self.value(first)?.above.into()),
                below: Some(Expr::integer(1 << LOG_FRACTION_BITS)),
            },
            Function::ToInteger => self.number(first)?,
            Function::ToFraction => {
                self.number(first).map(|it| Ratio { below: Some(it.denominator()), above: it.above })?
            }
            Function::Part(part) => super::calendar::part(part).into(),
            Function::Truncate(period) if self.is_moment(first) => self.periods(period)?.into(),
            Function::Truncate(_) => self.value(first)?,
            Function::Compare(_)
            | Function::And
            | Function::Or
            | Function::Not
            | Function::IsNull
            | Function::Between
            | Function::In => self.truth(whole)?.into_value().into(),
            Function::Sqrt | Function::List => return Err(self.unchecked(whole)),
        })
    }

    /// A number, or a condition as one.
    fn number(&self, of: &Scalar) -> Result<Ratio, Refusal> {
        let value = self.value(of)?;
        Ok(if value.is_number() { value } else { self.truth_of(&value, of)?.into_number().into() })
    }

    /// Some tests, each followed by its result, and last what is left.
    fn arms(&self, arms: &[Scalar], test: impl Fn(&Scalar) -> Result<Filter, Refusal>) -> Result<Ratio, Refusal> {
        let arm = |arm: &[Scalar]| match arm {
            [when, then] => Ok((test(when)?, self.value(then)?)),
            _ => Ok((Filter::EVERYTHING, self.value(&arm[0])?)),
        };
        arms.chunks(2).map(arm).collect::<Result<_, _>>().map(first_of)
    }
}

fn limited(value: Ratio) -> Result<Ratio, Refusal> {
    let mut parts = 0;
    for side in value.below.iter().chain([&value.above]) {
        side.visit(&mut |_| {
            parts += 1;
            parts <= MAX_PARTS
        });
    }
    Refusal::at_most(MAX_PARTS, parts, "or more parts in one expression").map(|()| value)
}

fn literal(literal: &Literal) -> Ratio {
    let constant = match literal {
        Literal::Null => Value::Null,
        Literal::Boolean(truth) => Value::Boolean(*truth),
        Literal::Integer(integer) => Value::Integer(*integer),
        Literal::Decimal(above, below) => {
            return Ratio { above: Expr::integer(*above), below: Some(Expr::integer(*below)) };
        }
        Literal::Text(text) => Value::Text(text.clone()),
        Literal::Moment(moment) => Value::Date(moment.date().to_string()),
    };
    Expr::Constant(constant).into()
}

fn zero() -> Ratio {
    Expr::integer(0).into()
}

fn arithmetic(sign: Sign, a: Ratio, b: Ratio) -> Ratio {
    match sign {
        Sign::Plus => a.plus(Op::Add, b),
        Sign::Minus => a.plus(Op::Subtract, b),
        Sign::Times => a.times(b),
        Sign::Over => a.over(b),
        Sign::Divide => a.above.with(Op::Divide, b.above).into(),
        Sign::Remainder => a.above.with(Op::Remainder, b.above).into(),
    }
}

fn is_negative(of: &Ratio) -> Filter {
    compare(of, Relation::Less, &zero()).yes
}

/// To so many decimals, with halves away from zero.
pub(crate) fn rounded(of: Ratio, digits: i32) -> Ratio {
    if of.below.is_none() && digits >= 0 {
        return of;
    }
    let times = |of: Expr, by: i128| of.with(Op::Multiply, Expr::integer(by));
    let [up, down] = [digits, -digits].map(|power| 10i128.pow(power.max(0).unsigned_abs()));
    let (above, below) = (times(of.above.clone(), 2 * up), times(of.denominator(), down));
    let may_be_negative = [&above, &below].iter().any(|side| side.bounds(u64::MAX).low < 0);
    let half =
        if may_be_negative { times(below.clone(), -1).when(is_negative(&of), below.clone()) } else { below.clone() };
    let units = above.with(Op::Add, half).with(Op::Divide, times(below, 2));
    Ratio { above: times(units, down), below: (digits > 0).then(|| Expr::integer(up)) }
}

/// The value that beats the others, passing over NULL.
fn best(values: Vec<Ratio>, beats: Relation) -> Ratio {
    let better = |a: Ratio, b: Ratio| {
        let wins = Filter::any([compare(&b, beats, &a).yes, a.known().negated()]);
        first_of(vec![(wins, b), (Filter::EVERYTHING, a)])
    };
    values.into_iter().reduce(better).unwrap_or_else(|| Expr::NULL.into())
}

/// The value of the first arm whose filter is met, or else NULL.
fn first_of(arms: Vec<(Filter, Ratio)>) -> Ratio {
    let (mut rest, mut exclusive) = (Filter::EVERYTHING, Vec::new());
    for (filter, arm) in arms.into_iter().chain([(Filter::EVERYTHING, Expr::NULL.into())]) {
        exclusive.push((Filter::all([rest.clone(), filter.clone()]), arm));
        rest = Filter::all([rest, filter.negated()]);
    }
    Ratio::case(exclusive)
}
