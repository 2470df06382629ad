//! `ledgerline series`

use std::time::Duration;

use clap::Args;
use ledgerline_client::{Client, Prospect, Run, SeriesSoFar, bases, on_cells_left_out, printed_basis, printed_table};
use ledgerline_ledger::JobId;
use ledgerline_query::{Answer, Frame, NamedQuestion, Schedule, When, date_of};
use serde_json::json;

use crate::analysis::{parse_job, show};
use crate::home::anonymous;
use crate::output::plain;
use crate::{Failure, Options, Output};

const PATIENCE: Duration = Duration::from_secs(300);

#[derive(Args)]
pub struct Series {
    /// A standing study, as `ledgerline study` printed it
    #[arg(value_parser = parse_job)]
    job: JobId,
}

impl Series {
    /// Needs no key, like every answer.
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let (home, job) = (options.home()?, self.job);
        let client = home.client(&anonymous());
        let awaited = "the log could not be read; is the network running?";
        let is_a_series = options.within(PATIENCE, awaited, report(&client, job, options.output())).await?;
        home.remember(&client);
        let advice = "`ledgerline result` follows any job, and a study stands if its file has every";
        Ok(is_a_series
            .ok_or_else(|| Failure::BadInput(format!("{job} is no standing study that has been approved; {advice}")))?)
    }
}

/// Says that a standing study has been approved.
pub(crate) fn announce(client: &Client, job: JobId, output: Output) {
    let Some(prospect) = Prospect::of(&client.replica().current(), job) else { return };
    let mut record = json!(prospect);
    (record["event"], record["job"]) = ("standing".into(), job.to_string().into());
    output.record(&record);
    output.say(format!("Job {job} is a standing study. {prospect}\n`ledgerline series {job}` shows its runs."));
}

/// Prints a standing study's runs so far, if the job is one.
async fn report(client: &Client, job: JobId, output: Output) -> Option<()> {
    let SeriesSoFar { question, runs, prospect } = client.series(job).await?;
    if output.json {
        runs.iter().for_each(|run| record(run, output));
        return Some(());
    }
    question.frame()?.description().iter().for_each(|line| output.say(line));
    let is_cut_short = |it: &Frame| it.sample.is_some() && matches!(it.when, When::Run { .. });
    if let Some(last) = runs.iter().rfind(|run| run.question.frame().as_ref().is_some_and(is_cut_short)) {
        let (last, days) = (period(last), Schedule::GRACE_DAYS);
        output.say(format!(
            "An earlier release made the runs up to {last}, which read only until {days} days after each."
        ));
    }
    for (at, NamedQuestion { name, .. }) in question.named_questions().iter().enumerate().filter(|_| !runs.is_empty()) {
        output.say(format!("\n== {}\n", plain(name)));
        show_question(&runs, at, output);
    }
    let held_out =
        runs.iter().find_map(|run| if let Ok((Answer::Study(it), _)) = &run.answer { it.held_out } else { None });
    held_out.into_iter().for_each(|it| {
        output.say(format!("\nEvery figure is exact for the trips of its cells, but for those where {it}."))
    });
    if !runs.is_empty() {
        output.say("\nEach run is a job. `ledgerline result` says what one withholds, and `ledgerline export` gives its exhibit.\n");
        output
            .table(&["period", "job"], &Vec::from_iter(runs.iter().map(|run| vec![period(run), run.job.to_string()])));
    }
    output.say(format!("\n{prospect}"));
    Some(())
}

fn record(Run { job, question, answer }: &Run, output: Output) {
    match answer {
        Ok((answer, caveats)) => {
            show(json!({"event": "done", "job": job.to_string()}), question, answer, caveats, output)
        }
        Err(why) => {
            for NamedQuestion { name, .. } in question.named_questions() {
                let mut record = json!(question.frame());
                (record["event"], record["job"]) = ("refused".into(), job.to_string().into());
                (record["name"], record["reason"]) = (name.as_str().into(), why.to_string().into());
                output.record(&record);
            }
        }
    }
}

fn period(run: &Run) -> String {
    run.question.frame().and_then(|it| it.period()).map(|it| date_of(it.first).to_string()).unwrap_or_default()
}

/// The lines of some runs in a row that can be read against each other.
struct Stretch<'a> {
    titles: Vec<String>,
    basis: Option<usize>,
    first: &'a Run,
    rows: Vec<Vec<String>>,
}

/// One table of all the periods. A new one begins where runs differ in their columns of N, or fits in their basis.
fn show_question(runs: &[Run], at: usize, output: Output) {
    let (mut stretches, mut gaps) = (Vec::<Stretch>::new(), Vec::new());
    for (run, basis) in runs.iter().zip(bases(runs, at)) {
        match printed(run, at) {
            Ok((titles, rows)) => {
                let rows = rows.into_iter().map(|row| [vec![period(run)], row].concat());
                match stretches.last_mut().filter(|last| (&last.titles, last.basis) == (&titles, basis)) {
                    Some(last) => last.rows.extend(rows),
                    None => stretches.push(Stretch { titles, basis, first: run, rows: rows.collect() }),
                }
            }
            Err(why) => gaps.push(format!("There is nothing for {}: {}.", period(run), plain(&why))),
        }
    }
    for (index, Stretch { titles, basis, first, rows }) in stretches.iter().enumerate() {
        if index > 0 && basis.is_some() {
            output.say(format!(
                "\nFrom {} the fit has other cells, terms or reference levels. Do not read its coefficients against those just above.\n",
                period(first)
            ));
        }
        output.table(&Vec::from_iter(["period"].into_iter().chain(titles.iter().map(String::as_str))), rows);
        let notes =
            first.fit(at).into_iter().flat_map(|fit| printed_basis(fit).into_iter().chain(on_cells_left_out(fit)));
        notes.for_each(|note| output.say(plain(&note)));
    }
    gaps.iter().for_each(|gap| output.say(gap));
}

/// The titles and the rows of one question in one run, or why it has none.
fn printed(run: &Run, at: usize) -> Result<(Vec<String>, Vec<Vec<String>>), String> {
    let Answer::Study(study) = &run.answer.as_ref().map_err(ToString::to_string)?.0 else {
        unreachable!("a run is a study")
    };
    match study.questions[at].answer.as_ref()? {
        Answer::Rows(table) if table.rows.is_empty() => Err("no cell is shown".into()),
        Answer::Rows(table) => Ok(printed_table(table)),
        Answer::Fit(fit) => {
            let terms = fit.coef.iter().zip(fit.printed_errors());
            let rows = terms.map(|((term, it), error)| vec![term.clone(), it.printed(), error, fit.n.to_string()]);
            Ok((["term", "coefficient", "standard error", "N"].map(String::from).into(), rows.collect()))
        }
        Answer::Study(_) => unreachable!("studies do not nest"),
    }
}
