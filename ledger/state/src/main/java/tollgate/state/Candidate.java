package tollgate.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Tariff;
import tollgate.machine.Accepted;
import tollgate.machine.Deposit;
import tollgate.machine.KeptId;
import tollgate.machine.Machine;
import tollgate.machine.Need;
import tollgate.machine.Publication;
import tollgate.merge.Claim;
import tollgate.merge.Demand;
import tollgate.protocol.Amount;
import tollgate.protocol.Authorized;
import tollgate.protocol.Call;
import tollgate.protocol.Circles;
import tollgate.protocol.Import;
import tollgate.protocol.Owners;
import tollgate.protocol.Purse;
import tollgate.protocol.Refusal;
import tollgate.protocol.Role;
import tollgate.protocol.Surcharge;
import tollgate.runtime.DirectCall;
import tollgate.runtime.KeyEffect;

/**
 * A deployment before the merge.
 *
 * @param need absent for a direct call, whose proof tells its room
 * @param ready present for a direct call
 * @param demand the proved demand, with the deposit. Its {@link Allowances} follow, and its {@link
 *     AssetDraws} come last
 * @param origin absent if an earlier cut brought it
 */
record Candidate(
    Call call,
    @Nullable Need need,
    @Nullable DirectCall ready,
    List<Wanted> imports,
    Deposit deposit,
    Demand demand,
    Wait waited,
    @Nullable Origin origin)
    implements Claim {
  // A delayed candidate is examined again in every cut and pays nothing, so each thing to look up
  // takes room in the queue as well.
  private static final int LOOKUP_BYTES = 2048;
  private static final int LOOKUPS_PER_OPEN_NAME = 8;

  // It waits decoded, which takes up to 36 times its bytes.
  private static final int DECODED_BYTES = 16;

  record Origin(int lane, Authorized entry) {}

  /**
   * How it has waited.
   *
   * @param cuts how many have delayed it
   * @param sinceMs the time of the cut that brought it
   * @param isQueued whether it has had a first receipt, and so is marked as judged and cannot
   *     expire
   * @param lane the one that brought it, if it has waited. Rules 8 forget that of the delayed
   */
  record Wait(long cuts, long sinceMs, boolean isQueued, int lane) {
    static Wait none(long timeMs) {
      return new Wait(0, timeMs, false, 0);
    }
  }

  static @Nullable Need needOf(Call call, Machine machine) {
    return call.isDirect() ? null : machine.needOf(call.instance(), call.intent()::toBytes);
  }

  /** Only a service keeps its intent. */
  static DirectCall directCall(Call call, Hash id) {
    Bytes kept = call.program().program().service() == null ? Bytes.EMPTY : call.intent().toBytes();
    DirectCall ready =
        new DirectCall(id, call.instance(), call.caller(), pinsOf(call.intent().imports()), kept);
    Optional<Owners> change = call.intent().change();
    if (call.intent().role() == Role.GUARDIANS) {
      return ready.with(new KeyEffect.Proposal(change.orElseThrow().toRecord(call.payer())));
    }
    if (change.isPresent()) {
      Owners next = change.get();
      return ready.with(
          new KeyEffect.Change(
              next.toRecord(call.payer()),
              next.addedUnitsMax(),
              records ->
                  Circles.lackIn(
                      next, it -> records.apply(Purse.of(it).address()).map(Owners::bareIn))));
    }
    return call.intent().isLimited() ? ready.with(Allowances.useBy(call)) : ready;
  }

  private static List<Hash> pinsOf(List<Import> imports) {
    if (imports.size() <= 1) {
      return imports.isEmpty() ? List.of() : List.of(imports.get(0).pin());
    }
    return imports.stream().map(Import::pin).toList();
  }

  /** The part of its demand that is tokens. */
  List<Amount> debits() {
    List<Amount> all = demand.amounts();
    return call.drawsAssets() || call.intent().isLimited()
        ? all.subList(0, call.instance().demand().size())
        : all;
  }

  /**
   * Why it asks more of its payer than was signed for, if it does, by a tag that all clients read.
   */
  @Nullable Refusal refusalByCeiling(Tariff tariff) {
    if (!call.hasCeiling()) {
      return null;
    }
    long tokens = askedOfPayer(tariff);
    return call.intent().letsPayerPutUp(tokens)
        ? null
        : new Refusal.NoRoom(
            "the "
                + tokens
                + " tokens that this asks of its payer under the signed ceiling of "
                + call.intent().ceiling().orElseThrow());
  }

  /** With the deposit for its id, which it put up when it was queued. */
  long askedOfPayer(Tariff tariff) {
    boolean hasKeptId =
        waited.isQueued() && call.intent().window().takesDepositAt(waited.sinceMs());
    long earlier = hasKeptId ? tariff.tokensFor(KeptId.UNITS) : 0;
    return Math.max(demand.tokens(0), demand.tokens(0) + earlier);
  }

  Candidate with(Deposit other) {
    return new Candidate(
        call, need, ready, imports, other, Pricing.demandOf(call, other.tokens()), waited, origin);
  }

  int lane() {
    return origin == null ? waited.lane() : origin.lane();
  }

  /** Whether it meets no other deployment, as a payment does. */
  boolean isIsolated() {
    return need != null && need.profile().isIsolated();
  }

  Surcharge surcharge() {
    return new Surcharge(deposit.tokens(), 0);
  }

  /** For one whose imports the merge has found. */
  List<Publication> publications(Imports known) {
    List<Publication> found = new ArrayList<>(imports.size());
    for (Wanted wanted : imports) {
      found.add(Objects.requireNonNull(known.published(wanted.key())));
    }
    return found;
  }

  /** Likewise. */
  Accepted accepted(Hash id, Imports known) {
    Hash company = call.intent().isJoint() ? call.parties().payer() : null;
    boolean isBound = false;
    for (Purse purse : call.intent().purses()) {
      isBound |= purse.policy().program() != null;
    }
    return new Accepted(
        id,
        call.instance(),
        publications(known),
        call.parties().signers(),
        company,
        isBound,
        deposit,
        call.intent()::toBytes);
  }

  @Override
  public Hash id() {
    return call.id();
  }

  @Override
  public long untilMs() {
    return waited.isQueued() ? Long.MAX_VALUE : call.untilMs();
  }

  @Override
  public long cutsWaited() {
    return waited.cuts();
  }

  @Override
  public int sizeBytes() {
    int opens = call.program().program().header().opens().size();
    int lookups =
        demand.size()
            + (need == null ? 0 : need.payees().size())
            + call.intent().imports().size()
            + LOOKUPS_PER_OPEN_NAME * opens;
    return LOOKUP_BYTES * lookups
        + DECODED_BYTES * (call.intent().arguments().length() + call.program().bytes().length);
  }
}
