# What a browser keeps for a driver

## The problem

Four faults were seen in Chromium, on bc11aa1.

- Killed 1 s after joining, the browser had lost the key, and the invitation was spent. After 20 s it had not. `localStorage.setItem` returns long before the disk is written.
- With site data blocked, the driver's page was blank: even naming `localStorage` throws.
- A sending that was stopped, or whose page was closed, could be saved with no receipt and no word.
- A withdrawal that was begun offline was dropped in silence when the driver opened another section.

The last two have one cause. What was on its way was known only to a component, and went with it.

## The store

| Option | Outcome |
| --- | --- |
| localStorage, and a pause before enrolling | Not built. No call says when the write is done. |
| show the 24 words before enrolling | Not built. It saves only those who write them down, and no receipt. |
| IndexedDB, with `durability: "strict"` | Chosen. The commit is an event that can be awaited, and a change is atomic across tabs. |

A store that cannot be read is never taken for an empty one, since the page would then offer to make a second key.

The first plan for the old wallet was to move it and delete it. But the older page may still be open in a tab, or be served again, and would then ask its driver to join.
So the old copy stays, and each read takes in any receipts that it has gained under the same key. Its removal is written late too, so removing the key leaves an empty wallet
in IndexedDB, which outranks it. bc11aa1's page wrote `web/test/fixtures/first-store.json` on a network of four: amid joining, after it, and after two uploads and a withdrawal.

## Work that is cut short

"Stop for now" cannot mean that nothing is saved: members who hold the shares need nothing more from the driver. Disabling the button once they have left does nothing for a closed page.
So an upload's sequence number and nonce are stored before its first share leaves. The log gives that number to one upload, which settles the matter, and its tags give the count of trips.
Until then the page says that nothing is saved so far. No time limit would make that final, since a member can keep shares for as long as it likes.

A Web Lock tells a stopped sending from one that another tab is still making, because the browser frees it when a tab dies. One lock for all sending was the first design, and was dropped unbuilt:
a tab that a phone has suspended would block every other. There is one for each nonce.

A withdrawal is stored as a wish, with the last position that the driver had been shown. Resumed without that bound, it could days later take a corrected file that was sent from another device.
It needs no lock, since the log takes a repeat for done.

## What is left

A device with no room still sends trips, and then has no note of a sending that is stopped. Only Chromium was tried, and only its processes were killed, not its machine's power.
