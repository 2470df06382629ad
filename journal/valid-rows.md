# What a valid row is

**The problem.** The validity test held each column to its digits, and no column to another. The committee took an hourly pay of
$21 million on a $9.50 trip, a duration of 65,536, 31 February and any weekday. We had listed these as harmless, since a driver can
invent trips anyway. But an analyst who trims by pay and duration expects that to bound hourly pay too, and it did not.

**The rule now:** whatever passes is stored exactly as some trip from the honest client would be. A driver can still invent that trip.

| How | Cost a row | |
| --- | --- | --- |
| the committee divides, and works out the weekday | a decomposition into bits: 52 kB for one comparison alone | no |
| stop storing hourly pay and the weekday | that, at each query | no |
| **the driver adds advice, and the test checks equations** | 72 more bits in the upload (294 to 366), and none stored | yes |

- **Hourly pay** is one rank-one constraint, rate × duration = 3600 × pay − remainder, and a range for the remainder: 32 bits.
- **The calendar is linear,** with 29 bits of advice. Years begin in March, so the leap day is a year's last. February is 28¼ days
  long, and each year of the four adds a quarter. So no product of "is February" and "is a leap year" is needed.
- **A duration** gets the 16 bits of slack that any index gets whose digits overshoot. The day lost its 5, as its month bounds it.
- The rules read attributes as values. So the digits of an index can be cut anew without touching them.
- Bounds in plans and limbs are now the columns' own ranges, where they were what the digits could spell.

**How it is tested.** Flipping bits of a valid row proves little, since the advice then no longer fits. So the test's driver sets the
bits that are stored, and searches all the others by branch and bound, knowing the rules only as equations (`format/hostile.rs`).
Before the change it got all four of the rows above through.

**The price** is a quarter more bytes from a driver, and a quarter more terms in the test.
