import type { Client, Fate } from "./client.js";
import { demand } from "./codec.js";
import type { Deployment } from "./deployment.js";
import type { Signer } from "./key.js";
import type { Certified } from "./proofs.js";
import type { FinalReceipt } from "./receipt.js";
import { fromData, type Shape, spell } from "./shapes.js";

/** What a call's verified receipt says. Only one that was executed has changed the service. */
export type Ending<T> = { readonly receipt: Certified<FinalReceipt> } & Readonly<
  /**
   * With a `misfit`, it ran all the same, but a part of the value is not of the bindings' type and
   * stands as it came. An upgrade that adds a member to an enumeration does that.
   */
  | { kind: "executed"; value: T; misfit?: string }
  /** The message has the service's own text. */
  | { kind: "aborted"; message: string }
  /** The message is the code of the receipt's refusal. Nothing was charged. */
  | { kind: "refused"; message: string }
>;

export type Outcome<T> = Ending<T> | Exclude<Fate, { kind: "final" }>;

/** One call of a method. However often it is submitted, it runs at most once. */
export class TypedCall<T> {
  /** @param deployment signed by the `SigningKey`s that were given, but not yet by other signers */
  constructor(
    private readonly client: Client,
    readonly deployment: Deployment,
    private readonly signers: readonly Signer[],
    private readonly result: Shape,
  ) {}

  /**
   * With the signatures of all the keys that were given.
   *
   * @param deployment this call, once others have signed it
   */
  async signed(deployment = this.deployment): Promise<Deployment> {
    demand(deployment.id === this.deployment.id, "that deployment is another call");
    let signed = this.deployment.withSignaturesOf(deployment);
    for (const signer of this.signers) {
      if (signed.awaitedSigners.includes(signer.publicKey))
        signed = await signed.signedWith(signer);
    }
    return signed;
  }

  /** Signs it as {@link signed} does, and sends it. If it ends as `unknown`, submit it again. */
  async submit(deployment = this.deployment): Promise<Outcome<T>> {
    const signed = await this.signed(deployment);
    const awaited = signed.awaitedSigners;
    demand(awaited.length === 0, `the call is not yet signed by ${awaited.join(", ")}`);
    const fate = await this.client.submit(signed);
    return fate.kind === "final" ? this.#ending(fate.receipt) : fate;
  }

  /** Reads its receipt, for when someone else has submitted it. */
  endingIn(receipt: Certified<FinalReceipt>): Ending<T> {
    demand(receipt.id === this.deployment.id, "the receipt is another deployment's");
    return this.#ending(receipt);
  }

  /** The receipt may be that of the same call as other keys have signed it. */
  #ending(receipt: Certified<FinalReceipt>): Ending<T> {
    if (receipt.status === "refused")
      return { kind: "refused", message: receipt.refusal.code, receipt };
    if (receipt.status === "faulted")
      return { kind: "aborted", message: receipt.faults[0]?.message ?? "", receipt };
    // An empty result is not printed.
    if (spell(this.result) === "()") return { kind: "executed", value: null as T, receipt };
    // It has run and paid, so nothing may throw.
    const noted: { misfit?: string } = {};
    const value = fromData(this.result, receipt.outputData[0], (it) => (noted.misfit ??= it));
    return { kind: "executed", value: value as T, receipt, ...noted };
  }
}
