//! Carrying a resharing's letters, and their acknowledgements. Dealers dial nominees, and a nominee that nobody can dial dials them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_client::Backoff;
use ledgerline_client::reach::Reachability;
use ledgerline_committee::PublicKey;
use ledgerline_council::Letter;
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Bequeath, Collect};
use tokio::sync::SetOnce;
use tokio::time::timeout;

use crate::{Node, blocking, lock};

/// The pause before a letter is sent, or asked for, again.
pub(super) const RESEND: Backoff = Backoff::from_millis(25, 1000);
/// How long a nominee waits for a dealer's reply.
const PATIENCE: Duration = Duration::from_secs(30);

/// A dealer's letters, each with a place for the acknowledgement that its nominee may bring.
pub(super) struct Outbox {
    term: u32,
    letters: BTreeMap<PublicKey, (Letter, SetOnce<Vec<u8>>)>,
}

/// Gets letters to their nominees, and returns the acknowledgements that have come in time.
pub(super) async fn send(
    node: &Node,
    term: u32,
    letters: Vec<(PublicKey, Letter)>,
    patience: Duration,
) -> Vec<(PublicKey, Vec<u8>)> {
    let letters = letters.into_iter().map(|(to, letter)| (to, (letter, SetOnce::new()))).collect();
    let outbox = Arc::new(Outbox { term, letters });
    *lock(&node.chamber.outbox) = Arc::downgrade(&outbox);
    let exchange = async |to: PublicKey| {
        let (letter, brought) = &outbox.letters[&to];
        tokio::select! {
            biased;
            acknowledgement = deliver(node, to, Bequeath { term, letter: letter.clone() }, patience) => (to, acknowledgement),
            acknowledgement = brought.wait() => (to, acknowledgement.clone()),
        }
    };
    let exchanges = Vec::from_iter(outbox.letters.keys().map(|&to| timeout(patience, exchange(to))));
    join_all(exchanges).await.into_iter().flatten().collect()
}

/// Sends a letter until it is acknowledged.
async fn deliver(node: &Node, to: PublicKey, call: Bequeath, patience: Duration) -> Vec<u8> {
    let mut pause = RESEND;
    loop {
        if let Some(peer) = node.follower.peer(&to)
            && let Ok(Some(acknowledgement)) = wire::call(node.follower.endpoint(), peer, call.clone(), patience).await
        {
            return acknowledgement;
        }
        pause.wait().await;
    }
}

/// Gives a nominee its own letter, or takes its acknowledgement.
pub fn serve_letter(node: &Node, from: PublicKey, Collect { term, acknowledgement }: Collect) -> Option<Letter> {
    let outbox = lock(&node.chamber.outbox).upgrade().filter(|outbox| outbox.term == term)?;
    let (letter, brought) = outbox.letters.get(&from)?;
    let Some(acknowledgement) = acknowledgement else { return Some(letter.clone()) };
    _ = brought.set(acknowledgement);
    None
}

/// Hands a sitting member's letter to this node as a nominee, and gives the acknowledgement.
pub async fn read_letter(node: &Node, from: PublicKey, Bequeath { term, letter }: Bequeath) -> Option<Vec<u8>> {
    node.replica().current().state.council().has(node.network(), &from).then_some(())?;
    let mut successor = node.chamber.successor.clone().lock_owned().await;
    blocking(move || successor.as_mut().filter(|(mine, _)| *mine == term)?.1.read(&from, &letter)).await
}

/// Fetches this nominee's letters, once it knows that others cannot dial it. It may have to sit one more term all the same, since
/// dead members can use up the seats that may change.
pub(super) async fn collect(node: &Node, term: u32, dealers: Vec<PublicKey>) {
    _ = node.reachability.subscribe().wait_for(|it| matches!(it, Reachability::Unreachable(_))).await;
    let collect = async |dealer| {
        let mut pause = RESEND;
        while try_collect(node, term, dealer).await.is_none() {
            pause.wait().await;
        }
    };
    join_all(dealers.into_iter().map(collect)).await;
}

async fn try_collect(node: &Node, term: u32, dealer: PublicKey) -> Option<()> {
    let peer = node.follower.peer(&dealer)?;
    let call =
        |acknowledgement| wire::call(node.follower.endpoint(), peer, Collect { term, acknowledgement }, PATIENCE);
    let letter = call(None).await.ok()??;
    let acknowledgement = read_letter(node, dealer, Bequeath { term, letter }).await?;
    call(Some(acknowledgement)).await.ok().map(drop)
}
