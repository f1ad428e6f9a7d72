import { hex } from "@scure/base";
import { Account } from "./account.js";
import { seatsClause } from "./clauses.js";
import { demand } from "./codec.js";
import { Deployment } from "./deployment.js";
import type { Domain } from "./network.js";
import { newcomersOf } from "./owners.js";
import { type Call, Program, signedAtHand } from "./program.js";

/** The only program that goes with a change of owners. `vectors/ledger.json` pins it. */
const EMPTY_BLOCK =
  "03000105706179657200000000000000000000000000000009000002000b001100000f00000000";

/** For a co-signer's `checked`. It does nothing, so look at the intent's `change`. */
export function changeProgram(): Program {
  return Program.ofBlock(hex.decode(EMPTY_BLOCK));
}

type Change = Omit<Call, "signers" | "arguments" | "imports">;

/**
 * A deployment that makes `next` of an account, from the cut after its own. Each new key must sign
 * it, so a mistyped one locks no one out. The `SigningKey`s of both sign now.
 *
 * @param next from `account.withOwners`, or a like method. If `account` is from `Account.guarded`, this only
 *   proposes it: take it from `recoveredBy`, and name a `payer` that is not the account
 */
export function replaceOwners(
  network: Domain,
  account: Account,
  next: Account,
  call: Change = {},
): Deployment {
  demand(
    next.publicKey === account.publicKey && next.owners.version === account.owners.version + 1,
    "the next owners must come from account.withOwners, or a like method",
  );
  demand(account.role !== "limited", "only owners change keys");
  return change(network, account, next, call);
}

/** Makes `next` of an account, once the delay after its guardians' proposal is over. */
export function finishRecovery(network: Domain, next: Account, call: Change = {}): Deployment {
  return change(network, new Account(next.owners, next.keys, "successors"), next, call);
}

function change(network: Domain, account: Account, next: Account, call: Change): Deployment {
  const bytes = hex.decode(EMPTY_BLOCK);
  const { intent } = changeProgram().call(network, { ...call, signers: [account] });
  const seats = seatsClause([...(intent.seats ?? []), ...next.seatsOf(newcomersOf(next.owners))]);
  return signedAtHand(
    Deployment.unsigned({ ...intent, change: next.owners, ...seats }, bytes),
    bytes,
    [account, next],
  );
}
