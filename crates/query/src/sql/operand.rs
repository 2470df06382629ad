//! Expressions that name something about a trip.

use sqlparser::ast::{DataType, Expr, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::{bare, commas, constant};
use crate::{Attribute, Key, Refusal, Schema, Storage};

/// A column, or a part of one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Operand {
    Key(Key),
    Number(Attribute),
    /// `started_at`.
    Moment,
    /// `started_at::DATE`.
    Date,
}

impl Operand {
    /// `None` if the expression is of another kind.
    pub fn new(expr: &Expr) -> Result<Option<Self>, Refusal> {
        let is_moment =
            |expr: &Expr| matches!(bare(expr), Expr::Identifier(name) if Self::column(&name.value) == Ok(Self::Moment));
        Ok(match bare(expr) {
            Expr::Identifier(name) => Some(Self::column(&name.value)?),
            Expr::Extract { field, expr, .. } if is_moment(expr) => calendar(field.to_string().trim_matches('\'')),
            Expr::Cast { expr, data_type: DataType::Date, format: None, .. } if is_moment(expr) => Some(Self::Date),
            other => Call::new(other).and_then(|call| match (call.name.as_str(), &call.arguments[..]) {
                ("date_part" | "datepart", [Some(part), Some(of)]) if is_moment(of) => {
                    calendar(constant::text(part).ok()?)
                }
                (part, [Some(of)]) if is_moment(of) => calendar(part),
                _ => None,
            }),
        })
    }

    fn column(name: &str) -> Result<Self, Refusal> {
        Ok(match name.to_lowercase().as_str() {
            "city" => Self::Key(Key::City),
            "platform" => Self::Key(Key::Platform),
            "service" => Self::Key(Key::Service),
            "started_at" => Self::Moment,
            "driver_id" => return Err(Refusal::SinglesOut(name.to_owned())),
            lower => {
                let number = Attribute::NUMBERS.into_iter().find(|number| number.column() == lower);
                Self::Number(number.ok_or_else(|| Refusal::UnknownColumn(name.to_owned()))?)
            }
        })
    }

    /// The attribute, if it can be NULL.
    pub fn nullable(self) -> Option<Attribute> {
        if let Self::Number(number) = self { number.is_nullable().then_some(number) } else { None }
    }
}

fn calendar(part: &str) -> Option<Operand> {
    Some(Operand::Key(match part.to_lowercase().as_str() {
        "year" => Key::Year,
        "quarter" => Key::Quarter,
        "month" => Key::Month,
        "day" | "dayofmonth" => Key::Day,
        "hour" => Key::Hour,
        "dow" | "dayofweek" | "weekday" => Key::DayOfWeek,
        "isodow" => Key::IsoDow,
        _ => return None,
    }))
}

pub(crate) fn key(expr: &Expr) -> Result<Key, Refusal> {
    match Operand::new(expr)? {
        Some(Operand::Key(key)) => Ok(key),
        _ => Err(Refusal::Key(expr.to_string())),
    }
}

pub(super) fn require_index(schema: &Schema, number: Attribute) -> Result<(), Refusal> {
    let is_indexed = |number: &Attribute| !schema.layout().0.contains(&(*number, Storage::Plain));
    if is_indexed(&number) {
        return Ok(());
    }
    let indexed = commas(Attribute::NUMBERS.into_iter().filter(is_indexed).map(Attribute::column));
    Err(Refusal::NotIndexed { column: number.column(), indexed })
}

/// A call with nothing but plain arguments: no DISTINCT, FILTER or OVER.
pub(crate) struct Call<'a> {
    /// In lower case.
    pub name: String,
    /// `None` is a star.
    pub arguments: Vec<Option<&'a Expr>>,
}

impl<'a> Call<'a> {
    pub fn new(expr: &'a Expr) -> Option<Self> {
        let Expr::Function(function) = bare(expr) else { return None };
        let FunctionArguments::List(list) = &function.args else { return None };
        let arguments = list.args.iter().map(|argument| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(Some(expr)),
            FunctionArg::Unnamed(FunctionArgExpr::Wildcard) => Some(None),
            _ => None,
        });
        let call =
            Self { name: function.name.to_string().to_lowercase(), arguments: arguments.collect::<Option<_>>()? };
        (function.to_string() == format!("{}({})", function.name, commas(&list.args))).then_some(call)
    }
}
