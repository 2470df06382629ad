//! Testing and sealing a batch's uploads a slice at a time, so that only the finished batch is ever in memory whole.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::slice;
use std::sync::Arc;

use ledgerline_committee::gadget::{Rules, validate, validate_beside};
use ledgerline_committee::{Context, Halt, SealKey};
use ledgerline_query::{Encoding, Form, Format, PRESENT};
use ledgerline_sharing::{Fp, Shares};

use super::pool::Pooled;
use ledgerline_seat::{Contents, Shape, Unsealed};

/// The most elements under one test and its proof.
const SLICE: usize = 1 << 19;
/// About how many bytes of memory those take for each.
const HELD_FOR_AN_ELEMENT: usize = 112;
pub(super) const SLICE_MEMORY: usize = SLICE * HELD_FOR_AN_ELEMENT;
/// The parts in a stretch of a large upload. They take about as long as a full batch.
const STRETCH: usize = 4;

/// Some of an upload's headers, or some of its trips.
struct Part {
    upload: usize,
    is_headers: bool,
    rows: usize,
    elements: Range<usize>,
}

impl Part {
    fn read(&self, uploads: &[Arc<Pooled>]) -> Result<Shares, Halt> {
        uploads[self.upload].read(self.elements.clone()).ok_or(Halt::Abstained)
    }

    fn unsealed(&self, format: &Format, shares: &[Fp]) -> Unsealed {
        Unsealed::new(format, if self.is_headers { (shares, &[]) } else { (&[], shares) })
    }
}

/// The bytes that an attempt holds, for uploads of so many elements.
pub(super) fn memory(format: &Format, elements: usize) -> usize {
    let stored = elements / format.trips().upload_width() * format.trips().stored_width();
    (elements.min(SLICE) * HELD_FOR_AN_ELEMENT).max(stored * size_of::<Fp>())
}

/// Opens whether each upload is valid, and returns that with the valid ones' sealed rows.
///
/// Sealing is wasted on invalid uploads. But beside the test it takes no step, and one proof covers both.
pub(super) async fn test_and_seal(
    cx: &mut Context,
    format: &Format,
    uploads: &[Arc<Pooled>],
) -> Result<(Vec<bool>, Contents), Halt> {
    let rulebook = Rulebook::new(format, uploads);
    let mut key = SealKey::draw(cx, format.trips().stored_width()).await?;
    let (mut parts, mut verdicts, mut sealed) = (parts(format, uploads), vec![true; uploads.len()], Vec::new());
    if parts.is_empty() {
        // A rescue tests the key's own row even in a batch of empty uploads.
        let seals = cx.product(key.sealing(vec![key.own_row()])).await?;
        key.set_own_seal(seals[0]);
    }
    while !parts.is_empty() {
        let slice = next_slice(&mut parts);
        let shares = slice.iter().map(|part| part.read(uploads)).collect::<Result<Vec<_>, _>>()?;
        let tables = Vec::from_iter(slice.iter().zip(&shares).map(|(part, it)| vec![(rulebook.of(part), &it[..])]));
        let unsealed = Vec::from_iter(slice.iter().zip(&shares).map(|(part, it)| part.unsealed(format, it)));
        let rows = unsealed.iter().flat_map(Unsealed::rows).chain([key.own_row()]).collect();
        let (are_valid, seals) = validate_beside(cx, &tables, Some(key.sealing(rows))).await?;

        let mut seals = &seals[..];
        for ((part, unsealed), is_valid) in slice.into_iter().zip(unsealed).zip(are_valid) {
            verdicts[part.upload] &= is_valid;
            sealed.push((part, Shares::from(seals.split_off(..unsealed.rows().len()).expect("each row has a seal"))));
        }
        key.set_own_seal(seals[0]);
    }
    sealed.retain(|(part, _)| verdicts[part.upload]);
    let mut contents = Contents::new(shape(format, sealed.iter().map(|it| &it.0)), key);
    for (part, seals) in &sealed {
        contents.append(&part.unsealed(format, &part.read(uploads)?), seals);
    }
    Ok((verdicts, contents))
}

/// How many stretches a large upload has.
pub(super) fn stretches(format: &Format, upload: &Arc<Pooled>) -> u32 {
    parts(format, slice::from_ref(upload)).len().div_ceil(STRETCH) as u32
}

/// Opens whether one of them is valid.
pub(super) async fn test_stretch(
    cx: &mut Context,
    format: &Format,
    upload: &Arc<Pooled>,
    stretch: u32,
) -> Result<bool, Halt> {
    let uploads = slice::from_ref(upload);
    let rulebook = Rulebook::new(format, uploads);
    for part in parts(format, uploads).into_iter().skip(stretch as usize * STRETCH).take(STRETCH) {
        if !validate(cx, &[vec![(rulebook.of(&part), &part.read(uploads)?[..])]]).await?[0] {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The sealed rows of an upload whose stretches have all passed.
pub(super) async fn seal(cx: &mut Context, format: &Format, upload: &Arc<Pooled>) -> Result<Contents, Halt> {
    let uploads = slice::from_ref(upload);
    let parts = Vec::from(parts(format, uploads));
    let key = SealKey::generate(cx, format.trips().stored_width()).await?;
    let mut contents = Contents::new(shape(format, parts.iter()), key.clone());
    for stretch in parts.chunks(STRETCH) {
        let unsealed = stretch.iter().map(|part| Ok(part.unsealed(format, &part.read(uploads)?)));
        let unsealed = unsealed.collect::<Result<Vec<_>, Halt>>()?;
        let seals = cx.product(key.sealing(unsealed.iter().flat_map(Unsealed::rows).collect())).await?;
        let mut seals = &seals[..];
        for unsealed in &unsealed {
            contents.append(unsealed, seals.split_off(..unsealed.rows().len()).expect("each row has a seal"));
        }
    }
    Ok(contents)
}

fn shape<'a>(format: &Format, parts: impl Iterator<Item = &'a Part> + Clone) -> Shape {
    let count = |is_headers| parts.clone().filter(|part| part.is_headers == is_headers).map(|part| part.rows).sum();
    Shape { logbooks: count(true), ..Shape::new(format, [count(false)]) }
}

/// Cuts the uploads between rows, into parts of at most a slice.
fn parts(format: &Format, uploads: &[Arc<Pooled>]) -> VecDeque<Part> {
    let mut parts = VecDeque::new();
    for (upload, pooled) in uploads.iter().enumerate() {
        let split = pooled.papers.manifest.header_elements(format);
        for (is_headers, encoding, table) in
            [(true, format.headers(), 0..split), (false, format.trips(), split..pooled.elements)]
        {
            let width = encoding.upload_width();
            let most = SLICE / width * width;
            let stretches = table.clone().step_by(most).map(|start| start..table.end.min(start + most));
            parts.extend(stretches.map(|elements| Part { upload, is_headers, rows: elements.len() / width, elements }));
        }
    }
    parts
}

fn next_slice(parts: &mut VecDeque<Part>) -> Vec<Part> {
    let (mut slice, mut room) = (Vec::new(), SLICE);
    while let Some(part) = parts.pop_front_if(|part| part.elements.len() <= room) {
        room -= part.elements.len();
        slice.push(part);
    }
    slice
}

/// What the rows of some uploads must satisfy.
struct Rulebook<'a> {
    uploads: &'a [Arc<Pooled>],
    /// By the number of cities.
    headers: HashMap<u32, Rules>,
    trips: Rules,
}

impl<'a> Rulebook<'a> {
    fn new(format: &Format, uploads: &'a [Arc<Pooled>]) -> Self {
        let mut headers = HashMap::new();
        for cities in uploads.iter().map(|pooled| pooled.papers.manifest.cities) {
            headers.entry(cities).or_insert_with(|| rules(format.headers(), Some(format.beyond(cities as usize))));
        }
        Self { uploads, headers, trips: rules(format.trips(), None) }
    }

    fn of(&self, part: &Part) -> &Rules {
        if part.is_headers { &self.headers[&self.uploads[part.upload].papers.manifest.cities] } else { &self.trips }
    }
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
