//! Taking anybody's [marks](Trail) into the log, at a member of the council.

use std::sync::Mutex;
use std::time::Duration;

use ledgerline_client::Gatherer;
use ledgerline_ledger::{Item, Trail};
use ledgerline_messages::wire::Mark;
use tokio::time::{Instant, sleep_until};

use crate::{Node, lock};

/// A member offers one item in this time at most, however many ask.
const SPACING: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Marks {
    gatherer: Gatherer<()>,
    offered: Mutex<Option<Instant>>,
}

impl Marks {
    pub async fn take(&self, node: &Node, Mark(mark): Mark) -> Option<Trail> {
        node.chamber.seat()?;
        let offer = |root| async move {
            let last = *lock(&self.offered);
            if let Some(last) = last {
                sleep_until(last + SPACING).await;
            }
            *lock(&self.offered) = Some(Instant::now());
            node.offer(Item::Mark(root));
        };
        Some(self.gatherer.add(mark, offer).await.0)
    }
}
