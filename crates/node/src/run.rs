//! Starting a node, and keeping its parts running.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::files::{self, FileError};
use ledgerline_client::{Follower, Replica};
use ledgerline_council::GroupKey;
use ledgerline_ledger::{Councillor, Decree, Era, Rejection};
use ledgerline_net::{Endpoint, Listener};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::amending::Amending;
use crate::council::{self, Chamber};
use crate::dispatch::{Dispatch, Parts};
use crate::intake::Intake;
use crate::jobs::Jobs;
use crate::keeping::Keeping;
use crate::log::{self, Log};
use crate::relay::Relay;
use crate::seat::{Ailments, Seating};
use crate::tap::{Tap, Untapped};
use crate::tasks::Tasks;
use crate::{Folder, Lock, Node, limits, lookout, membership, mount, reach, routine, status, switch};

/// A process that was just killed holds its folder for a moment longer.
const LOCK_TRIES: u32 = 500;
const LOCK_PAUSE: Duration = Duration::from_millis(20);
const LOCK_LOOK: Duration = Duration::from_secs(10);
/// A call that fails at the start may not fail again, and nothing may be there to start the node anew.
const START_TRIES: u32 = 5;
const START_PAUSE: Duration = Duration::from_secs(1);

/// Why a node cannot start or go on.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// A file that it cannot do without.
    #[error(transparent)]
    File(#[from] FileError),
    /// A store that it does not understand.
    #[error(transparent)]
    Store(ledgerline_store::Error),
    /// Its folder is taken.
    #[error("another process is running this node")]
    AlreadyRunning,
    /// Its port is taken.
    #[error("cannot listen on {0}")]
    Listen(SocketAddr, #[source] io::Error),
    /// Its seat on the council failed.
    #[error(transparent)]
    Council(#[from] ledgerline_council::Error),
    /// The log does not take it.
    #[error("the roster does not take this node")]
    NotAdmitted(#[source] Rejection),
    /// It has to start again, and could not.
    #[error("the member groups have replaced the council, and the node must be started again")]
    Decreed,
    /// Likewise.
    #[error("it has rested until the end of a month whose traffic was spent, and must be started again")]
    Spent,
    /// Likewise.
    #[error("its data folder was moved, deleted, unmounted or mounted over, and the node must be started again")]
    Moved,
    /// The network has switched, and the next program could not be started.
    #[error("the next release must run this node from now on")]
    Superseded,
    /// The network has yet to switch, and the previous program has failed.
    #[error("{0} must run this node until the network switches, and has stopped")]
    Previous(std::path::PathBuf, #[source] io::Error),
    /// A bug.
    #[error("a part of the node panicked")]
    Panicked,
}

/// Makes the first council's key together with its other `members`, who must do so at about the same time.
pub async fn found(folder: &Folder, members: &[Councillor]) -> Result<GroupKey, NodeError> {
    let _lock = lock(folder).await?;
    Ok(ledgerline_council::found(&council::settings(folder, Era::default(), 0, members)?).await?)
}

/// Likewise makes the key that a decree still lacks. Each draft has a share of its own, since any of them may be signed.
pub async fn found_drafted(folder: &Folder, draft: &Decree) -> Result<GroupKey, NodeError> {
    let _lock = lock(folder).await?;
    let mut config = council::settings(folder, draft.restart.era, draft.term, &draft.members)?;
    config.folder = council::draft_path(folder, draft);
    Ok(ledgerline_council::found(&config).await?)
}

/// Runs the node of a folder, from whatever the folder's `data` holds, until something fails that it cannot do without.
/// When it learns of a decree, or has rested until a month's end, this process runs its command line afresh.
pub async fn run(folder: Folder) -> Result<Infallible, NodeError> {
    let rules = patiently(async || switch::match_network(&folder).and_then(|()| folder.rules())).await?;
    let took_over_ms = switch::run_previous(&folder, rules).await?.then(ledgerline_client::now_ms);
    serve(folder, Arc::new(Untapped), took_over_ms).await
}

/// Does as [`run`], with a tap on the node.
pub async fn run_tapped(folder: Folder, tap: Arc<dyn Tap>) -> Result<Infallible, NodeError> {
    serve(folder, tap, None).await
}

async fn serve(folder: Folder, tap: Arc<dyn Tap>, took_over_ms: Option<u64>) -> Result<Infallible, NodeError> {
    let mut lock = lock(&folder).await?;
    // Every link is a file, and the usual soft limit is lower than the links that strangers alone may hold.
    let most = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
    // A crash dump would have shares in the clear, and one that is piped to a program obeys no limit on its size.
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable) {
        tracing::warn!(%error, "cannot turn crash dumps off");
    }
    let (vouch, dispatch) = (patiently(async || folder.checked_vouch()).await?, Arc::<Dispatch>::default());
    patiently(async || folder.claim_data()).await?;
    let node = patiently(async || open(folder.clone(), dispatch.clone(), tap.clone(), took_over_ms)).await?;
    node.tap.started(&node);
    let address = node.config.listens_on();
    let listener = Listener::bind(address).await.map_err(|error| NodeError::Listen(address, error))?;

    let seating = Arc::new(Seating::new(node.clone()));
    let workers = Tasks::new(node.clone(), node.tap.conduct());
    let jobs = Jobs::new(node.clone(), workers.clone(), seating.clone());
    let intake = Intake::new(node.clone(), seating.clone());
    let keeping = Keeping::new(workers.clone());
    let parts = Parts {
        node: node.clone(),
        relay: Relay::new(node.clone()),
        tasks: workers,
        jobs,
        seating: seating.clone(),
        intake,
        keeping,
        amending: Amending::new(node.clone(), seating.clone()),
    };
    let parts = dispatch.0.get_or_init(|| parts);
    node.follower.endpoint().listen(listener);
    let height = node.replica().current().tip.height;
    tracing::info!(id = %node.id(), %address, height, "started");

    let mut tasks = JoinSet::new();
    tasks.spawn(log::run(node.clone()));
    tasks.spawn(council::run(node.clone()));
    tasks.spawn(once_upgraded(node.clone(), seating.clone().run()));
    tasks.spawn(once_upgraded(node.clone(), parts.tasks.clone().attend()));
    tasks.spawn(once_upgraded(node.clone(), parts.tasks.clone().warn()));
    tasks.spawn(once_upgraded(node.clone(), parts.tasks.clone().tidy()));
    tasks.spawn(parts.tasks.session_keys.clone().expire());
    tasks.spawn(once_upgraded(node.clone(), parts.tasks.court.clone().reopen()));
    tasks.spawn(once_upgraded(node.clone(), parts.jobs.clone().run(parts.intake.clone())));
    tasks.spawn(once_upgraded(node.clone(), parts.jobs.clone().stock()));
    tasks.spawn(once_upgraded(node.clone(), parts.intake.clone().run(parts.tasks.clone())));
    tasks.spawn(once_upgraded(node.clone(), parts.keeping.clone().run(seating.clone())));
    tasks.spawn(once_upgraded(node.clone(), parts.amending.clone().run()));
    tasks.spawn(once_upgraded(node.clone(), lookout::run(node.clone(), parts.tasks.detector.clone())));
    tasks.spawn(once_upgraded(node.clone(), parts.tasks.detector.clone().run()));
    tasks.spawn(parts.tasks.clone().heed_detector());
    tasks.spawn(once_upgraded(node.clone(), routine::run(node.clone())));
    tasks.spawn(switch::complete(node.clone()));
    tasks.spawn(once_upgraded(node.clone(), switch::await_next(node.clone())));
    tasks.spawn(serve_browsers(node.clone()));
    tasks.spawn(status::serve(node.clone(), parts.jobs.clone()));
    tasks.spawn(mount::watch(folder.clone(), move || seating.misses_a_store()));
    tasks.spawn(limits::meter(node.clone()));
    tasks.spawn(reach::watch(node.clone(), vouch.clone()));
    tasks.spawn(membership::attend(node.clone(), vouch));
    loop {
        let Ok(ended) = tokio::time::timeout(LOCK_LOOK, tasks.join_next()).await else {
            folder.keep_lock(&mut lock);
            continue;
        };
        let ended = ended.expect("following the log ends only in an error").map_err(|_| NodeError::Panicked)?;
        if let Err(NodeError::Spent) = ended {
            tasks.shutdown().await;
            tokio::select! {
                () = limits::rest(&node) => {}
                Err(error) = status::serve(node.clone(), parts.jobs.clone()) => return Err(error),
            }
        }
        if let Err(why @ (NodeError::Decreed | NodeError::Spent | NodeError::Moved | NodeError::Superseded)) = ended {
            // The lock that it would hand on is of this very folder.
            if !folder.dir()?.is_in_place()? {
                return Err(why);
            }
            let error = if let NodeError::Superseded = why { lock.start_next() } else { lock.start_again() };
            tracing::error!(%error, "cannot start again");
            return Err(why);
        }
        ended?;
    }
}

async fn once_upgraded<F: Future>(node: Arc<Node>, work: F) -> F::Output {
    node.upgraded().await;
    work.await
}

async fn serve_browsers(node: Arc<Node>) -> Result<(), NodeError> {
    let Some(address) = node.config.gateway else { return Ok(()) };
    let listener = TcpListener::bind(address).await.map_err(|error| NodeError::Listen(address, error))?;
    match ledgerline_gateway::serve(listener, node).await {}
}

fn open(
    folder: Folder,
    dispatch: Arc<Dispatch>,
    tap: Arc<dyn Tap>,
    took_over_ms: Option<u64>,
) -> Result<Arc<Node>, FileError> {
    let (config, network) = (folder.config()?, Arc::new(folder.network()?));
    let keys = folder.keys()?;
    let used = limits::Consumption::recall(&folder)?.into();
    let key = &keys.signing;
    let replica = Replica::new(network.clone());
    let log = Log::open(&folder, key.public(), &replica)?;
    let network = Arc::new(network.in_era(replica.current().state.era()));
    let scheduler = ledgerline_committee::Scheduler::default();
    let links = ledgerline_net::Config {
        upload: config.limits.upload_bytes_a_second(),
        scheduler: scheduler.clone(),
        liars: Some(network.parameters().committee_size as usize / 3),
        ..Default::default()
    };
    let endpoint = Endpoint::new(key, links, dispatch);
    let follower = Follower::new(replica, endpoint, files::read_hints(&folder.hints()));
    let ailments = Ailments::new(network.parameters());
    let (chamber, reachability) = (Chamber::default(), Default::default());
    Ok(Arc::new(Node {
        folder,
        network,
        config,
        keys,
        follower,
        log,
        chamber,
        tap,
        ailments,
        used,
        reachability,
        started: std::time::Instant::now(),
        took_over_ms,
        scheduler,
    }))
}

/// Tries again after an error that the system gave, unless it takes a person to put it right.
pub(crate) async fn patiently<T, F>(attempt: impl Fn() -> F) -> Result<T, FileError>
where
    F: Future<Output = Result<T, FileError>>,
{
    let needs_a_person = [io::ErrorKind::NotFound, io::ErrorKind::PermissionDenied];
    for _ in 1..START_TRIES {
        match attempt().await {
            Err(error) if error.cause.raw_os_error().is_some() && !needs_a_person.contains(&error.cause.kind()) => {
                tracing::warn!(%error, "cannot start yet");
            }
            done => return done,
        }
        tokio::time::sleep(START_PAUSE).await;
    }
    attempt().await
}

/// Claims the folder, and waits until its data is there.
async fn lock(folder: &Folder) -> Result<Lock, NodeError> {
    patiently(async || folder.check_format()).await?;
    for _ in 0..LOCK_TRIES {
        if let Some(lock) = patiently(async || folder.try_lock()).await? {
            patiently(|| mount::await_data(folder)).await?;
            return Ok(lock);
        }
        tokio::time::sleep(LOCK_PAUSE).await;
    }
    Err(NodeError::AlreadyRunning)
}
