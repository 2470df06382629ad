//! What can be said of a study before it runs, from what the log shows of the uploads.

use ledgerline_ledger::{BadRevision, BadSample, Extent, Network, Position, Snapshot, State};
use ledgerline_query::{Analysis, Class, Days, Guess, NewLogbooks, Plan, Sample, Schedule};
use serde::Serialize;

use super::sample::{Sampled, share, today};
use crate::Client;

/// The uploads that approving a question would use up.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct UsesUp {
    /// How many.
    pub uploads: u64,
    /// They are those after this position, where the last study or other approved job ran.
    pub since: u64,
}

impl UsesUp {
    /// `None` if it needs no approval, takes a sample or is a revision, or if the network has no editions.
    pub fn of(network: &Network, state: &State, plan: &Plan) -> Option<Self> {
        let uses_up = network.parameters().has_editions() && matches!(plan.class(), Class::Review(_));
        let is_whole = plan.frame().is_none_or(|frame| frame.sample.is_none()) && plan.revision().is_none();
        (uses_up && is_whole).then(|| Self { uploads: unused(state).uploads, since: state.jobs().used_up().position.0 })
    }

    fn words(self, how_many: bool) -> String {
        let Self { uploads, since } = self;
        let uploads = if how_many { format!("the {uploads} uploads") } else { "all uploads".into() };
        let since = if since == 0 { "so far".into() } else { format!("since the approved job at version {since}") };
        format!(
            "Its admission uses up {uploads} {since}, even if it is then cancelled: no later study or approved question \
             counts them towards a figure's new drivers. Standard questions still do."
        )
    }
}

/// What approving a question would use up, in words. They change with each upload only if they are to say `how_many`.
pub fn spending(network: &Network, current: &Snapshot, plan: &Plan, how_many: bool) -> Option<String> {
    if plan.revision().is_some() {
        return Some("It uses up no upload, and one of the study's two revisions.".into());
    }
    let Some(uses_up) = UsesUp::of(network, &current.state, plan) else {
        return Some(Sampled::of(network, current, plan.frame()?)?.to_string());
    };
    let mut words = match plan.frame().and_then(|frame| frame.schedule()) {
        None => uses_up.words(how_many),
        Some(_) => "Each run uses up all uploads before it, and counts only those since the last study or other approved job. So any \
                    other such job on the whole pool thins the series, and is thinned by it."
            .into(),
    };
    if current.state.reserves_drivers(network) {
        words +=
            " The quarter of the drivers who are reserved for samples are in its figures, and are not counted as new.";
    }
    Some(words)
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
    /// It could count no more uploads than the first number, and a figure needs the second of drivers.
    #[error(
        "it could count at most {0} uploads, and each figure needs those of {1} drivers. Ask once more drivers have uploaded"
    )]
    TooFew(u64, u32),
    /// It has uploads enough, but they are those of no more drivers than the first number.
    #[error("it could count at most {0} drivers, and each figure needs {1}. Ask once more drivers have uploaded")]
    TooFewDrivers(u32, u32),
    /// Its sample has no more drivers than the first number on its days.
    #[error(
        "only {0} of its sample's drivers could count on its days, and each figure needs {1}. Widen its days, or its sample"
    )]
    TooFewInSample(u32, u32),
    /// Its bounds on `saved_at` leave out all the new ones.
    #[error("it could count no upload: none that is not used up was saved {0}. Widen its days")]
    OutOfBounds(Days),
    /// The log would not take its sample.
    #[error(transparent)]
    Sample(#[from] BadSample),
    /// The log would not take it as a revision.
    #[error(transparent)]
    Revision(#[from] BadRevision),
    /// It stands on the whole pool, and several of its runs would be due at once.
    #[error("its first run would use up the uploads of the other past periods; take a sample, or begin it later")]
    Belated,
}

impl Futile {
    /// Fails for a study that needs approval, and that surely has too few new drivers.
    pub fn check(network: &Network, current: &Snapshot, plan: &Plan) -> Result<(), Self> {
        let (state, is_study) = (&current.state, matches!(plan.analysis(), Analysis::Study(_)));
        if let Some(revision) = plan.revision() {
            return Ok(state.check_revision(revision).map(drop)?);
        }
        plan.frame().map_or(Ok(()), |frame| state.check_sample(network, current.tip.moment, frame))?;
        let needed = network.parameters().min_drivers;
        let enough = |most: u64| (most >= u64::from(needed)).then_some(()).ok_or(Self::TooFew(most, needed));
        // An upload has a logbook or more.
        let on_its_days = state.unspent(plan.days()).0.logbooks;
        let Some(UsesUp { uploads, since }) = UsesUp::of(network, state, plan).filter(|_| is_study) else {
            let sampled =
                plan.frame().filter(|it| it.schedule().is_none()).and_then(|it| Sampled::of(network, current, it));
            return sampled.map_or(Ok(()), |it| enough(it.most_uploads.min(on_its_days)));
        };
        if let Some(schedule) = plan.frame().and_then(|frame| frame.schedule()) {
            let is_due = |period| Schedule::with_grace(period).end <= today(current);
            return if schedule.periods().nth(1).is_some_and(is_due) { Err(Self::Belated) } else { Ok(()) };
        }
        let (days, now) = (plan.days(), state.position());
        let begin_in_time = state.saved_on(Days { end: days.end, ..Days::ALL }, now)(Position(since + 1));
        let go_on_till_then = state.saved_on(Days { first: days.first, ..Days::ALL }, now)(now);
        match (uploads, since) {
            (0, 0) => Err(Self::Empty),
            (0, _) => Err(Self::UsedUp(since)),
            _ if !(begin_in_time && go_on_till_then) => Err(Self::OutOfBounds(days)),
            _ => enough(if days == Days::ALL { uploads } else { uploads.min(on_its_days) }),
        }?;
        let drivers = state.jobs().few_unused_drivers(network.parameters()).filter(|&it| it < needed);
        drivers.map_or(Ok(()), |drivers| Err(Self::TooFewDrivers(drivers, needed)))
    }
}

impl Client {
    /// Both [`Futile::check`] and [`Futile::check_turnout`].
    pub async fn check_futility(&self, current: &Snapshot, plan: &Plan) -> Result<(), Futile> {
        Futile::check(self.network(), current, plan)?;
        Futile::check_turnout(self.follower(), current, plan.frame().filter(|_| plan.revision().is_none())).await
    }
}

fn unused(state: &State) -> Extent {
    state.extent().each(state.jobs().used_up().extent, u64::saturating_sub)
}

/// About how much a study could count. One that stands goes by as long a time as its period, up to now.
fn countable(network: &Network, current: &Snapshot, plan: &Plan) -> Extent {
    let (state, frame) = (&current.state, plan.frame());
    let unreserved = Sample::RANGES - if state.reserves_drivers(network) { Sample::RESERVED } else { 0 };
    if let Some(period) = frame.and_then(|frame| frame.period()) {
        let lately = Days { first: today(current).saturating_sub(period.end - period.first), ..Days::ALL };
        return share(state.unspent(lately).0, frame.and_then(|it| it.sample).map_or(unreserved, |it| it.count));
    }
    frame
        .and_then(|frame| Sampled::of(network, current, frame))
        .map_or_else(|| share(unused(state), unreserved), |it| it.own)
}

/// A guess at how much of one question a study would show.
#[derive(Clone, Debug, Serialize)]
pub struct Outlook {
    /// The question's.
    pub name: String,
    /// How many cells its `WHERE` leaves it. A regression has one.
    pub cells: usize,
    /// About how many of them would show all their figures. There is no guess for a question about drivers.
    pub likely_shown: Option<usize>,
    /// Whether that is under half.
    pub likely_thin: bool,
    /// If so, what is to blame, and what to write instead.
    pub advice: Vec<String>,
}

impl Outlook {
    /// That of each question, if the plan is of a study that is audited. A revision's analyst has the study's answers to go by.
    pub fn of(network: &Network, current: &Snapshot, plan: &Plan) -> Vec<Self> {
        let (Analysis::Study(study), None) = (plan.analysis(), plan.revision()) else { return Vec::new() };
        let Extent { logbooks, rows, .. } = countable(network, current, plan);
        let guesses = study.guesses(NewLogbooks { count: logbooks, rows }, network.parameters().min_drivers);
        let outlook = |(name, Guess { cells, whole_cells, is_thin, advice }): (&String, Guess)| Self {
            name: name.clone(),
            cells,
            likely_shown: whole_cells,
            likely_thin: is_thin,
            advice,
        };
        study.names().iter().zip(guesses).map(outlook).collect()
    }
}
