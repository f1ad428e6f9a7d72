/**
 * A client of a Tollgate network. Tokens are always `bigint`. No receipt or balance leaves this
 * package before it has been verified against the committee in the network file.
 */
export {
  type Asset,
  type AssetAccount,
  type AssetBalances,
  assetId,
  verifyAssets,
} from "./assets.js";
export { Account, type Control, verifyOwners } from "./account.js";
export type { KeyLimits, LimitedKey } from "./limits.js";
export type { Guardians, OwnerKey, Owners } from "./owners.js";
export { changeProgram, finishRecovery, replaceOwners } from "./replace-owners.js";
export type { Bindings } from "./bindings.js";
export { Client, type Fate, type Options } from "./client.js";
export { type Hash, MalformedError } from "./codec.js";
export { Committee } from "./committee.js";
export { address, type Data } from "./data.js";
export {
  Deployment,
  type Import,
  type Intent,
  type Name,
  SPONSORED_TOKENS,
  type Window,
} from "./deployment.js";
export type { News, Subject } from "./events.js";
export type { Held, PageHeight, When } from "./heights.js";
export type { History } from "./history.js";
export { p256Signer, type PublicKey, type Signer, SigningKey } from "./key.js";
export { Passkey, type SavedPasskey } from "./passkey.js";
export { type AssetFlow, type Item, itemsOf, TOKEN } from "./items.js";
export type { Method, MethodCall } from "./method.js";
export { type Domain, type Network, parseNetwork, type Validator } from "./network.js";
export { type Particulars, type SignedBytes, verifyParticulars } from "./particulars.js";
export { ApiError, type ErrorCode } from "./problem.js";
export { type Call, Program, type Sort } from "./program.js";
export {
  type Balance,
  type Certified,
  formOf,
  type ReceiptForm,
  verifyBalance,
  verifyReceipt,
} from "./proofs.js";
export type { Cut } from "./proved-cuts.js";
export { type ProvedRows, verifyRows } from "./row-proof.js";
export { hasEarlier, type Run } from "./run.js";
export type { Row, RowsQuery, ServiceAnswer } from "./service.js";
export type { ContractState, Field, StateQuery } from "./state.js";
export type { Terms } from "./terms.js";
export { type Owner, Purse } from "./purse.js";
export {
  type Amount,
  type Event,
  eventsFrom,
  type Fault,
  type FinalReceipt,
  isFinal,
  type NoRoomReason,
  noRoomReason,
  type Receipt,
  type Refusal,
} from "./receipt.js";
export {
  type Payment,
  payment,
  paymentProgram,
  type Reference,
  referencesOf,
} from "./references.js";
export type { Input, Output } from "./shapes.js";
export {
  type Address,
  checkAddress,
  formatAddress,
  formatPublicKey,
  parseAddress,
  parsePublicKey,
} from "./text.js";
export type { Ending, Outcome, TypedCall } from "./typed-call.js";
export type { CallOptions, Service, Table, TableQuery } from "./typed-service.js";
export { type KeyPair, WebKey } from "./web-key.js";
