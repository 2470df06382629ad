# LG11. With f councillors dead and one that could not be dialled, no term turned

**Status:** fixed

**Found by.** Reading, in a test of the log on 49f3c0c.

**How it showed.** Of four councillors one was dead, and another dropped all calls. The log went on, but no term turned in 240 s, so one more death would have stopped it for good.

**Cause.** A term changes f seats at most, and the dead use those up. So the other stayed a nominee. Dealers dial nominees, so it got no letters, and spoilt every resharing.

**Fix.** A nominee that knows that it cannot be dialled fetches its letters, and brings the acknowledgements back (`node/src/council/letters.rs`). The dead are replaced, and it is in the next term.

| Option, none of them built | Why not |
| --- | --- |
| Change f+1 seats | Whoever can silence members for a roll call could then win more than f |
| Have every nominee fetch, and no dealer dial | That member is a dealer too, and with f dead its dealing is needed |
| Have every nominee do both | It could double the letters on a narrow line |

**Test.** `a_dead_councillor_is_replaced_though_another_cannot_be_dialled_and_then_that_one_is` in `network/addresses.rs`.

**Cost.** A new call, which no node makes while it can be dialled.
