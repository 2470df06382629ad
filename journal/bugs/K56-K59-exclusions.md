# K56, K59. Exclusions narrow the first two promises

**Status:** open

One driver's withdrawal ends all older versions since its first upload, for everybody (K56). A majority of groups can exclude acknowledged trips, and a corrected file can be left out for a month (K59).
A withdrawal and an exclusion are meant to stay, and every answer lists them. No fix has been tried for the rest. `ledger/tests/rules/exclusions.rs` holds the rules as they are.
