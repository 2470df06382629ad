//! The seam through which the lab's simulator stands in for sockets and for threads.
//!
//! It has no say in the clock, the disk or randomness. The lab's own program replaces those beneath the standard library, so
//! no other program has a way to seeded secrets.

use std::net::SocketAddr;
use std::sync::OnceLock;

use ledgerline_committee::PublicKey;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::{BoxFuture, CallError, Peer};

static SIMULATOR: OnceLock<&'static dyn Simulator> = OnceLock::new();

/// A connection between two simulated machines, in place of TLS over TCP.
pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

/// The connections that reach a simulated port, each with whoever opened it.
pub type Arrivals = UnboundedReceiver<(Peer, Box<dyn Socket>)>;

/// The machine that is running, in a process that simulates many.
pub trait Simulator: Sync {
    /// Opens a connection under the key `from`.
    fn connect(&self, from: PublicKey, to: Peer) -> BoxFuture<'static, Result<Box<dyn Socket>, CallError>>;

    /// Takes a port.
    fn bind(&self, address: SocketAddr) -> Arrivals;

    /// Waits for as long as a piece of work would keep a thread, up to the moment at which it is done in one go.
    fn before_work(&self) -> BoxFuture<'static, ()>;

    /// Waits for as long as that work would have waited for the disk.
    fn after_work(&self) -> BoxFuture<'static, ()>;
}

/// Makes all of this process a simulation, for good.
pub fn install(simulator: &'static dyn Simulator) {
    assert!(SIMULATOR.set(simulator).is_ok(), "a process runs one simulation");
}

/// The simulator, which only the lab has.
pub fn installed() -> Option<&'static dyn Simulator> {
    SIMULATOR.get().copied()
}
