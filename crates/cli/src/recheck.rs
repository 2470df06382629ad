//! `ledgerline recheck`

use std::path::PathBuf;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_client::{Client, files};
use ledgerline_committee::{PublicKey, Verdict};
use ledgerline_ledger::{Accusation, Event, Finding, Named, Network};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Exhibit;
use serde_json::json;

use crate::home::anonymous;
use crate::{Failure, Options};

const PATIENCE: Duration = Duration::from_secs(60);
/// No juror has been shown more.
const LONGEST_EVIDENCE: usize = 64 << 20;

#[derive(clap::Args)]
pub struct Command {
    /// The verdict's position, as `verdicts` lists it
    position: u64,
    /// Evidence that was too long for the log. Without this, it is fetched from the jurors, who keep it in data/evidence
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

        let network = &Network::clone(client.network()).under(current.state.rules_at(named.position));
        let finding @ Finding { culprit, offence, evidence } = self.check(&client, network, named, &accusation)?;
        let jurors = match &accusation {
            Accusation::Proved(_) | Accusation::TwoBallots(_) | Accusation::Breach(_) => Vec::new(),
            Accusation::Sworn { jurors, .. } => jurors.keys().copied().collect(),
            Accusation::Oaths { jurors, .. } => jurors.keys().copied().collect(),
        };
        let fetching =
            options.within(PATIENCE, "no juror has shown the evidence", is_shown(&client, network, &jurors, finding));
        let saw_evidence = jurors.is_empty() || self.evidence.is_some() || fetching.await.unwrap_or(false);
        let jurors = Vec::from_iter(jurors.iter().map(ToString::to_string));
        output.record(&json!({
            "node": culprit.to_string(), "offence": offence.to_string(), "position": self.position,
            "evidence": evidence.to_string(), "evidence_checked": saw_evidence, "jurors": jurors,
        }));
        output.say(match saw_evidence {
            true => format!("The evidence proves {offence} against {culprit}."),
            false => format!(
                "{} jurors signed that they saw proof of {offence} against {culprit}.\n\
                 None of them has shown it. Get data/evidence/{evidence} from one, or from its finder, and pass it with --evidence.",
                jurors.len()
            ),
        });
        Ok(())
    }

    fn check(
        &self,
        client: &Client,
        network: &Network,
        named: &Named,
        accusation: &Accusation,
    ) -> Result<Finding, Failure> {
        let beacon = client.replica().beacon();
        let finding =
            accusation.check(network, &beacon).map_err(|rejection| Failure::Refused(rejection.to_string()))?;
        if (finding.culprit, finding.offence) != (named.node, named.offence) {
            return Err(Failure::Refused("the accusation is of another node or offence".into()));
        }
        let Some(path) = &self.evidence else { return Ok(finding) };
        let verdict: Verdict = files::read(path).map_err(|it| Failure::BadInput(it.to_string()))?;
        let holds = Finding::of(network, &verdict) == Some(finding);
        holds.then_some(finding).ok_or(Failure::Refused("the file is not the evidence for this verdict".into()))
    }
}

/// Whether any juror has evidence that bears the finding out. All are asked at once, since t of them may lie or dawdle.
async fn is_shown(client: &Client, network: &Network, jurors: &[PublicKey], finding: Finding) -> bool {
    let fetch = async |juror: &PublicKey| {
        let (follower, mut bytes) = (client.follower(), Vec::new());
        for part in 0..(LONGEST_EVIDENCE / Exhibit::PART) as u32 {
            let call = Exhibit { evidence: finding.evidence, part };
            let more = wire::call(follower.endpoint(), follower.peer(juror)?, call, PATIENCE).await.ok()?;
            bytes.extend(more.get(..Exhibit::PART).unwrap_or(&more));
            if more.len() < Exhibit::PART {
                break;
            }
        }
        Finding::of(network, &borsh::from_slice(&bytes).ok()?)
    };
    FuturesUnordered::from_iter(jurors.iter().map(fetch)).any(async |found| found == Some(finding)).await
}
