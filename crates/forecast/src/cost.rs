//! Disk and traffic. `docs/reference/sizing.md` says where each constant comes from.

use ledgerline_committee::Class;
use ledgerline_ledger::{Extent, Partition};
use serde::Serialize;

use crate::Scenario;
use crate::repair_sessions::{
    CPU_SECONDS_A_PARCEL, ELEMENT_BYTES, OVERHEAD, PART, dealt_by_the_crew, mbit, seconds_a_part, seconds_alone,
    sent_for_each,
};

/// Stored elements, with their seals.
const ROW: f64 = 178.0;
const HEADER: f64 = 515.0;
const SEAL_KEY: f64 = 355.0;
const PACKED_ROW: f64 = 4.25;
/// Those of a summary, and of a key.
const SUMMARY: f64 = 5.25e6;
const KEY: f64 = 5.0;
/// What a summary has besides for the median driver, in all and for each driver, while it has room for them all.
const DRIVERS_COUNTS: f64 = 4.2e6;
const DRIVERS_TOTALS: f64 = 1024.0;
const MOST_DRIVERS: f64 = 182_272.0;
/// Elements as a driver deals them.
const DEALT_ROW: f64 = 485.0;
const DEALT_HEADER: f64 = 513.0;
const TAG_BYTES: f64 = 16.0;
const PAPERS_BYTES: f64 = 750.0;
/// What a key table's directory has of a driver.
const ACCOUNT_BYTES: f64 = 140.0;
/// From the draw to the first part, and from the last to Release.
const CEREMONY_SECONDS: f64 = 8.0;
/// A median's measured bytes a trip at n = 13, over the 22.4 elements that one product sends there.
const MEDIAN_BYTES: f64 = 1_500.0 / 22.4;

/// What a node needs. Traffic is what it sends, averaged over all nodes, and it receives as much.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Cost {
    /// The trips that the network holds.
    pub trips: f64,
    /// What counts against a partition's bound: its rows that are not retired, of which those of short uploads count for more.
    pub partition_size: f64,
    /// How many seats fall vacant before it is repaired.
    pub vacancies_to_repair: u32,
    /// The disk for one seat.
    pub disk_bytes: f64,
    /// The disk for an old seat and a new one.
    pub disk_bytes_in_a_handoff: f64,
    /// How often a partition is handed over, repairs included.
    pub handoffs_a_day: f64,
    /// How long a handoff takes if no job runs meanwhile.
    pub urgent_seconds: f64,
    /// How long a repair takes, which goes at a third of its speed while a job runs.
    pub repair_seconds: f64,
    /// How long an epoch's handoff takes, which is the same.
    pub routine_seconds: f64,
    /// The cores that handoffs keep busy, on average.
    pub handoff_cores: f64,
    /// The mean rate that keeps up with the handoffs.
    pub handoff_mbit: f64,
    /// The mean rate at which drivers' parcels arrive. This is only received.
    pub intake_mbit: f64,
    /// For one median over all trips.
    pub median_bytes: f64,
}

impl Cost {
    /// From a departure. It takes a quarter of the grace period to miss a member, a quarter between registrations, and the whole for the registration.
    pub(crate) fn hours_to_repair(&self, scenario: &Scenario) -> f64 {
        (1.5 * scenario.grace.as_secs_f64() + self.repair_seconds) / 3600.0
    }

    pub(crate) fn of(scenario: &Scenario) -> Self {
        let [nodes, partitions, n, t] =
            [scenario.nodes, scenario.partitions(), scenario.committee, scenario.t()].map(f64::from);
        // A contribution opens a logbook, and unless contributions crowd, it is a batch with a key of its own.
        let (trips, rows, archives) =
            (scenario.all_trips(), scenario.rows_each(), scenario.indexed() < scenario.rows());
        let contributions = scenario.indexed() / rows / partitions;
        // It then also hands over its window's packs, and two generations of its summary and of its key table.
        let of_archive = |elements: f64| if archives { elements } else { 0.0 };
        let own_drivers = scenario.drivers() / partitions;
        let totals = if own_drivers <= MOST_DRIVERS { DRIVERS_COUNTS + own_drivers * DRIVERS_TOTALS } else { 0.0 };
        let drivers = of_archive(2.0 * own_drivers);
        let elements = contributions * (rows * (ROW + of_archive(PACKED_ROW)) + HEADER + SEAL_KEY);
        let elements = elements + of_archive(2.0 * (SUMMARY + totals)) + drivers * KEY;
        let papers_bytes = contributions * (rows * TAG_BYTES + PAPERS_BYTES) + drivers * ACCOUNT_BYTES;
        let disk_bytes = elements * ELEMENT_BYTES + papers_bytes;
        let extent =
            Extent { rows: (contributions * rows) as u64, logbooks: contributions as u64, ..Extent::default() };
        let partition_size = extent.bulk() as f64;
        let vacancies_to_repair = 1 + Partition::spare_seats(scenario.committee as usize) as u32;

        let (parcels, parts) = (sent_for_each(scenario), elements / PART);
        let handoff_bytes = parts * PART * parcels * ELEMENT_BYTES * OVERHEAD;
        let seconds = |busy: f64| {
            let speeds = [(1.0 - busy, 1.0), (busy, Class::Repair.share_beside(Class::Job))]
                .map(|(time, share)| time / seconds_a_part(scenario, share));
            let moving = parts / speeds.iter().sum::<f64>();
            // A newcomer fetches the papers too.
            let fetching = mbit(papers_bytes) / scenario.link_mbit;
            CEREMONY_SECONDS + fetching + seconds_alone(scenario, 1.0) * parts.min(1.0) + moving
        };
        let handoffs_a_day = scenario.handoffs_an_epoch(vacancies_to_repair) * 24.0 / scenario.epoch_hours();
        let each_second = partitions * handoffs_a_day / 86_400.0 / nodes;
        let dealt_bytes = (rows * DEALT_ROW + DEALT_HEADER) * (n - t) * ELEMENT_BYTES;
        Self {
            trips,
            partition_size,
            vacancies_to_repair,
            disk_bytes,
            disk_bytes_in_a_handoff: 2.0 * disk_bytes,
            handoffs_a_day,
            urgent_seconds: seconds(0.0),
            repair_seconds: seconds(scenario.busy),
            routine_seconds: seconds(scenario.busy),
            handoff_cores: parts * parcels * CPU_SECONDS_A_PARCEL * each_second,
            handoff_mbit: mbit(handoff_bytes) * each_second,
            intake_mbit: mbit(dealt_bytes) * scenario.intake / 3600.0 / nodes,
            median_bytes: trips * MEDIAN_BYTES * (2.0 * t + dealt_by_the_crew(t)) / nodes,
        }
    }
}
