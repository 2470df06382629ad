# Finishing a job on the pages

Going through the pages as a new user showed where each kind of user got stuck. Three of the mends needed a decision.

**Listing jobs.** The pages had the last 20 questions of the public history, so an answer that had waited for review was out of sight when it came.
Paging through the history was the first idea, but a node has only its recent volumes, and a search for one analyst could read any number of records.
Keeping job ids in the browser would miss those asked from elsewhere. The list now comes from the state, which has just the jobs whose answers a page can show.
One matter, with an analyst, a stage and a cursor, serves drivers, researchers and reviewers.

**Remembering answers.** They are kept by the file's headings and by the guesses that its cells led to. Merging field by field was rejected, since a column that was
moved to one field could then be guessed for another too, and count twice. They are always shown, because a driver may have changed city.
AM or PM is never remembered: last week's evenings say nothing of this week.

**Counting new trips.** That needs the driver's uploads, and asking for them shows a gateway the pseudonym. Asking as the page opens would show it for every visit to Findings,
so it is asked once a file is chosen. The count is only a label: sending asks again, of a quorum.
