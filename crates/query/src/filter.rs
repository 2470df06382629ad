//! Conditions on rows, in a normal form: no negations, and all that one AND or OR says about one scale in one set.

use crate::budget::spend;
use crate::expr::COPY;
use crate::{Attribute, Expr};

/// A set of positions: the places, in rising order, at which membership flips.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ranges(Vec<u64>);

impl Ranges {
    /// Where an integer lies, when the set is one of integers. Those that are too large for any secret lie at the ends.
    pub fn position(value: i128) -> u64 {
        value.saturating_add(1 << 63).clamp(0, (u64::MAX - 1).into()) as u64
    }

    /// The integers from `low` to `high`.
    pub fn integers(low: i128, high: i128) -> Self {
        Self::between(Self::position(low), Self::position(high) + 1)
    }

    /// Where membership flips, in rising order.
    pub fn flips(&self) -> &[u64] {
        &self.0
    }

    /// Every position from `start` on.
    pub fn from(start: u64) -> Self {
        Self(vec![start])
    }

    /// From `start` up to, but without, `end`.
    pub fn between(start: u64, end: u64) -> Self {
        Self(if start < end { vec![start, end] } else { Vec::new() })
    }

    /// Blocks of one width from zero on, given whether it holds each.
    pub fn of_blocks(width: u64, held: impl Iterator<Item = bool>) -> Self {
        let mut inside = false;
        let blocks = held.chain([false]).inspect(|_| spend(1)).zip(0..);
        Self(blocks.filter(|&(now, _)| std::mem::replace(&mut inside, now) != now).map(|(_, at)| at * width).collect())
    }

    /// Whether it holds any position from `start` up to, but without, `end`.
    pub(crate) fn meets(&self, start: u64, end: u64) -> bool {
        let next = self.0.partition_point(|&flip| flip <= start);
        next % 2 == 1 || self.0.get(next).is_some_and(|&flip| flip < end)
    }

    /// Whether it holds a position.
    pub fn contains(&self, position: u64) -> bool {
        self.0.partition_point(|&flip| flip <= position) % 2 == 1
    }

    /// Whether it holds every position, or none. `None` if that depends on the position.
    pub fn constant(&self) -> Option<bool> {
        self.0.iter().all(|&flip| flip == 0).then(|| self.contains(0))
    }

    /// The part from `start` to `end`, counted from `start`. What it says past `end` is whatever is simplest.
    #[must_use]
    pub fn window(&self, start: u64, end: u64) -> Self {
        spend(1 + self.0.len());
        let inside = self.0.iter().filter(|&&flip| start < flip && flip < end).map(|flip| flip - start);
        Self(self.contains(start).then_some(0).into_iter().chain(inside).collect())
    }

    pub(crate) fn combine(&self, other: &Self, rule: impl Fn(bool, bool) -> bool) -> Self {
        spend(COPY + 4 * (self.0.len() + other.0.len()));
        let mut flips: Vec<_> = [0].iter().chain(&self.0).chain(&other.0).copied().collect();
        flips.sort_unstable();
        let mut inside = false;
        flips.retain(|&at| {
            let now = rule(self.contains(at), other.contains(at));
            std::mem::replace(&mut inside, now) != now
        });
        Self(flips)
    }

    pub(crate) fn complement(&self) -> Self {
        self.combine(self, |inside, _| !inside)
    }

    /// The least and the greatest integer in it.
    fn hull(&self) -> [i128; 2] {
        let value = |position: u64| i128::from(position) - (1 << 63);
        let low = self.0.first().map_or(i128::MAX, |&first| if first == 0 { i128::MIN } else { value(first) });
        let last = self.0.last().filter(|&&last| self.0.len().is_multiple_of(2) && last < u64::MAX);
        [low, last.map_or(i128::MAX, |&last| value(last) - 1)]
    }
}

/// Something that gives each row a position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Scale {
    /// The place of its logbook's city in the charter.
    City,
    /// The parts of [`Attribute::CLOCK`] as the digits of one number, as if every month had 31 days.
    Clock,
    /// An indexed attribute's distance from its smallest value.
    Attribute(Attribute),
    /// On the cells of a grouping, the level of the key with this number.
    Level(usize),
    /// 1 if the trip is [held out](crate::HELD_OUT) of studies, and otherwise 0.
    HeldOut,
}

impl Scale {
    /// The positions of a day on the [clock](Self::Clock).
    pub const DAY: u64 = 86_400;
    /// Those of a month.
    pub const MONTH: u64 = 31 * Self::DAY;
}

/// Which rows count. It is never NULL: SQL's third truth value is gone by now.
#[derive(Debug, Eq, Hash)]
#[expect(clippy::derived_hash_with_manual_eq, reason = "equality only counts its steps besides")]
pub enum Filter {
    /// Those that meet every one of these. Of none, it is all rows.
    All(Vec<Filter>),
    /// Those that meet any of these.
    Any(Vec<Filter>),
    /// Those with a position in the set.
    Within(Scale, Ranges),
    /// Those on which the expression is an integer of the set (`true`), or all the others (`false`).
    Among(Expr, Ranges, bool),
}

impl Clone for Filter {
    fn clone(&self) -> Self {
        spend(COPY + self.flips());
        match self {
            Self::All(parts) => Self::All(parts.clone()),
            Self::Any(parts) => Self::Any(parts.clone()),
            Self::Within(scale, set) => Self::Within(*scale, set.clone()),
            Self::Among(of, set, inside) => Self::Among(of.clone(), set.clone(), *inside),
        }
    }
}

impl PartialEq for Filter {
    fn eq(&self, other: &Self) -> bool {
        spend(1 + self.flips() / 8);
        match (self, other) {
            (Self::All(a), Self::All(b)) | (Self::Any(a), Self::Any(b)) => a == b,
            (Self::Within(scale, a), Self::Within(same, b)) => scale == same && a == b,
            (Self::Among(of, a, inside), Self::Among(same, b, also)) => inside == also && a == b && of == same,
            _ => false,
        }
    }
}

impl Filter {
    /// Every row.
    pub const EVERYTHING: Self = Self::All(Vec::new());
    /// No row.
    pub const NOTHING: Self = Self::Any(Vec::new());

    /// The size of its own set, if it has one.
    fn flips(&self) -> usize {
        if let Self::Within(_, set) | Self::Among(_, set, _) = self { set.0.len() } else { 0 }
    }

    pub(crate) fn constant(truth: bool) -> Self {
        if truth { Self::EVERYTHING } else { Self::NOTHING }
    }

    /// The rows that meet all of some filters.
    pub fn all(parts: impl IntoIterator<Item = Self>) -> Self {
        let mut merged = Vec::<Self>::new();
        for part in parts.into_iter().flat_map(|part| if let Self::All(inner) = part { inner } else { vec![part] }) {
            spend(COPY);
            if !merged.iter_mut().any(|earlier| earlier.absorb(&part)) {
                merged.push(part);
            }
        }
        merged.retain(|part| part.truth() != Some(true));
        match merged.len() {
            _ if merged.iter().any(|part| part.truth() == Some(false)) => Self::NOTHING,
            1 => merged.remove(0),
            _ => Self::All(merged),
        }
    }

    /// Narrows this to the rows that meet another too, if the two are about the same thing.
    fn absorb(&mut self, other: &Self) -> bool {
        match (self, other) {
            (Self::Within(scale, set), Self::Within(same, more)) if scale == same => {
                *set = set.combine(more, |a, b| a && b);
            }
            (Self::Among(of, set, inside), Self::Among(same, more, also)) if of == same => {
                let either = *inside || *also;
                *set = set.combine(more, |a, b| (a == *inside && b == *also) == either);
                *inside = either;
            }
            (this, other) => return this == other,
        }
        true
    }

    /// Whether every row meets it, or none, if that is plain.
    fn truth(&self) -> Option<bool> {
        match self {
            Self::Any(parts) if parts.is_empty() => Some(false),
            Self::Within(_, set) => set.constant(),
            Self::Among(_, set, inside) if set.0.is_empty() => Some(!inside),
            _ => None,
        }
    }

    pub(crate) fn any(parts: impl IntoIterator<Item = Self>) -> Self {
        Self::all(parts.into_iter().map(Self::negated)).negated()
    }

    /// At least the cities in which a row can meet it.
    pub(crate) fn cities(&self) -> Ranges {
        self.positions(Scale::City)
    }

    /// Likewise on any scale.
    pub(crate) fn positions(&self, scale: Scale) -> Ranges {
        let (all, none) = (Ranges::from(0), Ranges::between(0, 0));
        match self {
            Self::All(parts) => {
                parts.iter().fold(all, |so_far, it| so_far.combine(&it.positions(scale), |a, b| a && b))
            }
            Self::Any(parts) => {
                parts.iter().fold(none, |so_far, it| so_far.combine(&it.positions(scale), |a, b| a || b))
            }
            Self::Within(own, set) if *own == scale => set.clone(),
            Self::Within(..) | Self::Among(..) => all,
        }
    }

    pub(crate) fn negated(self) -> Self {
        spend(2);
        match self {
            Self::All(parts) => Self::Any(parts.into_iter().map(Self::negated).collect()),
            Self::Any(parts) => Self::All(parts.into_iter().map(Self::negated).collect()),
            Self::Within(scale, set) => Self::Within(scale, set.complement()),
            Self::Among(of, set, inside) => Self::Among(of, set, !inside),
        }
    }

    /// The least and the most that it lets an expression be.
    pub(crate) fn limits(&self, expr: &Expr) -> [i128; 2] {
        spend(2);
        let (whole, empty) = ([i128::MIN, i128::MAX], [i128::MAX, i128::MIN]);
        let each = |parts: &[Self]| Vec::from_iter(parts.iter().map(|part| part.limits(expr))).into_iter();
        match self {
            Self::All(parts) => each(parts).fold(whole, |[a, b], [c, d]| [a.max(c), b.min(d)]),
            Self::Any(parts) => each(parts).fold(empty, |[a, b], [c, d]| [a.min(c), b.max(d)]),
            Self::Among(of, set, true) if of == expr => set.hull(),
            Self::Among(of, set, false) if of == expr => set.complement().hull(),
            _ => whole,
        }
    }

    /// Whether it compares any number, which may be costly.
    pub fn compares(&self) -> bool {
        !self.visit(&mut |_| false)
    }

    /// See [`Expr::visit`].
    pub(crate) fn visit(&self, visit: &mut impl FnMut(&Expr) -> bool) -> bool {
        spend(1);
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter().all(|part| part.visit(visit)),
            Self::Within(..) => true,
            Self::Among(of, ..) => of.visit(visit),
        }
    }
}

/// The conditions that a row must all meet.
pub(crate) fn conjuncts(filter: &Filter) -> &[Filter] {
    if let Filter::All(parts) = filter { parts } else { std::slice::from_ref(filter) }
}
