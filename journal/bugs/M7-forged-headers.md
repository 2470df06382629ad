# M7. One liar stops a job with forged headers

**Status:** fixed

**Found by.** The review of the committee's protocols at db05a7c.

**How it showed.** A member sent one fellow `Word::Differs` with 256 forged headers, 500 times a second. A median of 0.4 s timed out.

**Cause.** Each word cost 256 checks of a signature, however often it came, and a worker had one queue for all senders.

**Fix.** A sender's `Differs` is heard once for each step. For the rest of the class (forged notes, rejections and handovers, and calls)
a worker now hears its senders by turns, so a flood keeps an honest note waiting for one message at a time.

**Tests.** `attacks/view.rs` (one list of headers), `network/false_views.rs` (the flood), and the test in `node/src/turns.rs`.

**Cost.** None.

**Second reader.** They looked for an honest list that goes unheard, a lost wake-up, and a change in one sender's order, and found none.
