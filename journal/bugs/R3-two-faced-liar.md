# R3. The lab's two-faced liar is sometimes named for a wrong transfer

**Status:** open

It can show a whole crew only its made-up dealing. The verdict is then true, and `make check-liars-1` fails its test of innocence. The fault is the lab's.
`make test` is not affected: its test of that liar accepts any offence, and its soak has no liars.
It was seen on other code, and has not been run on this. No fix has been tried, and no test shows it.
