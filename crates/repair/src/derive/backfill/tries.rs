//! How long a derived batch is waited for, before it is tried again.
//!
//! The wait doubles, so that it is in the end long enough for any line. But each liar can have one sealing made and keep it from the
//! log. So of the tries that were sealed, only every (t+1)th doubles it.

use std::time::Duration;

use super::FIRST_PATIENCE;

const LONGEST_PATIENCE: Duration = Duration::from_secs(3600);

/// Those that have come to nothing.
#[derive(Default)]
pub struct Tries {
    sealed: u32,
    unsealed: u32,
}

impl Tries {
    pub(crate) fn add(&mut self, was_sealed: bool) {
        *if was_sealed { &mut self.sealed } else { &mut self.unsealed } += 1;
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.sealed + self.unsealed == 0
    }

    /// For the next, beside `t` liars.
    pub(crate) fn patience(&self, t: usize) -> Duration {
        let doublings = self.unsealed + self.sealed / (t as u32 + 1);
        LONGEST_PATIENCE.min(FIRST_PATIENCE * (1 << doublings.min(16)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waits<const TRIES: usize>(t: usize, are_sealed: bool) -> [u64; TRIES] {
        let mut tries = Tries::default();
        [(); TRIES].map(|()| {
            let wait = tries.patience(t);
            tries.add(are_sealed);
            wait.as_secs()
        })
    }

    #[test]
    fn liars_who_seal_by_turns_cost_one_short_wait_each() {
        assert_eq!(waits(7, true), [20; 8]);
    }

    #[test]
    fn the_wait_grows_for_slow_lines_and_for_slow_disks() {
        assert_eq!(waits(7, false), [20, 40, 80, 160, 320, 640, 1280, 2560, 3600]);
        assert_eq!(waits(1, true), [20, 20, 40, 40, 80]);
    }
}
