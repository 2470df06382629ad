//! Telling the log that a job must wait for a rescue, so that it holds no place meanwhile.

use std::sync::Arc;

use ledgerline_ledger::{Deferral, Entry, Ranges, Rejection, Signed, Snapshot};
use ledgerline_seat::cuts::Term;
use tokio::time::sleep;

use super::REPEAT;
use super::post::{Post, Rows};

/// Speaks if a round scans batches that a summary counts, and the committee has yet to be given those. Others come first, and soon.
///
/// A job that `looks_up` is cut as a scan only until the summary has come.
pub(super) async fn defer(post: Arc<Post>, rows: Arc<Rows>, looks_up: bool) {
    let (node, job) = (&post.work.node, post.work.id);
    if rows.cuts.iter().any(|cut| matches!(cut.term, Term::LookedUp(_))) {
        return;
    }
    let mut read = Ranges::default();
    rows.cuts.iter().for_each(|cut| read.add(&cut.batches));
    let due = |current: &Arc<Snapshot>| {
        let (partition, first) = (current.state.partition(post.partition).ok()?, read.iter().next()?);
        let is_due = read.meets(&partition.awaited_bulk())
            && !(looks_up && partition.may_rescue_summary(current.state.roster()))
            && current.state.jobs().under_way().any(|it| it.0.id == job && it.0.may_be_deferred());
        is_due.then_some(Deferral { job, partition: post.partition, tenure: post.tenure, first })
    };
    loop {
        let word = Signed::new(node.network(), &node.keys().signing, node.replica().until(due).await);
        if node.submit(&Entry::Deferral(word)).await != Err(Rejection::NotDue) {
            return;
        }
        sleep(REPEAT).await;
    }
}
