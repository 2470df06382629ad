//! What the committee computes for a batch: a seal key, each row's seal, and whether each upload is valid.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_committee::gadget::{Rules, validate};
use ledgerline_committee::{Class, Context, Halt, Input, Place, Program, SealKey};
use ledgerline_query::{Encoding, Form, Format, PRESENT};
use ledgerline_sharing::{Fp, Shares};
use tokio::time::Instant;

use super::choice::{BATCH_ELEMENTS, Candidate, choose, input};
use super::desk::Desk;
use super::pool::Pooled;
use crate::seat::{Contents, Unsealed};

/// The most uploads that a member offers at a roll call.
const MOST_OFFERED: usize = 2048;
/// With more elements than this in the pool, topping a member up takes longer than waiting for it.
const BULK: usize = 200_000;
/// The most elements under one test and its proof, which take about a hundred bytes of memory for each.
const SLICE: usize = 1 << 19;

/// Makes the partition's batch of this number.
pub(super) struct Saving {
    pub desk: Arc<Desk>,
    pub number: u64,
    /// How often this member has chosen uploads for it.
    pub tries: AtomicU32,
    /// Each attempt holds a clone while it runs.
    pub attempts: Arc<()>,
}

/// What an attempt leaves a member with.
pub(super) struct Tested {
    pub invalid: Vec<Arc<Pooled>>,
    pub valid: Vec<Arc<Pooled>>,
    /// The valid uploads' rows, sealed.
    pub contents: Contents,
    /// The members who took part, and so should hold the same.
    pub members: Vec<Place>,
}

impl Program for Saving {
    type Output = Tested;

    fn class(&self) -> Class {
        Class::Intake
    }

    fn holdings(&self) -> Vec<Input> {
        self.on_offer().iter().map(|pooled| input(pooled.name)).collect()
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        let candidate = |pooled: &Arc<Pooled>| Candidate {
            name: pooled.name,
            driver: pooled.papers.manifest.driver,
            elements: pooled.shares.len(),
            age: pooled.since.elapsed(),
        };
        let (candidates, tries) = (Vec::from_iter(self.on_offer().iter().map(candidate)), self.tries.load(Relaxed));
        let names = choose(&candidates, offers, quorum, self.number % 2 == 1, tries)?;
        self.tries.store(tries.wrapping_add(1), Relaxed);
        Some(names.into_iter().map(input).collect())
    }

    fn wants_everybody(&self) -> bool {
        self.desk.pool.borrow().on_offer(Instant::now()).map(|pooled| pooled.shares.len()).sum::<usize>() > BULK
    }

    /// Sealing comes before the test, though it is wasted on invalid uploads, so that one proof covers both.
    async fn run(&self, cx: &mut Context) -> Result<Tested, Halt> {
        let _running = self.attempts.clone();
        let (uploads, format) = (self.chosen(cx.inputs()).ok_or(Halt::Abstained)?, &*self.desk.seat.format);
        let unsealed: Vec<_> = uploads.iter().map(|pooled| Unsealed::new(format, tables(format, pooled))).collect();
        let key = SealKey::generate(cx, format.trips().stored_width()).await?;
        let seals = cx.product(key.sealing(unsealed.iter().flat_map(Unsealed::rows).collect())).await?;
        let verdicts = test(cx, format, &uploads).await?;

        let (mut valid, mut invalid, mut kept, mut seals) = (Vec::new(), Vec::new(), Vec::new(), &seals[..]);
        for ((pooled, unsealed), is_valid) in uploads.into_iter().zip(unsealed).zip(verdicts) {
            let own = Shares::from(seals.split_off(..unsealed.rows().len()).expect("each row has a seal"));
            if is_valid {
                valid.push(pooled);
                kept.push((unsealed, own));
            } else {
                invalid.push(pooled);
            }
        }
        Ok(Tested { invalid, valid, contents: Contents::new(format, key, kept), members: cx.members() })
    }
}

impl Saving {
    /// The oldest uploads that this batch could take, oldest first.
    fn on_offer(&self) -> Vec<Arc<Pooled>> {
        let mut uploads: Vec<_> = self.desk.pool.borrow().on_offer(Instant::now()).cloned().collect();
        uploads.retain(|pooled| self.is_next(pooled));
        uploads.sort_by_key(|pooled| pooled.since);
        uploads.truncate(MOST_OFFERED);
        uploads
    }

    /// The uploads that a conductor chose, if this member holds them and they make a batch.
    fn chosen(&self, inputs: &[Input]) -> Option<Vec<Arc<Pooled>>> {
        let mut held: HashMap<_, _> = self.desk.pool.borrow().whole().map(|it| (it.name, it.clone())).collect();
        let uploads: Vec<_> = inputs.iter().map(|input| held.remove(&input.name)).collect::<Option<_>>()?;
        let mut drivers = HashSet::new();
        let in_turn = uploads.iter().all(|it| self.is_next(it) && drivers.insert(it.papers.manifest.driver));
        let fits = match uploads.len() {
            0 => false,
            1 => true,
            _ => uploads.iter().map(|pooled| pooled.shares.len()).sum::<usize>() <= BATCH_ELEMENTS,
        };
        (in_turn && fits).then_some(uploads)
    }

    /// Whether an upload's sequence number counts its driver's uploads in the batches before this one.
    fn is_next(&self, pooled: &Pooled) -> bool {
        let (manifest, index) = (&pooled.papers.manifest, self.desk.seat.index());
        let earlier = index.borrow().uploads_of(&manifest.driver).partition_point(|&number| number < self.number);
        earlier as u64 == manifest.sequence
    }
}

/// An upload's headers, and its trips.
fn tables<'a>(format: &Format, pooled: &'a Pooled) -> (&'a [Fp], &'a [Fp]) {
    pooled.shares.split_at(pooled.papers.manifest.header_elements(format))
}

/// Opens whether each upload is valid, testing [`SLICE`] elements at a time.
async fn test(cx: &mut Context, format: &Format, uploads: &[Arc<Pooled>]) -> Result<Vec<bool>, Halt> {
    let (mut header_rules, trip_rules) = (HashMap::new(), rules(format.trips(), None));
    for cities in uploads.iter().map(|pooled| pooled.papers.manifest.cities) {
        header_rules.entry(cities).or_insert_with(|| rules(format.headers(), Some(format.beyond(cities as usize))));
    }
    let mut parts = VecDeque::new();
    for (upload, pooled) in uploads.iter().enumerate() {
        let (headers, trips) = tables(format, pooled);
        for (rules, table) in [(&header_rules[&pooled.papers.manifest.cities], headers), (&trip_rules, trips)] {
            parts.extend(table.chunks(SLICE / rules.width * rules.width).map(|rows| (upload, rules, rows)));
        }
    }
    let mut verdicts = vec![true; uploads.len()];
    while !parts.is_empty() {
        let (mut owners, mut slice, mut room) = (Vec::new(), Vec::new(), SLICE);
        while let Some((upload, rules, rows)) = parts.pop_front_if(|part| part.2.len() <= room) {
            room -= rows.len();
            owners.push(upload);
            slice.push(vec![(rules, rows)]);
        }
        owners.into_iter().zip(validate(cx, &slice).await?).for_each(|(upload, valid)| verdicts[upload] &= valid);
    }
    Ok(verdicts)
}

fn rules(encoding: &Encoding, also_zero: Option<Form>) -> Rules {
    let terms = |form: &Form| form.terms().collect();
    Rules {
        width: encoding.upload_width(),
        present: PRESENT,
        zeros: encoding.zeros().iter().chain(&also_zero).map(terms).collect(),
        products: encoding.products().iter().map(|forms| forms.each_ref().map(terms)).collect(),
    }
}
