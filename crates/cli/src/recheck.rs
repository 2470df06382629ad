//! `ledgerline recheck`

use std::path::PathBuf;
use std::time::Duration;

use ledgerline_client::files;
use ledgerline_committee::Verdict;
use ledgerline_ledger::{Accusation, Event, Finding, Named, Network};
use serde_json::json;

use crate::home::anonymous;
use crate::{Failure, Options};

const PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Command {
    /// The verdict's position, as `verdicts` lists it
    position: u64,
    /// Evidence that was too long for the log. Its finder and jurors keep it in data/evidence, under its hash
    #[arg(long, value_name = "FILE")]
    evidence: Option<PathBuf>,
}

impl Command {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let (home, output) = (options.home()?, options.output());
        let client = home.client(&anonymous());
        let current = options.within(PATIENCE, "no node could show the log", client.ready()).await?;
        let named = current.state.verdicts().iter().find(|named| named.position.0 == self.position);
        let named = named.ok_or_else(|| Failure::BadInput(format!("no verdict has position {}", self.position)))?;
        let record = client.public_record(named.record);
        let Event::Named(accusation) = options.within(PATIENCE, "no node had the verdict", record).await?.event else {
            return Err(Failure::Refused("the log has no accusation behind this verdict".into()).into());
        };

        let Finding { culprit, offence, evidence } = self.check(home.network(), named, &accusation)?;
        let jurors = match &accusation {
            Accusation::Proved(_) | Accusation::TwoBallots(_) => Vec::new(),
            Accusation::Sworn { jurors, .. } => jurors.keys().map(ToString::to_string).collect(),
        };
        let saw_evidence = jurors.is_empty() || self.evidence.is_some();
        output.record(&json!({
            "node": culprit.to_string(), "offence": offence.to_string(), "position": self.position,
            "evidence": evidence.to_string(), "evidence_checked": saw_evidence, "jurors": jurors,
        }));
        output.say(match saw_evidence {
            true => format!("The evidence proves {offence} against {culprit}."),
            false => format!(
                "{} jurors signed that they saw proof of {offence} against {culprit}.\n\
                 To check it yourself, get data/evidence/{evidence} from its finder and pass it with --evidence.",
                jurors.len()
            ),
        });
        Ok(())
    }

    fn check(&self, network: &Network, named: &Named, accusation: &Accusation) -> Result<Finding, Failure> {
        let finding = accusation.check(network).map_err(|rejection| Failure::Refused(rejection.to_string()))?;
        if (finding.culprit, finding.offence) != (named.node, named.offence) {
            return Err(Failure::Refused("the accusation is of another node or offence".into()));
        }
        let Some(path) = &self.evidence else { return Ok(finding) };
        let verdict: Verdict = files::read(path).map_err(|it| Failure::BadInput(format!("{it}: {}", it.source)))?;
        let holds = Finding::of(network, &verdict) == Some(finding);
        holds.then_some(finding).ok_or(Failure::Refused("the file is not the evidence for this verdict".into()))
    }
}
