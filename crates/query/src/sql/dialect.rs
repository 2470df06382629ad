//! DuckDB's dialect, with two differences. `f(a = b)` is a comparison, as it is to every function that is supported, and
//! not a named argument. And the parser, which backtracks, pays for its steps whenever it consults the dialect.

use std::any::TypeId;

use sqlparser::ast::{DataType, Expr};
use sqlparser::dialect::{Dialect, DuckDbDialect};
use sqlparser::parser::{Parser, ParserError};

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

    fn parse_data_type(&self, _: &mut Parser) -> Option<Result<DataType, ParserError>> {
        spend(AN_ATTEMPT);
        None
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
