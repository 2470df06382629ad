//! How many drivers a sample has on its own days. The state counts them only over all time, so this reads the partitions' histories.

use std::collections::HashSet;
use std::time::Duration;

use ledgerline_ledger::{Event, History, Ranges, Record, Snapshot, State, sample_range};
use ledgerline_query::{Days, Frame, Sample, When};

use super::{Futile, Sampled};
use crate::Follower;

/// With so many times the uploads that a figure needs, a sample is taken to have the drivers.
const PLENTY: u64 = 100;
/// A history whose keepers are away must not keep a study from being asked, or signed.
const PATIENCE: Duration = Duration::from_secs(20);
const PAGE: u32 = 64;

impl Futile {
    /// Fails for a sample that runs once, if too few of its drivers have an upload that it could count.
    pub async fn check_turnout(follower: &Follower, current: &Snapshot, frame: Option<Frame>) -> Result<(), Self> {
        let Some(frame @ Frame { sample: Some(sample), when: When::Saved(days) }) = frame else { return Ok(()) };
        let network = follower.replica().network();
        let needed = network.parameters().min_drivers;
        if Sampled::of(network, current, frame).is_none_or(|it| it.own.logbooks >= PLENTY * u64::from(needed)) {
            return Ok(());
        }
        match tokio::time::timeout(PATIENCE, drivers(follower, &current.state, (sample, days), needed)).await {
            Ok(drivers) if drivers < needed => Err(Self::TooFewInSample(drivers, needed)),
            _ => Ok(()),
        }
    }
}

/// It stops at `enough`.
async fn drivers(follower: &Follower, state: &State, (sample, days): (Sample, Days), enough: u32) -> u32 {
    let (countable, mut positions, mut found) = (state.countable(sample, days), Ranges::default(), HashSet::new());
    countable.values().for_each(|own| positions.add(own));
    for partition in state.partitions() {
        let history = History::Partition(partition.id);
        let count = state.history(history).map_or(0, |it| it.count());
        for stretch in positions.as_slice() {
            let mut next = first_from(follower, history, count, stretch.start).await;
            while next < count {
                let page = follower.records(history, next, PAGE).await;
                next = if page.iter().all(|it| it.position.0 < stretch.end) { next + page.len() as u64 } else { count };
                for Record { position, event, .. } in page {
                    let Event::Saved { batch, .. } = event else { continue };
                    let counts =
                        |driver: &_| countable.get(&sample_range(driver)).is_some_and(|it| it.contains(position.0));
                    found.extend(
                        batch.uploads.iter().filter(|it| !it.runs.is_empty()).map(|it| it.driver).filter(counts),
                    );
                }
                if found.len() >= enough as usize {
                    return enough;
                }
            }
        }
    }
    found.len() as u32
}

/// The index of a history's first record at or after a position.
async fn first_from(follower: &Follower, history: History, count: u64, position: u64) -> u64 {
    let (mut low, mut high) = (0, count);
    while low < high {
        let middle = low.midpoint(high);
        if follower.records(history, middle, 1).await[0].position.0 < position {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    low
}
