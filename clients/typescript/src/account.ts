import { Decoder, demand, Encoder, type Hash } from "./codec.js";
import { recordIn } from "./assets.js";
import type { Role, Seat } from "./clauses.js";
import type { Committee } from "./committee.js";
import type { PublicKey, Signer } from "./key.js";
import { type KeyLimits, type LimitedKey, meterOf } from "./limits.js";
import { byKey, checkOwners, decodeOwners, type OwnerKey, type Owners } from "./owners.js";
import { type Certified, VERSION } from "./proofs.js";
import { Purse } from "./purse.js";
import { parsePublicKey, toAddress } from "./text.js";

const SIGNER_FAMILY = "40";

/** An owner: a key at hand, the `tgpub1…` of one elsewhere, or the account of one that was replaced. */
type Holder = Signer | Account | string;

/** An account and its keys at hand. It stands wherever a key does: in `signers`, and in purses. */
export class Account {
  /** Its name, which is its first key whether or not that still signs. */
  readonly publicKey: PublicKey;

  /**
   * @param owners as from `client.owners`
   * @param keys the owners who sign: those at hand, and the `tgpub1…` of any who will sign later
   * @param role set if its "owners" are really the keys of that role
   * @param ownersNeeded how many of its real owners must sign
   */
  constructor(
    readonly owners: Owners,
    readonly keys: readonly Holder[],
    readonly role?: Role,
    private readonly ownersNeeded = owners.threshold,
  ) {
    this.publicKey = checkOwners(owners).name;
    for (const key of keys.map(publicKeyOf))
      demand(this.#find(key) !== undefined, `key ${key} is no owner of that account`);
    demand(
      this.#replaced.every((it) => it.publicKey !== this.publicKey),
      "an account cannot own itself",
    );
  }

  /** A key that still signs for itself. */
  static first(key: Signer): Account {
    const name = key.publicKey;
    return new Account(
      { name, version: 0, threshold: 1, keys: [{ key: name, serial: 0 }], limited: [] },
      [key],
    );
  }

  /** An account as one of its limited keys signs for it. It must be the first of the `signers`. */
  static limited(owners: Owners, key: Holder): Account {
    const found = owners.limited.find((it) => it.key === publicKeyOf(key));
    demand(found !== undefined, `key ${publicKeyOf(key)} is no limited key of that account`);
    return new Account(
      { ...owners, threshold: 1, keys: [{ key: found.key, serial: found.serial }] },
      [key],
      "limited",
    );
  }

  get address(): Hash {
    return Purse.of(this).address;
  }

  get atHand(): Signer[] {
    return this.keys.flatMap((key) =>
      typeof key === "string" ? [] : key instanceof Account ? key.atHand : [key],
    );
  }

  /** Who signs for those of some owners whose own keys have been replaced. */
  seatsOf(owners: readonly OwnerKey[]): Seat[] {
    return this.#replaced
      .filter((it) => owners.some(({ key }) => key === it.publicKey))
      .flatMap((it) => [
        { name: it.publicKey, approvers: it.approvers },
        ...it.seatsOf(it.approvers),
      ]);
  }

  get #replaced(): Account[] {
    return this.keys.filter((it) => it instanceof Account).filter((it) => it.owners.version > 0);
  }

  /** As many of its owners as must sign, or none if it signs for itself. */
  get approvers(): OwnerKey[] {
    const { version, threshold, keys } = this.owners;
    const given = this.keys.flatMap((key) => this.#find(publicKeyOf(key)) ?? []);
    return version === 0 ? [] : [...new Set([...given, ...keys])].slice(0, threshold).sort(byKey);
  }

  /**
   * The account as `replaceOwners` will leave it. A key that stays keeps what it has signed. Limited
   * keys are revoked, unless they are kept. If it has guardians, `keepGuardians` must be given: a
   * leaked key may have named them.
   *
   * @param threshold left out, as many must sign as now
   */
  withOwners(
    keys: readonly Holder[],
    threshold = this.ownersNeeded,
    { keepLimited, keepGuardians }: { keepLimited?: boolean; keepGuardians?: boolean } = {},
  ): Account {
    const { name, limited, guardians } = this.owners;
    demand(
      guardians === undefined || keepGuardians !== undefined,
      "the account has guardians, who could take it from its new owners. Set keepGuardians to true or false",
    );
    const version = this.owners.version + 1;
    const next = keys.map(publicKeyOf).map((key) => this.#find(key) ?? { key, serial: version });
    return new Account(
      {
        name,
        version,
        threshold,
        keys: next.sort(byKey),
        limited: keepLimited ? limited : [],
        ...(keepGuardians && guardians && { guardians }),
      },
      keys,
    );
  }

  /** The same with one more limited key. If it was one already, it starts afresh. */
  allowing(holder: Holder, limits: KeyLimits): Account {
    const [key, serial] = [publicKeyOf(holder), this.owners.version + 1];
    demand(this.#find(key) === undefined, `key ${key} is an owner, so no limit would bind it`);
    const payees = limits.payees === "any" ? "any" : limits.payees.map(toAddress);
    return this.#withLimited([...this.#limitedBut(key), { ...limits, payees, key, serial }]);
  }

  /** The same without a limited key. */
  revoking(holder: Holder): Account {
    const others = this.#limitedBut(publicKeyOf(holder));
    demand(others.length < this.owners.limited.length, "that is no limited key of this account");
    return this.#withLimited(others);
  }

  /** The same with other guardians, or with none if the list is empty. */
  withGuardians(holders: readonly Holder[], threshold: number, delayMs: number): Account {
    const { name, keys, limited } = this.owners;
    const version = this.owners.version + 1;
    const guardians = { serial: version, threshold, delayMs, keys: holders.map(publicKeyOf) };
    return new Account(
      {
        name,
        version,
        threshold: this.owners.threshold,
        keys,
        limited,
        ...(holders.length > 0 && { guardians }),
      },
      this.keys,
    );
  }

  /** The same in its next version. Like any change, that cancels a recovery. */
  renewed(): Account {
    return this.#withLimited([...this.owners.limited]);
  }

  /** An account as its guardians sign for it, to propose new owners. */
  static guarded(owners: Owners, holders: readonly Holder[]): Account {
    demand(owners.guardians !== undefined, "that account has no guardians");
    const { threshold, keys } = owners.guardians;
    return new Account(
      { ...owners, threshold, keys: keys.map((key) => ({ key, serial: 0 })) },
      holders,
      "guardians",
      owners.threshold,
    );
  }

  /** The account as a recovery will leave it. Nothing that any earlier key has signed holds. Of several owners, as many must sign as now, unless `threshold` is given. */
  recoveredBy(
    holders: readonly Holder[],
    threshold = holders.length === 1 ? 1 : this.ownersNeeded,
  ): Account {
    const version = this.owners.version + 1;
    const keys = holders.map((it) => ({ key: publicKeyOf(it), serial: version })).sort(byKey);
    return new Account({ ...this.owners, version, threshold, keys, limited: [] }, holders);
  }

  #limitedBut(key: PublicKey): LimitedKey[] {
    return this.owners.limited.filter((it) => it.key !== key);
  }

  #withLimited(limited: LimitedKey[]): Account {
    return new Account({ ...this.owners, version: this.owners.version + 1, limited }, this.keys);
  }

  #find(key: PublicKey): OwnerKey | undefined {
    return this.owners.keys.find((it) => it.key === key);
  }
}

function publicKeyOf(key: Holder): PublicKey {
  return typeof key === "string" ? parsePublicKey(key) : key.publicKey;
}

/** Who signed for an address at one height. */
export interface Control {
  readonly address: Hash;
  /** Absent if it still has its first key. */
  readonly owners: Owners | undefined;
  /** What is left of each allowance in the period of `timeMs`. An expired key has none. */
  readonly left: readonly {
    readonly key: PublicKey;
    readonly asset: Hash;
    readonly amount: bigint;
  }[];
  /** The owners whom its guardians have proposed, and from when those may take over. */
  readonly recovery?: { readonly next: Owners; readonly fromMs: number };
  readonly height: number;
  readonly timeMs: number;
}

/** Throws unless the proof was true. The caller checks whose it is, and its age. */
export function verifyOwners(proof: Uint8Array, committee: Committee): Certified<Control> {
  return Decoder.whole(proof, (from) => {
    from.version(VERSION, "the list of owners");
    const [address, record] = [from.hash(), from.bytes()];
    const digest = new Encoder().text("signer").hash(address).digest();
    const root = recordIn(from, SIGNER_FAMILY, digest, record.length > 0 ? record : undefined);
    const { stateRoot, height, timeMs } = committee.readCertified(from);
    demand(root === stateRoot, "the owners are not in their checkpoint");
    const held =
      record.length > 0
        ? Decoder.whole(record, (it) => readRecord(it, timeMs))
        : { owners: undefined, left: [] };
    return { address, ...held, height, timeMs, proof };
  });
}

function readRecord(from: Decoder, timeMs: number): Pick<Control, "owners" | "left" | "recovery"> {
  const address = from.hash();
  from.nat(); // its version
  const owners = Decoder.whole(from.bytes(), decodeOwners);
  const used = new Map(
    from.list(() => {
      const [id, periodMs, period, amount] = [from.hash(), from.nat(), from.nat(), from.tokens()];
      return [id, Math.floor(timeMs / periodMs) === period ? amount : 0n] as const;
    }),
  );
  from.list(() => [from.hash(), from.nat()]); // its deposits
  const [proposal, proposedMs] = [from.bytes(), from.nat()];
  const fromMs = proposedMs + (owners.guardians?.delayMs ?? 0);
  const left = owners.limited
    .filter((it) => timeMs <= it.untilMs)
    .flatMap((it) =>
      it.allowances.map(({ asset, amount }) => ({
        key: it.key,
        asset,
        amount: amount - (used.get(meterOf(address, it, asset)) ?? 0n),
      })),
    );
  return {
    owners,
    left,
    ...(proposal.length > 0 && {
      recovery: { next: Decoder.whole(proposal, decodeOwners), fromMs },
    }),
  };
}
