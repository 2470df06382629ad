#!/bin/sh
# Runs every target under libFuzzer, one core each, for so many seconds. Needs `cargo install --locked cargo-fuzz`.
# A crash is left in fuzz/artifacts, and each target's log in fuzz/corpus.
set -eu
cd "$(dirname "$0")/.."
seconds=${1:-300}
cargo run -p ledgerline-lab --example corpus -- fuzz/corpus
# The versions that are fuzzed are the ones that are shipped.
cp Cargo.lock fuzz/
options="--sanitizer none --debug-assertions"
cargo fuzz build $options
runs=
for target in $(cargo fuzz list); do
    cargo fuzz run $options "$target" -- -max_total_time="$seconds" -rss_limit_mb=512 -timeout=60 -print_final_stats=1 \
        >"fuzz/corpus/$target.log" 2>&1 &
    runs="$runs $!"
done
failed=0
for run in $runs; do wait "$run" || failed=1; done
grep -E 'DONE|ERROR|peak_rss' fuzz/corpus/*.log
exit $failed
