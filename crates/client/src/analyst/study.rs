//! What can be said of a study before it runs, from what the log shows of the uploads.

use ledgerline_ledger::{Extent, Network, State};
use ledgerline_query::{Class, Course, NewLogbooks, Plan, Study};
use serde::Serialize;

/// The uploads that approving a question would use up.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct UsesUp {
    /// How many.
    pub uploads: u64,
    /// They are those after this position, where the last study or other approved job ran.
    pub since: u64,
}

impl UsesUp {
    /// `None` if it needs no approval, or the network has no editions.
    pub fn of(network: &Network, state: &State, plan: &Plan) -> Option<Self> {
        let uses_up = network.parameters().has_editions() && matches!(plan.class(), Class::Review(_));
        uses_up.then(|| Self { uploads: unused(state).uploads, since: state.jobs().used_up().position.0 })
    }
}

impl std::fmt::Display for UsesUp {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let since =
            if self.since == 0 { "so far".into() } else { format!("since the approved job at version {}", self.since) };
        write!(
            f,
            "Its admission uses up the {} uploads {since}, even if it is then cancelled: no later study or approved question \
             counts them towards a figure's new drivers. Standard questions still do.",
            self.uploads
        )
    }
}

fn unused(state: &State) -> Extent {
    state.extent().each(state.jobs().used_up().extent, u64::saturating_sub)
}

/// A guess at how much of one question a study would show.
#[derive(Clone, Debug, Serialize)]
pub struct Outlook {
    /// The question's.
    pub name: String,
    /// How many cells it has. A regression has one.
    pub cells: usize,
    /// About how many of them would show all their figures. There is no guess for a question about drivers.
    pub likely_shown: Option<usize>,
    /// Whether that is under half.
    pub likely_thin: bool,
}

impl Outlook {
    /// That of each question, if the study is audited.
    pub fn of(network: &Network, state: &State, study: &Study) -> Vec<Self> {
        let Some(audit) = &study.audit else { return Vec::new() };
        let (Extent { logbooks, rows, .. }, needed) = (unused(state), f64::from(network.parameters().min_drivers));
        let drivers = audit.likely_drivers(NewLogbooks { count: logbooks, rows });
        let courses = study.courses(|combinations| combinations.iter().map(|&at| drivers[at]).sum::<f64>() >= needed);
        let outlook = |((name, cells), course): ((&String, usize), Course)| {
            let likely_shown = course.whole_cells();
            Self { name: name.clone(), cells, likely_shown, likely_thin: likely_shown.is_some_and(|it| 2 * it < cells) }
        };
        study.names().iter().zip(study.cells()).zip(courses).map(outlook).collect()
    }
}
