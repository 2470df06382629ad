//! Trying again what a node cannot start without.

use std::io;
use std::time::Duration;

use ledgerline_disk::FileError;

/// A call that fails at the start may not fail again, and nothing may be there to start the node anew.
const START_TRIES: u32 = 5;
const START_PAUSE: Duration = Duration::from_secs(1);

/// Tries again after an error that the system gave, unless it takes a person to put it right.
pub(crate) async fn patiently<T, F>(attempt: impl Fn() -> F) -> Result<T, FileError>
where
    F: Future<Output = Result<T, FileError>>,
{
    let needs_a_person = [io::ErrorKind::NotFound, io::ErrorKind::PermissionDenied];
    for _ in 1..START_TRIES {
        match attempt().await {
            Err(error) if error.cause.raw_os_error().is_some() && !needs_a_person.contains(&error.cause.kind()) => {
                tracing::warn!(%error, "cannot start yet");
            }
            done => return done,
        }
        tokio::time::sleep(START_PAUSE).await;
    }
    attempt().await
}
