# W14. A root was not the nearest float

**Status:** fixed

**Found by.** The review of answers at db05a7c.

- **How it showed.** `corr(x, x)` was 0.9999999999999999.
- **Cause.** The square was rounded to a float before its root was taken, and a correlation then divided by that.
- **Fix.** A root is exact if it is a fraction, and otherwise right to 256 bits. Only the value that is shown is rounded.
- **Test.** `a_root_is_the_nearest_float`.
- **Cost.** None.
- **Second reader.** Tried roots of negative numbers, of zero, and six nested.
