// Whether a signature gives only fuel and deposit. See journal/bugs/sponsor-pays-bond.md.
import { keysOf, ownersBehind, signersBehind } from "./clauses.js";
import { hashOf } from "./codec.js";
import type { Intent } from "./deployment.js";
import { readHeader } from "./header.js";
import type { PublicKey } from "./key.js";

const SERVICE_VERSION = 3;

/** Whether a key signs for an owner of the purse that pays the fuel, and the caller is none. */
export function isSponsor(intent: Intent, key: PublicKey): boolean {
  return signersBehind(intent, key).some((signer) => sponsors(intent, signer));
}

function sponsors(intent: Intent, key: PublicKey): boolean {
  return owns(intent, 0, key) && !owns(intent, 0, intent.signers[0]);
}

/** What a key's signature would give beyond the fuel and the deposit, if anything. */
export function excess(intent: Intent, program: Uint8Array, key: PublicKey): string | undefined {
  return forEachSigner(intent, key, (signer) => asSponsor(intent, program, signer));
}

/** One signature counts for every account for which the intent lists its key. */
function forEachSigner(
  intent: Intent,
  key: PublicKey,
  more: (signer: PublicKey) => string | undefined,
): string | undefined {
  const signers = keysOf(intent).includes(key) ? signersBehind(intent, key) : [key];
  return signers.map(more).find((it) => it !== undefined);
}

function asSponsor(intent: Intent, program: Uint8Array, key: PublicKey): string | undefined {
  if (!owns(intent, 0, key)) return "this key signs for someone who does not own the paying purse";
  if (!sponsors(intent, key))
    return "the caller owns the paying purse, so it can speak for the sponsor";
  return useOf(intent, program, (purse) => owns(intent, purse, key));
}

/**
 * For whom else than those that are `meant` a key would sign, if anyone. It may sign for one account
 * that is not named, as its owner or guardian, and then give no more of its own than fuel and deposit.
 */
export function unmeantSigner(
  intent: Intent,
  program: Uint8Array,
  key: PublicKey,
  meant: readonly PublicKey[],
): PublicKey | undefined {
  const all = signersBehind(intent, key);
  const [other, ...more] = all.filter((it) => !meant.includes(it));
  if (other === undefined || more.length > 0) return other;
  const othersOnlySponsor = all.every(
    (it) =>
      it === other || (other === intent.signers[0] && asSponsor(intent, program, it) === undefined),
  );
  return othersOnlySponsor && ownersBehind(intent, other).some((it) => meant.includes(it))
    ? undefined
    : other;
}

/** Why the payer could put up more than so many tokens, if it could. */
export function overLimit({ ceiling }: Intent, tokensMax: bigint | null): string | undefined {
  return tokensMax === null || (ceiling !== undefined && ceiling <= tokensMax)
    ? undefined
    : `the sponsor signs only a deployment with a ceiling of at most ${tokensMax} tokens`;
}

/** Whether someone other than the caller pays, and the program draws nothing from that purse. */
export function asksOnlyFuel(intent: Intent, program: Uint8Array): boolean {
  const { purses, signers } = intent;
  return (
    !owns(intent, 0, signers[0]) &&
    readHeader(program).draws.every((purse) => purses[purse]?.address !== purses[0]?.address)
  );
}

/**
 * As {@link excess}, for a key in any role. Its owner is taken to mean a joint purse that it shares with the
 * first signer, and nothing else, since whoever wrote the deployment chose the roles.
 */
export function excessInAnyRole(
  intent: Intent,
  program: Uint8Array,
  key: PublicKey,
): string | undefined {
  return forEachSigner(intent, key, (signer) => inAnyRole(intent, program, signer));
}

function inAnyRole(intent: Intent, program: Uint8Array, key: PublicKey): string | undefined {
  if (sponsors(intent, key)) return asSponsor(intent, program, key);
  const [first] = intent.signers;
  const isJoint = (purse: number) =>
    (intent.purses[purse]?.threshold ?? 0) > 1 && owns(intent, purse, first);
  if (first === key && intent.change)
    return "it replaces the owners of an account that this key signs for";
  if (first === key) return "this key is the caller, so the program speaks for it";
  const isOwn = (purse: number) => owns(intent, purse, key) && !isJoint(purse);
  return intent.purses.some((_, purse) => isOwn(purse)) ? useOf(intent, program, isOwn) : undefined;
}

function useOf(
  intent: Intent,
  program: Uint8Array,
  isOwn: (purse: number) => boolean,
): string | undefined {
  if (hashOf(program) !== intent.program)
    return "its program is not attached, so what it draws is unknown";
  // A draw that calls itself fuel counts too: the checker lets it be paid out like any stack.
  const drawn = readHeader(program).draws.find(isOwn);
  if (drawn === undefined) {
    const { signers } = intent;
    if (isOwn(0) && signers.length > 1 && signers.every((key) => owns(intent, 0, key)))
      return "all who sign own the paying purse, so the program speaks for it";
    // A service or an atomic block may speak for any purse but the payer, with no draw.
    const canSpeak =
      program[0] === SERVICE_VERSION && intent.purses.some((_, purse) => purse > 0 && isOwn(purse));
    return canSpeak ? "the program can speak for a purse of the sponsor's" : undefined;
  }
  return drawn === 0
    ? "the program draws on payer, which is the sponsor's purse"
    : "a purse that the program draws on is the sponsor's";
}

function owns({ purses }: Intent, purse: number, key: PublicKey | undefined): boolean {
  return purses[purse]?.keys.some((owner) => owner === key) ?? false;
}
