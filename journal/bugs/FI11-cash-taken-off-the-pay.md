# FI11. A cash tip was taken off the app's pay

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** The pay included tips, and one tip was `$5 cash`. A trip that earned $16.50 was saved as $11.50.

**Cause.** The word was dropped, and the whole cell subtracted.

**Fix.** The part of a tip or a bonus that its cell or its heading calls cash needs `cash_on_top`. To add it unasked would be a guess too, since some drivers write all that they got under Pay.

**Test.** `web/test/guessing.test.ts`.

**Cost.** A question.
