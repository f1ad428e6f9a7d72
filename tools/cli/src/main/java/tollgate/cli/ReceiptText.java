package tollgate.cli;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tollgate.cli.user.Shown;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.Data;
import tollgate.protocol.Charge;
import tollgate.protocol.Effects;
import tollgate.protocol.Item;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;
import tollgate.protocol.Reference;
import tollgate.protocol.Refusal;
import tollgate.protocol.Surcharge;
import tollgate.protocol.WholeRun;
import tollgate.schema.Json;

/** A receipt for people to read. */
public final class ReceiptText {
  private static final String NEVER_RAN = "nothing: it never ran";

  private ReceiptText() {}

  public static String of(Receipt receipt) {
    return of(List.of(receipt), NEVER_RAN, Hash::toString);
  }

  /** A dry run cannot tell that a deployment never ran, since it may be on its way. */
  public static String ofDryRun(Receipt receipt, Function<Hash, String> assetName) {
    return of(List.of(receipt), "nothing", assetName);
  }

  /** The last receipt, with the movements and effects of them all. */
  public static String of(WholeRun run) {
    return of(run, Hash::toString);
  }

  public static String of(WholeRun run, Function<Hash, String> assetName) {
    return of(run.parts(), NEVER_RAN, assetName);
  }

  /** Saved receipts are checked against a refusal's own text, which keeps its hexadecimal. */
  public static String why(Refusal refusal) {
    Hash purse =
        switch (refusal) {
          case Refusal.ShortOfFunds it -> it.purse();
          case Refusal.QueueFull it -> it.purse();
          default -> null;
        };
    String text = refusal.message();
    return purse == null ? text : text.replace(purse.toString(), TextForm.ADDRESS.format(purse));
  }

  private static String of(
      List<Receipt> parts, String ifRefused, Function<Hash, String> assetName) {
    Receipt receipt = parts.getLast();
    List<String> lines = new ArrayList<>();
    lines.add(Json.word(receipt.status()) + " at height " + receipt.height());
    lines.add(row("id", receipt.id()));
    if (parts.size() > 1) {
      lines.add(row("cuts", parts.size() + ", from height " + parts.getFirst().height()));
    }
    Refusal refusal = receipt.refusal();
    if (refusal != null) {
      lines.add(row("why", why(refusal) + " (" + refusal.code() + ")"));
      String held = ". " + count(receipt.charge().held()) + " is held until its window closes";
      lines.add(row("charge", ifRefused + (receipt.charge().held() > 0 ? held : "")));
    } else if (receipt.status() == Receipt.Status.FOLLOW_UP) {
      lines.add(row("reductions", count(receipt.reductions())));
    } else {
      boolean isOverBound = receipt.reductions() > receipt.bound();
      String why = isOverBound ? ", some prepaid by what it set off" : "";
      lines.add(row("reductions", count(receipt.reductions()) + why));
      lines.add(row("bound", count(receipt.bound())));
      lines.add(row("charge", describe(receipt.charge())));
    }
    Surcharge surcharge = receipt.surcharge();
    if (surcharge.deposit() > 0) {
      String fate = receipt.refusal() == null ? " put up" : " needed";
      lines.add(
          row(
              "deposit",
              count(surcharge.deposit())
                  + fate
                  + " for what it could keep. It comes back as that goes"));
    }
    if (surcharge.fee() > 0) {
      lines.add(row("fee", count(surcharge.fee()) + " for new purses"));
    }
    parts.forEach(part -> lines.addAll(rows(part.items(), assetName)));
    for (Receipt part : parts) {
      Effects effects = part.effects();
      part.references().forEach(each -> lines.add(describe(each)));
      effects.output().forEach(each -> lines.add(row("output", each)));
      effects.errorOutput().forEach(each -> lines.add(row("stderr", each)));
      lines.addAll(events(effects, _ -> true));
      effects.faults().forEach(each -> lines.add(describe(each)));
    }
    return String.join("\n", lines);
  }

  /** An indented line, whose value lines up with those of its neighbours. */
  public static String row(String name, Object value) {
    return String.format(Locale.ROOT, "  %-11s %s", name, value.toString().replace("\n", "\\n"));
  }

  public static String count(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  /** Under rules 3 an event came once for each of its topics, and those copies are shown once. */
  public static List<String> events(Effects effects, Predicate<Effects.Event> isWanted) {
    Stream<String> rows = effects.events().stream().filter(isWanted).map(ReceiptText::rows);
    return (effects.notes().isTyped() ? rows : rows.distinct()).toList();
  }

  /** The emitter has a line of its own, so that no value can pass for it. */
  private static String rows(Effects.Event event) {
    Effects.Emitter emitter = event.emitter();
    return row("event", event.value())
        + "\n"
        + row("emitter", emitter == null ? "unknown" : "deployment " + emitter.deployment());
  }

  /** Its text comes last, in quotes, so that nothing in it can pass for who gave it. */
  public static String describe(Reference it) {
    Hash payer = it.payer();
    String giver =
        payer == null
            ? "says deployment " + it.emitter()
            : "from its payer " + TextForm.ADDRESS.format(payer);
    return row(
        "reference",
        "for %s to %s, %s: %s"
            .formatted(
                count(it.amount()),
                TextForm.ADDRESS.format(it.payee()),
                giver,
                Shown.of(new Data.Text(it.text()))));
  }

  /** It leaves out what contracts held already, which the rows below it may pay out. */
  private static String describe(Charge charge) {
    return "of the %s that it put up: %s spent, %s held, %s returned, %s passed on"
        .formatted(
            count(charge.spent() + charge.held() + charge.returned() + charge.paid()),
            count(charge.spent()),
            count(charge.held()),
            count(charge.returned()),
            count(charge.paid()));
  }

  /** What has changed hands has one row, though both purses may have an item for it. */
  private static List<String> rows(List<Item> items, Function<Hash, String> assetName) {
    Set<List<Object>> shown = new HashSet<>();
    List<String> rows = new ArrayList<>();
    for (Item item : items) {
      // A stranger chose the asset's name, so nothing follows that.
      String asset =
          item.asset().equals(Movements.TOKEN) ? "" : ", of asset " + assetName.apply(item.asset());
      String text = describe(item);
      if (shown.add(List.of(item.asset(), item.kind(), text))) {
        rows.add(row(Json.word(item.kind()), text + asset));
      }
    }
    return rows;
  }

  private static String describe(Item item) {
    Hash from = item.amount() < 0 ? item.purse() : item.counterparty();
    Hash to = item.amount() < 0 ? item.counterparty() : item.purse();
    return count(Math.abs(item.amount()))
        + (from == null ? "" : " from " + TextForm.ADDRESS.format(from))
        + (to == null ? "" : " to " + TextForm.ADDRESS.format(to));
  }

  private static String describe(Effects.Fault fault) {
    String place = fault.line() == 0 ? "" : ", line " + fault.line() + ", column " + fault.column();
    return row(Json.word(fault.kind()), fault.message() + " (" + fault.code() + place + ")");
  }
}
