//! A *notice* is the empty upload that begins a withdrawal. It has no tags to encrypt, so its nonce has room for a date.
//!
//! The withdrawal bears that date, whichever device signs it. So the log's own rule tells every device whether one can still follow.

use ledgerline_ledger::{Moment, Withdrawal};

use super::chain::Known;

/// Makes a fresh nonce that of a notice.
pub(super) fn date(nonce: &mut [u8; 16], made_ms: u64) {
    nonce[..8].copy_from_slice(&made_ms.to_le_bytes());
}

/// The date of a notice that no trips have followed, if the log would still take its withdrawal.
pub(super) fn open_among(uploads: &[Known], now: Moment) -> Option<u64> {
    let notices = uploads.iter().rev().map_while(|it| it.tags.as_ref().filter(|(_, tags)| tags.is_empty()));
    let mut dates = notices.filter_map(|(nonce, _)| nonce.first_chunk().copied().map(u64::from_le_bytes));
    dates.find(|&made_ms| Withdrawal::is_timely(made_ms, now))
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    const MADE_MS: u64 = 1_800_000_000_000;

    fn upload(made_ms: Option<u64>, tags: &'static [u8]) -> Known {
        let mut nonce = [0xa7; 16];
        made_ms.inspect(|&made_ms| date(&mut nonce, made_ms));
        Known { tags: Some((nonce, Bytes::from(tags))), ..Known::blank(0) }
    }

    fn after_minutes(minutes: u64) -> Moment {
        Moment { time_ms: MADE_MS + minutes * 60_000, ..Moment::default() }
    }

    #[test]
    fn a_notice_is_open_for_as_long_as_the_log_takes_its_withdrawal() {
        let uploads = [upload(None, b"trips"), upload(Some(MADE_MS), b"")];
        assert_eq!([0, 60, 61].map(|it| open_among(&uploads, after_minutes(it))), [Some(MADE_MS), Some(MADE_MS), None]);
    }

    #[test]
    fn an_empty_upload_without_a_date_is_no_notice_and_hides_none_but_later_trips_close_one() {
        let (notice, undated, trips) = (upload(Some(MADE_MS), b""), upload(None, b""), upload(Some(MADE_MS), b"trips"));
        let open = |uploads: &[&Known]| open_among(&Vec::from_iter(uploads.iter().copied().cloned()), after_minutes(1));
        assert_eq!(
            [open(&[&undated]), open(&[&notice, &undated]), open(&[&notice, &trips])],
            [None, Some(MADE_MS), None]
        );
    }
}
