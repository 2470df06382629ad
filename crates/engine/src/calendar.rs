//! Calendar periods as wires, for about a gate each.

use ledgerline_query::{Attribute, Filter, Key, Ranges, Scale};

use crate::circuit::Circuit;
use crate::wire::Wire;

impl Circuit {
    /// The one-hot vector of a key's levels, if each is some whole days.
    pub fn periods(&mut self, key: &Key) -> Option<Vec<Wire>> {
        let sets = key.levels.iter().map(|level| match &level.rows {
            Filter::Within(Scale::Clock, set) if set.flips().iter().all(|flip| flip % Scale::DAY == 0) => Some(set),
            _ => None,
        });
        let sets: Vec<_> = sets.collect::<Option<_>>()?;
        // Going backwards, each flip turns over what the later ones left.
        let mut level = |set: &Ranges| set.flips().iter().rfold(Wire::ZERO, |later, &flip| self.since(flip) - &later);
        Some(sets.into_iter().map(&mut level).collect())
    }

    /// 1 on the trips from the start of a day on.
    fn since(&mut self, position: u64) -> Wire {
        let (month, day) = (position / Scale::MONTH, position % Scale::MONTH / Scale::DAY);
        let from_month = self.since_month(month);
        if day == 0 {
            return from_month;
        }
        let (in_month, earlier) =
            (from_month.clone() - &self.since_month(month + 1), self.at_or_after(Attribute::Day, day).not());
        from_month - &self.times(&in_month, &earlier)
    }

    /// The same from the start of a month, counted from the first that there is.
    fn since_month(&mut self, month: u64) -> Wire {
        let [from_year, later] = [0, 1].map(|next| self.at_or_after(Attribute::Year, month / 12 + next));
        let earlier = self.at_or_after(Attribute::Month, month % 12).not();
        from_year.clone() - &self.times(&(from_year - &later), &earlier)
    }

    fn at_or_after(&mut self, part: Attribute, position: u64) -> Wire {
        self.filter(&Filter::all([Filter::Within(Scale::Attribute(part), Ranges::from(position))]))
    }
}
