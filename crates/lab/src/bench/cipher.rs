//! `ledgerline-lab bench cipher`: how fast one committee on home links encrypts rows for the archive, or restores them.

use std::fmt;
use std::num::NonZero;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context as _, ensure};
use ledgerline_archive::cipher::{self, Ciphertext, KEY, Keyed, Keys, Nonce, Upload, clear};
use ledgerline_committee::{Context, Fallback, Halt, Input, Program, one_of_each};
use ledgerline_sharing::{Digest, Fp, Prg, Seed, Shares};
use serde::Serialize;

use crate::sim::Cast;
use crate::world::committee::{Links, Outcome, Seat};

/// The elements of a packed row, under the default schema.
pub(super) const ROW: usize = 4;
/// Uploads have these lengths in turn.
pub(super) const UPLOAD_ROWS: [usize; 4] = [4, 8, 14, 28];
/// The padded rows that one of 32 partitions takes in a second, at 50,000 uploads an hour.
const INTAKE: f64 = 50_000.0 * 13.5 / 32.0 / 3600.0;

/// How to run the benchmark.
#[derive(clap::Args, Clone, Serialize)]
pub struct Options {
    /// The committee size: 4, 7, 10, ...
    #[arg(long, default_value_t = 22, value_parser = crate::committee_size)]
    committee: usize,
    #[command(flatten)]
    links: Links,
    /// The uploads in a batch. Each is another driver's, and they have 13.5 rows on average
    #[arg(long, default_value = "1024")]
    uploads: NonZero<usize>,
    /// How many batches are worked on at once
    #[arg(long, default_value = "6")]
    in_flight: NonZero<usize>,
    /// How many batches follow each other in each of those lanes. In restoring, one attempt absorbs the keys of them all
    #[arg(long, default_value = "3")]
    rounds: NonZero<usize>,
    /// Restore rows, in place of encrypting them
    #[arg(long)]
    restore: bool,
    /// In restoring, have all members hold every value, as they do once a crew-only attempt has failed
    // Off by default, since it takes half as many bytes again. Use it to see what one liar can force. It has no gain
    // to measure. See journal/archive-cipher.md.
    #[arg(long)]
    ordinary: bool,
}

/// The outcome. Times are virtual, and every answer has been checked against the cipher in the clear.
#[derive(Serialize)]
pub struct Findings {
    options: Options,
    rows: usize,
    seconds: f64,
    rows_a_second: f64,
    times_intake: f64,
    /// Over the whole committee, without the headers of TLS and TCP.
    bytes_a_row: f64,
    percent_of_link: f64,
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { options, rows, seconds, rows_a_second, times_intake, bytes_a_row, percent_of_link } = self;
        let verb = if options.restore { "restored" } else { "encrypted" };
        write!(f, "{} members {verb} {rows} rows in {seconds:.1} s: {rows_a_second:.0} a second, ", options.committee)?;
        write!(f, "{times_intake:.0} times a partition's intake (the target is 3); ")?;
        write!(f, "{:.1} kB a row, {percent_of_link:.0}% of the links", bytes_a_row / 1e3)
    }
}

impl Options {
    /// Measures. A process can do so once.
    pub fn measure(&self) -> anyhow::Result<Findings> {
        let (seed, uploads) = (Seed::fresh(), self.uploads.get() * self.rounds.get());
        let (cast, mut coins) = (Cast::new(self.committee, &seed), Prg::new(&seed));
        let lanes = Vec::from_iter((0..self.in_flight.get()).map(|_| Lane::random(&cast, uploads, &mut coins)));
        let (options, work) = (self.clone(), lanes.clone());
        let take_part = move |seat, number: usize| options.clone().take_part(seat, number, work[number].clone());
        let Outcome { results, time, bytes } = self.links.simulate(&cast, lanes.len(), take_part)?;
        for (number, lane) in lanes.iter().enumerate() {
            lane.check(&cast, results.iter().map(|seat| &seat[number]), self.restore)?;
        }
        let (rows, seconds) = (lanes.iter().map(|lane| lane.rows.len() / ROW).sum(), time.as_secs_f64());
        let capacity = self.committee as f64 * self.links.bytes_a_second() * seconds;
        Ok(Findings {
            options: self.clone(),
            rows,
            seconds,
            rows_a_second: rows as f64 / seconds,
            times_intake: rows as f64 / seconds / INTAKE,
            bytes_a_row: bytes as f64 / rows as f64,
            percent_of_link: 100.0 * bytes as f64 / capacity,
        })
    }

    /// One member's tasks in one lane. To restore, those are the keys, and then for each batch its keystream and its key checks.
    async fn take_part(self, seat: Arc<Seat>, number: usize, lane: Arc<Lane>) -> Made {
        let run = async |stage: Stage, uploads: Range<usize>, (name, input): (Digest, Made)| {
            let fallback =
                (!self.ordinary && !matches!(stage, Stage::Encrypt | Stage::Decrypt)).then(Fallback::default);
            let work = Digest::of("stage of the cipher", &(number, stage as u8, uploads.start));
            seat.run(work, Task { lane: lane.clone(), number, stage, uploads, name, input, fallback }).await
        };
        let keyed = if self.restore { run(Stage::Absorb, 0..0, Default::default()).await } else { Default::default() };
        let mut all = Made::default();
        for first in (0..lane.uploads.len()).step_by(self.uploads.get()) {
            let uploads = first..first + self.uploads.get();
            let (_, made) = match self.restore {
                true => run(Stage::Decrypt, uploads.clone(), run(Stage::Keystream, uploads, keyed.clone()).await).await,
                false => run(Stage::Encrypt, uploads, Default::default()).await,
            };
            all.shares = Shares::concat([&all.shares, &made.shares]);
            all.ciphertexts.extend(made.ciphertexts);
        }
        all
    }
}

/// Some uploads, in the clear and shared.
struct Lane {
    uploads: Vec<Upload>,
    drivers: Vec<Fp>,
    object: [Fp; KEY],
    rows: Vec<Fp>,
    ciphertexts: Vec<Ciphertext>,
    /// Each member's shares of the keys and the rows.
    shares: Vec<(Shares, Shares)>,
}

/// What a task leaves a member: one or the other.
#[derive(Clone, Default)]
struct Made {
    shares: Shares,
    ciphertexts: Vec<Ciphertext>,
}

impl Lane {
    fn random(cast: &Cast, count: usize, coins: &mut Prg) -> Arc<Self> {
        let upload = |keys| Upload {
            keys,
            sequence: coins.below(999),
            skip: 0,
            len: ROW * UPLOAD_ROWS[keys % UPLOAD_ROWS.len()],
        };
        let uploads = Vec::from_iter((0..count).map(upload));
        let (drivers, object) = (coins.elements(KEY * count), std::array::from_fn(|_| coins.element()));
        let rows = coins.elements(uploads.iter().map(|upload| upload.len).sum());
        let split = |shares: Shares| {
            let (keys, rows) = shares.split_at(KEY + drivers.len());
            (keys.into(), rows.into())
        };
        let shares = cast.share(&[&object[..], &drivers, &rows].concat(), coins).into_iter().map(split).collect();
        let mut lane = Self { uploads, drivers, object, rows, ciphertexts: Vec::new(), shares };
        lane.ciphertexts = lane.encrypted((0..count).map(|_| Nonce::random(coins)));
        Arc::new(lane)
    }

    fn encrypted(&self, nonces: impl Iterator<Item = Nonce>) -> Vec<Ciphertext> {
        let mut rest = &self.rows[..];
        let encrypt = |(upload, nonce): (&Upload, Nonce)| {
            let rows = rest.split_off(..upload.len).expect("each upload has its rows");
            clear::encrypt(self.drivers.as_chunks().0[upload.keys], self.object, nonce, upload.sequence, rows)
        };
        self.uploads.iter().zip(nonces).map(encrypt).collect()
    }

    fn check<'a>(&self, cast: &Cast, results: impl Iterator<Item = &'a Made>, restores: bool) -> anyhow::Result<()> {
        if restores {
            let rows = cast.reconstruct(&Vec::from_iter(results.map(|made| &made.shares).enumerate()));
            ensure!(rows.context("the members disagree")? == self.rows, "the rows are wrong");
            return Ok(());
        }
        ensure!(results.into_iter().all(|made| made.ciphertexts == self.ciphertexts), "the ciphertext is wrong");
        Ok(())
    }

    /// Where the rows of some uploads lie.
    fn rows_of(&self, uploads: &Range<usize>) -> Range<usize> {
        let before = |upload: usize| self.uploads[..upload].iter().map(|it| it.len).sum();
        before(uploads.start)..before(uploads.end)
    }
}

#[derive(Clone, Copy)]
enum Stage {
    Absorb,
    Encrypt,
    Keystream,
    Decrypt,
}

/// One stage for some of a lane's uploads.
struct Task {
    lane: Arc<Lane>,
    number: usize,
    stage: Stage,
    uploads: Range<usize>,
    /// That of the last stage's result, which is the input.
    name: Digest,
    input: Made,
    fallback: Option<Fallback>,
}

impl Program for Task {
    type Output = Made;

    fn holdings(&self) -> Vec<Input> {
        vec![Input { slot: 0, name: self.name }]
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        one_of_each(1, offers, quorum)
    }

    fn fallback(&self) -> Option<&Fallback> {
        self.fallback.as_ref()
    }

    fn wants_everybody(&self) -> bool {
        true
    }

    fn rotation(&self) -> Option<usize> {
        Some(self.number)
    }

    async fn run(&self, cx: &mut Context) -> Result<Made, Halt> {
        if cx.inputs() != self.holdings() {
            return Err(Halt::Abstained);
        }
        let (lane, input) = (&self.lane, &self.input.shares);
        let (uploads, ciphertexts) = (&lane.uploads[self.uploads.clone()], &lane.ciphertexts[self.uploads.clone()]);
        let nonces = Vec::from_iter(ciphertexts.iter().map(|it| it.nonce));
        let ((keys, rows), mut pairs) = (&lane.shares[cx.place()], Keys::default());
        let mut pair = |upload: &Upload| pairs.push(&keys[KEY * (1 + upload.keys)..][..KEY], &keys[..KEY]);
        let shares = match (self.stage, cx.is_idle()) {
            (Stage::Absorb, is_idle) => {
                lane.uploads.iter().for_each(|upload| _ = pair(upload));
                if is_idle { cx.await_result(pairs.keyed_len()).await? } else { pairs.absorb(cx).await?.0 }
            }
            (Stage::Keystream, true) => cx.await_result(cipher::keystream_len(uploads)).await?,
            (Stage::Keystream, false) => cipher::keystream(cx, &Keyed(input.clone()), uploads, &nonces).await?,
            (Stage::Decrypt, _) => cipher::decrypt(cx, input, ciphertexts).await?.expect("the keys are right"),
            (Stage::Encrypt, _) => {
                let uploads = Vec::from_iter(uploads.iter().map(|upload| Upload { keys: pair(upload), ..*upload }));
                let made = cipher::encrypt(cx, &pairs, (&uploads, &nonces), &rows[lane.rows_of(&self.uploads)]).await?;
                return Ok(Made { ciphertexts: made.expect("no key is erased"), ..Made::default() });
            }
        };
        let shares = if cx.is_idle() { shares } else { cx.share_result(shares).await? };
        Ok(Made { shares, ..Made::default() })
    }
}
