//! Sharings of numbers that nobody knows, after Damgård and Nielsen.

use ledgerline_sharing::Shares;
use ledgerline_sharing::polynomial::Point;

use crate::exchange::Round;
use crate::note::Purpose;
use crate::{Context, Halt};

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
