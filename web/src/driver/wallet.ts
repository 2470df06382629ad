// What this device keeps for a driver: the key and the receipts, and never a trip.

import { useState } from "preact/hooks";
import type { Pool } from "../pool/pool.ts";
import type { Receipt } from "../saving/courier.ts";
import { Driver } from "../saving/driver.ts";
import { unhex } from "../sharing/borsh.ts";

export interface Wallet {
  /** Kept before the invitation is spent, so that a lost answer loses nothing. */
  secret?: string;
  enrolment?: string;
  backedUp?: boolean;
  receipts?: Receipt[];
  /** Goes up as a withdrawal begins and ends here, which stops any sending and clears its receipt from the screen. */
  resets?: number;
}

export type Amend = (change: (wallet: Wallet) => Wallet) => void;

/** Each change starts from what is stored, which another tab may have added to. */
export function useWallet(network: string): [Wallet, Amend] {
  const name = `ledgerline ${network}`;
  const stored = (): Wallet => JSON.parse(localStorage.getItem(name) ?? "{}");
  const [wallet, setWallet] = useState(stored);
  const amend: Amend = (change) => {
    localStorage.setItem(name, JSON.stringify(change(stored())));
    setWallet(stored());
  };
  return [wallet, amend];
}

export const driverOf = ({ secret, enrolment }: Wallet) => new Driver(unhex(secret!), unhex(enrolment!));

/** What each part of the driver's page is given. */
export interface Own {
  pool: Pool;
  wallet: Wallet;
  amend: Amend;
}
