package tollgate.protocol;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Data;

/**
 * A text that came with a payment, such as an invoice's number. It is an event {@code ("reference",
 * asset, amount, text)} to the payee. Any code can emit that, so it counts only if the receipt has
 * payments to match.
 *
 * @param emitter the deployment whose code gave it
 * @param payer present only if the payer itself gave it: one purse paid, and the very deployment
 *     that emitted drew the money from that purse. Otherwise it is only the emitter's word
 */
public record Reference(
    Hash payee, Hash asset, long amount, String text, Hash emitter, @Nullable Hash payer) {
  /** The text of a reference. */
  public static final int TEXT_BYTES_MAX = 140;

  static final Data TAG = new Data.Text("reference");
  private static final String START = "(\"reference\",";

  private record Group(Hash payee, Hash asset, Hash emitter) {}

  /** In the order of their events, but that each emitter's for one balance stand together. */
  static List<Reference> of(Receipt receipt) {
    Map<Group, List<Reference>> claimed = new LinkedHashMap<>();
    for (Effects.Event event : receipt.effects().events()) {
      claimIn(event, receipt.effects())
          .ifPresent(
              it ->
                  claimed
                      .computeIfAbsent(
                          new Group(it.payee, it.asset, it.emitter), _ -> new ArrayList<>())
                      .add(it));
    }
    if (claimed.isEmpty()) {
      return List.of();
    }
    Map<Account, List<Item>> payments =
        receipt.items().stream()
            .filter(it -> it.kind() == Item.Kind.PAYMENT && it.amount() > 0)
            .collect(Collectors.groupingBy(it -> new Account(it.asset(), it.purse())));
    List<Reference> all = new ArrayList<>();
    claimed.forEach(
        (group, claims) ->
            all.addAll(
                borneOut(
                    claims,
                    payments.getOrDefault(new Account(group.asset, group.payee), List.of()),
                    receipt)));
    return all;
  }

  /** Whether an item, of the payee's or of a payer's, is a payment that this may speak of. */
  public boolean concerns(Item item) {
    Hash from = item.amount() > 0 ? item.counterparty() : item.purse();
    Hash to = item.amount() > 0 ? item.purse() : item.counterparty();
    return item.kind() == Item.Kind.PAYMENT
        && item.asset().equals(asset)
        && payee.equals(to)
        && (payer == null || payer.equals(from));
  }

  /** A deployment's own code speaks only for the money that it drew. */
  private static List<Reference> borneOut(
      List<Reference> claims, List<Item> payments, Receipt receipt) {
    boolean isOwn =
        claims.getFirst().emitter.equals(receipt.id())
            && receipt.status() != Receipt.Status.FOLLOW_UP;
    List<Item> matching = payments.stream().filter(it -> !isOwn || wasDrawn(it, receipt)).toList();
    long left = matching.stream().mapToLong(Item::amount).sum();
    for (Reference claim : claims) {
      left -= claim.amount;
      if (left < 0) {
        return List.of();
      }
    }
    Hash payer = isOwn && payments.size() == 1 ? matching.getFirst().counterparty() : null;
    return claims.stream()
        .map(it -> new Reference(it.payee, it.asset, it.amount, it.text, it.emitter, payer))
        .toList();
  }

  private static boolean wasDrawn(Item payment, Receipt receipt) {
    long least = payment.amount() + putUpToRun(payment, receipt);
    return receipt.movements().flows().stream()
        .filter(flow -> flow.asset().equals(payment.asset()))
        .flatMap(flow -> flow.debits().stream())
        .anyMatch(it -> it.purse().equals(payment.counterparty()) && it.tokens() >= least);
  }

  /** The fuel and deposit in its payer's debit. A sponsor gives these, and vouches for nothing. */
  private static long putUpToRun(Item payment, Receipt receipt) {
    boolean paidFuel =
        payment.asset().equals(Movements.TOKEN)
            && receipt.items().stream()
                .anyMatch(
                    it -> it.kind() == Item.Kind.FUEL && it.purse().equals(payment.counterparty()));
    return paidFuel ? receipt.bound() + receipt.surcharge().tokens() : 0;
  }

  private static Optional<Reference> claimIn(Effects.Event event, Effects effects) {
    Effects.Emitter emitter = event.emitter();
    if (emitter != null
        && event.value().startsWith(START)
        && effects.dataOf(event).orElse(null) instanceof Data.Tuple(List<Data> parts)
        && parts.size() == 4
        && parts.get(0).equals(TAG)
        && parts.get(1) instanceof Data.Blob asset
        && asset.size() == Hash.BYTES
        && parts.get(2) instanceof Data.Int(long amount)
        && amount > 0
        && parts.get(3) instanceof Data.Text(String text)
        && fits(text)) {
      Hash id = Hash.read(asset.value().array(), 0);
      return Optional.of(
          new Reference(event.topic(), id, amount, text, emitter.deployment(), null));
    }
    return Optional.empty();
  }

  public static boolean fits(String text) {
    return !text.isEmpty() && text.getBytes(StandardCharsets.UTF_8).length <= TEXT_BYTES_MAX;
  }
}
