//! The clock by which an endpoint stamps what it sends.

use std::time::Duration;

use tokio::time::Instant;

/// Runs on while the machine is suspended, as its peers' clocks do. Or all that it sent afterwards would seem late to them.
pub(crate) struct Stamps {
    began: Instant,
    began_after_boot: Option<Duration>,
}

impl Stamps {
    pub fn new() -> Self {
        Self {
            began: Instant::now(),
            began_after_boot: since_boot().filter(|_| crate::simulator::installed().is_none()),
        }
    }

    pub fn now(&self) -> Duration {
        let elapsed = self.began_after_boot.and_then(|began| Some(since_boot()?.saturating_sub(began)));
        elapsed.unwrap_or_else(|| self.began.elapsed())
    }
}

#[cfg(target_os = "linux")]
fn since_boot() -> Option<Duration> {
    rustix::time::clock_gettime(rustix::time::ClockId::Boottime).try_into().ok()
}

#[cfg(not(target_os = "linux"))]
fn since_boot() -> Option<Duration> {
    None
}
