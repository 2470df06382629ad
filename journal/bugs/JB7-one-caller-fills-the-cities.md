# JB7. One caller could fill the file of cities that drivers ask for

- **Status.** Fixed.
- **Found by.** Reading, during a test of jobs, petitions and the desk.
- **How it showed.** All of one address's 250 requests were noted. At its 50 a second, the longest names fill the file in three minutes, and everybody is refused from then on.
- **Cause.** The only ration was the server's, which is made for uploads.
- **Fix.** An address may ask 100 times, and then once an hour. Alone it now takes a year, unless the server is restarted. Ninety addresses can still do it at once, and the cure is still to delete the file.
- **Not chosen.** Halving every count when the file is full refuses nobody, but lets the same caller erase what drivers have asked for.
- **Test.** `one_caller_cannot_take_the_room_of_the_others` in `cli/src/web/cities.rs`.
- **Cost.** Over 100 drivers behind one address are told to try again the next day.
