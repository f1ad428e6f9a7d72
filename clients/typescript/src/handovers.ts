import { Decoder, demand, Encoder, HASH_BYTES } from "./codec.js";
import type { Json } from "./json.js";

/** The proofs in a network file. An abridged one takes runs of seats from the one before. */
export function proofsIn(entries: readonly Json[]): Uint8Array[] {
  const proofs: Uint8Array[] = [];
  for (const entry of entries) {
    const abridged = entry.find("abridgedProof")?.base64();
    const before = proofs.at(-1);
    proofs.push(
      abridged && before
        ? restore(abridged, entry.get("keptSeats"), before)
        : entry.get("proof").base64(),
    );
  }
  return proofs;
}

function restore(abridged: Uint8Array, runs: Json, before: Uint8Array): Uint8Array {
  const { head, seats, tail } = split(abridged);
  const earlier = split(before).seats;
  for (const run of runs.list()) {
    const [at, from, count] = run.list().map((it) => it.nat());
    demand(
      at !== undefined && from !== undefined && count !== undefined,
      "a run has three numbers",
    );
    seats.splice(at, 0, ...earlier.slice(from, from + count));
  }
  const out = new Encoder().raw(head);
  return out
    .list(seats, (seat) => out.raw(seat))
    .raw(tail)
    .toBytes();
}

/** A proof's bytes before its seats, those of each, and the rest. */
function split(proof: Uint8Array) {
  const from = new Decoder(proof);
  const [, head] = from.withBytes(() => [from.u8(), from.nat()]);
  const seat = () => [from.raw(HASH_BYTES), ...Array.from({ length: 5 }, () => from.bytes())];
  const [seats, list] = from.withBytes(() => from.list(() => from.withBytes(seat)[1]));
  return { head, seats, tail: proof.subarray(head.length + list.length) };
}
