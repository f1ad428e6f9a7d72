import { utf8 } from "@scure/base";
import { type Decoder, demand, Encoder, type Hash } from "./codec.js";
import { Json } from "./json.js";
import type { PublicKey } from "./key.js";
import { parsePublicKey, toAddress, toPublicKey } from "./text.js";

const KEYS_MAX = 32;
const LABEL_BYTES_MAX = 64;

/**
 * A `tgpub1…`, or a key such as a {@link SigningKey}. Hexadecimal is refused: no one could spend a
 * purse whose key has a slip in it.
 */
export type Owner = string | { readonly publicKey: PublicKey };

/** Keys that a program has read or derived. */
export const ownersWith = (keys: readonly PublicKey[]): Owner[] =>
  keys.map((publicKey) => ({ publicKey }));

interface SoleSpender {
  readonly hash: Hash;
  readonly imports: readonly string[];
  readonly isUnseen?: true;
}

/** A purse that is read exists already, and must stay open to its owners whatever it is bound to. */
const asStored = (hash?: Hash): SoleSpender | undefined =>
  hash === undefined ? undefined : { hash, imports: [], isUnseen: true };

/** Who may spend at an address: any `threshold` of the keys. The address is the hash of this. */
export class Purse {
  readonly keys: readonly PublicKey[];
  readonly address: Hash;
  /** The only program that may spend it, if there is one. */
  readonly program: Hash | undefined;
  readonly #isProgramUnseen: boolean;

  /** @param only the only `Program` that may spend it. Each deployment chooses the imports, so it may have none */
  constructor(
    readonly threshold: number,
    keys: readonly Owner[],
    readonly label = "",
    only?: SoleSpender,
  ) {
    demand(
      only === undefined || typeof only === "object",
      "give the Program that may spend the purse, not its hash",
    );
    demand(
      !only?.imports.length,
      "a purse cannot be bound to a program that has an import, since whoever spends it could put their own code in the import's place. Keep the tokens in a service whose method checks the caller and pays. To spend such a purse that an earlier release made, give its file",
    );
    this.program = only?.hash;
    this.#isProgramUnseen = only?.isUnseen ?? false;
    this.keys = keys
      .map((key) => (typeof key === "string" ? parsePublicKey(key) : toPublicKey(key.publicKey)))
      .sort();
    demand(keys.length <= KEYS_MAX, `a purse has at most ${KEYS_MAX} keys`);
    demand(new Set(this.keys).size === keys.length, "a purse lists each key once");
    demand(threshold >= 1 && threshold <= keys.length, "a purse needs from one to all of its keys");
    demand(utf8.decode(label).length <= LABEL_BYTES_MAX, "a purse's label has at most 64 bytes");
    const policy = this.#encodePolicy(Encoder.tagged("P"), []).digest();
    this.address = Encoder.tagged("A").hash(policy).text(label).digest();
  }

  /** A key's main purse. Its address also names the key as a caller and as a publisher. */
  static of(owner: Owner): Purse {
    return new Purse(1, [owner]);
  }

  /**
   * Reads the text of a file from `tollgate purse new`.
   *
   * @param only the `Program` that it is bound to, if it is to be paid
   */
  static parse(text: string, only?: SoleSpender): Purse {
    const json = Json.parseFile(text, "tollgate-purse");
    const program = json.find("program")?.hash();
    demand(only === undefined || only.hash === program, "the purse is not bound to that program");
    const purse = new Purse(
      json.get("threshold").nat(),
      ownersWith(
        json
          .get("keys")
          .list()
          .map((key) => key.text()),
      ),
      json.get("label").text(),
      only ?? asStored(program),
    );
    for (const said of [json.get("address"), json.find("payTo")]) {
      demand(!said || purse.address === toAddress(said.text()), "the purse file was changed");
    }
    return purse;
  }

  static decode(from: Decoder, signers: readonly PublicKey[]): Purse {
    const threshold = from.nat();
    const keys = from.list(() => from.tag([null, ...signers]) ?? from.hash());
    const program = from.bool() ? from.hash() : undefined;
    return new Purse(threshold, ownersWith(keys), from.text(), asStored(program));
  }

  encode(out: Encoder, signers: readonly PublicKey[]): Encoder {
    return this.#encodePolicy(out, signers).text(this.label);
  }

  /** Its address, for a payment. Earlier releases bound purses to programs with imports, which bind no one. */
  payee(): Hash {
    demand(
      !this.#isProgramUnseen,
      "that purse is bound to a program. If that has an import, the purse's key alone can take all that it holds. Give Purse.parse the Program too, or give the purse's tg1… to pay it unchecked",
    );
    return this.address;
  }

  allows(signers: readonly PublicKey[], program: Hash): boolean {
    const signing = this.keys.filter((key) => signers.includes(key));
    return signing.length >= this.threshold && (this.program ?? program) === program;
  }

  /** A key that is among the signers takes one byte, its position there counted from 1. */
  #encodePolicy(out: Encoder, signers: readonly PublicKey[]): Encoder {
    out.nat(this.threshold).list(this.keys, (key) => {
      const position = signers.indexOf(key) + 1;
      out.nat(position);
      if (position === 0) out.hash(key);
    });
    return this.program === undefined ? out.bool(false) : out.bool(true).hash(this.program);
  }
}
