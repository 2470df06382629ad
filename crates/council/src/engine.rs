//! A member's life, from its start: links, its share, its blocks, and last its votes.

use std::sync::Arc;
use std::time::Duration;

use commonware_consensus::Reporters;
use commonware_consensus::marshal::standard::Inline;
use commonware_consensus::simplex::elector::RoundRobin;
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::types::Epoch;
use commonware_cryptography::{Blake3, Digestible};
use commonware_parallel::Sequential;
use commonware_runtime::{Handle, Spawner, Supervisor};
use commonware_utils::NonZeroDuration;
use futures::FutureExt;
use tokio::sync::{mpsc, watch};

use crate::beacon::Beacons;
use crate::chain::{Finalization, Link, Marshal, Rules};
use crate::config::Seats;
use crate::feed::{Feed, Settler};
use crate::inquiry::{Informant, Inquirer};
use crate::keys::{Keys, Scheme};
use crate::mesh::{Channel, MAILBOX, Mesh, Oracle, Receiver, Sender};
use crate::pool::Pool;
use crate::rejoin::{Journal, Position, Rejoin};
use crate::runtime::Context;
use crate::storage::{self, BUFFER, EPOCHS, FETCH_RETRY, FETCH_TIMEOUT, RETENTION, Storage};
use crate::{CertifiedBlock, Config, Error, GroupKey, repair, spread};

// An idle leader may take a whole heartbeat, so each of these is counted from the end of one.
/// For the leader's proposal.
const PROPOSAL_TIMEOUT: Duration = Duration::from_millis(1000);
/// For a quorum's votes on it.
const VOTE_TIMEOUT: Duration = Duration::from_millis(2000);
/// A member that is silent for this long is passed over at once, each time, until it is heard again.
const ABSENCE: Duration = Duration::from_millis(2100);
/// A starting member that sees no certificate made for this long takes the council to have stalled.
const STALL: Duration = Duration::from_millis(3000);

pub struct Engine {
    pub config: Config,
    pub seats: Seats,
    pub group: GroupKey,
    pub pool: Arc<Pool>,
    pub beacons: Beacons,
    pub position: Position,
}

/// What the engine votes with.
struct Ballot {
    scheme: Scheme,
    marshal: Marshal,
    oracle: Oracle,
    position: Position,
    settled: watch::Receiver<u64>,
    channels: [(Sender, Receiver); 3],
}

impl Engine {
    /// Runs until a part fails. Without `stored` keys, it first has its share repaired.
    pub async fn run(
        self,
        context: Context,
        stored: Option<Keys>,
        (from_height, out): (u64, mpsc::Sender<CertifiedBlock>),
    ) -> Result<(), Error> {
        let Self { config, seats, group, pool, .. } = &self;
        let namespace = [b"ledgerline council ", &group.0[..]].concat();
        let mut mesh = Mesh::new(&context, seats, config.listen, &namespace);
        let channels = [Channel::Votes, Channel::Certificates, Channel::MissingCertificates].map(|id| mesh.open(id));
        let [proposed, missing, entries, questions, answers] =
            [Channel::Blocks, Channel::MissingBlocks, Channel::Entries, Channel::Questions, Channel::Answers]
                .map(|id| mesh.open(id));
        let oracle = mesh.oracle.clone();
        let inquirer = Inquirer::new(questions.0, seats);
        let mut tasks = vec![
            mesh.start(),
            spawn(&context, "answers", inquirer.clone().listen(answers.1)),
            spawn(&context, "spread", spread::send(pool.clone(), entries.0, config.heartbeat)),
            spawn(&context, "gather", spread::receive(pool.clone(), entries.1, seats.clone())),
        ];

        let (keys, journal) = match stored {
            Some(keys) => (keys, Journal::Kept),
            None => (repair::recover(inquirer.clone(), seats, group).await, Journal::Lost),
        };
        let scheme = keys.scheme().ok_or(Error::OtherCouncil)?;

        let (settler, settled) = watch::channel(0);
        let settler = Settler { pool: pool.clone(), settled: settler };
        let (me, position) = (seats.me(), self.position.clone());
        let storage =
            Storage { me, group: *group, scheme: scheme.clone(), oracle: oracle.clone(), proposed, missing, settler };
        let marshal = storage.start(&context, &mut tasks).await?;
        let informant = Informant { keys: keys.clone(), position: position.clone(), marshal: marshal.clone() };
        tasks.push(spawn(&context, "questions", informant.serve(questions.1, answers.0)));
        let feed = Feed {
            marshal: marshal.clone(),
            settled: settled.clone(),
            inquirer: inquirer.clone(),
            scheme: scheme.clone(),
        };
        tasks.push(spawn(&context, "feed", feed.run(from_height, out).map(drop)));

        let patience = config.heartbeat + STALL;
        let floor =
            Rejoin { seats, scheme: &scheme, inquirer, marshal: marshal.clone(), journal, patience }.floor().await;
        if journal == Journal::Lost {
            // Not before now: a share on disk says that the journal beside it was kept.
            keys.save(&config.folder)?;
        }
        tasks.push(self.vote(&context, Ballot { scheme, marshal, oracle, position, settled, channels }, floor));
        let _ = Handle::select(tasks).await;
        Err(Error::Crashed)
    }

    fn vote(&self, context: &Context, ballot: Ballot, floor: Option<Finalization>) -> Handle<()> {
        let Config { heartbeat, spacing, .. } = self.config;
        let rules = Rules { pool: self.pool.clone(), settled: ballot.settled, heartbeat, spacing };
        let automaton = Inline::new(context.child("rules"), rules, ballot.marshal, EPOCHS);
        let config = simplex::Config {
            scheme: ballot.scheme,
            elector: RoundRobin::<Blake3>::default(),
            blocker: ballot.oracle,
            automaton: automaton.clone(),
            relay: automaton.clone(),
            reporter: Reporters::from((Reporters::from((ballot.position, self.beacons.clone())), automaton)),
            track_historical_votes: false,
            strategy: Sequential,
            partition: "votes".into(),
            mailbox_size: MAILBOX,
            epoch: Epoch::zero(),
            floor: floor.map_or_else(|| Floor::Genesis(Link::genesis(&self.group).digest()), Floor::Finalized),
            replay_buffer: BUFFER,
            write_buffer: BUFFER,
            page_cache: storage::page_cache(),
            leader_timeout: heartbeat + PROPOSAL_TIMEOUT,
            certification_timeout: heartbeat + VOTE_TIMEOUT,
            timeout_retry: Duration::from_millis(500),
            view_retention: RETENTION,
            skip: SkipPolicy::Enabled { timeout: heartbeat + ABSENCE, budget: SkipBudget::Participants },
            fetch_timeout: NonZeroDuration::new_panic(FETCH_TIMEOUT),
            fetch_retry_delay: FETCH_RETRY,
            forward: ForwardPolicy::Disabled,
        };
        let [votes, certificates, missing] = ballot.channels;
        simplex::Engine::new(context.child("simplex"), config).start(votes, certificates, missing)
    }
}

fn spawn(context: &Context, name: &'static str, task: impl Future<Output = ()> + Send + 'static) -> Handle<()> {
    context.child(name).spawn(|_| task)
}
