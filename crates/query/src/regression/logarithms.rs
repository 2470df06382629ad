//! Logarithms to 34 binary places. A number that fine would be too wide to multiply or to sum over many trips. So a column
//! is summed in two parts: as it is with logarithms of 16 places, and its *rest*, which is what the next 18 add to that, to
//! the first order. The analyst's machine puts the sums together.

use crate::expr::LOG_REST_BITS;
use crate::{Expr, Filter, LOG_FRACTION_BITS, Op, Ranges, Refusal};

/// An expression's rest, in units of 2^-18, if it has a logarithm. It is refused if a slight error could change it by much.
pub(crate) fn rest(of: &Expr) -> Result<Option<Expr>, Refusal> {
    crate::budget::spend(4);
    let or_zero = |rest: Option<Expr>| rest.unwrap_or(Expr::integer(0));
    Ok(match of {
        Expr::Log(inner) => must_be_exact(inner).map(|()| Some(Expr::LogRest(inner.clone())))?,
        Expr::Binary(op @ (Op::Add | Op::Subtract), sides) => match [rest(&sides[0])?, rest(&sides[1])?] {
            [None, None] => None,
            [a, b] => Some(or_zero(a).with(*op, or_zero(b))),
        },
        Expr::Binary(Op::Multiply, sides) => {
            let term = |at: usize| Ok(rest(&sides[at])?.map(|it| it.with(Op::Multiply, sides[1 - at].clone())));
            let terms: [Result<_, Refusal>; 2] = [0, 1].map(term);
            terms.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter().flatten().reduce(|a, b| a.with(Op::Add, b))
        }
        Expr::Binary(_, sides) => sides.iter().try_for_each(must_be_exact).map(|()| None)?,
        Expr::Case(arms) => {
            let rests = arms.iter().map(|(filter, arm)| check(filter).and_then(|()| rest(arm)));
            let rests = rests.collect::<Result<Vec<_>, _>>()?;
            let filters = arms.iter().map(|(filter, _)| filter.clone());
            rests.iter().any(Option::is_some).then(|| Expr::case(filters.zip(rests.into_iter().map(or_zero))))
        }
        _ => None,
    })
}

fn must_be_exact(of: &Expr) -> Result<(), Refusal> {
    let instead = "it is not exact, so do that to the number itself, as in log(least(x, 5000))";
    rest(of)?.map_or(Ok(()), |_| Err(Refusal::expression("comparing or rounding a logarithm", instead)))
}

fn check(filter: &Filter) -> Result<(), Refusal> {
    match filter {
        Filter::All(parts) | Filter::Any(parts) => parts.iter().try_for_each(check),
        Filter::Within(..) => Ok(()),
        // Whether a logarithm is NULL is exact.
        Filter::Among(of, set, _) if *set == Ranges::from(0) => rest(of).map(drop),
        Filter::Among(of, ..) => must_be_exact(of),
    }
}

/// How far an expression can be from its true value on any trip.
#[derive(Clone, Copy, Default)]
pub(super) struct Error {
    /// Without its rest.
    coarse: f64,
    /// With it.
    pub absolute: f64,
    /// The same, as a part of the value. It is far less for a product with a column that is usually small.
    pub relative: f64,
}

impl Error {
    pub fn of(expr: &Expr) -> Self {
        let last_place = 1.0 / f64::from(1 << LOG_REST_BITS);
        match expr {
            // The logarithm of 1 is exact, and any other is over 0.69.
            Expr::Log(_) => Self {
                coarse: 1.0 + last_place,
                absolute: last_place,
                relative: last_place / f64::from(1 << LOG_FRACTION_BITS) / 0.69,
            },
            Expr::Binary(op, sides) => match (op, sides.each_ref().map(Self::of)) {
                (_, [a, b]) if a.coarse + b.coarse == 0.0 => Self::default(),
                (Op::Multiply, [a, b]) => {
                    let [most_a, most_b] = sides.each_ref().map(|side| side.bounds(1).magnitude() as f64);
                    let second_order = a.coarse * b.coarse;
                    Self {
                        coarse: most_a * b.coarse + most_b * a.coarse + second_order,
                        absolute: most_a * b.absolute + most_b * a.absolute + second_order,
                        relative: if second_order == 0.0 { a.relative + b.relative } else { f64::INFINITY },
                    }
                }
                (_, [a, b]) => {
                    Self { coarse: a.coarse + b.coarse, absolute: a.absolute + b.absolute, relative: f64::INFINITY }
                }
            },
            Expr::Case(arms) => arms.iter().map(|(_, arm)| Self::of(arm)).fold(Self::default(), |a, b| Self {
                coarse: a.coarse.max(b.coarse),
                absolute: a.absolute.max(b.absolute),
                relative: a.relative.max(b.relative),
            }),
            _ => Self::default(),
        }
    }
}
