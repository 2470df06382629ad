// Turning an invitation into the cooperative's signature on a pseudonym. The key itself never leaves the device.

import type { Charter } from "../pool/charter.ts";
import { json, request } from "../pool/gateways.ts";
import { Refusal } from "../pool/trouble.ts";
import { type Bytes, hex, unhex } from "../sharing/borsh.ts";
import { digest } from "../sharing/digest.ts";
import { publicKey, signed } from "../sharing/keys.ts";
import { t } from "../ui/language.ts";

/** A pseudonym that is already enrolled needs no invitation. */
export async function enrol(charter: Charter, secret: Bytes, invitation?: string): Promise<string> {
  const pseudonym = publicKey(secret);
  const reply = await request(`${charter.desk}/v1/enrol`, { pseudonym: hex(pseudonym), invitation });
  const { enrolment } = json<{ enrolment: string }>(reply);
  if (!signed(charter.enrolment_key, digest("enrolment", unhex(charter.network), pseudonym), enrolment)) {
    throw new Refusal(t("The answer is not signed by this cooperative."));
  }
  return enrolment;
}
