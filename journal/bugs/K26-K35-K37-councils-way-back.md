# K26, K35, K37. Three ways in which a council does not mend itself

**Status:** open

All three are known from reading, and have no test. No fix has been tried.

- **K26.** The engine's library panics on a read that fails while it runs. The node catches that, and takes the seat again.
- **K35.** A member that has lost its share gets it back from a quorum of the others. One liar among them spoils the result, and is not named.
- **K37.** A term's blocks are erased only when the next term sits. While the seats cannot be filled, they pile up.
