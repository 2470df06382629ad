//! How fast repair sessions go, by the rules of the node's `repairer/window.rs`. The constants are fitted to the runs in `tests/simulation/fit.rs`.

use crate::Scenario;

pub const ELEMENT_BYTES: f64 = 8.0;
/// The elements in one attempt.
pub const PART: f64 = 262_144.0;
/// All nodes' CPU for each part's worth of elements that is sent.
pub const CPU_SECONDS_A_PARCEL: f64 = 0.1;
/// The bytes on the wire, with notes and headers, over those of the parcels alone.
pub const OVERHEAD: f64 = 1.1;
/// How full the links are while every one has something to carry. Bytes meet at some receivers, and leave others waiting.
const USE: f64 = 0.92;
/// For joining, the plan and the pieces, the sums, the fingerprints, endorsing, opening and adopting.
const ROUND_TRIPS: f64 = 5.0;
/// A leader has as many parts under way as arrive in this time, within these bounds.
const WINDOW_SECONDS: f64 = 8.0;
const LEAST_WINDOW: f64 = 2.0;
const MOST_WINDOW: f64 = 24.0;

/// The time between one part and the next, if repair sessions have some `share` of each member's link and core.
pub fn seconds_a_part(scenario: &Scenario, share: f64) -> f64 {
    // Every member sends in its turn. In a repair the same nodes are senders and receivers.
    let parcels = sent_for_each(scenario) / f64::from(scenario.committee);
    let busy = parcels * (seconds_a_parcel(scenario) / USE).max(CPU_SECONDS_A_PARCEL) / share;
    let window = (WINDOW_SECONDS / busy).clamp(LEAST_WINDOW, MOST_WINDOW);
    (seconds_alone(scenario, share) + (window - 1.0) * busy) / window
}

/// How long a part takes if no other is under way.
pub fn seconds_alone(scenario: &Scenario, share: f64) -> f64 {
    let t = f64::from(scenario.t());
    // A sender uploads the part once, and then each of the crew deals a slice to all but itself and the t who get seeds.
    let parcels = 1.0 + 2.0 * t / (t + 1.0);
    parcels * (seconds_a_parcel(scenario) + CPU_SECONDS_A_PARCEL) / share
        + ROUND_TRIPS * scenario.round_trip.as_secs_f64()
}

fn seconds_a_parcel(scenario: &Scenario) -> f64 {
    mbit(PART * ELEMENT_BYTES * OVERHEAD) / scenario.link_mbit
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
