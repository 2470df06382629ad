//! Learning from a pseudonym's committee that it was enrolled. Members take no upload without an enrolment.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_committee::PublicKey;
use ledgerline_ledger::Enrolment;
use ledgerline_messages::saving::Recall;
use tokio::time::sleep;

use super::links::Links;
use crate::Client;

const PATIENCE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_secs(1);

impl Client {
    /// Whether a driver has ever saved an upload, once t+1 members say the same. They answer only a caller who has its `own` enrolment.
    pub async fn has_uploads(&self, own: Enrolment, driver: PublicKey) -> bool {
        let links = Links::new(self.clone(), own);
        self.ready().await;
        let recall = Recall { driver, from: u64::MAX, seen: Some(self.catch_up().await.state.position()) };
        loop {
            let current = self.replica().current();
            let Ok(partition) = current.state.partition_of(&driver) else { return false };
            let members = Vec::from_iter(partition.committee.members.iter().map(|member| member.id));
            let mut replies =
                FuturesUnordered::from_iter(members.into_iter().map(|id| links.call(id, recall, PATIENCE)));
            let mut counts = [0, 0];
            while let Some(reply) = replies.next().await {
                let Some(has_any) = reply.flatten().map(|recalled| recalled.uploads > 0) else { continue };
                counts[usize::from(has_any)] += 1;
                if counts[usize::from(has_any)] > partition.committee.t() {
                    return has_any;
                }
            }
            sleep(PAUSE).await;
        }
    }
}
