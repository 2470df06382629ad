//! Any bytes as a driver's commitment and parcel.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    ledgerline_lab::fuzz::upload(bytes);
});
