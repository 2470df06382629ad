//! The protocols that everything else is made of.

mod accounts;
mod crew_only;
mod kings;
mod multiply;
mod proof;
mod random;
mod seal;
mod transfer;

use ledgerline_sharing::Fp;

pub use self::crew_only::{Fallback, FallbackCause};
pub(crate) use self::crew_only::{Sharing, combine_result};
pub use self::kings::WORTH_KINGS;
pub use self::multiply::{Borrower, Lender};
pub(crate) use self::proof::longest_kit;
pub use self::seal::{SealKey, SealedTable, rescue, rescue_through_kings};
pub use self::transfer::{transfer, transfer_by_dealing, transfer_memory, transfer_through_kings};
use crate::note::Purpose;
use crate::{Place, Plan, Task};

/// What the opening of a check shows.
pub(crate) struct Judgement {
    pub culprits: Vec<Place>,
    /// Whether the result rests on one of them.
    pub spoilt: bool,
}

/// Judges a check from t+1 right shares of its opening. Members and strangers alike use this, so they cannot disagree.
pub(crate) fn judge(
    purpose: Purpose,
    task: &Task,
    plan: &Plan,
    shares: &[(Place, impl AsRef<[Fp]>)],
) -> Option<Judgement> {
    match purpose {
        Purpose::ProofCheck => proof::judge(&plan.crew(task), shares),
        Purpose::Differences => transfer::judge(task, plan, shares),
        _ => None,
    }
}
