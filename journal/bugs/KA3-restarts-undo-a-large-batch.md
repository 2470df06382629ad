# KA3. Restarts undo the repair of a large upload again and again

**Status:** open. No fix was built.

**Found by** a test of the core among ten on home links.

**How it showed.** One upload of 100,000 trips was on seven members, and one of those died. Every 25 s one other member restarted. A count had no answer in 330 s, twice: 234 parts were carried, and none was logged.
Without restarts it took 71 s. The same trips as 25 uploads took 156 s, with them. Nothing was lost.

**Cause.** A batch has one sharing, so it is one load however large. A member keeps the parts that it has adopted under a key that ends with its process, and stages only the whole. So one that restarts is out of the load, and at t+1 all of it is thrown away.

**What might work.** Members stage each part, and one that comes back has only the parts that it missed carried again. The log names a load by its parts already. The store would need files for part of a batch, and a liar could ask for one part after another.

**Test.** `a_large_upload_is_topped_up_while_its_holders_restart_by_turns` in `lab/tests/world.rs` is expected to fail.
