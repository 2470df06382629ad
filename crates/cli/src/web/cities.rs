//! Cities that drivers ask for. A request carries no pseudonym, so anybody can make one, and more than once: the
//! counts are advice to the member groups, who alone can add a city.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::State;
use axum::routing::{MethodRouter, post};
use axum::{Extension, Json};
use ledgerline_client::blocking;
use ledgerline_gateway::http::{Caller, Problem, Rates, parse};
use ledgerline_trips::import::slug;
use serde::Deserialize;
use serde_json::{Value, json};

/// In the cooperative's folder: a line for each request.
pub const FILE: &str = "cities-asked-for";
const MOST_BYTES: u64 = 1 << 20;
const LONGEST_NAME: usize = 120;
/// How often one caller may ask, and how many times at once. Alone it would take a year to fill the file.
const PERIOD: Duration = Duration::from_secs(3600);
const BURST: NonZeroU32 = NonZeroU32::new(100).unwrap();

#[derive(Deserialize)]
struct Request {
    city: String,
}

/// Takes requests, and notes them in a file.
pub fn route(file: PathBuf) -> MethodRouter {
    post(ask).with_state((file, Rates::new(PERIOD, BURST)))
}

async fn ask(
    State((file, rates)): State<(PathBuf, Rates)>,
    Extension(caller): Extension<Caller>,
    body: Bytes,
) -> Result<Json<Value>, Problem> {
    let Request { city } = parse(&body)?;
    if !rates.admits(caller) {
        return Err(Problem::refused("Many requests have come from your address. Please try again tomorrow."));
    }
    blocking(move || note(&file, &city)).await?;
    Ok(Json(json!({})))
}

fn note(file: &Path, city: &str) -> Result<(), Problem> {
    let name = slug(city);
    if name.is_empty() || name.len() > LONGEST_NAME {
        return Err(Problem::refused("That is not the name of a city."));
    }
    let mut file = OpenOptions::new().create(true).append(true).open(file).map_err(Problem::unavailable)?;
    if file.metadata().map_err(Problem::unavailable)?.len() > MOST_BYTES {
        return Err(Problem::refused("Too many requests are waiting. Please ask your drivers' group."));
    }
    file.write_all(format!("{name}\n").as_bytes()).map_err(Problem::unavailable)
}

/// Each city with how often it was asked for, the most wanted first.
pub fn asked_for(file: &Path) -> io::Result<Vec<(String, usize)>> {
    let text = if file.exists() { fs::read_to_string(file)? } else { String::new() };
    let mut counts = BTreeMap::new();
    for name in text.lines() {
        *counts.entry(name.to_owned()).or_default() += 1;
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    Ok(counts)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn one_caller_cannot_take_the_room_of_the_others() {
        let (folder, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let (file, address) = (folder.path().join(FILE), listener.local_addr().unwrap());
        tokio::spawn(ledgerline_gateway::http::serve(listener, axum::Router::new().route("/", route(file.clone()))));
        for (caller, city) in [("192.0.2.1", "nowhere"); 250].into_iter().chain([("192.0.2.2", "reno")]) {
            let (mut stream, body) = (TcpStream::connect(address).await.unwrap(), json!({"city": city}).to_string());
            let head = format!("POST / HTTP/1.1\r\nx-forwarded-for: {caller}\r\ncontent-length: {}", body.len());
            stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await.unwrap();
            stream.read_u8().await.unwrap();
        }
        assert_eq!(asked_for(&file).unwrap(), [("nowhere".into(), 100), ("reno".into(), 1)]);
    }
}
