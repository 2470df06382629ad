//! `ledgerline export` and `ledgerline verify`

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clap::Args;
use ledgerline_client::{Exhibit, Refused, Shown, files};
use ledgerline_council::GroupKey;
use ledgerline_ledger::JobId;
use serde_json::json;

use crate::analysis::{date, parse_job, show, show_coefficients, show_refusal};
use crate::export::quoted;
use crate::home::{anonymous, charter_path};
use crate::jobs::words;
use crate::output::plain;
use crate::{Failure, Options};

const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Args)]
pub struct Export {
    /// The job, as it was printed at admission
    #[arg(value_parser = parse_job)]
    job: JobId,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(Args)]
pub struct Verify {
    /// What `ledgerline export` wrote
    file: PathBuf,
    /// The network's charter, from a source that you trust [default: that of --network]
    #[arg(long, value_name = "FILE")]
    charter: Option<PathBuf>,
    /// The council's key, from a source that you trust. No earlier key counts, and a later one only if the committees have
    /// pledged themselves to it [default: the last that was seen in --network, or else the charter's]
    #[arg(long, value_name = "KEY")]
    council_key: Option<GroupKey>,
}

impl Export {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let (home, output, job) = (options.home()?, options.output(), self.job);
        let client = home.client(&anonymous());
        let awaited = "the job has not ended, no node can be reached, or its answer takes longer to work out";
        let fetched = options.within(PATIENCE, awaited, client.exhibit(job)).await?;
        let bytes =
            fetched.ok_or_else(|| Failure::BadInput(format!("the log has no answer for {job}")))?.map_err(|why| {
                match why {
                    Refused::Stands => Failure::bad_input(why),
                    why => Failure::Refused(format!("job {job} was refused: {}", plain(&why.to_string()))),
                }
            })?;
        files::replace(&self.out, &bytes)?;
        home.remember(&client);
        output.record(&json!({"event": "exported", "job": job.to_string(), "bytes": bytes.len()}));
        let [file, charter] = [self.out, charter_path(home.path())].map(|it| quoted(&it.to_string_lossy()));
        output.say(format!("Anybody who has the charter can now run: ledgerline verify {file} --charter {charter}"));
        Ok(())
    }
}

impl Verify {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        let network = match &self.charter {
            Some(charter) => Arc::new(files::read_charter(charter).map_err(Failure::bad_input)?),
            None if options.network.is_none() => {
                return Err(Failure::BadInput("say which network with --charter FILE, or --network DIR".into()).into());
            }
            None => options.home()?.network().clone(),
        };
        let home = options.home().ok().filter(|home| home.network().id() == network.id());
        let known = || home.map_or(GroupKey(network.charter().council_key), |home| home.council_key());
        let trusted = self.council_key.unwrap_or_else(known);
        let (output, name) = (options.output(), self.file.display());
        let bytes = files::read_as(&self.file, Ok).map_err(Failure::bad_input)?;
        let Shown { key, job, analyst, question, answered_ms, caveats, answer, superseded } =
            Exhibit::verify(&network, trusted, &bytes)
                .map_err(|why| Failure::Refused(format!("{name} shows no answer: {}", plain(&why.to_string()))))?;
        let (answered, version) = (date(answered_ms), caveats.version);
        output.say(format!("The council of network {} certifies this answer, under the key {key}.\n", network.id()));
        output.say(format!("Job {job}, asked by {analyst:?}, was answered at {answered} on version {version}:"));
        output.say(format!("  {}", words(&question)));
        let record = json!({
            "event": "verified", "network": network.id().to_string(), "job": job.to_string(),
            "analyst": analyst.to_string(), "question": question, "answered": answered,
        });
        for (name, fit) in superseded {
            output.record(&json!({"event": "superseded", "job": job.to_string(), "name": name, "fit": fit}));
            let name = name.map(|name| format!(" for {:?}", plain(&name))).unwrap_or_default();
            output.say(format!(
                "\nEarlier releases gave this fit{name}. Do not rely on it: it is now refused, as is said below."
            ));
            show_coefficients(&fit, output);
        }
        match answer {
            Ok(answer) => show(record, &question, &answer, &caveats, output),
            Err(why) => show_refusal(record, &why.to_string(), output),
        }
        Ok(())
    }
}
