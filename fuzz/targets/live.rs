//! Four working members, one of whom sends signed forgeries.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    ledgerline_lab::fuzz::vandalise(4, bytes);
});
