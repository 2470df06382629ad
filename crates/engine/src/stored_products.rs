//! A filtered regression from stored products.
//!
//! A cross-product under a filter has three factors, so a scan first multiplies each number by the filter, at a product a row.
//! Where the products of the numbers are stored, the filter is one side of a matrix product and they are the other.

use std::sync::Arc;

use ledgerline_query::{Attribute, Expr};

use crate::exact::CrossProducts;
use crate::indexes::wires;
use crate::tally::{Block, Tallies, Tally};
use crate::wire::Wire;

impl Tallies {
    /// The sums that [`Self::cross`] would give for some numbers on the chosen rows, in the same places. `None` unless each is one
    /// limb, each level is a service, and all their products are stored.
    pub fn stored_cross(
        &mut self,
        chosen: &Wire,
        numbers: &[Expr],
        levels: &[Wire],
        shape: &Arc<CrossProducts>,
    ) -> Option<[Block; 3]> {
        numbers.iter().all(|number| self.circuit.limbs(number).len() == 1).then_some(())?;
        let format = self.circuit.subject.format.clone();
        let triangle = |among: &[usize]| {
            let pairs = (0..among.len()).flat_map(|first| among[first..].iter().map(move |&b| (among[first], b)));
            Vec::from_iter(pairs.map(|(a, b)| format.product(&numbers[a], &numbers[b])))
        };
        let services = wires(&format.column(Attribute::Service).index.as_ref()?.lead);
        let mut all = triangle(&Vec::from_iter(0..numbers.len()));
        for level in levels {
            let service = services.iter().position(|it| it == level);
            let product = |number| match service {
                Some(service) => format.in_service(service, number),
                None => format.product(&Expr::ONE, number).filter(|_| level.is_present()),
            };
            all.extend(numbers.iter().map(product));
        }
        let tally = |products: Vec<Option<_>>, is_striped| {
            let products = products.iter().map(|form| form.as_ref().map(Wire::from)).collect::<Option<_>>()?;
            Some(Tally::StoredCross { weight: chosen.clone(), products, shape: shape.clone(), is_striped })
        };
        let (whole, striped) = (tally(all, false)?, tally(triangle(&shape.striped_limbs()), true)?);
        let cross = self.push(whole, 1, shape.len());
        let by_level = self.reserve(levels.len(), shape.numbers());
        Some([cross, by_level, self.push(striped, 1, shape.splits())])
    }
}
