//! What a forecast starts from.

use std::time::Duration;

pub(crate) const HOURS_A_YEAR: f64 = 365.0 * 24.0;

/// Rows for each trip, on synthetic trips.
const PADDING: f64 = 1.11;
/// What rounding up to a multiple of four adds to a short run, on average.
const ROUNDING_ROWS: f64 = 1.5;

const MOST_NODES: u32 = 100_000;
/// A charter allows no more.
const LARGEST_COMMITTEE: u32 = 31;
const LARGEST_COUNCIL: u32 = 256;

/// Who works together against the cooperative. They never leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Colluders {
    /// So many nodes, spread over the member groups as evenly as can be, which is how the cap hinders them least.
    Nodes(u32),
    /// Every node of so many member groups.
    Groups(u32),
}

/// A network, its load, and what it has to withstand.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// The roster. Whoever leaves is replaced by an honest newcomer.
    pub nodes: u32,
    /// Member groups, of equal size.
    pub groups: u32,
    /// The adversary.
    pub colluders: Colluders,
    /// n = 3t+1.
    pub committee: u32,
    /// The council's seats.
    pub council: u32,
    /// The time between two draws of all committees.
    pub epoch: Duration,
    /// How long a node has to answer a registration.
    pub grace: Duration,
    /// The part of the honest nodes that vanish in an hour, disks and all.
    pub churn: f64,
    /// How many honest nodes vanish at once in a storm.
    pub storm: u32,
    /// How often that happens.
    pub storms_a_year: f64,
    /// The trips that are stored to begin with.
    pub trips: u64,
    /// Contributions an hour.
    pub intake: f64,
    /// For how long those have been coming, on top of `trips`.
    pub after: Duration,
    /// The mean number of trips in a contribution.
    pub trips_each: f64,
    /// If older rows are archived: how many are not, over all partitions.
    pub indexed_rows: Option<u64>,
    /// What a node can send and receive, each, in Mbit/s.
    pub link_mbit: f64,
    /// Between two nodes.
    pub round_trip: Duration,
    /// The part of the time in which some job is running, and handoffs give way.
    pub busy: f64,
}

/// Why there is no forecast for a scenario.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ScenarioError {
    #[error("a committee has 3t+1 seats, from 4 to 31, such as 4, 7, 13 or 31; {0} is not one of those")]
    CommitteeSize(u32),
    #[error("{what} must be from {least} to {most}")]
    OutOfRange { what: &'static str, least: String, most: String },
}

impl Scenario {
    pub(crate) fn check(&self) -> Result<(), ScenarioError> {
        if self.committee % 3 != 1 || !(4..=LARGEST_COMMITTEE).contains(&self.committee) {
            return Err(ScenarioError::CommitteeSize(self.committee));
        }
        within("the number of nodes", self.nodes, self.committee, MOST_NODES)?;
        within("the number of groups", self.groups, 1, self.nodes)?;
        within("the council's size", self.council, self.committee, self.nodes.min(LARGEST_COUNCIL))?;
        match self.colluders {
            Colluders::Nodes(nodes) => within("the number of colluders", nodes, 0, self.nodes)?,
            Colluders::Groups(groups) => within("the number of colluding groups", groups, 0, self.groups)?,
        }
        within("the size of a storm", self.storm, 0, self.honest_nodes())?;
        within("the number of storms a year", self.storms_a_year, 0.0, HOURS_A_YEAR)?;
        within("churn, in percent an hour,", self.churn * 100.0, 0.0, 100.0)?;
        within("an epoch, in seconds,", self.epoch.as_secs_f64(), 1.0, HOURS_A_YEAR * 3600.0)?;
        within("the grace period, in seconds,", self.grace.as_secs_f64(), 1.0, 86_400.0)?;
        within("the intake", self.intake, 0.0, 1e9)?;
        within("the trips in a contribution", self.trips_each, 1.0, 1e6)?;
        within("the time with a job running, in percent,", self.busy * 100.0, 0.0, 100.0)?;
        within("the link, in Mbit/s,", self.link_mbit, 0.01, 1e6)
    }

    pub(crate) fn t(&self) -> u32 {
        self.committee / 3
    }

    /// All that have been contributed.
    pub(crate) fn all_trips(&self) -> f64 {
        self.trips as f64 + self.intake * self.after.as_secs_f64() / 3600.0 * self.trips_each
    }

    /// The rows of a contribution, with its padding.
    pub(crate) fn rows_each(&self) -> f64 {
        (self.trips_each * PADDING).max(self.trips_each + ROUNDING_ROWS).max(4.0)
    }

    pub(crate) fn rows(&self) -> f64 {
        self.all_trips() / self.trips_each * self.rows_each()
    }

    /// How many are not retired. Each partition's window is half an object too long, on average.
    pub(crate) fn indexed(&self) -> f64 {
        let beyond = f64::from(self.partitions()) * crate::archive::OBJECT_ROWS / 2.0;
        self.indexed_rows.map_or(self.rows(), |window| self.rows().min(window as f64 + beyond))
    }

    /// How many committees sit at once.
    pub fn partitions(&self) -> u32 {
        (self.nodes * 9 / (10 * self.committee)).max(1)
    }

    /// The part of a handoff in which a vacancy starts it over. Later it carries on, if it has a member to spare.
    pub(crate) fn undecided(&self) -> f64 {
        if self.t() > 1 { 0.5 } else { 1.0 }
    }

    pub(crate) fn honest_nodes(&self) -> u32 {
        self.nodes
            - match self.colluders {
                Colluders::Nodes(nodes) => nodes,
                Colluders::Groups(groups) => {
                    (u64::from(groups) * u64::from(self.nodes) / u64::from(self.groups)) as u32
                }
            }
    }

    /// How often an honest member's seat falls vacant in an hour, storms included.
    pub(crate) fn turnover(&self) -> f64 {
        self.churn + self.storms_a_year / HOURS_A_YEAR * f64::from(self.storm) / f64::from(self.honest_nodes().max(1))
    }

    pub(crate) fn epoch_hours(&self) -> f64 {
        self.epoch.as_secs_f64() / 3600.0
    }

    pub(crate) fn epochs_a_year(&self) -> f64 {
        HOURS_A_YEAR / self.epoch_hours()
    }

    /// A partition's handoffs in an epoch: one for the draw, and one for each so many `vacancies`.
    pub(crate) fn handoffs_an_epoch(&self, vacancies: u32) -> f64 {
        1.0 + f64::from(self.committee) * self.churn * self.epoch_hours() / f64::from(vacancies)
    }
}

fn within<T: PartialOrd + ToString>(what: &'static str, value: T, least: T, most: T) -> Result<(), ScenarioError> {
    let error = || ScenarioError::OutOfRange { what, least: least.to_string(), most: most.to_string() };
    (least <= value && value <= most).then_some(()).ok_or_else(error)
}
