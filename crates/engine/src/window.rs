//! Stretches of time, in few gates. `journal/windows.md` counts them.
//!
//! A time is compared with an end digit by digit. A trip is near one end at most, so two ends share a gate for each digit. Where there
//! is only one, [a gate serves two digits](crate::conjunction).

use ledgerline_query::{Attribute, Ranges, Scale};

use crate::circuit::Circuit;
use crate::conjunction::{Terms, linear};
use crate::indexes::{index_of, wires};
use crate::wire::Wire;

/// The positions of the clock from one up to, but without, another. It has one end at least.
#[derive(Clone, Copy)]
pub(crate) enum Window {
    From(u64),
    Before(u64),
    Between(u64, u64),
}

/// One digit of a trip's time, held against that of an end.
#[derive(Clone)]
struct Digit {
    /// Whether it puts the trip on the inner side.
    inside: Wire,
    /// Whether it leaves that to the digits that follow.
    tied: Wire,
}

fn span(part: Attribute) -> u64 {
    part.range().count() as u64
}

impl Window {
    /// A set of times, if it is one.
    pub fn of(times: &Ranges) -> Option<Self> {
        match *times.window(0, Attribute::CLOCK.map(span).iter().product()).flips() {
            [start @ 1..=u64::MAX] => Some(Self::From(start)),
            [0, end] => Some(Self::Before(end)),
            [start, end] => Some(Self::Between(start, end)),
            _ => None,
        }
    }
}

impl Circuit {
    /// 1 on the trips that are in a window, and meet some more conditions.
    pub fn in_window(&mut self, window: Window, conditions: Vec<Wire>) -> Wire {
        // A condition is like a leading digit that has to be tied.
        let leading = Vec::from_iter(conditions.into_iter().map(|tied| Digit { inside: Wire::ZERO, tied }));
        let inside = match window {
            Window::From(start) => self.decided(&[leading, self.against(start, true)].concat(), Terms::new()),
            Window::Before(end) => self.decided(&[leading, self.against(end, false)].concat(), Terms::new()),
            Window::Between(start, end) => self.between(leading, start, end),
        };
        self.dot(inside)
    }

    /// What some digits decide, and `below` where they are all tied.
    fn decided(&mut self, digits: &[Digit], below: Terms) -> Terms {
        digits.rchunks(2).fold(below, |below, two| {
            let high = two[0].clone();
            let low = two.get(1).cloned().unwrap_or_else(|| Digit { inside: Wire::ZERO, tied: Wire::present() });
            let undecided = self.and([vec![(high.tied.clone(), low.tied)], below]);
            [linear(high.inside), vec![(high.tied, low.inside)], undecided].concat()
        })
    }

    fn between(&mut self, mut leading: Vec<Digit>, start: u64, end: u64) -> Terms {
        let ends = &[self.against(start, true), self.against(end, false)];
        let is_shared = |(a, b): &(&Digit, &Digit)| a.tied == b.tied && a.tied != Wire::ZERO;
        let fork = ends[0].iter().zip(&ends[1]).take_while(is_shared).count();
        let inside = ends[0][fork].inside.clone() + &ends[1][fork].inside - &Wire::present();
        leading.extend(ends[0][..fork].iter().map(|digit| Digit { inside: Wire::ZERO, tied: digit.tied.clone() }));
        if let Some(settled) = ends.iter().position(|end| end[fork].tied == Wire::ZERO) {
            let other = &ends[1 - settled];
            leading.push(Digit { inside, tied: other[fork].tied.clone() });
            return self.decided(&[&leading, &other[fork + 1..]].concat(), Terms::new());
        }
        if let Some(bits) = self.over_new_year(ends, fork, [start, end]) {
            return self.and(bits.into_iter().chain(leading.into_iter().map(|digit| linear(digit.tied))));
        }
        let near = self.near_ends(ends, fork);
        self.decided(&leading, [linear(inside), near].concat())
    }

    /// Some bits that are all set just in a window that has no month twice. The month then says which year it has to be, and which
    /// end is near, which saves a gate if several of the years' digits differ, and days matter. Otherwise this gives `None`.
    fn over_new_year(&mut self, ends: &[Vec<Digit>; 2], fork: usize, positions: [u64; 2]) -> Option<Vec<Terms>> {
        let (month, spelt) = (self.digits_of(Attribute::Year).len(), positions.map(|position| self.spell(position)));
        let [first_year, last_year] = positions.map(|position| position / Scale::MONTH / span(Attribute::Month));
        let is_short = first_year + 1 == last_year && spelt[1][month].1 < spelt[0][month].1;
        if !is_short || fork + 1 >= month || ends.iter().all(|end| end[month].tied == Wire::ZERO) {
            return None;
        }
        let in_year = |at: usize, end: usize| {
            let (Digit { inside, tied }, (one_hot, value)) = (&ends[end][month], &spelt[end][at]);
            (inside.clone() + tied, one_hot[*value].clone())
        };
        let mut bits = Vec::from_iter((fork..month).map(|at| vec![in_year(at, 0), in_year(at, 1)]));
        bits.push(
            [linear(ends[0][month].inside.clone() + &ends[1][month].inside), self.near_ends(ends, month)].concat(),
        );
        Some(bits)
    }

    /// The trips that are tied with an end at a digit in which the ends differ, and on its inner side by the digits after that.
    fn near_ends(&mut self, ends: &[Vec<Digit>; 2], fork: usize) -> Terms {
        (fork + 1..ends[0].len()).rfold(Terms::new(), |below, at| {
            let inside = ends.iter().map(|end| (end[fork].tied.clone(), end[at].inside.clone()));
            let tied = ends.iter().map(|end| (end[fork].tied.clone(), end[at].tied.clone()));
            inside.chain(self.and([tied.collect(), below])).collect()
        })
    }

    /// Where the rest of an end is zero, a tie is a decision.
    fn against(&self, position: u64, is_start: bool) -> Vec<Digit> {
        let spelt = self.spell(position);
        let digit = |(at, (one_hot, value)): (usize, &(Vec<Wire>, usize))| {
            let has_more = spelt[at + 1..].iter().any(|(_, value)| *value > 0);
            let inside = if is_start { &one_hot[value + usize::from(has_more)..] } else { &one_hot[..*value] };
            Digit { inside: inside.iter().sum(), tied: if has_more { one_hot[*value].clone() } else { Wire::ZERO } }
        };
        spelt.iter().enumerate().map(digit).collect()
    }

    /// The one-hot of each digit of a trip's time, highest first, with the value that it has at some position.
    fn spell(&self, mut position: u64) -> Vec<(Vec<Wire>, usize)> {
        let mut spelt = Vec::new();
        for part in Attribute::CLOCK.into_iter().rev() {
            let mut rest = (position % span(part)) as usize;
            position /= span(part);
            for one_hot in self.digits_of(part).into_iter().rev() {
                let radix = one_hot.len();
                spelt.push((one_hot, rest % radix));
                rest /= radix;
            }
        }
        spelt.reverse();
        spelt
    }

    fn digits_of(&self, part: Attribute) -> Vec<Vec<Wire>> {
        let index = index_of(&self.subject.format, part);
        [&index.lead].into_iter().chain(&index.tiers[0].1).map(wires).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ledgerline_query::{Format, Layout, Schema, Trip};
    use ledgerline_sharing::Fp;

    use super::*;
    use crate::circuit::Subject;
    use crate::wire::Source;

    /// Each with its position. The years differ in their last digit, and in both.
    fn times() -> Vec<(String, u64)> {
        let mut times = Vec::new();
        for year in [2024, 2025, 2026] {
            for (month, day) in [(1, 1), (3, 1), (3, 9), (3, 14), (3, 15), (3, 31), (11, 20)] {
                for (clock, second) in [("00:00:00", 0), ("13:07:31", 47_251)] {
                    let position = ((year - 2010) * 12 + month - 1) * Scale::MONTH + (day - 1) * Scale::DAY + second;
                    times.push((format!("{year}-{month:02}-{day:02}T{clock}+01:00"), position));
                }
            }
        }
        times
    }

    fn circuit(layout: fn(usize) -> Layout) -> impl Fn() -> (Circuit, Wire) {
        let schema = Schema::with_layout(vec!["oslo".into()], vec!["lyft".into(), "uber".into()], layout(2)).unwrap();
        let format = Arc::new(Format::new(&schema));
        let on_uber = Wire::from(&index_of(&format, Attribute::Platform).lead[1]);
        move || (Circuit::new(Subject { format: format.clone(), cells: None }), on_uber.clone())
    }

    fn stored(format: &Format, time: &str, platform: &str) -> Vec<Fp> {
        let trip = Trip {
            started_at: time.parse().unwrap(),
            city: "oslo".into(),
            platform: platform.into(),
            service: "grocery".parse().unwrap(),
            duration_s: 600,
            wait_s: 0,
            distance_m: 0,
            base_pay_cents: 0,
            tip_cents: 0,
            bonus_cents: 0,
            rider_fare_cents: None,
            surge_pct: 100,
        };
        format.trips().store(&format.encode_trip(&trip).unwrap()).concat()
    }

    fn evaluate(circuit: &Circuit, wire: &Wire, row: &[Fp]) -> Fp {
        let value = |wire: &Wire, gates: &[Fp]| -> Fp {
            let source = |source| match source {
                Source::Stored(column) => row[column],
                Source::Gate(gate) => gates[gate],
                _ => unreachable!(),
            };
            wire.terms().map(|(of, weight)| weight * source(of)).sum()
        };
        let mut gates = Vec::new();
        for gate in &circuit.gates {
            gates.push(gate.terms.iter().map(|(a, b)| value(a, &gates) * value(b, &gates)).sum());
        }
        value(wire, &gates)
    }

    #[test]
    fn a_window_has_just_its_trips_wherever_its_ends_part() {
        let times = times();
        let mut windows = Vec::new();
        for (at, &(_, start)) in times.iter().enumerate() {
            windows.extend([Ranges::from(start), Ranges::between(0, start)]);
            windows.extend(times[at + 1..].iter().map(|&(_, end)| Ranges::between(start, end)));
        }
        for fresh in [Layout::standard, Layout::compact].map(circuit) {
            let format = fresh().0.subject.format;
            let rows = Vec::from_iter(times.iter().map(|it| ["lyft", "uber"].map(|app| stored(&format, &it.0, app))));
            for (set, is_for_uber) in windows.iter().flat_map(|set| [(set, false), (set, true)]) {
                let (mut circuit, on_uber) = fresh();
                let inside =
                    circuit.in_window(Window::of(set).unwrap(), Vec::from_iter(is_for_uber.then_some(on_uber)));
                for ((time, position), rows) in times.iter().zip(&rows) {
                    let expected = [!is_for_uber, true].map(|passes| Fp::from(passes && set.contains(*position)));
                    assert!(
                        rows.each_ref().map(|row| evaluate(&circuit, &inside, row)) == expected,
                        "{time} in {set:?}"
                    );
                }
            }
        }
    }

    #[test]
    fn a_platform_takes_three_gates_with_one_date_and_four_with_two_that_are_under_a_year_apart() {
        let (fresh, days) = (circuit(Layout::standard), times().into_iter().map(|it| it.1).step_by(2));
        let gates = |window| {
            let (mut circuit, on_uber) = fresh();
            circuit.in_window(window, vec![on_uber]);
            circuit.gates.len()
        };
        for start in days.clone() {
            assert!(gates(Window::From(start)) <= 3 && gates(Window::Before(start)) <= 3);
            for end in days.clone().filter(|&end| end > start) {
                let most = if end / Scale::MONTH - start / Scale::MONTH < 12 { 4 } else { 5 };
                assert!(gates(Window::Between(start, end)) <= most, "{start} to {end}");
            }
        }
    }
}
