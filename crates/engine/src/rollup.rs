//! Summing rows by driver. The result is a chunk like any other, whose rows are one driver's cells.
//!
//! A driver's logbooks are public, but not whether two are in one city. So by city a driver has a *slot* for each logbook.
//! The first in each city gets that city's sums, and the others get zeros. A driver with more logbooks than there are
//! cities has a slot for each city instead.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use borsh::BorshSerialize;
use ledgerline_committee::gadget::Masks;
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Grouping, MAX_DRIVER_ROWS, PRESENT, SmallCities, Subquery};
use ledgerline_sharing::{Field, Fp, Product, Runs, Shares, vector};

use crate::circuit::{Circuit, Subject};
use crate::values::{Rows, Values};
use crate::wire::{Source, Wire};
use crate::{Chunk, Portion, Run};

/// For each slot and each cell of a grouping, some sums over the driver's rows there.
#[derive(BorshSerialize)]
pub(crate) struct Rollup {
    pub circuit: Circuit,
    pub by_city: bool,
    /// For each cell, its chosen rows.
    pub lanes: Vec<Wire>,
    pub sums: Vec<Wire>,
    /// Whether it sums each of those times each from that on, instead. It then has one lane, of all rows.
    is_crossed: bool,
    /// What the rows of the result are.
    #[borsh(skip)]
    pub subject: Subject,
    /// A driver with no more rows than this has a row of the result for [each of those](crate::sparse) instead.
    #[borsh(skip)]
    pub sparse_rows: usize,
}

impl Rollup {
    pub fn new(mut circuit: Circuit, chosen: &Wire, by_city: bool, grouping: Grouping, sums: Vec<Wire>) -> Self {
        let one_hots = Vec::from_iter(grouping.keys().iter().map(|key| circuit.levels(key)));
        let lanes = circuit.joint(one_hots).iter().map(|lane| circuit.times(chosen, lane)).collect();
        let subject =
            Subject { format: circuit.subject.format.clone(), cells: Some((Arc::new(grouping), MAX_DRIVER_ROWS)) };
        Self { circuit, by_city, lanes, sums, is_crossed: false, subject, sparse_rows: 0 }
    }

    pub fn of(mut circuit: Circuit, Subquery { filter, by_city, grouping, sums }: &Subquery) -> Self {
        let chosen = circuit.filter(filter);
        let sums = sums.iter().map(|sum| circuit.number(sum).value).collect();
        Self::new(circuit, &chosen, *by_city, grouping.clone(), sums)
    }

    /// The same with the sums of products, if it has one lane.
    pub fn crossed(mut self) -> Self {
        let sums = self.sums.iter().map(|sum| self.circuit.times(&self.lanes[0], sum)).collect();
        Self { lanes: vec![Wire::present()], sums, is_crossed: true, ..self }
    }

    /// How many sums each row of the result has.
    pub fn width(&self) -> usize {
        if self.is_crossed { self.sums.len() * (self.sums.len() + 1) / 2 } else { self.sums.len() }
    }

    /// Has each row of the result count its new trips in each cell of a grouping. It may have old ones too, so its run cannot tell.
    /// Each counts for its `weight`.
    pub fn count_new_trips(&mut self, by: &Grouping, small_cities: &SmallCities, weight: &Wire) -> Vec<Wire> {
        let circuit = &mut self.circuit;
        let one_hots = Vec::from_iter(by.keys().iter().map(|key| circuit.levels(key)));
        let counting = circuit.counting(small_cities);
        let new = circuit.times(&Wire::of(Source::New), &counting);
        let cells = Vec::from_iter(circuit.joint(one_hots).iter().map(|cell| circuit.times(&new, cell)));
        let sums = cells.iter().map(|cell| circuit.times(weight, cell)).collect();
        self.sum_too(sums)
    }

    /// Has it sum some more of its circuit's wires, and gives the columns of the result that hold them.
    pub fn sum_too(&mut self, wires: Vec<Wire>) -> Vec<Wire> {
        let first = self.sums.len();
        self.sums.extend(wires);
        (first..self.sums.len()).map(|sum| Wire::of(Source::Stored(1 + sum))).collect()
    }

    /// Whether it makes a product for each sum of each lane of each run.
    pub fn multiplies(&self) -> bool {
        self.is_crossed || self.lanes[..] != [Wire::present()]
    }

    /// Each driver's runs, and how many slots they make.
    fn drivers(&self, chunk: &Chunk) -> Vec<(Range<usize>, usize)> {
        let (most, mut end) = (if self.by_city { self.subject.format.schema().cities().len() } else { 1 }, 0);
        let driver = |runs: &[Run]| {
            end += runs.len();
            (end - runs.len()..end, runs.len().min(most))
        };
        chunk.runs.chunk_by(|a, b| a.driver == b.driver).map(driver).collect()
    }

    /// The result without its sums, which takes no step.
    pub fn frame(&self, chunk: &Chunk) -> Chunk {
        if self.is_sparse(chunk) {
            return self.sparse_frame(chunk);
        }
        let (drivers, lanes) = (self.drivers(chunk), self.lanes.len());
        let slots = || {
            drivers.iter().flat_map(|(runs, slots)| chunk.portion.slots(*slots).map(move |slot| (runs, *slots, slot)))
        };
        let runs =
            Vec::from_iter(slots().map(|(runs, ..)| Run { rows: lanes, is_old: false, ..chunk.runs[runs.start] }));
        let city = |(&city, by_run): (&usize, &Shares)| {
            let own = |(runs, slots, slot): (&Range<usize>, _, _)| {
                if runs.len() == slots { by_run[runs.start + slot] } else { Fp::from(slot == city) }
            };
            (city, slots().map(own).collect())
        };
        let (cities, rows) = (chunk.cities.iter().filter(|_| self.by_city).map(city), runs.len() * lanes);
        let is_alike = self.by_city && runs.len() == chunk.runs.len();
        let cities = if is_alike { chunk.cities.clone() } else { Arc::new(cities.collect()) };
        let columns = BTreeMap::from([(PRESENT, Shares::constant(Fp::ONE, rows))]);
        Chunk {
            runs,
            first: chunk.first,
            columns,
            cities,
            cells: (0..rows).map(|row| row % lanes).collect(),
            ..Chunk::default()
        }
    }

    pub async fn run(&self, cx: &mut Context, rows: Rows<'_>) -> Result<Chunk, Halt> {
        if self.is_sparse(rows.chunk) {
            return self.run_sparse(cx, rows).await;
        }
        let (chunk, drivers, sums) = (rows.chunk, self.drivers(rows.chunk), self.width());
        let is_closing = matches!(chunk.portion, Portion::Closing { .. });
        let mut columns = if is_closing { chunk.subtotals.clone() } else { self.by_run(cx, rows).await? }
            .pieces(self.lanes.len() * sums);
        // The pieces of a driver with more runs than cities have sorted their subtotals by city already.
        if let Some(carried) = &chunk.carried {
            columns = carried.onto(columns);
        } else if self.by_city && !(is_closing && chunk.runs.len() > columns[0].len()) {
            columns = merge(cx, chunk, &drivers, &columns).await?;
        }
        let mut result = self.frame(chunk);
        for sum in 0..sums {
            let rows = chunk
                .portion
                .slots(columns[0].len())
                .flat_map(|slot| columns[sum..].iter().step_by(sums).map(move |lane| lane[slot]));
            result.columns.insert(1 + sum, rows.collect());
        }
        Ok(result)
    }

    /// A piece's part of each sum of each lane, for each of its driver's slots.
    pub async fn subtotals(&self, cx: &mut Context, rows: Rows<'_>) -> Result<Shares, Halt> {
        let by_run = self.by_run(cx, rows).await?;
        let (Portion::Piece { first, of }, true) = (rows.chunk.portion, self.by_city) else { return Ok(by_run) };
        let (own, cities) = (rows.chunk.runs.len(), &rows.chunk.cities);
        if of > cities.len() {
            let cities = cities.values().map(AsRef::as_ref).collect();
            return cx.product(Product::new(by_run.chunks(own).collect(), cities, Runs::Whole)).await;
        }
        let [earlier, later] = [first, of - first - own].map(Shares::zeros);
        Ok(Shares::concat(by_run.chunks(own).flat_map(|column| [&earlier[..], column, &later[..]])))
    }

    /// Runs its circuit. A driver's rows lie all over, so every column is read once, and not for each step.
    pub async fn values<'a>(&'a self, cx: &mut Context, rows: Rows<'a>) -> Result<Values<'a>, Halt> {
        Values::holding(cx, &self.circuit, (rows, self.columns()), &mut Masks::from_stock(cx, None)).await
    }

    /// Each sum of each lane: for each run if the city is a key, and otherwise for each driver.
    async fn by_run(&self, cx: &mut Context, rows: Rows<'_>) -> Result<Shares, Halt> {
        let (values, chunk) = (self.values(cx, rows).await?, rows.chunk);
        let together = chunk.runs.chunk_by(|a, b| !self.by_city && a.driver == b.driver);
        let lengths = Vec::from_iter(together.map(|runs| runs.iter().map(|run| run.rows).sum()));
        let (lanes, sums) = (values.wires(&self.lanes), values.wires(&self.sums));
        if !self.multiplies() {
            return Ok(Shares::concat(sums.iter().map(|sum| Shares::from(vector::sum_runs(sum, &lengths)))));
        }
        let [lanes, sums] = [&lanes, &sums].map(|side| side.iter().map(AsRef::as_ref).collect());
        let runs = Runs::Ragged(&lengths);
        cx.product(if self.is_crossed { Product::cross(sums, runs) } else { Product::new(lanes, sums, runs) }).await
    }
}

/// Turns columns with an element for each run into ones with an element for each slot.
async fn merge(
    cx: &mut Context,
    chunk: &Chunk,
    drivers: &[(Range<usize>, usize)],
    by_run: &[Shares],
) -> Result<Vec<Shares>, Halt> {
    let several = Vec::from_iter(drivers.iter().filter(|(runs, _)| runs.len() > 1));
    let mut merged = Vec::new().into_iter();
    if !several.is_empty() {
        let selections = selections(cx, chunk, &several).await?;
        let products = several.iter().zip(&selections).map(|((runs, _), slots)| {
            let sums = by_run.iter().map(|column| &column[runs.clone()]).collect();
            Product::new(sums, slots.iter().map(AsRef::as_ref).collect(), Runs::Whole)
        });
        merged = cx.multiply(&Vec::from_iter(products)).await?.into_iter();
    }
    let mut by_slot = vec![Vec::new(); by_run.len()];
    for (runs, slots) in drivers {
        let own = if runs.len() > 1 { merged.next() } else { None };
        let own = own.unwrap_or_else(|| by_run.iter().map(|column| column[runs.start]).collect());
        by_slot.iter_mut().zip(own.chunks(*slots)).for_each(|(column, more)| column.extend_from_slice(more));
    }
    Ok(by_slot.into_iter().map(Shares::from).collect())
}

/// For each slot of each driver, which of the driver's runs it takes.
async fn selections(
    cx: &mut Context,
    chunk: &Chunk,
    drivers: &[&(Range<usize>, usize)],
) -> Result<Vec<Vec<Shares>>, Halt> {
    let header = |run: usize| Shares::from_iter(chunk.cities.values().map(|city| city[run]));
    let compared = drivers.iter().filter(|(runs, slots)| runs.len() == *slots);
    let headers = Vec::from_iter(compared.map(|(runs, _)| Vec::from_iter(runs.clone().map(header))));
    let mut taken = first_of_each(cx, &headers).await?.into_iter();
    let driver = |(runs, slots): &&(Range<usize>, usize)| match runs.len() > *slots {
        true => chunk.cities.values().map(|city| city[runs.clone()].into()).collect(),
        false => taken.next().expect("each was compared"),
    };
    Ok(drivers.iter().map(driver).collect())
}

/// Given some lists of vectors that are one-hot or zero: for each vector, which of its list it takes. The first of each kind takes all
/// of that kind, and the others none.
pub(crate) async fn first_of_each(cx: &mut Context, lists: &[Vec<Shares>]) -> Result<Vec<Vec<Shares>>, Halt> {
    let products = lists.iter().map(|own| Product::cross(own.iter().map(AsRef::as_ref).collect(), Runs::Whole));
    let same = if lists.is_empty() { Vec::new() } else { cx.multiply(&Vec::from_iter(products)).await? };
    // Row i of each triangle says which vectors, from i on, are like vector i.
    let row = |len: usize, i: usize| i * (2 * len - i + 1) / 2..(i + 1) * (2 * len - i) / 2;
    let slots =
        || lists.iter().zip(&same).flat_map(|(own, same)| (0..own.len()).map(move |slot| (own.len(), same, slot)));
    let differs =
        slots().map(|(len, same, slot)| (0..slot).map(|i| Fp::ONE - same[row(len, i).start + slot - i]).collect());
    let firsts = products_of(cx, differs.collect()).await?;

    let later = Shares::concat(slots().map(|(len, same, slot)| &same[row(len, slot)]));
    let flags = vector::spread(&firsts, &Vec::from_iter(slots().map(|(len, _, slot)| len - slot)));
    let taken = if later.is_empty() { later } else { cx.times(&later, &Shares::from(flags)).await? };
    let mut taken = taken.iter().copied();
    let list = |len: usize| {
        let slot = |slot| std::iter::repeat_n(Fp::ZERO, slot).chain(taken.by_ref().take(len - slot)).collect();
        (0..len).map(slot).collect()
    };
    Ok(lists.iter().map(Vec::len).map(list).collect())
}

/// The product of each list, by halving them all at once.
async fn products_of(cx: &mut Context, mut lists: Vec<Shares>) -> Result<Shares, Halt> {
    while lists.iter().any(|list| list.len() > 1) {
        let [low, high] = [0, 1]
            .map(|half| Shares::concat(lists.iter().map(|list| &list[half * (list.len() / 2)..][..list.len() / 2])));
        let mut made = cx.times(&low, &high).await?.into_vec().into_iter();
        for list in &mut lists {
            *list = made.by_ref().take(list.len() / 2).chain(list[list.len() / 2 * 2..].iter().copied()).collect();
        }
    }
    Ok(lists.iter().map(|list| list.first().copied().unwrap_or(Fp::ONE)).collect())
}
