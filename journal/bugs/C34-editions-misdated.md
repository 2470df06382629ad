# C34. After clocks had been wrong, an edition's date was false

- **Status.** Fixed.
- **Found by.** A test of the core, whose clocks were 40 days ahead for 15 s.
- **How it showed.** An interim answer had "the trips saved by" a day before the founding. After a later outage of five hours it named a time five hours late, and so claimed trips that it lacked.
- **Cause.** The state had only the log's clock at the edition. Clients took from that what the clock is ahead by now, which changes at every step back and every outage after one.
- **Fix.** The state keeps the date of the edition's block, and corrects it as it does `saved_at`. Both clients ask it.
- **Test.** `an_edition_has_its_true_date_whatever_the_clocks_do_before_and_after`, in the ledger's `dating.rs`.
- **Cost.** 33 bytes of state.
