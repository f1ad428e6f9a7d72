import { isBytes } from "@noble/hashes/utils.js";
import { equalBytes } from "@noble/curves/utils.js";
import { utf8 } from "@scure/base";
import { demand } from "./codec.js";
import { type Data, encodeArguments } from "./data.js";
import type { Import } from "./deployment.js";
import type { Json } from "./json.js";
import type { Domain } from "./network.js";

const NODE_BYTES = 8;
const ADVICE =
  "Run `tollgate build` again with your arguments as --arg, and the network as --dir. To sign it unchecked, set allowFaults";

/** Throws unless a call is among those for which `tollgate build` has checked its program. */
export function checkConditions(
  conditions: Json,
  network: Domain,
  given: ReadonlyMap<string, Data>,
  imports: ReadonlyMap<string, Import>,
): void {
  const refusal = conditions.find("refusal")?.text();
  demand(refusal === undefined, `${refusal ?? ""}. ${ADVICE}`);
  demand(
    (conditions.find("network")?.hash() ?? network.networkId) === network.networkId,
    `the program was checked for another network's supply. ${ADVICE}`,
  );
  for (const condition of conditions.get("arguments").list()) {
    demand(
      isMet(condition, given.get(condition.get("name").text()) ?? null),
      `the program was checked only for ${condition.get("text").text()}. ${ADVICE}`,
    );
  }
  for (const pair of conditions.get("apart").list()) {
    const names = pair.list().map((name) => name.text());
    demand(
      new Set(names.map((name) => imports.get(name)?.pin.toLowerCase())).size > 1,
      `${names.join(" and ")} are one deployment's, so a stranger's call would speak for the deployer`,
    );
  }
}

function isMet(condition: Json, value: Data): boolean {
  const least = condition.find("least")?.bigint();
  if (least !== undefined) {
    return typeof value === "bigint" && least <= value && value <= condition.get("most").bigint();
  }
  const encoded = condition.find("encoded")?.hex();
  return encoded
    ? equalBytes(encoded, encodeArguments([value]))
    : weightOf(value) <= (condition.find("weightMax")?.nat() ?? 0);
}

function weightOf(value: Data): number {
  if (typeof value === "string") return NODE_BYTES + utf8.decode(value).length;
  if (isBytes(value)) return NODE_BYTES + value.length;
  if (value === null || typeof value !== "object") return NODE_BYTES;
  if ("uri" in value) return weightOf(value.uri);
  if ("tuple" in value) return weightOf(value.tuple);
  if ("set" in value) return weightOf(value.set);
  const items = "length" in value ? value : value.map.flatMap(([key, item]) => [key, item]);
  return items.reduce<number>((sum, item) => sum + weightOf(item), NODE_BYTES);
}
