//! How a node is doing, in a sentence or two.

use std::sync::atomic::Ordering::Relaxed;

use ledgerline_client::has_stopped;
use ledgerline_client::reach::Reachability;
use ledgerline_ledger::{Snapshot, State};
use ledgerline_node_core::Node;
use ledgerline_seat::Shortage;

use crate::lock;

pub(super) struct Condition {
    pub words: String,
    pub is_good: bool,
}

/// What only the node's other parts know.
pub(super) struct Findings {
    pub shortage: Option<Shortage>,
    /// Whether it lacks all the shares that a log which has stopped takes it to hold.
    pub has_lost_shares: bool,
    /// Whether its last census has found an object that cannot be read.
    pub has_unreadable: bool,
}

type Sentence = (&'static str, bool);

impl Condition {
    pub fn waiting() -> Self {
        let words =
            "It waits for a disk to be mounted, or files to be put back. Run ledgerline node doctor, which names them.";
        Self { words: words.into(), is_good: false }
    }

    /// Why a node stands aside never hides whether it is still needed, nor the other way round.
    pub fn of(node: &Node, current: &Snapshot, findings: Findings) -> Self {
        let cause = cause(node, &current.state);
        let (words, is_good) = cut_off(node, current, &findings)
            .or_else(|| leaving(node, &current.state, cause.is_some()))
            .unwrap_or_else(|| {
                if cause.is_some() { ("Keep it running.", false) } else { serving(node, &current.state, &findings) }
            });
        Self { words: Vec::from_iter(cause.into_iter().chain([words])).join(" "), is_good: is_good && cause.is_none() }
    }
}

/// Why it has no seats, or asks to be relieved of them, unless that is its volunteer's wish.
fn cause(node: &Node, state: &State) -> Option<&'static str> {
    match () {
        () if is_named(node, state) => Some("Named in a verdict."),
        () if state.roster().is_revoked(&node.id()) => Some("Its member group no longer vouches for it."),
        () if lock(&node.used).is_resting => Some("Near its limit on traffic, and resting until the month ends."),
        () if node.pressing_limit().is_some() => Some("Near one of its limits, so it has asked to be relieved."),
        () if node.ailments.disk_fails() => Some("Its disk is full or failing, so it has asked to be relieved."),
        () => None,
    }
}

fn is_named(node: &Node, state: &State) -> bool {
    state.verdicts().iter().any(|named| named.node == node.id())
}

const FREE: Sentence = ("It holds no shares, and can be switched off.", true);

fn cut_off(node: &Node, current @ Snapshot { state, .. }: &Snapshot, findings: &Findings) -> Option<Sentence> {
    let is_out_for_good = is_named(node, state) || state.roster().is_revoked(&node.id());
    let words = match () {
        () if lock(&node.used).is_resting => "It holds no shares.",
        () if is_out_for_good && node.is_relieved(state) => return Some(FREE),
        () if findings.has_lost_shares => {
            "It has lost its shares, and cannot see the log's latest blocks. Tell your member group, and run ledgerline node doctor."
        }
        () if has_stopped(current) => {
            "Cannot see the log's latest blocks. Keep its disk, and run ledgerline node doctor."
        }
        () if matches!(*node.reachability.borrow(), Reachability::Unreachable(_)) => {
            "Other nodes cannot reach it, so it gets no seats. Check its address, its firewall and its router."
        }
        () if state.roster().node(&node.id()).is_none() => "Not on the roster yet.",
        () => return None,
    };
    Some((words, false))
}

/// How far it has come, if it has asked to leave.
fn leaving(node: &Node, state: &State, has_cause: bool) -> Option<Sentence> {
    let id = Some(node.id()).filter(|id| state.roster().is_leaving(id))?;
    Some(match () {
        () if node.is_relieved(state) && has_cause => FREE,
        () if node.is_relieved(state) => ("It has handed over all its shares, and can be switched off.", true),
        () if has_too_few_fellows(node, state) => TOO_FEW,
        () if state.is_stranded(node.network(), &id) => {
            ("It wants to leave, and no other node can take its seat. Keep it running, and ask for a new node.", false)
        }
        () if state.has_let_go(&id) && state.council().needs(node.network(), &id) => (
            "It has handed over its shares, but sits on the council until another node can take its place. Keep it running. If \
             this lasts, ask for a new node with open council ports.",
            true,
        ),
        () if state.has_let_go(&id) && node.keeps_fragments.load(Relaxed) => {
            ("Handing on the archive's fragments, whose next owners may be slow, full or down. Keep it running.", true)
        }
        () => ("Handing over its shares. Keep it running.", true),
    })
}

const TOO_FEW: Sentence =
    ("Too few nodes hold its partition's shares. Keep it running, and run ledgerline status.", false);

fn has_too_few_fellows(node: &Node, state: &State) -> bool {
    state.custodies_of(node.id()).any(|(partition, ..)| !partition.in_doubt(state.roster()).is_empty())
}

fn serving(node: &Node, state: &State, &Findings { shortage, has_unreadable, .. }: &Findings) -> Sentence {
    let id = node.id();
    match () {
        () if state.roster().is_absent(&id) => ("It has missed the last registration, and counts as absent.", false),
        () if has_too_few_fellows(node, state) => TOO_FEW,
        () if has_unreadable => (
            "Some of its partition's archived trips cannot be read. Keep it running, and run ledgerline status.",
            false,
        ),
        () if state.custodies_of(id).next().is_none() && state.slots().owners().contains(&id) => {
            ("Storing the archive's fragments, and ready for a seat.", true)
        }
        () if state.custodies_of(id).next().is_none() => ("In reserve, and ready for a seat.", true),
        () if !state.custodies_of(id).any(|(_, custody, seat)| custody.holders().contains(seat)) => {
            ("It has a seat, and is catching up on its shares.", true)
        }
        () if shortage.is_some_and(|it| it.is_total) => {
            ("Its disk has no room for the summary or other derived data, which slows jobs. Give it more.", false)
        }
        () if shortage.is_some() => {
            ("Its disk has no room for derived columns, which slows jobs. Give it more.", false)
        }
        () => ("Holding shares, and in step with the network.", true),
    }
}
