//! A study's questions in plain sentences, for its reviewers.
//!
//! They are written from the lowered plans, so no alias can mislead. What is worked out on a trip is said where it is used, in
//! brackets. Only what is too long for that gets a letter, and a sentence of its own.

use crate::audit::keys::{NULL, Source, Subject, conditions};
use crate::budget::spend;
use crate::linear::Linear;
use crate::ratio::Ratio;
use crate::shown::Shown;
use crate::tree::Sign;
use crate::{
    Analysis, Attribute, Expr, Filter, Grouping, Key, LOG_FRACTION_BITS, Measure, Op, Ranges, Regression, Scale,
    Schema, StandardErrors, Subquery, Table, Value,
};

/// A logarithm is kept as so many times itself.
const LOG_SCALE: i128 = 1 << LOG_FRACTION_BITS;

/// A key with more levels than this is described by what it reads.
const LISTED_LEVELS: usize = 6;

/// An amount whose meaning takes more characters than this gets a letter.
const LONGEST_IN_PLACE: usize = 300;

/// Puts things in words, and keeps the amounts that it has given letters.
pub(crate) struct Glossary<'a> {
    source: Source<'a>,
    /// The table whose groups are being spoken of, in place of its rows.
    groups: Option<&'a Table>,
    amounts: Vec<String>,
    /// How many of the cities its readers know of.
    known_cities: usize,
    /// Whether the words for the last question left out some of its classes.
    pub is_abridged: bool,
}

impl<'a> Glossary<'a> {
    pub fn new(schema: &'a Schema) -> Self {
        Self::for_readers_of(schema, schema)
    }

    /// Words for those who know only the cities of an `earlier` schema. A condition that no later city meets is put as it was then.
    pub fn for_readers_of(earlier: &Schema, schema: &'a Schema) -> Self {
        let source = Source { schema, subquery: None };
        Self { source, groups: None, amounts: Vec::new(), known_cities: earlier.cities().len(), is_abridged: false }
    }

    /// A sentence for each letter.
    pub fn definitions(&self) -> impl Iterator<Item = String> {
        self.amounts.iter().enumerate().map(|(at, meaning)| format!("Amount {} is {meaning}.", letter(at)))
    }

    /// What a question publishes.
    pub fn question(&mut self, analysis: &'a Analysis) -> String {
        self.is_abridged = false;
        let text = match analysis {
            Analysis::Table(table) => self.table(table),
            Analysis::Regression(regression) => self.regression(regression),
            Analysis::Study(_) => unreachable!("studies do not nest"),
        };
        self.source.subquery = None;
        text
    }

    fn table(&mut self, table: &'a Table) -> String {
        let mut text = match &table.subquery {
            None => self.trips(&table.filter),
            Some(subquery) => self.subquery(subquery, &table.filter),
        };
        let keys = Vec::from_iter(table.grouping.keys().iter().map(|key| format!("by {}", self.key(key))));
        text.extend((!keys.is_empty()).then(|| format!(" It groups them {}.", series(keys, "and"))));
        let (mut opened, mut secret) = (Vec::new(), Vec::new());
        for (measure, name) in table.measures.iter().zip(&table.opened) {
            if name.is_some() { &mut opened } else { &mut secret }.extend(self.of_a_group(table, measure));
        }
        text.extend((!opened.is_empty()).then(|| format!(" It publishes {}.", opened.join("; "))));
        text.extend(
            (!secret.is_empty())
                .then(|| format!(" It publishes arithmetic on, and so may give away, {}.", secret.join("; "))),
        );
        text + &self.about(Some(table), |it| it.answer(table))
    }

    /// Speaks for a while of a table's groups, or else of rows.
    fn about<T>(&mut self, groups: Option<&'a Table>, speak: impl FnOnce(&mut Self) -> T) -> T {
        let before = std::mem::replace(&mut self.groups, groups);
        let words = speak(self);
        self.groups = before;
        words
    }

    fn of_a_group(&mut self, table: &'a Table, measure: &Measure) -> Option<String> {
        match measure {
            Measure::Derived(of) => Some(self.about(Some(table), |it| it.amount(of))),
            _ => self.about(None, |it| it.figure(measure, if table.subquery.is_some() { "rows" } else { "trips" })),
        }
    }

    /// What the answer makes of the figures that are published, unless it only lists them.
    fn answer(&mut self, table: &Table) -> String {
        let columns = || table.columns.iter().map(|(_, column)| column).filter(|column| !column.measures.is_empty());
        let mut text = String::new();
        if !columns().all(|it| matches!(it.of, Shown::Exact(Ratio { above: Expr::Total(..), below: None }))) {
            text = format!(" It shows {}.", series(columns().map(|column| self.shown(&column.of)).collect(), "and"));
        }
        if table.having.of != Filter::EVERYTHING {
            text += &format!(" It shows only the groups{}.", self.only(&table.having.of));
        }
        text
    }

    fn shown(&mut self, column: &Shown) -> String {
        let meaning = match column {
            Shown::Exact(Ratio { above, below: None }) => return self.amount(above),
            Shown::Exact(Ratio { above, below: Some(below) }) => {
                arithmetic(Sign::Over, [above, below].map(|side| self.amount(side)))
            }
            Shown::Arithmetic(sign, sides) => arithmetic(*sign, sides.each_ref().map(|side| self.shown(side))),
            Shown::Round(of, digits) => format!("{}, rounded to {digits} decimals", self.shown(of)),
            Shown::Sqrt(of) => format!("the square root of {}", self.shown(of)),
            Shown::List(items) => {
                format!("a list of {}", series(items.iter().map(|it| self.shown(it)).collect(), "and"))
            }
        };
        self.define(meaning)
    }

    fn subquery(&mut self, subquery: &'a Subquery, kept: &Filter) -> String {
        let keys = subquery.grouping.keys().iter().map(|key| format!("by {}", self.key(key)));
        let keys = ["by driver".into()].into_iter().chain(subquery.by_city.then(|| "by city".into())).chain(keys);
        let (keys, trips) = (series(keys.collect(), "and"), self.trips(&subquery.filter));
        self.source.subquery = Some(subquery);
        format!("{trips} It sums them {keys}, in secret, and goes on with those sums as its rows{}.", self.only(kept))
    }

    fn figure(&mut self, measure: &Measure, rows: &str) -> Option<String> {
        Some(match measure {
            Measure::Sum(of) => match selected(of) {
                (among, of) if *of == Expr::ONE => format!("the number of {rows}{}", self.only(&among)),
                (among, of) => format!("the total of {}{}", self.amount(of), self.only(&among)),
            },
            Measure::Products([first, second]) => {
                let ((among, first), (_, second)) = (selected(first), selected(second));
                format!("the total of {} times {}{}", self.amount(first), self.amount(second), self.only(&among))
            }
            Measure::Quantile(it) => {
                let rank = match 100.0 * it.numerator as f64 / it.denominator as f64 {
                    50.0 => "the median".into(),
                    percent => format!("percentile {percent}"),
                };
                let among = if it.among == it.of.known() { &Filter::EVERYTHING } else { &it.among };
                format!("{rank} of {}{}", self.amount(&it.of), self.only(among))
            }
            Measure::Drivers(among) if *among == Filter::NOTHING => {
                "no number of drivers, since only the question with a subquery may count them in its own way".into()
            }
            Measure::Drivers(among) => format!("the number of drivers with {rows}{}", self.only(among)),
            Measure::Derived(_) | Measure::Enough(_) | Measure::Tails(_) | Measure::Audit(_) => return None,
        })
    }

    fn regression(&mut self, regression: &Regression) -> String {
        let trips = self.trips(&regression.filter);
        // The rests of logarithms come last.
        let numbers = regression.unshifted().take(regression.numbers.len() - regression.rests.len());
        let mut terms = Vec::from_iter(numbers.enumerate().map(|(at, of)| {
            let block = regression.blocks.iter().rfind(|block| block.first_number.is_some_and(|first| first <= at));
            match block.map_or(regression.scale, |block| block.scale) {
                1 => self.amount(of),
                LOG_SCALE if let Expr::Log(inner) = of => format!("the logarithm of {}", self.amount(inner)),
                scale => format!("{} over {scale}", self.amount(of)),
            }
        }));
        let is_term = |&factor: &usize| {
            let factor = Some(factor);
            factor != regression.clusters
                || factor == regression.absorbed
                || regression.blocks.iter().any(|block| block.factor == factor)
        };
        terms.extend((0..regression.factors()).filter(is_term).map(|factor| self.key(regression.factor(factor))));
        terms.extend(regression.absorbs_drivers.then(|| "the driver".into()));
        terms.extend((terms.len() == 1).then(|| "a constant".into()));
        let intercept = match regression.absorbed {
            Some(factor) => format!(", and shows no coefficients for {}", self.key(regression.factor(factor))),
            None if regression.has_intercept => String::new(),
            None => ", with no intercept".into(),
        };
        let errors = match regression.errors {
            StandardErrors::Classical => "",
            StandardErrors::Hc1 => " For robust errors it does the same for each of them times the residual.",
            StandardErrors::City => {
                " For clustered errors it publishes each city's number of trips, and its totals of each of them, alone and times the residual."
            }
            StandardErrors::Cluster => {
                " For clustered errors it does the same for each driver's total of each of them times the residual, \
                 and publishes the number of drivers."
            }
        };
        format!(
            "{trips} It asks how {} depends on {}{intercept}. It publishes the totals of those, and of their products.{errors}",
            terms.remove(0),
            series(terms, "and"),
        )
    }

    fn trips(&mut self, filter: &Filter) -> String {
        format!("It takes the trips{}.", self.only(filter)).replace("the trips.", "all trips.")
    }

    fn only(&mut self, filter: &Filter) -> String {
        if *filter == Filter::EVERYTHING { String::new() } else { format!(" where {}", self.condition(filter)) }
    }

    /// What a key tells rows apart by.
    pub fn key(&mut self, key: &Key) -> String {
        let mut subjects = Vec::new();
        for subject in key.levels.iter().flat_map(|level| conditions(&level.rows)).map(|it| Subject::of(it).0) {
            subjects.extend((!subjects.contains(&subject)).then_some(subject));
        }
        let is_whole = matches!(subjects[..], [Subject::Scale(scale)] if key.positions(scale).is_some());
        let read = series(subjects.iter().map(|subject| self.subject(subject)).collect(), "and");
        match key.levels.len() {
            _ if is_whole => read,
            2 => {
                let sides = key.levels.iter().map(|level| self.condition(&level.rows));
                format!("whether {}", sides.min_by_key(String::len).unwrap_or_default())
            }
            count @ ..=LISTED_LEVELS => {
                let levels = Vec::from_iter(key.levels.iter().map(|level| self.condition(&level.rows)));
                format!("{count} classes ({})", levels.join("; "))
            }
            count => {
                self.is_abridged = true;
                format!("{read}, in {count} classes such as where {}", self.condition(&key.levels[1].rows))
            }
        }
    }

    fn condition(&mut self, filter: &Filter) -> String {
        let (parts, joint) = match filter {
            Filter::All(parts) if parts.is_empty() => return "anything holds".into(),
            Filter::Any(parts) if parts.is_empty() => return "something impossible holds".into(),
            // A key's labels are the analyst's own words, so its levels are given by their rows.
            Filter::Within(Scale::Level(key), set) if let Some(grouping) = self.grouping() => {
                let levels = grouping.keys()[*key].levels.iter().zip(0..).filter(|(_, at)| set.contains(*at));
                let rows = Filter::any(levels.map(|(level, _)| level.rows.clone()));
                return self.about(None, |it| it.part(&rows));
            }
            Filter::All(parts) => (parts, " and "),
            Filter::Any(parts) => (parts, " or "),
            condition => {
                let (subject, set) = Subject::of(condition);
                return format!("{} is {}", self.subject(&subject), self.values(&subject, &set));
            }
        };
        Vec::from_iter(parts.iter().map(|part| self.part(part))).join(joint)
    }

    /// A condition that may stand beside others.
    fn part(&mut self, part: &Filter) -> String {
        match part {
            Filter::All(_) | Filter::Any(_) => format!("({})", self.condition(part)),
            _ => self.condition(part),
        }
    }

    /// That of which the groups or the rows are cells.
    fn grouping(&self) -> Option<&'a Grouping> {
        self.groups.map(|table| &table.grouping).or(self.source.subquery.map(|subquery| &subquery.grouping))
    }

    fn values(&self, subject: &Subject, set: &Ranges) -> String {
        if let Some(labels) = self.source.labels(subject) {
            let known = if *subject == Subject::Scale(Scale::City) { self.known_cities } else { labels.len() };
            // To its readers this held of every trip, so any condition beside it looked idle.
            let was_idle = !set.complement().meets(0, known as u64);
            let is_as_it_was = !was_idle && !set.meets(known as u64, labels.len() as u64);
            let labels = &labels[..if is_as_it_was { known } else { labels.len() }];
            let (held, others): (Vec<_>, Vec<_>) = labels.iter().zip(0..).partition(|it| set.contains(it.1));
            let listed = |some: Vec<(&Value, u64)>| series(some.iter().map(|it| it.0.to_string()).collect(), "or");
            return if !others.is_empty() && (was_idle || others.len() < held.len()) {
                format!("not {}", listed(others))
            } else {
                listed(held)
            };
        }
        let domain = subject.domain(self.source);
        let known = domain.combine(&Ranges::from(NULL), |held, null| held && !null);
        let signs = if *subject == Subject::Scale(Scale::Clock) { ["from", "before"] } else { ["at least", "under"] };
        let constant = |position| subject.constant(position).replace('\'', "");
        let stretch = |ends: &[u64]| {
            let bounds = signs.into_iter().zip(ends).filter(|(_, end)| !known.flips().contains(end));
            match Vec::from_iter(bounds.map(|(sign, &end)| format!("{sign} {}", constant(end)))) {
                bounds if bounds.is_empty() => "known".into(),
                _ if ends[1] - ends[0] == 1 => format!("exactly {}", constant(ends[0])),
                bounds => bounds.join(" but "),
            }
        };
        let null = (set.contains(NULL) && domain.contains(NULL)).then(|| "unknown".into());
        series(set.combine(&known, |a, b| a && b).flips().chunks(2).map(stretch).chain(null).collect(), "or")
    }

    fn subject(&mut self, subject: &Subject) -> String {
        match (subject, self.source.subquery) {
            // A condition can only ask whether there is one, so its scale is nothing to the reader.
            (Subject::Number(Expr::Log(inner)), _) => format!("the logarithm of {}", self.amount(inner)),
            (Subject::Number(of), _) => self.amount(of),
            (Subject::Scale(Scale::City), _) => "the city".into(),
            (Subject::Scale(Scale::Attribute(attribute)), _) => noun(*attribute).into(),
            (Subject::Scale(Scale::Level(key)), Some(subquery)) => self.key(&subquery.grouping.keys()[*key]),
            (Subject::Scale(Scale::Clock), _) => "the start".into(),
            (other, _) => self.source.subject(other),
        }
    }

    /// Words for a value that can stand in any sentence.
    fn amount(&mut self, of: &Expr) -> String {
        let meaning = match (of, self.source.subquery) {
            (Expr::Constant(Value::Null), _) => return "unknown".into(),
            (Expr::Constant(Value::Text(text)), _) => return format!("the label {text:?}"),
            (Expr::Constant(value), _) => return value.to_string(),
            (Expr::Column(attribute, _), _) => return noun(*attribute).into(),
            (Expr::Bounded(inner, _), _) => return self.amount(inner),
            (Expr::Total(at, _), _) if let Some(table) = self.groups => match &table.measures[*at] {
                Measure::Derived(of) => return self.amount(of),
                measure => self.of_a_group(table, measure).unwrap_or_default(),
            },
            (Expr::Total(sum, _), subquery) => {
                let summed = subquery.and_then(|it| self.figure(&Measure::Sum(it.sums[*sum].clone()), "trips"));
                format!("for one driver, {}", summed.unwrap_or_default())
            }
            _ if let Some(meaning) = rate(of).or_else(|| Linear::of(of).map(|sum| weighted(&sum))) => meaning,
            (Expr::Binary(op, sides), _) => {
                let sign = match op {
                    Op::Add => Sign::Plus,
                    Op::Subtract => Sign::Minus,
                    Op::Multiply => Sign::Times,
                    Op::Divide => Sign::Divide,
                    Op::Remainder => Sign::Remainder,
                };
                arithmetic(sign, sides.each_ref().map(|side| self.amount(side)))
            }
            (Expr::Case(arms), _) => {
                let arm = |(rows, arm): &(Filter, Expr)| format!("{}{}", self.amount(arm), self.only(rows));
                Vec::from_iter(arms.iter().map(arm)).join("; ")
            }
            (Expr::Log(inner) | Expr::LogRest(inner), _) => {
                format!("{LOG_SCALE} times the logarithm of {}", self.amount(inner))
            }
        };
        self.define(meaning)
    }

    /// What stands for an amount in a sentence: its meaning, or else a letter.
    fn define(&mut self, meaning: String) -> String {
        spend(self.amounts.len() + meaning.len());
        if meaning.len() <= LONGEST_IN_PLACE {
            return format!("({meaning})");
        }
        let at = self.amounts.iter().position(|known| *known == meaning).unwrap_or(self.amounts.len());
        self.amounts.extend((at == self.amounts.len()).then_some(meaning));
        format!("amount {}", letter(at))
    }
}

fn arithmetic(sign: Sign, [first, second]: [String; 2]) -> String {
    match sign {
        Sign::Plus => format!("{first} plus {second}"),
        Sign::Minus => format!("{first} less {second}"),
        Sign::Times => format!("{first} times {second}"),
        Sign::Over => format!("{first} over {second}"),
        Sign::Divide => format!("{first} divided by {second}, as a whole number"),
        Sign::Remainder => format!("the remainder when {first} is divided by {second}"),
    }
}

/// The rows that a `FILTER` or a count takes, and the value on those.
fn selected(of: &Expr) -> (Filter, &Expr) {
    match of {
        Expr::Case(arms) if let [(rows, value), (_, Expr::Constant(Value::Null | Value::Integer(0)))] = &arms[..] => {
            (rows.clone(), value)
        }
        _ => (Filter::EVERYTHING, of),
    }
}

/// Its meaning, if it is some of the pay, less any cost by distance, for an hour on trips or online.
fn rate(of: &Expr) -> Option<String> {
    use Attribute::{BasePay, Bonus, Distance, Duration, Tip, Wait};
    let Expr::Binary(Op::Divide, sides) = of else { return None };
    let [above, below] = sides.each_ref().map(|side| Linear::of(side).filter(|sum| sum.constant == 0));
    let (mut above, below) = (above?.weights, below?.weights);
    let unit = *below.get(&Duration).filter(|unit| (1..1 << 40).contains(*unit))?;
    below.iter().all(|(of, weight)| [Duration, Wait].contains(of) && *weight == unit).then_some(())?;
    let cost = above.remove(&Distance).unwrap_or(0).checked_mul(-1000).filter(|it| it % (3600 * unit) == 0)?;
    above.iter().all(|(of, weight)| [BasePay, Tip, Bonus].contains(of) && *weight == 3600 * unit).then_some(())?;
    Some(format!(
        "the pay for an hour {}, in cents, counting {}{}",
        if below.contains_key(&Wait) { "on trips or waiting" } else { "on trips" },
        series(above.keys().map(|&part| noun(part).into()).collect(), "and"),
        if cost == 0 { String::new() } else { format!(", less {} cents a kilometre", cost / (3600 * unit)) },
    ))
}

fn weighted(sum: &Linear) -> String {
    let term = |(&column, &weight): (&Attribute, &i128)| match weight.unsigned_abs() {
        1 => (weight < 0, noun(column).into()),
        times => (weight < 0, format!("{times} times {}", noun(column))),
    };
    let constant = (sum.constant != 0).then(|| (sum.constant < 0, sum.constant.unsigned_abs().to_string()));
    let (taken, added): (Vec<_>, Vec<_>) = sum.weights.iter().map(term).chain(constant).partition(|term| term.0);
    let added = added.into_iter().map(|term| term.1).reduce(|text, more| format!("{text} plus {more}"));
    taken.into_iter().fold(added.unwrap_or("0".into()), |text, (_, more)| format!("{text}, less {more}"))
}

fn noun(attribute: Attribute) -> &'static str {
    match attribute {
        Attribute::Platform => "the platform",
        Attribute::Service => "the service",
        Attribute::Year => "the year",
        Attribute::Month => "the month",
        Attribute::Day => "the day of the month",
        Attribute::Hour => "the hour",
        Attribute::Second => "the second of the hour",
        Attribute::Weekday => "the day of the week (0 for Sunday)",
        Attribute::Duration => "the duration in seconds",
        Attribute::Wait => "the wait in seconds",
        Attribute::Distance => "the distance in metres",
        Attribute::BasePay => "the base pay",
        Attribute::Tip => "the tip",
        Attribute::Bonus => "the bonus",
        Attribute::RiderFare => "the rider's fare",
        Attribute::Surge => "the surge in percent",
        Attribute::HourlyPay => "the hourly pay in cents",
    }
}

/// A to Z, and then A2 to Z2.
fn letter(at: usize) -> String {
    let letter = char::from(b'A' + (at % 26) as u8);
    if at < 26 { letter.into() } else { format!("{letter}{}", 1 + at / 26) }
}

fn series(mut items: Vec<String>, conjunction: &str) -> String {
    match items.pop() {
        None => "nothing".into(),
        Some(last) if items.is_empty() => last,
        Some(last) => format!("{} {conjunction} {last}", items.join(", ")),
    }
}
