//! DuckDB's dialect, with three differences. `f(a = b)` is a comparison, as it is to every function that is supported, and
//! not a named argument. The parser, which backtracks, pays for its steps whenever it consults the dialect. And a list of
//! conditions joined by AND or OR becomes a balanced tree, so that it may be long without being [deep](super::depth).

use std::any::TypeId;

use sqlparser::ast::{BinaryOperator, DataType, Expr};
use sqlparser::dialect::{Dialect, DuckDbDialect};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Span, Token};

use super::{depth, keywords};
use crate::budget::spend;

/// What trying to parse an expression or a type takes, with the message that it makes if it fails.
const AN_ATTEMPT: usize = 64;

#[derive(Debug)]
pub(super) struct Ours;

macro_rules! as_in_duckdb {
    ($($method:ident($($argument:ident: $kind:ty)?)),* $(,)?) => {
        $(fn $method(&self $(, $argument: $kind)?) -> bool {
            DuckDbDialect.$method($($argument)?)
        })*
    };
}

impl Dialect for Ours {
    fn dialect(&self) -> TypeId {
        spend(1);
        DuckDbDialect.dialect()
    }

    fn parse_prefix(&self, _: &mut Parser) -> Option<Result<Expr, ParserError>> {
        spend(AN_ATTEMPT);
        None
    }

    fn parse_infix(&self, parser: &mut Parser, first: &Expr, precedence: u8) -> Option<Result<Expr, ParserError>> {
        let joints = [(Keyword::AND, BinaryOperator::And), (Keyword::OR, BinaryOperator::Or)];
        let (word, joint) = joints.into_iter().find(|(word, _)| parser.peek_keyword(*word))?;
        Some(depth::check(first).and_then(|()| {
            let mut parts = vec![first.clone()];
            while parser.parse_keyword(word) {
                parts.push(parser.parse_subexpr(precedence)?);
            }
            Ok(balanced(parts.len(), &mut parts.into_iter(), &joint))
        }))
    }

    fn parse_data_type(&self, _: &mut Parser) -> Option<Result<DataType, ParserError>> {
        spend(AN_ATTEMPT);
        None
    }

    fn is_select_item_alias(&self, explicit: bool, keyword: &Keyword, parser: &mut Parser) -> bool {
        let needs_as = matches!(&parser.get_current_token().token, Token::Word(word) if keywords::needs_as(&word.to_ident(Span::empty())));
        explicit || (!needs_as && self.is_column_alias(keyword, parser))
    }

    /// This is asked once for each query or subquery that is tried.
    fn supports_from_first_select(&self) -> bool {
        spend(AN_ATTEMPT);
        true
    }

    as_in_duckdb! {
        is_identifier_start(symbol: char),
        is_identifier_part(symbol: char),
        allow_extract_single_quotes(),
        support_map_literal_syntax(),
        supports_aggregate_order_by_with_empty_args(),
        supports_array_typedef_with_brackets(),
        supports_bitwise_shift_operators(),
        supports_comma_separated_trim(),
        supports_comparison_in_between_low_bound(),
        supports_cte_materialization(),
        supports_dictionary_syntax(),
        supports_filter_during_aggregation(),
        supports_group_by_expr(),
        supports_lambda_functions(),
        supports_named_fn_args_with_assignment_operator(),
        supports_nested_comments(),
        supports_notnull_operator(),
        supports_numeric_literal_underscores(),
        supports_order_by_all(),
        supports_select_wildcard_exclude(),
        supports_select_wildcard_replace(),
        supports_string_literal_column_alias(explicit: bool),
        supports_string_literal_table_alias(explicit: bool),
        supports_tilde_like_match_operator(),
        supports_trailing_commas(),
    }
}

/// Joins the next so many parts. It prints as a chain of them would.
fn balanced(count: usize, parts: &mut impl Iterator<Item = Expr>, joint: &BinaryOperator) -> Expr {
    if count == 1 {
        return parts.next().expect("they were counted");
    }
    let [left, right] = [count.div_ceil(2), count / 2].map(|count| Box::new(balanced(count, parts, joint)));
    Expr::BinaryOp { left, op: joint.clone(), right }
}
