//! `ledgerline query`, `regress` and `result`

use std::cell::Cell;
use std::pin::pin;
use std::time::{Duration, SystemTime};

use clap::{Args, ValueEnum};
use ledgerline_client::{
    Caveats, Client, Earlier, Holdup, Interim, LastPublished, Listed, Refused, Scope, check_whole, printed_basis,
    printed_row, printed_table,
};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{JobId, Position, Rejection, Stage};
use ledgerline_query::{
    Answer, Class, Fit, Heading, NamedAnswer, Plan, Question, Refusal, Rounded, Rows, StandardErrors, StudyAnswer,
    StudyFile,
};
use ledgerline_sharing::Digest;
use serde_json::json;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::explain::explain;
use crate::home::anonymous;
use crate::output::plain;
use crate::progress::Waiting;
use crate::{Failure, Home, Options, Output};

const PATIENCE: Duration = Duration::from_secs(3600);
/// Once the time is up, how long holders get to be found missing.
const LAST_LOOK: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct Query {
    /// Such as "SELECT city, median(hourly_pay) FROM trips GROUP BY city"
    sql: String,
    #[command(flatten)]
    asking: Asking,
}

#[derive(Args)]
pub struct Regress {
    /// Such as "tip_cents ~ distance_m + factor(platform)"
    formula: String,
    /// Use only the trips that meet this condition
    #[arg(long = "where", value_name = "SQL")]
    filter: Option<String>,
    /// The kind of standard errors
    // Robust errors are off by default. They allow for unequal variances, and clustered ones for a driver's trips being
    // alike; that gain was not measured. They take a second pass, with two masks a trip and for HC1 two more for each
    // column, and publish more sums. Ask for them when the classical assumptions are in doubt. See
    // journal/robust-errors.md and journal/bugs/W4-W5-K14-rounded-fits.md.
    #[arg(long, value_enum, default_value_t = Errors::Classical)]
    se: Errors,
    /// If it is refused for levels with too few drivers, ask again without them, of the same version if that can be named.
    /// A question that needs review drops them at the first asking
    // Off by default. It gets a fit where thin levels would have it refused; how often was not measured. It is off
    // since it asks a second question, of another model or other trips. Use it when those levels do not matter to you.
    // See journal/fixed-effects.md.
    #[arg(long, value_enum, conflicts_with = "detach")]
    thin: Option<Remedy>,
    #[command(flatten)]
    asking: Asking,
}

#[derive(Clone, Copy, ValueEnum)]
enum Errors {
    Classical,
    Hc1,
    /// Clustered by driver
    Cluster,
    /// Clustered by city
    City,
}

#[derive(Clone, Copy, ValueEnum)]
enum Remedy {
    /// Make each factor's thin levels one
    Pool,
    /// Leave out the trips of thin levels, and of thin pairs of levels
    Drop,
}

impl Remedy {
    /// The question to ask in place of one that was refused.
    fn reworded(self, why: &Refused) -> Option<Question> {
        let Refused::Planned(Refusal::TooFewDrivers(thin)) = why else { return None };
        match self {
            Self::Pool => thin.pooled.as_deref().cloned(),
            Self::Drop => thin.dropped.as_deref().cloned(),
        }
    }
}

#[derive(Args)]
pub struct Rejoin {
    /// The job, as it was printed at admission
    #[arg(value_parser = parse_job)]
    job: JobId,
}

#[derive(Args, Default)]
pub(crate) struct Asking {
    /// Ask about the version of an earlier job, and not about all that has been contributed. `last` is the latest
    /// that can be named
    #[arg(long, value_name = "V", value_parser = parse_version)]
    version: Option<Named>,
    /// Go on without trips that the member groups have given up as lost; the answer lists them
    // Off by default. It gets an answer once the groups have given trips up as lost, where the job is otherwise
    // refused; that gain was not measured. It is off so that nobody takes such an answer for one of all acknowledged
    // trips. Turn it on after that refusal, if the rest will do. See journal/exclusions.md.
    #[arg(long)]
    without_lost: bool,
    /// Stop once the job is admitted; `ledgerline result JOB` gets its answer
    // Off by default, since most people want the answer at once. Use it for a job that will run for long. It
    // frees the terminal and makes no job faster; nothing was measured. journal/bugs/Q2-decree-drops-admitted-jobs.md
    // says what it still waits for.
    #[arg(long)]
    detach: bool,
    /// Show what the job would do, publish and cost, and do not run it
    // Off by default, since it answers nothing. Use it to learn a question's cost before paying it. On six jobs its
    // waits were 0.45 to 2 times the real ones. See journal/general-path.md.
    #[arg(long)]
    explain: bool,
    #[arg(skip)]
    thin: Option<Remedy>,
}

/// What `--version` names.
#[derive(Clone, Copy)]
enum Named {
    At(Position),
    Last,
}

fn parse_version(text: &str) -> Result<Named, std::num::ParseIntError> {
    if text == "last" { Ok(Named::Last) } else { text.parse().map(|position| Named::At(Position(position))) }
}

impl Named {
    async fn position(self, client: &Client, output: Output) -> Result<Position, Failure> {
        if let Self::At(position) = self {
            return Ok(position);
        }
        let last =
            client.last_version().await.map_err(|why| Failure::Refused(format!("{why}; leave --version out")))?;
        let current = client.replica().current();
        if let Some(made) = current.state.last_edition_date_ms(current.tip.moment).map(date) {
            output.say(format!("The last common edition is version {last}, with the trips saved by {made}."));
        }
        Ok(last)
    }
}

/// A Unix time, as people read it.
pub(crate) fn date(unix_ms: u64) -> String {
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}

impl Query {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        self.asking.ask(options, &options.home()?, Question::Sql(self.sql)).await
    }
}

impl Regress {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let errors = match self.se {
            Errors::Classical => StandardErrors::Classical,
            Errors::Hc1 => StandardErrors::Hc1,
            Errors::Cluster => StandardErrors::Cluster,
            Errors::City => StandardErrors::City,
        };
        let question = Question::Regression { formula: self.formula, filter: self.filter, errors };
        Asking { thin: self.thin, ..self.asking }.ask(options, &options.home()?, question).await
    }
}

impl Rejoin {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let home = options.home()?;
        let (client, output) = (home.client(&anonymous()), options.output());
        let work = async {
            client.ready().await;
            let Listed { question, is_interim, .. } = rejoin(&client, &home, self.job, output).await?;
            let awaited = Awaited { is_interim };
            follow(&client, None, (self.job, &question), Some(awaited), output)
                .await
                .map_err(|why| refuse(why, &question, output))
        };
        finish(options, &home, &client, Sent::Request(self.job), options.within(PATIENCE, "", work).await).await
    }
}

/// A job that the log has, or takes now that this folder sends its request again.
pub(crate) async fn rejoin(client: &Client, home: &Home, job: JobId, output: Output) -> Result<Listed, Failure> {
    let unknown = || {
        Failure::BadInput(format!(
            "the log has no job {job}. If its question timed out on the way, run this with the folder that asked it, which sends it again"
        ))
    };
    let untaken = |why| {
        let reason = format!("the log has not taken its request: {why}");
        output.record(&json!({"event": "refused", "reason": reason}));
        Failure::Refused(reason)
    };
    client.rejoin(home, job).await.map_err(untaken)?.ok_or_else(unknown)
}

impl Asking {
    pub(crate) async fn ask(&self, options: &Options, home: &Home, question: Question) -> anyhow::Result<()> {
        self.ask_under(options, home, (Heading::default(), None), question).await
    }

    /// Only a study may have a heading, or revise another.
    pub(crate) async fn ask_under(
        &self,
        options: &Options,
        home: &Home,
        (heading, again): (Heading, Option<JobId>),
        question: Question,
    ) -> anyhow::Result<()> {
        let (output, key) = (options.output(), home.key("analyst")?);
        let (client, sent) = (home.client(&key), Cell::new(Sent::Nothing));
        let work = async {
            let version = match self.version {
                Some(named) => Some(named.position(&client, output).await?),
                None => None,
            };
            let placed = client.placed(StudyFile { heading, study: question.clone() }, version, again).await;
            let (question, version) = placed.map_err(|why| refuse(why, &question, output))?;
            // A mistake in the question is told before anything else is waited for.
            let (latest, format) = (client.format(None).await, client.format(version).await);
            let planned =
                Plan::proofread(latest.schema(), &question).and_then(|()| Plan::new(format.schema(), &question));
            let plan = planned.map_err(|why| refuse(why.into(), &question, output))?;
            // Asking again would take another review, and another edition.
            let is_reviewed = client.network().parameters().reviewers > 0 && matches!(plan.class(), Class::Review(_));
            let drops_thin = is_reviewed && matches!(self.thin, Some(Remedy::Drop));
            let question = if drops_thin { question.clone().dropping_thin() } else { question.clone() };
            if self.explain {
                return explain(&client, key.public(), &question, version, output)
                    .await
                    .map_err(|why| refuse(why, &question, output));
            }
            self.submit(&client, (home, &key), (question.clone(), version), &sent, output).await.map_err(|why| {
                match (why, plan.class()) {
                    (Refused::Rejected(why @ Rejection::NotStandard), class @ Class::Review(_)) => {
                        record_refusal(&format!("{why}. {class}"), &question, output);
                        Failure::Refused(format!("{why}. {class}"))
                    }
                    (why, _) => refuse(why, &question, output),
                }
            })
        };
        // A request that is still on its way cannot be cancelled, and the holders may be back by the time that it arrives.
        let outage = async {
            loop {
                let stranded = client.outage().await;
                match sent.get().job() {
                    Some(job) if !client.await_taken(job).await => {}
                    _ => return stranded,
                }
            }
        };
        let work = async {
            let mut work = pin!(work);
            let stranded = tokio::select! {
                ended = &mut work => return ended,
                stranded = outage, if !self.explain => stranded,
            };
            match give_up(&client, &key, &sent, &stranded).await {
                Some(reason) => {
                    record_refusal(&reason, &question, output);
                    Err(Failure::Refused(reason))
                }
                None => work.await,
            }
        };
        let ended = options.within(PATIENCE, "", work).await;
        finish(options, home, &client, sent.get(), ended).await
    }

    /// Asks and follows the question, and then any that does without its thin levels. `sent` has the latest job.
    async fn submit(
        &self,
        client: &Client,
        (home, key): (&Home, &SigningKey),
        (mut question, mut version): (Question, Option<Position>),
        sent: &Cell<Sent>,
        output: Output,
    ) -> Result<(), Refused> {
        loop {
            let scope = Scope { version, without_lost: self.without_lost };
            let job = client.ask_from(home, key, question.clone(), scope, |job| sent.set(Sent::Request(job))).await?;
            let awaited = (!self.detach).then_some(Awaited { is_interim: false });
            let Err(why) = follow(client, Some(key), (job, &question), awaited, output).await else {
                return Ok(());
            };
            question = self.thin.and_then(|remedy| remedy.reworded(&why)).ok_or(why)?;
            // An approved job's edition is its alone, so the new question needs approving, and another.
            let earlier = client.admission(job).await?;
            version = client.replica().current().state.jobs().version(earlier).map(|version| version.position);
            output.record(&json!({"event": "reworded", "question": question}));
            output.say("Some levels have too few drivers, so it is asked again without them.");
        }
    }
}

/// The last thing that has left for the log, which may take it even after the command has ended.
#[derive(Clone, Copy)]
enum Sent {
    Nothing,
    Request(JobId),
    Cancellation(JobId),
}

impl Sent {
    fn job(self) -> Option<JobId> {
        match self {
            Self::Nothing => None,
            Self::Request(job) | Self::Cancellation(job) => Some(job),
        }
    }

    /// What the analyst can do once time has run out.
    fn advice(self) -> String {
        match self {
            Self::Nothing => String::new(),
            Self::Request(job) => format!("; `ledgerline result {job}` waits on, if the log has taken the question"),
            Self::Cancellation(job) => {
                format!(". The job's cancellation has been sent; `ledgerline result {job}` says how it ends")
            }
        }
    }
}

/// The reason to refuse a question whose trips are out of reach. A job has one fate, so one that has been sent must first be cancelled.
async fn give_up(client: &Client, key: &SigningKey, sent: &Cell<Sent>, why: &Holdup) -> Option<String> {
    let mut reason = why.to_string();
    if let Some(job) = sent.get().job() {
        let before = sent.replace(Sent::Cancellation(job));
        if !client.give_up(key, job).await {
            sent.set(before);
            return None;
        }
        reason += &format!(". Job {job} is cancelled, and only a decree could undo that");
    }
    Some(reason)
}

/// A job whose answer is waited for.
#[derive(Clone, Copy)]
struct Awaited {
    is_interim: bool,
}

/// Reports a job's course. If it is awaited, that ends with its answer, and has an interim one if it must wait for an edition.
async fn follow(
    client: &Client,
    analyst: Option<&SigningKey>,
    (job, question): (JobId, &Question),
    awaited: Option<Awaited>,
    output: Output,
) -> Result<(), Refused> {
    let told = Notify::new();
    let interim = async {
        if awaited.is_some()
            && let Some(Interim { job, caveats, saved_by_ms, answer }) = client.interim(analyst, job).await
        {
            // Scripts take their job's name from the first line.
            told.notified().await;
            let (position, saved_by) = (caveats.version, date(saved_by_ms));
            let record = json!({"event": "interim", "job": job.to_string(), "saved_by": saved_by});
            output.say(format!(
                "\nMeanwhile, here is the answer on version {position}, with the trips saved by {saved_by}."
            ));
            show(record, question, &answer, &caveats, output);
            output.say("\nThe fresh answer follows. Its job goes on if you stop waiting.");
        }
        std::future::pending().await
    };
    tokio::select! {
        ended = follow_fresh(client, (job, question), awaited, &told, output) => ended,
        never = interim => never,
    }
}

/// Reports why a job is held, its admission and then, if it is awaited, its answer. `told` hears of each but the last.
async fn follow_fresh(
    client: &Client,
    (job, question): (JobId, &Question),
    awaited: Option<Awaited>,
    told: &Notify,
    output: Output,
) -> Result<(), Refused> {
    let stands = question.frame().is_some_and(|frame| frame.schedule().is_some());
    let held = |reason: String| {
        output.record(&json!({"event": "held", "job": job.to_string(), "reason": reason}));
        output.say(format!("Job {job} is held: {}.", plain(&reason)));
        if client.replica().current().state.jobs().get(&job).is_some_and(|job| job.stage == Stage::Held) {
            output.say(format!("`ledgerline review {job}` shows it to a reviewer."));
        }
        told.notify_one();
    };
    let released = async {
        if stands { client.until_standing(job).await.map(|()| None) } else { client.admission(job).await.map(Some) }
    };
    let version = tokio::select! {
        released = released => released?,
        never = client.report_holds(job, held) => match never {},
    };
    let Some(version) = version else {
        crate::series::announce(client, job, output);
        return Ok(());
    };
    let Caveats { since, excluded, .. } = client.caveats(job, version);
    output.record(&json!({"event": "admitted", "job": job.to_string(), "version": version.0, "since": since, "excluded": excluded}));
    output.say(format!("Job {job} is admitted at version {version}."));
    if let Some(since @ 1..) = since {
        output.say(format!(
            "A figure counts old trips too, but is shown only if enough of its drivers are new since version {since}."
        ));
    }
    told.notify_one();
    let Some(Awaited { is_interim }) = awaited else { return Ok(()) };
    let mut waiting = Waiting::new(output, job);
    let (answer, caveats) = client.answer_on(job, version, question, move |headway| waiting.show(headway)).await?;
    let earlier = client.earlier(question, version, &answer).await;
    if earlier != Earlier::default() {
        let mut record = json!(earlier);
        record["event"] = "earlier".into();
        output.record(&record);
    }
    let caveats = caveats.interim(is_interim);
    show(json!({"event": "done", "job": job.to_string()}), question, &answer, &caveats, output);
    if let Answer::Rows(rows) = &answer {
        show_earlier(rows, since, &earlier, output);
    }
    check_whole(&answer)
}

fn show_earlier(rows: &Rows, since: Option<u64>, earlier: &Earlier, output: Output) {
    let has_small = rows.withheld_partly_small || !rows.withheld_small.is_empty();
    if let Some(since @ 1..) = since.filter(|_| rows.is_all_withheld && !has_small && !rows.withheld_thin().is_empty())
    {
        output.say(format!(
            "\nNo figure is shown. Only drivers who have saved a trip since version {since} are new: earlier answers have \
             used the others up, and a difference from those could give a newcomer's trips away."
        ));
    }
    if let Some(last) = earlier.last_version_with_figures {
        output.say(format!("Version {last} was the last with figures. A standard question can pass --version {last}."));
    }
    if let Some(weekly) = earlier.weekly_version {
        output.say(format!("The last weekly edition is version {weekly}. For small cities, pass --version {weekly}."));
    }
    if !earlier.last_published.is_empty() {
        let line =
            |it: &LastPublished| [printed_row(&it.row, &it.withheld_values), vec![it.version.to_string()]].concat();
        output.say("\nAs last published, on earlier trips:\n");
        let columns = Vec::from_iter(rows.columns.iter().map(String::as_str).chain(["version"]));
        output.table(&columns, &Vec::from_iter(earlier.last_published.iter().map(line)));
    }
}

/// Prints each question's answer or refusal. As JSON, each is a line with the fields of `record` too.
fn show_study(record: &serde_json::Value, study: &Question, answer: &StudyAnswer, caveats: &Caveats, output: Output) {
    if answer.held_out.is_some() {
        output
            .say("\nA driver counts towards a figure only by a new upload that has such trips both held out and not.");
    }
    for (asked, NamedAnswer { name, answer: own }) in study.named_questions().iter().zip(&answer.questions) {
        let mut record = record.clone();
        (record["name"], record["held_out"]) = (json!(name), json!(answer.held_out));
        record.get_mut("question").into_iter().for_each(|question| *question = json!(asked.question));
        output.say(format!("\n== {}", plain(name)));
        match own {
            Ok(own) => show(record, &asked.question, own, caveats, output),
            Err(reason) => show_refusal(record, reason, output),
        }
    }
}

/// Prints an answer, and its caveats. As JSON, their fields join those of `record`.
pub(crate) fn show(
    mut record: serde_json::Value,
    question: &Question,
    answer: &Answer,
    caveats: &Caveats,
    output: Output,
) {
    join(&mut record, json!(caveats));
    match answer {
        Answer::Study(answer) => return show_study(&record, question, answer, caveats, output),
        Answer::Fit(fit) => show_fit(fit, question, output),
        Answer::Rows(rows) => {
            let (titles, rows) = printed_table(rows);
            output.say("");
            output.table(&Vec::from_iter(titles.iter().map(String::as_str)), &rows);
        }
    }
    caveats.notes(answer, record["held_out"].as_str()).iter().for_each(|it| output.say(format!("\n{}", plain(it))));
    if !caveats.excluded.is_empty() {
        output.say("--json lists them.");
    }
    join(&mut record, json!(answer));
    if let Question::Regression { errors, .. } = question {
        record["se_type"] = json!(errors);
    }
    output.record(&record);
}

fn join(record: &mut serde_json::Value, more: serde_json::Value) {
    if let (Some(record), serde_json::Value::Object(fields)) = (record.as_object_mut(), more) {
        record.extend(fields);
    }
}

/// If time ran out, says what the job is waiting for. That never cancels it, since no time is left to hear the log's reply.
async fn finish(
    options: &Options,
    home: &Home,
    client: &Client,
    sent: Sent,
    ended: Result<Result<(), Failure>, Failure>,
) -> anyhow::Result<()> {
    home.remember(client);
    let late = match ended {
        Ok(ended) => return Ok(ended?),
        Err(late) => late,
    };
    let reason = match timeout(LAST_LOOK, client.stranded()).await {
        Ok(Some(stranded)) => stranded.to_string(),
        _ => client.holdup(sent.job()).await.to_string(),
    };
    let (job, cancelling) = (sent.job().map(|job| job.to_string()), matches!(sent, Sent::Cancellation(_)));
    options.output().record(&json!({"event": "waiting", "job": job, "reason": reason, "cancelling": cancelling}));
    Err(Failure::Late(format!("{late}{reason}{}", sent.advice())).into())
}

/// Each question of a study gets a line of its own.
fn record_refusal(reason: &str, question: &Question, output: Output) {
    match question.named_questions() {
        [] => output.record(&json!({"event": "refused", "reason": reason})),
        all => all.iter().for_each(|it| output.record(&json!({"event": "refused", "name": it.name, "reason": reason}))),
    }
}

fn refuse(why: Refused, question: &Question, output: Output) -> Failure {
    if !matches!(why, Refused::InPart(_)) {
        record_refusal(&why.to_string(), question, output);
    }
    let is_bad_input = match &why {
        Refused::Planned(refusal) => is_a_mistake(refusal),
        other => matches!(other, Refused::Rejected(Rejection::UnknownVersion(_))),
    };
    if is_bad_input { Failure::BadInput(why.to_string()) } else { Failure::Refused(why.to_string()) }
}

/// Whether the question is wrongly put, and not merely more than may be asked.
fn is_a_mistake(refusal: &Refusal) -> bool {
    use Refusal::{Extreme, ForeignOutputs, SinglesOut, TooFewDrivers, TooIntricate, TooLarge, TooWide, Uncertain};
    match refusal {
        Refusal::OfQuestion { why, .. } => is_a_mistake(why),
        SinglesOut(_) | Extreme(_) | TooFewDrivers(_) | Uncertain(_) | ForeignOutputs => false,
        TooIntricate | TooLarge { .. } | Refusal::Grid { .. } | Refusal::Rounding(_) | TooWide => false,
        Refusal::Confounded(_) | Refusal::TooFewWithin | Refusal::TooFewInBoth => false,
        _ => true,
    }
}

/// Prints why a question that has run has no answer. As JSON, that joins `record`.
pub(crate) fn show_refusal(mut record: serde_json::Value, reason: &str, output: Output) {
    join(&mut record, json!({"event": "refused", "reason": reason}));
    output.record(&record);
    output.say(format!("\nIt is refused: {}.", plain(reason)));
}

pub(crate) fn show_coefficients(fit: &Fit, output: Output) {
    let rows =
        fit.coef.iter().zip(fit.printed_errors()).map(|((term, it), error)| vec![term.clone(), it.printed(), error]);
    output.say("");
    output.table(&["term", "coefficient", "standard error"], &Vec::from_iter(rows));
}

fn show_fit(fit: &Fit, question: &Question, output: Output) {
    show_coefficients(fit, output);
    output.say(format!("\n{} trips{}.", fit.n, fit.r2.map(|r2| format!(", R² {r2:.4}")).unwrap_or_default()));
    if let Question::Regression { errors, .. } = question {
        output.say(format!("It has {}.", kind_of(*errors)));
    }
    printed_basis(fit).iter().for_each(|line| output.say(plain(line)));
    for rounded in &fit.rounded {
        output.say(match rounded {
            Rounded::Logarithms => "The fit rests on rounded logarithms. --json bounds each coefficient's error.",
            Rounded::Means => {
                "The fit rests on the rounded means of secret levels. --json bounds each coefficient's error."
            }
            Rounded::Residuals => "The standard errors rest on rounded residuals. --json bounds the error of each.",
        });
    }
}

pub(crate) fn kind_of(errors: StandardErrors) -> &'static str {
    match errors {
        StandardErrors::Classical => "classical standard errors",
        StandardErrors::Hc1 => "robust standard errors (HC1)",
        StandardErrors::Cluster => "standard errors clustered by driver",
        StandardErrors::City => "standard errors clustered by city",
    }
}

pub(crate) fn parse_job(text: &str) -> Result<JobId, hex::FromHexError> {
    hex::FromHex::from_hex(text).map(|bytes| JobId(Digest(bytes)))
}
