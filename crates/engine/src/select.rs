//! Filters and keys as wires.

use ledgerline_query::{Attribute, Digit, Filter, Format, Index, Level, Ranges, Scale};

use crate::circuit::{Circuit, Wire};

/// A digit, and how many positions each of its values spans.
type Place<'a> = (&'a Digit, u64);

pub(crate) fn wires(digit: &Digit) -> Vec<Wire> {
    digit.iter().map(Wire::from).collect()
}

pub(crate) fn index_of(format: &Format, attribute: Attribute) -> &Index {
    format.column(attribute).index.as_ref().expect("plans compare and rank only what the schema indexes")
}

/// Digits under a block of `width` positions.
fn places(digits: &[Digit], width: u64) -> impl Iterator<Item = Place<'_>> {
    digits.iter().scan(width, |width, digit| {
        *width /= digit.len() as u64;
        Some((digit, *width))
    })
}

impl Circuit {
    /// 1 on the trips that a filter chooses.
    pub fn filter(&mut self, format: &Format, filter: &Filter) -> Wire {
        let not = |bit: &Wire| Wire::present() - bit;
        match filter {
            Filter::All(parts) => {
                let bits = parts.iter().map(|part| self.filter(format, part)).collect();
                self.all(bits)
            }
            Filter::Any(parts) => {
                let bits = parts.iter().map(|part| not(&self.filter(format, part))).collect();
                not(&self.all(bits))
            }
            Filter::Within(scale, set) => self.within(format, *scale, set),
            Filter::Known(attribute, true) => Wire::from(&format.column(*attribute).known),
            Filter::Known(attribute, false) => not(&Wire::from(&format.column(*attribute).known)),
        }
    }

    /// The one-hot vector of a key's levels.
    pub fn levels(&mut self, format: &Format, scale: Scale, levels: &[Level]) -> Vec<Wire> {
        if let Scale::Attribute(attribute) = scale
            && let Index { lead, tiers } = index_of(format, attribute)
            && tiers[0].0.capacity() < 2 * levels.len() as u64
        {
            // The levels are the index's first values, which share most of their gates.
            let mut values = self.joint([lead].into_iter().chain(&tiers[0].1).map(wires));
            values.truncate(levels.len());
            return values;
        }
        levels.iter().map(|level| self.within(format, scale, &level.positions)).collect()
    }

    fn within(&mut self, format: &Format, scale: Scale, set: &Ranges) -> Wire {
        match scale {
            Scale::City => {
                let cities = (0..format.schema().cities().len()).filter(|&city| set.contains(city as u64));
                let logbooks = self.in_cities(cities.collect());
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
    fn spelt_within(&mut self, digits: &[Place], set: &Ranges, start: u64, end: u64) -> Wire {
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
