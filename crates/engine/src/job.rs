//! Jobs and their rounds.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::gadget::{Masks, Stock, power_sums_needed};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Analysis, Format, Outputs, Plan, Refusal};
use ledgerline_sharing::{Digest, Shares};

use crate::regression::RegressionRound;
use crate::table::TableRound;
use crate::tally::{MAX_CHUNK_ROWS, Tallies};
use crate::{Chunk, ChunkLimit, Run, Summed, evaluate};

/// The most rows that a version may have. Any one column can be summed over so many without wrapping.
pub const MAX_ROWS: u64 = 1 << 32;
/// A round's sums are the outputs of one step, and one transfer.
const MAX_SUMS: usize = 1 << 20;
/// Beyond this, a chunk would have only a few dozen rows.
const MAX_GATES: usize = 4096;

/// What the log fixes about a job, besides its question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// How many distinct drivers a published cell must have.
    pub min_drivers: usize,
    /// At least the number of rows in the version, over all partitions and with their padding. Exactness rests on it.
    pub rows: u64,
    /// Gives each driver a point for the enough-drivers test. Nobody may know it before the version is fixed.
    pub seed: Digest,
}

/// All that a job has opened so far. It is public, and part of the answer. The default is the start.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub(crate) round: u32,
    /// The outputs, with the least that it can be in place of each quantile.
    pub(crate) cells: Vec<Option<Vec<u64>>>,
}

impl Progress {
    /// How many rounds are done.
    pub fn rounds_done(&self) -> u32 {
        self.round
    }
}

/// No round of this job leaves that progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the progress is not this job's")]
pub struct ForeignProgress;

/// What the home is left with after a round.
pub enum Conclusion {
    /// There is another round.
    Next {
        /// For the partitions, and for the home's next round.
        progress: Progress,
        /// Secret, for the home's next round.
        kept: Shares,
    },
    /// The job is over.
    Done(Outputs),
}

/// What a job costs if every cell is published and its quantiles lie in the usual range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// Passes over the rows.
    pub rounds: usize,
    /// Products that need traffic, for each row, over all rounds.
    pub products_per_row: usize,
    /// The same for each run of a logbook.
    pub products_per_run: usize,
    /// Sums that each chunk makes and each partition transfers, over all rounds.
    pub sums: usize,
    /// Masks that the home spends at least, on comparisons and carries.
    pub comparisons: usize,
}

/// A plan that has been admitted. It is cheap to clone.
#[derive(Clone)]
pub struct Job {
    format: Arc<Format>,
    plan: Arc<Plan>,
    terms: Terms,
}

impl Job {
    /// The plan must have been made for the format's schema.
    pub fn new(format: Arc<Format>, plan: Plan, terms: Terms) -> Result<Self, Refusal> {
        let too_large =
            |what, found, max| if found > max { Err(Refusal::TooLarge { what, found, max }) } else { Ok(()) };
        too_large("rows to read", terms.rows as usize, MAX_ROWS as usize)?;
        too_large("drivers to tell apart in a cell", terms.min_drivers, MAX_SUMS.isqrt())?;
        let job = Self { format, plan: plan.into(), terms };
        let first = job.round(&Progress::default()).expect("every job has a first round");
        too_large("sums to take in one round", first.sums(), MAX_SUMS)?;
        too_large("products a trip to make in one round", first.tallies.circuit.gates.len(), MAX_GATES)?;
        Ok(job)
    }

    /// The plan, which finishes the outputs.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Works out the round that follows some progress.
    pub fn round(&self, progress: &Progress) -> Result<Round, ForeignProgress> {
        let mut tallies = Tallies::new(power_sums_needed(self.terms.min_drivers));
        let home = match self.plan.analysis() {
            Analysis::Table(table) => Home::Table(TableRound::new(&mut tallies, &self.format, table, progress)?),
            Analysis::Regression(regression) if *progress == Progress::default() => {
                Home::Regression(RegressionRound::new(&mut tallies, &self.format, regression, self.terms.rows))
            }
            Analysis::Regression(_) => return Err(ForeignProgress),
        };
        Ok(Round { job: self.clone(), tallies, home, progress: progress.clone(), recap: OnceLock::new() })
    }

    /// How large a chunk may be. It is the same in all rounds, so that each can use what the last kept.
    pub fn limit(&self) -> ChunkLimit {
        let limits = self.plausible_rounds().map(|round| round.tallies.limit());
        let least = |a: ChunkLimit, b: ChunkLimit| ChunkLimit { rows: a.rows.min(b.rows), runs: a.runs.min(b.runs) };
        limits.reduce(least).expect("every job has a first round")
    }

    /// Counts the cost.
    pub fn cost(&self) -> Cost {
        let mut cost = Cost::default();
        for round in self.plausible_rounds() {
            cost.rounds += 1;
            cost.products_per_row += round.tallies.circuit.gates.len();
            cost.products_per_run += round.tallies.products_per_run();
            cost.sums += round.sums();
            cost.comparisons += round.masks();
        }
        cost
    }

    /// The rounds, worked out for made-up digits.
    fn plausible_rounds(&self) -> impl Iterator<Item = Round> {
        std::iter::successors(self.round(&Progress::default()).ok(), |round| match &round.home {
            Home::Table(table) => self.round(&table.plausible_progress()).ok(),
            Home::Regression(_) => None,
        })
    }
}

/// How many masks are enough for the home in one round of a quantile by city: four probes find any digit.
pub fn masks_a_round(format: &Format) -> usize {
    4 * format.schema().cities().len()
}

/// One pass over the rows, and what the home makes of it.
pub struct Round {
    job: Job,
    tallies: Tallies,
    home: Home,
    progress: Progress,
    /// The circuits of the earlier rounds, for a chunk that has lost what they kept.
    recap: OnceLock<Vec<Tallies>>,
}

enum Home {
    Table(TableRound),
    Regression(RegressionRound),
}

impl Round {
    /// The fewest masks that the home spends, if no cell is withheld.
    pub fn masks(&self) -> usize {
        match &self.home {
            Home::Table(round) => round.masks(self.job.terms.rows),
            Home::Regression(round) => round.masks(),
        }
    }

    /// About how many outputs the products on a chunk of these runs have, each of which takes a random sharing.
    pub fn products(&self, runs: &[Run]) -> usize {
        self.tallies.products(runs)
    }

    /// How many sums each chunk gives.
    pub fn sums(&self) -> usize {
        self.tallies.len
    }

    /// Loads what this round reads of a chunk: `column` gives a stored column of its trips, and `city` one of the
    /// headers, with an element for each run. `before` is what the last round made of the same chunk; without it, the rows
    /// in play are worked out from the start.
    ///
    /// # Panics
    /// If the runs are far over the job's [limit](Job::limit), or a column has the wrong length.
    pub fn chunk<E>(
        &self,
        runs: Vec<Run>,
        before: Option<&Summed>,
        mut column: impl FnMut(usize) -> Result<Shares, E>,
        mut city: impl FnMut(usize) -> Result<Shares, E>,
    ) -> Result<Chunk, E> {
        let passes = || if before.is_some() { &[] } else { self.recap() }.iter().chain([&self.tallies]);
        let (columns, cities) = (passes().flat_map(Tallies::columns), passes().flat_map(Tallies::cities));
        let columns =
            BTreeSet::from_iter(columns).into_iter().map(|at| Ok((at, column(at)?))).collect::<Result<_, E>>()?;
        let cities = BTreeSet::from_iter(cities).into_iter().map(|at| Ok((at, city(at)?))).collect::<Result<_, E>>()?;
        let chunk = Chunk { runs, columns, cities, kept: before.map(|before| before.kept.clone()) };
        let (rows, runs) = (chunk.rows(), chunk.runs.len());
        assert!(rows <= MAX_CHUNK_ROWS, "a chunk's sums could wrap");
        assert!(chunk.columns.values().all(|column| column.len() == rows), "a column has an element for each row");
        assert!(chunk.cities.values().all(|city| city.len() == runs), "a city has an element for each run");
        Ok(chunk)
    }

    /// A partition's part. The round's total is the sum of this over every chunk of every partition.
    pub async fn sum_chunk(&self, cx: &mut Context, chunk: &Chunk) -> Result<Summed, Halt> {
        let (seed, mut recapped) = (self.job.terms.seed, Vec::new());
        for earlier in if chunk.kept.is_some() { &[] } else { self.recap() } {
            recapped = evaluate::sum_chunk(cx, earlier, seed, chunk, &recapped).await?.kept;
            cx.prove().await?;
        }
        evaluate::sum_chunk(cx, &self.tallies, seed, chunk, chunk.kept.as_ref().unwrap_or(&recapped)).await
    }

    /// The home's part. `kept` is what its last round left, and empty in the first. It abstains if that or the total has
    /// the wrong length. Masks that `stock` lacks are made on the spot.
    pub async fn conclude(
        &self,
        cx: &mut Context,
        total: &Shares,
        kept: &Shares,
        stock: Option<Stock>,
    ) -> Result<Conclusion, Halt> {
        let (Job { format, plan, terms }, masks) = (&self.job, &mut Masks::from_stock(cx, stock));
        match (&self.home, plan.analysis()) {
            _ if total.len() != self.sums() => Err(Halt::Abstained),
            (Home::Table(round), Analysis::Table(table)) if kept.len() == round.kept() => {
                round.conclude(cx, (format, table, terms.rows), total, kept, masks).await
            }
            (Home::Table(_), _) => Err(Halt::Abstained),
            (Home::Regression(round), _) => round.conclude(cx, total, masks).await.map(Conclusion::Done),
        }
    }

    /// What [`conclude`](Self::conclude) would keep, given the progress that it is known to lead to. It takes no step, so a
    /// new home soon gets back to where the last was. `None` if the round has to be concluded again.
    pub fn recall(&self, total: &Shares, kept: &Shares, next: &Progress) -> Option<Shares> {
        match &self.home {
            Home::Table(round) if (total.len(), kept.len()) == (self.sums(), round.kept()) => {
                round.recall(total, kept, next)
            }
            _ => None,
        }
    }

    /// An earlier round matches only the digits that were open by then, so today's progress serves to rebuild it.
    fn recap(&self) -> &[Tallies] {
        let earlier = |round| {
            let cells = if round == 0 { Vec::new() } else { self.progress.cells.clone() };
            let tallies = self.job.round(&Progress { round, cells }).expect("this round came after it").tallies;
            Tallies { list: Vec::new(), len: 0, ..tallies }
        };
        self.recap.get_or_init(|| (0..self.progress.round).map(earlier).collect())
    }
}
