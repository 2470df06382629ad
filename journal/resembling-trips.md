# A trip that resembles a saved one

**The problem.** The rule for [trips that count twice](bugs/E4-K10-K11-trips-count-twice.md) was wrong both ways, as a tester saw in the page. A real
second order, 9:10 to 9:40, was left out beside a saved 9:00 to 9:30. A raised tip in Ledgerline's own columns counted twice, and so did a corrected
date in a driver's notes. And [reading files better](unused-columns.md) changes trips whose tags are already saved, and cannot be changed.

| Option | Why not, or why |
| --- | --- |
| Save whatever has other amounts | Notes with rounded miles would count beside the export of the same week. |
| Ask about every difference | Each late tip becomes a question, and a wrong tick counts it twice. |
| Keep the old importer, to work out the old tags too | Two importers in each of two languages, for ever. |
| **Three outcomes: new, the same work, or ask** | Tags stay as they are. Only what they cannot tell goes to the driver. |

I built only the last. The rules are in [files.md](../docs/reference/files.md#trips-that-were-sent-before).

- **A better reading keeps the start, or moves it to another column of the same row.** So a trip carries its row's other possible starts, which are
  not stored. Overlap alone is not enough: an Argyle ride saved from its pickup at 10:14 for 20 minutes shares only 6 with its true 10:00 to 10:20.
- **Equal trips are equal whatever the file.** "New York City" once needed the driver's word, which the tag records, and now does not.
- **`load` is as it was.** It promises that trips which differ in any column both count, and has nobody to ask.

## Wrong guesses

- I meant to ask about any trip with a saved one's length, amounts and time of day. A driver with a routine would be asked every week. It now takes
  a second sign, and a likeness that no other trip shares.
- I took equal distance and base pay, with an overlap, as proof. Notes often have no distances and one base pay for most orders, so there it is a question.
- A week's reach missed a whole file sent again with day and month swapped. Dropping the limit would ask whenever one round trip recurs months later, and
  would still miss a routine. So there are two more signs: the date's own numbers in another order, and three trips that have moved at once.
- Starting together was taken as proof, but stacked orders are accepted in one minute. Tags cannot tell such an order from a late tip, so the page now lets the
  driver overrule any rival, as the command did.

## Checks

The first release's command sent twelve exports, ten of which it misread, and the new one sent them again. No trip was saved twice. Of a real Uber
export, all 1,833 were found equal. `earlier-tags.json` keeps that release's tags for the project's own cases.

## What is left

A trip that was saved wrongly stays so until its driver withdraws ([N9](bugs/N9-saved-offers.md)). In Ledgerline's own columns, trips that start on whole minutes count twice if their dates move,
other than by a swap, and nothing else of their upload comes with them. So do a lone one, and equal ones, that move by other than twelve hours. A program with a timetable writes just those files for more work, and must keep working.
In notes, so does a routine that is the lesser part of both files, or one or two of its trips. [More signs](bugs/FL1-FL25-PG4-N7-corrected-trips.md) were added later.
