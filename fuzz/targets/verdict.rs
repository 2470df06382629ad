//! Verdicts from a made-up committee.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    ledgerline_lab::fuzz::verdict(bytes);
});
