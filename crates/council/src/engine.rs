//! A member's life, from its start: links, its share, its blocks, and last its votes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_consensus::Reporters;
use commonware_consensus::marshal::standard::Inline;
use commonware_consensus::simplex::elector::RoundRobin;
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::types::Epoch;
use commonware_cryptography::{Blake3, Digestible};
use commonware_parallel::Sequential;
use commonware_runtime::{Handle, Spawner, Supervisor};
use commonware_utils::NonZeroDuration;
use ledgerline_disk::Dir;
use tokio::sync::{mpsc, oneshot, watch};

use crate::ballots::{Ballots, Caught, Sealed};
use crate::beacon::Beacons;
use crate::chain::{Finalization, Link, Marshal, Rules};
use crate::clocks::Clocks;
use crate::config::Seats;
use crate::endorse::Endorser;
use crate::feed::{Feed, Settler};
use crate::informant::Informant;
use crate::inquiry::Inquirer;
use crate::journals::{BUFFER, VOTES, page_cache};
use crate::keys::Keyring;
use crate::mesh::{Channel, MAILBOX, Mesh, Oracle, Receiver, Sender};
use crate::pieces::Pieces;
use crate::pool::Pool;
use crate::pruning::{Footing, Pruner};
use crate::rejoin::{Journal, Position, Rejoin, Stance};
use crate::requests::FETCH_TIMEOUT;
use crate::runtime::Context;
use crate::scheme::Scheme;
use crate::storage::{FETCH_RETRY, RETENTION, Storage};
use crate::term::Endless;
use crate::timeouts::Timeouts;
use crate::{CertifiedBlock, Config, Error, GroupKey, Opening, greeting, mending, repair, spread};

// An idle leader may take a whole heartbeat, so each of these is counted from the end of one. None runs during a rest, and all
// grow together while views fail.
/// For the leader's proposal.
const PROPOSAL_TIMEOUT: Duration = Duration::from_millis(1000);
/// For a quorum's votes on it.
const VOTE_TIMEOUT: Duration = Duration::from_millis(2000);
/// A member that is silent for this long is passed over at once, each time, until it is heard again.
const ABSENCE: Duration = Duration::from_millis(2100);

pub struct Engine {
    pub config: Config,
    pub seats: Seats,
    pub group: GroupKey,
    pub pool: Arc<Pool>,
    pub beacons: Beacons,
    pub position: Position,
    pub endorser: Arc<Endorser>,
    /// See [`crate::rejoin::token`].
    pub token: Bytes,
    pub caught: watch::Sender<Caught>,
    pub footing: watch::Receiver<Footing>,
    pub closing: watch::Receiver<bool>,
    /// How many members it has heard before the term opens.
    pub reached: watch::Sender<usize>,
}

/// What a member needs beyond its links: where the term starts, and where and from what height to send its blocks.
pub type Summons = (Opening, u64, mpsc::Sender<CertifiedBlock>);

/// What the engine votes with.
struct Means {
    opening: Opening,
    scheme: Scheme,
    marshal: Marshal,
    oracle: Oracle,
    position: Position,
    settled: watch::Receiver<u64>,
    sent: watch::Receiver<u64>,
    channels: [(Sender, Receiver); 3],
    ballots: Arc<Ballots>,
}

impl Engine {
    /// Runs until a part fails. Without `stored` keys, it first has its share repaired.
    pub async fn run(
        self,
        context: Context,
        stored: Option<(Keyring, Journal)>,
        summons: oneshot::Receiver<Summons>,
    ) -> Result<(), Error> {
        let Self { config, seats, group, pool, .. } = &self;
        let mut mesh = Mesh::new(&context, seats, config.listen, &namespace(group, config.term));
        let channels = [Channel::Votes, Channel::Certificates, Channel::MissingCertificates].map(|id| mesh.open(id));
        let [proposed, missing, entries, questions, answers] =
            [Channel::Blocks, Channel::MissingBlocks, Channel::Entries, Channel::Questions, Channel::Answers]
                .map(|id| mesh.open(id));
        let [endorsements, greetings, shown] =
            [Channel::Endorsements, Channel::Greetings, Channel::Ballots].map(|id| mesh.open(id));
        let (asking, asked) = mesh.open(Channel::Pieces);
        let pieces = Pieces::new(pool.clone(), seats.clone(), asking);
        pool.pin(&self.token);
        let ballots = Ballots::new(config, *group, self.caught.clone(), shown.0);
        let oracle = mesh.oracle.clone();
        let inquirer = Inquirer::new(questions.0, seats);
        let mut tasks = vec![
            mesh.start(),
            spawn(&context, "answers", inquirer.clone().listen(answers.1)),
            spawn(&context, "ballots", ballots.clone().listen(shown.1)),
            spawn(&context, "spread", spread::send(pool.clone(), entries.0, config.spacing)),
            spawn(&context, "gather", spread::receive(pieces.clone(), entries.1)),
            spawn(&context, "pieces", pieces.clone().run(asked)),
            spawn(&context, "endorsements", self.endorser.clone().listen(endorsements.1, seats.clone())),
        ];
        let summons = tokio::select! {
            summons = summons => summons,
            never = greeting::greet(greetings.0, greetings.1, &self.reached) => match never {},
        };
        let Ok((opening, from_height, out)) = summons else { return Ok(()) };

        let (keys, journal) = match stored {
            Some(stored) => stored,
            None => (repair::recover(inquirer.clone(), seats, group, &*config.referee).await, Journal::Lost),
        };
        let scheme = keys.term.scheme().ok_or(Error::OtherCouncil)?;
        _ = self.endorser.means.set((keys.clone(), endorsements.0));

        let (settler, settled) = watch::channel(0);
        let settler = Settler { pool: pool.clone(), settled: settler };
        let (me, position, epoch) = (seats.me(), self.position.clone(), self.epoch());
        let storage = Storage {
            folder: config.folder.clone(),
            applied: from_height - 1,
            me,
            epoch,
            opening,
            scheme: scheme.clone(),
            oracle: oracle.clone(),
            proposed,
            missing,
            pieces,
            settler,
            section: config.kept,
        };
        let (marshal, past) = storage.start(&context, &mut tasks).await?;
        let informant = Informant {
            config: config.clone(),
            keys: keys.clone(),
            position: position.clone(),
            marshal: marshal.clone(),
        };
        tasks.push(spawn(&context, "questions", informant.serve(questions.1, answers.0)));
        let (sending, sent) = watch::channel(from_height - 1);
        let (skipping, skipped) = watch::channel(0);
        let pruner = Pruner {
            marshal: marshal.clone(),
            settled: settled.clone(),
            skipped: skipping,
            base: opening.height,
            epoch: epoch.0,
            kept: config.kept.get(),
        };
        tasks.push(spawn(&context, "pruner", pruner.run(self.footing.clone())));
        let feed = Feed {
            skipped,
            sent: sending,
            marshal: marshal.clone(),
            settled: settled.clone(),
            inquirer: inquirer.clone(),
            scheme: scheme.clone(),
            base: opening.height,
        };
        tasks.push(spawn(&context, "feed", feed.run(from_height, out)));

        let rejoin = Rejoin {
            seats,
            scheme: &scheme,
            folder: &config.folder,
            inquirer,
            marshal: marshal.clone(),
            settled: settled.clone(),
            base: opening.height,
            epoch: epoch.0,
            position: &position,
            past: &past,
            token: &self.token,
            outside: config.outside.clone(),
            patience: config.patience,
        };
        let (floor, bar) = rejoin.wait(journal).await?;
        position.last.note(past.voted(), false);
        position.take(Stance::Voting(None));
        let scheme = scheme.behind(bar, position.last.clone());
        if journal == Journal::Lost {
            // Not before now: a share on disk says that the journal beside it was kept.
            keys.save(&config.folder)?;
        }
        tasks.push(spawn(&context, "mending", mending::run(Dir::open(&config.folder)?, keys, bar)));
        tasks.push(self.vote(
            &context,
            Means { opening, scheme, marshal, oracle, position, settled, sent, channels, ballots },
            floor,
        ));
        let _ = Handle::select(tasks).await;
        Err(Error::Crashed)
    }

    fn epoch(&self) -> Endless {
        Endless(Epoch::new(self.config.term.into()))
    }

    fn vote(&self, context: &Context, means: Means, floor: Option<Finalization>) -> Handle<()> {
        let Config { heartbeat, spacing, .. } = self.config;
        let rules = Rules {
            pool: self.pool.clone(),
            settled: means.settled,
            sent: means.sent,
            backlog: self.config.backlog,
            closing: self.closing.clone(),
            conduct: self.config.conduct.clone(),
            clocks: Clocks::new(self.seats.all().len()).into(),
            heartbeat,
            spacing,
        };
        let automaton = Inline::new(context.child("rules"), rules, means.marshal, self.epoch());
        let faults = self.seats.all().len() - self.seats.quorum();
        let timeouts = Timeouts::new(self.pool.rest.clone(), faults, heartbeat + PROPOSAL_TIMEOUT / 2);
        let watchers = Reporters::from((Reporters::from((means.position, self.beacons.clone())), timeouts));
        let config = simplex::Config {
            scheme: means.scheme,
            // The ledger counts leaders, so this must agree with `term::leader`.
            elector: RoundRobin::<Blake3>::default(),
            blocker: means.oracle,
            automaton: automaton.clone(),
            relay: automaton.clone(),
            reporter: Reporters::from((watchers, automaton)),
            track_historical_votes: false,
            strategy: Sequential,
            partition: VOTES.into(),
            mailbox_size: MAILBOX,
            epoch: self.epoch().0,
            floor: floor.map_or_else(|| Floor::Genesis(Link::genesis(&means.opening).digest()), Floor::Finalized),
            replay_buffer: BUFFER,
            write_buffer: BUFFER,
            page_cache: page_cache(),
            leader_timeout: heartbeat + PROPOSAL_TIMEOUT,
            certification_timeout: heartbeat + VOTE_TIMEOUT,
            timeout_retry: Duration::from_millis(500),
            view_retention: RETENTION,
            skip: SkipPolicy::Enabled { timeout: heartbeat + ABSENCE, budget: SkipBudget::Participants },
            fetch_timeout: NonZeroDuration::new_panic(FETCH_TIMEOUT),
            fetch_retry_delay: FETCH_RETRY,
            forward: ForwardPolicy::Disabled,
        };
        let [votes, certificates, missing] = means.channels;
        let votes = (Sealed(votes.0, means.ballots.clone()), Sealed(votes.1, means.ballots));
        let context = context.child("simplex").resting(self.pool.rest.clone());
        simplex::Engine::new(context, config).start(votes, certificates, missing)
    }
}

/// Keeps the links of one term, and of one number of the rules, from another's. Votes have no such number, since old certificates must hold.
pub fn namespace(group: &GroupKey, term: u32) -> Vec<u8> {
    let rules = ledgerline_committee::Rules::current();
    [b"ledgerline council ", &group.0[..], &term.to_le_bytes(), &rules.0.to_le_bytes()].concat()
}

fn spawn(context: &Context, name: &'static str, task: impl Future<Output = ()> + Send + 'static) -> Handle<()> {
    context.child(name).spawn(|_| task)
}
