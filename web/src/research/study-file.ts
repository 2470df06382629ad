// A study's TOML file, which the command's own code reads: crates/query/src/study.rs. The members check what it says.

import type { Heading } from "../pool/frame.ts";
import { type NamedQuestion, encode } from "../pool/jobs.ts";
import { Refusal } from "../pool/trouble.ts";
import { Unusable, parseStudy } from "../trips/importer.ts";

const MAX_FILE_BYTES = 1 << 20;
const MAX_STUDY_BYTES = 16 << 10;

export interface StudyFile {
  heading: Heading;
  study: NamedQuestion[];
}

export async function readStudy(file: Blob, importer: WebAssembly.Instance): Promise<StudyFile> {
  if (file.size > MAX_FILE_BYTES) throw new Refusal("A study's file may have at most 1 MB.");
  const { heading, study } = parsed(await file.arrayBuffer(), importer);
  if (study.length === 0) throw new Refusal("A study needs a [[question]] for each table.");
  if (encode({ study }).length > MAX_STUDY_BYTES) throw new Refusal("A study's questions may have at most 16 kB.");
  return { heading, study };
}

function parsed(bytes: ArrayBuffer, importer: WebAssembly.Instance): StudyFile {
  try {
    return parseStudy(importer, new TextDecoder("utf-8", { fatal: true }).decode(bytes));
  } catch (error) {
    if (error instanceof Unusable) throw new Refusal(`This study cannot be used: ${error.message}.`);
    throw error instanceof TypeError ? new Refusal("A study's file must be text, saved as UTF-8.") : error;
  }
}
