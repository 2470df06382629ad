# W11. A key of over 2,048 dates became the number 0

**Status:** fixed

**Found by.** The review of answers at db05a7c.

- **How it showed.** 2,048 days and NULL came back as one row with the key 0.
- **Cause.** When an expression had too many values to list, it was taken for a number, and the bounds of a date are 0 to 0.
- **Fix.** Only a number is treated so, as a key or as a value that is worked out in secret. Anything else is refused.
- **Test.** `a_key_with_too_many_dates_is_refused_and_not_taken_for_a_number`.
- **Cost.** None.
- **Second reader.** Read the change and its test, and found nothing.
