//! Offering a partition's total for one round to whichever committee is above.

use std::sync::Arc;

use futures::future::join_all;
use ledgerline_committee::Committee;
use ledgerline_ledger::Snapshot;
use ledgerline_sharing::Shares;
use ledgerline_tasks::spill::Stowed;

use super::collector::until_summed;
use super::cover::{SendSums, Sums};
use super::post::Post;
use super::slot::Slot;
use super::stopwatch::Phase;
use super::tree::Tree;
use super::work::{Duty, Leg, Work};

/// Begins once the member has done what it can of the chunks, and never ends. `children` are the totals of the partitions below.
pub(super) async fn offer(post: &Post, leg: &Leg, tree: &Tree, sums: &Sums, children: &[Arc<Slot<Stowed<Shares>>>]) {
    let &Post { ref work, ref committee, place, partition, .. } = post;
    let parent = tree.parent(partition);
    // A member that lacks a chunk's rows, or was left out of it, may yet be dealt its sums.
    let completed = || join_all(sums.gaps().into_iter().map(|index| sums.covers(index)));
    let offer_to = |above: Committee| async move {
        let announce = async {
            completed().await;
            until_summed(work, leg.number, &tree.children(partition), children).await;
            work.say_ready(&above, partition, leg.number);
        };
        let send = async {
            join_all(children.iter().map(|child| child.first())).await;
            if !children.is_empty() {
                post.stopwatch.end(leg.number, Phase::Gather);
            }
            let (len, trusts_receivers) = (leg.round.sums(), work.trust(parent, &above));
            let total = SendSums { len, sums: sums.clone(), children: Some(children.to_vec()), trusts_receivers };
            let task = work.task(leg, Duty::Transfer(partition, tree.digest()), &above, Some(committee));
            let (completed, sending) = (completed(), work.tasks.start(task, above.n() + place, total));
            if !completed.await.is_empty() {
                sending.refresh();
            }
            std::future::pending::<()>().await
        };
        tokio::join!(announce, send);
    };
    work.whenever(|current: &Snapshot| Work::committee(current, parent), offer_to).await;
}
