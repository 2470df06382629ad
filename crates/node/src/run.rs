//! Starting a node, and keeping its parts running.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_council::GroupKey;
use ledgerline_ledger::{Councillor, Decree, Era};
use ledgerline_net::Listener;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::dispatch::{Dispatch, Parts};
use crate::patience::patiently;
use crate::status::Subject;
use crate::{lookout, membership, reach, routine, standing, status, switch};
use ledgerline_fragments::Fragments;
use ledgerline_intake::Intake;
use ledgerline_jobs::{Jobs, neighbours};
use ledgerline_node_core::council;
use ledgerline_node_core::log;
use ledgerline_node_core::relay::Relay;
use ledgerline_node_core::tap::{Tap, Untapped};
use ledgerline_node_core::{Folder, Lock, Node, NodeError, limits, programs, storage};
use ledgerline_repair::Amending;
use ledgerline_repair::Keeping;
use ledgerline_seat::Seating;
use ledgerline_tasks::Tasks;

/// A process that was just killed holds its folder and its port for a moment longer, and may let go of either first.
const LOCK_TRIES: u32 = 500;
const LOCK_PAUSE: Duration = Duration::from_millis(20);
const LOCK_LOOK: Duration = Duration::from_secs(10);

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
    let rules = patiently(async || programs::match_network(&folder).and_then(|()| folder.rules())).await?;
    let is_handed_over = switch::run_previous(&folder, rules).await?;
    let running_since_ms = folder.last_start_ms().filter(|_| is_handed_over);
    serve(folder, Arc::new(Untapped), running_since_ms).await
}

/// Does as [`run`], with a tap on the node.
pub async fn run_tapped(folder: Folder, tap: Arc<dyn Tap>) -> Result<Infallible, NodeError> {
    serve(folder, tap, None).await
}

async fn serve(folder: Folder, tap: Arc<dyn Tap>, running_since_ms: Option<u64>) -> Result<Infallible, NodeError> {
    let mut lock = tokio::select! {
        biased;
        lock = lock(&folder) => lock?,
        never = status::serve_while_waiting(&folder) => match never {},
    };
    // Every link is a file, and the usual soft limit is lower than the links that strangers alone may hold.
    let most = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
    // A crash dump would have shares in the clear, and one that is piped to a program obeys no limit on its size.
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable) {
        tracing::warn!(%error, "cannot turn crash dumps off");
    }
    let (vouch, dispatch) = (patiently(async || folder.checked_vouch()).await?, Arc::<Dispatch>::default());
    patiently(async || folder.claimant()).await?;
    let node = patiently(async || Node::open(folder.clone(), dispatch.clone(), tap.clone(), running_since_ms)).await?;
    node.tap.started(&node);
    let address = node.config.listens_on();
    let listener = listen(address).await.map_err(|error| NodeError::Listen(address, error))?;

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
        intake: intake.clone(),
        keeping,
        amending: Amending::new(node.clone(), seating.clone()),
        fragments: Fragments::new(node.clone(), seating.clone()),
    };
    let parts = dispatch.0.get_or_init(|| parts);
    node.follower().endpoint().listen(listener);
    let height = node.replica().current().tip.height;
    tracing::info!(id = %node.id(), %address, height, "started");

    let mut tasks = JoinSet::new();
    tasks.spawn(log::run(node.clone()));
    tasks.spawn(council::run(node.clone()));
    tasks.spawn(once_upgraded(node.clone(), seating.clone().run()));
    tasks.spawn(once_upgraded(node.clone(), parts.tasks.clone().attend()));
    tasks.spawn(once_upgraded(node.clone(), parts.tasks.clone().warn()));
    tasks.spawn(once_upgraded(node.clone(), parts.tasks.clone().announce_rate()));
    tasks.spawn(once_upgraded(node.clone(), parts.tasks.clone().tidy()));
    tasks.spawn(parts.tasks.session_keys.clone().expire());
    tasks.spawn(once_upgraded(node.clone(), parts.tasks.court.clone().reopen()));
    tasks.spawn(once_upgraded(node.clone(), parts.jobs.clone().run(move || intake.pooled_bytes())));
    tasks.spawn(once_upgraded(node.clone(), parts.jobs.clone().stock()));
    tasks.spawn(once_upgraded(node.clone(), parts.intake.clone().run(parts.tasks.clone())));
    tasks.spawn(once_upgraded(node.clone(), parts.keeping.clone().run(seating.clone())));
    tasks.spawn(once_upgraded(node.clone(), parts.amending.clone().run()));
    tasks.spawn(once_upgraded(node.clone(), parts.fragments.clone().run()));
    tasks.spawn(once_upgraded(node.clone(), lookout::run(node.clone(), parts.tasks.detector.clone())));
    tasks.spawn(once_upgraded(node.clone(), parts.tasks.detector.clone().run(neighbours)));
    tasks.spawn(parts.tasks.clone().heed_detector());
    tasks.spawn(once_upgraded(node.clone(), routine::run(node.clone())));
    tasks.spawn(once_upgraded(node.clone(), standing::run(node.clone())));
    tasks.spawn(switch::complete(node.clone()));
    tasks.spawn(once_upgraded(node.clone(), switch::await_next(node.clone())));
    tasks.spawn(serve_browsers(node.clone()));
    tasks.spawn(status::serve(Subject::of(parts)));
    tasks.spawn(storage::watch(folder.clone()));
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
                Err(error) = status::serve(Subject::of(parts)) => return Err(error),
            }
        }
        if let Err(why @ (NodeError::Decreed | NodeError::Spent | NodeError::Moved | NodeError::Superseded)) = ended {
            // The lock that it would hand on is of this very folder.
            if !folder.dir()?.is_in_place()? {
                return Err(why);
            }
            let error =
                if let NodeError::Superseded = why { lock.start_next(&folder) } else { lock.start_again(&folder) };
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

async fn listen(address: SocketAddr) -> io::Result<Listener> {
    for _ in 0..LOCK_TRIES {
        match Listener::bind(address).await {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => tokio::time::sleep(LOCK_PAUSE).await,
            bound => return bound,
        }
    }
    Listener::bind(address).await
}

/// Claims the folder, and waits until its data is there.
async fn lock(folder: &Folder) -> Result<Lock, NodeError> {
    patiently(async || folder.check_format()).await?;
    for _ in 0..LOCK_TRIES {
        if let Some(lock) = patiently(async || folder.try_lock()).await? {
            patiently(|| storage::await_data(folder)).await?;
            return Ok(lock);
        }
        tokio::time::sleep(LOCK_PAUSE).await;
    }
    Err(NodeError::AlreadyRunning)
}
