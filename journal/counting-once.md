# A trip counts once

## The problem

A driver sends overlapping exports, from devices that share nothing but a key, and some crash or race. The committee sees
only shares, so it cannot tell that two rows are equal.

| Option | Why not, or why |
| --- | --- |
| The client remembers what it sent | A new device does not. |
| The committee compares rows in secret | An equality test for each pair of a driver's rows. |
| Nodes compare keyed hashes of trips | They learn how two uploads overlap, and from that the true lengths. |
| Encrypted tags in the log | Nothing to restore, but 16 bytes a row for every follower: by arithmetic five times the log. |
| **Encrypted tags with the shares, their hash in the log** | The log is as before. A member without them asks another. |

I built only the last. The tags are encrypted as well as keyed because of retries: two tries at one upload would otherwise show
the same real tags among different padding, and so the true length.

The sequence number makes it safe. The committee saves number k only for a driver with exactly k uploads, and the client drafts
number k only after checking k uploads against the log. So a recall can be put to one member, trusted with nothing.

Sending 20,000 trips of 979 drivers a second time took 0.11 s, against 8.8 s the first time (13 members, a shared and very
busy machine).

## What it costs

A new process fetches all of its driver's papers: 16 bytes a row and, at n = 13, about 750 an upload, plus each batch's record.
A driver who uploads daily for years will want a cache on the device. Members learn nothing from a recall but that somebody
asked; a wholly repeated contribution shows as a recall with no upload after it.

## A file with one bad value

The interface promises both that each run is saved whole or not at all, with an error line of its own, and that a malformed
file changes nothing. The line is drawn at whether a value can be read as its kind. `999999` as a tip spoils its run. `lots`
suggests shifted columns or a wrong export, so nothing is sent: saved trips cannot be taken back.
