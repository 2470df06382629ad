//! Calls under way, and a clock that ticks whenever they should have ended. Each tick lets more begin, so slow owners cost some
//! seconds, and never set the pace.

use futures::future::{BoxFuture, Either, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::Transport;

pub(super) struct Flight<'a, T, F> {
    transport: &'a T,
    /// What should move between two ticks.
    bytes: usize,
    tick: BoxFuture<'a, ()>,
    /// How many there have been.
    pub ticks: usize,
    pub calls: FuturesUnordered<F>,
}

pub(super) enum Event<V> {
    Ended(V),
    Tick,
}

impl<'a, T: Transport, F: Future> Flight<'a, T, F> {
    pub fn new(transport: &'a T, bytes: usize) -> Self {
        Self { transport, bytes, tick: transport.pause(bytes).boxed(), ticks: 0, calls: FuturesUnordered::new() }
    }

    /// What happens next, unless no call is under way.
    pub async fn next(&mut self) -> Option<Event<F::Output>> {
        match select(self.calls.next(), &mut self.tick).await {
            Either::Left((ended, _)) => ended.map(Event::Ended),
            Either::Right(_) => {
                (self.tick, self.ticks) = (self.transport.pause(self.bytes).boxed(), self.ticks + 1);
                Some(Event::Tick)
            }
        }
    }
}
