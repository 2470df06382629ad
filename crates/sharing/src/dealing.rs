//! Verifiable sharing of a vector, under a public commitment made of hashes.
//!
//! The dealer fixes each polynomial by its secret and by t seats' shares, which are expanded from seeds; those seats
//! get only their seed. It appends a random pad, hashes each salted parcel, derives a [`Fingerprint`] from the hashes,
//! and publishes the *check polynomial*: the fingerprint of all the polynomials, plus the pad's. Seats whose parcels
//! pass hold shares of one vector, except with probability about 2^n / p² for each set of hashes that the dealer tries.
//!
//! Signing the commitment is the caller's business. So is the `context`, which must name the network, the committee,
//! the attempt or upload, the step and the dealer.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::polynomial::{Point, Polynomial, lagrange};
use crate::vector::{Fingerprint, combine_into};
use crate::{Digest, Ext, Field, Fp, Prg, Seed, Shares};

/// The pad is one extension element.
const PAD: usize = 2;
const SEEDED: u8 = 0;
const SPELLED_OUT: u8 = 1;

/// A shared vector, as its dealer holds it.
pub struct Dealing {
    /// What everybody sees.
    pub commitment: Commitment,
    /// What each seat alone sees: its label, a salt, and its seed or its shares.
    pub parcels: Vec<Bytes>,
}

/// The public part of a dealing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commitment {
    /// How many elements are shared.
    pub len: u32,
    /// The hash of each seat's parcel.
    pub hashes: Vec<Digest>,
    /// The check polynomial's t+1 coefficients, lowest first.
    pub check: Vec<Ext>,
}

/// Why a parcel cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParcelError {
    /// It is not the parcel that this commitment promised in this context. It may hold somebody else's secrets, so it
    /// must be dropped and never shown.
    #[error("the parcel does not belong to this dealing")]
    Foreign,
    /// It is the promised parcel, and it fails the check. It is evidence against whoever signed the commitment.
    #[error("the parcel is off its dealing's check polynomial")]
    Faulty,
}

/// What a parcel holds after its label and salt.
enum Contents {
    Seed(Seed),
    /// With the share of the pad.
    Shares(Vec<Fp>),
}

impl Dealing {
    /// Shares `values` among `n` seats. The t seats that follow `after` get seeds.
    pub fn new(context: &Digest, n: usize, after: usize, values: &[Fp], coins: &mut Prg) -> Self {
        Self::among(context, n, &Vec::from_iter((1..=n).map(|k| (after + k) % n)), values, coins)
    }

    /// The same among some distinct `holders`, of whom the first t get seeds. Any other seat is promised a hash that no
    /// parcel has, so nothing that it shows can be held against the dealer.
    pub fn among(context: &Digest, n: usize, holders: &[usize], values: &[Fp], coins: &mut Prg) -> Self {
        let t = (n - 1) / 3;
        let (seeded, others) = holders.split_at(t);
        let seeds: Vec<_> = seeded.iter().map(|&seat| (seat, coins.seed())).collect();
        let mut points = vec![Point::SECRET];
        let mut vectors = vec![[values, &coins.elements(PAD)].concat()];
        for (seat, seed) in &seeds {
            points.push(Point::seat(*seat));
            vectors.push(Prg::new(seed).elements(values.len() + PAD));
        }
        let vectors: Vec<&[Fp]> = vectors.iter().map(Vec::as_slice).collect();

        let head = |seat| [label(context, seat).0, coins.bytes()].concat();
        let mut parcels: Vec<_> = (0..n).map(head).collect();
        for (seat, seed) in &seeds {
            parcels[*seat].extend([SEEDED].iter().chain(&seed.0));
        }
        for &seat in others {
            parcels[seat].reserve_exact(1 + size_of_val(vectors[0]));
            parcels[seat].push(SPELLED_OUT);
        }
        let weights: Vec<_> = others.iter().map(|&seat| lagrange(&points, Point::seat(seat))).collect();
        combine_into(&weights, &vectors, |row, shares| parcels[others[row]].extend_from_slice(Fp::as_bytes(shares)));
        let parcels: Vec<_> = parcels.into_iter().map(Bytes::from).collect();

        let len = values.len().try_into().expect("a dealing has fewer than 2^32 elements");
        let promise = |seat| if holders.contains(&seat) { hash(&parcels[seat]) } else { Digest::default() };
        let mut commitment = Commitment { len, hashes: (0..n).map(promise).collect(), check: Vec::new() };
        let fingerprint = commitment.fingerprint();
        let checks: Vec<_> = points.into_iter().zip(vectors).map(|(at, v)| (at, padded(&fingerprint, v))).collect();
        commitment.check = Polynomial::through(&checks).coefficients().to_vec();
        commitment.check.resize(t + 1, Ext::ZERO);
        Self { commitment, parcels }
    }
}

impl Commitment {
    /// Whether this is a commitment to `len` elements shared among `n` seats, with degree t and no more.
    pub fn fits(&self, n: usize, len: usize) -> bool {
        self.len as usize == len && self.hashes.len() == n && self.check.len() == n.saturating_sub(1) / 3 + 1
    }

    /// The length of the wire form of a commitment that [fits](Self::fits) `n` seats.
    pub fn size(n: usize) -> usize {
        3 * size_of::<u32>() + n * size_of::<Digest>() + (n.saturating_sub(1) / 3 + 1) * size_of::<Ext>()
    }

    /// Checks the parcel of `seat` and returns its shares. A seed expands to `self.len` elements, so callers first
    /// check that the commitment [fits](Self::fits) what they expect.
    pub fn unpack(&self, context: &Digest, seat: usize, parcel: &[u8]) -> Result<Shares, ParcelError> {
        let mut shares = match self.contents(context, seat, parcel)? {
            Contents::Seed(seed) => Prg::new(&seed).elements(self.len as usize + PAD),
            Contents::Shares(shares) => shares,
        };
        self.compare(seat, padded(&self.fingerprint(), &shares))?;
        shares.truncate(self.len as usize);
        Ok(shares.into())
    }

    /// Checks a parcel as [`unpack`](Self::unpack) does, without ever holding all that a seed expands to.
    pub fn verify(&self, context: &Digest, seat: usize, parcel: &[u8]) -> Result<(), ParcelError> {
        let print = match self.contents(context, seat, parcel)? {
            Contents::Seed(seed) => {
                let mut stream = Prg::new(&seed);
                self.fingerprint().of_next(self.len as usize, &mut stream) + stream.ext()
            }
            Contents::Shares(shares) => padded(&self.fingerprint(), &shares),
        };
        self.compare(seat, print)
    }

    /// What follows a parcel's label, if it is the parcel that `seat` was promised.
    pub(crate) fn promised<'a>(
        &self,
        context: &Digest,
        seat: usize,
        parcel: &'a [u8],
    ) -> Result<&'a [u8], ParcelError> {
        let rest = parcel.strip_prefix(&label(context, seat).0);
        rest.filter(|_| self.hashes.get(seat) == Some(&hash(parcel))).ok_or(ParcelError::Foreign)
    }

    fn contents(&self, context: &Digest, seat: usize, parcel: &[u8]) -> Result<Contents, ParcelError> {
        let contents = match self.promised(context, seat, parcel)?.get(32..) {
            Some([SEEDED, seed @ ..]) => seed.try_into().ok().map(|seed| Contents::Seed(Seed(seed))),
            Some([SPELLED_OUT, shares @ ..]) => {
                Fp::from_bytes(shares).filter(|shares| shares.len() == self.len as usize + PAD).map(Contents::Shares)
            }
            _ => None,
        };
        contents.ok_or(ParcelError::Faulty)
    }

    fn compare(&self, seat: usize, print: Ext) -> Result<(), ParcelError> {
        let promised = Polynomial::new(self.check.clone()).at(Point::seat(seat));
        if print == promised { Ok(()) } else { Err(ParcelError::Faulty) }
    }

    /// The map that the check polynomial is made with. It depends on every parcel, so the dealer learns it too late.
    pub fn fingerprint(&self) -> Fingerprint {
        let seed = Digest::of("dealing's weights", &(self.len, &self.hashes));
        Fingerprint::new(self.len as usize, &mut Prg::new(&seed.into()))
    }
}

/// The length of the longest parcel that an honest dealer of `len` elements makes.
pub fn longest_parcel(len: usize) -> usize {
    // A label, a salt and a kind come first. A packed piece has no kind and no pad, and so is shorter.
    2 * size_of::<Digest>() + 1 + size_of::<Seed>().max(size_of::<Fp>() * (len + PAD))
}

/// What a parcel for `seat` starts with, and is encrypted under.
pub fn label(context: &Digest, seat: usize) -> Digest {
    Digest::of("parcel's label", &(context, seat))
}

/// The hash that a commitment lists for a parcel.
pub fn hash(parcel: &[u8]) -> Digest {
    Digest::of("parcel", &()).keyed(parcel)
}

fn padded(fingerprint: &Fingerprint, vector: &[Fp]) -> Ext {
    let (values, pad) = vector.split_at(vector.len() - PAD);
    fingerprint.of(values) + Ext { re: pad[0], im: pad[1] }
}
