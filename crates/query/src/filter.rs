//! Conditions on trips, in a normal form: no negations, and all that one AND or OR says about one scale in one set.

use crate::Attribute;

/// A set of positions: the places, in rising order, at which membership flips.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ranges(Vec<u64>);

impl Ranges {
    /// Every position from `start` on.
    pub fn from(start: u64) -> Self {
        Self(vec![start])
    }

    /// From `start` up to, but without, `end`.
    pub fn between(start: u64, end: u64) -> Self {
        Self(if start < end { vec![start, end] } else { Vec::new() })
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
        let inside = self.0.iter().filter(|&&flip| start < flip && flip < end).map(|flip| flip - start);
        Self(self.contains(start).then_some(0).into_iter().chain(inside).collect())
    }

    pub(crate) fn combine(&self, other: &Self, rule: impl Fn(bool, bool) -> bool) -> Self {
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
}

/// Something that gives each trip a position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scale {
    /// The place of its logbook's city in the charter.
    City,
    /// The parts of [`Attribute::CLOCK`] as the digits of one number, as if every month had 31 days.
    Clock,
    /// An indexed attribute's distance from its smallest value.
    Attribute(Attribute),
}

/// Which trips a job is about.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Filter {
    /// Those that meet every one of these. Of none, it is all trips.
    All(Vec<Filter>),
    /// Those that meet any of these.
    Any(Vec<Filter>),
    /// Those with a position in the set.
    Within(Scale, Ranges),
    /// Those on which the attribute is not NULL (`true`), or is (`false`).
    Known(Attribute, bool),
}

impl Filter {
    /// Every trip.
    pub const EVERYTHING: Self = Self::All(Vec::new());

    pub(crate) fn all(parts: impl IntoIterator<Item = Self>) -> Self {
        let mut merged = Vec::new();
        let flat = parts.into_iter().flat_map(|part| if let Self::All(inner) = part { inner } else { vec![part] });
        for part in flat {
            let absorbed = merged.iter_mut().any(|earlier| match (earlier, &part) {
                (Self::Within(scale, set), Self::Within(same, other)) if scale == same => {
                    *set = set.combine(other, |a, b| a && b);
                    true
                }
                (earlier, part) => earlier == part,
            });
            if !absorbed {
                merged.push(part);
            }
        }
        if merged.len() == 1 { merged.remove(0) } else { Self::All(merged) }
    }

    pub(crate) fn any(parts: impl IntoIterator<Item = Self>) -> Self {
        Self::all(parts.into_iter().map(Self::negated)).negated()
    }

    pub(crate) fn negated(self) -> Self {
        match self {
            Self::All(parts) => Self::Any(parts.into_iter().map(Self::negated).collect()),
            Self::Any(parts) => Self::All(parts.into_iter().map(Self::negated).collect()),
            Self::Within(scale, set) => Self::Within(scale, set.complement()),
            Self::Known(attribute, known) => Self::Known(attribute, !known),
        }
    }

    /// This, without the trips on which any of the attributes is NULL.
    pub(crate) fn with_known(&self, attributes: impl IntoIterator<Item = Attribute>) -> Self {
        let nullable = attributes.into_iter().filter(|attribute| attribute.is_nullable());
        Self::all([self.clone()].into_iter().chain(nullable.map(|attribute| Self::Known(attribute, true))))
    }
}
