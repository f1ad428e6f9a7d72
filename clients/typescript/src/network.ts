import { demand, Encoder, type Hash } from "./codec.js";
import { proofsIn } from "./handovers.js";
import { Json } from "./json.js";

/** The network and epoch in which a signature holds. */
export interface Domain {
  readonly networkId: Hash;
  readonly epoch: number;
}

export interface Validator {
  /** The base URL of its API. */
  readonly api: string;
  readonly region: string;
  readonly voteKey: Uint8Array;
}

/** All that a client trusts, so get its file from someone whom you trust. */
export interface Network extends Domain {
  /** The first committee. */
  readonly validators: readonly Validator[];
  /** The proofs of the changes of committee that the file knows. */
  readonly handovers?: readonly Uint8Array[];
  /** The base URLs of the last of those committees, in order, if the file lists them. */
  readonly apis?: readonly string[];
}

/** Reads the text of a `network.json`. */
export function parseNetwork(text: string): Network {
  const json = Json.parseFile(text, "tollgate-network");
  const validators = json
    .get("validators")
    .list()
    .map((seat) => ({
      api: seat.get("api").text(),
      region: seat.get("region").text(),
      voteKey: seat.get("voteKey").hex(),
    }));
  demand(validators.length > 0, "a network has at least one validator");
  const entries = json.find("handovers")?.list();
  const handovers = entries && proofsIn(entries);
  const apis = json
    .find("addresses")
    ?.list()
    .map((each) => each.get("api").text());
  return {
    networkId: json.get("networkId").hash(),
    epoch: json.get("epoch").nat(),
    validators,
    ...(handovers && { handovers }),
    ...(handovers && apis && { apis }),
  };
}

/** The 32 bytes to sign in order to say `content` for one purpose, here and nowhere else. */
export function statement(domain: Domain, purpose: string, content: Hash): Uint8Array {
  const out = new Encoder().text(`tollgate/${purpose}`).hash(domain.networkId).nat(domain.epoch);
  return new Encoder().hash(out.hash(content).digest()).toBytes();
}

export function quorumOf(validators: readonly Validator[]): number {
  return Math.floor((2 * validators.length) / 3) + 1;
}
