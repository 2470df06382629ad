//! Disk and traffic. `docs/sizing.md` says where each constant comes from.

use serde::Serialize;

use crate::Scenario;

const ELEMENT_BYTES: f64 = 8.0;
/// Stored elements, with their seals.
const ROW: f64 = 128.0;
const HEADER: f64 = 517.0;
const SEAL_KEY: f64 = 255.0;
/// Elements as a driver deals them.
const DEALT_ROW: f64 = 294.0;
const DEALT_HEADER: f64 = 513.0;
/// Rows for each trip, on synthetic trips.
const PADDING: f64 = 1.11;
/// What rounding up to a multiple of four adds to a short run, on average.
const ROUNDING_ROWS: f64 = 1.5;
const TAG_BYTES: f64 = 16.0;
const PAPERS_BYTES: f64 = 750.0;
const ERRAND_ELEMENTS: f64 = 262_144.0;
/// A transfer's measured bytes over those of its parcels alone, at n = 13.
const TRANSFER_OVERHEAD: f64 = 362.0 / 360.0;
/// A median's measured bytes a trip at n = 13, over the 72 elements that one product sends there.
const MEDIAN_BYTES: f64 = 5_000.0 / 72.0;

/// What a node needs. Traffic is what it sends, averaged over all nodes, and it receives as much.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Cost {
    /// The trips that the network holds.
    pub trips: f64,
    /// The disk for one seat.
    pub disk_bytes: f64,
    /// The disk for an old seat and a new one.
    pub disk_bytes_in_a_handoff: f64,
    /// How often a partition is handed over, repairs included.
    pub handoffs_a_day: f64,
    /// How long a handoff takes with the links to itself, if it is not restarted.
    pub handoff_seconds: f64,
    /// The mean rate that keeps up with the handoffs.
    pub handoff_mbit: f64,
    /// The mean rate at which drivers' parcels arrive. This is only received.
    pub intake_mbit: f64,
    /// For one median over all trips.
    pub median_bytes: f64,
}

impl Cost {
    pub(crate) fn of(scenario: &Scenario) -> Self {
        let [nodes, partitions, n, t] =
            [scenario.nodes, scenario.partitions(), scenario.committee, scenario.t()].map(f64::from);
        let each = scenario.trips_each;
        let trips = scenario.trips as f64 + scenario.intake * scenario.after.as_secs_f64() / 3600.0 * each;
        // A contribution opens a logbook, and unless contributions crowd, it is a batch with a key of its own.
        let rows = (each * PADDING).max(each + ROUNDING_ROWS).max(4.0);
        let (contributions, elements) = (trips / each / partitions, rows * ROW + HEADER + SEAL_KEY);
        let disk_bytes = contributions * (elements * ELEMENT_BYTES + rows * TAG_BYTES + PAPERS_BYTES);

        // t+1 members deal, and t of each dealing's parcels are only seeds.
        let handoff_bytes = contributions * elements * (t + 1.0) * (n - t) * ELEMENT_BYTES * TRANSFER_OVERHEAD;
        // Errands run one after another, so a handoff goes at the pace of one dealer. So does a rescue.
        let errands = contributions * elements / ERRAND_ELEMENTS;
        let handoffs_a_day = scenario.handoffs_an_epoch() * 24.0 / scenario.epoch_hours();
        let dealt_bytes = (rows * DEALT_ROW + DEALT_HEADER) * (n - t) * ELEMENT_BYTES;
        Self {
            trips,
            disk_bytes,
            disk_bytes_in_a_handoff: 2.0 * disk_bytes,
            handoffs_a_day,
            handoff_seconds: mbit(handoff_bytes) / (t + 1.0) / scenario.link_mbit
                + errands * scenario.errand.as_secs_f64(),
            handoff_mbit: mbit(handoff_bytes) * partitions * handoffs_a_day / 86_400.0 / nodes,
            intake_mbit: mbit(dealt_bytes) * scenario.intake / 3600.0 / nodes,
            median_bytes: trips * MEDIAN_BYTES * (2.0 * t + 1.0) * (n - t - 1.0) / nodes,
        }
    }
}

fn mbit(bytes: f64) -> f64 {
    bytes * 8.0 / 1e6
}
