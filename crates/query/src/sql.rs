//! SQL to plans. What is accepted means what it means in DuckDB; all else is refused.
//!
//! The parser knows the clauses of many dialects, and gains more with each release. So rather than list those that are
//! not supported, the planner prints what it understood of a query or a call, and refuses unless that is all of it.

mod aggregate;
mod calendar;
mod call;
mod cells;
mod clauses;
mod condition;
mod constant;
mod dialect;
mod grouping;
mod opening;
mod scope;
mod select;
mod subquery;
mod value;

use sqlparser::ast::Expr;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, Tokenizer};

pub(crate) use self::call::Call;
use self::dialect::Ours;
pub(crate) use self::scope::Scope;
use crate::budget::spend;
use crate::{Refusal, Schema, Table};

/// The parser copies tokens into its messages, and these are far longer than any name.
const MAX_TOKEN_BYTES: usize = 256;

pub(crate) fn plan(schema: &Schema, text: &str) -> Result<Table, Refusal> {
    let mut parser = Parser::new(&Ours).with_tokens(tokens(text)?);
    let query = parser.parse_query().map_err(syntax)?;
    if !parser.consume_token(&Token::SemiColon) {
        parser.expect_token(&Token::EOF).map_err(syntax)?;
    } else if parser.peek_token_ref().token != Token::EOF {
        return Err(Refusal::Clause("anything but one SELECT".to_owned()));
    }
    select::plan(schema, &query)
}

/// Without spaces and comments, which the parser would step over again and again.
fn tokens(text: &str) -> Result<Vec<Token>, Refusal> {
    let mut tokens = Tokenizer::new(&Ours, text).tokenize().map_err(|error| syntax(error.into()))?;
    tokens.retain(|token| !matches!(token, Token::Whitespace(_)));
    let longest = tokens.iter().map(|token| token.to_string().len()).max().unwrap_or(0);
    Refusal::at_most(MAX_TOKEN_BYTES, longest, "bytes in one name or constant").map(|()| tokens)
}

pub(crate) fn expression(text: &str) -> Result<Expr, Refusal> {
    parse(text, |tokens| tokens)
}

/// A variable of a formula, in which `^` binds as in R.
pub(crate) fn variable(text: &str) -> Result<Expr, Refusal> {
    parse(text, with_powers)
}

fn parse(text: &str, rewrite: fn(Vec<Token>) -> Vec<Token>) -> Result<Expr, Refusal> {
    let mut parser = Parser::new(&Ours).with_tokens(rewrite(tokens(text)?));
    let expr = parser.parse_expr().map_err(syntax)?;
    parser.expect_token(&Token::EOF).map_err(syntax)?;
    Ok(expr)
}

/// Turns `x^2` into `pow(x, 2)`. The parser would take the sign for XOR, which binds less than `+`.
fn with_powers(tokens: Vec<Token>) -> Vec<Token> {
    let (mut tokens, mut done) = (tokens.into_iter().peekable(), Vec::new());
    while let Some(token) = tokens.next() {
        let mut depth = 0;
        let is_outermost = |token: &Token| {
            spend(2);
            depth += i32::from(*token == Token::RParen) - i32::from(*token == Token::LParen);
            depth == 0
        };
        let Some(mut base) = (token == Token::Caret).then(|| done.iter().rposition(is_outermost)).flatten() else {
            done.push(token);
            continue;
        };
        base -= usize::from(done[base] == Token::LParen && matches!(done[..base], [.., Token::Word(_)]));
        done.splice(base..base, [Token::make_word("pow", None), Token::LParen]);
        done.extend([Token::Comma].into_iter().chain(tokens.next()).chain([Token::RParen]));
        // R reads `x^2^3` from the right. Left as a sign, it is refused.
        done.extend(tokens.next_if_eq(&Token::Caret));
    }
    done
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

/// The table and the column that an expression names, in lower case.
fn column_name(expr: &Expr) -> Option<(Option<String>, String)> {
    match bare(expr) {
        Expr::Identifier(name) => Some((None, name.value.to_lowercase())),
        Expr::CompoundIdentifier(names) if names.len() == 2 => {
            Some((Some(names[0].value.to_lowercase()), names[1].value.to_lowercase()))
        }
        _ => None,
    }
}

fn commas(items: impl IntoIterator<Item = impl ToString>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}
