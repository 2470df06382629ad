//! What ends a node's process.

use std::io;
use std::net::SocketAddr;

use ledgerline_disk::FileError;
use ledgerline_ledger::Rejection;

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
    #[error("a part of its data was moved, deleted, unmounted or mounted over, and the node must be started again")]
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
