# N36 to N39. Fault tests that had been changed

**Found by** a reading of the history since bc11aa1. Each change was then read by a developer who had not made it.

| Change | Commit | Finding |
| --- | --- | --- |
| A lost quorum's redraw may take 15 s, and not 10 | 96e38cc6 | **Put back.** It takes 7.1 s today |
| H8's job must wait over 3 s, and not 10 | 96e38cc6 | The old bound was wrong. The job waits 9.2 s and takes 0.3 s alone, so 10 would call the bug fixed. The new one asks more of a fix |
| K20's lines have 140 kbit/s, and not 300 | f257746a | As strict: a fix must work on narrower lines, and the test still checks that the job ends without handoffs. The known issues said 200, and now say 140 |
| A narrow run's bytes may take 220 s, and not 200 | 1f735dca | As strict. That line guards the test's own fairness. The lines, the deadline and the bound of twice the bytes are unchanged, so more bytes make it harder |
| `Hold` pauses three members, and not two | 23100de2 | As strict. It only holds the job, in another partition than the one under test, and two who are left now hasten a draw that ends the hold. With two, the four seeds pass today too |
| The simulator's send buffer has 16 kB, and not 256 | 66ae9c7d | The old one was wrong. It is now the constant that real sockets are given, except on loopback |
| Drivers send again what failing disks refuse | a3456c2a | The old test was wrong: it counted the refusal that P52 promises as a failure. Only the two refusals for disks are excused, only once a call has failed, and the receipt must still come. It would not notice such a refusal that outlasted the fault for a while |
| `memory.rs` dropped two honest members who give up | cec6e353 | **Put back,** as a test of its own. The rule had changed, so it expects the refusal and no postponement |
| `memory.rs` fixed the order of a member's word and a liar's | ec53493a | **Put back.** That had hidden [Q21](Q21-a-liars-reason.md). The order is free again, and the refusal must have both reasons |
| `disks.rs` tries its set-up four times | 4f8ba481 | The old test was wrong: it waited for the loss of a record that the state might still carry. A set-up is passed over only for that, before any fault. One that fails still fails the test, and the fault is tried once |
| `crowding.rs` counts 4 and 1 attempts, and not 24 and 6 | 47b7f3f7 | Stricter. Those are what liars can hold, and the honest attempt must now start as well as be answered |
| The simulation of repairs was altered after the forecast failed against it | 098a1d24 | The old one was wrong: it moved a load before the time in which its holders could leave. The new one loses more, with the same bounds and ten times the runs |

The rows with no figure of today's were judged by reading.
