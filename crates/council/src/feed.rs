//! Turns the blocks on this member's disk into the stream that the node reads.
//!
//! The stream reads the disk at the node's pace, so a slow node holds up the member's votes only once it has a whole [backlog](crate::Config::backlog), and a node that
//! has lost its own state can start again from any height.

use std::sync::Arc;
use std::time::{Duration, Instant};

use commonware_actor::Feedback;
use commonware_codec::DecodeExt;
use commonware_consensus::Reporter;
use commonware_consensus::marshal::Update;
use commonware_consensus::types::Height;
use commonware_parallel::Sequential;
use commonware_utils::{Acknowledgement, sys_rng};
use tokio::sync::{mpsc, watch};

use crate::chain::{Finalization, Link, Marshal};
use crate::inquiry::{Inquirer, Question};
use crate::pool::Pool;
use crate::scheme::Scheme;
use crate::{Block, Certificate, CertifiedBlock, Header, Stage};

/// Blocks that were fetched backwards, by their hashes, come without finalizations. Asking the others for one in this
/// many keeps their certificates short.
const RUN: usize = 16;
const PATIENCE: Duration = Duration::from_millis(500);

/// Hears of each final block once it is safely on disk.
#[derive(Clone)]
pub struct Settler {
    pub pool: Arc<Pool>,
    pub settled: watch::Sender<u64>,
}

impl Reporter for Settler {
    type Activity = Update<Link>;

    fn report(&mut self, update: Update<Link>) -> Feedback {
        if let Update::Block(link, acknowledgement) = update {
            self.pool.settle(link.inner().block().header.round, &link.inner().names(), Instant::now());
            self.settled.send_modify(|settled| *settled = link.inner().block().header.height.max(*settled));
            acknowledgement.acknowledge();
        }
        Feedback::Ok
    }
}

pub struct Feed {
    pub marshal: Marshal,
    pub settled: watch::Receiver<u64>,
    pub inquirer: Inquirer,
    pub scheme: Scheme,
    /// The height from which the marshal counts.
    pub base: u64,
    /// The height of the last block that it has sent.
    pub sent: watch::Sender<u64>,
    /// See [`crate::pruning`].
    pub skipped: watch::Receiver<u64>,
}

impl Feed {
    /// Sends every block from `height` to the term's last, but for those that the node has got past. It returns only if the disk fails it.
    pub async fn run(mut self, mut height: u64, out: mpsc::Sender<CertifiedBlock>) {
        loop {
            self.send_from(height, &out).await;
            let skipped = *self.skipped.borrow();
            if skipped <= *self.sent.borrow() {
                return;
            }
            height = skipped + 1;
            self.sent.send_replace(skipped);
        }
    }

    /// Returns at the first block that is not on the disk.
    async fn send_from(&mut self, mut height: u64, out: &mpsc::Sender<CertifiedBlock>) -> Option<()> {
        loop {
            let first = self.block(height).await?;
            let (headers, finalization) = self.run_from(first.header).await?;
            let mut first = Some(first);
            for later in 1..=headers.len() {
                let block = match first.take() {
                    Some(block) => block,
                    None => self.block(height).await?,
                };
                let certificate = Certificate::new(&finalization, headers[later..].to_vec());
                let last = block.header.stage != Stage::Within;
                if out.send(CertifiedBlock { block, certificate }).await.is_err() || last {
                    // A member votes whether or not anybody reads, and until the others have the last block too.
                    return std::future::pending().await;
                }
                self.sent.send_replace(height);
                height += 1;
            }
        }
    }

    async fn block(&mut self, height: u64) -> Option<Block> {
        self.settled.wait_for(|settled| *settled >= height).await.ok()?;
        Some(self.marshal.get_block(Height::new(height - self.base)).await?.inner().block().clone())
    }

    /// The headers from `last` up to the first that has a finalization of its own, and that finalization.
    async fn run_from(&mut self, mut last: Header) -> Option<(Vec<Header>, Finalization)> {
        let mut headers = Vec::new();
        loop {
            headers.push(last);
            let finalization = match self.marshal.get_finalization(Height::new(last.height - self.base)).await {
                None if headers.len().is_multiple_of(RUN) => self.fetch_finalization(&last).await,
                stored => stored,
            };
            match finalization {
                Some(finalization) => return Some((headers, finalization)),
                None => last = self.block(last.height + 1).await?.header,
            }
        }
    }

    async fn fetch_finalization(&mut self, header: &Header) -> Option<Finalization> {
        let mut answers = self.inquirer.ask(&Question::Finalization { height: header.height - self.base }, PATIENCE);
        loop {
            if let Ok(finalization) = Finalization::decode(answers.next().await?.1)
                && finalization.proposal.payload.0 == header.digest().0
                && finalization.verify(&mut sys_rng(), &self.scheme, &Sequential)
            {
                return Some(finalization);
            }
        }
    }
}
