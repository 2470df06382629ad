# Exact frames. `to_pandas(exact=True)` rounded large whole numbers

**Status:** fixed

**Found by.** Not on record.

- **How it showed.** In a column that also had a NULL or a withheld value, 9007199254740993 came out as the float 9007199254740992.0.
- **Cause.** pandas chose the column's type, and has only floats for whole numbers among missing values.
- **Fix.** An exact frame holds Python's own objects.
- **Test.** `test_an_exact_frame_keeps_every_digit_beside_a_null`, in `python/tests/test_client.py`.
- **Cost.** Every column of an exact frame has the type `object`, and a NULL is `None`.
- **Second reader.** Read the change and its test.
