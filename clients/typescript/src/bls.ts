import { mulAddUnsafe } from "@noble/curves/abstract/curve.js";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToNumberBE, randomBytes } from "@noble/curves/utils.js";

const VOTE_SUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const VOTE_BYTES = 96;
const WEIGHT_BYTES = 8;

const { G1, G2, shortSignatures, pairing, fields } = bls12_381;

export type VoteKey = InstanceType<typeof G2.Point>;
type Point = InstanceType<typeof G1.Point>;

/** A sum of votes that is not yet verified, and the sum of its voters' keys. */
export interface Signed {
  readonly key: VoteKey;
  readonly message: Uint8Array;
  readonly signature: Uint8Array;
}

interface Term {
  readonly hashed: Point;
  readonly signature: Point;
  readonly weight: bigint;
}

export function isSigned({ key, message, signature }: Signed): boolean {
  const point = pointOf(signature);
  return point !== undefined && shortSignatures.verify(point, hash(message), key);
}

/**
 * Checks many as one sum, with a pairing for each different key. Random weights keep false ones
 * from cancelling out, but for a chance of 2^-64. It yields to other work.
 */
export function* areAllSigned(all: Iterable<Signed>): Generator<undefined, boolean> {
  const byKey: { key: VoteKey; terms: Term[] }[] = [];
  for (const { key, message, signature: bytes } of all) {
    const signature = pointOf(bytes);
    if (signature === undefined) return false;
    const weight = 1n + bytesToNumberBE(randomBytes(WEIGHT_BYTES));
    const term = { hashed: hash(message), signature, weight };
    const group = byKey.find((it) => it.key.equals(key));
    if (group) group.terms.push(term);
    else byKey.push({ key, terms: [term] });
    yield;
  }
  const { Fp12 } = fields;
  let [product, signatures] = [Fp12.ONE, G1.Point.ZERO];
  for (const { key, terms } of byKey) {
    if (key.is0()) return false;
    signatures = signatures.add(weightedSum(terms, "signature"));
    yield;
    product = Fp12.mul(product, pairing(weightedSum(terms, "hashed"), key, false));
    yield;
  }
  if (signatures.is0()) return false;
  product = Fp12.mul(product, pairing(signatures.negate(), G2.Point.BASE, false));
  return Fp12.eql(Fp12.finalExponentiate(product), Fp12.ONE);
}

function weightedSum(terms: readonly Term[], part: "hashed" | "signature"): Point {
  const weights = terms.map(({ weight }) => weight);
  const points = terms.map((term) => term[part]);
  // It is unsafe only for secrets, and no one can use a weight once the signatures have come.
  return mulAddUnsafe(G1.Point, points, weights);
}

function hash(message: Uint8Array): Point {
  return shortSignatures.hash(message, VOTE_SUITE);
}

function pointOf(signature: Uint8Array): Point | undefined {
  try {
    return signature.length === VOTE_BYTES ? G1.Point.fromBytes(signature) : undefined;
  } catch {
    // The library throws on a point that is not in the group.
    return undefined;
  }
}
