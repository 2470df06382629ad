# M17. A member that does not sign costs each derived batch four seconds

- **Status.** Left as it is. It breaks no promise, and does not grow with the number of liars.
- **Found by.** A test of the committees' protocols at 49f3c0c, with one `braggart` among four.
- **How it showed.** Run again, a small summary took 111 s, and 12 s in the control. Its 21 pages came 4.7 to 6.7 s apart, each at its first try and with three signatures.
- **Cause,** by that and the code. The conductor waits 4 s beyond the quorum for every member that answers probes (`STRAGGLING`, in `keeping/ask.rs`). One that lacks the sealing does not reply.
- **Wrong guess.** The first report blamed the roll calls of the parts.
- **Why it stays.** A conductor could remember who did not sign, as errands do. But an honest member with a slow disk would then be left out, and topped up batch by batch. A page takes about a minute at the reference, so the wait is a fifteenth there.
