//! Fixed effects whose levels stay secret. Whoever holds a level's sums divides them, and only what lies
//! [between](Between) the levels is added up and opened. A driver's sums are held by a partition, and a factor's by the home.

use std::collections::BTreeMap;

use ledgerline_committee::gadget::Masks;
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Between, Grouping, PRESENT, Regression};
use ledgerline_sharing::{Digest, Field, Fp, Shares};

use crate::circuit::{Circuit, Subject};
use crate::evaluate::sum_rows;
use crate::pass::Pass;
use crate::products::Products;
use crate::rollup::Rollup;
use crate::tally::Tallies;
use crate::{Chunk, Run};

pub(crate) struct Levels {
    holder: Holder,
    /// Among the sums of the tallies over levels.
    pub products: Products,
}

enum Holder {
    /// Their sums over drivers begin here in the total.
    Partitions(usize),
    /// With where each level's sums lie in the total.
    Home(Box<Tallies>, Vec<Vec<usize>>),
}

impl Levels {
    /// `trips` is a circuit to use on those. `place` finds a cell's count, or its sum of a number, in the total.
    /// `None` if the levels cannot be kept secret.
    pub fn new(
        pass: &mut Pass,
        mut trips: Circuit,
        regression: &Regression,
        place: impl Fn((usize, Option<usize>)) -> usize,
        rows: u64,
    ) -> Option<Self> {
        let between = regression.between()?;
        if regression.absorbs_drivers {
            let (chosen, sums) =
                (trips.filter(&regression.filter), between.sums.iter().map(|of| trips.number(of).value).collect());
            let rollup = Rollup::new(trips, &chosen, false, Grouping::default(), sums);
            let (tallies, products) = over_levels(rollup.subject.clone(), &between, rows);
            pass.distinct = Some((rollup, tallies));
            return Some(Self { holder: Holder::Partitions(pass.tallies.len), products });
        }
        let places =
            Vec::from_iter(regression.absorbed_sums().into_iter().map(|own| own.into_iter().map(&place).collect()));
        let levels = Subject { cells: Some((Grouping::default().into(), rows)), ..trips.subject };
        let (tallies, products) = over_levels(levels, &between, places.len() as u64);
        let is_possible = !tallies.circuit.is_too_wide && !tallies.circuit.is_hopeless();
        is_possible.then(|| Self { holder: Holder::Home(tallies.into(), places), products })
    }

    /// The masks that the home is sure to spend.
    pub fn masks(&self) -> usize {
        if let Holder::Partitions(_) = self.holder { self.products.shape.masks() } else { 0 }
    }

    /// The entries, in places that may be opened.
    pub async fn between(&self, cx: &mut Context, total: &[Fp], masks: &mut Masks) -> Result<Shares, Halt> {
        let (tallies, places) = match &self.holder {
            Holder::Partitions(start) => return self.products.carried(cx, &total[*start..], masks).await,
            Holder::Home(tallies, places) => (tallies, places),
        };
        let (mut sums, at_once) = (Shares::zeros(tallies.len), tallies.loads().limit(false, 0).rows);
        for (levels, first) in places.chunks(at_once).zip((0..).step_by(at_once)) {
            let column = |at: usize| (1 + at, levels.iter().map(|own| total[own[at]]).collect());
            let mut columns = BTreeMap::from_iter((0..levels[0].len()).map(column));
            columns.insert(PRESENT, Shares::constant(Fp::ONE, levels.len()));
            let runs = vec![Run { rows: levels.len(), driver: Digest::default(), is_old: false, saved: 0 }];
            let chunk = Chunk { runs, first, columns, ..Chunk::default() };
            sums = sums + &sum_rows(cx, tallies, Digest::default(), (&chunk).into(), false).await?.0;
            cx.prove().await?;
        }
        self.products.carried(cx, &sums, masks).await
    }
}

/// The tallies on rows that are levels, of which there are at most so many.
fn over_levels(levels: Subject, between: &Between, most: u64) -> (Tallies, Products) {
    let mut tallies = Tallies::new(Circuit::new(levels), 0);
    let chosen = tallies.circuit.filter(&between.filter);
    let (products, ..) = Products::new(&mut tallies, &chosen, (&between.numbers, &between.entries), Vec::new(), most);
    (tallies, products)
}
