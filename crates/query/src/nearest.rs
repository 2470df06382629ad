//! The nearest thing that works, for a refusal to name.

use sqlparser::ast::{self, BinaryOperator};

use crate::budget::spend;
use crate::{Schema, Service};

const EXPRESSIONS: &str = "expressions have +, -, *, /, //, %, comparisons, AND, OR, NOT, BETWEEN, IN, IS NULL, CASE, abs, \
    coalesce, greatest, least, nullif, round and the calendar parts of started_at";
const QUANTILES: &str = "write quantile_disc(x, 0.25), or quantile_disc(x, [0.25, 0.75]) for several";
const ROUNDING: &str = "write a // b, which rounds towards zero, or round(a / b)";
const FUNCTIONS: [&str; 24] = [
    "abs",
    "avg",
    "coalesce",
    "corr",
    "count",
    "count_if",
    "covar_pop",
    "covar_samp",
    "date_part",
    "date_trunc",
    "dayofweek",
    "greatest",
    "hour",
    "least",
    "median",
    "month",
    "nullif",
    "quantile_disc",
    "quarter",
    "round",
    "stddev",
    "sum",
    "variance",
    "year",
];

/// The known name that some text is most likely a slip, a part or the initials of, if any.
pub(crate) fn name<'a>(text: &str, known: impl IntoIterator<Item = &'a str>) -> Option<&'a str> {
    let typed = words(text);
    let joined = (!typed.is_empty()).then(|| typed.concat())?;
    let distance = |name: &'a str| {
        spend(32 + text.len() * name.len());
        let own = words(name);
        let slips = strsim::osa_distance(&joined, &own.concat());
        let is_slip = slips <= 1 + text.len() / 10 && slips < text.len() / 2;
        let is_part = own.windows(typed.len()).any(|part| part == typed) || typed.starts_with(&own);
        // As in NYC.
        let initials = String::from_iter(own.iter().filter_map(|word| word.chars().next()));
        let is_short = own.len() > 1 && [initials.clone(), initials + "c"].contains(&text.to_lowercase());
        (is_slip || is_part || is_short).then_some((slips, name))
    };
    known.into_iter().filter_map(distance).min().map(|(_, name)| name)
}

/// In lower case, and in the singular.
fn words(text: &str) -> Vec<String> {
    let words = text.split(|symbol: char| !symbol.is_alphanumeric()).filter(|word| !word.is_empty());
    words.map(|word| word.strip_suffix('s').filter(|stem| stem.len() > 2).unwrap_or(word).to_lowercase()).collect()
}

/// What to write for a column that there is not.
pub(crate) fn column(schema: &Schema, unknown: &str, columns: &[String]) -> String {
    let mut labels =
        schema.cities().iter().chain(schema.platforms()).map(String::as_str).chain(Service::ALL.map(Service::name));
    let all = format!("the columns are {}", columns.join(", "));
    match name(unknown, columns.iter().map(String::as_str)) {
        _ if labels.any(|label| label == unknown) => format!("text takes single quotes, as in '{unknown}'"),
        Some(column) => format!("perhaps {column} is meant; {all}"),
        None => all,
    }
}

/// What to write for a function that is not supported, or not with such arguments.
pub(crate) fn function(unknown: &str) -> String {
    let instead = match unknown.strip_prefix("np.").unwrap_or(unknown) {
        "quantile_cont" | "percentile" | "percentile_cont" | "percentile_disc" | "approx_quantile" | "ntile" => {
            QUANTILES
        }
        "week" | "weekofyear" | "yearweek" => "write date_trunc('week', started_at)",
        "strftime" | "to_char" | "monthname" | "time_bucket" => {
            "write date_trunc('month', started_at), or another period"
        }
        "dayname" => "write isodow(started_at), in which Monday is 1",
        "trunc" | "div" | "mod" => ROUNDING,
        "log" | "ln" | "log1p" | "log2" | "log10" => {
            "log(x) and log1p(x), which are natural, work in a regression's formula"
        }
        "std" | "stdev" | "sd" => "write stddev(x)",
        "var" => "write variance(x)",
        "cor" | "correlation" => "write corr(x, y)",
        "average" => "write avg(x)",
        "approx_count_distinct" => "write count(DISTINCT driver_id)",
        "lower" | "upper" => "cities, platforms and services are all in lower case already",
        "least" | "greatest" => "give it at most three numbers, and nest it for more",
        "c" | "factor" => {
            "write factor(key) or C(key) as a term of a formula; the first level present is the reference"
        }
        regression if regression.starts_with("regr_") => "ask for a regression, such as tip_cents ~ distance_m",
        _ => match name(unknown, FUNCTIONS).filter(|known| *known != unknown) {
            Some(known) => return format!("perhaps {known} is meant"),
            None => EXPRESSIONS,
        },
    };
    instead.to_owned()
}

/// What to write for any other expression that is not supported.
pub(crate) fn expression(unknown: &ast::Expr) -> String {
    let instead = match unknown {
        ast::Expr::Function(call) if call.over.is_some() => {
            "for a window, use GROUP BY, or a subquery grouped by driver_id"
        }
        ast::Expr::Function(call) => return function(&call.name.to_string().to_lowercase()),
        ast::Expr::Like { .. } | ast::Expr::ILike { .. } => "list the values, as in city IN ('new-york', 'newark')",
        ast::Expr::Floor { .. } | ast::Expr::Ceil { .. } => ROUNDING,
        ast::Expr::Interval(_) => "write the date itself, as in started_at >= '2024-03-01'",
        ast::Expr::Cast { .. } => "cast to INTEGER, DOUBLE or DATE, and write round(x, 2) for decimals",
        ast::Expr::Subquery(_) | ast::Expr::Exists { .. } | ast::Expr::In { .. } => {
            "a subquery stands in FROM; or ask it first, and put its answer in as a constant"
        }
        ast::Expr::BinaryOp { op: BinaryOperator::BitwiseXor, .. } => "write pow(x, 2)",
        ast::Expr::Rollup(_) | ast::Expr::Cube(_) | ast::Expr::GroupingSets(_) => {
            "ask for each grouping, of one --version"
        }
        _ => EXPRESSIONS,
    };
    instead.to_owned()
}
