//! Which uploads a study takes, and when it runs. The log reads this without planning any question.

use std::fmt;
use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use chrono::{Datelike, Months};
use serde::ser::SerializeMap;
use serde::{Deserialize, Serialize, Serializer};

use crate::days::{date_of, day_of};
use crate::{Days, Refusal};

/// The first day of 2042, on which no trip can begin.
const END_OF_TRIPS: u32 = 26_298;
/// That of the year 10000, which no reader of dates need take.
const END_OF_DATES: u32 = 2_932_897;

/// Some adjacent ranges of the hash of drivers' pseudonyms, all of them reserved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    /// The number of the first.
    pub first: u8,
    /// How many.
    pub count: u8,
}

impl Sample {
    /// All drivers are cut into so many equal ranges.
    pub const RANGES: u8 = 128;
    /// The first so many are reserved.
    pub const RESERVED: u8 = 32;
    const SHIFT: u32 = u64::BITS - Self::RANGES.ilog2();

    /// The range that a hash falls in.
    pub fn range_of(hash: u64) -> u8 {
        (hash >> Self::SHIFT) as u8
    }

    /// The numbers of its ranges.
    pub fn ranges(self) -> Range<u8> {
        self.first..self.first.saturating_add(self.count)
    }

    /// The hashes in them.
    pub fn hashes(self) -> RangeInclusive<u64> {
        let start = |range: u8| u64::from(range.min(Self::RESERVED)) << Self::SHIFT;
        start(self.first)..=start(self.ranges().end).saturating_sub(1)
    }

    /// Whether both have some range.
    pub fn meets(self, other: Self) -> bool {
        self.first < other.ranges().end && other.first < self.ranges().end
    }

    /// Its share of all drivers, in lowest terms.
    pub fn fraction(self) -> String {
        let twos = self.count.trailing_zeros().min(Self::RANGES.ilog2());
        format!("{}/{}", self.count >> twos, Self::RANGES >> twos)
    }
}

impl fmt::Display for Sample {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} of the drivers (", self.fraction())?;
        match self.count {
            1 => write!(f, "range {})", self.first),
            _ => write!(f, "ranges {} to {})", self.first, self.ranges().end.saturating_sub(1)),
        }
    }
}

/// The length of a standing study's periods.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Every {
    /// From Monday.
    Week,
    /// From its first day.
    Month,
}

impl Every {
    /// How many make a year.
    pub fn most_runs(self) -> u8 {
        if self == Self::Week { 52 } else { 12 }
    }

    /// The first day of the period that has some day.
    pub fn start(self, day: u32) -> u32 {
        day.saturating_sub(match self {
            Self::Week => date_of(day).weekday().num_days_from_monday(),
            Self::Month => date_of(day).day0(),
        })
    }

    fn after(self, start: u32, periods: u32) -> u32 {
        match self {
            Self::Week => start.saturating_add(7 * periods),
            Self::Month => date_of(start).checked_add_months(Months::new(periods)).map_or(u32::MAX, day_of),
        }
    }
}

impl fmt::Display for Every {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(if *self == Self::Week { "week" } else { "month" })
    }
}

/// The periods of a standing study.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Schedule {
    /// Their length.
    pub every: Every,
    /// The day on which the first begins.
    pub first: u32,
    /// How many there are.
    pub runs: u8,
}

impl Schedule {
    /// Drivers have so many days after a period to save its trips.
    pub const GRACE_DAYS: u32 = 3;

    /// Each of them, in order.
    pub fn periods(self) -> impl Iterator<Item = Days> {
        let start = move |index: u32| self.every.after(self.first, index);
        (0..self.runs.into()).map(move |index| Days { first: start(index), end: start(index + 1) })
    }

    /// From a period's first day until the one on which it is run.
    pub fn with_grace(period: Days) -> Days {
        Days { end: period.end.saturating_add(Self::GRACE_DAYS), ..period }
    }
}

/// Which days a study is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum When {
    /// It runs once, on the trips that were saved on these.
    Saved(Days),
    /// It stands, and only its runs have answers.
    Every(Schedule),
    /// It is a standing study's run, which the log itself asks for.
    Run {
        /// That study's job.
        series: [u8; 32],
        /// It takes the trips that began on these days, by their drivers' clocks.
        period: Days,
    },
    /// The same, on a sample. A `Run` on one is of earlier rules, and read only what was saved until it was due.
    SampledRun {
        /// That study's job.
        series: [u8; 32],
        /// It takes the trips that began on these days.
        period: Days,
        /// The day on which it is made, in UTC. It reads what was saved from its period's start until then.
        day: u32,
    },
}

/// What a study says at its top.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Frame {
    /// Or else it reads the whole pool.
    pub sample: Option<Sample>,
    /// Its days.
    pub when: When,
}

impl Frame {
    /// Refuses one that no file can say. Anybody may send a request.
    pub fn check(&self) -> Result<(), Refusal> {
        let is_sound = match self.when {
            When::Saved(days) => days.first < days.end && days.end <= END_OF_DATES,
            When::Run { period, .. } => period.first < period.end && period.end <= END_OF_TRIPS,
            When::SampledRun { period, day, .. } => {
                period.first < period.end && (period.end..END_OF_DATES).contains(&day) && period.end <= END_OF_TRIPS
            }
            When::Every(schedule @ Schedule { every, first, runs }) => {
                (1..=every.most_runs()).contains(&runs)
                    && first < END_OF_TRIPS
                    && every.start(first) == first
                    && schedule.periods().all(|period| period.end <= END_OF_TRIPS)
            }
        };
        let is_reserved = self.sample.is_none_or(|it| it.count > 0 && it.ranges().end <= Sample::RESERVED);
        (is_sound && is_reserved).then_some(()).ok_or(Refusal::Study("its sample or its days are out of range"))
    }

    /// Its schedule, if it stands.
    pub fn schedule(&self) -> Option<Schedule> {
        if let When::Every(schedule) = self.when { Some(schedule) } else { None }
    }

    /// A run's period. A standing study is planned as its first run.
    pub fn period(&self) -> Option<Days> {
        match self.when {
            When::Saved(_) => None,
            When::Every(schedule) => schedule.periods().next(),
            When::Run { period, .. } | When::SampledRun { period, .. } => Some(period),
        }
    }

    /// The job of the standing study that it is a run of.
    pub fn series(&self) -> Option<[u8; 32]> {
        match self.when {
            When::Run { series, .. } | When::SampledRun { series, .. } => Some(series),
            When::Saved(_) | When::Every(_) => None,
        }
    }

    /// The days whose uploads it reads, likewise.
    pub fn saved(&self) -> Days {
        match self.when {
            When::Saved(days) => days,
            When::SampledRun { period, day, .. } => Days { end: day.saturating_add(1), ..period },
            _ => self.period().filter(|_| self.sample.is_some()).map_or(Days::ALL, Schedule::with_grace),
        }
    }

    /// Those that it reads in any of its runs, if it is approved on some day. Any that are overdue are then made at once.
    pub fn reach_from(&self, today: u32) -> Days {
        let (reach, stands) = (self.reach(), self.schedule().is_some());
        Days { end: reach.end.max(if stands { today.saturating_add(1) } else { 0 }), ..reach }
    }

    /// The same if each run is made in time.
    pub fn reach(&self) -> Days {
        let last = self.schedule().and_then(|it| it.periods().last()).filter(|_| self.sample.is_some());
        last.map_or(self.saved(), |last| Days { end: Schedule::with_grace(last).end, ..self.saved() })
    }

    /// What it says, a sentence a line.
    pub fn description(&self) -> Vec<String> {
        let grace = Schedule::GRACE_DAYS;
        let mut lines = match self.when {
            When::Saved(_) => Vec::new(),
            When::Run { period, .. } | When::SampledRun { period, .. } => {
                vec![format!("It takes only the trips that began {period}.")]
            }
            When::Every(Schedule { every, first, runs }) => vec![format!(
                "It is a standing study: one approval has it run {runs} times, for each {every} from {}. Each run is {grace} \
                 days after its {every}, and takes only the trips that began in that. The first is described.",
                date_of(first)
            )],
        };
        let saved = match self.when {
            When::Every(Schedule { every, .. }) => format!("from each {every}'s start until its run"),
            When::SampledRun { period, day, .. } => {
                format!("from {} until this run, on {}", date_of(period.first), date_of(day))
            }
            _ => self.saved().to_string(),
        };
        lines.extend(match self.sample {
            Some(sample) => Some(format!(
                "It takes only a sample: the trips that {sample} saved {saved}. Counts and totals are not scaled up."
            )),
            None => (self.saved() != Days::ALL).then(|| format!("It takes only the trips that were saved {saved}.")),
        });
        lines
    }
}

/// Its fields go beside a question's or an answer's. Each pair has a first and a last.
impl Serialize for Frame {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let dates = |days: Days| [days.first, days.end.saturating_sub(1)].map(|day| date_of(day).to_string());
        let mut map = serializer.serialize_map(None)?;
        if let Some(sample) = self.sample {
            map.serialize_entry("sample", &sample.fraction())?;
            map.serialize_entry("ranges", &[sample.first, sample.ranges().end.saturating_sub(1)])?;
        }
        match self.when {
            When::Saved(days) => map.serialize_entry("saved", &dates(days))?,
            When::Every(Schedule { every, first, runs }) => {
                map.serialize_entry("every", &every)?;
                map.serialize_entry("from", &date_of(first).to_string())?;
                map.serialize_entry("runs", &runs)?;
            }
            When::Run { series, period } | When::SampledRun { series, period, .. } => {
                map.serialize_entry("series", &ledgerline_sharing::Digest(series).to_string())?;
                map.serialize_entry("period", &date_of(period.first).to_string())?;
                map.serialize_entry("started", &dates(period))?;
                self.sample.iter().try_for_each(|_| map.serialize_entry("saved", &dates(self.saved())))?;
            }
        }
        map.end()
    }
}
