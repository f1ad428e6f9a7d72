import { Decoder, demand, Encoder, type Hash } from "./codec.js";
import type { Committee } from "./committee.js";
import type { Name } from "./deployment.js";
import { TOKEN } from "./items.js";
import type { Json } from "./json.js";
import { type Certified, readWay, VERSION } from "./proofs.js";

export const ASSETS_MAX = 100;
const RECORDS_CHILD = 1;
const SERVICE_RECORDS = 6;
const ACCOUNT_FAMILY = "0d";

/** What one purse has of one asset. */
export interface AssetAccount {
  readonly address: Hash;
  readonly asset: Hash;
  readonly balance: bigint;
  /** In services, in stacks whose home is the purse. */
  readonly held: bigint;
  readonly isFrozen: boolean;
}

/** Some accounts at one height, in the order of their assets' ids. */
export interface AssetBalances {
  readonly accounts: readonly AssetAccount[];
  /** Whether the purse has assets after these. The proof does not cover this. */
  readonly more: boolean;
  readonly height: number;
  readonly timeMs: number;
}

/** Anyone can issue an asset of any name, so know it by its id, or by its service's publisher. */
export interface Asset {
  readonly id: Hash;
  readonly name: string;
  /** Whether its issuer can stop any purse from paying it or being paid it. */
  readonly isFreezable: boolean;
  readonly service: Name;
  /** That service's own address. */
  readonly issuer: Hash;
  readonly supply: bigint;
  /** The part of the supply that is in services. */
  readonly held: bigint;
  readonly height: number;
}

/** The id of the asset that a service declares under a name. `pin` is the service's deployment. */
export function assetId(pin: Hash, name: string): Hash {
  return new Encoder().text("asset").hash(pin).text(name).digest();
}

export function readAsset(json: Json): Asset {
  const [name, service] = [json.get("name").text(), json.get("service")];
  const exact = (field: string) =>
    BigInt(json.find("exact")?.find(field)?.text() ?? json.get(field).nat());
  return {
    id: assetId(json.get("deployment").hash(), name),
    name,
    isFreezable: json.get("isFreezable").bool(),
    service: { publisher: service.get("publisher").hash(), label: service.get("label").text() },
    issuer: json.get("issuer").hash(),
    supply: exact("supply"),
    held: exact("held"),
    height: json.get("height").nat(),
  };
}

/** The accounts in a proof. Throws unless they were true. The caller checks whose, and their age. */
export function verifyAssets(proof: Uint8Array, committee: Committee): Certified<AssetBalances> {
  return Decoder.whole(proof, (from) => {
    from.version(VERSION, "the list of assets");
    const claims = from.list(readAccount, ASSETS_MAX);
    const more = from.bool();
    const { stateRoot, height, timeMs } = committee.readCertified(from);
    demand(
      claims.every(({ root }) => root === stateRoot),
      "an account is not in its checkpoint",
    );
    return { accounts: claims.map(({ account }) => account), more, height, timeMs, proof };
  });
}

/** An empty account is proved by a leaf that lacks it. */
function readAccount(from: Decoder): { account: AssetAccount; root: Hash } {
  const [[account], record] = from.withBytes(
    () =>
      [
        {
          asset: from.hash(),
          address: from.hash(),
          balance: from.tokens(),
          held: from.tokens(),
          isFrozen: from.bool(),
        },
        from.hash(), // its depositor
      ] as const,
  );
  const { asset, address, balance, held, isFrozen } = account;
  const digest = new Encoder().text("balance").hash(asset).hash(address).digest();
  const isEmpty = balance === 0n && held === 0n && !isFrozen;
  demand(asset !== TOKEN, "an account is not in its leaf");
  return { account, root: recordIn(from, ACCOUNT_FAMILY, digest, isEmpty ? undefined : record) };
}

/** Reads the way to a record, or to where it would be, and returns the state root that it gives. */
export function recordIn(from: Decoder, family: string, digest: Hash, record?: Uint8Array): Hash {
  // The family's byte pushes out the last of the digest's first eight.
  const recordKey = family + digest.slice(0, 14) + digest.slice(16);
  const named = (out: Encoder) => out.u8(SERVICE_RECORDS).hash(recordKey).fixed64(0n);
  const { value, root } = readWay(
    from,
    RECORDS_CHILD,
    named(new Encoder()).digest(),
    () => from.hash(),
    (out, it) => out.hash(it),
  );
  const blob = record && named(new Encoder().bool(false)).raw(record).digest();
  demand(value === blob, "an account is not in its leaf");
  return root;
}
