# RS11. An honest request was refused as false

- **Status.** Fixed.
- **Found by.** A test of the researcher's clients.
- **How it showed.** A median over a cooperative's one city waited while a second was added. The public history then said that it "declares a class that is not its question's".
- **Cause.** The home classed it only with its version's cities.
- **Fix.** If the class was true with the cities that its analyst knew, the refusal says that a city was added. It is still refused, since it would rank two cities together.
- **Test.** `a_question_whose_class_an_added_city_changes_is_told_that`, in `crates/cli/tests/network/review.rs`.
- **Cost.** A false request is planned twice more.
