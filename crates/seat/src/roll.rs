//! Which column of a summary has each driver's totals.
//!
//! The *roll* lists a partition's drivers in the order of their first uploads. It only grows at its end, so a driver has the same column
//! in every generation. Nobody stores it: the key table's directory and the window give it between them.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_archive::directory::Directory;
use ledgerline_committee::{Context, Halt, PublicKey};
use ledgerline_engine::{ChangeCircuit, Totals};
use ledgerline_ledger::archive::Table;
use ledgerline_ledger::{Position, Ranges, Summary};
use ledgerline_sharing::{Digest, Shares};
use ledgerline_store::{BatchId, Error};

use crate::{Seat, TRIPS, blocking, lock};

/// How soon a directory that nobody has sent is asked for again.
const AGAIN: Duration = Duration::from_secs(2);

type Firsts = Arc<[(Position, PublicKey)]>;

/// The drivers of the table that was last read.
pub(crate) type Enrolled = Mutex<Option<(Table, Firsts)>>;

/// As far as the seat had read the log.
pub struct Roll {
    /// The position of each driver's first upload, in order.
    firsts: Vec<Position>,
    numbers: HashMap<Digest, usize>,
    first_page: usize,
    drivers_a_page: usize,
}

/// Where one generation has some drivers' totals: the number of a page among the batches, and a column of that.
#[derive(Clone, Default, borsh::BorshSerialize)]
pub struct Columns(BTreeMap<Digest, (u64, usize)>);

impl Roll {
    /// How many pages a generation has in all, if it has totals. Every upload that it counts is from before its exclusions.
    pub fn pages(&self, summary: &Summary) -> usize {
        let drivers = self.firsts.partition_point(|&first| first <= summary.exclusions);
        self.first_page + drivers.div_ceil(self.drivers_a_page).max(1)
    }

    /// A driver's page, and its column there.
    pub fn place(&self, driver: &Digest) -> Option<(usize, usize)> {
        self.numbers.get(driver).map(|it| (self.first_page + it / self.drivers_a_page, it % self.drivers_a_page))
    }

    /// Those of some drivers, as far as a generation may count any of their uploads.
    pub fn columns(&self, summary: &Summary, drivers: impl Iterator<Item = Digest>) -> Columns {
        let column = |driver: Digest| {
            let (page, column) = self.place(&driver).filter(|place| place.0 < summary.pages)?;
            (self.firsts[self.numbers[&driver]] <= summary.exclusions)
                .then(|| (driver, (summary.page(page).number(), column)))
        };
        Columns(drivers.filter_map(column).collect())
    }
}

impl Columns {
    /// How many drivers have one.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The numbers of their pages.
    pub fn pages(&self) -> Ranges {
        self.by_page().into_keys().collect()
    }

    fn by_page(&self) -> BTreeMap<u64, Vec<(usize, Digest)>> {
        let mut pages = BTreeMap::<_, Vec<_>>::new();
        self.0.iter().for_each(|(&driver, &(page, column))| pages.entry(page).or_default().push((column, driver)));
        pages
    }

    fn read(&self, seat: &Seat, ids: &[BatchId]) -> Result<Totals, Error> {
        let mut totals = Totals::new();
        for (sequence, mut drivers) in self.by_page() {
            let id = ids.iter().find(|id| id.sequence == sequence);
            let snapshot =
                seat.store.snapshot(&[*id.ok_or(Error::Missing(BatchId { sequence, name: Digest::default() }))?])?;
            let page = snapshot.select(TRIPS, 0..snapshot.rows(TRIPS))?;
            let mut columns = page.columns();
            drivers.sort();
            for (column, driver) in drivers {
                totals.insert(driver, Shares::from(columns.read(column)?));
            }
        }
        Ok(totals)
    }

    /// Reads them from some sharings, among which are their pages'. Every member abstains unless they are those drivers' own.
    pub async fn open(
        &self,
        cx: &mut Context,
        (seat, circuit): (&Seat, &ChangeCircuit),
        ids: &[BatchId],
    ) -> Result<Totals, Halt> {
        let totals = self.read(seat, ids).inspect_err(|_| seat.doubt()).map_err(|_| Halt::Abstained)?;
        if !circuit.are_marked(cx, &totals).await? {
            tracing::error!(tenure = ?seat.tenure, "the summary has other drivers' totals than the roll says");
            return Err(Halt::Abstained);
        }
        Ok(totals)
    }
}

impl Seat {
    /// It waits for as long as the directory is out of reach.
    pub async fn roll(self: &Arc<Self>) -> Roll {
        // The window comes first, so that nothing is retired between the two.
        let (start, mut firsts) = {
            let index = self.index.borrow();
            (index.start(), Vec::from_iter(index.first_uploads()))
        };
        while let Some(table) = self.table_below(start).filter(|_| start > 0) {
            if let Some(archived) = self.first_uploads_in(table).await {
                firsts.extend(archived.iter());
                break;
            }
            tokio::time::sleep(AGAIN).await;
        }
        let mut roll = Roll {
            firsts: Vec::new(),
            numbers: HashMap::new(),
            first_page: self.format.schema().first_totals_page(),
            drivers_a_page: self.node.network().parameters().drivers_a_page(),
        };
        blocking(move || {
            firsts.sort_unstable();
            for (first, driver) in firsts {
                roll.numbers.entry(Digest(driver.0)).or_insert_with(|| {
                    roll.firsts.push(first);
                    roll.firsts.len() - 1
                });
            }
            roll
        })
        .await
    }

    async fn first_uploads_in(self: &Arc<Self>, table: Table) -> Option<Firsts> {
        if let Some((_, known)) = lock(&self.enrolled).as_ref().filter(|known| known.0 == table) {
            return Some(known.clone());
        }
        let (bytes, root, range) = (self.directory_bytes(&table).await?, table.directory.clone(), self.range);
        let read = move || {
            let own = Directory::decode(&root, &bytes)?.drivers.into_iter().filter(|(driver, _)| range.covers(driver));
            Some(own.filter_map(|(driver, account)| Some((account.first?, driver))).collect())
        };
        let firsts: Firsts = blocking(read).await?;
        *lock(&self.enrolled) = Some((table, firsts.clone()));
        Some(firsts)
    }
}
