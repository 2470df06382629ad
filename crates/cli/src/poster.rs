//! Putting a member group's entries in the log.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_client::Client;
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_ledger::{Entry, Rejection, Role, Signed, Vouch};

use crate::Failure;

/// Puts a group's entries in the log.
pub(crate) struct Poster {
    pub client: Client,
    /// Whether the log has the entry, and only a committee's word for that is lacking.
    pub unsecured: AtomicBool,
}

impl Poster {
    pub fn new(client: Client) -> Self {
        Self { client, unsecured: AtomicBool::new(false) }
    }

    pub async fn admit_analyst(&self, group: &SigningKey, key: PublicKey) -> Result<(), Failure> {
        self.post(&Entry::Analyst(Signed::new(self.client.network(), group, Vouch { key, role: Role::Analyst }))).await
    }

    /// Puts an entry in the log, unless it is there already, and waits until no decree can drop it.
    pub async fn post(&self, entry: &Entry) -> Result<(), Failure> {
        let era = self.client.ready().await.state.era();
        match self.client.submit_for_good(entry, |is| self.unsecured.store(is, Relaxed)).await {
            Ok(()) | Err(Rejection::Repeated) => Ok(()),
            Err(Rejection::BadSignature) if self.client.replica().current().state.era() != era => {
                Err(Failure::Refused("a decree has made the signatures void; the groups must sign again".into()))
            }
            Err(rejection) => Err(Failure::Refused(rejection.to_string())),
        }
    }
}
