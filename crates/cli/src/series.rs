//! `ledgerline series`

use std::time::Duration;

use clap::Args;
use ledgerline_client::{Client, Prospect, Run, SeriesSoFar, printed_table};
use ledgerline_ledger::JobId;
use ledgerline_query::{Answer, NamedQuestion, date_of};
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
    for (at, NamedQuestion { name, .. }) in question.named_questions().iter().enumerate().filter(|_| !runs.is_empty()) {
        output.say(format!("\n== {}\n", plain(name)));
        show_question(&runs, at, output);
    }
    let held_out =
        runs.iter().find_map(|run| if let Ok((Answer::Study(it), _)) = &run.answer { it.held_out } else { None });
    held_out
        .into_iter()
        .for_each(|it| output.say(format!("\nEvery figure is exact for all its trips but those where {it}.")));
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

/// One table of all the periods. Runs can differ in their columns of N, and a new table then begins.
fn show_question(runs: &[Run], at: usize, output: Output) {
    let (mut tables, mut gaps) = (Vec::<(Vec<String>, Vec<Vec<String>>)>::new(), Vec::new());
    for run in runs {
        match printed(run, at) {
            Ok((titles, rows)) => {
                let rows = rows.into_iter().map(|row| [vec![period(run)], row].concat());
                match tables.last_mut().filter(|last| last.0 == titles) {
                    Some(last) => last.1.extend(rows),
                    None => tables.push((titles, rows.collect())),
                }
            }
            Err(why) => gaps.push(format!("There is nothing for {}: {}.", period(run), plain(&why))),
        }
    }
    for (titles, rows) in &tables {
        output.table(&Vec::from_iter(["period"].into_iter().chain(titles.iter().map(String::as_str))), rows);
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
