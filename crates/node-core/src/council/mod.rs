//! This node's seat on the council, if it has one, and its part in passing the seats on. Both follow the log's state.
//!
//! Each term has an engine and a folder of its own. A member of two terms in a row runs both for a moment, on its two
//! council ports: the next is up before the last block, and the old stays until the next has made its first.

mod bearings;
mod duties;
mod engine;
mod letters;
mod ports;
mod referee;
mod seats;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, OnceLock, Weak};

use ledgerline_council::{Config, Convened, Council, Member, Successor};
use ledgerline_disk::FileError;
use ledgerline_ledger::{Councillor, Decree, Era, State};
use tokio::sync::watch;

pub use self::engine::Engine;
pub use self::letters::{read_letter, serve_letter};
pub use self::seats::run;
use crate::folder::TERMS;
use crate::{Folder, Node, NodeError, lock};

/// See [`Config::backlog`]. A busy log makes so many blocks in a second or two.
const BACKLOG: u64 = 24;

/// What the rest of the node sees of its seat.
#[derive(Default)]
pub(crate) struct Chamber {
    sitting: Mutex<Option<Council>>,
    stand_in: OnceLock<Arc<dyn Engine>>,
    /// This node as a nominee, by term: while it reads its letters, and then once it has its share.
    successor: Arc<tokio::sync::Mutex<Option<(u32, Successor)>>>,
    incoming: Mutex<Option<(u32, Convened)>>,
    /// This node as a dealer, for as long as it waits for acknowledgements.
    outbox: Mutex<Weak<letters::Outbox>>,
    breaches: referee::Breaches,
    ports: ports::Ports,
    /// Whether this process has learnt that its disk is not old.
    pub(crate) has_bearings: AtomicBool,
    /// Beats when the seat delivers a fresh block, and when the council's members change.
    pub(crate) pulse: watch::Sender<()>,
}

impl Chamber {
    /// This node's seat in the sitting term.
    pub fn seat(&self) -> Option<Arc<dyn Engine>> {
        self.council().map(|council| Arc::new(council) as _).or_else(|| self.stand_in.get().cloned())
    }

    /// The same, unless it is a stand-in.
    pub fn council(&self) -> Option<Council> {
        lock(&self.sitting).clone()
    }
}

/// A decree gives the numbers of the terms that it drops out again, so after one a term's folder has its era too.
fn term_name(era: Era, term: u32) -> String {
    if era == Era::default() { term.to_string() } else { format!("{term}.{ERA}{}", era.0) }
}

const ERA: &str = "era-";

/// The era of a term's folder. A draft's has none.
fn era_of(name: &str) -> Option<Era> {
    let Some((_, suffix)) = name.split_once('.') else { return Some(Era::default()) };
    suffix.strip_prefix(ERA)?.parse().ok().map(Era)
}

/// Where the share that was made for a draft waits, until its decree is in force.
pub fn draft_path(folder: &Folder, decree: &Decree) -> PathBuf {
    folder.data().join(TERMS).join(draft_name(decree))
}

fn draft_name(decree: &Decree) -> String {
    format!("{}.{}", decree.term, decree.draft())
}

/// Each term of which this node still has something, with its folder's name. A draft's has its term's number too, before any dot.
fn terms_on_disk(folder: &Folder) -> Result<Vec<(u32, String)>, FileError> {
    let entries = folder.data_dir()?.folder(TERMS)?.map(|terms| terms.list()).transpose()?.unwrap_or_default();
    Ok(entries.into_iter().filter_map(|it| Some((it.name.split('.').next()?.parse().ok()?, it.name))).collect())
}

/// Whether there may be any such term. A draft is none: it has no blocks, and its share is of a key that nobody trusts.
pub(crate) fn is_on_disk(folder: &Folder) -> bool {
    terms_on_disk(folder).map_or(true, |terms| terms.iter().any(|(_, name)| era_of(name).is_some()))
}

/// This node's settings as one of the `members` of a term.
pub fn settings(folder: &Folder, era: Era, term: u32, members: &[Councillor]) -> Result<Config, NodeError> {
    let id = folder.id()?;
    let mut listen =
        members.iter().find(|member| member.id == id).ok_or(ledgerline_council::Error::NotAMember)?.address;
    listen.set_ip(folder.config()?.listens_on().ip());
    let members = members.iter().map(|member| Member { key: member.id, address: member.address }).collect();
    let usual = Config::new(folder.data().join(TERMS).join(term_name(era, term)), folder.identity()?, listen, members);
    Ok(Config {
        term,
        within: Some(folder.data_dir()?.clone()),
        weigh: ledgerline_messages::wire::weight,
        backlog: BACKLOG,
        ..usual
    })
}

/// Gives a member's engine what it needs of its running node.
fn attach(node: &Arc<Node>, state: &State, config: &mut Config) {
    let own = Arc::downgrade(node);
    config.locate = Arc::new(move |id| Some(own.upgrade()?.follower.locate(id)?.address.ip()));
    config.referee = referee::referee(node, state);
    node.tap.convening(config);
}

/// The sitting members. Where the founders listen is in their own folders alone.
///
/// One that was restored from its key has lost that, and tries the usual port. If that is wrong, the others still dial it.
fn sitting_members(node: &Node, council: &ledgerline_ledger::Council) -> Result<Vec<Councillor>, NodeError> {
    let known = council.sitting().map_or_else(|| node.folder.founders(), |term| Ok(term.members.clone()))?;
    let guessed = node.network().charter().council.iter().map(|seat| {
        let own = node.config.council_ports.filter(|_| seat.id == node.id());
        let port = own.map_or(seat.address.port().saturating_add(1), |[first, _]| first);
        Councillor { id: seat.id, address: SocketAddr::new(seat.address.ip(), port) }
    });
    Ok(if known.is_empty() { guessed.collect() } else { known })
}
