//! The ways to fail that scripts tell apart.

use std::process::ExitCode;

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

/// Prints an error, and gives its exit code.
pub fn report(error: &anyhow::Error) -> ExitCode {
    eprintln!("error: {error:#}");
    ExitCode::from(match error.downcast_ref() {
        Some(Failure::BadInput(_)) => 2,
        Some(Failure::Refused(_)) => 3,
        Some(Failure::Late(_)) => 4,
        None => 1,
    })
}
