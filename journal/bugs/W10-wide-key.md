# W10. A key beyond 64 bits made the command panic

**Status:** fixed

**Found by.** The review of answers at db05a7c.

- **How it showed.** `GROUP BY hour(started_at) * 1000000000000000000` ran, and the command exited with 101.
- **Cause.** Rows were put in a form that JSON can hold, and the keys of withheld cells were not.
- **Fix.** Both are, and so are the items of a list.
- **Test.** `a_key_beyond_64_bits_is_written_alike_in_a_row_and_where_it_is_withheld`.
- **Cost.** None.
- **Second reader.** Read the change and its test, and found nothing.
