// What version 2 adds to an intent. Every clause needs rules 8.
import { type Decoder, demand, type Encoder } from "./codec.js";
import type { PublicKey } from "./key.js";
import {
  decodeKeys,
  decodeOwners,
  encodeKeys,
  encodeOwners,
  type OwnerKey,
  type Owners,
} from "./owners.js";

const [CEILING, APPROVERS, CHANGE] = [1, 2, 3];

export interface Clauses {
  /** The most that the paying purse puts up: fuel, draws and deposit together. */
  readonly ceiling?: bigint;
  /** For each signer, the owners who sign for it, or none if it signs for itself. */
  readonly approvers?: readonly (readonly OwnerKey[])[];
  /** The first signer's next owners. */
  readonly change?: Owners;
}

type Signed = Clauses & { readonly signers: readonly PublicKey[] };

export function countClauses({ ceiling, approvers, change }: Clauses): number {
  return [ceiling, approvers, change].filter((it) => it !== undefined).length;
}

export function encodeClauses(clauses: Clauses, out: Encoder): Encoder {
  const { ceiling, approvers, change } = clauses;
  out.nat(countClauses(clauses));
  if (ceiling !== undefined) out.u8(CEILING).tokens(ceiling);
  if (approvers) out.u8(APPROVERS).list(approvers, (keys) => encodeKeys(keys, out));
  return change ? encodeOwners(change, out.u8(CHANGE)) : out;
}

export function decodeClauses(from: Decoder): Clauses {
  let [clauses, last]: [Clauses, number] = [{}, 0];
  for (let left = from.nat(); left > 0; left--) {
    const tag = from.u8();
    demand(tag > last && tag <= CHANGE, "a clause is unknown, or out of order");
    last = tag;
    if (tag === CEILING) clauses = { ceiling: from.tokens() };
    else if (tag === APPROVERS)
      clauses = { ...clauses, approvers: from.list(() => decodeKeys(from)) };
    else clauses = { ...clauses, change: decodeOwners(from) };
  }
  return clauses;
}

/** The keys whose signatures an intent needs, each once. A key that joins the owners signs too. */
export function keysOf(intent: Signed): readonly PublicKey[] {
  const { signers, approvers, change } = intent;
  if (!approvers && !change) return signers;
  const newcomers = change?.keys.filter(({ serial }) => serial === change.version) ?? [];
  const approving = signers.flatMap((signer, i) => keysFor(intent, signer, i));
  return [...new Set([...approving, ...newcomers.map(({ key }) => key)])];
}

/** The signers for which a key's signature counts. */
export function signersBehind(intent: Signed, key: PublicKey): PublicKey[] {
  return intent.signers.filter((signer, i) => keysFor(intent, signer, i).includes(key));
}

function keysFor({ approvers }: Signed, signer: PublicKey, index: number): PublicKey[] {
  const listed = approvers?.[index] ?? [];
  return listed.length === 0 ? [signer] : listed.map(({ key }) => key);
}
