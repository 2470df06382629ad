//! Where and when the engine dials a member.
//!
//! The engine knows each member by a name, and looks that up whenever it dials. So one that moves within a term is found.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use commonware_runtime::Error;
use tokio::time::{Instant, timeout};

use crate::config::Whereabouts;

/// Time for a first packet and two repeats of it.
const CONNECTING: Duration = Duration::from_secs(5);
/// The engine turns a member away while it dials that member. So an address that drops packets is left alone for so long, in which
/// a member that can only dial out gets in.
const HOLDING_OFF: Duration = Duration::from_secs(3);

#[derive(Clone, Default)]
pub struct Dialler {
    members: Arc<OnceLock<Whereabouts>>,
    /// Until when.
    held_off: Arc<Mutex<HashMap<SocketAddr, Instant>>>,
}

impl Dialler {
    pub fn introduce(&self, members: Whereabouts) {
        _ = self.members.set(members);
    }

    pub fn resolve(&self, name: &str) -> Vec<IpAddr> {
        self.members.get().map_or_else(Vec::new, |members| members.named(name))
    }

    pub async fn dial<T>(&self, to: SocketAddr, connect: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        if self.held_off().contains_key(&to) {
            return Err(Error::ConnectionFailed);
        }
        let began = Instant::now();
        let outcome = timeout(CONNECTING, connect).await.unwrap_or(Err(Error::Timeout));
        if outcome.is_err() {
            self.held_off().insert(to, Instant::now() + began.elapsed().min(HOLDING_OFF));
        }
        outcome
    }

    fn held_off(&self) -> MutexGuard<'_, HashMap<SocketAddr, Instant>> {
        let mut held_off = self.held_off.lock().unwrap_or_else(PoisonError::into_inner);
        held_off.retain(|_, until| *until > Instant::now());
        held_off
    }
}
