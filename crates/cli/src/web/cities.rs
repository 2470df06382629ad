//! Cities that drivers ask for. A request carries no pseudonym, so anybody can make one, and as often as they like: the
//! counts are advice to the member groups, who alone can add a city.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use ledgerline_client::blocking;
use ledgerline_gateway::http::{Problem, parse};
use ledgerline_trips::import::slug;
use serde::Deserialize;
use serde_json::{Value, json};

/// In the cooperative's folder: a line for each request.
pub const FILE: &str = "cities-asked-for";
const MOST_BYTES: u64 = 1 << 20;
const LONGEST_NAME: usize = 120;

#[derive(Deserialize)]
struct Request {
    city: String,
}

pub async fn ask(State(file): State<PathBuf>, body: Bytes) -> Result<Json<Value>, Problem> {
    let Request { city } = parse(&body)?;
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
