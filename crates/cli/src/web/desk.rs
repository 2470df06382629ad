//! The desk at which an invitation buys one enrolment. It holds the enrolment key, so only the cooperative runs it.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::State;
use axum::{Extension, Json};
use ledgerline_client::Client;
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_gateway::Lanes;
use ledgerline_gateway::http::{Caller, Problem, parse};
use ledgerline_ledger::Enrolment;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::register::{Register, Sets};
use crate::Home;
use crate::home::anonymous;

/// The most applications that share one write of the register.
const AT_ONCE: usize = 1024;
/// How long a committee has to say whether a key has uploads.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Desk {
    client: Client,
    /// That of the key under which it calls members.
    own: Enrolment,
    key: SigningKey,
    applications: mpsc::Sender<(Application, Reply)>,
    /// For the questions that are put to committees.
    lanes: Lanes<Caller>,
}

#[derive(Deserialize)]
struct Application {
    #[serde(with = "hex")]
    pseudonym: [u8; 32],
    invitation: Option<String>,
}

/// Whether the register has the applicant now.
type Reply = oneshot::Sender<Result<bool, Problem>>;

impl Desk {
    pub fn open(home: &Home) -> anyhow::Result<Self> {
        let (key, register) = (home.key("enrolment")?, Register::open(home.path())?);
        let (applications, waiting) = mpsc::channel(AT_ONCE);
        std::thread::spawn(move || keep(register, waiting));
        let caller = anonymous();
        let own = Enrolment::new(home.network(), &key, caller.public());
        Ok(Self { client: home.client(&caller), own, key, applications, lanes: Lanes::new(1, 16) })
    }

    /// Whoever is enrolled already is told so again for nothing: after a lost answer, or on a new phone.
    async fn admit(&self, caller: Caller, application: Application) -> Result<Enrolment, Problem> {
        let (pseudonym, has_code) = (PublicKey(application.pseudonym), application.invitation.is_some());
        let (reply, is_registered) = oneshot::channel();
        self.applications.send((application, reply)).await.map_err(Problem::unavailable)?;
        if !is_registered.await.map_err(Problem::unavailable)?? {
            if has_code {
                return Err(Problem::refused("This invitation is mistyped, or has been used already."));
            } else if !self.has_uploads(caller, pseudonym).await? {
                return Err(Problem::refused("This key has never joined this cooperative."));
            }
        }
        Ok(Enrolment::new(self.client.network(), &self.key, pseudonym))
    }

    /// The register may be lost or old. A driver who was turned away would join under a new key, and send the same trips again.
    async fn has_uploads(&self, caller: Caller, pseudonym: PublicKey) -> Result<bool, Problem> {
        let _turn = self.lanes.enter(caller).await.ok_or_else(Problem::hurried)?;
        let found = timeout(PATIENCE, self.client.has_uploads(self.own, pseudonym)).await;
        found.map_err(|_| Problem::unavailable("the volunteers who would know this key do not answer"))
    }
}

/// Takes all the applications that wait, with one write of the register at most, until the desk closes.
fn keep(mut register: Register, mut waiting: mpsc::Receiver<(Application, Reply)>) {
    let mut batch = Vec::new();
    while waiting.blocking_recv_many(&mut batch, AT_ONCE) > 0 {
        let admit = |sets: &mut Sets, it: &Application| sets.admit(PublicKey(it.pseudonym), it.invitation.as_deref());
        let admitted = register.amend(|sets| Vec::from_iter(batch.iter().map(|(it, _)| admit(sets, it))));
        for (index, (_, reply)) in batch.drain(..).enumerate() {
            let failed = |error| Problem::unavailable(format!("the desk's register: {error}"));
            _ = reply.send(admitted.as_ref().map(|admitted| admitted[index]).map_err(failed));
        }
    }
}

pub async fn enrol(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    body: Bytes,
) -> Result<Json<Value>, Problem> {
    let enrolment = desk.admit(caller, parse(&body)?).await?;
    Ok(Json(json!({"enrolment": hex::encode(enrolment.signature.0)})))
}
