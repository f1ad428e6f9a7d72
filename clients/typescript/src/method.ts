import { isBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { ASSET_SUFFIX, callProgram, IMPORT, stacksOfAssets } from "./call-program.js";
import { checkHash, Decoder, demand, type Hash } from "./codec.js";
import type { Deployment, Import } from "./deployment.js";
import { TOKEN } from "./items.js";
import type { Json } from "./json.js";
import type { Domain } from "./network.js";
import { type Call, Program } from "./program.js";
import { readSignature, type Signature } from "./signature.js";

export interface MethodCall extends Omit<Call, "imports"> {
  /** A stack's asset, by its name. It is needed unless it is the token. If it is wrong, the call aborts. */
  readonly assets?: Readonly<Record<string, Hash>>;
}

/**
 * A method of one service, to be called by name. A `Stack` argument is an amount, drawn
 * from the purse `wallet`, which is also the caller. A stack in the result goes there, and the
 * output shows its count.
 */
export class Method {
  /** The block that makes the call. It is built here. */
  readonly program: Program;

  /** The asset that the service wants for each stack, by name, unless it can only be the token. */
  readonly assets: Readonly<Record<string, Hash>>;

  constructor(
    readonly service: Import,
    offer: Offer,
    method: string,
  ) {
    const signature = signatureIn(offer, method);
    this.assets = Object.fromEntries(
      stacksOfAssets(signature).map(({ name }) => {
        const stack = offer.stacks.find((it) => it.method === method && it.parameter === name);
        demand(stack !== undefined, `the validators do not say which asset ${name} is of`);
        return [name, stack.asset];
      }),
    );
    this.program = Program.ofBlock(callProgram(signature));
  }

  call(network: Domain, call: MethodCall): Deployment {
    for (const [name, id] of Object.entries(this.assets)) {
      const given = call.assets?.[name] ?? call.arguments?.[name + ASSET_SUFFIX];
      demand(
        id === TOKEN || typeof given === "string" || isBytes(given),
        `${name} is not of tokens. To pay in the asset that the service wants, add assets: { ${name}: "${id}" }`,
      );
    }
    const assets = Object.entries({ ...this.assets, ...call.assets }).map(
      ([name, id]) => [name + ASSET_SUFFIX, hex.decode(checkHash(id))] as const,
    );
    return this.program.call(network, {
      ...call,
      arguments: { ...Object.fromEntries(assets), ...call.arguments },
      imports: { [IMPORT]: this.service },
    });
  }
}

/** What validators must agree on. A plain contract has no methods. */
export interface Offer {
  readonly pin: Hash;
  /** The code that runs now. */
  readonly program: Hash;
  /** Its author's word. */
  readonly source: string;
  readonly methods: readonly Signature[] | undefined;
  readonly stacks: readonly Readonly<Record<"method" | "parameter" | "asset", string>>[];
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
    source: program.get("source").text(),
    stacks: (json.find("stacks")?.list() ?? []).map((each) => ({
      method: each.get("method").text(),
      parameter: each.get("parameter").text(),
      asset: each.get("asset").hash(),
    })),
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

function signatureIn({ methods }: Offer, method: string): Signature {
  demand(methods !== undefined, "that name is no service's");
  const signature = methods.find(({ name }) => name === method);
  demand(signature !== undefined, `the service has no method ${method}`);
  return signature;
}
