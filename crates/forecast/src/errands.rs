//! How fast errands go, by the rules of the node's `keeping/pace.rs` and the figures of `ledgerline-lab bench handoff`.

use crate::Scenario;

pub const ELEMENT_BYTES: f64 = 8.0;
/// The elements in one attempt.
pub const PART: f64 = 262_144.0;
/// All nodes' CPU for one part, over its 45 parcels at n = 13.
pub const CPU_SECONDS_A_PARCEL: f64 = 1.0 / 45.0;
/// The part of that CPU which is spent one step after another, where each member has a core of its own.
const SERIAL: f64 = 0.1;
/// For joining, the plan and the dealings, the fingerprints, endorsing, opening and adopting.
const ROUND_TRIPS: f64 = 4.5;
/// A leader adds lanes, up to four, only while parts take less than this.
const BRISK_SECONDS: f64 = 0.4;
const LANES: f64 = 4.0;
const LONGEST_REST_SECONDS: f64 = 3.0;

/// The time between one part and the next, if the leader rests `deference` times as long as it works.
pub fn seconds_a_part(scenario: &Scenario, deference: f64) -> f64 {
    let [n, t] = [scenario.committee, scenario.t()].map(f64::from);
    // Each of the t+1 dealers sends a parcel to all but the t who get seeds.
    let upload = mbit(PART * ELEMENT_BYTES * (n - t)) / scenario.link_mbit;
    let cpu = CPU_SECONDS_A_PARCEL * (t + 1.0) * (n - t);
    let alone = upload + cpu * SERIAL * 13.0 / n + ROUND_TRIPS * scenario.round_trip.as_secs_f64();
    if deference > 0.0 || alone > BRISK_SECONDS {
        return alone + LONGEST_REST_SECONDS.min(alone * deference);
    }
    // With the lanes full, every member deals in its turn, and has one core for it.
    (alone / LANES).max(upload * (t + 1.0) / n).max(cpu / n)
}

pub fn mbit(bytes: f64) -> f64 {
    bytes * 8.0 / 1e6
}
