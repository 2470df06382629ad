//! What a trip is, how it lies in shares, and what may be asked about it. Nothing here does I/O or sees a share's
//! owner: it is all public, and the same at every node.

mod encoding;
mod format;
mod layout;
mod question;
mod schema;
mod time;
mod trip;

pub use encoding::{Encoding, Form, PRESENT, padded_rows};
pub use format::{Column, Digit, Format, Index, LIMB_BITS, Limb};
pub use layout::{Attribute, Layout, Storage, Tier};
pub use question::{Question, StandardErrors};
pub use schema::{MAX_CITIES, MAX_PLATFORMS, Schema, SchemaError};
pub use time::Timestamp;
pub use trip::{Service, Trip, TripError};
