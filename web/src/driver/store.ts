// Where a wallet is kept: in IndexedDB, whose strict transactions end only when the disk has them. Chromium writes
// localStorage seconds late. See journal/a-browsers-store.md.

import { openDB } from "idb";
import type { Drafted, Receipt } from "../saving/courier.ts";
import type { Remembered, Shelf } from "../saving/driver.ts";
import type { EarlierAnswers } from "../trips/earlier-answers.ts";
import type { Memory } from "../trips/remembering.ts";
import { stash, stashed } from "../ui/stash.ts";

const DATABASE = "ledgerline";
/** By the name of the network. */
const WALLETS = "wallets";

/** What this device keeps for a driver: the key, the receipts and how to read their files, and never a trip. */
export interface Wallet {
  /** Kept before the invitation is spent, so that a lost answer loses nothing. */
  secret?: string;
  enrolment?: string;
  backedUp?: boolean;
  /** The latest comes first. */
  receipts?: Receipt[];
  /** Uploads that have no receipt, and may be saved. Each is kept before its first share leaves. */
  unconfirmed?: Drafted[];
  /** The name of the lock of a sending that has yet to make an upload. */
  begun?: string;
  /** What a sending that was stopped is known to have saved, until the driver hides that or sends again. */
  stopped?: { saved: number; unsaved: number; position: number };
  /** While a withdrawal is unconfirmed, the position of the last upload that the driver had been shown. */
  withdrawing?: number;
  /** Goes up as a withdrawal begins and ends here, which stops any sending and clears its receipt from the screen. */
  resets?: number;
  memories?: Memory[];
  answers?: EarlierAnswers;
}

/** A receipt for nothing new only repeats others. Two tabs that send one file each get a receipt, and only one counts its trips as new. */
export function withReceipt(wallet: Wallet, receipt: Receipt): Wallet {
  const { receipts = [] } = wallet;
  const at = receipts.findIndex(({ position, trips }) => position === receipt.position && trips === receipt.trips);
  if (receipt.new_trips === 0 || receipts[at]?.new_trips >= receipt.new_trips) return wallet;
  return {
    ...wallet,
    receipts: at < 0 ? placed(receipt, receipts) : receipts.map((it) => (it === receipts[at] ? receipt : it)),
  };
}

/** One that was fetched for an old upload goes among those of its time. */
function placed(receipt: Receipt, receipts: Receipt[]): Receipt[] {
  const at = receipt.is_fetched ? receipts.findLastIndex((it) => it.position > receipt.position) + 1 : 0;
  return [...receipts.slice(0, at), receipt, ...receipts.slice(at)];
}

/** Returns a network's wallet, after any `change`. That starts from what is stored, which another tab may have added to. */
export async function transact(network: string, change?: (wallet: Wallet) => Wallet): Promise<Wallet> {
  const database = await open();
  try {
    const { store, done } = database.transaction(WALLETS, "readwrite", { durability: "strict" });
    const work = async () => {
      const found = migrated(await store.get(network), network);
      if (!change) return found;
      const changed = change(found);
      await store.put(changed, network);
      if (changed.secret !== found.secret) await store.delete(shelfName(network));
      return changed;
    };
    const [wallet] = await Promise.all([work(), done]);
    if (change && !wallet.secret) stash("localStorage", formerName(network));
    return wallet;
  } finally {
    database.close();
  }
}

/** The uploads of a wallet's key. They lie beside the wallet, which is written far more often, and go when its key does. */
export function shelfOf(network: string, secret: string): Shelf {
  const use = async (remembered?: Remembered): Promise<Remembered | undefined> => {
    const database = await open();
    try {
      const { store, done } = database.transaction(WALLETS, remembered ? "readwrite" : "readonly");
      const work = async () => {
        if (migrated(await store.get(network), network).secret !== secret) return undefined;
        return remembered ? void (await store.put!(remembered, shelfName(network))) : store.get(shelfName(network));
      };
      return (await Promise.all([work(), done]))[0];
    } finally {
      database.close();
    }
  };
  return {
    read: () => use().catch(() => undefined),
    write: async (remembered) => void (await use(remembered).catch(() => {})),
  };
}

const open = () => openDB(DATABASE, 1, { upgrade: (empty) => void empty.createObjectStore(WALLETS) });
const shelfName = (network: string) => `uploads ${network}`;
const formerName = (network: string) => `ledgerline ${network}`;

/**
 * The first release kept the wallet in localStorage. That copy stays until the driver removes the key, since the older
 * page may still be open in a tab, or be served again. So any receipts that it has gained are taken in too.
 */
function migrated(stored: Wallet | undefined, network: string): Wallet {
  const former: Wallet = JSON.parse(stashed("localStorage", formerName(network)) ?? "{}");
  if (!stored) return former;
  if (!stored.secret || stored.secret !== former.secret) return stored;
  return (former.receipts ?? []).reduceRight(withReceipt, { enrolment: former.enrolment, ...stored });
}
