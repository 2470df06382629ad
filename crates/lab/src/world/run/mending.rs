//! Keeping a network busy from a storm until its first partition is whole.

use std::time::Duration;

use ledgerline_client::lock;
use ledgerline_ledger::{Ranges, State};

use super::{GLANCE, PATIENCE, Run};
use crate::world::kernel;
use crate::world::promises::Violation;
use crate::world::query::Query;
use crate::world::scenario::{Bustle, Step};
use crate::world::system::now;

const BETWEEN_UPLOADS: Duration = Duration::from_millis(2400);
/// A pause lasts for one of so many glances, and the member then runs for twice as long.
const PAUSES: [u32; 8] = [1, 1, 2, 3, 5, 10, 20, 40];
const OPEN_JOBS: usize = 3;

/// Whether a phase has ended, given the batches that were saved before the storm.
type End = fn(&State, &Ranges) -> Option<bool>;

/// What follows the draw. The repair lasts until every new member holds those batches, and the release until the old have erased them.
const PHASES: [(&str, End); 3] = [
    ("repair", |state, _| Some(state.partitions().next()?.custodies().count() > 1)),
    ("release", |state, bulk| {
        let latest = state.partitions().next()?.custodies().max_by_key(|it| it.tenure)?;
        Some(latest.holders_of_all(bulk).count() == latest.committee.n())
    }),
    ("whole", |state, _| Some(state.partitions().next()?.custodies().count() == 1)),
];

/// A member that keeps pausing.
struct Pauser {
    node: usize,
    /// The length of its pause, while it is in one.
    pause: Option<Duration>,
    until: Duration,
}

impl Run {
    pub(super) fn see_storm_through(&mut self, bustle: Bustle) -> Result<(), Violation> {
        let saved = self.nodes.council.current().state.partitions().next().map_or(0, |it| it.extent.batches);
        let survivors = self.first_members.iter().filter(|node| !self.vanished.contains(node));
        let pausing = survivors.rev().take(if bustle.has_pauses { 2 } else { 0 });
        let mut pausers = Vec::from_iter(pausing.map(|&node| Pauser { node, pause: None, until: now() }));
        let (bulk, mut next_upload, mut drivers) = (Ranges::from(0..saved), now(), 100_000..);
        tracing::info!(pausers = ?Vec::from_iter(pausers.iter().map(|it| it.node)), ?self.vanished, saved, "a storm");
        for (next, has_ended) in PHASES {
            let deadline = now() + PATIENCE;
            while has_ended(&self.nodes.council.current().state, &bulk) != Some(true) {
                if now() >= deadline {
                    return Err(Violation::Stuck(format!("the storm never comes to the phase \"{next}\"")));
                }
                for pauser in pausers.iter_mut().filter(|it| it.until <= now()) {
                    self.take(&pauser.switch())?;
                }
                if bustle.has_uploads && next_upload <= now() {
                    next_upload += BETWEEN_UPLOADS;
                    self.contribute(drivers.next().expect("it has no end"), 12, 0);
                }
                let open = if bustle.has_jobs { lock(&self.clients.record).open().1 } else { OPEN_JOBS };
                (open..OPEN_JOBS).for_each(|_| self.clients.ask(Query::FilteredMedian, None));
                kernel::run_until(now() + GLANCE, || false);
            }
            tracing::info!(next, "a phase of the storm has ended");
            self.take(&Step::Phase(next))?;
        }
        pausers.iter().try_for_each(|it| self.take(&Step::Pause(it.node, false)))
    }
}

impl Pauser {
    fn switch(&mut self) -> Step {
        let spell = match self.pause.take() {
            Some(pause) => 2 * pause,
            None => {
                let pick = kernel::with(|kernel| kernel.coins.below(PAUSES.len() as u64));
                *self.pause.insert(GLANCE * PAUSES[pick as usize])
            }
        };
        self.until = now() + spell;
        Step::Pause(self.node, self.pause.is_some())
    }
}
