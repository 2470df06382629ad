//! Whole jobs in the simulator: the real encoding, engine and protocol, with no log, disks or transfers. One committee
//! plays every partition and the home.

mod figures;
mod source;
mod summary;
mod totals;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Conduct, Moment};
use ledgerline_engine::{
    Chunk, ChunkLimit, Conclusion, DerivedCircuit, Estimate, Gathered, Job, Link, Pool, Portion, Progress, Round, Run,
    Summed, Terms,
};
use ledgerline_query::{Answer, ColumnSet, Format, Outputs, Plan, Question, Refusal, Schema, Trip, TripError};
use ledgerline_sharing::{Digest, Fp, Prg, Seed, Shares};

use self::source::{Dealt, Source};
use crate::sim::{Cast, Script, Sim, Step, TIMEOUT};

/// Stored trips in the clear, from which shares are dealt as they are needed.
pub struct Rehearsal {
    /// The committee's size.
    pub committee: usize,
    /// How many drivers a cell must have.
    pub min_drivers: usize,
    /// With any, a question that is not standard is audited.
    pub reviewers: u32,
    /// Cuts chunks shorter than the engine would.
    pub chunk_rows: usize,
    /// The same for their runs.
    pub chunk_runs: usize,
    /// Every so many chunks lose what they kept between rounds.
    pub forgetting: usize,
    /// Counts every chunk this many times, which reaches the sums of billions of rows. A regression shares the
    /// rows out among up to 2^14 stripes, and their copies come out even only if the stripes divide the rows.
    pub copies: u64,
    /// Those of the edition. The first run is saved at position 1, the next at 2, and so on.
    pub small_cities: ledgerline_query::SmallCities,
    /// Runs the whole committee's attempt at a chunk, given the memory that each member declares for it.
    pub meter: fn(usize, &mut dyn FnMut()),
    format: Arc<Format>,
    columns: Arc<Vec<Vec<Fp>>>,
    /// So many of the first rows have their derived columns.
    derived_rows: usize,
    derived: Arc<BTreeMap<usize, Vec<Fp>>>,
    runs: Runs,
}

/// Each with its city.
type Runs = Vec<(Run, usize)>;

/// A chunk: the numbers of its rows, and its runs.
type Cut = (Vec<usize>, Runs, Portion);

/// What came of a job.
#[derive(Debug)]
pub struct Outcome {
    /// The answer, or the refusal of a regression on too few drivers.
    pub answer: Result<Answer, Refusal>,
    /// What the answer is made from.
    pub outputs: Outputs,
    /// What was public after each round but the last.
    pub progress: Vec<Progress>,
    /// Every value that was opened to the members, masked or not.
    pub opened: Vec<Fp>,
    /// The bytes that partitions' members sent each other.
    pub partition_bytes: u64,
    /// The bytes that the home's members did.
    pub home_bytes: u64,
    /// The steps of all chunks together.
    pub partition_steps: usize,
    /// The home's steps, with those that make its masks.
    pub home_steps: usize,
    /// The outputs of products that needed traffic.
    pub products: usize,
    /// The most of those in one chunk.
    pub most_products: usize,
}

impl Rehearsal {
    /// No trips yet, a committee of four, and a threshold of ten drivers.
    pub fn new(schema: &Schema) -> Self {
        let format = Arc::new(Format::new(schema));
        let columns = Arc::new(vec![Vec::new(); format.trips().stored_width()]);
        Self {
            committee: 4,
            min_drivers: 10,
            reviewers: 0,
            chunk_rows: usize::MAX,
            chunk_runs: usize::MAX,
            forgetting: usize::MAX,
            copies: 1,
            small_cities: Default::default(),
            meter: |_, attempt| attempt(),
            format,
            columns,
            derived_rows: 0,
            derived: Arc::default(),
            runs: Vec::new(),
        }
    }

    /// Stores one upload, as a run for each of its cities.
    pub fn contribute(&mut self, driver: &str, trips: &[Trip]) -> Result<(), TripError> {
        let mut by_city = BTreeMap::<_, Vec<_>>::new();
        for trip in trips {
            by_city.entry(self.format.schema().city(&trip.city)?).or_default().push(trip);
        }
        for (city, trips) in by_city {
            let stored = self.format.trips().store(&self.format.encode_run(trips)?);
            self.runs.push((
                Run {
                    rows: stored[0].len(),
                    driver: Digest::of("driver", driver),
                    is_old: false,
                    saved: 1 + self.runs.len() as u64,
                },
                city,
            ));
            Arc::make_mut(&mut self.columns).iter_mut().zip(stored).for_each(|(column, more)| column.extend(more));
        }
        Ok(())
    }

    /// Stores a run that is all padding, as only a hostile driver would send.
    pub fn pad(&mut self, driver: &str, rows: usize) {
        self.runs.push((
            Run { rows, driver: Digest::of("driver", driver), is_old: false, saved: 1 + self.runs.len() as u64 },
            0,
        ));
        Arc::make_mut(&mut self.columns).iter_mut().for_each(|column| column.resize(column.len() + rows, Fp::new(0)));
    }

    /// Gives the trips so far all their derived columns, which are worked out on shares. Later ones have none.
    pub fn derive(&mut self) {
        let (format, rows, mut stage) = (&self.format, self.rows(), self.stage());
        for columns in ColumnSet::ALL.map(|set| format.derived().of_set(set)) {
            let circuit = Arc::new(DerivedCircuit::new(format, columns.clone()));
            // Every member's share of a constant is that constant.
            let Ok(chunk) = circuit.chunk(rows, |at| Ok::<_, Infallible>(self.columns[at].clone().into()));
            let states = vec![(circuit, Arc::new(chunk)); self.committee];
            let opened = stage.perform(
                states,
                |(circuit, chunk), cx| {
                    Box::pin(async move {
                        let made = circuit.run(cx, chunk).await?;
                        cx.open(&Shares::concat(made.iter().map(|column| &column[..]))).await
                    })
                },
                &mut Traffic::default(),
            );
            Arc::make_mut(&mut self.derived).extend(columns.zip(opened[0].chunks(rows).map(Vec::from)));
        }
        self.derived_rows = rows;
    }

    fn stage(&self) -> Stage {
        Stage { committee: self.committee, coins: Prg::new(&Seed([1; 32])), opened: Vec::new(), products: 0 }
    }

    /// How many rows are stored, padding included.
    pub fn rows(&self) -> usize {
        self.columns[0].len()
    }

    /// What `--explain` would say of a job, if all the trips were in one partition.
    pub fn estimate(&self, job: &Job) -> Estimate {
        job.estimate(Pool {
            logbooks: self.runs.len() as u64,
            partitions: 1,
            committee: self.committee,
            cores: self.committee,
            link: Link::HOME,
            stock: 0,
            derived: self.derived_rows as f64 / self.rows().max(1) as f64,
            summarised: 0.0,
            figured: 0.0,
        })
    }

    /// Admits a question.
    pub fn job(&self, question: &Question) -> Result<Job, Refusal> {
        let (rows, seed) = (self.rows() as u64 * self.copies, Digest::of("job", question));
        let plan =
            Plan::to_run(self.format.schema(), question, self.reviewers)?.with_small_cities(self.small_cities.clone());
        Job::new(self.format.clone(), plan, Terms { min_drivers: self.min_drivers, rows, seed })
    }

    /// Makes all the trips so far old ones, as an edition does.
    pub fn age(&mut self) {
        self.runs.iter_mut().for_each(|(run, _)| run.is_old = true);
    }

    /// Runs a question's sums test.
    pub fn sums_test(&self, question: &Question) -> Result<Outcome, Refusal> {
        let job = self.job(question)?;
        let terms =
            Terms { min_drivers: self.min_drivers, rows: self.rows() as u64, seed: Digest::of("job", question) };
        Ok(self.run(&Job::sums_test(self.format.clone(), job.plan().clone(), terms, self.min_drivers)?))
    }

    /// Runs a job to its end.
    pub fn run(&self, job: &Job) -> Outcome {
        let mut stage = self.stage();
        let (mut history, mut partitions, mut home) = (Vec::new(), Traffic::default(), Traffic::default());
        let mut kept = vec![Shares::default(); self.committee];
        let (mut summed, mut most_products, mut limit) = (Vec::new(), 0, None);
        loop {
            let round = job.round(history.last().unwrap_or(&Progress::default())).expect("the home made it");
            let own = round.limit();
            if limit.replace(own) != Some(own) {
                summed.clear();
            }
            let (cuts, round) = (self.cut(own), Arc::new(round));
            let before = |chunk: usize| {
                summed.get(chunk).filter(|_| !(1 + chunk + history.len()).is_multiple_of(self.forgetting))
            };
            let mut made = Vec::new();
            for (chunk, cut) in cuts.iter().enumerate() {
                let first = cuts[..chunk].iter().map(|(rows, ..)| rows.len()).sum();
                let inputs = (before(chunk), &made[cut.2.pieces(chunk)]);
                let earlier = stage.products;
                let (runs, mut result) = (Vec::from_iter(cut.1.iter().map(|run| run.0)), Vec::new());
                let declared = if inputs.0.is_some() { round.memory(&runs) } else { round.memory_afresh(&runs) };
                (self.meter)(declared, &mut || {
                    result = self.sum_chunk(&mut stage, &round, (first, cut), inputs, &mut partitions)
                });
                made.push(result);
                most_products = most_products.max(stage.products - earlier);
            }
            summed = made;
            let add = |total, chunk: &Summed| chunk.sums.clone() * Fp::new(self.copies) + &total;
            let total =
                |member: usize| summed.iter().map(|chunk| &chunk[member]).fold(Shares::zeros(round.sums()), add);
            let totals = (0..self.committee).map(total);
            let states = totals.zip(kept).map(|(total, kept)| (round.clone(), total, kept)).collect();
            let conclusions = stage.perform(
                states,
                |(round, total, kept), cx| Box::pin(round.conclude(cx, total, kept, None)),
                &mut home,
            );
            kept = Vec::new();
            for conclusion in conclusions {
                match conclusion {
                    Conclusion::Done(outputs) => {
                        // Each question of a study has a last of its own.
                        for own in history.chunk_by(|a, b| a.first_needed() == b.first_needed()) {
                            for (progress, rounds) in own.iter().zip(own[0].first_needed().max(1)..) {
                                let recalled = own.last().and_then(|last| job.earlier(Progress::clone(last), rounds));
                                assert_eq!(recalled.as_ref(), Some(progress), "the log keeps only the last");
                            }
                        }
                        let answer = job.plan().finish(&outputs);
                        let Stage { opened, products, .. } = stage;
                        return Outcome {
                            answer,
                            outputs,
                            progress: history,
                            opened,
                            partition_bytes: partitions.bytes,
                            home_bytes: home.bytes,
                            partition_steps: partitions.steps,
                            home_steps: home.steps,
                            products,
                            most_products,
                        };
                    }
                    Conclusion::Next { progress, kept: own } => {
                        history.extend(kept.is_empty().then_some(progress));
                        kept.push(own);
                    }
                }
            }
        }
    }

    /// What each member makes of one chunk.
    fn sum_chunk(
        &self,
        stage: &mut Stage,
        round: &Arc<Round>,
        (first, (rows, runs, portion)): (usize, &Cut),
        (before, pieces): (Option<&Vec<Summed>>, &[Vec<Summed>]),
        traffic: &mut Traffic,
    ) -> Vec<Summed> {
        let cast = Cast::new(self.committee, &stage.coins.seed());
        let dealt = Arc::new(Dealt { cast, seed: stage.coins.seed(), shares: Mutex::default() });
        let (stored, wanted) = ((self.columns.clone(), self.derived.clone()), Arc::new((rows.clone(), runs.clone())));
        let load = |member: usize| {
            let source = Source { dealt: dealt.clone(), stored: stored.clone(), wanted: wanted.clone(), member };
            let before = before.map(|summed| &summed[member]);
            let lacking = (0..rows.len()).filter(|&at| rows[at] >= self.derived_rows).collect();
            let place = (first, runs.iter().map(|run| run.0).collect());
            let Ok(chunk) = round.chunk(place, before, lacking, |at| source.column(at), |at| source.city(at));
            let chunk = chunk.being(*portion, pieces.iter().map(|piece| piece[member].subtotals().clone()));
            Arc::new((round.clone(), chunk, source))
        };
        let step: Step<Arc<(Arc<Round>, Chunk, Source)>, _> = |state, cx| {
            let (round, chunk, source) = &**state;
            Box::pin(async move { round.sum_chunk(cx, chunk, &|wanted| Ok(source.read(wanted))).await })
        };
        stage.perform((0..self.committee).map(load).collect(), step, traffic)
    }

    /// The chunks that a node would make.
    fn cut(&self, limit: ChunkLimit) -> Vec<Cut> {
        let ends = self.runs.iter().scan(0, |end, (run, _)| Some(std::mem::replace(end, *end + run.rows)..*end));
        let (rows, runs) = (Vec::from_iter(ends), Vec::from_iter(self.runs.iter().map(|run| run.0)));
        let chunk = |(portion, own): Gathered| {
            let rows = own.iter().flat_map(|(run, part)| rows[*run].clone().skip(part.start).take(part.len()));
            let runs = own.iter().map(|(run, part)| (Run { rows: part.len(), ..runs[*run] }, self.runs[*run].1));
            (rows.collect(), runs.collect(), portion)
        };
        let limit = ChunkLimit {
            rows: limit.rows.min(self.chunk_rows),
            runs: limit.runs.min(self.chunk_runs),
            short_runs: limit.short_runs.min(self.chunk_runs),
            ..limit
        };
        limit.cut(&runs).into_iter().map(chunk).collect()
    }
}

#[derive(Default)]
struct Traffic {
    bytes: u64,
    steps: usize,
}

struct Stage {
    committee: usize,
    coins: Prg,
    opened: Vec<Fp>,
    products: usize,
}

/// An honest member that remembers its shares of what is opened, and counts its products and its steps.
#[derive(Default)]
struct Openings(Mutex<Vec<Fp>>, AtomicUsize, AtomicUsize);

impl Conduct for Openings {
    fn uttering(&self, at: Moment, shares: &mut [Fp]) {
        if at.purpose == Purpose::Values {
            self.0.lock().expect("no member panicked").extend_from_slice(shares);
        } else if matches!(at.purpose, Purpose::Products | Purpose::Pieces) {
            self.1.fetch_add(shares.len(), Relaxed);
        }
    }

    fn heard(&self, at: Moment, _: &[Shares]) {
        self.2.fetch_max(at.step + 1, Relaxed);
    }
}

impl Stage {
    /// Runs one task among honest members, and counts its traffic.
    fn perform<S: Clone + Send + Sync + 'static, O: Send + 'static>(
        &mut self,
        states: Vec<S>,
        step: Step<S, O>,
        traffic: &mut Traffic,
    ) -> Vec<O> {
        let (cast, seed) = (Cast::new(self.committee, &self.coins.seed()), self.coins.seed());
        let members = cast.members();
        let mut sim = Sim::new(cast, &seed, move |place| Script::new(states[place].clone(), step));
        let openings = Vec::from_iter(members.iter().map(|_| Arc::new(Openings::default())));
        members.iter().for_each(|&place| sim.set_conduct(place, openings[place].clone()));
        assert!(sim.finish(&members, TIMEOUT * 10_000), "honest members on a calm network finish");
        traffic.bytes += sim.record.bytes;
        traffic.steps += openings.iter().map(|member| member.2.load(Relaxed)).max().unwrap_or(0);
        self.products += openings.iter().map(|member| member.1.load(Relaxed)).max().unwrap_or(0);
        let shares = openings.iter().map(|member| member.0.lock().expect("no member panicked").clone()).enumerate();
        self.opened.extend(sim.cast.reconstruct(&Vec::from_iter(shares)).expect("honest members' shares agree"));
        sim.record.results.into_iter().map(|mut results| results.remove(0).1).collect()
    }
}
