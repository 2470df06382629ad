//! From ciphertext to shares of packed rows.

use std::collections::HashMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_archive::cipher::{self, Ciphertext, Keys, RATE, Upload, WrongKeys};
use ledgerline_committee::{Context, Halt};
use ledgerline_sharing::Shares;
use ledgerline_store::BatchId;

use super::{Archived, Found};
use crate::Seat;

/// All that is needed to decrypt one upload, but for its keys themselves.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Sealed {
    /// The numbers of its driver's, and of its object's.
    pub keys: [u64; 2],
    pub sequence: u64,
    pub ciphertext: Ciphertext,
}

impl Archived {
    /// Decrypts some stretches of the rows under a sharing of a key table, and gives a column for each element of a packed row.
    ///
    /// It opens only whether the keys pass their checks, so it suits a crew-only attempt.
    pub async fn try_to_restore(
        &self,
        cx: &mut Context,
        (seat, table): (&Seat, BatchId),
        wanted: &[Range<usize>],
    ) -> Result<Result<Vec<Shares>, WrongKeys>, Halt> {
        let width = seat.format.pack().bits.len();
        let shares = seat.key_shares(table).inspect_err(|_| seat.doubt()).map_err(|_| Halt::Abstained)?;
        let (mut keys, mut pairs) = (Keys::default(), HashMap::new());
        let (mut uploads, mut ciphertexts, mut picks, mut len) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for (rows, upload) in wanted.iter().flat_map(|rows| self.reaching(rows).iter().map(move |it| (rows, it))) {
            let Sealed { keys: pair, sequence, mut ciphertext } = self.read(upload).ok_or(Halt::Abstained)?;
            let [drivers, objects] = pair.map(|key| shares.get(key).ok_or(Halt::Abstained));
            let (drivers, objects) = (drivers?, objects?);
            let pair = *pairs.entry(pair).or_insert_with(|| keys.push(drivers, objects));
            let own = upload.rows();
            let [start, end] = [rows.start, rows.end].map(|row| (row.clamp(own.start, own.end) - own.start) * width);
            let skip = start - start % RATE;
            ciphertext.elements = ciphertext.elements.get(skip..end).ok_or(Halt::Abstained)?.to_vec();
            picks.push(len + start - skip..len + end - skip);
            len += end - skip;
            uploads.push(Upload { keys: pair, sequence, skip, len: end - skip });
            ciphertexts.push(ciphertext);
        }
        drop(shares);
        Ok(cipher::restore(cx, &keys, &uploads, &ciphertexts).await?.map(|restored| {
            let rows = Shares::concat(picks.into_iter().map(|pick| &restored[pick]));
            (0..width).map(|element| rows.iter().skip(element).step_by(width).copied().collect()).collect()
        }))
    }

    /// The same, but every member abstains if a key fails.
    pub async fn restore(
        &self,
        cx: &mut Context,
        keys @ (seat, _): (&Seat, BatchId),
        wanted: &[Range<usize>],
    ) -> Result<Vec<Shares>, Halt> {
        self.try_to_restore(cx, keys, wanted).await?.map_err(|error| {
            tracing::error!(tenure = ?seat.tenure, %error, "archived rows cannot be restored");
            Halt::Abstained
        })
    }

    /// A member that decrypted other bytes than its fellows would be named as a liar.
    fn read(&self, upload: &Found) -> Option<Sealed> {
        let mut bytes = vec![0; (upload.bytes.end - upload.bytes.start) as usize];
        let is_read = self.file.read_at(upload.bytes.start, &mut bytes).is_ok_and(|is_whole| is_whole);
        (is_read && Sealed::hash(&bytes) == upload.hash).then(|| borsh::from_slice(&bytes).ok())?
    }
}
