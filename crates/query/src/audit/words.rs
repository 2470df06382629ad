//! Keys and their levels, written back as SQL.

use super::figure::indicated;
use super::keys::{GridKey, Keys, NULL, Source, Subject};
use crate::regression::listed;
use crate::{Attribute, Expr, Filter, Op, Ranges, Scale, Service, Value};

impl Source<'_> {
    /// Each key that has several levels, with how many.
    pub fn summary(self, keys: &Keys) -> String {
        let words = |GridKey { subject, levels, .. }: &GridKey| match &levels[..] {
            [first, second] => {
                let [first, second] = [first, second].map(|set| self.among(subject, set));
                format!("whether {}", if first.len() < second.len() { first } else { second })
            }
            _ => format!("{} ({} levels)", self.subject(subject), levels.len()),
        };
        Vec::from_iter(keys.0.iter().filter(|key| key.levels.len() > 1).map(words)).join("; ")
    }

    pub fn condition(self, filter: &Filter) -> String {
        let each = |parts: &[Filter]| Vec::from_iter(parts.iter().map(|part| self.condition(part)));
        match filter {
            Filter::All(parts) => all(each(parts)),
            Filter::Any(parts) => any(each(parts)),
            condition => {
                let (subject, set) = Subject::of(condition);
                self.among(&subject, &set)
            }
        }
    }

    pub fn subject(self, subject: &Subject) -> String {
        match subject {
            Subject::Scale(Scale::City) => "city".into(),
            Subject::Scale(Scale::Clock) => "started_at".into(),
            Subject::Scale(Scale::HeldOut) => format!("({})::INTEGER", crate::HELD_OUT),
            Subject::Scale(Scale::Attribute(attribute)) => self.number(&attribute.expr()),
            Subject::Scale(Scale::Level(key)) => {
                self.subquery.iter().map(|it| &*it.grouping.keys()[*key].name).collect()
            }
            Subject::Number(of) => self.number(of),
        }
    }

    /// What each of its positions is called, unless they are numbers or times.
    pub fn labels(self, subject: &Subject) -> Option<Vec<Value>> {
        let texts = |names: &[String]| names.iter().cloned().map(Value::Text).collect();
        let Subject::Scale(scale) = subject else { return None };
        Some(match scale {
            Scale::City => texts(self.schema.cities()),
            Scale::Attribute(Attribute::Platform) => texts(self.schema.platforms()),
            Scale::Attribute(Attribute::Service) => texts(&Service::ALL.map(|service| service.name().to_owned())),
            Scale::Level(key) => {
                self.subquery?.grouping.keys()[*key].levels.iter().map(|it| it.label.clone()).collect()
            }
            Scale::Attribute(_) | Scale::Clock | Scale::HeldOut => return None,
        })
    }

    fn among(self, subject: &Subject, set: &Ranges) -> String {
        if let Subject::Number(of) = subject
            && let Some(rows) = indicated(of)
            && let [holds, fails] = [1, 0].map(|value| set.contains(Ranges::position(value)))
            && holds != fails
        {
            return if holds { self.condition(rows) } else { format!("NOT ({})", self.condition(rows)) };
        }
        let name = self.subject(subject);
        if let Some(labels) = self.labels(subject) {
            let held = Vec::from_iter(labels.into_iter().zip(0..).filter(|it| set.contains(it.1)).map(|it| it.0));
            return if held.len() == 1 {
                format!("{name} = {}", listed(&held))
            } else {
                format!("{name} IN ({})", listed(&held))
            };
        }
        let constant = |position| subject.constant(position);
        let domain = subject.domain(self);
        let values = domain.combine(&Ranges::from(NULL), |held, null| held && !null);
        let stretch = |ends: &[u64]| {
            let bounds = [">=", "<"].into_iter().zip(ends).filter(|(_, end)| !values.flips().contains(end));
            let bounds = Vec::from_iter(bounds.map(|(sign, &end)| format!("{name} {sign} {}", constant(end))));
            match bounds.len() {
                0 => format!("{name} IS NOT NULL"),
                _ if ends[1] - ends[0] == 1 => format!("{name} = {}", constant(ends[0])),
                _ => all(bounds),
            }
        };
        let null = (set.contains(NULL) && domain.contains(NULL)).then(|| format!("{name} IS NULL"));
        any(set.combine(&values, |a, b| a && b).flips().chunks(2).map(stretch).chain(null).collect())
    }

    fn total(self, of: &Expr) -> String {
        match indicated(of) {
            Some(rows) => format!("count_if({})", self.condition(rows)),
            None if *of == Expr::ONE => "count(*)".into(),
            None => format!("sum({})", self.number(of)),
        }
    }

    fn number(self, of: &Expr) -> String {
        crate::budget::spend(16);
        match of {
            Expr::Constant(value) => listed(std::slice::from_ref(value)),
            Expr::Column(Attribute::Year, _) => "year(started_at)".into(),
            Expr::Column(Attribute::Month, _) => "month(started_at)".into(),
            Expr::Column(Attribute::Day, _) => "day(started_at)".into(),
            Expr::Column(Attribute::Hour, _) => "hour(started_at)".into(),
            Expr::Column(Attribute::Weekday, _) => "dayofweek(started_at)".into(),
            Expr::Column(Attribute::Second, _) => "(60 * minute(started_at) + second(started_at))".into(),
            Expr::Column(amount, _) => amount.column().into(),
            Expr::Total(sum, _) => self.subquery.iter().map(|it| self.total(&it.sums[*sum])).collect(),
            Expr::Binary(op, sides) => {
                let sign = match op {
                    Op::Add => "+",
                    Op::Subtract => "-",
                    Op::Multiply => "*",
                    Op::Divide => "//",
                    Op::Remainder => "%",
                };
                format!("({} {sign} {})", self.number(&sides[0]), self.number(&sides[1]))
            }
            Expr::Case(arms) => {
                let arm =
                    |(rows, arm): &(Filter, Expr)| format!(" WHEN {} THEN {}", self.condition(rows), self.number(arm));
                format!("CASE{} END", String::from_iter(arms.iter().map(arm)))
            }
            Expr::Log(inner) | Expr::LogRest(inner) => format!("ln({})", self.number(inner)),
            Expr::Bounded(inner, _) => self.number(inner),
        }
    }
}

impl Subject {
    /// One of its positions as a constant, if they have no labels.
    pub fn constant(&self, position: u64) -> String {
        match self {
            Self::Scale(Scale::Attribute(attribute)) => (position + attribute.range().start()).to_string(),
            Self::Scale(Scale::HeldOut) => position.to_string(),
            Self::Scale(_) => moment(position),
            Self::Number(_) => (i128::from(position) - i128::from(Ranges::position(0))).to_string(),
        }
    }
}

fn all(conditions: Vec<String>) -> String {
    if conditions.is_empty() { "true".into() } else { conditions.join(" AND ") }
}

fn any(mut conditions: Vec<String>) -> String {
    match conditions.len() {
        0 => "false".into(),
        1 => conditions.remove(0),
        _ => format!("({})", conditions.join(" OR ")),
    }
}

/// A position on the clock, as a constant.
fn moment(position: u64) -> String {
    let (months, second) = (position / Scale::MONTH, position % Scale::DAY);
    let year = Attribute::Year.range().start() + months / 12;
    let date = format!("{year}-{:02}-{:02}", months % 12 + 1, position % Scale::MONTH / Scale::DAY + 1);
    match second {
        0 => format!("'{date}'"),
        _ => format!("'{date} {:02}:{:02}:{:02}'", second / 3600, second / 60 % 60, second % 60),
    }
}
