# AS8. A trap in the importer gave no message

**Status:** fixed

**Found by.** A review of what we assume of libraries. The module aborts on a panic or when memory runs out, and the page reads the file while it draws.
So the exception ended the drawing, and the page stayed as it was.

**Fix.** An error boundary takes the file off the page, and says that it could not be read. Each file already had an instance of its own, so the next one works.

**Test.** `web/test/answers.test.ts` makes the real module panic after an answer, by cutting a request short. Running out of memory was not tried.
