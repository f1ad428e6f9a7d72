package tollgate.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tollgate.codec.TextForm;
import tollgate.protocol.Amount;
import tollgate.protocol.Charge;
import tollgate.protocol.Effects;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.protocol.Surcharge;
import tollgate.schema.Json;

/** A receipt for people to read. */
public final class ReceiptText {
  private ReceiptText() {}

  public static String of(Receipt receipt) {
    List<String> lines = new ArrayList<>();
    lines.add(Json.word(receipt.status()) + " at height " + receipt.height());
    lines.add(row("id", receipt.id()));
    Refusal refusal = receipt.refusal();
    if (refusal != null) {
      lines.add(row("why", refusal.message() + " (" + refusal.code() + ")"));
      lines.add(row("charge", "nothing: it never ran"));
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
    if (surcharge.tokens() > 0) {
      lines.add(
          row(
              "surcharge",
              count(surcharge.deposit())
                  + " deposit for room, "
                  + count(surcharge.fee())
                  + " fee for new purses"));
    }
    receipt.movements().debits().forEach(each -> lines.add(row("debit", describe(each))));
    receipt.movements().credits().forEach(each -> lines.add(row("credit", describe(each))));
    Effects effects = receipt.effects();
    effects.output().forEach(each -> lines.add(row("output", each)));
    effects.errorOutput().forEach(each -> lines.add(row("stderr", each)));
    effects.events().stream().map(ReceiptText::rows).distinct().forEach(lines::add);
    effects.faults().forEach(each -> lines.add(describe(each)));
    return String.join("\n", lines);
  }

  /** An indented line, whose value lines up with those of its neighbours. */
  public static String row(String name, Object value) {
    return String.format(Locale.ROOT, "  %-11s %s", name, value.toString().replace("\n", "\\n"));
  }

  public static String count(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  /** The emitter has a line of its own, so that no value can pass for it. */
  public static String rows(Effects.Event event) {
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
