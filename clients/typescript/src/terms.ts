import { equalBytes } from "@noble/curves/utils.js";
import { Decoder, demand, Encoder, type Hash, hashOf } from "./codec.js";
import { type Data, decodeArguments } from "./data.js";
import { decodeIntent, type Intent } from "./deployment.js";
import { readHeader } from "./header.js";
import type { Json } from "./json.js";
import { Purse } from "./purse.js";

/** What a running contract was deployed with. */
export interface Terms {
  readonly deployment: Hash;
  /** The hash of its code. Compare it with that of a `Program` built from source you trust. */
  readonly program: Hash;
  /** Its author's word. This package has no prover: `tollgate terms` checks it against the code. */
  readonly uncheckedSource: string;
  /** Their addresses. The first is the deployer. */
  readonly signers: readonly Hash[];
  /** By their parameters' names. Absent, as `intent` is, if it began before rules 6. */
  readonly arguments?: Readonly<Record<string, Data>>;
  /** All that was signed. It hashes to `deployment`. */
  readonly intent?: Intent;
  /** The deployment whose code now answers its calls, if it has been upgraded. */
  readonly upgrade?: Hash;
  /** For a service, who can now replace its code, and so take all that it holds. */
  readonly admin?: Hash;
  /** The program that will replace that code, once its notice has passed. */
  readonly posted?: Hash;
}

/** Takes nothing from the readable copy that the hashed bytes can tell. */
export function readTerms(json: Json, deployment: Hash): Terms {
  const code = json.get("code").base64();
  const program = hashOf(code);
  const uncheckedSource = json.get("program").get("source").text();
  const tail = new Encoder().text(uncheckedSource).toBytes();
  demand(equalBytes(tail, code.subarray(-tail.length)), "the program has another source");
  const upgrade = json.find("upgrade")?.hash();
  const admin = json.find("upgradable")?.get("admin").hash();
  const posted = json.find("upgradable")?.find("posted")?.get("program").hash();
  const outline = {
    deployment,
    program,
    uncheckedSource,
    ...(upgrade && { upgrade }),
    ...(admin && { admin }),
    ...(posted && { posted }),
  };
  const signed = json.find("intent")?.base64();
  if (signed === undefined)
    return {
      ...outline,
      signers: json
        .get("signers")
        .list()
        .map((each) => each.hash()),
    };
  demand(
    Encoder.tagged("D").raw(signed).digest() === deployment,
    "the terms are another deployment's",
  );
  const intent = Decoder.whole(signed, decodeIntent);
  demand(intent.program === program, "the program is not the one that was signed");
  const values = decodeArguments(intent.arguments);
  return {
    ...outline,
    signers: intent.signers.map((publicKey) => Purse.of({ publicKey }).address),
    arguments: Object.fromEntries(
      readHeader(code).parameters.map(({ name }, i) => [name, values[i] ?? null]),
    ),
    intent,
  };
}

/** What validators must agree on. The rest follows from it. */
export function gistOfTerms(terms: Terms): string {
  const { deployment, program, uncheckedSource, signers, intent } = terms;
  const changes = [terms.upgrade, terms.admin, terms.posted];
  return JSON.stringify([deployment, program, uncheckedSource, signers, !intent, changes]);
}
