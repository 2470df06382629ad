//! Filters and keys as wires.

use ledgerline_query::budget::spend;
use ledgerline_query::{Attribute, Bounds, Digit, Expr, Filter, Index, Key, Ranges, Scale};

use crate::circuit::{Circuit, Number, Subject};
use crate::divide::Multiple;
use crate::indexes::{index_of, wires};
use crate::window::Window;
use crate::wire::Wire;

/// A digit, and how many positions each of its values spans.
type Place<'a> = (&'a Digit, u64);

/// Digits under a block of `width` positions.
fn places(digits: &[Digit], width: u64) -> impl Iterator<Item = Place<'_>> {
    digits.iter().scan(width, |width, digit| {
        *width /= digit.len() as u64;
        Some((digit, *width))
    })
}

fn window_of(filter: &Filter) -> Option<Window> {
    if let Filter::Within(Scale::Clock, times) = filter { Window::of(times) } else { None }
}

impl Circuit {
    /// 1 on the rows that a filter chooses.
    pub fn filter(&mut self, filter: &Filter) -> Wire {
        if let Some(known) = self.filters.get(filter) {
            return known.clone();
        }
        let chosen = match filter {
            _ if self.is_hopeless() => Wire::ZERO,
            _ if self.reads_derived
                && let Some(stored) = self.subject.format.derived().filter(filter) =>
            {
                (&stored).into()
            }
            Filter::All(parts) => self.all_of(parts),
            _ if let Some(window) = window_of(filter) => self.in_window(window, Vec::new()),
            Filter::Any(parts) => {
                let bits = parts.iter().map(|part| self.filter(part).not()).collect();
                self.all(bits).not()
            }
            Filter::Within(scale, set) => self.within(*scale, set),
            Filter::Among(of, set, true) => self.among(of, set),
            Filter::Among(of, set, false) => self.among(of, set).not(),
        };
        self.filters.insert(filter.clone(), chosen.clone());
        chosen
    }

    /// A window's gates have room for the other conditions.
    fn all_of(&mut self, parts: &[Filter]) -> Wire {
        let window = parts.iter().enumerate().find_map(|(at, part)| Some((at, window_of(part)?)));
        let others = parts.iter().enumerate().filter(|(at, _)| window.is_none_or(|(own, _)| own != *at));
        let bits = others.map(|(_, part)| self.filter(part)).collect();
        match window {
            Some((_, window)) => self.in_window(window, bits),
            None => self.all(bits),
        }
    }

    /// An index is used if there is one. Otherwise this takes the number's binary digits.
    fn among(&mut self, of: &Expr, set: &Ranges) -> Wire {
        if let Expr::Column(attribute, _) = *of
            && self.subject.format.column(attribute).index.is_some()
        {
            let least = Ranges::position((*attribute.range().start()).into());
            return self.within(Scale::Attribute(attribute), &set.window(least, u64::MAX));
        }
        let bounds = self.bounds(of);
        let set = set.window(Ranges::position(bounds.low), Ranges::position(bounds.high) + 1);
        match set.constant() {
            Some(false) => Wire::ZERO,
            Some(true) if !bounds.is_nullable => Wire::present(),
            _ if let Some(inside) = self.clamped_among(of, bounds.low, &set) => inside,
            _ if let Some(inside) = self.by_stored_digits(of, bounds.low, &set) => inside,
            _ if let Some(filter) = self.multiplied_out(of, bounds.low, &set) => self.filter(&filter),
            Some(true) => self.number(of).known,
            None if set.flips() == [1]
                && bounds.low == 0
                && of.counts_rows()
                && let Some(has_rows) = &self.has_rows =>
            {
                has_rows.clone()
            }
            None => {
                let Number { value, known } = self.number(of);
                let inside = match set.flips() {
                    _ if (bounds.low, bounds.high) == (0, 1) && set.contains(1) => value,
                    // A sign takes one borrow, and zero half as much. Other constants take every digit, but share them.
                    &[flip] | &[0, flip]
                        if bounds.low < 0
                            && let edge @ (0 | 1) = bounds.low.saturating_add(flip.into()) =>
                    {
                        let Multiple { of: value, bounds, .. } = self.multiple(of);
                        let less = self.binary(
                            &(value - &Wire::constant(edge)),
                            Bounds::new(bounds.low.min(0).saturating_sub(edge), bounds.high),
                        );
                        if set.contains(0) { self.negative(&less) } else { self.negative(&less).not() }
                    }
                    _ => {
                        let digits = self.binary(&value, bounds);
                        self.spells_one_of(&digits, bounds.low, &set)
                    }
                };
                self.times(&known, &inside)
            }
        }
    }

    /// The one-hot vector of a key's levels.
    pub fn levels(&mut self, key: &Key) -> Vec<Wire> {
        let format = self.subject.format.clone();
        if let Filter::Within(scale @ Scale::Attribute(attribute), _) = key.levels[0].rows
            && let Some(positions) = key.positions(scale)
            && let Index { lead, tiers } = index_of(&format, attribute)
            && tiers[0].0.capacity() < 2 * positions.len() as u64
        {
            // The levels are the index's first values, which share most of their gates.
            let values = self.joint([lead].into_iter().chain(&tiers[0].1).map(wires));
            return positions.into_iter().map(|position| values[position].clone()).collect();
        }
        self.periods(key).unwrap_or_else(|| key.levels.iter().map(|level| self.filter(&level.rows)).collect())
    }

    /// 1 on the rows, padding too, of the logbooks whose city is in a set.
    pub fn logbooks_in(&mut self, set: &Ranges) -> Wire {
        spend(self.subject.format.schema().cities().len());
        self.in_cities(
            (0..self.subject.format.schema().cities().len()).filter(|&city| set.contains(city as u64)).collect(),
        )
    }

    fn within(&mut self, scale: Scale, set: &Ranges) -> Wire {
        let Subject { format, cells } = &self.subject.clone();
        match scale {
            Scale::Level(key) => {
                let (grouping, _) = cells.as_ref().expect("plans ask only cells for their levels");
                self.in_cells(
                    (0..grouping.cells()).map(|cell| set.contains(grouping.coordinates(cell)[key] as u64)).collect(),
                )
            }
            Scale::HeldOut => self.by_holdout(set),
            Scale::City => {
                let logbooks = self.logbooks_in(set);
                self.times(&Wire::present(), &logbooks)
            }
            Scale::Clock => {
                let span = |part: Attribute| part.range().count() as u64;
                let size: u64 = Attribute::CLOCK.map(span).iter().product();
                let (mut digits, mut unit) = (Vec::new(), size);
                for part in Attribute::CLOCK {
                    unit /= span(part);
                    let Index { lead, tiers } = index_of(format, part);
                    let width = unit * tiers[0].0.bucket_width();
                    digits.extend([(lead, width)].into_iter().chain(places(&tiers[0].1, width)));
                }
                self.spelt_within(&digits, set, 0, size)
            }
            Scale::Attribute(attribute) => {
                let Index { lead, tiers } = index_of(format, attribute);
                let (mut start, mut outcomes) = (0, Vec::new());
                for (tier, digits) in tiers {
                    let (width, digits) = (tier.bucket_width(), Vec::from_iter(places(digits, tier.bucket_width())));
                    for _ in 0..tier.buckets {
                        outcomes.push(self.spelt_within(&digits, set, start, start + width));
                        start += width;
                    }
                }
                self.branch(lead, outcomes)
            }
        }
    }

    /// Whether `start` plus what some digits spell is in a set, given that it is below `end`. This is a decision
    /// diagram: it costs a gate for each digit, but the last, that an edge of the set cuts through.
    pub fn spelt_within(&mut self, digits: &[Place], set: &Ranges, start: u64, end: u64) -> Wire {
        let set = set.window(start, end);
        let (None, Some((&(digit, width), lower))) = (set.constant(), digits.split_first()) else {
            return if set.contains(0) { Wire::present() } else { Wire::ZERO };
        };
        let blocks = (0..digit.len() as u64).map(|value| value * width).take_while(|&from| from < end - start);
        let outcomes =
            blocks.map(|from| self.spelt_within(lower, &set, from, (from + width).min(end - start))).collect();
        self.branch(digit, outcomes)
    }

    /// The outcome that a digit picks. Values past the last outcome do not occur.
    fn branch(&mut self, digit: &Digit, outcomes: Vec<Wire>) -> Wire {
        let mut classes: Vec<(Wire, Wire)> = Vec::new();
        for (value, outcome) in wires(digit).into_iter().zip(outcomes) {
            match classes.iter_mut().find(|(_, same)| *same == outcome) {
                Some((values, _)) => *values = value + values,
                None => classes.push((value, outcome)),
            }
        }
        if classes.len() == 1 { classes.remove(0).1 } else { self.dot(classes) }
    }
}
