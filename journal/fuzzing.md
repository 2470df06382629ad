# Fuzzing the committee

## The problem

Nothing that a peer sends may cause a panic, an unbounded allocation or an unbounded queue. Damaging bytes tests little of
that: the decoders are derived, and a damaged message dies at its signature. The code that can go wrong lies behind the
signature, and t members have keys.

## What runs

The targets are in `crates/lab/src/fuzz/`. `crates/lab/tests/hostile/` runs them from seeds, in about 4 seconds, under an
allocator that counts; `fuzz/run.sh` runs the same ones under libFuzzer.

| Target | Input | Must hold |
| --- | --- | --- |
| envelope | damaged real traffic, with every kind of word and of evidence | one wire form; decoding and `Verdict::check` within 1.1 MB + 8 bytes a byte |
| upload | a damaged commitment and parcel, as they are, and hashed, encrypted and signed by the driver | the same bound |
| verdict | evidence forged with every key of a made-up committee | 2.2 MB; the forgeries reach all six offences |
| live | t members of each committee forge, sign and send, from a random step on | the honest finish with the right answer; only forgers are named; 3 MB a member |
| question | SQL and formulas, nested and repeated to be costly | within the [budget](planning-budget.md); 300 MB; at most 48 bytes a step; the same steps every time |
| floods (seeded only) | one message over and over, or the largest of its kind | backlog, memory and answers stay within stated limits |

The forger copies what it has seen and makes a few fields odd. Its choices are read from bytes, so libFuzzer can steer them.
The 1.1 MB is borsh, which believes a length prefix up to 1 MiB before any bytes have backed it.
`tests/hostile/wire.snapshot` holds the wire format still.

## The longer runs

On a shared and heavily loaded machine, one core a target, with overflow checks and debug assertions, without a sanitizer.
Each target had 300 seconds, and 300 more on the same corpus after the forger was last changed.

| Target | Runs | Edges at the end | Peak RSS | Failures |
| --- | --- | --- | --- | --- |
| envelope | 15,649,922 | 1,580 | 62 MB | 0 |
| upload | 1,086,721 | 4,344 | 61 MB | 0 |
| verdict | 753,346 | 1,998 | 61 MB | 0 |
| live, n = 4 | 15,362 | 6,620 | 61 MB | 0 |

`live` manages 20 to 30 runs a second and its corpus was still growing, so it is far from exhausted. From seeds
(`--test hostile -- --ignored`), 8,000 runs at n = 4, 2,500 at n = 7 and 600 at n = 13 took 655,235 forgeries and passed.

## What was found

No panic. Six ways for a member to cost others far more than it should, all found by reading and then shown by a flood that
failed before the fix:

| A member could | Now |
| --- | --- |
| have a signed note of any length kept for each step, and passed on by witnesses | a note has its step's length, or is dropped |
| have a parcel of any length sent to everybody as evidence | it counts as never sent |
| have a witness pass on a ciphertext of any length | likewise |
| list any number of inputs in a plan, which every verdict then quotes | at most 16,384, as in an offer |
| make a judge hold 8 bytes for each element of a seed: 8.4 MB in the test, up to 134 MB, for under 2 kB of evidence | the seed is checked a block at a time |
| have the same groundless verdict checked again and again | one try for each sender and task |

## Can they fail?

Fourteen guards were taken out of the core, one at a time. The first version of the tests noticed seven. The rest needed three
or four rare choices at once, or made the member keep or send too little to cross a limit. The forger now picks extreme lengths
and repeated places more often, and five cases are written by hand. Thirteen are noticed. The last, a speaker repeated in
evidence, causes no panic but a false verdict, and `tests/attacks/` catches it.

At first half of the live runs ended with the forger named as two-faced, and only one in 300 reached a false complaint. Two
gangs in three now send no notes besides their real ones, and eight runs in 300 do.

One long run failed its memory limit, then 4 MB a member: 31.8 MB at n = 7. The test was wrong. The forger had sent a 2 MB
verdict to 14 places, and the simulated network held those 28.9 MB. The limit is now 3 MB a member plus the forgers' largest
burst, and that seed met it before the forger was changed.

Somebody who did not make that change checked it. The old test did count the network's bytes as the members'. But the new one
was as strict only while the burst was under 1 MB a member: it allowed for the burst throughout the run, so members that kept
every copy of that verdict for good would have passed. Now the memory is also read after each virtual millisecond, when it must
be within 3 MB a member plus what the network holds of the forgers' bytes just then. Seeds and schedules are as they were.
All 11,100 seeds of the long run passed it.

The floods once counted a trial's observer, which records every note that its member examines, as the victim's memory. It is
now detached from the victim. That was checked too, by reading: the record belongs to the test, and a node has none. It serves
only to decide whether a lie should have been caught, which it never does for the floods' two kinds of liar, so nothing is
lost. The version that failed was never committed, so its limits could not be compared.

## Not bounded, or not covered

- A backlog is 48 MB for each sender **and task**, counted in wire bytes. A node with many tasks needs a budget over all.
- A lying conductor can start attempts without end. Memory stays that of one; the CPU is unbounded.
- A verdict under 2 kB can still make each judge expand 2^24 elements once. Whoever takes verdicts from strangers must ration them.
- Each call is answered with the member's holdings, up to 655 kB for a few dozen bytes.
- Only the committee's messages and uploads are fuzzed: not the log's entries, the clients' calls or the council's links.
