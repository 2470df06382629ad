//! Formulas as R writes them. What stands between the signs is parsed as SQL, so terms and keys are spelt alike.

use crate::key::MAX_CELLS;
use crate::regression::Term;
use crate::sql::{self, Call, Operand};
use crate::{Filter, Grouping, Key, Refusal, Regression, Schema};

/// Bounds the dense part of the normal equations, which is solved in fractions of thousands of digits.
const MAX_LEVELS_BESIDE_CITY: usize = 128;

pub(crate) fn plan(schema: &Schema, formula: &str, filter: Option<&str>) -> Result<Regression, Refusal> {
    let (left, right) = formula.split_once('~').ok_or_else(|| Refusal::Term(formula.to_owned()))?;
    let (_, Term::Number(response)) = term(left)? else {
        return Err(Refusal::Term(format!("{} as the response", left.trim())));
    };
    let (mut intercept, mut terms) = (true, Vec::<(String, Term)>::new());
    for (added, text) in signed_terms(right) {
        if let "0" | "1" = text {
            intercept = added == (text == "1");
            continue;
        }
        let (name, term) = term(text)?;
        if !added {
            terms.retain(|(_, earlier)| *earlier != term);
        } else if term != Term::Number(response) && terms.iter().all(|(_, earlier)| *earlier != term) {
            terms.push((name, term));
        }
    }

    let (mut numbers, mut factors) = (vec![response], Vec::new());
    for (_, term) in &terms {
        match *term {
            Term::Number(number) => numbers.push(number),
            Term::Factor(key) => factors.push(key),
        }
    }
    let filter = filter.map_or(Ok(Filter::EVERYTHING), |text| sql::condition(schema, &sql::expression(text)?))?;
    let filter = filter.with_known(numbers.iter().copied());
    Ok(Regression { filter, numbers, groupings: groupings(schema, &factors)?, intercept, terms })
}

fn groupings(schema: &Schema, factors: &[Key]) -> Result<Vec<Grouping>, Refusal> {
    let levels = factors.iter().filter(|&&key| key != Key::City).map(|key| key.levels(schema).len()).sum();
    Refusal::at_most(MAX_LEVELS_BESIDE_CITY, levels, "levels of factors other than city")?;
    let pairs = factors.iter().enumerate().flat_map(|(i, &a)| factors[i + 1..].iter().map(move |&b| vec![a, b]));
    let keys = [Vec::new()].into_iter().chain(factors.iter().map(|&key| vec![key])).chain(pairs);
    let groupings: Vec<_> = keys.map(|keys| Grouping::new(schema, &keys)).collect::<Result<_, _>>()?;
    Refusal::at_most(MAX_CELLS, groupings.iter().map(Grouping::cells).sum(), "levels and pairs of levels")?;
    Ok(groupings)
}

/// The text between the signs outside brackets, and whether it is added.
fn signed_terms(text: &str) -> Vec<(bool, &str)> {
    let (mut terms, mut depth, mut start, mut added) = (Vec::new(), 0, 0, true);
    for (at, symbol) in text.char_indices() {
        depth += i32::from(symbol == '(') - i32::from(symbol == ')');
        if depth == 0 && matches!(symbol, '+' | '-') {
            let before = text[start..at].trim();
            if start > 0 || !before.is_empty() {
                terms.push((added, before));
            }
            (start, added) = (at + 1, symbol == '+');
        }
    }
    terms.push((added, text[start..].trim()));
    terms
}

/// A term with its name. A bare category is a factor, as text is in R.
fn term(text: &str) -> Result<(String, Term), Refusal> {
    let unsupported = || Refusal::Term(if text.trim().is_empty() { "an empty term" } else { text.trim() }.to_owned());
    let expr = sql::expression(text).map_err(|_| unsupported())?;
    let call = Call::new(&expr);
    let term = match call.as_ref().map(|call| (call.name.as_str(), &call.arguments[..])) {
        Some(("factor", [Some(key)])) => Term::Factor(sql::key(key)?),
        _ => match Operand::new(&expr)? {
            Some(Operand::Number(number)) => Term::Number(number),
            Some(Operand::Key(key @ (Key::City | Key::Platform | Key::Service))) => Term::Factor(key),
            _ => return Err(unsupported()),
        },
    };
    Ok((expr.to_string(), term))
}
