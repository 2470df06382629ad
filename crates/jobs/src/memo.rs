//! A note in `data` for the next run of the process. It is the process that dies, so the disk is not waited for.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_disk::{Dir, Found};
use ledgerline_messages::wire;

use crate::blocking;

#[derive(Clone)]
pub(super) struct Memo {
    data: Dir,
    name: &'static str,
}

impl Memo {
    pub(crate) fn new(data: &Dir, name: &'static str) -> Self {
        Self { data: data.clone(), name }
    }

    /// One that cannot be read is as good as none.
    pub(crate) async fn read<T: BorshDeserialize + Default + Send + 'static>(&self) -> T {
        let Self { data, name } = self.clone();
        if let Ok(Found::Sound(value)) = blocking(move || data.decode(name)).await { value } else { T::default() }
    }

    pub(crate) async fn write(&self, value: &impl BorshSerialize) {
        let (Self { data, name }, bytes) = (self.clone(), wire::encode(value));
        _ = blocking(move || data.replace_unsynced(name, &bytes)).await;
    }
}
