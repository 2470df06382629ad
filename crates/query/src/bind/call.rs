//! Calls of functions and aggregates.

use sqlparser::ast::{self, DuplicateTreatment, FunctionArg, FunctionArgExpr, FunctionArgumentList, FunctionArguments};

use super::{Scope, bare, constant};
use crate::tree::{Aggregate, Function, Literal, Part, Period, Population, Scalar, Sign, Statistic};
use crate::{Refusal, nearest};

/// How many fractions one `quantile_disc` may list. That is every percentile.
const MAX_FRACTIONS: usize = 99;

/// A call with nothing but plain arguments, DISTINCT and FILTER.
pub(crate) struct Call<'a> {
    /// In lower case.
    pub name: String,
    pub arguments: Vec<&'a ast::Expr>,
    pub is_of_star: bool,
    pub is_distinct: bool,
    pub filter: Option<&'a ast::Expr>,
}

impl<'a> Call<'a> {
    pub fn new(expr: &'a ast::Expr) -> Option<Self> {
        let ast::Expr::Function(ast::Function {
            name,
            args: FunctionArguments::List(FunctionArgumentList { duplicate_treatment, args, clauses }),
            filter,
            within_group,
            uses_odbc_syntax: false,
            parameters: FunctionArguments::None,
            null_treatment: None,
            over: None,
        }) = bare(expr)
        else {
            return None;
        };
        (clauses.is_empty() && within_group.is_empty() && *duplicate_treatment != Some(DuplicateTreatment::All))
            .then_some(())?;
        let is_of_star = matches!(args[..], [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]);
        let arguments = args.iter().skip(is_of_star.into()).map(|argument| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
            _ => None,
        });
        Some(Self {
            name: name.to_string().to_lowercase(),
            arguments: arguments.collect::<Option<_>>()?,
            is_of_star,
            is_distinct: *duplicate_treatment == Some(DuplicateTreatment::Distinct),
            filter: filter.as_deref(),
        })
    }

    /// Whether it could be a call of a function that is no aggregate.
    pub fn is_plain(&self) -> bool {
        !self.is_of_star && !self.is_distinct && self.filter.is_none()
    }
}

impl Scope<'_> {
    pub(super) fn call(self, call: &Call, whole: &ast::Expr) -> Result<Scalar, Refusal> {
        if let Some(aggregate) = self.aggregate(call, whole)? {
            return Ok(aggregate);
        }
        let unsupported = || Refusal::expression(whole, nearest::function(&call.name));
        // As statsmodels spells them.
        let name = call.name.strip_prefix("np.").filter(|_| self.is_formula).unwrap_or(&call.name);
        let (function, arguments): (_, &[_]) = match (name, &call.arguments[..]) {
            _ if !call.is_plain() => return Err(unsupported()),
            ("if", all @ [_, _, _]) => (Function::Case, all),
            ("nullif", all @ [_, _]) => (Function::NullIf, all),
            ("abs", all @ [_]) => (Function::Abs, all),
            ("coalesce", all @ [_, ..]) | ("ifnull", all @ [_, _]) => (Function::Coalesce, all),
            ("least", all @ ([_] | [_, _] | [_, _, _])) => (Function::Least, all),
            ("greatest", all @ ([_] | [_, _] | [_, _, _])) => (Function::Greatest, all),
            ("sqrt", all @ [_]) => (Function::Sqrt, all),
            ("round", all @ [_]) => (Function::Round(0), all),
            ("round", all @ [_, digits]) => (Function::Round(constant::digits(digits)?), &all[..1]),
            ("pow" | "power", all @ [_, exponent]) => (Function::Power(constant::exponent(exponent)?), &all[..1]),
            ("log" | "ln", all @ [_]) if self.is_formula => (Function::Log, all),
            ("log1p", [of]) if self.is_formula => {
                let sides = vec![self.scalar(of)?, Scalar::Constant(Literal::Integer(1))];
                return Ok(Scalar::Call(Function::Log, vec![Scalar::Call(Function::Arithmetic(Sign::Plus), sides)]));
            }
            ("date", all @ [_]) => (Function::Truncate(Period::Day), all),
            ("date_trunc" | "datetrunc", all @ [unit, _]) => (Function::Truncate(period(unit)?), &all[1..]),
            ("date_part" | "datepart", all @ [name, _]) => (part(constant::text(name)?, whole)?, &all[1..]),
            (_, all @ [_]) => (part(name, whole)?, all),
            _ => return Err(unsupported()),
        };
        self.applied(function, arguments.iter().copied())
    }

    /// `None` if no aggregate has its name.
    fn aggregate(self, call: &Call, whole: &ast::Expr) -> Result<Option<Scalar>, Refusal> {
        let (statistic, arity) = match call.name.as_str() {
            "count" if call.is_distinct => (Statistic::CountDistinct, 1),
            "count" => (Statistic::Count, call.arguments.len().min(1)),
            "count_if" | "countif" => (Statistic::CountIf, 1),
            "sum" => (Statistic::Sum, 1),
            "avg" | "mean" => (Statistic::Mean, 1),
            "median" | "quantile_disc" | "quantile" => (Statistic::Quantile(5, 10), 1),
            "variance" | "var_samp" => (Statistic::Variance(Population::Sample), 1),
            "var_pop" => (Statistic::Variance(Population::Whole), 1),
            "stddev" | "stddev_samp" => (Statistic::Deviation(Population::Sample), 1),
            "stddev_pop" => (Statistic::Deviation(Population::Whole), 1),
            "covar_samp" => (Statistic::Covariance(Population::Sample), 2),
            "covar_pop" => (Statistic::Covariance(Population::Whole), 2),
            "corr" => (Statistic::Correlation, 2),
            "min" | "max" => return Err(Refusal::Extreme(whole.to_string())),
            _ => return Ok(None),
        };
        if call.arguments.len() != arity + usize::from(call.name.starts_with("quantile")) {
            return Err(Refusal::aggregate(whole, "write it as in sum(x), quantile_disc(x, 0.25) or corr(x, y)"));
        } else if call.is_distinct && statistic != Statistic::CountDistinct {
            return Err(Refusal::aggregate(whole, "only count takes DISTINCT"));
        }
        let rows = Scope { aliases: &[], is_having: false, ..self };
        let arguments = call.arguments[..arity].iter().map(|it| rows.scalar(it)).collect::<Result<Vec<_>, _>>()?;
        let filter = call.filter.map(|filter| rows.scalar(filter)).transpose()?;
        let of = |statistic| {
            Scalar::Aggregate(Aggregate { statistic, arguments: arguments.clone(), filter: filter.clone() }.into())
        };
        let at = |fraction| constant::decimal(fraction).map(|(above, below)| of(Statistic::Quantile(above, below)));
        Ok(Some(match call.arguments.get(arity).map(|fraction| bare(fraction)) {
            None => of(statistic),
            Some(ast::Expr::Array(list)) if !list.elem.is_empty() => {
                Refusal::at_most(MAX_FRACTIONS, list.elem.len(), "fractions in one list")?;
                Scalar::Call(Function::List, list.elem.iter().map(at).collect::<Result<_, _>>()?)
            }
            Some(fraction) => at(fraction)?,
        }))
    }
}

/// The function that takes the calendar part of some name.
pub(super) fn part(name: &str, whole: &ast::Expr) -> Result<Function, Refusal> {
    let name = name.to_lowercase();
    Ok(Function::Part(match name.as_str() {
        "year" => Part::Year,
        "quarter" => Part::Quarter,
        "month" => Part::Month,
        "day" | "dayofmonth" => Part::Day,
        "hour" => Part::Hour,
        "minute" => Part::Minute,
        "second" => Part::Second,
        "dow" | "dayofweek" | "weekday" => Part::DayOfWeek,
        "isodow" => Part::IsoDow,
        _ => return Err(Refusal::expression(whole, nearest::function(&name))),
    }))
}

fn period(unit: &ast::Expr) -> Result<Period, Refusal> {
    Ok(match constant::text(unit)?.to_lowercase().as_str() {
        "year" => Period::Year,
        "quarter" => Period::Quarter,
        "month" => Period::Month,
        "week" => Period::Week,
        "day" => Period::Day,
        _ => {
            return Err(constant::expected(
                unit,
                "'year', 'quarter', 'month', 'week' or 'day', or use hour(started_at)",
            ));
        }
    })
}
