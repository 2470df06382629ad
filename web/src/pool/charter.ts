// All that the page takes on trust. It is a file beside the page, which `ledgerline web charter` writes.

import type { RowFormat } from "../saving/row.ts";

export interface Charter {
  /** The hash of the whole charter, which every signature covers. */
  network: string;
  council_key: string;
  enrolment_key: string;
  committee_size: number;
  epoch_ms: number;
  min_drivers: number;
  version_gap: number;
  /** Those of the founding. `Pool.terms` adds the rest. */
  cities: string[];
  /** The width of a header: those cities, and the spare places. */
  places: number;
  platforms: string[];
  row: RowFormat;
  /** Where to find the network. Nothing rests on these. */
  gateways: string[];
  /** Where invitations are taken. */
  desk: string;
}
