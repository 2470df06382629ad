# FL31. `load` saved cancelled trips and other currencies

**Status:** fixed

**Found by.** A test of the rewritten importers against release 49f3c0c.

**How it showed.** A Parquet file with `status=cancelled` in plain bytes was saved whole. So was a `ccy` column of `n/a, MXN` or `$, €`.

**Cause.** Further columns of plain bytes were dropped as blobs. Only the first value decided whether a column named currencies.

**Fix.** Plain bytes are read as text wherever they are UTF-8. A heading such as `ccy` makes a column one of currencies, and so does any of its first nine different words.

**Test.** `parquet_strings_that_are_plain_bytes_are_read_in_extra_columns_too` and `another_currency_refuses_the_file_though_it_is_not_the_first_value`, which failed first.

**Cost.** Columns of blobs are now decoded.
