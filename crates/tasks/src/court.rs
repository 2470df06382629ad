//! Getting verdicts into the log, and sitting on juries.
//!
//! Whoever holds true evidence keeps it on disk and goes on until the log names the culprit, through lost messages,
//! redrawn committees and its own restarts. So one honest finder is enough, however long the evidence.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::{StreamExt, stream};
use ledgerline_committee::{Committee, PublicKey, Verdict};
use ledgerline_disk::{FileError, Found};
use ledgerline_ledger::{Accusation, Entry, Finding, Oath, Snapshot, Statement};
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Exhibit, Judge};
use ledgerline_node_core::{Node, NodeError};
use ledgerline_sharing::Digest;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::{blocking, lock};

const EVIDENCE: &str = "evidence";
/// How long each member leaves it to the one before it, and the first pause between tries.
const TURN: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// Enough to send a juror the longest evidence over a slow link.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Court {
    node: Arc<Node>,
    /// Those whom this node is accusing, each on one piece of evidence.
    accused: Mutex<HashSet<PublicKey>>,
    /// Those who have brought false evidence. Checking can cost far more than sending, so they get one try.
    slanderers: Mutex<HashSet<PublicKey>>,
    /// By finder and culprit, the one piece of evidence that this juror has kept for them while the case is open.
    sworn: Mutex<HashMap<(PublicKey, PublicKey), Digest>>,
    hearing: Arc<Semaphore>,
    reading: Arc<Semaphore>,
}

impl Court {
    pub fn new(node: Arc<Node>) -> Arc<Self> {
        Arc::new(Self {
            node,
            accused: Mutex::default(),
            slanderers: Mutex::default(),
            sworn: Mutex::default(),
            hearing: Semaphore::new(1).into(),
            reading: Semaphore::new(1).into(),
        })
    }

    /// Takes up the cases that were open when the node last stopped.
    pub async fn reopen(self: Arc<Self>) -> Result<(), NodeError> {
        self.node.caught_up().await;
        loop {
            let court = self.clone();
            let Err(error) = blocking(move || court.accuse_all_kept()).await else { return Ok(()) };
            tracing::warn!(%error, "cannot yet read all the evidence that was kept");
            sleep(LONGEST_PAUSE).await;
        }
    }

    fn accuse_all_kept(self: &Arc<Self>) -> Result<(), FileError> {
        let Some(folder) = self.node.folder().data_dir()?.folder(EVIDENCE)? else { return Ok(()) };
        let accuse = |name| {
            if let Found::Sound(verdict) = folder.decode::<Verdict>(name)? {
                self.accuse(verdict.into());
            }
            Ok(())
        };
        folder.list()?.into_iter().map(|file| accuse(file.name)).fold(Ok(()), Result::and)
    }

    /// Sees to it that the log names a verdict's culprit, if the evidence holds.
    pub fn accuse(self: &Arc<Self>, verdict: Arc<Verdict>) {
        let Some(culprit) = verdict.task.member(verdict.culprit).map(|member| member.id) else { return };
        if is_closed(&self.node.replica().current(), &verdict) || !lock(&self.accused).insert(culprit) {
            return;
        }
        let court = self.clone();
        tokio::spawn(async move {
            let (filer, evidence) = (court.clone(), verdict.clone());
            if let Some(finding) = blocking(move || filer.file(&evidence)).await {
                tokio::select! {
                    () = court.node.replica().until(|current| is_closed(current, &verdict).then_some(())) => {}
                    () = court.prosecute(verdict.clone(), finding) => {}
                }
            }
            lock(&court.sworn).retain(|parties, _| parties.1 != culprit);
            lock(&court.accused).remove(&culprit);
        });
    }

    /// Checks another node's evidence, keeps it, and signs what it shows. The juror then accuses too, so that a liar cannot have it
    /// check evidence against itself for ever.
    pub async fn judge(self: &Arc<Self>, from: PublicKey, Judge(verdict): Judge) -> Option<Oath> {
        let current = self.node.replica().current();
        let culprit = verdict.task.member(verdict.culprit)?.id;
        current.state.roster().node(&from).and(current.state.roster().node(&culprit))?;
        let jury = current.state.jury(&culprit).ok().filter(|_| !is_closed(&current, &verdict))?;
        let keys = self.node.keys().behind(&jury.members[jury.seat_of(&self.node.id())?].epoch_key)?;
        let (court, turn) = (self.clone(), self.hearing.clone().acquire_owned().await);
        // All of this happens even if the caller hangs up.
        blocking(move || {
            let (_turn, network) = (turn, court.node.network());
            let heard = !lock(&court.slanderers).contains(&from);
            let Some(finding) = heard.then(|| Finding::of(network, &verdict))? else {
                lock(&court.slanderers).insert(from);
                return None;
            };
            let is_only = *lock(&court.sworn).entry((from, culprit)).or_insert(finding.evidence) == finding.evidence;
            let is_kept = is_only && court.keep(&verdict, &finding);
            court.accuse(verdict);
            is_kept.then(|| Oath::new(&keys, &finding.digest(network)))
        })
        .await
    }

    /// Serves evidence to anybody. It holds only what a liar had seen, and would be in the log if it were short.
    pub async fn exhibit(&self, Exhibit { evidence, part }: Exhibit) -> Vec<u8> {
        let (node, turn) = (self.node.clone(), self.reading.clone().acquire_owned().await);
        let read = move || {
            let (_turn, start) = (turn, u64::from(part) * Exhibit::PART as u64);
            let file = node.folder().data_dir().ok()?.file(format!("{EVIDENCE}/{evidence}")).ok()??;
            let mut bytes = vec![0; Exhibit::PART.min(file.length().ok()?.saturating_sub(start) as usize)];
            file.read_at(start, &mut bytes).ok()?.then_some(bytes)
        };
        blocking(read).await.unwrap_or_default()
    }

    /// Checks evidence, and keeps it if it can.
    fn file(&self, verdict: &Verdict) -> Option<Finding> {
        let finding = Finding::of(self.node.network(), verdict)?;
        tracing::warn!(node = %finding.culprit, offence = %finding.offence, evidence = %finding.evidence, "caught a liar");
        self.keep(verdict, &finding);
        Some(finding)
    }

    /// Writes evidence down under its hash, for whoever wants to recheck a jury. Returns whether that worked.
    fn keep(&self, verdict: &Verdict, finding: &Finding) -> bool {
        let folder = self.node.folder().data_dir().and_then(|data| data.make_folder(EVIDENCE));
        let written = folder.and_then(|it| it.replace_unsynced(finding.evidence.to_string(), &wire::encode(verdict)));
        written.inspect_err(|error| tracing::warn!(%error, "cannot keep evidence")).is_ok()
    }

    /// Tries for ever.
    async fn prosecute(&self, verdict: Arc<Verdict>, finding: Finding) {
        let (committee, me) = (&verdict.task.committee, self.node.id());
        let turn = committee.seat_of(&me).map_or(committee.n(), |seat| (seat + verdict.culprit) % committee.n());
        sleep(TURN * turn as u32).await;
        for tries in 1.. {
            let accusation = match Accusation::is_short(&verdict) {
                true => Some(Accusation::Proved(verdict.clone())),
                false => self.poll_jury(&verdict, finding).await,
            };
            if let Some(accusation) = accusation
                && let Err(rejection) = self.node.submit(&Entry::Verdict(accusation)).await
            {
                tracing::info!(node = %finding.culprit, %rejection, "the log did not take a verdict");
            }
            sleep(LONGEST_PAUSE.min(TURN * tries)).await;
        }
    }

    /// Shows the evidence to the culprit's present jury, until t+1 of them have signed.
    async fn poll_jury(&self, verdict: &Arc<Verdict>, finding: Finding) -> Option<Accusation> {
        let jury: Committee = self.node.replica().current().state.jury(&finding.culprit).ok()?.clone();
        let digest = finding.digest(self.node.network());
        let (follower, juror) = (self.node.follower(), |seat: usize| jury.members[seat].id);
        let ask = async |seat: usize| {
            let reply =
                wire::call(follower.endpoint(), follower.peer(&juror(seat))?, Judge(verdict.clone()), PATIENCE).await;
            Some((juror(seat), reply.ok()?.filter(|oath| oath.is_by(&jury.members[seat], &digest))?))
        };
        // Each call holds a copy of the evidence. Of 2t+1 jurors, t+1 are honest.
        let calls = Vec::from_iter((0..jury.n()).filter(|&seat| juror(seat) != finding.culprit).map(ask));
        let mut replies = stream::iter(calls).buffer_unordered(jury.quorum());
        let mut jurors = BTreeMap::new();
        while jurors.len() <= jury.t() {
            jurors.extend(replies.next().await?);
        }
        Some(Accusation::Oaths { finding, jurors })
    }
}

/// Whether the culprit has been named, or the evidence is too old for that.
fn is_closed(current: &Snapshot, verdict: &Verdict) -> bool {
    let culprit = verdict.task.member(verdict.culprit).map(|member| member.id);
    current.state.verdicts().iter().any(|named| Some(named.node) == culprit) || !current.state.hears(verdict)
}
