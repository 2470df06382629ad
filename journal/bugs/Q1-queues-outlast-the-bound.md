# Q1. With every node up, a job can wait in a queue for longer than P17 allows

**Status:** open

**How it showed.** In four runs of the ordeal, no census and median came within 180 s of the last fault. No answer was wrong.

**Cause.** In three, with a committee of 13 on three cores, questions came faster than they were answered, and a client that gives up after a minute and asks again goes to the back (K21).
In one, approved jobs came faster than editions served them, and twelve waited. Two censuses were then answered and withheld whole. Probably that is because drivers who have withdrawn
count towards making an edition, and not towards a cell's ten.

**Fix.** None has been tried. The runs with 13 should be repeated on more cores.

**Test.** None but those runs, which `docs/reliability.md` lists.
