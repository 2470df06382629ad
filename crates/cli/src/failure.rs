//! How the process ends, and the ways to fail that scripts tell apart.

use tokio::runtime::{Builder, Runtime};

/// An error with an exit code of its own. It may be anywhere in an error's chain; an error without one exits with 1.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// The arguments or a file are wrong, and nothing was changed. Exits with 2.
    #[error("{0}")]
    BadInput(String),
    /// The network said no, for this reason. Exits with 3.
    #[error("{0}")]
    Refused(String),
    /// Time ran out. Exits with 4.
    #[error("{0}")]
    Late(String),
}

impl Failure {
    /// Blames the input for `error`, keeping its causes.
    pub fn bad_input(error: impl Into<anyhow::Error>) -> Self {
        Self::BadInput(format!("{:#}", error.into()))
    }
}

/// A runtime whose threads run until [`exit`].
///
/// To drop one would wait for its blocking tasks. To shut it down in the background detaches threads as they end, and glibc's
/// `pthread_detach` can then read a stack that is gone: see `journal/bugs/EX1-segfault-at-exit.md`.
pub fn lasting_runtime(builder: &mut Builder) -> std::io::Result<&'static Runtime> {
    Ok(Box::leak(Box::new(builder.enable_all().build()?)))
}

/// Ends the process with an outcome's exit code, after printing its error.
///
/// No exit handler runs, since other threads may still be at work. That of AWS-LC makes any thread abort that then draws its
/// first random bytes, as one that dials a node does.
#[expect(unsafe_code, reason = "the standard library has no way out that skips the handlers")]
pub fn exit(outcome: anyhow::Result<()>) -> ! {
    let code = outcome.and(crate::output::finish()).map_or_else(|error| report(&error), |()| 0);
    // SAFETY: it takes an integer, and does not return.
    unsafe { libc::_exit(code) }
}

/// Prints an error, and gives its exit code.
fn report(error: &anyhow::Error) -> i32 {
    eprintln!("error: {error:#}");
    match error.downcast_ref() {
        Some(Failure::BadInput(_)) => 2,
        Some(Failure::Refused(_)) => 3,
        Some(Failure::Late(_)) => 4,
        None => 1,
    }
}
