//! Questions, planned and costed. libFuzzer's own limits on time and memory are the check.

#![no_main]

use ledgerline_lab::fuzz;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    _ = fuzz::plan_as_a_node(fuzz::question(bytes));
    _ = fuzz::plan_as_a_node(fuzz::deep_question(bytes));
});
