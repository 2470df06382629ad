#!/usr/bin/env bash
# A small pay study, on synthetic trips and a network that it starts and deletes. README.md says what each step asks.
set -euo pipefail
ledgerline=${LEDGERLINE:-$(dirname "$0")/../target/release/ledgerline}
folder=$(mktemp -d)
trap '"$ledgerline" local down "$folder/network" >/dev/null; rm -rf "$folder"' EXIT
ask() { printf '\n== %s\n' "$1" && "$ledgerline" --network "$folder/network" "${@:2}"; }

"$ledgerline" synth --rows "${ROWS:-10000}" --seed 1 --out "$folder/trips.csv"
"$ledgerline" local up "$folder/network" --nodes 7 --committee 4 --version-gap 0 --reviewers 0
ask "Drivers contribute" load "$folder/trips.csv"

# Cents an hour online, after 42 cents a kilometre. Summing first leaves one division for each driver.
net="18 * sum(1000 * (base_pay_cents + tip_cents + bonus_cents) - 42 * distance_m) // (5 * sum(duration_s + wait_s))"

ask "The median trip's pay, before expenses and waiting" query "
    SELECT city, count(DISTINCT driver_id) AS drivers, median(hourly_pay) AS gross
    FROM trips GROUP BY city ORDER BY drivers DESC LIMIT 5"

ask "The median driver's, after them" query "
    SELECT city, count(*) AS drivers, median(net) AS net
    FROM (SELECT driver_id, city, $net AS net FROM trips GROUP BY driver_id, city)
    GROUP BY city ORDER BY drivers DESC LIMIT 5"

ask "The share of drivers under \$15 an hour" query "
    SELECT 100 * count(*) FILTER (WHERE net < 1500) // count(*) AS percent
    FROM (SELECT driver_id, $net AS net FROM trips GROUP BY driver_id)"

ask "The platform's cut, where the fare is known" query "
    SELECT platform, 100 - 100 * sum(base_pay_cents) // sum(rider_fare_cents) AS percent
    FROM trips WHERE rider_fare_cents IS NOT NULL GROUP BY platform ORDER BY percent DESC"

ask "Who was paid less for a minute's driving from the 16th of the month on" query "
    WITH rates AS (
        SELECT driver_id,
            60 * sum(base_pay_cents) FILTER (WHERE day(started_at) < 16) // sum(duration_s) FILTER (WHERE day(started_at) < 16) AS early,
            60 * sum(base_pay_cents) FILTER (WHERE day(started_at) > 15) // sum(duration_s) FILTER (WHERE day(started_at) > 15) AS late
        FROM trips GROUP BY driver_id)
    SELECT late < early AS lost_out, count(*) AS drivers, median(late - early) AS change
    FROM rates WHERE late - early IS NOT NULL GROUP BY lost_out"

ask "What a kilometre and a minute pay, within platforms, with errors clustered by driver" regress \
    "base_pay_cents ~ I(distance_m/1000) + I(duration_s/60) + surge_pct | platform" --se cluster
