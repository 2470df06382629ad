//! `ledgerline study`

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;

use clap::Args;
use ledgerline_client::{Caveats, Client, Outlook};
use ledgerline_query::{Analysis, NamedAnswer, Plan, Question, StudyAnswer};
use serde_json::{Value, json};

use crate::analysis::{self, Asking};
use crate::output::plain;
use crate::{Failure, Options, Output};

/// Far more than the questions may take, to leave room for comments.
const MAX_FILE_BYTES: u64 = 1 << 20;

#[derive(Args)]
pub struct Study {
    /// TOML, with a [[question]] for each table: a name, and either sql, or a formula and perhaps where and se
    file: PathBuf,
    #[command(flatten)]
    asking: Asking,
}

impl Study {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let unusable = |why| Failure::BadInput(plain(&format!("{}: {why}. Nothing was sent", self.file.display())));
        let study = self.read().map_err(unusable)?;
        self.asking.ask(options, &options.home()?, study).await
    }

    fn read(&self) -> anyhow::Result<Question> {
        let mut text = String::new();
        File::open(&self.file)?.take(MAX_FILE_BYTES + 1).read_to_string(&mut text)?;
        anyhow::ensure!(text.len() as u64 <= MAX_FILE_BYTES, "a study's file may have at most {MAX_FILE_BYTES} bytes");
        Ok(Question::study_from_toml(&text)?)
    }
}

/// Prints each question's answer or refusal. As JSON, each is a line with the fields of `record` too.
pub(crate) fn show(record: &Value, study: &Question, answer: &StudyAnswer, caveats: &Caveats, output: Output) {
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
            Ok(own) => analysis::show(record, &asked.question, own, caveats, output),
            Err(reason) => analysis::show_refusal(record, reason, output),
        }
    }
}

/// The guess at what each question would show, if the plan is a study's.
pub(crate) fn outlook(client: &Client, plan: &Plan) -> Vec<Outlook> {
    let Analysis::Study(study) = plan.analysis() else { return Vec::new() };
    Outlook::of(client.network(), &client.replica().current().state, study)
}

pub(crate) fn show_outlook(outlook: &[Outlook], output: Output) {
    if outlook.is_empty() {
        return;
    }
    let row = |Outlook { name, cells, likely_shown, likely_thin }: &Outlook| {
        let shown = likely_shown.map(|it| it.to_string()).unwrap_or_default();
        vec![name.clone(), cells.to_string(), shown, if *likely_thin { "likely to be thin" } else { "" }.into()]
    };
    output.say("\nA guess at what it would show. The log tells only how many uploads there are, and how long:\n");
    output.table(&["question", "cells", "shown whole", ""], &Vec::from_iter(outlook.iter().map(row)));
    if outlook.iter().any(|it| it.likely_thin) {
        output.say(
            "\nEach key and condition thins the questions after it. To show more, put first what matters most, use fewer \
             keys, and give all the questions the same WHERE.",
        );
    }
}
