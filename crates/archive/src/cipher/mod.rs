//! The cipher under which a committee encrypts rows without opening them: a keyed sponge, as in SAFE (ePrint 2023/522), in
//! counter mode. The permutation is the original Poseidon over Goldilocks: width 12, x^7, and 8 full and 22 partial rounds.
//! Its constants, and its form in the clear, are Plonky3's (`p3-goldilocks`, MIT or Apache-2.0).
//!
//! 1. The capacity starts as a domain tag. Absorb the driver's key and the object's, of four elements each, and permute.
//! 2. For each block, copy that state, absorb the upload's nonce, its sequence number and the block's number, and permute.
//! 3. The eight rate elements of blocks 1, 2, ... are the keystream. The first element of block 0 is the *key check*.
//!
//! It hides rows and does not authenticate them: the [object's hashes](crate::Header) do that.
//! **Nobody outside has reviewed it, and published ciphertext cannot be recalled.** See journal/archive-cipher.md.

pub mod clear;
mod poseidon;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::gadget::open_is_zero;
use ledgerline_committee::{Context, Halt};
use ledgerline_sharing::{Digest, Field, Fp, Prg, Shares};

use self::poseidon::{Counters, Poseidon, WIDTH};

/// The elements of a driver's key, of an object's, and of a nonce.
pub const KEY: usize = 4;
/// The elements of keystream in a block.
pub const RATE: usize = 2 * KEY;

/// "Ledgerline archive cipher no. 1", in words of eight bytes.
const TAG: [Fp; WIDTH - RATE] = [word(*b"Ledgerli"), word(*b"ne archi"), word(*b"ve ciphe"), word(*b"r no. 1\0")];
/// Where the block's number is absorbed: after the nonce and the sequence number.
const COUNTER: usize = KEY + 1;

const fn word(bytes: [u8; 8]) -> Fp {
    Fp::new(u64::from_le_bytes(bytes))
}

/// This member's shares of some pairs of keys. Each pair costs a permutation, however many uploads are under it.
#[derive(Clone, Default)]
pub struct Keys(Vec<Shares>);

impl Keys {
    /// Adds a pair, of [`KEY`] elements each, and returns its index.
    pub fn push(&mut self, driver: &[Fp], object: &[Fp]) -> usize {
        assert!(driver.len() == KEY && object.len() == KEY);
        self.0.push(Shares::concat([driver, object]));
        self.0.len() - 1
    }

    /// The length of the states that they give.
    pub fn keyed_len(&self) -> usize {
        WIDTH * self.0.len()
    }

    /// Absorbs each pair. It opens nothing, so it suits a crew-only attempt. It takes as many steps as a batch's blocks do and
    /// a seventh of the products, so one call should serve several batches.
    pub async fn absorb(&self, cx: &mut Context) -> Result<Keyed, Halt> {
        if self.0.is_empty() {
            return Ok(Keyed(Shares::default()));
        }
        let lane = |lane| self.0.iter().map(move |pair| if lane < RATE { pair[lane] } else { TAG[lane - RATE] });
        Ok(Keyed(Poseidon::new(cx).permute((0..WIDTH).flat_map(lane).collect()).await?))
    }
}

/// Shares of the sponge's state after each of some pairs of [`Keys`]. They are as secret as the keys, and must not outlive them.
pub struct Keyed(pub Shares);

/// All that the cipher needs to know of an upload. It is public.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Upload {
    /// The index of its [keys](Keys).
    pub keys: usize,
    /// Its sequence number.
    pub sequence: u64,
    /// How many elements of its packed rows come before those that are meant, where it is too long for one attempt. It is a multiple of [`RATE`].
    pub skip: usize,
    /// How many are meant.
    pub len: usize,
}

impl Upload {
    /// How many permutations it takes, besides its keys'.
    pub fn blocks(&self) -> usize {
        1 + self.len.div_ceil(RATE)
    }
}

/// Makes one upload's keystream unlike any other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Nonce(pub [Fp; KEY]);

impl Nonce {
    /// The hash of something.
    pub fn of(subject: &impl BorshSerialize) -> Self {
        Self::random(&mut Prg::new(&Digest::of("nonce of an archived upload", subject).into()))
    }

    /// The next of a stream.
    pub fn random(coins: &mut Prg) -> Self {
        Self(std::array::from_fn(|_| coins.element()))
    }
}

/// One upload's rows, encrypted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ciphertext {
    /// What they were encrypted under, besides the keys.
    pub nonce: Nonce,
    /// Tells the right keys from wrong ones.
    pub key_check: Fp,
    /// Each element of the rows, plus its keystream.
    pub elements: Vec<Fp>,
}

/// The places, among those that were to be restored, of the uploads whose keys are wrong or have been erased.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the keys of {} archived uploads are wrong", .0.len())]
pub struct WrongKeys(pub Vec<usize>);

/// A key is zero, as one that has been erased is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a key under which rows were to be encrypted has been erased")]
pub struct ErasedKey;

/// Encrypts the uploads' rows, which lie end to end, and opens the ciphertext once every product is proved.
///
/// A nonce may serve again, and so may blocks of one upload in several calls, but **never for other rows**.
pub async fn encrypt(
    cx: &mut Context,
    keys: &Keys,
    (uploads, nonces): (&[Upload], &[Nonce]),
    rows: &[Fp],
) -> Result<Result<Vec<Ciphertext>, ErasedKey>, Halt> {
    assert_eq!(uploads.len() + rows.len(), keystream_len(uploads));
    // A fresh key fails this once in 2^64.
    let firsts = Shares::from_iter(keys.0.iter().flat_map(|pair| [pair[0], pair[KEY]]));
    if open_is_zero(cx, &firsts).await?.contains(&true) {
        return Ok(Err(ErasedKey));
    }
    let keyed = keys.absorb(cx).await?;
    let mut stream = keystream(cx, &keyed, uploads, nonces).await?;
    let (mut pads, mut rows) = (stream.iter_mut(), rows.iter());
    for upload in uploads {
        pads.next();
        rows.by_ref().take(upload.len).zip(&mut pads).for_each(|(&row, pad)| *pad += row);
    }
    let mut opened = cx.open(&stream).await?.into_iter();
    let ciphertext = |(upload, &nonce): (&Upload, &Nonce)| {
        let key_check = opened.next().expect("the lengths agree");
        Ciphertext { nonce, key_check, elements: opened.by_ref().take(upload.len).collect() }
    };
    Ok(Ok(uploads.iter().zip(nonces).map(ciphertext).collect()))
}

/// Shares of each upload's key check and then its keystream, end to end. It opens nothing, so it suits a crew-only attempt.
pub async fn keystream(cx: &mut Context, keyed: &Keyed, uploads: &[Upload], nonces: &[Nonce]) -> Result<Shares, Halt> {
    assert_eq!(uploads.len(), nonces.len());
    if uploads.is_empty() {
        return Ok(Shares::default());
    }
    let keyed = Vec::from_iter(keyed.0.chunks(keyed.0.len() / WIDTH));
    let mut starts = Shares::zeros(WIDTH * uploads.len());
    for (index, (upload, nonce)) in uploads.iter().zip(nonces).enumerate() {
        for (lane, absorbed) in absorbed(*nonce, upload.sequence, 0).into_iter().enumerate() {
            starts[lane * uploads.len() + index] = keyed[lane][upload.keys] + absorbed;
        }
    }
    let counts = Vec::from_iter(uploads.iter().map(Upload::blocks));
    assert!(uploads.iter().all(|upload| upload.skip.is_multiple_of(RATE)));
    let skips = Vec::from_iter(uploads.iter().map(|upload| upload.skip / RATE));
    let counters = Counters { lane: COUNTER, counts: &counts, skips: &skips };
    let ends = Poseidon::new(cx).permute_counting(starts, counters).await?;

    let (blocks, mut first) = (ends.len() / WIDTH, 0);
    let mut stream = Vec::with_capacity(keystream_len(uploads));
    for upload in uploads {
        stream.push(ends[first]);
        stream.extend((0..upload.len).map(|at| ends[at % RATE * blocks + first + 1 + at / RATE]));
        first += upload.blocks();
    }
    Ok(stream.into())
}

/// The length of the uploads' [`keystream`].
pub fn keystream_len(uploads: &[Upload]) -> usize {
    uploads.iter().map(|upload| 1 + upload.len).sum()
}

/// What is added to the keyed state for one block.
fn absorbed(nonce: Nonce, sequence: u64, block: usize) -> [Fp; WIDTH] {
    let mut lanes = [Fp::ZERO; WIDTH];
    lanes[..KEY].copy_from_slice(&nonce.0);
    lanes[KEY] = Fp::new(sequence);
    lanes[COUNTER] = Fp::new(block as u64);
    lanes
}

/// Shares of the uploads' rows, end to end, unless a key check fails. All that is opened is which do.
pub async fn restore(
    cx: &mut Context,
    keys: &Keys,
    uploads: &[Upload],
    ciphertexts: &[Ciphertext],
) -> Result<Result<Shares, WrongKeys>, Halt> {
    let nonces = Vec::from_iter(ciphertexts.iter().map(|ciphertext| ciphertext.nonce));
    let keyed = keys.absorb(cx).await?;
    let stream = keystream(cx, &keyed, uploads, &nonces).await?;
    decrypt(cx, &stream, ciphertexts).await
}

/// The last part of [`restore`], given the [`keystream`].
pub async fn decrypt(
    cx: &mut Context,
    keystream: &[Fp],
    ciphertexts: &[Ciphertext],
) -> Result<Result<Shares, WrongKeys>, Halt> {
    assert_eq!(keystream.len(), ciphertexts.iter().map(|it| 1 + it.elements.len()).sum::<usize>());
    let (mut differences, mut rows) = (Shares::zeros(ciphertexts.len()), Vec::with_capacity(keystream.len()));
    let mut stream = keystream.iter().copied();
    for (ciphertext, difference) in ciphertexts.iter().zip(differences.iter_mut()) {
        *difference = ciphertext.key_check - stream.next().expect("the lengths agree");
        rows.extend(ciphertext.elements.iter().zip(&mut stream).map(|(&element, pad)| element - pad));
    }
    let rows = Shares::from(rows);
    let are_right = open_is_zero(cx, &differences).await?;
    let wrong = Vec::from_iter((0..ciphertexts.len()).filter(|&index| !are_right[index]));
    Ok(if wrong.is_empty() { Ok(rows) } else { Err(WrongKeys(wrong)) })
}
