//! Packed secret sharing (Franklin and Yung, 1992), in systematic form.
//!
//! A vector is cut into t+1 slices and shared among 2t+1 receivers, each of whom gets a *piece* as long as one slice. The
//! last t are *maskers*, whose pieces are the streams of seeds. The first t+1 are *kings*: each gets one slice, plus its own
//! mix of those streams. The mixes are the rows of a Cauchy matrix, of which every square part is invertible. So k kings
//! and t-k maskers lack k streams, and their pieces are uniform.
//!
//! There is no redundancy: any 2t+1 pieces are a sharing of something. Sharings add up, piece by piece.

use crate::vector::{self, combine_into};
use crate::{Digest, Ext, Field, Fp, Prg, Shares};

/// The elements of a seed. A king's piece ends with one too, as a salt: t maskers know all else that hides its slice, and
/// could test guesses against its hash.
pub const SEED: usize = 4;

/// How vectors of one length are packed.
pub struct Packing {
    len: usize,
    /// For each king, its weight for each masker's stream.
    mixes: Vec<Vec<Fp>>,
}

impl Packing {
    /// For `len` elements, hidden from any t receivers.
    pub fn new(t: usize, len: usize) -> Self {
        let entry = |king: usize, masker: usize| Fp::new((king + masker + 1) as u64).inverse().expect("it is not zero");
        let mix = |king| (0..t).map(|masker| entry(king, masker)).collect();
        Self { len, mixes: (0..=t).map(mix).collect() }
    }

    /// How many receivers there are.
    pub fn receivers(&self) -> usize {
        2 * self.kings() - 1
    }

    /// The length of a slice. The last ones are filled up with zeros.
    pub fn slice(&self) -> usize {
        self.len.div_ceil(self.kings())
    }

    /// Shares `weight` times `values`, given a fresh seed for each receiver. Returns the pieces as they are sent.
    pub fn pack(&self, weight: Fp, values: Shares, seeds: &[Fp]) -> Vec<Shares> {
        assert!(values.len() == self.len && seeds.len() == SEED * self.receivers());
        let (salts, seeds) = seeds.split_at(SEED * self.kings());
        let streams = Vec::from_iter(seeds.chunks(SEED).map(|seed| self.stream(seed)));
        let values = values.resized(self.kings() * self.slice());
        let for_king = |(king, salt): (usize, &[Fp])| {
            let slice = &values[king * self.slice()..][..self.slice()];
            let terms = Vec::from_iter([slice].into_iter().chain(streams.iter().map(Shares::as_ref)));
            let weights = [&[weight], &self.mixes[king][..]].concat();
            let mut piece = Vec::with_capacity(slice.len() + SEED);
            combine_into(&[weights], &terms, |_, part| piece.extend_from_slice(part));
            piece.extend(salt);
            Shares::from(piece)
        };
        salts.chunks(SEED).enumerate().map(for_king).chain(seeds.chunks(SEED).map(Shares::from)).collect()
    }

    /// What some pieces that were sent to one receiver add up to.
    pub fn sum(&self, rank: usize, pieces: &[impl AsRef<[Fp]>]) -> Shares {
        let mut sum = Shares::zeros(self.slice());
        for piece in pieces.iter().map(AsRef::as_ref) {
            match rank < self.kings() {
                true => vector::add(&mut sum, &piece[..self.slice()]),
                false => vector::add(&mut sum, &self.stream(piece)),
            }
        }
        sum
    }

    /// The vector that all the receivers' [sums](Self::sum) share. It is linear, so it works on shares of them too.
    pub fn unpack(&self, sums: &[impl AsRef<[Fp]>]) -> Shares {
        let (kings, maskers) = sums.split_at(self.kings());
        let mut values = Vec::with_capacity(self.kings() * self.slice());
        for (sum, mix) in kings.iter().zip(&self.mixes) {
            let terms = Vec::from_iter([sum].into_iter().chain(maskers).map(|sum| &sum.as_ref()[..self.slice()]));
            let weights = [Fp::ONE].into_iter().chain(mix.iter().map(|&weight| -weight)).collect();
            combine_into(&[weights], &terms, |_, part| values.extend_from_slice(part));
        }
        Shares::from(values).resized(self.len)
    }

    /// What one receiver's sum adds to a linear function of the unpacked vector. `of_slice` is that function, on vectors
    /// that are zero outside the slice with that number.
    pub fn part(&self, rank: usize, sum: &[Fp], of_slice: impl Fn(usize, &[Fp]) -> Ext) -> Ext {
        let of_slice = |king: usize| {
            let unpadded = self.len.saturating_sub(king * self.slice()).min(self.slice());
            of_slice(king, &sum[..unpadded])
        };
        match rank.checked_sub(self.kings()) {
            None => of_slice(rank),
            Some(masker) => self.mixes.iter().enumerate().map(|(king, mix)| of_slice(king) * -mix[masker]).sum(),
        }
    }

    /// What one piece adds to each element of the unpacked vector in turn. A seed's stream is never held whole.
    pub fn spread<'a>(&'a self, rank: usize, piece: &'a [Fp]) -> impl Iterator<Item = Fp> {
        let slice = move |(king, mix): (usize, &'a Vec<Fp>)| -> Box<dyn Iterator<Item = Fp> + 'a> {
            match rank.checked_sub(self.kings()) {
                None if king == rank => Box::new(piece[..self.slice()].iter().copied()),
                None => Box::new(std::iter::repeat_n(Fp::ZERO, self.slice())),
                Some(masker) => Box::new(streaming(piece).stream(self.slice()).map(move |it| it * -mix[masker])),
            }
        };
        self.mixes.iter().enumerate().flat_map(slice).take(self.len)
    }

    fn kings(&self) -> usize {
        self.mixes.len()
    }

    fn stream(&self, seed: &[Fp]) -> Shares {
        streaming(seed).elements(self.slice()).into()
    }
}

fn streaming(seed: &[Fp]) -> Prg {
    Prg::new(&Digest::of("masker's stream", seed).into())
}

/// What hides an account of a piece from all but its two ends. It is hashed from the piece's salt, or from its seed.
pub fn pad(piece: &[Fp]) -> Ext {
    Prg::new(&Digest::of("pad of a piece", &piece[piece.len() - SEED..]).into()).ext()
}

/// How many elements are sent to the receiver of some rank, or to somebody who has none, if a slice has so many.
pub fn piece_len(t: usize, slice: usize, rank: Option<usize>) -> usize {
    match rank {
        Some(rank) if rank <= t => slice + SEED,
        Some(_) => SEED,
        None => 0,
    }
}
