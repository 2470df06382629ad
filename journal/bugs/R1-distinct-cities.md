# R1. A driver's count of cities could not be compared

**Status:** fixed

**Found by.** Not on record.

- **How it showed.** `WHERE cities > 1` on a `count(DISTINCT city)` of a subquery was refused as taking too many steps, though the documents allow it.
- **Cause.** The count is a sum of indicators, and was compared by listing every way in which those can reach each value.
- **Fix.** It is marked as a number within bounds, and compared like any other.
- **Test.** `a_drivers_cities_can_be_counted_and_compared_however_many_the_network_has`.
- **Cost.** One more comparison for each driver.
- **Second reader.** Read the change and its tests.
