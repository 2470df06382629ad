# JB4. A petition that changed nothing was called carried out

- **Status.** Fixed.
- **Found by.** A test of jobs and petitions.
- **How it showed.** A list of small cities got its majority after another had overtaken it. Its last signer read "It is carried out already", and its city was never listed.
- **Cause.** The log took any list with a spent serial number for the one in force.
- **Fix.** Only that very list is a repeat, and any other is outdated. The command tells the next signer to begin another petition. Both were rejections, so old logs replay as they did.
- **Test.** `crates/ledger/tests/rules/small_cities.rs`, which had expected a repeat, and `web/test/agreement.test.ts`.
- **Cost.** None.
