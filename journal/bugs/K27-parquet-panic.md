# K27. A damaged Parquet file prints a panic

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** The file was refused as damaged, after the decoder's panic on standard error.

**Cause.** The panic was caught, but the hook that prints it runs first.

**Fix.** A hook keeps quiet while its thread is in the decoder, and passes every other panic on.

**Test.** `nor_is_one_printed` in `trips/tests/files.rs`.

**Cost.** None.

**Second reader.** They read it.
