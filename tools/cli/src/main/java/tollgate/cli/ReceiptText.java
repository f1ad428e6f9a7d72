package tollgate.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tollgate.codec.TextForm;
import tollgate.protocol.Amount;
import tollgate.protocol.Charge;
import tollgate.protocol.Effects;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.protocol.Surcharge;
import tollgate.protocol.WholeRun;
import tollgate.schema.Json;

/** A receipt for people to read. */
public final class ReceiptText {
  private static final String NEVER_RAN = "nothing: it never ran";

  private ReceiptText() {}

  public static String of(Receipt receipt) {
    return of(receipt, receipt.movements(), List.of(receipt), NEVER_RAN);
  }

  /** A dry run cannot tell that a deployment never ran, since it may be on its way. */
  public static String ofDryRun(Receipt receipt) {
    return of(receipt, receipt.movements(), List.of(receipt), "nothing");
  }

  /** The last receipt, with the movements and effects of them all. */
  public static String of(WholeRun run) {
    return of(
        run.last(),
        new Movements(run.debits(), run.credits(), run.last().reductions()),
        run.parts(),
        NEVER_RAN);
  }

  private static String of(
      Receipt receipt, Movements movements, List<Receipt> parts, String ifRefused) {
    List<String> lines = new ArrayList<>();
    lines.add(Json.word(receipt.status()) + " at height " + receipt.height());
    lines.add(row("id", receipt.id()));
    if (parts.size() > 1) {
      lines.add(row("cuts", parts.size() + ", from height " + parts.getFirst().height()));
    }
    Refusal refusal = receipt.refusal();
    if (refusal != null) {
      lines.add(row("why", refusal.message() + " (" + refusal.code() + ")"));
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
              count(surcharge.deposit()) + fate + " for what it could keep. It all comes back"));
    }
    if (surcharge.fee() > 0) {
      lines.add(row("fee", count(surcharge.fee()) + " for new purses"));
    }
    movements.debits().forEach(each -> lines.add(row("debit", describe(each))));
    movements.credits().forEach(each -> lines.add(row("credit", describe(each))));
    for (Receipt part : parts) {
      Effects effects = part.effects();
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

  private static String describe(Charge charge) {
    return String.join(
        ", ",
        count(charge.spent()) + " spent",
        count(charge.held()) + " held",
        count(charge.returned()) + " returned",
        count(charge.paid()) + " paid to others");
  }

  private static String describe(Amount amount) {
    return count(amount.tokens()) + " at " + TextForm.ADDRESS.format(amount.purse());
  }

  private static String describe(Effects.Fault fault) {
    String place = fault.line() == 0 ? "" : ", line " + fault.line() + ", column " + fault.column();
    return row(Json.word(fault.kind()), fault.message() + " (" + fault.code() + place + ")");
  }
}
