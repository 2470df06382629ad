//! How the engine's journals are named, buffered and cached.

use std::num::NonZeroUsize;

use commonware_runtime::buffer::paged;
use commonware_runtime::buffer::paged::CacheRef;
use commonware_utils::NZUsize;

pub const BUFFER: NonZeroUsize = NZUsize!(64 << 10);

/// Where the voter keeps its journal.
pub const VOTES: &str = "votes";

pub fn page_cache() -> CacheRef {
    CacheRef::new(paged::page_size(4096), NZUsize!(128))
}
