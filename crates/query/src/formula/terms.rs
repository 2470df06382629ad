//! The algebra of R's formulas: sums, crossings and powers of variables.

use std::collections::BTreeSet;

use crate::Refusal;
use crate::budget::spend;

const MAX_TERMS: usize = 64;
/// Their product is as deep as they are many.
const MAX_VARIABLES_A_TERM: usize = 48;
const MAX_BRACKETS: usize = 8;

/// The variables that are multiplied, by number. None is the intercept.
pub(crate) type Term = BTreeSet<usize>;

/// The text between some signs outside brackets and quotes, each with the sign before it.
pub(super) fn split<'a>(text: &'a str, signs: &[char]) -> Vec<(Option<char>, &'a str)> {
    let (mut parts, mut depth, mut is_quoted, mut start, mut sign) = (Vec::new(), 0, false, 0, None);
    for (at, symbol) in text.char_indices() {
        is_quoted ^= symbol == '\'';
        depth += (i32::from(symbol == '(') - i32::from(symbol == ')')) * i32::from(!is_quoted);
        if depth == 0 && !is_quoted && signs.contains(&symbol) {
            parts.push((sign, text[start..at].trim()));
            (start, sign) = (at + 1, Some(symbol));
        }
    }
    parts.push((sign, text[start..].trim()));
    parts
}

/// Expands the right side of a formula. `variable` numbers each variable as it is met.
pub(super) struct Expansion<F> {
    pub variable: F,
    pub has_intercept: bool,
}

impl<F: FnMut(&str) -> Result<usize, Refusal>> Expansion<F> {
    /// The terms in R's order: main effects, then pairs, and so on.
    pub fn terms(&mut self, text: &str) -> Result<Vec<Term>, Refusal> {
        let mut terms = self.sum(text, 0)?;
        terms.sort_by_key(Term::len);
        Ok(terms)
    }

    fn sum(&mut self, text: &str, depth: usize) -> Result<Vec<Term>, Refusal> {
        Refusal::at_most(MAX_BRACKETS, depth, "levels of brackets")?;
        let (parts, mut terms) = (split(text, &['+', '-']), Vec::new());
        let has_leading_sign = parts.len() > 1 && parts[0].1.is_empty();
        for (sign, part) in parts.into_iter().skip(has_leading_sign.into()) {
            let is_added = sign != Some('-');
            if let ("0" | "1", 0) = (part, depth) {
                self.has_intercept = is_added == (part == "1");
                continue;
            }
            let more = self.product(part, depth)?;
            if is_added {
                terms = distinct(terms.into_iter().chain(more))?;
            } else {
                terms.retain(|term| !more.contains(term));
            }
        }
        Ok(terms)
    }

    fn product(&mut self, text: &str, depth: usize) -> Result<Vec<Term>, Refusal> {
        split(text, &['*']).into_iter().try_fold(Vec::new(), |terms, (_, part)| {
            let mut parts = split(part, &[':']).into_iter();
            let more =
                parts.try_fold(vec![Term::new()], |terms, (_, part)| crossed(&terms, &self.power(part, depth)?))?;
            distinct([terms.clone(), more.clone(), crossed(&terms, &more)?].concat())
        })
    }

    fn power(&mut self, text: &str, depth: usize) -> Result<Vec<Term>, Refusal> {
        let unsupported = || Refusal::Term(text.to_owned());
        let (base, exponent) = match split(text, &['^'])[..] {
            [(_, base)] => (base, None),
            [(_, base), (_, exponent)] => (base, Some(exponent.parse::<u8>().map_err(|_| unsupported())?)),
            _ => return Err(unsupported()),
        };
        match (base.strip_prefix('(').and_then(|base| base.strip_suffix(')')), exponent) {
            (Some(inner), None | Some(1..)) => {
                let terms = self.sum(inner, depth + 1)?;
                (1..exponent.unwrap_or(1)).try_fold(terms.clone(), |power, _| crossed(&terms, &power))
            }
            (None, None) => Ok(vec![Term::from([(self.variable)(base)?])]),
            // R reads `x^2` as `x`, which is never what was meant.
            _ => Err(unsupported()),
        }
    }
}

fn crossed(left: &[Term], right: &[Term]) -> Result<Vec<Term>, Refusal> {
    spend(left.iter().chain(right).map(|term| 16 + term.len()).max().unwrap_or(0) * left.len() * right.len());
    distinct(left.iter().flat_map(|a| right.iter().map(move |b| a | b)))
}

fn distinct(terms: impl IntoIterator<Item = Term>) -> Result<Vec<Term>, Refusal> {
    let mut seen = BTreeSet::new();
    let terms = Vec::from_iter(terms.into_iter().filter(|term| seen.insert(term.clone())));
    Refusal::at_most(MAX_TERMS, terms.len(), "terms")?;
    Refusal::at_most(MAX_VARIABLES_A_TERM, terms.iter().map(Term::len).max().unwrap_or(0), "variables in one term")?;
    Ok(terms)
}
