package tollgate.protocol;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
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
 * @param payer present only if the payer itself gave it: one purse paid, and the receipt shows that
 *     it signed the very deployment that emitted. Otherwise it is only the emitter's word
 */
public record Reference(
    Hash payee, Hash asset, long amount, String text, Hash emitter, @Nullable Hash payer) {
  /** The text of a reference. */
  public static final int TEXT_BYTES_MAX = 140;

  /** The block of {@code transfer --reference}, which debits only the purses that sign it. */
  public static final Hash STANDARD_BLOCK =
      Hash.fromHex("cb22a8da1bdf68fa195aa517e184a0d27c970db3f4bb23488a6ddc2bbb96acc5");

  static final Data TAG = new Data.Text("reference");
  private static final String START = "(\"reference\",";

  /**
   * One emitter's references to one balance.
   *
   * @param payments the payee's items that they may speak of, which cover them
   */
  record Batch(List<Reference> references, List<Item> payments) {}

  private record Group(Hash payee, Hash asset, Effects.Emitter emitter) {}

  /** In the order of their events, but that each emitter's for one balance stand together. */
  static List<Reference> of(Receipt receipt) {
    return batchesOf(receipt).stream().flatMap(it -> it.references.stream()).toList();
  }

  static List<Batch> batchesOf(Receipt receipt) {
    Map<Group, List<Reference>> claimed = new LinkedHashMap<>();
    for (Effects.Event event : receipt.effects().events()) {
      Effects.Emitter emitter = event.emitter();
      if (emitter != null) {
        claimIn(event, emitter, receipt.effects())
            .ifPresent(
                it ->
                    claimed
                        .computeIfAbsent(
                            new Group(it.payee, it.asset, emitter), _ -> new ArrayList<>())
                        .add(it));
      }
    }
    if (claimed.isEmpty()) {
      return List.of();
    }
    List<Item> items = receipt.items();
    Map<Account, List<Item>> payments =
        items.stream()
            .filter(it -> it.kind() == Item.Kind.PAYMENT && it.amount() > 0)
            .collect(Collectors.groupingBy(it -> new Account(it.asset(), it.purse())));
    Map<Account, Long> drawn = drawnIn(receipt, items);
    List<Batch> all = new ArrayList<>();
    claimed.forEach(
        (group, claims) -> {
          List<Item> paid = payments.getOrDefault(new Account(group.asset, group.payee), List.of());
          borneOut(claims, group.emitter, paid, drawn, receipt).ifPresent(all::add);
        });
    return all;
  }

  /** A deployment's own code speaks only for money that left a balance in its receipt. */
  private static Optional<Batch> borneOut(
      List<Reference> claims,
      Effects.Emitter emitter,
      List<Item> payments,
      Map<Account, Long> drawn,
      Receipt receipt) {
    boolean isOwn =
        emitter.deployment().equals(receipt.id()) && receipt.status() != Receipt.Status.FOLLOW_UP;
    List<Item> matching = payments.stream().filter(it -> !isOwn || wasDrawn(it, drawn)).toList();
    long left = matching.stream().mapToLong(Item::amount).sum();
    for (Reference claim : claims) {
      left -= claim.amount;
      if (left < 0) {
        return Optional.empty();
      }
    }
    Hash from = isOwn && payments.size() == 1 ? matching.getFirst().counterparty() : null;
    Hash payer = from != null && hasSigned(from, emitter, receipt) ? from : null;
    return Optional.of(
        new Batch(
            claims.stream()
                .map(it -> new Reference(it.payee, it.asset, it.amount, it.text, it.emitter, payer))
                .toList(),
            matching));
  }

  /**
   * Whether the receipt shows that a debited purse signed. A debit alone does not: anyone can have
   * a service collect from its address, or an estate paid to its heir.
   */
  private static boolean hasSigned(Hash purse, Effects.Emitter emitter, Receipt receipt) {
    return purse.equals(emitter.signer())
        || (!receipt.hasEarlier() && purse.equals(receipt.payer()))
        || receipt.program().equals(STANDARD_BLOCK);
  }

  private static boolean wasDrawn(Item payment, Map<Account, Long> drawn) {
    Hash from = payment.counterparty();
    return from != null
        && drawn.getOrDefault(new Account(payment.asset(), from), 0L) >= payment.amount();
  }

  /** Each debit, less the fuel and deposit. A sponsor gives those, and vouches for nothing. */
  private static Map<Account, Long> drawnIn(Receipt receipt, List<Item> items) {
    Map<Account, Long> drawn = new HashMap<>();
    for (AssetFlow flow : receipt.movements().flows()) {
      flow.debits()
          .forEach(
              it -> drawn.merge(new Account(flow.asset(), it.purse()), it.tokens(), Math::max));
    }
    long putUp = receipt.bound() + receipt.surcharge().tokens();
    items.stream()
        .filter(it -> it.kind() == Item.Kind.FUEL)
        .map(it -> new Account(Movements.TOKEN, it.purse()))
        .distinct()
        .forEach(it -> drawn.computeIfPresent(it, (_, debit) -> debit - putUp));
    return drawn;
  }

  private static Optional<Reference> claimIn(
      Effects.Event event, Effects.Emitter emitter, Effects effects) {
    if (event.value().startsWith(START)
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
