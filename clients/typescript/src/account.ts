import { Decoder, demand, Encoder, type Hash } from "./codec.js";
import { recordIn } from "./assets.js";
import type { Seat } from "./clauses.js";
import type { Committee } from "./committee.js";
import type { PublicKey, Signer } from "./key.js";
import { byKey, checkOwners, decodeOwners, type OwnerKey, type Owners } from "./owners.js";
import { type Certified, VERSION } from "./proofs.js";
import { Purse } from "./purse.js";
import { parsePublicKey } from "./text.js";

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
   */
  constructor(
    readonly owners: Owners,
    readonly keys: readonly Holder[],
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
    return new Account({ name, version: 0, threshold: 1, keys: [{ key: name, serial: 0 }] }, [key]);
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

  /** The account as `replaceOwners` will leave it. A key that stays keeps what it has signed. */
  withOwners(keys: readonly Holder[], threshold = 1): Account {
    const version = this.owners.version + 1;
    const next = keys.map(publicKeyOf).map((key) => this.#find(key) ?? { key, serial: version });
    return new Account({ name: this.publicKey, version, threshold, keys: next.sort(byKey) }, keys);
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
    const owners = record.length > 0 ? Decoder.whole(record, ownersInRecord) : undefined;
    return { address, owners, height, timeMs, proof };
  });
}

function ownersInRecord(from: Decoder): Owners {
  from.hash(); // its address
  from.hash(); // its depositor
  from.nat(); // its version
  return Decoder.whole(from.bytes(), decodeOwners);
}
