# U3. `load` drew the line between a malformed file and a spoilt run wrongly

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A file with `abc` for a number was partly saved, if a value that was out of range came before it in the run. One `200000.0` refused a whole
file, where `200000` spoilt only its run. A file whose lines ended in a carriage return, with one more column, gave exit 0 and saved nothing.

**Cause.** A run was read only as far as its first bad value. The command and the reader had different ideas of a whole number. The whole file was taken for its header.

**Fix.** Every value is read, and a malformed one outranks the others, in a row and in a run. What is malformed is now said beside the reader, by
`ReadError::is_malformed`, and a fraction of zeros is not. A header with a bare carriage return in it refuses the file.

**Tests.** `a_malformed_value_refuses_the_file_wherever_it_is_and_one_that_is_out_of_range_spoils_only_its_run` and
`lines_that_end_in_a_bare_carriage_return_are_not_taken_for_one_header`.

**Cost.** The rest of a spoilt run is parsed.
