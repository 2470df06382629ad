//! SQL to plans. What is accepted means what it means in DuckDB; all else is refused.
//!
//! The parser knows the clauses of many dialects, and gains more with each release. So rather than list those that are
//! not supported, the planner prints what it understood of a query or a call, and refuses unless that is all of it.

mod condition;
mod constant;
mod operand;
mod select;

use sqlparser::ast::{Expr, Statement};
use sqlparser::dialect::DuckDbDialect;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

pub(crate) use self::condition::condition;
pub(crate) use self::operand::{Call, Operand, key};
use crate::{Refusal, Schema, Table};

pub(crate) fn plan(schema: &Schema, text: &str) -> Result<Table, Refusal> {
    match &Parser::parse_sql(&DuckDbDialect {}, text).map_err(syntax)?[..] {
        [Statement::Query(query)] => select::plan(schema, query),
        _ => Err(Refusal::Clause("anything but one SELECT".to_owned())),
    }
}

pub(crate) fn expression(text: &str) -> Result<Expr, Refusal> {
    let mut parser = Parser::new(&DuckDbDialect {}).try_with_sql(text).map_err(syntax)?;
    let expr = parser.parse_expr().map_err(syntax)?;
    parser.expect_token(&Token::EOF).map_err(syntax)?;
    Ok(expr)
}

fn syntax(error: ParserError) -> Refusal {
    Refusal::Syntax(error.to_string())
}

/// An expression without the brackets around it.
fn bare(mut expr: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

fn commas(items: impl IntoIterator<Item = impl ToString>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}
