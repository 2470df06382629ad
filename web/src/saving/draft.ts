// One upload, dealt and encrypted: crates/client/src/saving/draft.rs. A page's uploads have a single piece.

import type { Member } from "../pool/bulletin.ts";
import type { Charter } from "../pool/charter.ts";
import { type Bytes, blob, hex, join, list, u32, u64, unhex } from "../sharing/borsh.ts";
import { deal, label } from "../sharing/dealing.ts";
import { bulkDigest, derive, digest } from "../sharing/digest.ts";
import type { Vector } from "../sharing/field.ts";
import { encrypt, sign } from "../sharing/keys.ts";
import { Prg } from "../sharing/prg.ts";
import type { Trip } from "../trips/trip.ts";
import type { Driver } from "./driver.ts";
import { paddedRows, setBits } from "./row.ts";

/** So that an offer, with its tags and its commitment, is within the 1 MiB that a gateway takes. */
const MAX_ELEMENTS = 120_000;
/** About 1.3 MB for 13 members: what a poor link can send before the first of them lets its parcel go. */
const MAX_TRIPS = 64;
const PIECE = 0;

export type Terms = Pick<Charter, "network" | "cities" | "places" | "platforms" | "row">;

export interface Draft {
  nonce: string;
  /** Encoded, as an inquiry has it. */
  manifest: Bytes;
  /** Encoded, by seat. */
  offers: Bytes[];
}

/** As many of the first of `trips` as make one upload. */
export function portion(terms: Terms, trips: Trip[]): Trip[] {
  let count = MAX_TRIPS;
  while (count > 1 && elements(terms, byCity(trips.slice(0, count))) > MAX_ELEMENTS) count /= 2;
  return trips.slice(0, count);
}

/** The driver's next upload. `seed` must be fresh, and is all the randomness that it uses. */
export async function draft(terms: Terms, members: Member[], driver: Driver, trips: Trip[], seed: Bytes) {
  const coins = new Prg(seed);
  // The lengths are public, so their order must say nothing of the cities.
  const lots = byCity(trips).map((run) => ({ run, lot: hex(coins.bytes(16)) }));
  const runs = lots.sort((a, b) => (a.lot < b.lot ? -1 : 1)).map(({ run }) => run);
  const [lengths, nonce] = [runs.map((run) => paddedRows(run.length)), coins.bytes(16)];
  const plain = trips.map((trip) => driver.tag(terms, trip));
  const tags = driver.hide(nonce, plain, sum(lengths));
  const place = join(driver.pseudonym, u64(driver.uploads.length), driver.previous);
  const manifest = join(place, nonce, u32(terms.cities.length), list(lengths.map(u32)), bulkDigest("tags", tags));

  const piece = digest("piece of an upload", manifest, u32(PIECE));
  const committee = list(members.map(({ id, epochKey }) => unhex(id + epochKey)));
  const context = digest("dealing of an upload", unhex(terms.network), committee, driver.pseudonym, piece);
  const dealer = new Prg(derive(coins.bytes(32), u64(PIECE)));
  const { commitment, parcels } = await deal(
    context,
    members.length,
    piece[0] % members.length,
    encode(terms, runs),
    dealer,
  );
  const signature = sign(driver.secret, digest("upload", context, commitment));

  const dealing = join(driver.pseudonym, piece, commitment, signature);
  const head = join(driver.pseudonym, driver.enrolment, manifest, u32(PIECE), blob(tags), dealing);
  const offer = async ({ epochKey }: Member, seat: number) =>
    join(head, blob(await encrypt(unhex(epochKey), label(context, seat), parcels[seat], dealer.bytes(32))));
  return { nonce: hex(nonce), manifest, offers: await Promise.all(members.map(offer)) } satisfies Draft;
}

function byCity(trips: Trip[]): Trip[][] {
  const cities = [...new Set(trips.map(({ city }) => city))].sort();
  return cities.map((city) => trips.filter((trip) => trip.city === city));
}

const sum = (numbers: number[]) => numbers.reduce((a, b) => a + b, 0);

const elements = ({ places, row }: Terms, runs: Trip[][]) =>
  sum(runs.map((run) => 1 + places + paddedRows(run.length) * row.width));

/** Each run's header, and then each run's rows. */
function encode(terms: Terms, runs: Trip[][]): Vector {
  const { cities, places, platforms, row } = terms;
  const vector = new BigUint64Array(elements(terms, runs));
  let start = 0;
  const write = (width: number, bits: number[]) => {
    for (const bit of bits) vector[start + bit] = 1n;
    start += width;
  };
  for (const run of runs) write(1 + places, [0, 1 + cities.indexOf(run[0].city)]);
  for (const run of runs) {
    for (const trip of run) write(row.width, setBits(row, platforms, trip));
    write((paddedRows(run.length) - run.length) * row.width, []);
  }
  return vector;
}
