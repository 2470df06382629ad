//! Trees as text. A column of cells is printed as what it is made of, never by its alias, which could mislead a reviewer.

use chrono::{Datelike, NaiveTime};

use super::{
    Aggregate, Function, Literal, Operator, Population, Relation, Scalar, Sign, Statistic, Tree, trip_columns,
};
use crate::budget::spend;
use crate::time::parse_moment;

/// How to print.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Style {
    Sql,
    /// SQL with `?` for each constant.
    Template,
    /// Aggregates and comparisons in English.
    Words,
}

impl Tree {
    /// Each operator, with the columns that it reads.
    pub fn printed(&self, style: Style) -> Vec<(&Operator, Vec<String>)> {
        let operators = self.operators();
        let outermost = operators.iter().rposition(|operator| matches!(operator, Operator::Group { .. }));
        let (mut columns, mut printed) = (trip_columns(), Vec::new());
        for (at, operator) in operators.into_iter().enumerate() {
            let next = match operator {
                Operator::Group { keys, aggregates } => {
                    let aggregate = |it: &Aggregate| match style {
                        _ if Some(at) == outermost => it.print(&columns, style),
                        Style::Words => format!("each driver's {}", it.print(&columns, Style::Sql)),
                        _ => format!("per_driver({})", it.print(&columns, style)),
                    };
                    let keys = keys.iter().map(|key| key.scalar.operand(&columns, style));
                    keys.chain(aggregates.iter().map(aggregate)).collect()
                }
                Operator::Project(items) => items.iter().map(|item| item.scalar.operand(&columns, style)).collect(),
                _ => columns.clone(),
            };
            printed.push((operator, std::mem::replace(&mut columns, next)));
        }
        printed
    }

    /// A line for each operator, with no constants or aliases.
    pub fn template(&self) -> String {
        let line = |(operator, columns): (&Operator, Vec<String>)| {
            let print = |scalar: &Scalar| scalar.print(&columns, Style::Template);
            match operator {
                Operator::Trips if self.days != crate::Days::ALL => "FROM trips SAVED ?".to_owned(),
                Operator::Trips => "FROM trips".to_owned(),
                Operator::Filter(condition) => format!("WHERE {}", print(condition)),
                Operator::Group { keys, .. } => {
                    format!("GROUP BY ({})", commas(keys.iter().map(|it| print(&it.scalar))))
                }
                Operator::Sort(order) => format!("ORDER BY {}", commas(order.iter().map(|it| print(&it.by.scalar)))),
                Operator::Project(items) => format!("SELECT {}", commas(items.iter().map(|it| print(&it.scalar)))),
                Operator::Limit { .. } => "LIMIT ?".to_owned(),
            }
        };
        Vec::from_iter(self.printed(Style::Template).into_iter().map(line)).join("\n")
    }
}

fn commas(items: impl Iterator<Item = String>) -> String {
    Vec::from_iter(items).join(", ")
}

impl Scalar {
    /// Given the text of each column.
    pub fn print(&self, columns: &[String], style: Style) -> String {
        let text = match self {
            Self::Constant(Literal::Null) => "NULL".to_owned(),
            Self::Constant(literal) if style == Style::Template => literal.placeholder().to_owned(),
            Self::Constant(literal) => literal.print(),
            Self::Column(at) => columns[*at].clone(),
            Self::Aggregate(aggregate) => aggregate.print(columns, style),
            Self::Call(function, arguments) => {
                let print = if function.is_a_sign() { Self::operand } else { Self::print };
                function.print(&Vec::from_iter(arguments.iter().map(|it| print(it, columns, style))), style)
            }
        };
        spend(4 + text.len() / 4);
        text
    }

    /// In brackets, if it needs them beside a sign.
    fn operand(&self, columns: &[String], style: Style) -> String {
        let text = self.print(columns, style);
        if matches!(self, Self::Call(function, _) if function.is_a_sign()) { format!("({text})") } else { text }
    }
}

impl Literal {
    /// A time keeps its precision, so that approving whole months does not approve seconds.
    fn placeholder(&self) -> &'static str {
        let moment = match self {
            Self::Moment(moment) => Some(*moment),
            Self::Text(text) => parse_moment(text).ok(),
            _ => None,
        };
        match moment {
            None => "?",
            Some(moment) if moment.time() != NaiveTime::MIN => "?time",
            Some(moment) if moment.day() != 1 => "?day",
            Some(_) => "?month",
        }
    }

    fn print(&self) -> String {
        match self {
            Self::Null => "NULL".to_owned(),
            Self::Boolean(truth) => truth.to_string(),
            Self::Integer(integer) => integer.to_string(),
            Self::Decimal(above, below) => {
                let (sign, places) = (if *above < 0 { "-" } else { "" }, below.ilog10() as usize);
                format!("{sign}{}.{:0places$}", above.abs() / below, above.abs() % below)
            }
            Self::Text(text) => format!("'{}'", text.replace('\'', "''").replace(char::is_control, "\u{fffd}")),
            Self::Moment(moment) => format!("'{}'", moment.to_string().trim_end_matches(" 00:00:00")),
        }
    }
}

impl Function {
    fn is_a_sign(self) -> bool {
        use Function::{And, Arithmetic, Between, Compare, In, IsNull, Not, Or};
        matches!(self, Arithmetic(_) | Compare(_) | And | Or | Not | IsNull | Between | In)
    }

    fn print(self, arguments: &[String], style: Style) -> String {
        let (first, rest, all) = (&arguments[0], &arguments[1..], arguments.join(", "));
        let either = |sql, words| if style == Style::Words { words } else { sql };
        let lower = |name: &dyn std::fmt::Debug| format!("{name:?}").to_lowercase();
        let arms = |arms: &[String]| {
            let arm = |arm: &[String]| match arm {
                [when, then] => format!(" WHEN {when} THEN {then}"),
                _ => format!(" ELSE {} END", arm[0]),
            };
            String::from_iter(arms.chunks(2).map(arm))
        };
        match self {
            Self::Arithmetic(sign) => arguments.join(match sign {
                Sign::Plus => " + ",
                Sign::Minus => " - ",
                Sign::Times => " * ",
                Sign::Over => " / ",
                Sign::Divide => " // ",
                Sign::Remainder => " % ",
            }),
            Self::Compare(relation) => arguments.join(match relation {
                Relation::Equal => either(" = ", " is "),
                Relation::Unequal => either(" <> ", " is not "),
                Relation::Less => either(" < ", " is less than "),
                Relation::AtMost => either(" <= ", " is at most "),
                Relation::Greater => either(" > ", " is more than "),
                Relation::AtLeast => either(" >= ", " is at least "),
            }),
            Self::And => arguments.join(either(" AND ", " and ")),
            Self::Or => arguments.join(either(" OR ", " or ")),
            Self::Not => format!("{} {first}", either("NOT", "not")),
            Self::IsNull => format!("{first} {}", either("IS NULL", "is unknown")),
            Self::Between => format!("{first} {} {}", either("BETWEEN", "is from"), rest.join(either(" AND ", " to "))),
            Self::In => format!("{first} {} ({})", either("IN", "is one of"), rest.join(", ")),
            Self::Case => format!("CASE{}", arms(arguments)),
            Self::Switch => format!("CASE {first}{}", arms(rest)),
            Self::Power(exponent) => format!("pow({first}, {exponent})"),
            Self::Round(digits) => format!("round({first}, {digits})"),
            Self::ToInteger => format!("CAST({first} AS INTEGER)"),
            Self::ToFraction => format!("CAST({first} AS DOUBLE)"),
            Self::Part(part) => format!("{}({first})", lower(&part)),
            Self::Truncate(period) => format!("date_trunc('{}', {first})", lower(&period)),
            Self::List => format!("[{all}]"),
            Self::NullIf | Self::Abs | Self::Coalesce | Self::Least | Self::Greatest | Self::Sqrt | Self::Log => {
                format!("{}({all})", lower(&self))
            }
        }
    }
}

impl Aggregate {
    pub fn print(&self, columns: &[String], style: Style) -> String {
        // Words have no brackets of their own to tell `sum(a + 1)` from `sum(a) + 1`.
        let print = if style == Style::Words { Scalar::operand } else { Scalar::print };
        let of = Vec::from_iter(self.arguments.iter().map(|argument| print(argument, columns, style)));
        let filter = self.filter.as_ref().map(|filter| filter.print(columns, style));
        if style == Style::Words {
            let filter = filter.map(|filter| format!(" (only where {filter})")).unwrap_or_default();
            return format!("the {}{filter}", self.statistic.in_words(&of.join(" and ")));
        }
        let filter = filter.map(|filter| format!(" FILTER (WHERE {filter})")).unwrap_or_default();
        let kind = |population| if population == Population::Whole { "pop" } else { "samp" };
        let (of, distinct) = if of.is_empty() { ("*".to_owned(), "") } else { (of.join(", "), "DISTINCT ") };
        let call = match self.statistic {
            Statistic::Count => format!("count({of})"),
            Statistic::CountIf => format!("count_if({of})"),
            Statistic::CountDistinct => format!("count({distinct}{of})"),
            Statistic::Sum => format!("sum({of})"),
            Statistic::Mean => format!("avg({of})"),
            Statistic::Quantile(above, below) => {
                format!("quantile_disc({of}, {})", Scalar::Constant(Literal::Decimal(above, below)).print(&[], style))
            }
            Statistic::Variance(population) => format!("var_{}({of})", kind(population)),
            Statistic::Deviation(population) => format!("stddev_{}({of})", kind(population)),
            Statistic::Covariance(population) => format!("covar_{}({of})", kind(population)),
            Statistic::Correlation => format!("corr({of})"),
        };
        call + &filter
    }
}

impl Statistic {
    fn in_words(self, of: &str) -> String {
        match self {
            Self::Count if of.is_empty() => "number of rows".to_owned(),
            Self::Count => format!("number of rows that have {of}"),
            Self::CountIf => format!("number of rows where {of}"),
            Self::CountDistinct => format!("number of different values of {of}"),
            Self::Sum => format!("total of {of}"),
            Self::Mean => format!("average of {of}"),
            Self::Quantile(above, below) if 2 * above == below => format!("median of {of}"),
            Self::Quantile(above, below) => format!("{} quantile of {of}", Literal::Decimal(above, below).print()),
            Self::Variance(Population::Whole) => format!("population variance of {of}"),
            Self::Deviation(Population::Whole) => format!("population standard deviation of {of}"),
            Self::Covariance(Population::Whole) => format!("population covariance of {of}"),
            Self::Variance(_) => format!("variance of {of}"),
            Self::Deviation(_) => format!("standard deviation of {of}"),
            Self::Covariance(_) => format!("covariance of {of}"),
            Self::Correlation => format!("correlation of {of}"),
        }
    }
}
