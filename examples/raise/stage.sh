# Sourced by docs/tutorial/a-pay-raise.md, in bash on Linux. It plays the calendar and the reviewers for a network in ./pool.
cc -shared -fPIC -o clock.so clock.c -ldl
NOON=$(date +%s)

ledgerline() { LD_PRELOAD=$PWD/clock.so CALENDAR=$PWD/calendar NOON=$NOON command ledgerline --network pool "$@"; }

# Goes to a date by way of its eve, since the log begins no run for a day after its date has leapt.
on() {
    for day in "$1 -1 day" "$1"; do
        truncate --size $(($(date -ud "$day" +%s) / 86400)) calendar
        [ ! -e pool ] || ledgerline status >/dev/null
    done
}

# Runs a command that needs review, has two member groups sign for its job, and leaves that job's name in $JOB.
signed() {
    ledgerline "$@" &
    local asking=$!
    until JOB=$(ledgerline review --json | grep -m1 -oP '"job":"\K\w+' | head -1) && [ "$JOB" ]; do
        kill -0 $asking 2>/dev/null || return 1
        sleep 0.2
    done
    for group in 0 1; do ledgerline group --key pool/keys/group-$group.key approve "$JOB" || return; done
    wait $asking
}
