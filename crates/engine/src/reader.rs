//! Reading stored columns for the step that needs them.
//!
//! An attempt waits for the network nearly all the time, and the more attempts fit in memory, the fuller they keep the links. Reading an
//! element again takes a thousandth of what sending a product does. `journal/late-reads.md` has the gain.

use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;

use ledgerline_committee::Halt;
use ledgerline_sharing::{Field, Fp, Shares, vector};

use crate::wire::Wire;

/// Reads what a [`Chunk`](crate::Chunk) does not hold. It must give the same shares each time, or halt.
pub type Reader<'a> = &'a (dyn Fn(&Wanted) -> Result<Fetched, Halt> + Sync);

/// Some stored columns, each with its weight.
type Sum = Vec<(usize, Fp)>;

/// The weighted sums of stored columns that one step needs.
#[derive(Default)]
pub struct Wanted {
    pub(crate) of_trips: HashMap<Wire, Sum>,
    /// By the set of cities that is summed.
    pub(crate) of_headers: HashMap<Vec<usize>, Sum>,
}

/// Those sums.
#[derive(Default)]
pub struct Fetched {
    pub(crate) of_trips: HashMap<Wire, Shares>,
    pub(crate) of_headers: HashMap<Vec<usize>, Shares>,
}

impl Wanted {
    pub(crate) fn is_empty(&self) -> bool {
        self.of_trips.is_empty() && self.of_headers.is_empty()
    }

    /// Reads them, as [`Round::chunk`](crate::Round::chunk) does.
    pub fn read<E>(
        &self,
        column: impl FnMut(usize) -> Result<Shares, E>,
        city: impl FnMut(usize) -> Result<Shares, E>,
    ) -> Result<Fetched, E> {
        Ok(Fetched { of_trips: add_up(&self.of_trips, column)?, of_headers: add_up(&self.of_headers, city)? })
    }
}

/// Reads each column once, and holds one at a time.
fn add_up<K: Clone + Eq + Hash, E>(
    wanted: &HashMap<K, Sum>,
    mut read: impl FnMut(usize) -> Result<Shares, E>,
) -> Result<HashMap<K, Shares>, E> {
    let (mut uses, mut sums) = (BTreeMap::<_, Vec<_>>::new(), vec![Shares::default(); wanted.len()]);
    for (sum, terms) in wanted.values().enumerate() {
        terms.iter().for_each(|&(column, weight)| uses.entry(column).or_default().push((sum, weight)));
    }
    for (column, uses) in uses {
        let column = read(column)?;
        if let [(only, Fp::ONE)] = uses[..]
            && sums[only].is_empty()
        {
            sums[only] = column;
            continue;
        }
        for (sum, weight) in uses {
            if sums[sum].is_empty() {
                sums[sum] = Shares::zeros(column.len());
            }
            vector::add_scaled(&mut sums[sum], &column, weight);
        }
    }
    Ok(wanted.keys().cloned().zip(sums).collect())
}
