//! Alone in its process, since whether an event is wanted is cached for all threads.

use std::io::Read;
use std::sync::Arc;

use ledgerline_committee::SigningKey;
use ledgerline_net::{Config, Endpoint, Peer};
use ledgerline_sharing::Seed;

#[tokio::test]
async fn a_message_that_is_too_long_to_send_is_logged() {
    let (key, (mut log, writer)) = (SigningKey::new(&Seed([1; 32])), std::io::pipe().unwrap());
    let peer = Peer { key: key.public(), address: ([127, 0, 0, 1], 1).into() };
    let subscriber = tracing_subscriber::fmt().with_writer(Arc::new(writer)).finish();
    let message = vec![0; Config::default().node.frame + 1];
    let endpoint = Endpoint::client(&key);
    tracing::subscriber::with_default(subscriber, || endpoint.send(peer, message.into()));

    let mut text = String::new();
    log.read_to_string(&mut text).unwrap();
    assert!(text.contains("too long to send"), "{text}");
}
