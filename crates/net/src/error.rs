//! Why a call got no reply.

use std::io;

/// Why a call got no reply. After [`Closed`](Self::Closed) or [`Busy`](Self::Busy), the request may have been acted on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// No link could be opened.
    #[error("the node cannot be reached ({0})")]
    Unreachable(io::ErrorKind),
    /// Whoever answered did not prove the expected key.
    #[error("whoever answers at the node's address does not hold the node's key")]
    WrongKey,
    /// The peer speaks another version of the protocol.
    #[error("the node does not speak version {ours} of the protocol: update whichever program is older")]
    Version {
        /// The version that this program speaks.
        ours: u16,
    },
    /// The link ended before the reply came.
    #[error("the link closed before the node replied")]
    Closed,
    /// A quota of requests or memory is used up.
    #[error("the node is too busy: try again shortly")]
    Busy,
    /// The request or its reply is longer than its receiver takes.
    #[error("the request or its reply is over the limit of {limit} bytes")]
    TooLarge {
        /// The most bytes allowed.
        limit: usize,
    },
}
