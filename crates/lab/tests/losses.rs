//! What a member that is lost in the middle of a task costs, in virtual time.

use std::time::Duration;

use ledgerline_lab::sim::TIMEOUT;
use ledgerline_lab::trial::{Trial, Workload};

const LAG: Duration = Duration::from_millis(2);

/// The longest that any one place's loss, at any of several moments, delays the others.
fn worst_delay(workload: Workload, links_break: bool) -> Duration {
    let trial = Trial::calm(4, 7, workload);
    let (calm, places) = (trial.run().unwrap().finished_at, trial.start().sim.cast.task.places());
    let delay = |(lost, at): (usize, Duration)| {
        let mut running = trial.start();
        if links_break {
            running.sim.kill_at(at, LAG, lost)
        } else {
            running.sim.crash_at(at, lost)
        }
        let others: Vec<_> = running.honest.iter().copied().filter(|&place| place != lost).collect();
        assert!(running.sim.finish(&others, TIMEOUT * 100));
        running.judge().unwrap();
        running.sim.now().saturating_sub(calm)
    };
    let moments = (0..places).flat_map(|lost| (0..6).map(move |sixth| (lost, calm * sixth / 6)));
    moments.map(delay).max().unwrap()
}

const WORKLOADS: [Workload; 2] = [Workload::Products { rows: 5 }, Workload::Transfer { len: 5 }];

#[test]
fn a_member_whose_links_break_costs_no_timeout() {
    for workload in WORKLOADS {
        let delay = worst_delay(workload, true);
        assert!(delay < TIMEOUT / 2, "{workload:?}: {delay:?}");
    }
}

#[test]
fn a_member_that_vanishes_in_silence_costs_a_few_timeouts() {
    for workload in WORKLOADS {
        let delay = worst_delay(workload, false);
        assert!(delay < TIMEOUT * 9, "{workload:?}: {delay:?}");
    }
}

#[test]
fn a_member_whose_links_break_after_it_has_answered_the_roll_call_is_left_out_of_the_plan() {
    // The roll call waits half a timeout for the member that is away.
    let finished_at = |away: usize, lost: Option<usize>| {
        let mut running = Trial::calm(7, 7, WORKLOADS[0]).start();
        running.sim.keep_away(away);
        lost.into_iter().for_each(|lost| running.sim.kill_at(TIMEOUT / 4, LAG, lost));
        let others = Vec::from_iter((0..7).filter(|&place| place != away && Some(place) != lost));
        assert!(running.sim.finish(&others, TIMEOUT * 100));
        running.sim.now()
    };
    let away = (0..7).min_by_key(|&away| finished_at(away, None)).unwrap();
    for lost in (0..7).filter(|&lost| lost != away) {
        let at = finished_at(away, Some(lost));
        assert!(at < TIMEOUT * 3, "losing {lost}: {at:?}");
    }
}
