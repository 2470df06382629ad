//! `ledgerline status` and `ledgerline verdicts`

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use ledgerline_client::{
    Backlog, Client, RollCall, Upgrade, age, alarms, archive_summary, has_left, has_stopped, is_current, notices,
    roughly, tallies,
};
use ledgerline_ledger::{Custody, Derived, Kind, Partition, Roster, Seats, Snapshot, State};
use ledgerline_messages::fragments::Tally;
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Inventory, NoReply, Probe, Stocked};
use ledgerline_net::{CallError, Peer};
use ledgerline_query::{ColumnSet, Rate};
use serde_json::{Value, json};

use crate::home::anonymous;
use crate::{Failure, Home, Options, archive};

const PATIENCE: Duration = Duration::from_secs(30);
/// How long a member has to say what it has in stock.
const GLANCE: Duration = Duration::from_millis(500);
/// And what its last census has found.
const TALLY: Duration = Duration::from_secs(1);
/// How long a councillor has to answer while the next block is overdue.
const ROLL_CALL: Duration = Duration::from_secs(3);

pub async fn status(options: &Options) -> anyhow::Result<()> {
    let (home, output) = (options.home()?, options.output());
    let client = home.client(&anonymous());
    let (current, stocks, late) = match look_with_stocks(options, &home, &client).await {
        Ok((current, stocks)) => (current, stocks, None),
        // The alarms matter most when the log has stood still for long.
        Err(late) if client.follower().heard().now_or_never().is_some() => {
            let last = client.replica().current();
            let age = roughly(age(last.tip));
            output.say(format!("Old news: this is the last that any node knows, from {age} ago."));
            (last.clone(), vec![None; last.state.partitions().len()], Some(late))
        }
        Err(late) => return Err(late),
    };
    let stocked = || current.state.partitions().zip(stocks.iter().copied());
    let (state, council) = (&current.state, current.state.council().members(home.network()));
    let schema = state.cities().schema(home.network(), state.position());
    let absent = || state.roster().nodes().filter(|node| state.roster().is_absent(&node.id));
    let small = Vec::from_iter(state.jobs().small_cities().cities.iter().map(|&at| &*schema.cities()[at as usize]));
    let turnout = state.turnout(home.network());
    let is_stopped = has_stopped(&current);
    let tallies = tallies(client.follower(), state, TALLY).await;
    let roll = match output.json && !is_stopped {
        true => RollCall::default(),
        false => roll_call(&client, &current, tallies.iter().flatten().any(|tally| tally.scarce > 0)).await,
    };
    let record = |((it, stock), &tally)| partition_record(it, state.roster(), holders(it, state, &roll), stock, tally);
    let filling = state.filling(home.network(), current.tip.moment);
    output.record(&json!({
        "network": home.network().id().to_string(),
        "position": state.position().0,
        "epoch": state.epoch(),
        "rules": state.rules().0,
        "indexed_rows": state.indexed_rows(),
        "upgrade": Upgrade::of(state),
        "height": current.tip.height,
        "age_ms": age(current.tip).as_millis() as u64,
        "old": late.is_some(),
        "nodes": state.roster().nodes().len(),
        "absent": absent().map(|node| node.id.to_string()).collect::<Vec<_>>(),
        "turnout": {"present": turnout.present, "needed": turnout.needed},
        "thin_draw": state.thin_draw().map(|it| json!({"present": it.present, "usual": it.usual()})),
        "filling": filling.map(|it| json!({"size": it.size, "bound": it.bound, "days_left": it.days_left})),
        "council": council.iter().map(ToString::to_string).collect::<Vec<_>>(),
        "term": state.council().term(),
        "cities": schema.cities(),
        "small_cities": small,
        "weekly_version": state.jobs().last_weekly().map(|it| it.0),
        "spare_cities": schema.spare(),
        "reserves_drivers": state.reserves_drivers(home.network()),
        "open_jobs": state.jobs().open().len(),
        "partitions": stocked().zip(&tallies).map(record).collect::<Vec<_>>(),
    }));

    let left = state.roster().nodes().filter(|node| has_left(home.network(), state, &node.id)).count();
    let (nodes, jobs) = (state.roster().nodes().len() - left, state.jobs().open().len());
    output.say(format!("Network {:?}: epoch {}, position {}", home.network().id(), state.epoch(), state.position()));
    output.say(format!("{nodes} nodes, {} of them on the council; {jobs} jobs open", council.len()));
    state.partitions().filter_map(Backlog::of).for_each(|backlog| output.say(format!("Jobs wait: {backlog}")));
    if let Some((upgrade, proposal)) = Upgrade::of(state).zip(state.proposal()) {
        output.say(upgrade);
        let late = council.iter().filter(|id| !proposal.is_ready(id));
        late.for_each(|id| output.say(format!("Not ready, and on the council: {id}")));
    }
    let missed =
        Vec::from_iter(absent().filter(|it| !has_left(home.network(), state, &it.id)).map(|it| format!("{:?}", it.id)));
    if !missed.is_empty() {
        output.say(format!("Absent: {}", missed.join(" ")));
    }
    let news = [alarms(home.network(), &current, &roll, &tallies), notices(home.network(), state)].concat();
    news.into_iter().chain(archive_summary(state, &tallies)).for_each(|line| output.say(line));
    let added = Vec::from_iter(state.cities().added(state.position()));
    let added = if added.is_empty() { String::new() } else { format!(" (added: {})", added.join(" ")) };
    if !small.is_empty() {
        output.say(format!("Small cities, which are shown weekly: {}", small.join(" ")));
        if let Some(version) = state.jobs().last_weekly() {
            output.say(format!("For their last figures, ask with --version {version}"));
        }
    }
    output.say(format!("{} cities{added}, and room for {} more\n", schema.cities().len(), schema.spare()));
    let rows: Vec<_> =
        stocked().map(|(it, stock)| partition_row(it, holders(it, state, &roll), is_stopped, stock)).collect();
    output.table(
        &["partition", "members", "holders", "batches", "uploads", "padded rows", "handoffs", "masks in stock"],
        &rows,
    );
    late.map_or(Ok(()), Err)
}

/// Finds the councillors that cannot be dialled. While a block is overdue it calls all: a log that has stopped cannot say who is absent.
/// So it does while fragments are scarce, since no registration waits for a leaver that has some.
async fn roll_call(client: &Client, current: &Snapshot, are_scarce: bool) -> RollCall {
    let is_overdue = !is_current(current);
    let patience = if is_overdue { ROLL_CALL } else { GLANCE };
    let probe = async |peer: Peer| match wire::call(client.follower().endpoint(), peer, Probe, patience).await {
        Err(NoReply::Link(CallError::Unreachable(_))) => Some((peer.key, false)),
        reply => is_overdue.then_some((peer.key, reply.is_ok())),
    };
    let everybody = || current.state.roster().nodes().filter_map(|node| client.follower().peer(&node.id)).collect();
    let peers = if is_overdue || are_scarce { everybody() } else { client.follower().council() };
    let answered = join_all(peers.into_iter().map(probe)).await.into_iter().flatten().collect();
    RollCall::complete(client.follower(), current, answered, patience).await
}

pub async fn verdicts(options: &Options) -> anyhow::Result<()> {
    let (home, output) = (options.home()?, options.output());
    let mut rows = Vec::new();
    for named in look(options, &home, &home.client(&anonymous())).await?.state.verdicts() {
        let (node, offence) = (named.node.to_string(), named.offence.to_string());
        output.record(&json!({"node": node, "offence": offence, "position": named.position.0, "epoch": named.epoch}));
        rows.push(vec![named.position.to_string(), named.epoch.to_string(), offence, node]);
    }
    match rows.is_empty() {
        true => output.say("No node has been named."),
        false => output.table(&["position", "epoch", "offence", "node"], &rows),
    }
    Ok(())
}

/// The network's verified state.
pub async fn look(options: &Options, home: &Home, client: &Client) -> anyhow::Result<Arc<Snapshot>> {
    let Ok(current) = options.within(PATIENCE, "", client.ready()).await else {
        let waited = humantime::format_duration(options.timeout.unwrap_or(PATIENCE));
        return Err(
            Failure::Late(format!("gave up after {waited}: {}", unreachable(client, &home.hints()).await)).into()
        );
    };
    home.remember(client);
    if !is_current(&current) {
        let seconds = age(current.tip).as_secs();
        eprintln!("warning: the last block is {seconds} s old: the council has no quorum, or this clock is wrong");
    } else if let seconds @ 30.. = current.tip.moment.unix_ms().saturating_sub(ledgerline_client::now_ms()) / 1000 {
        eprintln!("warning: the last block is dated {seconds} s ahead: this clock is slow, or the council's were fast");
    }
    Ok(current)
}

/// The same, with each partition's stock. The committees of the remembered state are asked while the log is fetched, which halves the
/// round trips if they still sit.
async fn look_with_stocks(
    options: &Options,
    home: &Home,
    client: &Client,
) -> anyhow::Result<(Arc<Snapshot>, Vec<Option<Stocked>>)> {
    let known = client.replica().current();
    let early =
        known.state.partitions().map(async |it| ((it.id, it.tenure), stock(client, it, known.state.roster()).await));
    let (current, early) = tokio::join!(look(options, home, client), join_all(early));
    let (current, early) = (current?, BTreeMap::from_iter(early));
    let stocks = current.state.partitions().map(async |it| match early.get(&(it.id, it.tenure)) {
        Some(&Some(stocked)) => Some(stocked),
        _ => stock(client, it, current.state.roster()).await,
    });
    let stocks = join_all(stocks).await;
    Ok((current, stocks))
}

/// A partition's stock is in no log, so this is the word of whichever of a few holders answers first.
pub(crate) async fn stock(client: &Client, partition: &Partition, roster: &Roster) -> Option<Stocked> {
    let (follower, holders) = (client.follower(), partition.holders());
    let holders = holders.iter().map(|seat| &partition.committee.members[seat].id);
    let peers = holders.filter(|id| !roster.is_absent(id)).filter_map(|id| follower.peer(id)).take(3);
    let ask = |peer| wire::call(follower.endpoint(), peer, Inventory(partition.id), GLANCE);
    FuturesUnordered::from_iter(peers.map(ask)).filter_map(|reply| ready(reply.ok())).next().await
}

/// Whether the nodes refuse this program's links. It asks until some node shows which, since any may be down.
pub(crate) async fn runs_another_release(client: &Client) -> bool {
    while tokio::time::timeout(std::time::Duration::from_secs(1), client.follower().heard()).await.is_err() {
        if client.other_release().await.is_some() {
            return true;
        }
    }
    false
}

/// Says that a client cannot see the log, and why if it is the nodes' version.
pub async fn unreachable(client: &Client, hints: &Path) -> String {
    let silent = "no node could show the log as it was within the last epoch; is the network running?";
    client.other_release().await.map_or(format!("{silent} {}", advise_a_hint(hints)), |why| why.to_string())
}

pub fn advise_a_hint(hints: &Path) -> String {
    format!("If the nodes have moved, add a running one's ID@ADDRESS to {}", hints.display())
}

/// An absent member's disk may be gone, whatever it last said.
fn holders(partition: &Partition, state: &State, roll: &RollCall) -> Seats {
    partition.holders().iter().filter(|&seat| roll.may_hold(state, &partition.committee.members[seat].id)).collect()
}

fn partition_record(
    partition: &Partition,
    roster: &Roster,
    holders: Seats,
    stock: Option<Stocked>,
    tally: Option<Tally>,
) -> Value {
    let members: Vec<_> = partition.committee.members.iter().map(|member| member.id.to_string()).collect();
    json!({
        "id": partition.id.0,
        "members": members,
        "holders": holders.iter().map(|seat| &members[seat]).collect::<Vec<_>>(),
        "handoffs": partition.handoffs,
        "tenure": partition.tenure,
        "incoming": partition.incoming().map(custody_record),
        "outgoing": partition.outgoing().map(custody_record).collect::<Vec<_>>(),
        "batches": partition.extent.batches,
        "batches_to_come": Backlog::of(partition).map_or(0, |backlog| backlog.to_come),
        "uploads": partition.extent.uploads,
        "padded_rows": partition.extent.rows,
        "packed_rows": partition.packed_rows(),
        "archived_rows": partition.archived_rows(),
        "archive": archive::record(partition, tally),
        "archive_age_ms": tally.map(|it| it.age_ms),
        "derived": derived_record(partition, roster),
        "figures": figures_record(partition, roster),
        "summarised": partition.summary(roster).map_or(0, |summary| summary.batches.count()),
        "stock": stock.map(|stock| json!({"masks": stock.masks})),
    })
}

/// For each set of derived columns that a quorum holds any of, how many of the saved batches have it.
pub(crate) fn derived_record(partition: &Partition, roster: &Roster) -> BTreeMap<ColumnSet, u64> {
    batches_with(partition, roster, |kind| if let Kind::Columns(set) = kind { Some(set) } else { None })
}

/// The same for each rate's running figures.
pub(crate) fn figures_record(partition: &Partition, roster: &Roster) -> BTreeMap<Rate, u64> {
    batches_with(partition, roster, |kind| if let Kind::Figures(rate) = kind { Some(rate) } else { None })
}

fn batches_with<K: Ord>(partition: &Partition, roster: &Roster, key: fn(Kind) -> Option<K>) -> BTreeMap<K, u64> {
    let mut batches = BTreeMap::new();
    for Derived { kind, index } in
        partition.derived_held(partition.committee.quorum(), roster).iter().filter_map(Derived::numbered)
    {
        if let Some(key) = key(kind) {
            *batches.entry(key).or_default() += partition.row_groups()[index].count();
        }
    }
    batches
}

fn custody_record(custody: &Custody) -> Value {
    let members: Vec<_> = custody.committee.members.iter().map(|member| member.id.to_string()).collect();
    json!({"tenure": custody.tenure, "members": members, "batches_to_come": custody.unshared().iter().count()})
}

fn partition_row(partition: &Partition, holders: Seats, is_stopped: bool, stock: Option<Stocked>) -> Vec<String> {
    let (seats, extent) = ([u64::from(partition.id.0), partition.committee.n() as u64], partition.extent);
    let holders = format!("{}{}", if is_stopped { "at most " } else { "" }, holders.count());
    let data = [extent.batches, extent.uploads, extent.rows, partition.handoffs].map(|it| it.to_string());
    let stock = stock.map_or("?".into(), |it| it.masks.to_string());
    seats.iter().map(u64::to_string).chain([holders]).chain(data).chain([stock]).collect()
}
