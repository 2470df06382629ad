//! Calls of functions.

use sqlparser::ast::{DuplicateTreatment, Expr, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::{bare, commas};

/// A call with nothing but plain arguments, DISTINCT and FILTER.
pub(crate) struct Call<'a> {
    /// In lower case.
    pub name: String,
    /// `None` is a star.
    pub arguments: Vec<Option<&'a Expr>>,
    pub is_distinct: bool,
    pub filter: Option<&'a Expr>,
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
        let call = Self {
            name: function.name.to_string().to_lowercase(),
            arguments: arguments.collect::<Option<_>>()?,
            is_distinct: list.duplicate_treatment == Some(DuplicateTreatment::Distinct),
            filter: function.filter.as_deref(),
        };
        let distinct = if call.is_distinct { "DISTINCT " } else { "" };
        let filter = call.filter.map(|filter| format!(" FILTER (WHERE {filter})")).unwrap_or_default();
        (function.to_string() == format!("{}({distinct}{}){filter}", function.name, commas(&list.args))).then_some(call)
    }

    /// The name and the arguments, if it could be a call of a function that is no aggregate.
    pub fn plain(expr: &'a Expr) -> Option<(String, Vec<&'a Expr>)> {
        let call = Self::new(expr).filter(|call| !call.is_distinct && call.filter.is_none())?;
        Some((call.name, call.arguments.into_iter().collect::<Option<_>>()?))
    }

    /// Whether an expression is just the name of a column.
    pub fn is_name(expr: &Expr) -> bool {
        matches!(expr, Expr::Identifier(_))
    }
}
