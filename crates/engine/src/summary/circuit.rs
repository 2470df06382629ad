//! Working out what some rows add to one page of a summary.
//!
//! A count is a sum over rows of four factors: the city and three digits. A product has two sides, so it takes three steps. The
//! leading digit times the middle one has an output for each row, that times the last digit one for each run, and that times the
//! city one for each count.
//!
//! A moment has four too: the platform, the service and two numbers. Each pair is multiplied on every row, and the two are summed.
//!
//! A driver's point is public, so its power sums take no product for a row.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use ledgerline_committee::gadget::{Masks, split};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Attribute, Digit, Form, Format, LIMB_BITS, PRESENT, PageKind, SummaryPage};
use ledgerline_sharing::{Field, Fp, Product, Runs, Shares, vector};

use super::STANDING_SEED;
use crate::cost::HELD_FOR_AN_OUTPUT;
use crate::evaluate::{points, powers_from};
use crate::{ChunkLimit, Run};

/// What one attempt may hold for its rows, and for its runs, in elements. With the page itself that is under 96 MB.
const ROW_BUDGET: usize = 5 << 20;
const RUN_BUDGET: usize = 4 << 20;

/// How one page is worked out.
pub struct SummaryCircuit {
    page: SummaryPage,
    /// Those that it multiplies. For moments, 1 and the numbers come as one more.
    digits: Vec<Digit>,
    /// How many of the headers' columns it reads.
    cities: usize,
}

/// One member's shares of what that reads of some runs.
pub struct SummaryRows {
    lengths: Vec<usize>,
    points: Vec<Fp>,
    /// A column for each value of each digit.
    digits: Vec<Vec<Shares>>,
    /// For each place, whether each run is in it.
    cities: Vec<Shares>,
}

impl SummaryCircuit {
    /// The page must be one of the format's that are about trips.
    pub fn new(format: &Format, page: SummaryPage) -> Self {
        let index = |attribute| format.column(attribute).index.as_ref().expect("it has pages only by what is indexed");
        let pay = index(Attribute::HourlyPay);
        let keys = || SummaryPage::KEYS.map(|key| index(key).lead.clone());
        let digits = match page.kind {
            PageKind::Leading => vec![pay.lead.clone()],
            PageKind::Cents(bucket) => [&[vec![pay.lead[bucket].clone()]], &pay.tiers[0].1[..]].concat(),
            PageKind::Moments => {
                let numbers = SummaryPage::NUMBERS.map(|number| format.column(number).value.clone());
                let [platforms, services] = keys();
                vec![platforms, services, [&[Form::element(PRESENT)], &numbers[..]].concat()]
            }
            PageKind::Drivers => [&keys()[..], &[vec![Form::element(PRESENT)]]].concat(),
            _ => unreachable!("drivers' rates are worked out from their totals"),
        };
        Self { page, digits, cities: if page.kind == PageKind::Moments { 0 } else { format.schema().places() } }
    }

    /// The elements that an attempt holds for each row, and for each run.
    fn held(&self) -> [usize; 2] {
        let [gates, by_run] = match self.page.kind {
            PageKind::Cents(_) => [self.digits[1].len(), self.page.width],
            PageKind::Moments => [self.page.rows + SummaryPage::MOMENTS, 1],
            // A product with weights holds its sums for each run.
            PageKind::Drivers => [0, self.page.width + self.page.rows - self.cities],
            _ => [0, self.page.width],
        };
        let for_a_row = self.digits.iter().map(Vec::len).sum::<usize>() + gates * HELD_FOR_AN_OUTPUT;
        [for_a_row, self.cities + by_run * HELD_FOR_AN_OUTPUT]
    }

    /// How much one attempt may take.
    pub fn limit(&self) -> ChunkLimit {
        let [for_a_row, for_a_run] = self.held();
        let (rows, runs) = (ROW_BUDGET / for_a_row, (RUN_BUDGET / for_a_run).max(1));
        ChunkLimit { cities: self.page.rows, ..ChunkLimit::plain(rows, runs) }
    }

    /// Roughly how many bytes an attempt on some runs holds.
    pub fn memory(&self, runs: &[Run]) -> usize {
        let [for_a_row, for_a_run] = self.held();
        let for_runs: usize = runs.iter().map(|run| run.rows * for_a_row + for_a_run).sum();
        (for_runs + self.page.elements() * HELD_FOR_AN_OUTPUT) * size_of::<Fp>()
    }

    /// The stored columns that it reads of the trips, and of the headers.
    pub fn reads(&self) -> [BTreeSet<usize>; 2] {
        [self.digits.iter().flatten().flat_map(Form::terms).map(|term| term.0).collect(), (0..self.cities).collect()]
    }

    /// Loads what it reads: `column` gives a stored column of the runs' trips, and `city` one of their headers.
    pub fn load<E>(
        &self,
        runs: &[Run],
        mut column: impl FnMut(usize) -> Result<Shares, E>,
        city: impl FnMut(usize) -> Result<Shares, E>,
    ) -> Result<SummaryRows, E> {
        let lengths = Vec::from_iter(runs.iter().map(|run| run.rows));
        let points = if self.page.kind == PageKind::Drivers { points(*STANDING_SEED, runs) } else { Vec::new() };
        if lengths.iter().all(|&rows| rows == 0) {
            return Ok(SummaryRows { lengths, points, digits: Vec::new(), cities: Vec::new() });
        }
        let mut digits = Vec::new();
        for digit in &self.digits {
            let mut stored = BTreeMap::new();
            for (at, _) in digit.iter().flat_map(Form::terms) {
                if let Entry::Vacant(place) = stored.entry(at) {
                    place.insert(column(at)?);
                }
            }
            let value = |form: &Form| {
                let (columns, weights): (Vec<_>, Vec<_>) =
                    form.terms().map(|(at, weight)| (&stored[&at], weight)).unzip();
                Shares::combine(&weights, &columns)
            };
            digits.push(digit.iter().map(value).collect());
        }
        Ok(SummaryRows { lengths, points, digits, cities: (0..self.cities).map(city).collect::<Result<_, E>>()? })
    }

    /// The page of those rows alone, one column after another.
    pub async fn run(&self, cx: &mut Context, rows: &SummaryRows) -> Result<Shares, Halt> {
        let SummaryRows { lengths, digits, cities, .. } = rows;
        let by_run = match &digits[..] {
            [platforms, services, factors] if self.page.kind == PageKind::Moments => {
                return moments(cx, [platforms, services], factors).await;
            }
            [platforms, services, present] if self.page.kind == PageKind::Drivers => {
                return power_sums(cx, rows, [platforms, services], &present[0]).await;
            }
            [leading] => Shares::concat(leading.iter().map(|value| vector::sum_runs(value, lengths))),
            [bucket, middle, last] => {
                let both = cx.product(Product::new(columns(bucket), columns(middle), Runs::Each)).await?;
                let both = both.chunks(bucket[0].len()).collect();
                cx.product(Product::new(both, columns(last), Runs::Ragged(lengths))).await?
            }
            _ => return Ok(Shares::zeros(self.page.elements())),
        };
        cx.product(Product::new(by_run.chunks(lengths.len()).collect(), columns(cities), Runs::Whole)).await
    }
}

/// A chunk's sums are far below 2^62, and a partition's are not. So they are split before they are added up.
async fn moments(cx: &mut Context, [platforms, services]: [&[Shares]; 2], factors: &[Shares]) -> Result<Shares, Halt> {
    let (rows, cells) = (factors[0].len(), Product::new(columns(platforms), columns(services), Runs::Each));
    let made = cx.multiply(&[cells, Product::cross(columns(&factors[1..]), Runs::Each)]).await?;
    let monomials = columns(factors).into_iter().chain(made[1].chunks(rows)).collect();
    let sums = cx.product(Product::new(monomials, made[0].chunks(rows).collect(), Runs::Whole)).await?;
    drop(made);
    cx.prove().await?;
    let masks = &mut Masks::from_stock(cx, None);
    Ok(Shares::concat(split(cx, &sums, LIMB_BITS, masks).await?))
}

async fn power_sums(
    cx: &mut Context,
    SummaryRows { lengths, points, cities, .. }: &SummaryRows,
    [platforms, services]: [&[Shares]; 2],
    present: &Shares,
) -> Result<Shares, Halt> {
    let powers = powers_from(vec![Fp::ONE; points.len()], points, SummaryPage::POWERS);
    let trips = Shares::from(vector::sum_runs(present, lengths));
    let by_run = Vec::from_iter(powers.iter().map(|power| trips.times(power)));
    let by_city = Product::new(columns(&by_run), columns(cities), Runs::Whole);
    let by_cell = Product::new(columns(platforms), columns(services), Runs::Weighted(lengths, &powers));
    let made = cx.multiply(&[by_city, by_cell]).await?;
    let column = |(power, of_cities): (usize, &[Fp])| {
        Shares::from_iter(of_cities.iter().chain(made[1].iter().skip(power).step_by(SummaryPage::POWERS)).copied())
    };
    Ok(Shares::concat(made[0].chunks(cities.len()).enumerate().map(column)))
}

fn columns(all: &[Shares]) -> Vec<&[Fp]> {
    all.iter().map(AsRef::as_ref).collect()
}
