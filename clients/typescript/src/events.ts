import { checkHash, demand, Encoder, type Hash } from "./codec.js";
import type { Name } from "./deployment.js";
import type { Certified } from "./proofs.js";
import type { Receipt } from "./receipt.js";
import { toAddress } from "./text.js";

/** A purse's address in either form, an asset's id, a published name, or a deployment's own receipts. */
export type Subject = Hash | Name | { readonly deployment: Hash };

export interface News {
  readonly receipt: Certified<Receipt>;
  /** Pass it as `after` to go on from here, in any process and on any validator. */
  readonly cursor: string;
}

export function pathOf(subject: Subject): string {
  if (isDeployment(subject)) return `/v1/deployments/${checkHash(subject.deployment)}`;
  if (typeof subject === "string") return `/v1/purses/${toAddress(subject)}`;
  // A URL drops such a segment however it is escaped, and would then name something else.
  demand(!/^\.\.?$/.test(subject.label), `no URL can hold the label "${subject.label}"`);
  return `/v1/names/${toAddress(subject.publisher)}/${encodeURIComponent(subject.label)}`;
}

function isDeployment(subject: Subject): subject is { readonly deployment: Hash } {
  return typeof subject !== "string" && "deployment" in subject;
}

function topicOf(subject: Hash | Name): Hash {
  return typeof subject === "string"
    ? toAddress(subject)
    : new Encoder().hash(toAddress(subject.publisher)).text(subject.label).digest();
}

/** Anyone can emit to a topic that has the bytes of an id, so an id's key is marked. */
export function keyOf(subject: Subject): string {
  return isDeployment(subject) ? `id ${subject.deployment}` : topicOf(subject);
}

/** The validators' rule for whose histories have a receipt. */
export function keysOf(receipt: Receipt): string[] {
  const refusal = receipt.status === "refused" ? receipt.refusal : undefined;
  return [
    keyOf({ deployment: receipt.id }),
    ...[receipt, ...receipt.assets]
      .flatMap(({ debits, credits }) => [...debits, ...credits])
      .map(({ purse }) => purse),
    ...receipt.events.map(({ topic }) => topic),
    ...receipt.names.map(topicOf),
    ...receipt.assets.map(({ asset }) => asset),
    ...(refusal && "purse" in refusal && refusal.code !== "queue-full" ? [refusal.purse] : []),
  ];
}

export function isAbout(subject: Subject, receipt: Receipt): boolean {
  return keysOf(receipt).includes(keyOf(subject));
}
