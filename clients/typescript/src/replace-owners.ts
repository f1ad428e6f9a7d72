import { hex } from "@scure/base";
import type { Account } from "./account.js";
import { seatsClause } from "./clauses.js";
import { demand } from "./codec.js";
import { Deployment } from "./deployment.js";
import type { Domain } from "./network.js";
import { newcomersOf } from "./owners.js";
import { type Call, Program, signedAtHand } from "./program.js";

/** The only program that goes with a change of owners. `vectors/ledger.json` pins it. */
const EMPTY_BLOCK =
  "03000105706179657200000000000000000000000000000009000002000b001100000f00000000";

/**
 * A deployment that makes `next` of an account, from the cut after its own. Each new key must sign
 * it, so a mistyped one locks no one out. The `SigningKey`s of both sign now.
 *
 * @param next from `account.withOwners`, `allowing` or `revoking`
 */
export function replaceOwners(
  network: Domain,
  account: Account,
  next: Account,
  call: Omit<Call, "signers" | "arguments" | "imports"> = {},
): Deployment {
  demand(
    next.publicKey === account.publicKey && next.owners.version === account.owners.version + 1,
    "the next owners must come from account.withOwners, allowing or revoking",
  );
  demand(!account.isLimited, "only owners change keys");
  const bytes = hex.decode(EMPTY_BLOCK);
  const { intent } = Program.ofBlock(bytes).call(network, { ...call, signers: [account] });
  const seats = seatsClause([...(intent.seats ?? []), ...next.seatsOf(newcomersOf(next.owners))]);
  return signedAtHand(Deployment.unsigned({ ...intent, change: next.owners, ...seats }, bytes), [
    account,
    next,
  ]);
}
