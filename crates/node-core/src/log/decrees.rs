//! A node's part in a decree: pledging itself to it, obeying it, and telling the others.
//!
//! A decree may take blocks back, and every part of a node takes the log for one that only grows. So a node obeys a decree by
//! putting it in its folder and starting again. One process lives in one era.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_client::{Replica, is_current, now_ms};
use ledgerline_committee::{PublicKey, Signature};
use ledgerline_disk::{Dir, FileError, Found};
use ledgerline_ledger::{CertifiedSnapshot, Decree, Era, Pledge, Position, Restart, State, Statement};
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Follow, Health, Message, Probe, Secured, Summon, Update};
use ledgerline_net::Peer;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::book::Dropped;
use super::copies::{self, Copies};
use super::{Log, saved};
use crate::{Node, blocking, lock};

const DECREE: &str = "decree";
const PLEDGE: &str = "pledge";

/// How often the nodes that are not known to have the decree are asked.
const PROCLAIMING: Duration = Duration::from_secs(2);
/// For the first reply of a node that proclaims one. That may have a piece's worth of state, and as much of blocks.
const FETCHING: Duration = Duration::from_secs(60);
/// How long a summons waits for this node to reach the decree's start. The groups call again.
const ARRIVING: Duration = Duration::from_secs(3);

/// Pledges this node to a decree, unless that drops something that it has, or it has pledged itself to a later one.
/// Its earlier pledges stand, since whoever has them can still put those decrees in force.
///
/// It is bound at once, which lets it follow the log to the decree's start. But it signs only there, so that state is not a liar's alone.
pub async fn pledge(node: Arc<Node>, Summon { decree, signatures }: Summon) -> Option<Signature> {
    let current = node.replica().current();
    // A decree that was given up must not stop nodes that are new, or see the log grow.
    (current.state.position() > Position(0) && !is_current(&current)).then_some(())?;
    (now_ms() <= decree.restart.era.0.saturating_add(Decree::LIFE_MS)).then_some(())?;
    decree.is_signed(node.network(), current.state.roster().groups(), &signatures).then_some(())?;
    let (own, wanted) = (node.clone(), decree.clone());
    blocking(move || bind(&own.log, own.replica(), wanted)).await?;
    let is_start = |it: &State| (it.era(), it.position()) == (decree.restart.ended, decree.restart.position);
    timeout(ARRIVING, node.replica().until(|now| is_start(&now.state).then_some(()))).await.ok()?;
    Some(node.keys().signing.sign(&Pledge(&decree).digest(node.network())))
}

pub(super) fn bind(log: &Log, replica: &Replica, decree: Decree) -> Option<()> {
    let writer = lock(&log.writer);
    if log.pledged.borrow().last() != Some(&decree) {
        let is_latest = log.pledged_era() < decree.restart.era;
        let state = &replica.current().state;
        // It may have vouched for the blocks that wait behind a damaged one.
        let keeps_saved = state.era() < decree.restart.ended
            || writer.saved.iter().all(|certified| certified.block.header.height <= decree.from.height);
        (is_latest && decree.keeps(state) && keeps_saved).then_some(())?;
        if writer.doubt.is_some() {
            tracing::error!(
                "no pledge: this node cannot tell how far it had vouched, and may have lost its last blocks"
            );
            return None;
        }
        let (era, vouched) = log.vouched.inherited;
        if !decree.reaches(era, vouched) {
            tracing::error!(%vouched, "no pledge: the decree drops blocks that this node has vouched for, and since lost");
            return None;
        }
        let (position, mut all) = (decree.restart.position, log.pledged.borrow().clone());
        all.push(decree);
        log.save_pledges(&all)?;
        tracing::warn!(%position, "pledged to a decree; this node takes no more of the old log");
        log.pledged.send_replace(all);
    }
    Some(())
}

/// Returns when a decree that this node has pledged itself to can never come into force, and the pledge is gone from its folder.
///
/// Whoever has a copy of a decree that was given up can show it to a node that is behind, which cannot tell.
pub async fn await_failure(node: &Arc<Node>) {
    let mut pledged = node.log.pledged.subscribe();
    loop {
        let decrees = pledged.wait_for(|all| !all.is_empty()).await.map(|all| all.clone()).unwrap_or_default();
        let verdicts = join_all(decrees.iter().map(|decree| has_failed(node, decree))).await;
        let failed = Vec::from_iter(decrees.into_iter().zip(verdicts).filter_map(|(it, failed)| failed.then_some(it)));
        let (has_any, node) = (!failed.is_empty(), node.clone());
        let retract = move || {
            let (_writer, log) = (lock(&node.log.writer), &node.log);
            let rest = Vec::from_iter(log.pledged.borrow().iter().filter(|it| !failed.contains(it)).cloned());
            log.save_pledges(&rest).map(|()| rest.len())
        };
        if has_any && let Some(left) = blocking(retract).await {
            return tracing::warn!(left, "the log has gone on without the decree; this node takes its pledge back");
        }
        sleep(PROCLAIMING).await;
    }
}

/// Whether 2t+1 members of a committee whose pledges it needs have gone beyond it without it. Then t+1 honest ones never give theirs.
///
/// They must vouch for where they are: one that has given its pledge may have gone on to the start of a later decree.
async fn has_failed(node: &Node, decree: &Decree) -> bool {
    let (endpoint, moved) = (node.follower.endpoint(), node.follower.moved());
    let is_beyond = async |(key, address)| {
        let peer = moved.iter().copied().find(|peer| peer.key == key).unwrap_or(Peer { key, address });
        let Ok(Health { era, position, .. }) = wire::call(endpoint, peer, Probe, PROCLAIMING).await else {
            return false;
        };
        era < decree.restart.era
            && !decree.reaches(era, position)
            && wire::call(endpoint, peer, Secured { era, position }, PROCLAIMING).await.unwrap_or(false)
    };
    let quorum = 2 * (node.network().parameters().committee_size as usize / 3) + 1;
    for members in &decree.acceptors {
        let others = Vec::from_iter(members.iter().copied().filter(|member| member.0 != node.id()));
        if join_all(others.into_iter().map(is_beyond)).await.into_iter().filter(|&it| it).count() >= quorum {
            return true;
        }
    }
    false
}

impl Log {
    /// Whether the node can say, of a state that it has read from the replica, that it will never help a decree to drop it.
    pub async fn can_vouch_for(&self, state: &State) -> bool {
        let is_free = self.is_on_disk() && self.pledged.borrow().iter().all(|decree| decree.keeps(state));
        let noted = self.vouched.raise((state.era(), state.position()));
        is_free && noted.await.inspect_err(|error| tracing::warn!(%error, "cannot write the log")).is_ok()
    }

    /// Whether its pledges let the node go to a state of a later era. They do if that is on the way to the last one's start.
    fn may_obey(&self, decreed: &CertifiedSnapshot) -> bool {
        let leads_to = |it: &Decree| decreed.era() == it.restart.ended && decreed.height <= it.from.height;
        self.pledged.borrow().last().is_none_or(|last| decreed.era() >= last.restart.era || leads_to(last))
    }

    fn pledged_era(&self) -> Era {
        self.pledged.borrow().last().map_or(Era::default(), |decree| decree.restart.era)
    }

    /// The caller holds `writer`.
    fn save_pledges(&self, all: &[Decree]) -> Option<()> {
        let home = self.folder.dir().ok()?;
        match all.is_empty() {
            true => copies::remove(home, PLEDGE).ok(),
            false => copies::write(home, PLEDGE, &all).ok(),
        }
    }
}

/// Fetches a decree that another node proclaims.
pub async fn hear_decree(node: Arc<Node>, herald: PublicKey, era: Era) {
    let follow = Follow::beyond(&node.replica().current(), true);
    if let Some(peer) = node.follower.peer(&herald).filter(|_| era > follow.era)
        && let Ok(update) = node.follower.ask(peer, follow, FETCHING).await
    {
        let snapshot = update.snapshot.filter(|it| it.era() > follow.era);
        _ = blocking(move || node.log.take(node.replica(), Update { snapshot, ..Update::default() })).await;
    }
}

/// Puts a verified state of a later era in the folder, and has the node start again. The caller holds the log's writer.
pub(super) fn keep(log: &Log, decreed: &CertifiedSnapshot) {
    if !log.may_obey(decreed) {
        return;
    }
    match log.folder.dir().and_then(|home| home.replace(DECREE, &wire::encode(decreed))) {
        Ok(()) => log.superseded.notify_one(),
        Err(error) => tracing::error!(%error, "cannot keep a decree"),
    }
}

/// Obeys the decree and the pledges in the folder of a node that is starting.
pub(super) fn obey(log: &Log, replica: &Replica) -> Result<(), FileError> {
    let (before, path) = (replica.current(), log.folder.decree());
    log.pledged.send_replace(read_pledges(log.folder.dir()?)?);
    // A decree that is damaged is heard again from the others, and the pledges hold until then.
    let is_due = |it: &CertifiedSnapshot| it.era() > before.state.era() && log.may_obey(it);
    if let Found::Sound(decreed) = log.folder.dir()?.decode(DECREE)?
        && is_due(&decreed)
        && let Some(verified) = saved::verify(decreed, &path, replica)?
    {
        log.advance(&mut lock(&log.writer), replica, verified);
    }
    let current = replica.current();
    log.pledged.send_modify(|pledged| pledged.retain(|decree| decree.restart.era > current.state.era()));
    let pledged = log.pledged.borrow().clone();
    if !pledged.is_empty() {
        // This makes up for a copy that is damaged or missing. If it fails, the next start tries again.
        let _writer = lock(&log.writer);
        log.save_pledges(&pledged);
    }
    let (ours, theirs) = (before.state.council().restarts(), current.state.council().restarts());
    if ours == theirs {
        return Ok(());
    }
    tracing::warn!(had = %before.state.position(), "the member groups have restarted the log");
    // Without a snapshot it may have obeyed this decree long ago, and have the blocks that came after.
    if before.tip.height > 0 {
        lock(&log.writer).saved.clear();
    }
    if !theirs.starts_with(ours) {
        log.histories.cut(&dropped(ours, theirs))?;
    }
    log.histories.drop_positions(dropped(&[], theirs));
    Ok(())
}

/// A node that cannot tell what it has promised does not start.
pub(super) fn read_pledges(home: &Dir) -> Result<Vec<Decree>, FileError> {
    match copies::read::<Vec<Decree>>(home, PLEDGE)? {
        // A volunteer deletes it when the groups have given a decree up.
        Copies { is_absent: true, .. } => copies::remove(home, PLEDGE).map(|()| Vec::new()),
        // The plain copy is written first, and no damage adds a decree to it.
        Copies { plain: Some(plain), checked: Some(checked), .. } if plain.len() > checked.len() => Ok(plain),
        Copies { checked: Some(all), .. } => Ok(all),
        // It has no checksum. One wrong field of its start is made up for by the others, but too early an era would void it.
        Copies { plain: Some(all), .. }
            if !all.is_empty() && all.iter().all(|it| it.restart.era > it.restart.ended) =>
        {
            Ok(all)
        }
        Copies { failure: Some(error), .. } => Err(error),
        _ => Err(FileError::at(&home.path().join(PLEDGE))(io::Error::other(
            "it is damaged, so this node cannot tell which decree it has promised to wait for; once the member groups \
             say that none is under way, put their last `decree` in this folder, and delete `pledge`",
        ))),
    }
}

/// What a node's books must lose when it goes from a log with some decrees to one with others.
///
/// The log goes on far beyond the positions that a decree drops, so each record tells its own era, and to obey a decree again cuts
/// nothing. Only a rival decree may have given out the same positions, and then all since the rival goes.
pub(super) fn dropped(ours: &[Restart], theirs: &[Restart]) -> Dropped {
    let after = |restart: &Restart| Position(restart.position.0.saturating_add(1));
    let rivals = ours.iter().filter(|restart| !theirs.contains(restart)).map(|rival| after(rival)..Position(u64::MAX));
    Dropped(theirs.iter().map(|restart| after(restart)..restart.resumed()).chain(rivals).collect())
}

/// A council member's duty after a decree. A node that hears the old council's blocks asks nobody else, and so must be told.
pub async fn proclaim(node: &Arc<Node>) -> Infallible {
    let (era, mut told) = (node.replica().current().state.era(), BTreeSet::from([node.id()]));
    if era == Era::default() {
        return std::future::pending().await;
    }
    loop {
        let (current, mut calls) = (node.replica().current(), JoinSet::new());
        let sits = current.state.council().has(node.network(), &node.id());
        let untold = current.state.roster().nodes().filter(|other| sits && !told.contains(&other.id));
        for peer in untold.filter_map(|other| node.follower.peer(&other.id)) {
            let (endpoint, call) = (node.follower.endpoint().clone(), Secured { era, position: Position(0) });
            calls.spawn(async move { (peer.key, wire::call(&endpoint, peer, call, PROCLAIMING).await) });
        }
        for (other, reply) in calls.join_all().await {
            match reply {
                Ok(true) => _ = told.insert(other),
                Ok(false) => node.send(&other, &Message::Decreed(era)),
                Err(_) => {}
            }
        }
        sleep(PROCLAIMING).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn books_are_cut_where_two_logs_first_part() {
        let restart = |era, position| Restart {
            era: Era(era),
            ended: Era(0),
            position: Position(position),
            unpledged: BTreeSet::new(),
        };
        let first = restart(1, 10);
        let resumed = first.resumed().0;
        let (second, rival) = (restart(3, resumed + 30), restart(2, resumed + 20));
        let latest = second.resumed().0 + 1;
        let both = [first.clone(), second];
        let lost = |ours: &[Restart]| {
            let positions = [10, 11, resumed + 20, resumed + 21, resumed + 30, resumed + 31, latest];
            Vec::from_iter(positions.into_iter().filter(|&position| dropped(ours, &both).has(Position(position))))
        };
        for ours in [&[], &both[..1], &both] {
            assert_eq!(lost(ours), [11, resumed + 31]);
        }
        assert_eq!(lost(&[first, rival]), [11, resumed + 21, resumed + 30, resumed + 31, latest]);
    }
}
