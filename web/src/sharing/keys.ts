// Signatures and encryption, as in crates/committee/src/keys.rs and crates/council/src/endorse.rs.

import { Aes128Gcm, CipherSuite, HkdfSha256 } from "@hpke/core";
import { DhkemX25519HkdfSha256 } from "@hpke/dhkem-x25519";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { type Bytes, join, u8, unhex } from "./borsh.ts";
import { Prg } from "./prg.ts";

const HPKE = new CipherSuite({ kem: new DhkemX25519HkdfSha256(), kdf: new HkdfSha256(), aead: new Aes128Gcm() });
const ENDORSEMENT = utf8ToBytes("ledgerline council endorsement");
const BLS_SUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

export const publicKey = (secret: Bytes): Bytes => ed25519.getPublicKey(secret);
export const sign = (secret: Bytes, digest: Bytes): Bytes => ed25519.sign(digest, secret);

/** Whether `key` signed `digest`. The key and the signature are in hex, and may be nonsense. */
export const signed = (key: string, digest: Bytes, signature: string): boolean =>
  holds(() => ed25519.verify(unhex(signature), digest, unhex(key), { zip215: false }));

/** Whether a quorum of the council whose threshold key is `key` endorsed `digest`. */
export function endorsed(key: string, digest: Bytes, endorsement: Bytes): boolean {
  const { hash, verify } = bls12_381.shortSignatures;
  return holds(() =>
    verify(endorsement, hash(join(u8(ENDORSEMENT.length), ENDORSEMENT, digest), BLS_SUITE), unhex(key)),
  );
}

/** Encrypts a parcel to a member's epoch key. A liar's key may be degenerate; it then gets nothing. */
export async function encrypt(epochKey: Bytes, label: Bytes, parcel: Bytes, randomness: Bytes): Promise<Bytes> {
  try {
    const recipientPublicKey = await HPKE.kem.deserializePublicKey(epochKey);
    const { enc, ct } = await HPKE.seal(
      { recipientPublicKey, info: label, ekm: new Prg(randomness).bytes(32) },
      parcel,
    );
    return join(new Uint8Array(enc), new Uint8Array(ct));
  } catch {
    return new Uint8Array();
  }
}

function holds(check: () => boolean): boolean {
  try {
    return check();
  } catch {
    return false;
  }
}
