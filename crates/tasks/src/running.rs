//! What a worker's owner holds of it.

use std::sync::{Arc, Mutex, OnceLock};

use ledgerline_client::lock;
use ledgerline_committee::Place;
use ledgerline_sharing::Digest;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::Instant;

/// What a worker tells its owner. See [`Event`](ledgerline_committee::Event).
pub enum Report<O> {
    /// An attempt has succeeded.
    Done {
        /// The hash of its transcript.
        name: Digest,
        /// Who coordinated it.
        coordinator: Place,
        /// This member's share of the result.
        output: O,
    },
    /// See [`Event::Lacking`](ledgerline_committee::Event::Lacking).
    Lacking,
    /// See [`Event::Inconclusive`](ledgerline_committee::Event::Inconclusive).
    Inconclusive,
    /// See [`Event::Excused`](ledgerline_committee::Event::Excused).
    Excused,
    /// An honest coordinator's attempt has messages that no link carries, and so will the next one's.
    TooLong,
}

/// When a member begins to coordinate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    /// When its turn comes.
    InTurn,
    /// At once, because it is catching up with others who are done, or turns have led nowhere.
    Behind,
    /// Never, and it serves nobody any longer either.
    Over,
}

/// A worker at work. Keep it after its result, for other members may need it to get theirs.
pub struct Running<O> {
    pub(crate) reports: mpsc::Receiver<Report<O>>,
    pub(crate) again: watch::Sender<Pace>,
    pub(crate) news: Arc<Notify>,
    pub(crate) aftermath: watch::Receiver<Aftermath>,
    pub(crate) missed: watch::Receiver<Vec<Place>>,
    pub(crate) roll: Arc<Mutex<Vec<Place>>>,
    pub(crate) stake: Arc<OnceLock<Instant>>,
    pub(crate) lingers: bool,
}

impl<O> Drop for Running<O> {
    fn drop(&mut self) {
        if !self.lingers {
            self.coordinate_at(Pace::Over);
        }
    }
}

/// See [`Worker::aftermath`](ledgerline_committee::Worker::aftermath).
pub type Aftermath = Option<Vec<(Place, Place)>>;

impl<O> Running<O> {
    /// The next report.
    pub async fn next(&mut self) -> Report<O> {
        match self.next_unless_dead().await {
            Some(report) => report,
            None => std::future::pending().await,
        }
    }

    /// The same, or `None` if the worker has panicked or never had its key.
    pub async fn next_unless_dead(&mut self) -> Option<Report<O>> {
        self.reports.recv().await
    }

    /// Has the worker coordinate, in its turn, until it gets another result.
    pub fn coordinate(&self) {
        self.coordinate_at(Pace::InTurn);
    }

    /// The same, at either pace.
    pub fn coordinate_at(&self, pace: Pace) {
        self.again.send_replace(pace);
    }

    /// What becomes of this member's own attempt at the others, once it has its result.
    pub fn aftermath(&self) -> watch::Receiver<Aftermath> {
        self.aftermath.clone()
    }

    /// Whom the worker has [missed](ledgerline_committee::Worker::missed) for half a minute.
    pub fn missed(&self) -> watch::Receiver<Vec<Place>> {
        self.missed.clone()
    }

    /// The places in the last plan that this member has made. No other can have its result.
    pub fn roll(&self) -> Vec<Place> {
        lock(&self.roll).clone()
    }

    /// Ends the worker without its lingering, because no other member needs it any more.
    pub fn end(self) {
        drop(self.without_lingering());
    }

    /// Has it [end](Self::end) so whenever this is dropped.
    #[must_use]
    pub fn without_lingering(mut self) -> Self {
        self.lingers = false;
        self
    }

    /// Says that work since some time may have to be done again without a member. The more that is, the longer a silent one is waited for.
    pub fn stake(&self, since: Instant) {
        _ = self.stake.set(since);
    }

    /// Has the worker tell the coordinators who are calling the roll that what it holds has changed.
    pub fn refresh(&self) {
        self.news.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last order that a worker has when its owner has let go.
    fn after_dropping(prepare: fn(Running<()>) -> Running<()>) -> Pace {
        let ((again, orders), (_, reports)) = (watch::channel(Pace::InTurn), mpsc::channel(1));
        let (aftermath, missed) = (watch::channel(None).1, watch::channel(Vec::new()).1);
        let (news, roll, stake) = Default::default();
        drop(prepare(Running { reports, again, news, aftermath, missed, roll, stake, lingers: true }));
        *orders.borrow()
    }

    #[test]
    fn a_worker_that_is_not_to_linger_is_ended_however_it_is_dropped() {
        assert!(after_dropping(Running::without_lingering) == Pace::Over);
        assert!(after_dropping(|running| running) == Pace::InTurn);
    }
}
