//! Replacing a book that cannot be opened, as for a sector that never reads.
//!
//! The failure may be passing, and may have struck every copy. So the file stays in its place until other nodes have proved all
//! of the book's records, and those are on disk.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_disk::Result;
use tokio::time::{sleep, timeout};

use super::histories::Title;
use super::upkeep::PAGE;
use crate::{Node, blocking};

const LOOK: Duration = Duration::from_secs(10);
/// How long one page is looked for.
const SEARCH: Duration = Duration::from_secs(120);

/// Replaces each book that has failed at two looks running.
pub async fn run(node: &Arc<Node>) -> Infallible {
    let mut failed = Vec::new();
    loop {
        sleep(LOOK).await;
        let own = node.clone();
        let failing = blocking(move || own.log.histories.unreadable()).await;
        let lasting = failing.iter().filter(|title| failed.contains(*title));
        for error in join_all(lasting.map(|&title| reprint(node, title))).await.into_iter().filter_map(Result::err) {
            tracing::warn!(%error, "cannot replace a book that does not read");
        }
        failed = failing;
    }
}

/// Gives up if nobody has some record.
async fn reprint(node: &Arc<Node>, title: Title) -> Result<()> {
    let (current, own) = (node.caught_up().await, node.clone());
    let (Some(base), Ok(whole)) = (title.base(&current.state), current.state.history(title.history())) else {
        return Ok(());
    };
    let mut next = base.count();
    let mut reprint = blocking(move || own.log.histories.begin_reprint(title, &base)).await?;
    while next < whole.count() {
        let Ok(page) = timeout(SEARCH, node.follower.records(title.history(), next, PAGE)).await else { return Ok(()) };
        next += page.len() as u64;
        reprint = blocking(move || reprint.append(page).map(|()| reprint)).await?;
    }
    tracing::warn!(?title, "a book does not read, and has been fetched anew");
    let own = node.clone();
    blocking(move || own.log.histories.install(title, reprint)).await
}
