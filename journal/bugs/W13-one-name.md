# W13. Two terms with one name lost a coefficient

**Status:** fixed

**Found by.** The review of answers at db05a7c.

- **How it showed.** A formula that pooled one key in two ways had two slopes, and its JSON only the second.
- **Cause.** Coefficients are a map by name, and nothing kept the names apart.
- **Fix.** A formula is refused if any two of its possible columns have one name, for whatever reason.
- **Test.** `two_coefficients_never_have_one_name`.
- **Cost.** None.
- **Second reader.** Read the change and its test, and found nothing.
