//! Which trips a study holds out, and the tally by which a driver counts only with a trip on each side of that.

use borsh::BorshSerialize;
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Attribute, HELD_OUT_BITS, Ranges};
use ledgerline_sharing::{Factor, Fp, Product, Runs, Shares, vector};

use crate::circuit::Circuit;
use crate::indexes::index_of;
use crate::values::Values;
use crate::wire::Wire;

/// The two trips must lie in one *stretch*: so many rows of a logbook, counted from its first. Chunks part no stretch, so who counts
/// does not depend on how the rows are cut, and no chunk need hold a whole logbook.
pub(crate) const STRETCH: usize = 256;

impl Circuit {
    /// 1 on the trips whose position on [the scale](ledgerline_query::Scale::HeldOut) is in a set. That takes three gates.
    pub fn by_holdout(&mut self, set: &Ranges) -> Wire {
        let agreements = Vec::from_iter((0..HELD_OUT_BITS).map(|place| {
            let [second, day] = [Attribute::Second, Attribute::Day].map(|part| self.bit(part, place));
            vec![(second.not(), day.not()), (second, day)]
        }));
        let all = self.and(agreements);
        let is_held_out = self.dot(all);
        [is_held_out.not(), is_held_out].iter().zip(0..).filter(|(_, at)| set.contains(*at)).map(|it| it.0).sum()
    }

    /// One bit of an indexed attribute's distance from its least value. It reads only the digits that the bit depends on.
    fn bit(&mut self, attribute: Attribute, place: u32) -> Wire {
        let format = self.subject.format.clone();
        let (index, mut digits, mut span) = (index_of(&format, attribute), Vec::new(), 1_u64);
        for digit in [&index.lead].into_iter().chain(&index.tiers[0].1).rev() {
            if !span.is_multiple_of(2 << place) {
                digits.insert(0, (digit, span));
                span *= digit.len() as u64;
            }
        }
        self.spelt_within(&digits, &Ranges::of_blocks(1, (0..span).map(|value| value >> place & 1 == 1)), 0, span)
    }
}

/// For each city, lane and class, the power sums of the drivers. A driver's weight is a sum, over new stretches and the class's pairs,
/// of the lane's trips that are held out times those that are not.
#[derive(BorshSerialize)]
pub(crate) struct BothSides {
    /// The levels of the city, or none if that is no key.
    pub cities: Vec<Vec<usize>>,
    /// For each lane, its trips that are held out, and the others.
    pub lanes: Vec<[Wire; 2]>,
    /// For each class, its pairs of a platform and a service. It has at least one.
    pub classes: Vec<Vec<Wire>>,
}

impl BothSides {
    pub fn wires(&self) -> Vec<&Wire> {
        self.lanes.iter().flatten().chain(self.classes.iter().flatten()).collect()
    }

    pub fn cells(&self) -> usize {
        self.cities.len().max(1) * self.lanes.len() * self.classes.len()
    }

    pub fn products_per_run(&self) -> usize {
        self.lanes.len() * (2 * self.classes.iter().flatten().count() + self.classes.len())
    }

    /// `powers` has each run's, by exponent.
    pub async fn sum(&self, cx: &mut Context, values: &Values<'_>, powers: &[Vec<Fp>]) -> Result<Shares, Halt> {
        let weights = self.weights(cx, values).await?;
        let weighted = weights.iter().flat_map(|weights| powers.iter().map(|power| vector::times(weights, power)));
        if self.cities.is_empty() {
            return Ok(weighted.map(|by_run| by_run.into_iter().sum()).collect());
        }
        let (cities, weighted) = (values.cities(&self.cities), Vec::from_iter(weighted));
        cx.product(Product::new(borrowed(&cities), borrowed(&weighted), Runs::Whole)).await
    }

    /// For each lane and class, each run's weight.
    async fn weights(&self, cx: &mut Context, values: &Values<'_>) -> Result<Vec<Vec<Fp>>, Halt> {
        let counts = Vec::from_iter(values.lengths.iter().map(|rows| rows.div_ceil(STRETCH).max(1)));
        let lengths =
            |(&rows, &count): (&usize, _)| (0..count).map(move |at: usize| (rows - at * STRETCH).min(STRETCH));
        let stretches = Vec::from_iter(values.lengths.iter().zip(&counts).flat_map(lengths));
        let (sides, pairs) = (values.wires(self.lanes.iter().flatten()), values.wires(self.classes.iter().flatten()));
        let trips = cx.product(Product::new(borrowed(&sides), borrowed(&pairs), Runs::Ragged(&stretches))).await?;

        let mut products = Vec::new();
        for lane in trips.chunks(2 * pairs.len() * stretches.len()) {
            let (held_out, taken) = lane.split_at(lane.len() / 2);
            let mut by_pair = held_out.chunks(stretches.len()).zip(taken.chunks(stretches.len()).map(Factor::ByRow));
            products.extend(self.classes.iter().map(|class| Product::sum_each(by_pair.by_ref().take(class.len()))));
        }
        Ok(cx.multiply(&products).await?.iter().map(|by_stretch| vector::sum_runs(by_stretch, &counts)).collect())
    }
}

fn borrowed(columns: &[impl AsRef<[Fp]>]) -> Vec<&[Fp]> {
    columns.iter().map(AsRef::as_ref).collect()
}
