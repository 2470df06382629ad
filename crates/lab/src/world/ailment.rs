//! Ways in which a machine is slow though nothing on it has failed.

use std::ops::Range;
use std::time::Duration;

use super::kernel;
use super::system::now;

/// What slows a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ailment {
    /// Its process is frozen throughout.
    Stopped,
    /// It is frozen for the first so many milliseconds, runs for the second, and so on. Each spell is up to a fifth off.
    Pausing(u64, u64),
    /// The same for its line, while it runs on.
    Dropping(u64, u64),
    /// Its host takes a third of its time in short slices, and about every 12 s freezes it for 1 to 5 s.
    Starved,
    /// Its work takes so many times as long.
    Crowded(u32),
    /// Its line has so many kbit/s.
    Narrow(u64),
}

/// What a machine has, and what it was like before.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Case {
    ailment: Ailment,
    since: Duration,
    crowding: u32,
    kbit_s: u64,
}

/// Cures a machine, and gives it any new ailment.
pub fn afflict(machine: usize, ailment: Option<Ailment>) {
    let case = kernel::with(|kernel| {
        kernel.wake(machine);
        let it = &mut kernel.machines[machine];
        if let Some(Case { crowding, kbit_s, .. }) = it.case.take() {
            (it.is_paused, it.line.side, it.crowding, it.line.kbit_s) = (false, 0, crowding, kbit_s);
        }
        it.case = Some(Case { ailment: ailment?, since: now(), crowding: it.crowding, kbit_s: it.line.kbit_s });
        match ailment? {
            Ailment::Stopped => it.is_paused = true,
            Ailment::Crowded(times) => it.crowding = (it.crowding + 1) * times - 1,
            Ailment::Narrow(kbit_s) => it.line.kbit_s = kbit_s,
            Ailment::Pausing(..) | Ailment::Dropping(..) | Ailment::Starved => return it.case,
        }
        None
    });
    if let Some(case) = case {
        alternate(machine, case);
    }
}

/// Freezes a machine or lets it run, and comes back to do the other for as long as the case lasts.
fn alternate(machine: usize, case: Case) {
    kernel::with(|kernel| {
        if kernel.machines[machine].case != Some(case) {
            return;
        }
        let it = &mut kernel.machines[machine];
        match case.ailment {
            Ailment::Dropping(..) => it.line.side = if it.line.side == 0 { 1 + machine as u8 } else { 0 },
            _ => it.is_paused ^= true,
        }
        let is_away = it.is_paused || it.line.side != 0;
        kernel.wake(machine);
        let mut pick = |range: Range<u64>| range.start + kernel.coins.below(range.end - range.start);
        let about = |ms: u64| ms * 4 / 5..ms * 6 / 5 + 1;
        let spell = match (case.ailment, is_away) {
            (Ailment::Pausing(away, _) | Ailment::Dropping(away, _), true) => about(away),
            (Ailment::Pausing(_, back) | Ailment::Dropping(_, back), false) => about(back),
            (_, true) if pick(0..80) == 0 => 1000..5000,
            (_, true) => about(50),
            (_, false) => about(100),
        };
        let end = now() + Duration::from_millis(pick(spell));
        kernel.at(end, move || alternate(machine, case));
    });
}
