//! A job's question and answer as one file, which anybody who has the charter can check with no network.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{PublicKey, Signature};
use ledgerline_council::GroupKey;
use ledgerline_ledger::{
    Decreed, Event, JobId, Network, Pledge, Proved, Record, Rules, Snapshot, SnapshotError, Statement, Volumes,
};
use ledgerline_messages::wire::{self, Follow, Update};
use ledgerline_query::{Answer, Fit, Plan, Question};

use super::backwards::{self, Backwards};
use super::{Caveats, check_whole, is_interim};
use crate::follower::Turns;
use crate::{BadUpdate, Client, Refused, Replica};

/// The last release that named its own format, whatever the rules of the log. Later ones name that of those rules.
const THIRD: Rules = Rules(3);
/// A node ends an update with the block that takes it past this. Earlier releases then kept the height that it had reached.
const CUT_BYTES: usize = 1 << 20;
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(50);

/// A state that the council has certified, and the proofs that its public history holds a question and its answer.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Exhibit {
    format: [u8; 21],
    log: Update,
    /// The question and the answer, each with its place in that history.
    records: [(u64, Proved); 2],
}

/// What an exhibit proves.
pub struct Shown {
    /// The key under which it is certified.
    pub key: GroupKey,
    /// The job.
    pub job: JobId,
    /// Who asked.
    pub analyst: PublicKey,
    /// What was asked.
    pub question: Question,
    /// When the log took the answer, in Unix time.
    pub answered_ms: u64,
    /// What it ran on.
    pub caveats: Caveats,
    /// What came out, worked out afresh from the published outputs. It is refused only if there is something [superseded](Self::superseded).
    pub answer: Result<Answer, Refused>,
    /// The fits that are refused as [confounded](ledgerline_query::Refusal::Confounded), with their names if they are a study's. Earlier
    /// releases gave them, so a figure of theirs may be in print.
    pub superseded: Vec<(Option<String>, Fit)>,
}

/// Why an exhibit proves nothing.
#[derive(Debug, thiserror::Error)]
pub enum BadExhibit {
    /// It is damaged, or something else.
    #[error("it is not an exhibit in the format that this program reads")]
    Format,
    /// It is forged, or another network's.
    #[error("this network's council did not certify it: {0}")]
    Log(#[from] BadUpdate),
    /// It rests on a decree that its reader does not know of and that some committee did not pledge itself to, or on a council that has been replaced.
    #[error("it is certified under the council's key {0}, which is not the one that is trusted here")]
    OtherKey(Box<GroupKey>),
    /// Its records are not the log's.
    #[error("the log that it quotes does not hold this question with this answer")]
    Records,
    /// The log has the job, and no answer.
    #[error("the job was refused: {0}")]
    Refused(#[from] Refused),
}

/// The first line of an exhibit. All have one layout, and differ in the rules of their logs.
fn format(Rules(rules): Rules) -> [u8; 21] {
    format!("ledgerline exhibit {}\n", rules + 2).into_bytes().try_into().expect("it has one digit")
}

impl Exhibit {
    /// Checks all of a file's log, and gives the state that it leads to. No byte of it may be idle, or free to differ.
    fn certified(network: &Arc<Network>, name: [u8; 21], log: Update) -> Result<Arc<Snapshot>, BadExhibit> {
        let (height, parts) = (log.height, (log.snapshot.is_some(), log.blocks.len()));
        let is_cut = borsh::object_length(&log.blocks).is_ok_and(|bytes| bytes > CUT_BYTES);
        let decreed = log.snapshot.as_ref().and_then(|snapshot| snapshot.decreed.as_ref());
        let is_bare = log.pieces.is_empty() && decreed.is_none_or(|it| genuine_pledges(network, it) == it.pledges);

        let replica = Replica::new(network.clone());
        let verified = replica.verify_own(log)?;
        let is_all_read = parts == (verified.snapshot.is_some(), verified.blocks.len());
        replica.apply(verified);
        let certified = replica.current();
        let (rules, tip) = (certified.state.rules(), certified.tip.height);
        let is_named = (rules.0..=rules.max(THIRD).0).any(|it| format(Rules(it)) == name);
        let has_its_height = height == tip || (is_cut && rules <= THIRD && height > tip);
        (is_bare && is_all_read && is_named && has_its_height).then_some(certified).ok_or(BadExhibit::Format)
    }

    /// Checks a file, trusting nothing but the charter and one council's key. A later key counts by its decree's
    /// [pedigree](ledgerline_ledger::Pedigree).
    pub fn verify(network: &Arc<Network>, trusted: GroupKey, bytes: &[u8]) -> Result<Shown, BadExhibit> {
        let is_known = |it: &Self| (Rules::FIRST.0..=Rules::current().0).any(|rules| format(Rules(rules)) == it.format);
        let exhibit = borsh::from_slice(bytes).ok().filter(|it| is_known(it) && wire::encode(it) == bytes);
        let Self { format, log, records } = exhibit.ok_or(BadExhibit::Format)?;
        let decreed = log.snapshot.as_ref().and_then(|snapshot| snapshot.decreed.as_ref());
        let key = GroupKey(decreed.map_or(network.charter().council_key, |decreed| decreed.decree.key));
        let endorsed = |key, digest: &_, endorsement: &_| GroupKey(key).endorsed(digest, endorsement);
        let is_trusted = key == trusted || decreed.is_some_and(|it| it.descends_from(network, trusted.0, endorsed));
        let unendorsed = log.snapshot.as_ref().filter(|it| it.endorsement.is_none()).map(|it| it.height);
        let certified = Self::certified(network, format, log)?;
        if !is_trusted {
            return Err(BadExhibit::OtherKey(key.into()));
        } else if unendorsed == Some(certified.tip.height) {
            return Err(BadUpdate::from(SnapshotError::NotEndorsed).into());
        }
        let verify = |(record, proved): (u64, Proved)| {
            let (volume, index) = Volumes::locate(record);
            proved.verify(certified.state.history(volume).ok()?, index)
        };
        let [
            Some(Record { event: Event::Asked(request), .. }),
            Some(Record { event: Event::Answered(outcome), time_ms, position }),
        ] = records.map(verify)
        else {
            return Err(BadExhibit::Records);
        };
        if request.id(network) != outcome.job {
            return Err(BadExhibit::Records);
        }
        let caveats = Caveats::of(network, &certified.state, outcome.job, outcome.version);
        let caveats = caveats.interim(is_interim(&request.statement));
        let (analyst, question) = (request.signer, request.statement.question);
        let schema = certified.state.cities().schema(network, outcome.version);
        let plan = Plan::new(&schema, &question).map_err(Refused::from)?;
        let caveats = caveats.answered(&certified.state, &plan, position);
        let answer = caveats.finish(plan.clone().in_full(), outcome.answer.clone());
        let superseded = superseded(&answer, || caveats.finish(plan.unchecked(), outcome.answer));
        let answer = match answer {
            answer if !superseded.is_empty() => answer,
            Ok(answer) if let Err(why @ Refused::InFull(_)) = check_whole(&answer) => return Err(why.into()),
            answer => Ok(answer?),
        };
        Ok(Shown { key, job: outcome.job, analyst, question, answered_ms: time_ms, caveats, answer, superseded })
    }
}

/// The fits that an answer refuses, and that it would give `unchecked`.
fn superseded(
    answer: &Result<Answer, Refused>,
    unchecked: impl FnOnce() -> Result<Answer, Refused>,
) -> Vec<(Option<String>, Fit)> {
    if answer.as_ref().is_ok_and(|it| check_whole(it).is_ok()) {
        return Vec::new();
    }
    match (answer, unchecked()) {
        (Err(_), Ok(Answer::Fit(fit))) => vec![(None, fit)],
        (Ok(Answer::Study(now)), Ok(Answer::Study(then))) => {
            let refused = then.questions.into_iter().zip(&now.questions).filter(|(_, now)| now.answer.is_err());
            refused
                .filter_map(
                    |(it, _)| if let Ok(Answer::Fit(fit)) = it.answer { Some((Some(it.name), fit)) } else { None },
                )
                .collect()
        }
        _ => Vec::new(),
    }
}

fn genuine_pledges(network: &Network, decreed: &Decreed) -> BTreeMap<PublicKey, Signature> {
    let (digest, mut pledges) = (Pledge(&decreed.decree).digest(network), decreed.pledges.clone());
    pledges.retain(|node, pledge| node.signed(&digest, pledge));
    pledges
}

/// A node's update as an exhibit has it, without anything that is idle or false, and the state that it leads to.
fn canonical(network: &Arc<Network>, log: Update) -> Result<(Update, Arc<Snapshot>), BadUpdate> {
    let replica = Replica::new(network.clone());
    let verified = replica.verify_own(log)?;
    let (mut snapshot, blocks) = (verified.snapshot.as_ref().map(|it| it.0.clone()), verified.blocks.clone());
    if let Some(decreed) = snapshot.as_mut().and_then(|it| it.decreed.as_mut()) {
        decreed.pledges = genuine_pledges(network, decreed);
    }
    replica.apply(verified);
    Ok((Update { height: replica.current().tip.height, snapshot, pieces: Vec::new(), blocks }, replica.current()))
}

impl Client {
    /// The file for a job, once it has ended, or why that would show no answer. `None` if the log has no outcome for it.
    pub async fn exhibit(&self, job: JobId) -> Option<Result<Vec<u8>, Refused>> {
        if self.ready().await.state.series(&job).is_some() {
            return Some(Err(Refused::Stands));
        }
        let bytes = self.proof_of_outcome(job).await?;
        let listed = self.job(job).await?;
        let refusal = self.refusal(&listed, None).await.filter(|why| !matches!(why, Refused::InPart(_)));
        Some(refusal.map_or(Ok(bytes), Err))
    }

    async fn proof_of_outcome(&self, job: JobId) -> Option<Vec<u8>> {
        self.hear_of(job).await;
        self.replica().until(|current| current.state.jobs().get(&job).is_none().then_some(())).await;
        let [asked, answered] = self.records_of(job).await?;
        let (log, certified) = self.certified_beyond(answered).await;
        let prove = async |record| {
            let (volume, index) = Volumes::locate(record);
            let against = certified.state.history(volume).expect("the state has the answer");
            (record, self.follower().proofs(volume, index, 1, || ready(against.clone())).await.swap_remove(0))
        };
        let (format, records) = (format(certified.state.rules()), [prove(asked).await, prove(answered).await]);
        Some(wire::encode(&Exhibit { format, log, records }).into())
    }

    /// Where the public history has a job's question and its outcome.
    async fn records_of(&self, job: JobId) -> Option<[u64; 2]> {
        let mut patience = backwards::PATIENCE;
        loop {
            let mut records = Backwards::passing_over(self.follower(), &self.replica().current().state, patience);
            let (mut asked, mut answered) = (None, None);
            while asked.is_none()
                && let Some((index, record)) = records.next().await
            {
                match record.event {
                    Event::Answered(outcome) if outcome.job == job => answered = Some(index),
                    Event::Asked(request) if request.id(self.network()) == job => asked = Some(index),
                    _ => {}
                }
            }
            let found = asked.zip(answered).map(Into::into);
            if found.is_some() || records.missed.is_empty() {
                return found;
            }
            patience *= 2;
        }
    }

    /// The council's word for a state that has some record of the public history, and that state.
    async fn certified_beyond(&self, record: u64) -> (Update, Arc<Snapshot>) {
        let mut turns = Turns::default();
        loop {
            let round = turns.round(self.replica().current().state.roster(), self.follower().everybody());
            for peer in round {
                if let Ok(log) = self.follower().ask(peer, Follow::AFRESH, PATIENCE).await
                    && let Ok((log, certified)) = canonical(self.network(), log)
                    && certified.state.era() == self.replica().current().state.era()
                    && certified.tip.height > certified.state.council().decree().map_or(0, |it| it.from.height + 1)
                    && record < certified.state.public().count()
                {
                    return (log, certified);
                }
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}
