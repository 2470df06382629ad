# FL44. An app's trips were saved under another service

**Status:** fixed

**Found by.** A test of the fix of [FL42](FL42-one-service-for-all-apps.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| Lyft's rows had a service and DoorDash's had none. `--set service=ride` made rides of those | "The file's only app" counted only the apps with gaps | It counts all |
| `Uber 🚗=ride` and `Uber 🍔=delivery` gave two deliveries | An app's key dropped all but letters and digits | It drops only spaces, hyphens and case. An exact spelling comes first, and nothing is assumed of an app with a symbol |
| Instacart and Amazon Flex were deliveries in Argyle's export, whatever the driver said | Argyle has one word for meals, groceries and parcels, and answers only filled gaps | There, "delivery" gives way to the driver's answer, and else to what the app is for |
| Uber's "Shop & Pay" was a ride | No word for it | It is grocery, and "Package" is parcel |

| Option for Argyle's "delivery" | Outcome |
| --- | --- |
| Ask for each such app | Not built. It stops every script, and nearly all would answer alike. |
| Let any answer outrank any cell | Not built. The page remembers "DoorDash: delivery" from a week with gaps, and would overwrite next week's "grocery". |
| Only "delivery" gives way, and only to grocery or parcel | Chosen. In a driver's own table it does so only if that app has no gaps, for which the answer could be meant. |

**Test.** `crates/trips/tests/notes/services.rs`. A case of `expected.json` had Amazon Flex as a delivery, and now has a parcel. `web/test/earlier-tags.test.ts` shows that it does not count again.

**Left.** Amazon Flex also carries groceries, and nothing in the export shows that. The driver is [now asked](FI2-AS6-UL3-columns-of-exports.md).
