//! The words that DuckDB does not take for names, though the parser would.

use sqlparser::ast::Ident;

use crate::Refusal;

/// These are names only in quotes, after a dot, or after a column's AS.
const RESERVED: &str = "all analyse analyze and anti any array as asc asof asymmetric at authorization binary both by case cast \
    check collate collation column concurrently constraint create cross default deferrable desc describe distinct do else end \
    except false fetch for foreign freeze from full glob group having ilike in initially inner intersect into is isnull join \
    lambda lateral leading left like limit natural not notnull null offset on only or order outer overlaps pivot pivot_longer \
    pivot_wider placing positional primary qualify references returning right select semi show similar some summarize \
    symmetric table tablesample then to trailing true union unique unpack unpivot using variadic verbose when where window with";

/// These could go on with an expression, so they name a column only after AS.
const CONTINUING: &str = "centuries century day days decade decades escape exclude filter hour hours ignore microsecond \
    microseconds millennia millennium millisecond milliseconds minute minutes month months over precision quarter quarters \
    rename replace respect second seconds varying week weeks within without year years";

fn is_among(name: &Ident, words: &str) -> bool {
    crate::budget::spend(32);
    name.quote_style.is_none() && words.split(' ').any(|word| name.value.eq_ignore_ascii_case(word))
}

pub(super) fn needs_as(name: &Ident) -> bool {
    is_among(name, RESERVED) || is_among(name, CONTINUING)
}

pub(crate) fn check_name(name: &Ident) -> Result<(), Refusal> {
    if is_among(name, RESERVED) {
        return Err(Refusal::Syntax(format!("{name} is a keyword; as a name, put it in double quotes")));
    }
    Ok(())
}
