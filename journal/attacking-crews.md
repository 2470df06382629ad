# Attacking crews that open masks alone

[Crew-only attempts](crew-only.md) were designed for products. An earlier design had been rejected for masks, since a silent member put honest dealers in debt, and a replayed result could restore a spent lot.
They became the default, masks included, before anybody but their authors had looked. This is that look. They stay on.

| Tried | Found |
| --- | --- |
| one lot in two crews, or in a retry after falling back | A member takes the lot out before its first step, and abstains without it. Nothing is opened until the whole crew has endorsed. That leaves at most t honest holders, too few for another crew |
| a follower that keeps a lot, or gets it late | It is one of those t |
| a replayed result, or a restart | Lots are made only in ordinary attempts, and a ticket gives one result. Their keys are only in memory |
| a follower's complaints | No witness opens a case for it, and no dealer meets a demand |
| a wrong share, with none to spare | All 2t+1 must agree, and t+1 of them fix the polynomial. The attempt ends, and the next is an ordinary one |
| a confirmation held against its signer | It is signed for the step after the last, so it has no rival |
| a follower that computes from columns which it lacks | It does not offer them, and abstains |
| liars who claim those columns | [An endless stall](bugs/claiming-what-a-crew-kept.md), now mended |

Seven real nodes with 1,500 drivers answered the median driver, a comparison and a quotient's median. They did so in calm, amid restarts, and beside two tyrants, stallers, false accusers and wrong openers in turn.
All 18 answers equalled DuckDB's, and only the two liars were named. In the simulator, twelve kinds of liar had four seeds each at seven seats, half of them with derived batches, and every promise was kept.
No run watched for a mask being spent twice: that rests on the reading above.

## Left as it is

Both are from reading alone.

- A follower works out the result's length for itself, and takes any dealing that is long enough. If a program's two sides ever disagreed, followers would hold wrong shares and be named. No such program was found.
  The length could go into what the crew confirms.
- A round may deal its columns to the followers while its shortcut for stored columns, which takes no masks, deals only the sums. The crew then abstains and the job falls back, which costs only time.
