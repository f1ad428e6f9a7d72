package tollgate.state;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.check.Instance;
import tollgate.merge.Ruling;
import tollgate.protocol.Amount;
import tollgate.protocol.Call;
import tollgate.protocol.LimitedKey;
import tollgate.protocol.Movements;
import tollgate.protocol.Refusal;
import tollgate.protocol.Remit;
import tollgate.runtime.KeyEffect;

/**
 * The allowances that one merge's candidates use. To the merge each is one more purse, so calls at
 * two validators cannot pass it together.
 */
final class Allowances {
  private record Allowance(Hash account, Hash asset, long left, long renewalMs) {}

  private final Signers signers;
  private final Map<Hash, Allowance> byMeter = new HashMap<>();

  /** The candidates' keys must have been found to sign for their accounts. */
  Allowances(Signers signers, List<Candidate> candidates, long timeMs) {
    this.signers = signers;
    if (signers.hasAnyChanged()) {
      candidates.stream()
          .map(Candidate::call)
          .filter(it -> it.intent().isLimited())
          .forEach(it -> read(it, timeMs));
    }
  }

  private void read(Call call, long timeMs) {
    LimitedKey key = signers.limitedKeyOf(call);
    long renewalMs = (timeMs / key.limits().periodMs() + 1) * key.limits().periodMs();
    List<Hash> assets = new ArrayList<>(List.of(Movements.TOKEN));
    call.instance().assetDemand().forEach(it -> assets.add(it.asset()));
    for (Hash asset : assets) {
      byMeter.computeIfAbsent(
          meterOf(call, asset),
          _ ->
              new Allowance(
                  call.caller(),
                  asset,
                  key.left(asset, signers.recordOf(call.caller()), timeMs),
                  renewalMs));
    }
  }

  /** The parts that a limited key adds to a call's demand. */
  static List<Amount> partsOf(Call call, long depositTokens) {
    List<Amount> parts = new ArrayList<>();
    drawsOf(call).forEach((meter, amount) -> parts.add(new Amount(meter, amount)));
    if (paysOwnFuel(call)) {
      parts.add(new Amount(meterOf(call, Movements.TOKEN), call.bound()));
      parts.add(new Amount(meterOf(call, Movements.TOKEN), depositTokens));
    }
    return parts;
  }

  static KeyEffect.Use useBy(Call call) {
    return new KeyEffect.Use(
        drawsOf(call), paysOwnFuel(call) ? meterOf(call, Movements.TOKEN) : Hash.ZERO);
  }

  /**
   * A direct call draws nothing from its payer as such, and all its other purses are the account's.
   */
  private static Map<Hash, Long> drawsOf(Call call) {
    Map<Hash, Long> draws = new LinkedHashMap<>();
    Instance instance = call.instance();
    int count = call.isDirect() ? call.program().program().header().draws().size() : 0;
    for (int i = 0; i < count; i++) {
      draws.merge(
          meterOf(call, instance.drawAsset(i)),
          instance.drawAmount(i),
          (a, b) -> a + b < 0 ? Long.MAX_VALUE : a + b);
    }
    draws.values().removeIf(it -> it == 0);
    return draws;
  }

  private static boolean paysOwnFuel(Call call) {
    return call.intent()
        .purses()
        .getFirst()
        .policy()
        .keys()
        .contains(call.intent().signers().getFirst());
  }

  private static Hash meterOf(Call call, Hash asset) {
    return LimitedKey.meterOf(call.caller(), call.intent().approversOf(0).getFirst(), asset);
  }

  boolean has(Hash meter) {
    return !byMeter.isEmpty() && byMeter.containsKey(meter);
  }

  /**
   * Puts in what is left of each. Anyone can pay tokens to a meter's id, and those do not count.
   */
  long[] correct(List<Hash> purses, long[] balances) {
    for (int i = 0; !byMeter.isEmpty() && i < balances.length; i++) {
      Allowance allowance = byMeter.get(purses.get(i));
      balances[i] = allowance == null ? balances[i] : allowance.left();
    }
    return balances;
  }

  /** Whether what is left of each is enough for a candidate alone. */
  boolean cover(Candidate candidate) {
    return !candidate.call().intent().isLimited()
        || candidate.demand().amounts().stream()
            .allMatch(
                it ->
                    !has(it.purse())
                        || it.tokens() <= Objects.requireNonNull(byMeter.get(it.purse())).left());
  }

  /** Why a candidate's key may not sign its program, whatever is left. */
  @Nullable Refusal refusalOf(Candidate candidate) {
    Call call = candidate.call();
    return byMeter.isEmpty() || !call.intent().isLimited()
        ? null
        : Remit.excess(call, signers.limitedKeyOf(call).limits())
            .map(why -> Signers.refusalFor("its limited key: " + why))
            .orElse(null);
  }

  List<Ruling> explained(List<Ruling> rulings) {
    return byMeter.isEmpty() ? rulings : Ruling.reworded(rulings, this::explain);
  }

  /** The merge's refusal, by a tag that all clients read. No purse is short, so it names none. */
  Refusal explain(Refusal refusal) {
    if (refusal instanceof Refusal.ShortOfFunds it && has(it.purse())) {
      Allowance allowance = Objects.requireNonNull(byMeter.get(it.purse()));
      String what =
          allowance.asset().equals(Movements.TOKEN) ? "tokens" : "of asset " + allowance.asset();
      return new Refusal.NoRoom(
          it.demand()
              + " "
              + what
              + " under its limited key's allowance, which has "
              + it.available()
              + " left until "
              + Instant.ofEpochMilli(allowance.renewalMs()));
    }
    return refusal instanceof Refusal.QueueFull(Hash meter) && has(meter)
        ? new Refusal.QueueFull(Objects.requireNonNull(byMeter.get(meter)).account())
        : refusal;
  }
}
