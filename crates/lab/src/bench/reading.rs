//! `ledgerline-lab bench reading`: how fast one committee on home links gets a question's columns out of archived rows.

use std::collections::BTreeSet;
use std::fmt;
use std::num::NonZero;
use std::sync::Arc;

use anyhow::{Context as _, ensure};
use ledgerline_archive::cipher::{self, Ciphertext, KEY, Keys, Nonce, Upload, clear};
use ledgerline_committee::{Context, Fallback, Halt, Program};
use ledgerline_engine::{Job, Terms, Unpacked, elements_of, spell, split, unpack};
use ledgerline_query::{Format, Plan, Question, Schema, StandardErrors};
use ledgerline_sharing::{Digest, Fp, Prg, Seed, Shares};
use serde::Serialize;

use super::cipher::UPLOAD_ROWS;
use crate::sim::Cast;
use crate::world::committee::{Links, Outcome, Seat};

/// The padded rows that each of 32 partitions has of 40 million trips.
const ROWS_OF_A_PARTITION: f64 = 1_350_000.0;

/// How to run the benchmark.
#[derive(clap::Args, Clone, Serialize)]
pub struct Options {
    /// The question: SQL, or a regression's formula
    #[arg(default_value = "SELECT city, median(hourly_pay) FROM trips WHERE started_at >= '2026-03-10' GROUP BY city")]
    question: String,
    /// The committee size: 4, 7, 10, ...
    #[arg(long, default_value_t = 22, value_parser = crate::committee_size)]
    committee: usize,
    #[command(flatten)]
    links: Links,
    /// The uploads in a piece. They have 13.5 rows on average
    #[arg(long, default_value = "900")]
    uploads: NonZero<usize>,
    /// How many pieces are worked on at once
    #[arg(long, default_value = "6")]
    in_flight: NonZero<usize>,
    /// Begin with packed rows, in place of ciphertext
    #[arg(long)]
    restored: bool,
    /// Have each round unpack what it reads, as it does from a pack
    // Off by default, since it takes a mask for each element in every round. Use it to see what unpacking just once
    // saves. It has no gain of its own. See journal/reading-the-archive.md.
    #[arg(long)]
    in_each_round: bool,
    /// Have all members hold every value, as they do once a crew-only attempt has failed
    // Off by default, since it takes more bytes. Use it to see what one liar can force. It has no gain to measure.
    // See journal/reading-the-archive.md.
    #[arg(long)]
    ordinary: bool,
}

/// The outcome. Times are virtual, and the columns' sums have been checked against those in the clear.
#[derive(Serialize)]
pub struct Findings {
    options: Options,
    rows: usize,
    seconds: f64,
    minutes_for_40_million: f64,
    /// Over the whole committee, without the headers of TLS and TCP.
    bytes_a_row: f64,
    percent_of_link: f64,
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { options, rows, seconds, minutes_for_40_million, bytes_a_row, percent_of_link } = self;
        write!(f, "{} members read {rows} rows in {seconds:.1} s, ", options.committee)?;
        write!(f, "which is {minutes_for_40_million:.0} minutes for 40 million trips in 32 partitions; ")?;
        write!(f, "{:.1} kB a row, {percent_of_link:.0}% of the links", bytes_a_row / 1e3)
    }
}

type Reads = [BTreeSet<usize>; 2];

/// Some uploads, which every lane reads.
struct Piece {
    format: Arc<Format>,
    uploads: Vec<Upload>,
    ciphertexts: Vec<Ciphertext>,
    /// The packed rows, in the clear.
    rows: Vec<Fp>,
    /// Each member's shares of the keys and the rows.
    shares: Vec<(Keys, Shares)>,
}

impl Options {
    /// Measures. A process can do so once.
    pub fn measure(&self) -> anyhow::Result<Findings> {
        let names = |count| Vec::from_iter((0..count).map(|at| format!("n{at}")));
        let format = Arc::new(Format::new(&Schema::new(names(512), names(8))?));
        let question = match self.question.clone() {
            formula if formula.contains('~') => {
                Question::Regression { formula, filter: None, errors: StandardErrors::Classical }
            }
            sql => Question::Sql(sql),
        };
        let plan = Plan::new(format.schema(), &question)?;
        let terms = Terms { min_drivers: 10, rows: 1 << 26, seed: Digest::default() };
        let rounds = Job::new(format.clone(), plan, terms)?.reads_of_rounds();

        let (seed, lanes) = (Seed::fresh(), self.in_flight.get());
        let cast = Cast::new(self.committee, &seed);
        let piece = Arc::new(Piece::random(format, &cast, self.uploads.get(), &mut Prg::new(&seed)));
        let (options, own, reads) = (self.clone(), piece.clone(), rounds.clone());
        let take_part = move |seat, lane| options.clone().take_part(seat, lane, own.clone(), reads.clone());
        let Outcome { results, time, bytes } = self.links.simulate(&cast, lanes, take_part)?;
        for lane in 0..lanes {
            let sums = cast.reconstruct(&Vec::from_iter(results.iter().map(|seat| &seat[lane]).enumerate()));
            ensure!(sums.context("the members disagree")? == piece.sums(&rounds), "the columns are wrong");
        }
        let (rows, seconds) = (lanes * piece.rows.len() / piece.width(), time.as_secs_f64());
        Ok(Findings {
            options: self.clone(),
            rows,
            seconds,
            minutes_for_40_million: ROWS_OF_A_PARTITION / rows as f64 * seconds / 60.0,
            bytes_a_row: bytes as f64 / rows as f64,
            percent_of_link: 100.0 * bytes as f64 / (self.committee as f64 * self.links.bytes_a_second() * seconds),
        })
    }

    /// One member's tasks in one lane. Returns the sum of each column that each round reads.
    async fn take_part(self, seat: Arc<Seat>, lane: usize, piece: Arc<Piece>, rounds: Vec<Reads>) -> Shares {
        let mut count = 0;
        let mut run = async |stage: Stage, packed: &Option<Shares>| {
            count += 1;
            let fallback = (!self.ordinary).then(Fallback::default);
            let task = Task { piece: piece.clone(), number: lane + count, stage, packed: packed.clone(), fallback };
            seat.run(Digest::of("stage of reading", &(lane, count)), task).await.1
        };
        let packed = if self.restored { None } else { Some(run(Stage::Restore, &None).await) };
        let mut fields = [Unpacked::new(), Unpacked::new()];
        for (table, staged) in piece.format.pack().staged.iter().enumerate().filter(|_| !self.in_each_round) {
            for element in elements_of(staged, &rounds.iter().flat_map(|it| &it[table]).copied().collect()) {
                let (own, made) = (staged.elements[element].clone(), run(Stage::Split(table, element), &packed).await);
                fields[table].extend(own.clone().zip(made.pieces(own.len())));
            }
        }
        let (fields, mut sums) = ((!self.in_each_round).then(|| Arc::new(fields)), Vec::new());
        for reads in rounds {
            sums.push(run(Stage::Round(reads, fields.clone()), &packed).await);
        }
        Shares::concat(sums)
    }
}

impl Piece {
    fn random(format: Arc<Format>, cast: &Cast, count: usize, coins: &mut Prg) -> Self {
        let bits = &format.pack().bits;
        let upload =
            |keys| Upload { keys, sequence: 0, skip: 0, len: bits.len() * UPLOAD_ROWS[keys % UPLOAD_ROWS.len()] };
        let uploads = Vec::from_iter((0..count).map(upload));
        let widths = bits.iter().cycle().take(uploads.iter().map(|it| it.len).sum());
        let rows = Vec::from_iter(widths.map(|bits| Fp::new(coins.below(1 << bits))));
        let [driver, object] = [(); 2].map(|()| std::array::from_fn(|_| coins.element()));
        let mut rest = &rows[..];
        let mut encrypt = |upload: &Upload| {
            let rows = rest.split_off(..upload.len).expect("each upload has its rows");
            clear::encrypt(driver, object, Nonce::random(coins), 0, rows)
        };
        let ciphertexts = uploads.iter().map(&mut encrypt).collect();
        let split = |shares: Shares| {
            let mut keys = Keys::default();
            (0..count).for_each(|_| _ = keys.push(&shares[..KEY], &shares[KEY..2 * KEY]));
            (keys, shares[2 * KEY..].into())
        };
        let shares = cast.share(&[&driver[..], &object, &rows].concat(), coins).into_iter().map(split).collect();
        Self { format, uploads, ciphertexts, rows, shares }
    }

    fn width(&self) -> usize {
        self.format.pack().bits.len()
    }

    /// The rows that have a table's columns. An upload has one run.
    fn rows_of(&self, table: usize) -> Vec<usize> {
        let starts =
            self.uploads.iter().scan(0, |next, it| Some(std::mem::replace(next, *next + it.len / self.width())));
        if table == 0 { (0..self.rows.len() / self.width()).collect() } else { starts.collect() }
    }

    fn column(&self, packed: &[Fp], table: usize, element: usize) -> Shares {
        self.rows_of(table).into_iter().map(|row| packed[row * self.width() + element]).collect()
    }

    fn sums(&self, rounds: &[Reads]) -> Vec<Fp> {
        let stored = Vec::from_iter(self.rows.chunks(self.width()).map(|row| self.format.pack().unpack(row)));
        let rows = [0, 1].map(|table| self.rows_of(table));
        let columns =
            rounds.iter().flat_map(|reads| (0..2).flat_map(|table| reads[table].iter().map(move |it| (table, *it))));
        columns.map(|(table, column)| rows[table].iter().map(|&row| stored[row][table][column]).sum()).collect()
    }
}

enum Stage {
    Restore,
    /// One element of the trips, or of the headers.
    Split(usize, usize),
    /// From the fields, if they were kept.
    Round(Reads, Option<Arc<[Unpacked; 2]>>),
}

struct Task {
    piece: Arc<Piece>,
    number: usize,
    stage: Stage,
    /// The rows, if they were restored.
    packed: Option<Shares>,
    fallback: Option<Fallback>,
}

impl Task {
    fn result_len(&self) -> usize {
        match &self.stage {
            Stage::Restore => self.piece.rows.len(),
            &Stage::Split(table, element) => {
                self.piece.format.pack().staged[table].elements[element].len() * self.piece.rows_of(table).len()
            }
            Stage::Round(reads, _) => reads.iter().map(BTreeSet::len).sum(),
        }
    }
}

impl Program for Task {
    type Output = Shares;

    fn fallback(&self) -> Option<&Fallback> {
        self.fallback.as_ref()
    }

    fn wants_everybody(&self) -> bool {
        true
    }

    fn rotation(&self) -> Option<usize> {
        Some(self.number)
    }

    async fn run(&self, cx: &mut Context) -> Result<Shares, Halt> {
        if cx.is_idle() {
            return cx.await_result(self.result_len()).await;
        }
        cx.allow_masks();
        let (piece, format, (keys, dealt)) = (&self.piece, self.piece.format.pack(), &self.piece.shares[cx.place()]);
        let packed = self.packed.as_ref().unwrap_or(dealt);
        let result = match &self.stage {
            Stage::Restore => {
                cipher::restore(cx, keys, &piece.uploads, &piece.ciphertexts).await?.expect("the keys are right")
            }
            &Stage::Split(table, element) => {
                split(cx, &format.staged[table], element, piece.column(packed, table, element)).await?
            }
            Stage::Round(reads, fields) => {
                let mut sums = Vec::new();
                for (table, circuit) in [&format.trips, &format.headers].into_iter().enumerate() {
                    let wanted = reads[table].clone();
                    let columns = if let Some(fields) = fields {
                        let fields = (piece.rows_of(table).len(), fields[table].clone());
                        spell(cx, &format.staged[table], wanted, fields).await?
                    } else {
                        let elements = Vec::from_iter((0..piece.width()).map(|at| piece.column(packed, table, at)));
                        unpack(cx, circuit, wanted, &elements).await?
                    };
                    sums.extend(columns.values().map(|column| column.iter().copied().sum::<Fp>()));
                }
                sums.into()
            }
        };
        cx.share_result(result).await
    }
}
