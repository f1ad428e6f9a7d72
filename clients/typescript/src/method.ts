import { callProgram, IMPORT } from "./call-program.js";
import { Decoder, demand, type Hash } from "./codec.js";
import type { Deployment, Import } from "./deployment.js";
import type { Json } from "./json.js";
import type { Domain } from "./network.js";
import { type Call, Program } from "./program.js";
import { readSignature, type Signature } from "./signature.js";

/**
 * A method of one service, to be called by name. A `Stack` argument is a number of tokens, drawn
 * from the purse `wallet`, which is also the caller. A stack in the result goes there, and the
 * output shows its count.
 */
export class Method {
  /** The block that makes the call. It is built here. */
  readonly program: Program;

  constructor(
    readonly service: Import,
    signature: Signature,
  ) {
    this.program = Program.ofBlock(callProgram(signature));
  }

  call(network: Domain, call: Omit<Call, "imports">): Deployment {
    return this.program.call(network, { ...call, imports: { [IMPORT]: this.service } });
  }
}

/** What validators must agree on. A plain contract has no methods. */
export interface Offer {
  readonly pin: Hash;
  /** The code that runs now. */
  readonly program: Hash;
  readonly methods: readonly Signature[] | undefined;
  readonly cells: readonly Readonly<Record<"name" | "type", string>>[];
  readonly tables: readonly Readonly<Record<"name" | "key" | "row", string>>[];
}

export function readOffer(json: Json): Offer {
  const program = json.find("upgradeProgram") ?? json.get("program");
  const service = program.find("service");
  const listed = service?.get("methods").list();
  return {
    pin: json.get("deployment").hash(),
    methods: listed?.map((each) => Decoder.whole(each.get("signature").base64(), readSignature)),
    program: program.get("hash").hash(),
    cells: (service?.get("cells").list() ?? []).map((each) => ({
      name: each.get("name").text(),
      type: each.get("type").text(),
    })),
    tables: (service?.get("tables").list() ?? []).map((each) => ({
      name: each.get("name").text(),
      key: each.get("key").text(),
      row: each.get("value").text(),
    })),
  };
}

export function signatureIn({ methods }: Offer, method: string): Signature {
  demand(methods !== undefined, "that name is no service's");
  const signature = methods.find(({ name }) => name === method);
  demand(signature !== undefined, `the service has no method ${method}`);
  return signature;
}
