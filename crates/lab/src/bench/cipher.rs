//! `ledgerline-lab bench cipher`: how fast one committee on home links encrypts rows for the archive, or restores them.

use std::fmt;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use ledgerline_archive::cipher::{self, Ciphertext, KEY, Keys, Nonce, Upload, clear};
use ledgerline_committee::{Context, Fallback, Halt, Input, Place, Program, one_of_each};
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
    /// How many batches follow each other in each of those places
    #[arg(long, default_value = "1")]
    rounds: NonZero<usize>,
    /// The wait between the first batches' starts, so that their narrow rounds do not fall together
    #[arg(long, value_name = "MS", default_value_t = 2000)]
    stagger: u32,
    /// Restore rows, in place of encrypting them
    #[arg(long)]
    restore: bool,
    /// Have all members hold every value, as they do once a crew-only attempt has failed
    // Off by default, since it takes half as many bytes again. It shows what one liar can force. See journal/archive-cipher.md.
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
        let (seed, lanes) = (Seed::fresh(), self.in_flight.get());
        let (cast, mut coins) = (Cast::new(self.committee, &seed), Prg::new(&seed));
        let batches = (0..lanes * self.rounds.get()).map(|_| Batch::random(&cast, self.uploads.get(), &mut coins));
        let (batches, options) = (Arc::new(Vec::from_iter(batches)), self.clone());
        let work = batches.clone();
        let Outcome { results, time, bytes } = self.links.simulate(&cast, lanes, move |seat, lane| {
            let (work, options) = (work.clone(), options.clone());
            async move {
                tokio::time::sleep(Duration::from_millis(options.stagger.into()) * lane as u32).await;
                let mut results = Vec::new();
                for number in (lane..work.len()).step_by(lanes) {
                    results.push(options.take_part(&seat, number, work[number].clone()).await);
                }
                results
            }
        })?;
        for (number, batch) in batches.iter().enumerate() {
            let of_batch = |seat: &Vec<Vec<Made>>| seat[number % lanes][number / lanes].clone();
            batch.check(&cast, results.iter().map(of_batch).collect())?;
        }
        let rows = batches.iter().map(|batch| batch.rows.len() / ROW).sum();
        let rows_a_second = rows as f64 / time.as_secs_f64();
        Ok(Findings {
            options: self.clone(),
            rows,
            seconds: time.as_secs_f64(),
            rows_a_second,
            times_intake: rows_a_second / INTAKE,
            bytes_a_row: bytes as f64 / rows as f64,
            percent_of_link: 100.0 * bytes as f64 / self.capacity(time),
        })
    }

    fn capacity(&self, time: Duration) -> f64 {
        self.committee as f64 * self.links.bytes_a_second() * time.as_secs_f64()
    }

    /// One member's two tasks for a batch: the keystream, which opens nothing, and then the opening.
    async fn take_part(&self, seat: &Arc<Seat>, number: usize, batch: Arc<Batch>) -> Made {
        let half = |input, fallback| Half { batch: batch.clone(), number, restores: self.restore, input, fallback };
        let fallback = (!self.ordinary).then(Fallback::default);
        let (name, made) = seat.run(Digest::of("keystream", &number), half(None, fallback)).await;
        let Made::Shares(shares) = made else { return made };
        seat.run(Digest::of("opening", &number), half(Some((name, shares)), None)).await.1
    }
}

/// Some uploads, in the clear and shared.
struct Batch {
    uploads: Vec<Upload>,
    drivers: Vec<Fp>,
    object: [Fp; KEY],
    rows: Vec<Fp>,
    ciphertexts: Vec<Ciphertext>,
    /// Each member's shares of the keys and the rows.
    shares: Vec<(Keys, Shares)>,
}

#[derive(Clone)]
enum Made {
    Shares(Shares),
    Ciphertexts(Vec<Ciphertext>),
}

impl Batch {
    fn random(cast: &Cast, count: usize, coins: &mut Prg) -> Arc<Self> {
        let upload =
            |keys| Upload { keys, sequence: coins.below(999), len: ROW * UPLOAD_ROWS[keys % UPLOAD_ROWS.len()] };
        let uploads = Vec::from_iter((0..count).map(upload));
        let (drivers, object) = (coins.elements(KEY * count), std::array::from_fn(|_| coins.element()));
        let rows = coins.elements(uploads.iter().map(|upload| upload.len).sum());
        let split = |shares: Shares| {
            let (keys, rows) = shares.split_at(KEY + drivers.len());
            let mut pairs = Keys::default();
            keys[KEY..].chunks(KEY).for_each(|driver| _ = pairs.push(driver, &keys[..KEY]));
            (pairs, rows.into())
        };
        let shares = cast.share(&[&object[..], &drivers, &rows].concat(), coins).into_iter().map(split).collect();
        let mut batch = Self { uploads, drivers, object, rows, ciphertexts: Vec::new(), shares };
        batch.ciphertexts = batch.encrypted((0..count).map(|_| Nonce::random(coins)));
        Arc::new(batch)
    }

    fn encrypted(&self, nonces: impl Iterator<Item = Nonce>) -> Vec<Ciphertext> {
        let mut rest = &self.rows[..];
        let encrypt = |(upload, nonce): (&Upload, Nonce)| {
            let rows = rest.split_off(..upload.len).expect("each upload has its rows");
            clear::encrypt(self.drivers.as_chunks().0[upload.keys], self.object, nonce, upload.sequence, rows)
        };
        self.uploads.iter().zip(nonces).map(encrypt).collect()
    }

    fn check(&self, cast: &Cast, results: Vec<Made>) -> anyhow::Result<()> {
        let mut restored = Vec::new();
        for (seat, made) in results.into_iter().enumerate() {
            match made {
                Made::Shares(shares) => restored.push((seat, shares)),
                Made::Ciphertexts(made) => {
                    let right = self.encrypted(made.iter().map(|it| it.nonce));
                    ensure!(made.len() == self.uploads.len() && made == right, "the ciphertext is wrong");
                }
            }
        }
        if !restored.is_empty() {
            ensure!(cast.reconstruct(&restored).context("the members disagree")? == self.rows, "the rows are wrong");
        }
        Ok(())
    }
}

/// One of a batch's two tasks.
struct Half {
    batch: Arc<Batch>,
    number: usize,
    restores: bool,
    /// The first's result, if this is the second.
    input: Option<(Digest, Shares)>,
    fallback: Option<Fallback>,
}

impl Half {
    async fn first(&self, cx: &mut Context, place: Place) -> Result<Shares, Halt> {
        let Batch { uploads, ciphertexts, shares, .. } = &*self.batch;
        let (keys, rows) = &shares[place];
        let made = match (cx.is_idle(), self.restores) {
            (true, true) => return cx.await_result(cipher::keystream_len(uploads)).await,
            (true, false) => return cx.await_result(cipher::unopened_len(uploads)).await,
            (false, true) => {
                cipher::keystream(cx, keys, uploads, &Vec::from_iter(ciphertexts.iter().map(|it| it.nonce))).await?
            }
            (false, false) => cipher::add_keystream(cx, keys, uploads, rows).await?,
        };
        cx.share_result(made).await
    }
}

impl Program for Half {
    type Output = Made;

    fn holdings(&self) -> Vec<Input> {
        vec![Input { slot: 0, name: self.input.as_ref().map_or_else(Digest::default, |input| input.0) }]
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
        match &self.input {
            None => self.first(cx, cx.place()).await.map(Made::Shares),
            Some((_, stream)) if self.restores => {
                let restored = cipher::decrypt(cx, stream, &self.batch.ciphertexts).await?;
                Ok(Made::Shares(restored.expect("the keys are right")))
            }
            Some((_, unopened)) => cipher::open(cx, &self.batch.uploads, unopened).await.map(Made::Ciphertexts),
        }
    }
}
