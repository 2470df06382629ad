// The driver's wallet, as the page sees it. Every tab is told when one changes it.

import { useEffect, useRef, useState } from "preact/hooks";
import type { Pool } from "../pool/pool.ts";
import { Refusal } from "../pool/trouble.ts";
import { Driver } from "../saving/driver.ts";
import { unhex } from "../sharing/borsh.ts";
import { t } from "../ui/language.ts";
import { type Wallet, shelfOf, transact } from "./store.ts";

/** It ends once the disk has the change. */
export type Amend = (change: (wallet: Wallet) => Wallet) => Promise<void>;

export const cannotStore = () =>
  t(
    "This browser does not let the page keep your key and receipts. Allow cookies and site data for this site, see that the device has free space, and reload the page.",
  );

/** There is no wallet while it is being read. One that cannot be read is never taken for an empty one. */
export function useWallet(network: string): [Wallet | "unavailable" | undefined, Amend] {
  const [wallet, setWallet] = useState<Wallet | "unavailable">();
  const tabs = useRef<BroadcastChannel | undefined>(undefined);
  const read = () => transact(network).then(setWallet);
  const open = async () => {
    tabs.current = Object.assign(new BroadcastChannel(`wallet ${network}`), { onmessage: read });
    await read();
    // A tab may be closed after its change is stored, and before it has told the others.
    document.addEventListener("visibilitychange", () => document.hidden || read().catch(() => {}));
  };
  useEffect(() => void open().catch(() => setWallet("unavailable")), []);
  const amend: Amend = async (change) => {
    setWallet(await transact(network, change).catch(() => Promise.reject(new Refusal(cannotStore()))));
    tabs.current?.postMessage(null);
  };
  return [wallet, amend];
}

export const driverOf = ({ charter }: Pool, { secret, enrolment }: Wallet) =>
  new Driver(unhex(secret!), unhex(enrolment!), shelfOf(charter.network, secret!));

/** What each part of the driver's page is given. */
export interface Own {
  pool: Pool;
  wallet: Wallet;
  amend: Amend;
}
