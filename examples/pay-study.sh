#!/usr/bin/env bash
# A pay study with review, on synthetic trips and a network that it starts and deletes. README.md says what it asks.
set -euo pipefail
ledgerline=${LEDGERLINE:-$(dirname "$0")/../target/release/ledgerline}
study=$(dirname "$0")/pay-study.toml
folder=$(mktemp -d)
pool=$folder/pool
trap '"$ledgerline" local down "$pool" >/dev/null; rm -rf "$folder"' EXIT
step() { printf '\n#### %s\n\n' "$1" && "$ledgerline" --network "$pool" "${@:2}"; }

"$ledgerline" synth --rows "${ROWS:-40000}" --seed 1 --out "$folder/trips.csv"
"$ledgerline" local up "$pool" --nodes 7 --committee 4
step "Drivers contribute" load "$folder/trips.csv"
step "The researcher sees what the study would publish, and use up" study "$study" --explain

# The first line has the job, which goes on if its command is stopped.
exec {lines}< <(exec "$ledgerline" --network "$pool" study "$study" --json)
read -r first <&"$lines"
kill $!
job=$(sed -E 's/.*"job":"([0-9a-f]+)".*/\1/' <<<"$first")

step "A reviewer reads it" review "$job"
step "One member group signs" group --key "$pool/keys/group-0.key" approve "$job"
step "And a second" group --key "$pool/keys/group-1.key" approve "$job"
step "The researcher waits for the exhibit" export "$job" --out "$folder/exhibit" --timeout 1h
step "Anybody who has the charter checks it, and reads the answers" verify "$folder/exhibit" --charter "$pool/charter"
