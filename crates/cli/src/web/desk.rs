//! The desk at which an invitation buys one enrolment. It holds the enrolment key, so only the cooperative runs it.
//!
//! It keeps one file with two sorted sets: the hashes of the unspent invitations, and the enrolled pseudonyms. A file for
//! each would tell by its times and its inode who was given which, and when they joined.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use borsh::{BorshDeserialize, BorshSerialize};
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
    folder: PathBuf,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Register {
    invitations: BTreeSet<Digest>,
    enrolled: BTreeSet<PublicKey>,
}

#[derive(Deserialize)]
struct Application {
    #[serde(with = "hex")]
    pseudonym: [u8; 32],
    invitation: Option<String>,
}

impl Desk {
    pub fn open(home: &Home) -> anyhow::Result<Self> {
        let (key, folder) = (home.key("enrolment")?, home.path().join("desk"));
        fs::create_dir_all(&folder)?;
        File::open(home.path())?.sync_all()?;
        Ok(Self { network: home.network().clone(), key, folder })
    }

    /// New codes of 96 bits, in groups that can be read aloud.
    pub fn invite(&self, count: usize) -> io::Result<Vec<String>> {
        let code = |_| Prg::new(&Seed::fresh()).bytes::<12>().chunks(2).map(hex::encode).collect::<Vec<_>>().join("-");
        let codes = Vec::from_iter((0..count).map(code));
        self.amend(|register| register.invitations.extend(codes.iter().map(|code| invitation(code))))?;
        Ok(codes)
    }

    /// Whoever is enrolled already is told so again for nothing: after a lost answer, or on a new phone.
    fn admit(&self, application: Application) -> Result<Enrolment, Problem> {
        let pseudonym = PublicKey(application.pseudonym);
        let admit = |register: &mut Register| {
            if !register.enrolled.contains(&pseudonym) {
                let Some(code) = application.invitation else {
                    return Err(Problem::refused("This key has never joined this cooperative."));
                };
                if !register.invitations.remove(&invitation(&code)) {
                    return Err(Problem::refused("This invitation is mistyped, or has been used already."));
                }
                register.enrolled.insert(pseudonym);
            }
            Ok(Enrolment::new(&self.network, &self.key, pseudonym))
        };
        self.amend(admit).map_err(Problem::unavailable)?
    }

    /// One process or thread at a time changes the register, and the disk has it before this returns.
    fn amend<T>(&self, change: impl FnOnce(&mut Register) -> T) -> io::Result<T> {
        let (folder, path) = (File::open(&self.folder)?, self.folder.join("register"));
        folder.lock()?;
        let before = if path.try_exists()? { fs::read(&path)? } else { borsh::to_vec(&Register::default())? };
        let mut register = borsh::from_slice(&before)?;
        let outcome = change(&mut register);
        match borsh::to_vec(&register)? {
            after if after == before => folder.sync_all()?,
            after => files::replace_durably(&path, &after)?,
        }
        Ok(outcome)
    }
}

fn invitation(code: &str) -> Digest {
    let digits: String = code.to_lowercase().chars().filter(char::is_ascii_alphanumeric).collect();
    Digest::of("invitation", &digits)
}

pub async fn enrol(State(desk): State<Arc<Desk>>, body: Bytes) -> Result<Json<Value>, Problem> {
    let application = parse(&body)?;
    let enrolment = blocking(move || desk.admit(application)).await?;
    Ok(Json(json!({"enrolment": hex::encode(enrolment.signature.0)})))
}
