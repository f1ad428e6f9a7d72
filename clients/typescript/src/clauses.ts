// What version 2 adds to an intent. Every clause needs rules 8.
import { type Decoder, demand, type Encoder } from "./codec.js";
import type { PublicKey } from "./key.js";
import {
  decodeKeys,
  decodeOwners,
  encodeKeys,
  encodeOwners,
  newcomersOf,
  type OwnerKey,
  type Owners,
} from "./owners.js";

const [CEILING, APPROVERS, CHANGE, SEATS, ROLE] = [1, 2, 3, 4, 5];

/** In the order of their encoding, from 1. */
const ROLES = ["limited", "guardians", "successors"] as const;
export type Role = (typeof ROLES)[number];

/** Who signs in the place of an owner whose own key has been replaced. */
export interface Seat {
  readonly name: PublicKey;
  readonly approvers: readonly OwnerKey[];
}

export interface Clauses {
  /** The most that the paying purse puts up: fuel, draws and deposit together. */
  readonly ceiling?: bigint;
  /** For each signer, the owners who sign for it, or none if it signs for itself. */
  readonly approvers?: readonly (readonly OwnerKey[])[];
  /** The first signer's next owners. */
  readonly change?: Owners;
  /** Each counts only for the owners that are named before it. */
  readonly seats?: readonly Seat[];
  /** As what the first signer's approvers sign, unless as its owners. */
  readonly role?: Role;
}

type Signed = Clauses & { readonly signers: readonly PublicKey[] };

export function countClauses({ ceiling, approvers, change, seats, role }: Clauses): number {
  return [ceiling, approvers, change, seats, role].filter((it) => it !== undefined).length;
}

export function encodeClauses(clauses: Clauses, out: Encoder): Encoder {
  const { ceiling, approvers, change, seats } = clauses;
  out.nat(countClauses(clauses));
  if (ceiling !== undefined) out.u8(CEILING).tokens(ceiling);
  if (approvers) out.u8(APPROVERS).list(approvers, (keys) => encodeKeys(keys, out));
  if (change) encodeOwners(change, out.u8(CHANGE));
  if (seats) out.u8(SEATS).list(seats, (it) => encodeKeys(it.approvers, out.hash(it.name)));
  return clauses.role ? out.u8(ROLE).u8(ROLES.indexOf(clauses.role) + 1) : out;
}

export function decodeClauses(from: Decoder): Clauses {
  let [clauses, last]: [Clauses, number] = [{}, 0];
  for (let left = from.nat(); left > 0; left--) {
    const tag = from.u8();
    demand(tag > last && tag <= ROLE, "a clause is unknown, or out of order");
    last = tag;
    if (tag === CEILING) clauses = { ceiling: from.tokens() };
    else if (tag === APPROVERS)
      clauses = { ...clauses, approvers: from.list(() => decodeKeys(from)) };
    else if (tag === ROLE) clauses = { ...clauses, role: ROLES[from.u8() - 1] };
    else if (tag === CHANGE) clauses = { ...clauses, change: decodeOwners(from) };
    else
      clauses = {
        ...clauses,
        seats: from.list(() => ({ name: from.hash(), approvers: decodeKeys(from) })),
      };
  }
  return clauses;
}

/** The keys whose signatures an intent needs, each once. A key that joins the owners signs too. */
export function keysOf(intent: Signed): readonly PublicKey[] {
  const { signers, approvers, change } = intent;
  if (!approvers && !change) return signers;
  const joining = change ? keysBehind(intent, change.name, newcomersOf(change)) : [];
  const approving = signers.flatMap((signer, i) => keysFor(intent, signer, i));
  return [...new Set([...approving, ...joining])];
}

/** The signers for which a key's signature counts. */
export function signersBehind(intent: Signed, key: PublicKey): PublicKey[] {
  return intent.signers.filter((signer, i) => keysFor(intent, signer, i).includes(key));
}

function keysFor(intent: Signed, signer: PublicKey, index: number): PublicKey[] {
  const listed = intent.approvers?.[index] ?? [];
  return listed.length === 0 ? [signer] : keysBehind(intent, signer, listed);
}

/** The owners, and the owners of those, through which a signer is signed for. */
export function ownersBehind(
  { signers, approvers, seats = [] }: Signed,
  signer: PublicKey,
): PublicKey[] {
  const reached = (approvers?.[signers.indexOf(signer)] ?? []).map(({ key }) => key);
  for (const seat of seats)
    if (seat.name !== signer && reached.includes(seat.name))
      reached.push(...seat.approvers.map(({ key }) => key));
  return reached;
}

/** The keys that sign when these approve for an account. An owner with no seat signs for itself. */
function keysBehind(
  { seats = [] }: Clauses,
  name: PublicKey,
  approvers: readonly OwnerKey[],
): PublicKey[] {
  const own: PublicKey[] = [];
  const open = new Set<PublicKey>();
  const take = (seat: Seat) => {
    for (const { key } of seat.approvers) {
      if (key === seat.name) own.push(key);
      else open.add(key);
    }
  };
  take({ name, approvers });
  for (const seat of seats) if (open.delete(seat.name)) take(seat);
  return [...own, ...open];
}

/** The clause for these seats, where each stands after all that name it. */
export function seatsClause(all: readonly Seat[]): Clauses {
  const seats = all.filter(({ name }, i) => all.findLastIndex((it) => it.name === name) === i);
  return seats.length > 0 ? { seats } : {};
}
