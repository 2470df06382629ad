// One upload, dealt and encrypted: crates/client/src/saving/draft.rs. It keeps trips and a seed, and deals a piece when
// a member needs it.

import type { Member } from "../pool/bulletin.ts";
import type { Charter } from "../pool/charter.ts";
import { type Bytes, blob, hex, join, list, text, u8, u32, u64, unhex } from "../sharing/borsh.ts";
import { deal, label } from "../sharing/dealing.ts";
import { bulkDigest, derive, digest } from "../sharing/digest.ts";
import type { Vector } from "../sharing/field.ts";
import { encrypt, sign } from "../sharing/keys.ts";
import { Prg } from "../sharing/prg.ts";
import type { Trip } from "../trips/trip.ts";
import type { Driver } from "./driver.ts";
import { dated } from "./notice.ts";
import { paddedRows, setBits } from "./row.ts";

/** The elements of a short piece: 256 kB for a member, which a poor link can carry in one call. */
const PIECE = 1 << 15;
/** So that the first offer, which has a tag for each row, is within the 1 MiB that a gateway takes. */
export const MAX_ROWS = 40_960;

export type Terms = Pick<Charter, "network" | "cities" | "places" | "platforms" | "row">;

export interface Draft {
  nonce: string;
  /** Encoded, as an inquiry has it. */
  manifest: Bytes;
  pieces: number;
  /** One piece's offers, encoded, by seat. Their shares are the same each time. */
  deal(piece: number): Promise<Bytes[]>;
}

/** How many rows an upload of `trips` has, padding included. */
export const rowsOf = (trips: Trip[]) => sum(byCity(trips).map((run) => paddedRows(run.length)));

/** The driver's next upload. `seed` must be fresh, and is all the randomness that it uses. Only a notice has a date. */
export function draft(
  terms: Terms,
  members: Member[],
  driver: Driver,
  trips: Trip[],
  seed: Bytes,
  madeMs?: number,
): Draft {
  const coins = new Prg(seed);
  // The lengths are public, so their order must say nothing of the cities.
  const lots = byCity(trips).map((run) => ({ run, lot: hex(coins.bytes(16)) }));
  const runs = lots.sort((a, b) => (a.lot < b.lot ? -1 : 1)).map(({ run }) => run);
  const lengths = runs.map((run) => paddedRows(run.length));
  const nonce = madeMs === undefined ? coins.bytes(16) : dated(coins.bytes(16), madeMs);
  const plain = trips.map((trip) => driver.tag(terms, trip));
  const tags = driver.hide(nonce, plain, sum(lengths));
  const place = join(driver.pseudonym, u64(driver.uploads.length), driver.previous);
  const names = digest("cities", list(terms.cities.map(text)));
  const shape = join(u32(terms.cities.length), names, list(lengths.map(u32)), bulkDigest("tags", tags));
  const hasShortPieces = u8(1);
  const manifest = join(place, nonce, shape, hasShortPieces);

  const committee = list(members.map(({ id, epochKey }) => unhex(id + epochKey)));
  const [elements, seeds] = [runs.length * (1 + terms.places) + sum(lengths) * terms.row.width, coins.bytes(32)];
  const dealPiece = async (index: number) => {
    const piece = digest("piece of an upload", manifest, u32(index));
    const context = digest("dealing of an upload", unhex(terms.network), committee, driver.pseudonym, piece);
    const dealer = new Prg(derive(seeds, u64(index)));
    const values = encode(terms, runs, index * PIECE, Math.min(elements, (index + 1) * PIECE));
    const { commitment, parcels } = await deal(context, members.length, piece[0] % members.length, values, dealer);
    const signature = sign(driver.secret, digest("upload", context, commitment));

    const dealing = join(driver.pseudonym, piece, commitment, signature);
    const own = join(u32(index), blob(index === 0 ? tags : new Uint8Array()), dealing);
    const head = join(driver.pseudonym, driver.enrolment, manifest, own);
    const offer = async ({ epochKey }: Member, seat: number) => {
      const parcel = await encrypt(unhex(epochKey), label(context, seat), parcels[seat], dealer.bytes(32));
      return join(head, blob(parcel), u64(driver.seen));
    };
    return Promise.all(members.map(offer));
  };
  return { nonce: hex(nonce), manifest, pieces: Math.max(1, Math.ceil(elements / PIECE)), deal: dealPiece };
}

function byCity(trips: Trip[]): Trip[][] {
  const cities = [...new Set(trips.map(({ city }) => city))].sort();
  return cities.map((city) => trips.filter((trip) => trip.city === city));
}

const sum = (numbers: number[]) => numbers.reduce((a, b) => a + b, 0);

/** A stretch of the vector that has each run's header, and then each run's rows. Only the rows that it touches are encoded. */
function encode({ cities, places, platforms, row }: Terms, runs: Trip[][], from: number, to: number): Vector {
  const vector = new BigUint64Array(to - from);
  let start = 0;
  const write = (width: number, bits: () => number[]) => {
    const ones = start < to && from < start + width ? bits().map((bit) => start + bit) : [];
    for (const at of ones) if (from <= at && at < to) vector[at - from] = 1n;
    start += width;
  };
  for (const run of runs) write(1 + places, () => [0, 1 + cities.indexOf(run[0].city)]);
  for (const run of runs) {
    for (const trip of run) write(row.width, () => setBits(row, platforms, trip));
    write((paddedRows(run.length) - run.length) * row.width, () => []);
  }
  return vector;
}
