//! The keys of a grid. All the conditions on one thing make one key, with as few levels as tell them apart. So
//! `platform = 'uber'` is a key of two levels, and adds nothing to `GROUP BY platform`.

use std::collections::HashMap;
use std::hash::Hash;

use fixedbitset::FixedBitSet;

use crate::budget::spend;
use crate::{Attribute, Expr, Filter, MAX_DRIVER_ROWS, Ranges, Scale, Schema, Subquery};

/// Where NULL lies among the [positions](Ranges::position) of a number.
pub(super) const NULL: u64 = u64::MAX;
const YEAR: u64 = 12 * Scale::MONTH;

/// Where the rows come from.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    pub schema: &'a Schema,
    pub subquery: Option<&'a Subquery>,
}

/// What a key is about.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Subject {
    Scale(Scale),
    Number(Expr),
}

impl Subject {
    /// That of a condition with no AND or OR, and the positions at which it holds. A year is a stretch of the clock.
    pub fn of(condition: &Filter) -> (Self, Ranges) {
        match condition {
            Filter::Within(Scale::Attribute(Attribute::Year), set) => {
                let years = (0..Attribute::Year.span(0)).map(|year| set.contains(year));
                (Self::Scale(Scale::Clock), Ranges::of_blocks(YEAR, years))
            }
            Filter::Within(scale, set) => (Self::Scale(*scale), set.clone()),
            Filter::Among(of, set, inside) => {
                (Self::Number(of.clone()), set.combine(&Ranges::from(NULL), |held, null| (held && !null) == *inside))
            }
            Filter::All(_) | Filter::Any(_) => unreachable!("callers take those apart"),
        }
    }

    /// The rows that have one of some positions.
    pub fn among(&self, set: &Ranges) -> Filter {
        match self {
            Self::Scale(scale) => Filter::Within(*scale, set.clone()),
            Self::Number(of) if set.contains(NULL) => Filter::Among(of.clone(), set.complement(), false),
            Self::Number(of) => Filter::Among(of.clone(), set.clone(), true),
        }
    }

    /// The positions that a row can have.
    pub fn domain(&self, Source { schema, subquery }: Source) -> Ranges {
        let end = match self {
            Self::Scale(Scale::City) => schema.cities().len() as u64,
            Self::Scale(Scale::HeldOut) => 2,
            Self::Scale(Scale::Clock) => Attribute::Year.span(0) * YEAR,
            Self::Scale(Scale::Attribute(attribute)) => attribute.span(schema.platforms().len()),
            Self::Scale(Scale::Level(key)) => subquery.map_or(0, |it| it.grouping.keys()[*key].levels.len() as u64),
            Self::Number(of) => {
                let bounds = of.bounds(MAX_DRIVER_ROWS);
                let integers = Ranges::integers(bounds.low, bounds.high);
                return integers.combine(&Ranges::from(NULL), |held, null| held || (null && bounds.is_nullable));
            }
        };
        Ranges::between(0, end)
    }

    /// Whether only the trips under a subquery have it, and not its rows.
    pub fn is_under(&self, subquery: &Subquery) -> bool {
        match self {
            Self::Scale(Scale::City) => !subquery.by_city,
            Self::Scale(scale) => !matches!(scale, Scale::Level(_)),
            Self::Number(of) => !of.visit(&mut |part| match part {
                Expr::Case(arms) => !arms.iter().flat_map(|(rows, _)| conditions(rows)).any(
                    |condition| matches!(condition, Filter::Within(scale, _) if Self::Scale(*scale).is_under(subquery)),
                ),
                _ => !matches!(part, Expr::Column(..)),
            }),
        }
    }
}

/// The parts of a filter that have no AND or OR.
pub(super) fn conditions(filter: &Filter) -> Vec<&Filter> {
    spend(4);
    match filter {
        Filter::All(parts) | Filter::Any(parts) => parts.iter().flat_map(conditions).collect(),
        condition => vec![condition],
    }
}

/// Numbers some things from zero, as they first appear. Equal ones get one number.
pub(super) fn numbered<T: Eq + Hash>(things: impl IntoIterator<Item = T>) -> Vec<usize> {
    let mut numbers = HashMap::new();
    let number = |thing| {
        spend(4);
        let next = numbers.len();
        *numbers.entry(thing).or_insert(next)
    };
    things.into_iter().map(number).collect()
}

/// Puts together the items that have equal labels, in the order in which those first appear.
pub(super) fn grouped<L: Eq + Hash, T>(labelled: impl IntoIterator<Item = (L, T)>) -> Vec<Vec<T>> {
    let (labels, items): (Vec<_>, Vec<_>) = labelled.into_iter().unzip();
    let mut groups = Vec::new();
    for (number, item) in numbered(labels).into_iter().zip(items) {
        groups.resize_with(groups.len().max(number + 1), Vec::new);
        groups[number].push(item);
    }
    groups
}

pub(super) fn union<'a>(sets: impl IntoIterator<Item = &'a Ranges>) -> Ranges {
    sets.into_iter().fold(Ranges::default(), |all, more| all.combine(more, |a, b| a || b))
}

fn overlap(a: &Ranges, b: &Ranges) -> bool {
    spend(1 + (a.flips().len() + b.flips().len()) / 4);
    let begins_in = |one: &Ranges, other: &Ranges| one.flips().iter().step_by(2).any(|&start| other.contains(start));
    begins_in(a, b) || begins_in(b, a)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct GridKey {
    pub subject: Subject,
    /// The positions of each level.
    pub levels: Vec<Ranges>,
    /// Whether it is the clock, and [stands for the month too](Keys::fold_months).
    pub has_months: bool,
}

/// Some months, in every year.
fn on_the_clock(months: &Ranges) -> Ranges {
    Ranges::of_blocks(Scale::MONTH, (0..12 * Attribute::Year.span(0)).map(|month| months.contains(month % 12)))
}

impl GridKey {
    /// With the fewest levels that each of some sets takes whole or not at all, and only those that `scope` allows.
    fn new(source: Source, subject: Subject, sets: &[Ranges], scope: &Filter) -> Self {
        let domain = subject.domain(source);
        let mut starts = Vec::from_iter(sets.iter().chain([&domain]).flat_map(Ranges::flips).copied());
        starts.sort_unstable();
        starts.dedup();
        spend(starts.len() * sets.len());
        let stretches = starts.iter().enumerate().filter(|(_, start)| domain.contains(**start)).map(|(at, &start)| {
            let holders = Vec::from_iter((0..sets.len()).filter(|&set| sets[set].contains(start)));
            (holders, starts.get(at + 1).map_or(Ranges::from(start), |&end| Ranges::between(start, end)))
        });
        let mut keys =
            Keys(vec![Self { subject, levels: grouped(stretches).iter().map(union).collect(), has_months: false }]);
        let (allowed, mut key) = (keys.meeting(scope), keys.0.remove(0));
        // If it allows none, a key still needs a level.
        let allowed = allowed.ones().chain(allowed.is_clear().then_some(0));
        key.levels = allowed.map(|level| key.levels[level].clone()).collect();
        key
    }
}

/// Some keys, and so the *combinations* of their levels, the last key changing fastest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Keys(pub Vec<GridKey>);

impl Keys {
    /// Those by which some filters can be told, on the rows that meet `scope`.
    pub fn new<'a>(source: Source, scope: &Filter, filters: impl Iterator<Item = &'a Filter>) -> Self {
        let mut found = Vec::<(Subject, Vec<Ranges>)>::new();
        for (subject, set) in filters.flat_map(conditions).map(Subject::of) {
            match found.iter_mut().find(|(known, _)| *known == subject) {
                Some((_, sets)) => sets.push(set),
                None => found.push((subject, vec![set])),
            }
        }
        let key = |(subject, mut sets): (Subject, Vec<Ranges>)| {
            sets.sort_unstable_by(|a, b| a.flips().cmp(b.flips()));
            sets.dedup();
            GridKey::new(source, subject, &sets, scope)
        };
        Self(found.into_iter().map(key).collect())
    }

    /// Makes one key of the month and the clock, if at most half of their combinations can have trips. That is so beside `date_trunc`.
    pub fn fold_months(&mut self, scope: &Filter) {
        let place = |scale| self.0.iter().position(|key| key.subject == Subject::Scale(scale));
        let (Some(clock), Some(month)) = (place(Scale::Clock), place(Scale::Attribute(Attribute::Month))) else {
            return;
        };
        let allowed = crate::key::allowed(scope);
        let months = Vec::from_iter(
            self.0[month].levels.iter().map(|level| on_the_clock(level).combine(&allowed, |a, b| a && b)),
        );
        let pairs = self.0[clock].levels.iter().flat_map(|own| months.iter().map(move |month| (own, month)));
        let levels = Vec::from_iter(
            pairs.filter(|(own, month)| overlap(own, month)).map(|(own, month)| own.combine(month, |a, b| a && b)),
        );
        if !levels.is_empty() && 2 * levels.len() <= self.0[clock].levels.len() * months.len() {
            self.0[clock] = GridKey { subject: Subject::Scale(Scale::Clock), levels, has_months: true };
            self.0.remove(month);
        }
    }

    pub fn combinations(&self) -> usize {
        self.stride(0)
    }

    /// How many combinations the keys from one on have.
    fn stride(&self, first: usize) -> usize {
        self.0[first..].iter().fold(1, |all: usize, key| all.saturating_mul(key.levels.len()))
    }

    /// A combination's level of one key.
    pub fn level(&self, combination: usize, key: usize) -> usize {
        combination / self.stride(key + 1) % self.0[key].levels.len()
    }

    /// The key that is about a number.
    pub fn about(&self, of: &Expr) -> Option<usize> {
        self.0.iter().position(|key| matches!(&key.subject, Subject::Number(own) if own == of))
    }

    /// That number in a combination, if its level has only one value.
    pub fn only_value(&self, combination: usize, key: usize) -> Option<i128> {
        let [start, end] = *self.0[key].levels[self.level(combination, key)].flips() else { return None };
        (end - start == 1).then(|| i128::from(start) - i128::from(Ranges::position(0)))
    }

    /// The combinations in which a row can meet a filter. If the keys were made for it, all their rows do.
    pub fn meeting(&self, filter: &Filter) -> FixedBitSet {
        let mut found = FixedBitSet::with_capacity(self.combinations());
        spend(8 + self.0.len() + found.len() / 256);
        match filter {
            Filter::Any(parts) => parts.iter().for_each(|part| found.union_with(&self.meeting(part))),
            Filter::All(parts) => {
                found.insert_range(..);
                parts.iter().for_each(|part| found.intersect_with(&self.meeting(part)));
            }
            condition => {
                let (subject, set) = match Subject::of(condition) {
                    (Subject::Scale(Scale::Attribute(Attribute::Month)), set)
                        if self.0.iter().any(|key| key.has_months) =>
                    {
                        (Subject::Scale(Scale::Clock), on_the_clock(&set))
                    }
                    other => other,
                };
                let Some(key) = self.0.iter().position(|key| key.subject == subject) else {
                    found.insert_range(..);
                    return found;
                };
                let (period, width) = (self.stride(key), self.stride(key + 1));
                for (level, _) in self.0[key].levels.iter().enumerate().filter(|(_, own)| overlap(own, &set)) {
                    spend(found.len() / period);
                    (level * width..found.len()).step_by(period).for_each(|at| found.insert_range(at..at + width));
                }
            }
        }
        found
    }

    /// For each combination, which of some filters it meets, if any.
    pub fn sides(&self, cut: &[Filter]) -> Vec<Option<usize>> {
        let mut sides = vec![None; self.combinations()];
        spend(sides.len());
        for (side, filter) in cut.iter().enumerate() {
            self.meeting(filter).ones().for_each(|combination| sides[combination] = Some(side));
        }
        sides
    }
}
