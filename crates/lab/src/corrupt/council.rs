//! Lying on the council.

use std::collections::{BTreeMap, HashMap};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;
use std::{fs, io};

use anyhow::Context;
use clap::ValueEnum;
use ledgerline_client::lock;
use ledgerline_committee::Signature;
use ledgerline_council::{
    Block, Conduct, Config, Convened, Council, Faithful, MAX_BLOCK_ENTRIES, Opening, Referee, Stage, Work,
};
use ledgerline_ledger::{Entry, Item};
use ledgerline_messages::wire;
use ledgerline_node::Node;
use ledgerline_sharing::{Digest, Prg, Seed};
use serde::{Deserialize, Serialize};

use crate::flood::forgeries;

/// A port on which nobody listens.
const NOWHERE: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 1);

/// How long the face that is first to propose waits for the other, whose turn would else be over before it began.
const STAGGER: Duration = Duration::from_millis(1200);

/// A way for a member of the council to misbehave. A node without a seat is honest until it gets one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Treason {
    /// On the council, shows a bare quorum one face and the rest another, with rival proposals and votes.
    Equivocator,
    /// On the council, proposes blocks without their entries.
    Censor,
    /// On the council, proposes blocks with a wrong height, round, parent, time or stage.
    BadProposer,
    /// On the council, votes but never proposes.
    Idler,
    /// On the council, fills its blocks and everybody's pools with forged entries.
    Stuffer,
    /// The same, with forgeries that only the log's state gives away.
    SlyStuffer,
    /// On the council, gives wrong pieces to a member that has lost its share.
    Spoiler,
}

/// Takes anything, and signs for it as an honest member would.
struct Bribed(Arc<dyn Referee>);

impl Referee for Bribed {
    fn warrant(&self, work: Work) -> Signature {
        self.0.warrant(work)
    }
}

pub struct Traitor {
    treason: Treason,
    node: Arc<Node>,
    /// For each term, the settings of an equivocator's second face.
    doubles: Mutex<BTreeMap<u32, Config>>,
    /// That face: a second engine with the same share. It votes for what it sees, which is not what the first sees.
    double: Mutex<Option<Council>>,
    /// When it made its proposal, by round.
    proposed: Mutex<HashMap<u64, u64>>,
    rival: Condvar,
    incarnation: Digest,
}

impl Traitor {
    pub fn new(treason: Treason, node: Arc<Node>) -> Arc<Self> {
        let (doubles, double, proposed, rival) = Default::default();
        Arc::new(Self { treason, node, doubles, double, proposed, rival, incarnation: Faithful.incarnation() })
    }

    pub fn convening(self: &Arc<Self>, config: &mut Config) {
        config.conduct = self.clone();
        if self.treason == Treason::Stuffer {
            config.referee = Arc::new(Bribed(config.referee.clone()));
        }
        if self.treason != Treason::Equivocator {
            return;
        }
        // Nobody can dial either face, so each has just the links that it makes. Neither waits to hear that it may vote.
        (config.listen, config.patience) = (SocketAddr::new(config.listen.ip(), 0), Duration::ZERO);
        config.locate = Arc::new(|_| None);
        let mut double = Config { folder: config.folder.join("double"), ..config.clone() };
        let (me, few) = (self.node.id(), (config.members.len() - 1) / 3);
        let mut others = Vec::from_iter((0..config.members.len()).filter(|&seat| config.members[seat].key != me));
        others.sort_by_key(|&seat| Digest::of("sides", &(config.term, config.members[seat].key)));
        others[..few].iter().for_each(|&seat| config.members[seat].address = NOWHERE);
        others[few..].iter().for_each(|&seat| double.members[seat].address = NOWHERE);
        if let Err(error) = copy_past(&config.folder, &double.folder) {
            eprintln!("the liar's second face may contradict its past: {error}");
        }
        lock(&self.doubles).insert(config.term, double);
    }

    pub fn sitting(self: &Arc<Self>, opening: Opening) {
        if self.treason == Treason::Equivocator
            && let Err(error) = self.show_second_face(opening)
        {
            eprintln!("the liar has only one face in this term: {error:#}");
        }
    }

    fn show_second_face(&self, opening: Opening) -> anyhow::Result<()> {
        let current = self.node.replica().current();
        let config = lock(&self.doubles).remove(&current.state.council().term()).context("it has not convened")?;
        fs::create_dir_all(&config.folder)?;
        fs::copy(config.folder.with_file_name("share"), config.folder.join("share"))?;
        let convened = Convened::resume(config, self.node.replica().council_key())?;
        let (double, mut blocks) = convened.open(opening, current.tip.height + 1);
        *lock(&self.double) = Some(double);
        tokio::spawn(async move { while blocks.next().await.is_some() {} });
        Ok(())
    }

    /// Keeps a stuffer's queue full at every member.
    pub async fn stuff_pools(self: Arc<Self>) {
        if !matches!(self.treason, Treason::Stuffer | Treason::SlyStuffer) {
            return;
        }
        loop {
            if let Some(seat) = self.node.council_seat() {
                _ = self.forgeries(256).try_for_each(|entry| seat.submit(entry));
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    fn forgeries(&self, count: usize) -> impl Iterator<Item = bytes::Bytes> {
        let is_sly = self.treason == Treason::SlyStuffer;
        forgeries(self.node.network(), &self.node.replica().current())
            .filter(move |entry| !is_sly || matches!(entry, Entry::Batch(_)))
            .take(count)
            .map(|entry| wire::encode(&Item::Entry(entry)))
    }
}

/// Gives the second face the votes that the member cast while it was honest. One that voted anew in those views would be
/// shut out for a minute, before it had proposed anything.
fn copy_past(seat: &Path, double: &Path) -> io::Result<()> {
    let (from, to) = (seat.join("log"), double.join("log"));
    if to.exists() {
        fs::remove_dir_all(&to)?;
    }
    if from.exists() { copy_folder(&from, &to) } else { Ok(()) }
}

fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if from.is_dir() { copy_folder(&from, &to)? } else { _ = fs::copy(from, to)? }
    }
    Ok(())
}

impl Conduct for Traitor {
    /// An equivocator's faces are one voter.
    fn incarnation(&self) -> Digest {
        if self.treason == Treason::Equivocator { self.incarnation } else { Faithful.incarnation() }
    }

    fn helping(&self, term: &mut [u8]) {
        if let (Treason::Spoiler, Some(last)) = (self.treason, term.last_mut()) {
            *last ^= 1;
        }
    }

    fn proposing(&self, Block { header, entries }: &mut Block) -> bool {
        match self.treason {
            Treason::Equivocator => {
                let mut proposed = lock(&self.proposed);
                if let Some(other) = proposed.insert(header.round, header.time_ms) {
                    // So that the two never agree by chance.
                    header.time_ms = header.time_ms.max(other + 1);
                    eprintln!("the liar proposed two blocks in round {}", header.round);
                    self.rival.notify_all();
                } else {
                    drop(self.rival.wait_timeout(proposed, STAGGER));
                }
                return true;
            }
            Treason::Censor => entries.clear(),
            Treason::BadProposer => match Prg::new(&Seed::fresh()).below(7) {
                0 => header.height += 1,
                1 => header.round += 1,
                2 => header.parent = Digest::default(),
                3 => header.time_ms += 3_600_000,
                4 => header.time_ms -= 3_600_000,
                5 => header.stage = Stage::Void,
                _ => header.stage = Stage::Last,
            },
            Treason::Idler => {}
            Treason::Spoiler => return true,
            Treason::Stuffer | Treason::SlyStuffer if header.stage == Stage::Void => {}
            Treason::Stuffer | Treason::SlyStuffer => {
                // With any more, nobody would vote for the block.
                let mut weight = 0;
                let fits = |entry: &bytes::Bytes| {
                    weight += wire::weight(entry);
                    weight <= MAX_BLOCK_ENTRIES
                };
                *entries = self.forgeries(MAX_BLOCK_ENTRIES).take_while(fits).collect();
            }
        }
        eprintln!("the liar abused its turn in round {}", header.round);
        self.treason != Treason::Idler
    }
}
