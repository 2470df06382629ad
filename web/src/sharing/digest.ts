// Domain-separated BLAKE3, as in crates/sharing/src/digest.rs.

import { blake3 } from "@noble/hashes/blake3.js";
import { type Bytes, join, text } from "./borsh.ts";

export const digest = (domain: string, ...fields: Bytes[]): Bytes => blake3(join(text(domain), ...fields));

/** Hashes bulk bytes under a domain. */
export const bulkDigest = (domain: string, bytes: Bytes): Bytes => blake3(bytes, { key: digest(domain) });

/** An independent seed for each label. */
export const derive = (seed: Bytes, label: Bytes): Bytes => digest("derived seed", seed, label);
