//! Sharings of numbers that nobody knows, after Damgård and Nielsen.

use ledgerline_sharing::polynomial::Point;
use ledgerline_sharing::{Digest, Fp, Prg, Seed, Shares};
use zeroize::Zeroizing;

use crate::exchange::Round;
use crate::note::Purpose;
use crate::{Context, Halt};

/// Random sharings that one attempt has made ahead of time, for [kings](Context::supply) in a later one. They cannot be
/// copied, so each member brings them to one attempt at most, and none after a restart. Two crews always share an honest
/// member, and without its tribute the others' stay veiled.
pub struct Randoms(Shares);

/// What stays in memory of [`Randoms`] that have been put away. It cannot be copied or stored, and they are nothing without it.
pub struct Voucher {
    key: Seed,
    hash: Digest,
}

impl Randoms {
    /// Makes so many lots, of `len` each.
    pub async fn lots(cx: &mut Context, count: usize, len: usize) -> Result<Vec<Self>, Halt> {
        Ok(cx.random(count * len).await?.pieces(count).into_iter().map(Self).collect())
    }

    /// Encrypts them under a fresh key, for a disk that anybody may read, roll back or damage.
    pub fn put_away(self) -> (Voucher, Vec<u8>) {
        let (key, mut bytes) = (Seed::fresh(), Fp::as_bytes(&self.0).to_vec());
        Prg::new(&key).xor(&mut bytes);
        (Voucher { key, hash: hash(&bytes) }, bytes)
    }

    pub(super) fn into_shares(self) -> Shares {
        self.0
    }
}

impl Voucher {
    /// The sharings, if these are the bytes that were put away.
    pub fn redeem(self, mut bytes: Vec<u8>) -> Option<Randoms> {
        (hash(&bytes) == self.hash).then(|| Prg::new(&self.key).xor(&mut bytes))?;
        Fp::from_bytes(&Zeroizing::new(bytes)).map(|elements| Randoms(elements.into()))
    }
}

fn hash(bytes: &[u8]) -> Digest {
    Digest::of("lot that is put away", &()).keyed(bytes)
}

impl Context {
    /// Shares `count` uniform field elements, in one step.
    ///
    /// Any t+1 columns of a Vandermonde matrix with t+1 rows are invertible, so that matrix turns the crew's 2t+1
    /// dealings into t+1 uniform vectors, whatever t of them hold.
    pub async fn random(&mut self, count: usize) -> Result<Shares, Halt> {
        let (crew, yields) = (self.crew(), self.task().committee.t() + 1);
        let len = count.div_ceil(yields);
        let mine = crew.contains(&self.place()).then(|| self.coins.elements(len));
        let mine = mine.map(|values| self.uttered(Purpose::Randoms, values));
        let dealings = self.deal(Round::new(Purpose::Randoms, &crew, len), mine).await?;
        let row = |power| Vec::from_iter(crew.iter().map(|&dealer| Point::seat(dealer).x().pow(power)));
        let mut all = Shares::combine_each(&Vec::from_iter((0..yields as u64).map(row)), &dealings).into_vec();
        all.truncate(count);
        Ok(all.into())
    }
}
