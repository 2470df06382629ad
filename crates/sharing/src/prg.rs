//! AES-256 in counter mode, as the source of every seeded share, challenge and local coin.

use aes::cipher::{KeyIvInit, StreamCipher, StreamCipherSeek};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, Ext, Fp};

/// 256 bits that determine a stream. It may be secret, so it does not print.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seed(pub [u8; 32]);

impl Seed {
    /// Draws a seed from the operating system.
    pub fn fresh() -> Self {
        let mut seed = Self([0; 32]);
        getrandom::fill(&mut seed.0).expect("the operating system gives randomness");
        seed
    }

    /// An independent seed for each `label`.
    pub fn derive(&self, label: &impl BorshSerialize) -> Self {
        Digest::of("derived seed", &(self, label)).into()
    }
}

impl From<Digest> for Seed {
    fn from(digest: Digest) -> Self {
        Self(digest.0)
    }
}

impl Drop for Seed {
    fn drop(&mut self) {
        zeroize::Zeroize::zeroize(&mut self.0);
    }
}

/// A pseudorandom stream.
pub struct Prg(ctr::Ctr64LE<aes::Aes256>);

impl Prg {
    /// Starts the stream of `seed`.
    pub fn new(seed: &Seed) -> Self {
        Self(KeyIvInit::new((&seed.0).into(), &Default::default()))
    }

    /// The next `N` bytes.
    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.xor(&mut bytes);
        bytes
    }

    /// Encrypts or decrypts with the next bytes.
    pub fn xor(&mut self, bytes: &mut [u8]) {
        self.0.apply_keystream(bytes);
    }

    /// A seed for an independent stream.
    pub fn seed(&mut self) -> Seed {
        Seed(self.bytes())
    }

    /// A number in `0..bound`, with a bias of at most `bound / 2^128`.
    pub fn below(&mut self, bound: u64) -> u64 {
        (u128::from_le_bytes(self.bytes()) % u128::from(bound)) as u64
    }

    /// A uniform field element.
    pub fn element(&mut self) -> Fp {
        loop {
            let word = u64::from_le_bytes(self.bytes());
            if word < Fp::MODULUS {
                return Fp::new(word);
            }
        }
    }

    /// Uniform field elements. Words of p or more are skipped, so this equals `count` calls of [`Prg::element`].
    pub fn elements(&mut self, count: usize) -> Vec<Fp> {
        let mut words = vec![0u64; count];
        self.0.write_keystream(bytemuck::cast_slice_mut(&mut words));
        Fp::from_words(words).unwrap_or_else(|words| {
            let kept = words.into_iter().filter(|&word| word < Fp::MODULUS).map(Fp::new);
            kept.chain(std::iter::repeat_with(|| self.element())).take(count).collect()
        })
    }

    /// The same elements, a block at a time.
    pub(crate) fn stream(mut self, count: usize) -> impl Iterator<Item = Fp> {
        (0..count).step_by(BLOCK).flat_map(move |start| self.elements(BLOCK.min(count - start)))
    }

    /// Passes over some elements of the stream of `seed`, which can then be read again and again.
    pub(crate) fn set_aside<'a>(&mut self, seed: &'a Seed, count: usize) -> Stretch<'a> {
        let (head, more) = (self.elements(count.min(BLOCK)), count.saturating_sub(BLOCK));
        let stretch = Stretch { head, seed, resumes_at: self.0.current_pos(), more };
        (0..more).step_by(BLOCK).for_each(|start| drop(self.elements(BLOCK.min(more - start))));
        stretch
    }

    /// A uniform element of the extension.
    pub fn ext(&mut self) -> Ext {
        Ext { re: self.element(), im: self.element() }
    }
}

/// How many elements of a long stream are held at once.
const BLOCK: usize = 1024;

/// Some elements of a stream, of which only the first block is held.
pub(crate) struct Stretch<'a> {
    head: Vec<Fp>,
    seed: &'a Seed,
    resumes_at: u64,
    more: usize,
}

impl Stretch<'_> {
    pub fn iter(&self) -> impl Iterator<Item = Fp> {
        let rest = (self.more > 0).then(|| {
            let mut rest = Prg::new(self.seed);
            rest.0.seek(self.resumes_at);
            Box::new(rest.stream(self.more))
        });
        self.head.iter().copied().chain(rest.into_iter().flatten())
    }
}

impl rand_core::RngCore for Prg {
    fn next_u32(&mut self) -> u32 {
        u32::from_le_bytes(self.bytes())
    }

    fn next_u64(&mut self) -> u64 {
        u64::from_le_bytes(self.bytes())
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        self.0.write_keystream(bytes);
    }
}

impl rand_core::CryptoRng for Prg {}
