//! The desk at which an invitation buys one enrolment. It holds the enrolment key, so only the cooperative runs it.
//!
//! An invitation is an empty file in `invitations/`, named by the hash of its code. Spending it renames it to the
//! pseudonym in `enrolled/`, which happens once however many try, and leaves no record of who was given which.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use ledgerline_client::{blocking, files};
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_gateway::http::{Problem, parse};
use ledgerline_ledger::{Enrolment, Network};
use ledgerline_sharing::{Digest, Prg, Seed};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::Home;

pub struct Desk {
    network: Arc<Network>,
    key: SigningKey,
    invitations: PathBuf,
    enrolled: PathBuf,
}

#[derive(Deserialize)]
struct Application {
    #[serde(with = "hex")]
    pseudonym: [u8; 32],
    invitation: Option<String>,
}

impl Desk {
    pub fn open(home: &Home) -> anyhow::Result<Self> {
        let (key, [invitations, enrolled]) =
            (home.key("enrolment")?, ["invitations", "enrolled"].map(|name| home.path().join(name)));
        [&invitations, &enrolled].into_iter().try_for_each(fs::create_dir_all)?;
        Ok(Self { network: home.network().clone(), key, invitations, enrolled })
    }

    /// A new code of 96 bits, in groups that can be read aloud.
    pub fn invite(&self) -> Result<String, files::FileError> {
        let code = Prg::new(&Seed::fresh()).bytes::<12>().chunks(2).map(hex::encode).collect::<Vec<_>>().join("-");
        files::create(&self.invitation(&code), &[]).map(|()| code)
    }

    fn invitation(&self, code: &str) -> PathBuf {
        let digits: String = code.to_lowercase().chars().filter(char::is_ascii_alphanumeric).collect();
        self.invitations.join(Digest::of("invitation", &digits).to_string())
    }

    /// Whoever is enrolled already is told so again for nothing: after a lost answer, or on a new phone.
    fn admit(&self, Application { pseudonym, invitation }: Application) -> Result<Enrolment, Problem> {
        let entry = self.enrolled.join(hex::encode(pseudonym));
        if !entry.exists() {
            let code = invitation.ok_or_else(|| Problem::refused("This key has never joined this cooperative."))?;
            fs::rename(self.invitation(&code), entry).map_err(|error| match error.kind() {
                io::ErrorKind::NotFound => Problem::refused("This invitation is mistyped, or has been used already."),
                _ => Problem::unavailable(error),
            })?;
        }
        File::open(&self.enrolled).and_then(|folder| folder.sync_all()).map_err(Problem::unavailable)?;
        Ok(Enrolment::new(&self.network, &self.key, PublicKey(pseudonym)))
    }
}

pub async fn enrol(State(desk): State<Arc<Desk>>, body: Bytes) -> Result<Json<Value>, Problem> {
    let application = parse(&body)?;
    let enrolment = blocking(move || desk.admit(application)).await?;
    Ok(Json(json!({"enrolment": hex::encode(enrolment.signature.0)})))
}
