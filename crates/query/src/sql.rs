//! Parsing. What is accepted in the end means what it means in DuckDB.

mod depth;
mod dialect;
mod keywords;

use sqlparser::ast::{Expr, Query};
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Span, Token, TokenWithSpan, Tokenizer, Whitespace, Word};

use self::dialect::Ours;
pub(crate) use self::keywords::check_name;
use crate::Refusal;
use crate::budget::spend;

/// The parser copies tokens into its messages, and these are far longer than any name.
const MAX_TOKEN_BYTES: usize = 256;

pub(crate) fn query(text: &str) -> Result<Box<Query>, Refusal> {
    let mut parser = Parser::new(&Ours).with_tokens_with_locations(tokens(text)?);
    let query = parser.parse_query().map_err(syntax)?;
    if let Token::Word(word) = parser.peek_token().token
        && keywords::needs_as(&word.to_ident(Span::empty()))
    {
        return Err(Refusal::Syntax(format!("{word} is out of place; to name a column so, write AS {word}")));
    } else if !parser.consume_token(&Token::SemiColon) {
        parser.expect_token(&Token::EOF).map_err(syntax)?;
    } else if parser.peek_token_ref().token != Token::EOF {
        return Err(Refusal::Clause("anything but one SELECT".to_owned()));
    }
    depth::check(&query).map_err(syntax)?;
    Ok(query)
}

/// Without spaces and comments, which the parser would step over again and again.
fn tokens(text: &str) -> Result<Vec<TokenWithSpan>, Refusal> {
    let mut placed = Tokenizer::new(&Ours, text).tokenize_with_location().map_err(|error| syntax(error.into()))?;
    // To DuckDB a carriage return ends a comment, and what follows counts.
    let hides_a_line = |token: &Token| matches!(token, Token::Whitespace(Whitespace::SingleLineComment { comment, .. }) if comment.trim_end().contains('\r'));
    if placed.iter().any(|it| hides_a_line(&it.token)) {
        return Err(Refusal::Syntax("a comment ends with a carriage return alone; end it with a new line".to_owned()));
    }
    placed.retain(|it| !matches!(it.token, Token::Whitespace(_)));
    let tokens = Vec::from_iter(placed.iter().map(|it| it.token.clone()));
    if let Some(slip) = (0..tokens.len()).find_map(|at| slip(&tokens[at..])) {
        return Err(Refusal::Syntax(slip));
    }
    let longest = tokens.iter().map(|token| token.to_string().len()).max().unwrap_or(0);
    Refusal::at_most(MAX_TOKEN_BYTES, longest, "bytes in one name or constant").map(|()| placed)
}

/// What the parser would pass over at the start of some tokens, and DuckDB would not.
fn slip(tokens: &[Token]) -> Option<String> {
    let is = |word: &Word, name| word.quote_style.is_none() && word.value.eq_ignore_ascii_case(name);
    match tokens {
        [Token::Comma, Token::RParen, ..] => Some("a comma stands before a closing bracket".to_owned()),
        [number @ Token::Number(_, true), ..] => Some(format!("{number} is no number")),
        [Token::Word(word), ..] if word.value.is_empty() => Some("a name is empty".to_owned()),
        [Token::RParen, Token::Word(word), Token::LParen, ..] if is(word, "filter") => None,
        [Token::RParen, Token::Word(word), ..] if is(word, "filter") || is(word, "export_state") => {
            Some(format!("{word} is out of place"))
        }
        _ => None,
    }
}

pub(crate) fn expression(text: &str) -> Result<Expr, Refusal> {
    parse(text, |tokens| tokens)
}

/// A variable of a formula, in which `^` binds as in R, and `**` as in Python.
pub(crate) fn variable(text: &str) -> Result<Expr, Refusal> {
    parse(text, with_powers)
}

fn parse(text: &str, rewrite: fn(Vec<Token>) -> Vec<Token>) -> Result<Expr, Refusal> {
    // It is only a part of what the analyst wrote, so a position within it would mislead.
    let tokens = tokens(text)?.into_iter().map(|it| it.token).collect();
    let mut parser = Parser::new(&Ours).with_tokens(rewrite(tokens));
    let expr = parser.parse_expr().map_err(syntax)?;
    parser.expect_token(&Token::EOF).map_err(syntax)?;
    depth::check(&expr).map_err(syntax)?;
    Ok(expr)
}

/// Turns `x^2` into `pow(x, 2)`. The parser would take the sign for XOR, which binds less than `+`.
fn with_powers(tokens: Vec<Token>) -> Vec<Token> {
    let (mut tokens, mut done) = (tokens.iter().cloned().peekable(), Vec::new());
    while let Some(token) = tokens.next() {
        let token = if token == Token::Mul && tokens.next_if_eq(&Token::Mul).is_some() { Token::Caret } else { token };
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
        if tokens.clone().take(2).eq([Token::Mul, Token::Mul]) {
            done.extend(tokens.next());
        }
    }
    done
}

fn syntax(error: ParserError) -> Refusal {
    match error {
        ParserError::RecursionLimitExceeded => Refusal::TooDeep,
        other => Refusal::Syntax(other.to_string()),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_syntax_error_says_where_it_is() {
        let refusal = super::query("SELECT city\nFROM trips\nWHERE city = = 'miami'").unwrap_err().to_string();
        assert!(refusal.contains("Line: 3, Column: 14"), "{refusal}");
    }
}
