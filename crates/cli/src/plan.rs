//! `ledgerline plan`

use std::time::Duration;

use clap::Parser;
use ledgerline_forecast::{Colluders, Forecast, Scenario, ScenarioError};
use ledgerline_ledger::Parameters;

use crate::blueprint::PARTITION_ROWS;
use crate::{Failure, Output, parse_duration};

/// The most that a committee's size may leave of the yearly risk of loss, and of that of capture.
const SAFE: f64 = 1e-3;
/// How many days ahead it looks.
const HORIZON: u32 = 4096;

/// The fewest seats with which a network is safe on this command's defaults, at so many nodes and as it grows to the usual
/// number. A charter fixes them for good.
pub(crate) fn safe_committee(nodes: u32) -> Option<u32> {
    let usual = Command::parse_from(["plan"]);
    let (nodes, trips_each) = (nodes.max(usual.nodes), usual.trips / u64::from(usual.nodes));
    (4..=Parameters::LARGEST_COMMITTEE)
        .step_by(3)
        .find(|&committee| Command { nodes, committee, trips: trips_each * u64::from(nodes), ..usual }.is_safe())
}

#[derive(Parser)]
pub struct Command {
    /// How many nodes
    #[arg(long, default_value_t = 800)]
    nodes: u32,
    /// How many member groups, of equal size [default: 40, or one for each node]
    #[arg(long)]
    groups: Option<u32>,
    /// How many nodes collude, spread over the groups [default: one in 50]
    #[arg(long)]
    colluders: Option<u32>,
    /// How many whole groups collude, in place of single nodes
    #[arg(long, conflicts_with = "colluders")]
    colluding_groups: Option<u32>,
    /// The seats of a committee, which is 3t+1 to withstand t liars
    #[arg(long, default_value_t = 13)]
    committee: u32,
    /// How many of the nodes order the log [default: 31, and at least a committee]
    #[arg(long)]
    council: Option<u32>,
    /// How long an epoch lasts
    #[arg(long, default_value = "4h", value_parser = parse_duration)]
    epoch: Duration,
    /// How long a node has to answer a registration
    #[arg(long, default_value = "20s", value_parser = parse_duration)]
    grace: Duration,
    /// The percentage of nodes that vanish in an hour, disks and all
    #[arg(long, default_value_t = 5.0)]
    churn: f64,
    /// How many nodes vanish at once in a storm [default: one in 8]
    #[arg(long)]
    storm: Option<u32>,
    /// How many storms there are in a year
    #[arg(long, default_value_t = 12.0)]
    storms: f64,
    /// How many trips are stored to begin with
    #[arg(long, default_value_t = 40_000_000)]
    trips: u64,
    /// Contributions an hour
    #[arg(long, default_value_t = 50_000.0)]
    intake: f64,
    /// Add the intake of so long, such as 365d, to what is stored
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    after: Duration,
    /// The mean number of trips in a contribution
    #[arg(long, default_value_t = 20.0)]
    trips_each: f64,
    /// Archive all but so many of the newest rows [default: none, but in the forecast of ten years two thirds of each partition's bound]
    #[arg(long)]
    indexed_rows: Option<u64>,
    /// A node's link in Mbit/s, in its slower direction
    #[arg(long, default_value_t = 50.0)]
    link: f64,
    /// The round trip between two nodes
    #[arg(long, default_value = "50ms", value_parser = parse_duration)]
    round_trip: Duration,
    /// The percentage of the time in which some job is running, so that handoffs give way
    #[arg(long, default_value_t = 25.0)]
    busy: f64,
}

impl Command {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        let scenario = self.scenario();
        let forecast = scenario.forecast().map_err(Failure::bad_input)?;
        let full = self.days_until(|it| it.cost.partition_size > PARTITION_ROWS as f64);
        let risky = self.days_until(|it| it.yearly_loss() >= SAFE);
        let mut record = serde_json::to_value(forecast)?;
        record["days_until"] = serde_json::json!({"full": full, "risky": risky});
        let years = self.years().map_err(Failure::bad_input)?;
        let of_a_year = |it: &Forecast| {
            let (mbit, disk_bytes, loss) = (it.mbit(), it.disk_bytes(), it.yearly_loss());
            serde_json::json!({"mbit": mbit, "disk_bytes": disk_bytes, "loss": loss, "cost": it.cost, "archive": it.archive})
        };
        record["archiving"] = serde_json::json!({"year_1": of_a_year(&years[0]), "year_10": of_a_year(&years[1])});
        output.record(&record);
        describe(&scenario, &forecast, output);
        for (title, rows) in [risks(&forecast), waits(&forecast), needs(&forecast), outlook(&scenario, full, risky)] {
            output.say("");
            output
                .table(&[title, ""], &Vec::from_iter(rows.into_iter().map(|(what, it)| vec![format!("  {what}"), it])));
        }
        if years[1].archive.is_some() {
            output.say("");
            output.table(&["With an archive", "year 1", "year 10"], &ten_years(&years));
        }
        if forecast.cost.handoffs_a_day * forecast.cost.repair_seconds > 86_400.0 {
            output.say("\nHandoffs fall due faster than they can finish. This network cannot keep its data.");
        }
        output.say(
            "\nThese come from a model. docs/reference/sizing.md says what it assumes, and which inputs were measured.",
        );
        Ok(())
    }

    /// The days of further intake after which something first holds.
    fn days_until(&self, holds: impl Fn(&Forecast) -> bool) -> Option<u32> {
        let after = |days: u32| Scenario {
            after: self.after.saturating_add(Duration::from_hours(24) * days),
            ..self.scenario()
        };
        let holds = |days: u32| after(days).forecast().is_ok_and(|it| holds(&it));
        let most = (0..=HORIZON.ilog2()).map(|power| 1 << power).find(|&days| holds(days))?;
        Some(Vec::from_iter(0..most).partition_point(|&days| !holds(days)) as u32)
    }

    /// The same network with an archive, after a year of intake and after ten.
    fn years(&self) -> Result<[Forecast; 2], ScenarioError> {
        let scenario = self.scenario();
        let most = PARTITION_ROWS / 3 * 2 * u64::from(scenario.partitions());
        let indexed_rows = Some(self.indexed_rows.map_or(most, |rows| rows.min(most)));
        let after = |years: u32| Scenario { indexed_rows, after: Duration::from_hours(24 * 365) * years, ..scenario };
        Ok([after(1).forecast()?, after(10).forecast()?])
    }

    fn is_safe(&self) -> bool {
        self.scenario().forecast().is_ok_and(|it| it.yearly_loss().max(it.capture.with_repairs) < SAFE)
    }

    fn scenario(&self) -> Scenario {
        let single = Colluders::Nodes(self.colluders.unwrap_or(self.nodes / 50));
        Scenario {
            nodes: self.nodes,
            groups: self.groups.unwrap_or(self.nodes.min(40)),
            colluders: self.colluding_groups.map_or(single, Colluders::Groups),
            committee: self.committee,
            council: self.council.unwrap_or(self.nodes.min(31).max(self.committee)),
            epoch: self.epoch,
            grace: self.grace,
            churn: self.churn / 100.0,
            storm: self.storm.unwrap_or(self.nodes / 8),
            storms_a_year: self.storms,
            trips: self.trips,
            intake: self.intake,
            after: self.after,
            trips_each: self.trips_each,
            indexed_rows: self.indexed_rows,
            link_mbit: self.link,
            round_trip: self.round_trip,
            busy: self.busy / 100.0,
        }
    }
}

fn describe(scenario: &Scenario, forecast: &Forecast, output: Output) {
    let Scenario { nodes, groups, committee, council, storm, storms_a_year, link_mbit, .. } = scenario;
    let (partitions, cap, trips) = (forecast.partitions, forecast.seats_a_group, forecast.cost.trips);
    let (epoch, churn) = (humantime::format_duration(scenario.epoch), figure(scenario.churn * 100.0));
    let colluders = match scenario.colluders {
        Colluders::Nodes(count) => format!("{count} nodes"),
        Colluders::Groups(count) => format!("{count} whole groups"),
    };
    output.say(format!("{nodes} nodes in {groups} groups hold {trips:.0} trips, on links of {link_mbit} Mbit/s."));
    output
        .say(format!("{partitions} committees of {committee} are drawn every {epoch}, with at most {cap} of a group."));
    output.say(format!("The council has {council} seats. {colluders} collude, and never leave."));
    output.say(format!("Of the others {churn}% vanish in an hour, and {storm} at once {storms_a_year} times a year."));
}

type Section = (&'static str, Vec<(&'static str, String)>);

fn risks(Forecast { capture, loss, quorum, .. }: &Forecast) -> Section {
    let rows = [
        ("colluders can read a partition, by the draws alone", capture.by_draws),
        ("  counting early replacements", capture.with_repairs),
        ("colluders hold over a third of the council", capture.council),
        ("a partition is lost", loss.yearly),
        ("  to steady churn", loss.from_churn),
        ("  in any one storm", loss.in_a_storm),
        ("the council is lost, and must be decreed anew", quorum.council_lost),
    ];
    ("The risk in a year that", rows.map(|(what, it)| (what, chance(it))).to_vec())
}

fn waits(Forecast { quorum, .. }: &Forecast) -> Section {
    let rows = vec![
        ("from steady churn", format!("{} times a year", figure(quorum.lost_to_churn))),
        ("chance in a storm", chance(quorum.any_in_a_storm)),
        ("committees in a storm", format!("{} on average", figure(quorum.lost_in_a_storm))),
    ];
    ("A committee lacks its quorum, and jobs wait", rows)
}

fn needs(Forecast { cost, .. }: &Forecast) -> Section {
    let gigabytes = |bytes: f64| format!("{} GB", figure(bytes / 1e9));
    let minutes = |seconds: f64| format!("{} minutes", figure(seconds / 60.0));
    let rows = vec![
        ("disk for a seat", gigabytes(cost.disk_bytes)),
        ("  in a handoff", gigabytes(cost.disk_bytes_in_a_handoff)),
        ("handoffs", format!("{} a day", figure(cost.handoffs_a_day))),
        ("  an epoch's takes", minutes(cost.routine_seconds)),
        ("  a repair", minutes(cost.repair_seconds)),
        ("  one with no job", minutes(cost.urgent_seconds)),
        ("  mean CPU", format!("{} cores", figure(cost.handoff_cores))),
        ("  mean traffic, each way", format!("{} Mbit/s", figure(cost.handoff_mbit))),
        ("contributions received", format!("{} Mbit/s", figure(cost.intake_mbit))),
        ("one median, each way", gigabytes(cost.median_bytes)),
    ];
    ("Each node", rows)
}

fn outlook(scenario: &Scenario, full: Option<u32>, risky: Option<u32>) -> Section {
    let when = |days| match days {
        Some(0) => "at once".into(),
        Some(1) => "within a day".into(),
        Some(days) => format!("in {days} days"),
        None => "not in ten years".into(),
    };
    let rows =
        vec![("uploads are refused, by default", when(full)), ("the yearly risk of loss would pass 0.1%", when(risky))];
    (if scenario.indexed_rows.is_some() { "At this intake" } else { "At this intake, with no archive" }, rows)
}

fn ten_years(years: &[Forecast; 2]) -> Vec<Vec<String>> {
    let row = |what: &str, of: &dyn Fn(&Forecast) -> Option<String>| {
        [format!("  {what}")].into_iter().chain(years.iter().map(|it| of(it).unwrap_or_default())).collect()
    };
    let (mbit, gigabytes) = (|it: f64| format!("{} Mbit/s", figure(it)), |it: f64| format!("{} GB", figure(it / 1e9)));
    vec![
        row("trips, in millions", &|it| Some(figure(it.cost.trips / 1e6))),
        row("a node's mean traffic, each way", &|it| it.mbit().map(mbit)),
        row("  handoffs", &|it| Some(mbit(it.cost.handoff_mbit))),
        row("  archiving, and withdrawals", &|it| Some(mbit(it.archive?.archiving_mbit))),
        row("  fragments", &|it| Some(mbit(it.archive?.fragments_mbit))),
        row("  uploads, the log and 300 jobs a day", &|it| Some(mbit(it.archive?.other_mbit))),
        row("its disk, in a handoff", &|it| Some(gigabytes(it.disk_bytes()))),
        row("  fragments", &|it| Some(gigabytes(it.archive?.disk_bytes))),
        row("archiving's pace, in times the intake", &|it| Some(figure(it.archive?.pace))),
        row("the yearly risk of losing any trip", &|it| Some(chance(it.yearly_loss()))),
        row("  with an object", &|it| Some(chance(it.archive?.loss))),
        row("a median over 40 million archived trips", &|it| {
            Some(format!("{} minutes", figure(it.archive?.reading_seconds / 60.0)))
        }),
    ]
}

fn chance(chance: f64) -> String {
    match chance {
        0.0 => "none".into(),
        ..1e-5 => format!("{chance:.1e}"),
        ..0.99 => format!("{}%", figure(chance * 100.0)),
        _ => "over 99%".into(),
    }
}

/// Two significant digits, or all of a whole number's.
fn figure(value: f64) -> String {
    match value {
        0.0 => "0".into(),
        ..1e-3 => format!("{value:.1e}"),
        _ => format!("{value:.*}", (1.0 - value.log10().floor()).max(0.0) as usize),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_committees_are_safe_when_every_partition_is_at_the_default_bound() {
        let usual = Command { committee: safe_committee(0).unwrap(), ..Command::parse_from(["plan"]) };
        let partitions = u64::from(usual.scenario().forecast().unwrap().partitions);
        for (trips_each, rows_each) in [(20.0, 22.2), (12.0, 13.5)] {
            let trips = ((PARTITION_ROWS * partitions) as f64 * trips_each / rows_each) as u64;
            assert!(Command { trips, trips_each, ..usual }.is_safe());
            assert!(!Command { trips: trips * 3 / 2, trips_each, ..usual }.is_safe());
        }
    }

    #[test]
    fn uploads_of_any_length_are_refused_before_the_risk_is_too_great() {
        let usual = Command { committee: safe_committee(0).unwrap(), ..Command::parse_from(["plan"]) };
        for trips_each in [1.0, 2.0, 4.0, 8.0, 12.0, 200.0] {
            let with = |trips| Command { trips, trips_each, ..usual };
            let fits = |trips| with(trips).scenario().forecast().unwrap().cost.partition_size <= PARTITION_ROWS as f64;
            let most = (20..28).rev().fold(0, |most, bit| most + (u64::from(fits(most + (1 << bit))) << bit));
            assert!(most > 10_000_000 && with(most).is_safe(), "{most} trips, {trips_each} an upload");
        }
    }

    #[test]
    fn a_network_that_archives_never_fills_up_and_only_its_fragments_and_withdrawals_cost_more_with_the_years() {
        let usual = Command::parse_from("plan --committee 22 --trips-each 12 --indexed-rows 45000000".split(' '));
        assert_eq!(usual.days_until(|it| it.cost.partition_size > PARTITION_ROWS as f64), None);
        let [first, tenth] = usual.years().unwrap();
        assert!(tenth.cost.handoff_mbit < 1.05 * first.cost.handoff_mbit && tenth.yearly_loss() < SAFE);
        let [early, late] = [first, tenth].map(|it| it.archive.unwrap());
        assert!((9.9..10.1).contains(&(late.disk_bytes / early.disk_bytes)) && late.other_mbit == early.other_mbit);
    }

    #[test]
    fn colluders_who_withhold_over_a_third_of_the_fragments_destroy_the_archive() {
        let risk = |groups: u32| {
            let command = Command::parse_from(format!("plan --committee 22 --colluding-groups {groups}").split(' '));
            command.years().unwrap()[1].archive.unwrap().loss
        };
        assert!(risk(7) < 1e-6 && risk(15) > 0.99);
    }
}
