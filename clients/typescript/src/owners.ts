// Who signs for an account whose keys have been replaced. See docs/accounts.md.
import { type Decoder, demand, type Encoder } from "./codec.js";
import type { PublicKey } from "./key.js";
import { decodeLimitedKey, encodeLimitedKey, type LimitedKey } from "./limits.js";

const OWNERS_MAX = 8;
const LIMITED_MAX = 16;

/** A key that signs for an account, with the version of its owners in which the key joined them. */
export interface OwnerKey {
  readonly key: PublicKey;
  readonly serial: number;
}

/** Any `threshold` of the keys sign for the account. */
export interface Owners {
  /** The account's first key, from which its addresses come for good. */
  readonly name: PublicKey;
  /** How often its keys have changed. */
  readonly version: number;
  readonly threshold: number;
  /** In ascending order. */
  readonly keys: readonly OwnerKey[];
  /** The keys that sign for it within limits. */
  readonly limited: readonly LimitedKey[];
  readonly guardians?: Guardians;
}

/** Any `threshold` of the keys may propose new owners, who can take over after `delayMs`. */
export interface Guardians {
  /** The version that named them. */
  readonly serial: number;
  readonly threshold: number;
  readonly delayMs: number;
  readonly keys: readonly PublicKey[];
}

export const byKey = (a: OwnerKey, b: OwnerKey): number => (a.key < b.key ? -1 : 1);

/** The keys that are new in this version. Each signs the change. */
export function newcomersOf({ keys, version }: Owners): OwnerKey[] {
  return keys.filter(({ serial }) => serial === version);
}

export function checkOwners(owners: Owners): Owners {
  const { threshold, keys } = owners;
  demand(keys.length <= OWNERS_MAX, `an account has at most ${OWNERS_MAX} owners`);
  demand(new Set(keys.map(({ key }) => key)).size === keys.length, "an owner is listed twice");
  demand(
    owners.limited.length <= LIMITED_MAX,
    `an account has at most ${LIMITED_MAX} limited keys`,
  );
  demand(
    threshold >= 1 && threshold <= keys.length,
    `an account needs from one to all of its owners, and not a threshold of ${threshold} among ${keys.length}`,
  );
  return owners;
}

export function decodeKeys(from: Decoder): OwnerKey[] {
  return from.list(() => ({ key: from.hash(), serial: from.roughNat() }), OWNERS_MAX);
}

export function encodeKeys(keys: readonly OwnerKey[], out: Encoder): Encoder {
  return out.list(keys, ({ key, serial }) => out.hash(key).nat(serial));
}

export function decodeOwners(from: Decoder): Owners {
  return checkOwners({
    name: from.hash(),
    version: from.roughNat(),
    threshold: from.nat(),
    keys: decodeKeys(from),
    limited: from.list(() => decodeLimitedKey(from), LIMITED_MAX),
    ...(from.bool() && {
      guardians: {
        serial: from.roughNat(),
        threshold: from.nat(),
        delayMs: from.nat(),
        keys: from.list(() => from.hash(), OWNERS_MAX),
      },
    }),
  });
}

export function encodeOwners(owners: Owners, out: Encoder): Encoder {
  const { name, version, threshold, keys, limited, guardians } = owners;
  encodeKeys(keys, out.hash(name).nat(version).nat(threshold)).list(limited, (it) =>
    encodeLimitedKey(it, out),
  );
  if (!guardians) return out.bool(false);
  return out
    .bool(true)
    .nat(guardians.serial)
    .nat(guardians.threshold)
    .nat(guardians.delayMs)
    .list(guardians.keys, (key) => out.hash(key));
}
