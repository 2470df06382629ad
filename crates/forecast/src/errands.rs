//! How fast errands go, by the rules of the node's `keeping/pace.rs` and the figures of `ledgerline-lab bench handoff`.

use crate::Scenario;

pub const ELEMENT_BYTES: f64 = 8.0;
/// The elements in one attempt.
pub const PART: f64 = 262_144.0;
/// All nodes' CPU for each part's worth of elements that is sent.
pub const CPU_SECONDS_A_PARCEL: f64 = 1.0 / 45.0;
/// The part of that CPU which is spent one step after another, where each member has a core of its own.
const SERIAL: f64 = 0.1;
/// For joining, the plan and the pieces, the sums, the fingerprints, endorsing, opening and adopting.
const ROUND_TRIPS: f64 = 5.0;
/// A leader adds lanes, from two up to four, only while parts take less than this.
const BRISK_SECONDS: f64 = 0.4;
const FEWEST_LANES: f64 = 2.0;
const LANES: f64 = 4.0;
const LONGEST_REST_SECONDS: f64 = 3.0;

/// The time between one part and the next, if the leader rests `deference` times as long as it works.
pub fn seconds_a_part(scenario: &Scenario, deference: f64) -> f64 {
    let [n, t] = [scenario.committee, scenario.t()].map(f64::from);
    let one_part = mbit(PART * ELEMENT_BYTES) / scenario.link_mbit;
    // A sender uploads the part once, and then each of the crew deals a slice to all but itself and the t who get seeds.
    let dealt = 2.0 * t / (t + 1.0);
    let cpu = CPU_SECONDS_A_PARCEL * sent_for_each(scenario);
    let alone = one_part * (1.0 + dealt) + cpu * SERIAL * 13.0 / n + ROUND_TRIPS * scenario.round_trip.as_secs_f64();
    if deference > 0.0 {
        return alone + LONGEST_REST_SECONDS.min(alone * deference);
    }
    // Every member sends in its turn, and has one core for it. In a repair the same nodes are senders and receivers.
    let lanes = if alone > BRISK_SECONDS { FEWEST_LANES } else { LANES };
    (alone / lanes).max(one_part * sent_for_each(scenario) / n).max(cpu / n)
}

/// The elements that a transfer sends for each one stored: t+1 senders' pieces, and the crew's dealings of their sums.
pub fn sent_for_each(scenario: &Scenario) -> f64 {
    let t = f64::from(scenario.t());
    (t + 1.0) + dealt_by_the_crew(t)
}

/// For each element that goes through kings.
pub fn dealt_by_the_crew(t: f64) -> f64 {
    (2.0 * t + 1.0) * 2.0 * t / (t + 1.0)
}

pub fn mbit(bytes: f64) -> f64 {
    bytes * 8.0 / 1e6
}
