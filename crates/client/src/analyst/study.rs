//! What can be said of a study before it runs, from what the log shows of the uploads.

use ledgerline_ledger::{Extent, Network, Position, State};
use ledgerline_query::{Analysis, Class, Days, Guess, NewLogbooks, Plan, Study};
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

/// Why a study would show nothing, if it were approved now.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Futile {
    /// The pool is empty.
    #[error("it could count no upload, since there has been none")]
    Empty,
    /// The last study or other approved job ran on this version.
    #[error(
        "it could count no upload: the approved job at version {0} has used them all up. Ask once more drivers have uploaded"
    )]
    UsedUp(u64),
    /// Its bounds on `saved_at` leave out all the new ones.
    #[error("it could count no upload: none that is not used up was saved {0}. Widen its bounds on saved_at")]
    OutOfBounds(Days),
}

impl Futile {
    /// Fails for a study that needs approval, and whose drivers are none of them new.
    pub fn check(network: &Network, state: &State, plan: &Plan) -> Result<(), Self> {
        let is_study = matches!(plan.analysis(), Analysis::Study(_));
        let Some(UsesUp { uploads, since }) = UsesUp::of(network, state, plan).filter(|_| is_study) else {
            return Ok(());
        };
        let (days, now) = (plan.days(), state.position());
        let begin_in_time = state.saved_on(Days { end: days.end, ..Days::ALL }, now)(Position(since + 1));
        let go_on_till_then = state.saved_on(Days { first: days.first, ..Days::ALL }, now)(now);
        match (uploads, since) {
            (0, 0) => Err(Self::Empty),
            (0, _) => Err(Self::UsedUp(since)),
            _ => (begin_in_time && go_on_till_then).then_some(()).ok_or(Self::OutOfBounds(days)),
        }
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
    /// If so, what is to blame, and what to write instead.
    pub advice: Vec<String>,
}

impl Outlook {
    /// That of each question, if the study is audited.
    pub fn of(network: &Network, state: &State, study: &Study) -> Vec<Self> {
        let Extent { logbooks, rows, .. } = unused(state);
        let guesses = study.guesses(NewLogbooks { count: logbooks, rows }, network.parameters().min_drivers);
        let outlook = |((name, cells), Guess { whole_cells, is_thin, advice }): ((&String, usize), Guess)| Self {
            name: name.clone(),
            cells,
            likely_shown: whole_cells,
            likely_thin: is_thin,
            advice,
        };
        study.names().iter().zip(study.cells()).zip(guesses).map(outlook).collect()
    }
}
