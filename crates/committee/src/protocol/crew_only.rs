//! Attempts in which only the crew holds what is made on the way. Followers read nothing and compute nothing, and are dealt
//! just the result. In a committee of 22 a product then takes 27 elements in place of 40, and a step 210 messages for 315.
//!
//! A check has no share to spare in such an attempt, so one liar can spoil it and not be named. The work then
//! [falls back](Fallback) to ordinary attempts. Those wait for the same crew, so slowness is no reason to.

use std::sync::{Arc, OnceLock};

use ledgerline_sharing::packing::Packing;
use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::{Factor, Field, Fp, Product, Shares};

use super::multiply::{Lender, lending};
use crate::note::Purpose;
use crate::{Context, Halt, Place};

/// Whether some work needs ordinary attempts. The tasks of one chunk of a job share one.
#[derive(Clone, Default)]
pub struct Fallback(Arc<OnceLock<FallbackCause>>);

/// Why it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FallbackCause {
    /// This one of a crew found that the shares of an opening disagree.
    FailedCheck(Place),
    /// This follower was not dealt a result that the crew confirmed.
    Slighted(Place),
    /// The program abstained from this member's own attempt.
    Abstained,
    /// This member's attempt has failed, and the task has had more than there can be liars.
    Failures,
}

impl Fallback {
    /// Whether this member coordinates only ordinary attempts from now on.
    pub fn is_taken(&self) -> bool {
        self.cause().is_some()
    }

    /// The first reason that it had to.
    pub fn cause(&self) -> Option<FallbackCause> {
        self.0.get().copied()
    }

    /// Has it do so.
    pub fn take(&self, cause: FallbackCause) {
        _ = self.0.set(cause);
    }
}

/// How far the crew has got with the result of a crew-only attempt.
#[derive(Default)]
pub(crate) enum Sharing {
    #[default]
    NotYet,
    /// The next dealing of shares is for the followers too.
    Next,
    Dealt(Shares),
    /// The program has said that what was dealt is its result.
    Done,
}

impl Context {
    /// Whether this member follows a crew-only attempt. Its program can then only [await the result](Self::await_result).
    pub fn is_idle(&self) -> bool {
        self.is_crew_only() && self.rank().is_none()
    }

    /// Gives an [idle](Self::is_idle) member its shares of the `len` elements that the crew [shares](Self::share_result).
    pub async fn await_result(&mut self, len: usize) -> Result<Shares, Halt> {
        let result = self.follow_crew(len).await;
        self.sharing = Sharing::Done;
        Ok(result)
    }

    /// Makes products whose outputs, end to end, are all of the result. That saves [sharing](Self::share_result) it afterwards.
    pub async fn multiply_into_result(&mut self, products: &[Product<'_>]) -> Result<Shares, Halt> {
        self.multiply_lent_into_result(&mut lending(products)).await
    }

    /// The same, for products that are [lent](Self::multiply_lent).
    pub async fn multiply_lent_into_result(&mut self, lender: &mut Lender<'_>) -> Result<Shares, Halt> {
        let is_due = self.is_crew_only() && matches!(self.sharing, Sharing::NotYet);
        if is_due {
            self.sharing = Sharing::Next;
        }
        let result = Shares::concat(self.multiply_lent(lender).await?);
        if is_due {
            self.sharing = Sharing::Dealt(result.clone());
        }
        Ok(result)
    }

    /// Returns a sharing of `result` that the followers have too. A program that has a [fallback](crate::Program::fallback)
    /// ends with this. Whatever else it keeps, only those who were not [idle](Self::is_idle) have.
    pub async fn share_result(&mut self, mut result: Shares) -> Result<Shares, Halt> {
        if !self.is_crew_only() {
            return Ok(result);
        } else if matches!(self.sharing, Sharing::NotYet) {
            let one = Factor::ByRun(&[Fp::ONE], &[result.len()]);
            result = self.multiply_into_result(&[Product::sum_each([(&result[..], one)])]).await?;
        }
        match std::mem::replace(&mut self.sharing, Sharing::Done) {
            Sharing::Dealt(dealt) if dealt[..] == result[..] => Ok(result),
            // After this slip in a program, followers would hold another vector under the same name, and be named for it.
            _ => Err(Halt::Abstained),
        }
    }
}

/// A follower's shares of a result of `len` elements, given those of what each of the crew dealt in a step with this purpose.
pub(crate) fn combine_result(len: usize, purpose: Purpose, dealt: &[(Place, &Shares)]) -> Option<Shares> {
    let packing = Packing::new(dealt.len() / 2, len);
    let used = if purpose == Purpose::Sums { packing.slice() } else { len };
    let dealt =
        dealt.iter().map(|(dealer, shares)| Some((*dealer, shares.get(..used)?))).collect::<Option<Vec<_>>>()?;
    Some(match purpose {
        Purpose::Sums => packing.unpack(&Vec::from_iter(dealt.iter().map(|(_, sum)| sum))),
        _ => interpolate(&dealt, Point::SECRET).into(),
    })
}
