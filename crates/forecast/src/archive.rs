//! What an archive adds to a node's disk and traffic, and to the risk of loss. `docs/reference/sizing.md` says where each constant comes from.

use ledgerline_ledger::{ENOUGH_SLOTS, SLOTS};
use serde::Serialize;

use crate::odds::{at_least, ever, leavers};
use crate::repair_sessions::{dealt_by_the_crew, mbit};
use crate::scenario::HOURS_A_YEAR;
use crate::{Cost, Scenario};

const DAY_SECONDS: f64 = 86_400.0;
/// The rows of an object, and how many of its fragments give it back.
pub(crate) const OBJECT_ROWS: f64 = 262_144.0;
const NEEDED: f64 = 256.0;
/// What an object has for a row, with its tag, and for an upload; and what headers and paths add to its fragments.
const ROW_BYTES: f64 = 48.0;
const LISTING_BYTES: f64 = 177.0;
const WRAPPING: f64 = 1.1;
const STRIPE_BYTES: f64 = 131_072.0;
/// Each further member repairs at so many fewer fragments, and the first t shirk. Nobody repairs for so long after a storm.
const LATER_BY: f64 = 4.0;
const HOURS_WITHOUT_REPAIR: f64 = 2.0;

/// Bytes a row, over a committee of 22: to pack it and compare, to encrypt or decrypt it, to count it into the summary, to unpack it
/// for all of the summary's pages, and to read it in a dated median.
const PACKING: f64 = 411e3;
const CIPHER: f64 = 72e3;
const COUNTING: f64 = 636e3;
const FOR_PAGES: f64 = 21.0 * (111e3 + CIPHER);
const READING: f64 = 225e3;
/// The same for a row of the window in a filtered median, and the bytes of a job that reads the summary, and of testing an upload.
const SCANNING: f64 = 2_940.0;
const LOOKING_UP: f64 = 220e6;
const TESTING: f64 = 6e6;
/// The elements that a product sends in such a committee.
const A_PRODUCT_OF_22: f64 = 40.25;
/// How full reading keeps the links, and how full packing kept them beside jobs and uploads. See journal/archives-pace.md.
const USE: f64 = 0.68;
const USE_IN_ARCHIVING: f64 = 0.09;

/// A day's jobs: on the summary, on the window, and on 40 million archived trips.
const JOBS: [f64; 3] = [200.0, 98.0, 2.0];
const TRIPS_READ: f64 = 40e6;
/// The drivers for each contribution an hour, and the part of as many who join in a year. Each needs a new phone once a year.
const DRIVERS: f64 = 40.0;
const NEWCOMERS: f64 = 0.4;
/// The part of all rows that is withdrawn in a year.
const WITHDRAWN: f64 = 0.01;

/// What a network's archive holds, and what it takes. Traffic is what the mean node sends, in Mbit/s.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Archive {
    /// The rows that are retired into it.
    pub rows: f64,
    /// How many objects those make.
    pub objects: f64,
    /// The fragments on a node with as many slots as any.
    pub disk_bytes: f64,
    /// For repairing fragments, and reading them for drivers.
    pub fragments_mbit: f64,
    /// For packing, encrypting, checking and counting rows, and for subtracting withdrawn ones.
    pub archiving_mbit: f64,
    /// How many times the intake a committee could archive between its handoffs. Under one, uploads are in the end refused.
    pub pace: f64,
    /// For testing uploads, for the log, and for 300 jobs a day.
    pub other_mbit: f64,
    /// How long a dated median takes over 40 million archived trips, if no committee is handed over meanwhile.
    pub reading_seconds: f64,
    /// A bound on the yearly chance that any object is lost.
    pub loss: f64,
}

impl Scenario {
    /// The drivers who have ever contributed.
    pub(crate) fn drivers(&self) -> f64 {
        DRIVERS * self.intake * (1.0 + NEWCOMERS * self.after.as_secs_f64() / 3600.0 / HOURS_A_YEAR)
    }
}

impl Archive {
    /// `None` until the partitions have outgrown their windows.
    pub(crate) fn of(scenario: &Scenario, cost: &Cost) -> Option<Self> {
        let [nodes, partitions, n, t] =
            [scenario.nodes, scenario.partitions(), scenario.committee, scenario.t()].map(f64::from);
        let (each, indexed) = (scenario.rows_each(), scenario.indexed());
        let rows = Some(scenario.rows() - indexed).filter(|&rows| rows > 0.0)?;
        let (objects, bytes) = (rows / OBJECT_ROWS, rows * (ROW_BYTES + LISTING_BYTES / each) * WRAPPING);
        let (uploads_a_day, slots) = (24.0 * scenario.intake, SLOTS as f64);
        let a_node = |bytes_a_day: f64| mbit(bytes_a_day) / DAY_SECONDS / nodes;
        let scale = (2.0 * t + dealt_by_the_crew(t)) / A_PRODUCT_OF_22;

        // A repair reads the object, and writes what is missing. A slot waits an hour for its absent owner.
        let (full, due) = (slots * (-scenario.churn).exp(), (ENOUGH_SLOTS as f64 + 1800.0 / nodes.sqrt()).min(slots));
        let left = due.min(full * (1.0 - 1.0 / nodes));
        let repairs_a_day = 24.0 * scenario.turnover() / (full / left).ln();
        let readers_a_day = scenario.drivers() * (1.0 + n * WITHDRAWN) / 365.0;
        let reading = readers_a_day * objects / partitions * STRIPE_BYTES;

        let read = rows.min(TRIPS_READ / scenario.trips_each * each);
        let jobs = JOBS[0] * partitions * LOOKING_UP + JOBS[1] * indexed * SCANNING + JOBS[2] * read * READING;
        let archiving = uploads_a_day * each * (PACKING + 2.0 * CIPHER + COUNTING);
        let subtracting = WITHDRAWN * rows / 365.0 * (FOR_PAGES + COUNTING);
        let between_handoffs = (DAY_SECONDS - cost.handoffs_a_day * cost.repair_seconds).max(0.0);
        let capacity = partitions * n * scenario.link_mbit * USE_IN_ARCHIVING * between_handoffs;
        let log = uploads_a_day * nodes * 2.0 * (230.0 + 73.0 * n);
        Some(Self {
            rows,
            objects,
            disk_bytes: (slots / nodes).ceil() * bytes / NEEDED,
            fragments_mbit: a_node(bytes * (1.0 + (full - left) / NEEDED) * repairs_a_day + reading),
            archiving_mbit: a_node(scale * (archiving + subtracting)),
            pace: capacity / mbit(scale * (archiving + subtracting)),
            other_mbit: a_node(scale * (jobs + uploads_a_day * TESTING) + log),
            reading_seconds: mbit(scale * read * READING) / (partitions * n * scenario.link_mbit * USE),
            loss: ever(lost_in_a_storm(scenario, due - LATER_BY * t), objects * scenario.storms_a_year),
        })
    }
}

/// The chance that a storm loses an object with so many fragments. Colluders say that they hold theirs, and withhold them.
fn lost_in_a_storm(scenario: &Scenario, fragments: f64) -> f64 {
    let [nodes, honest, storm] = [scenario.nodes, scenario.honest_nodes(), scenario.storm].map(f64::from);
    let (clump, withheld) = ((SLOTS as f64 / nodes).ceil(), SLOTS as f64 * (1.0 - honest / nodes));
    let (owners, needed) = (((fragments - withheld) / clump) as u32, (NEEDED / clump).ceil() as u32);
    let exposure = scenario.churn * HOURS_WITHOUT_REPAIR - (-storm / honest.max(1.0)).ln_1p();
    at_least(&leavers(owners, exposure), (owners + 1).saturating_sub(needed))
}
