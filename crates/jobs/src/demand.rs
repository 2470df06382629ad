//! Telling the log which derived columns a job has had to work out for itself.

use std::sync::Arc;

use ledgerline_ledger::{Demand, Entry, Kind, Signed};
use tokio::time::sleep;

use super::post::Post;
use super::work::Leg;

/// Tells the log of the sets that a round could read, unless it knows, or the partition is too small to store any.
pub(super) async fn demand(post: Arc<Post>, leg: Arc<Leg>) {
    let node = &post.work.node;
    let rows = node.replica().current().state.partition(post.partition).map_or(0, |it| it.extent.rows);
    if rows < node.network().parameters().row_group_rows() {
        return;
    }
    sleep(post.turn(&post.work.id.0)).await;
    let current = node.replica().current();
    let figures = leg.round.figures().map(|figures| Kind::Figures(figures.rate));
    let kinds = leg.round.derived_sets().iter().copied().map(Kind::Columns).chain(figures);
    let demands = kinds.map(|kind| Demand { kind, made_ms: current.tip.moment.time_ms });
    let news = demands.filter(|&demand| current.state.is_news(demand));
    let submit =
        async |demand| node.submit(&Entry::Demand(Signed::new(node.network(), &node.keys().signing, demand))).await;
    futures::future::join_all(Vec::from_iter(news.map(submit))).await;
}
