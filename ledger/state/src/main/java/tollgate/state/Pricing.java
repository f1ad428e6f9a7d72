package tollgate.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Tariff;
import tollgate.machine.Deposit;
import tollgate.machine.KeptId;
import tollgate.machine.Need;
import tollgate.machine.Publication;
import tollgate.machine.value.Growth;
import tollgate.merge.Demand;
import tollgate.protocol.Amount;
import tollgate.protocol.Call;
import tollgate.protocol.Import;
import tollgate.protocol.Refusal;
import tollgate.protocol.Window;

/** Works out deposits, and what fits, from the state before one cut. */
final class Pricing {
  private final Books books;
  private final Balances balances;
  private final Imports imports;
  private final Tariff tariff;
  private final long usedBytes;
  private final long timeMs;

  Pricing(Books books, Balances balances, long timeMs) {
    this.books = books;
    this.timeMs = timeMs;
    this.balances = balances;
    this.imports = new Imports(books.machine());
    this.tariff = books.machine().tariff();
    // What is lent past the limit is cheap, so it must not crowd out those who pay.
    long unpaidBytes = books.machine().usage().unpaidUnits() * Tariff.UNIT_BYTES;
    this.usedBytes = books.keptBytes() - Math.max(0, unpaidBytes - tariff.unpaidBytesMax());
  }

  Balances balances() {
    return balances;
  }

  Imports imports() {
    return imports;
  }

  Need needOf(Call call) {
    return books.machine().needOf(call.instance(), call.intent()::toBytes);
  }

  /** One whose import has yet to come is priced again in each cut that it waits. */
  Candidate candidate(
      Call call, Need need, long cutsWaited, long sinceMs, Candidate.@Nullable Origin origin) {
    List<Growth> growths = new ArrayList<>(call.intent().imports().size());
    for (Import wanted : call.intent().imports()) {
      Publication found = imports.mayLoadFor(call.id()) ? imports.published(wanted.name()) : null;
      if (found != null && found.deployment().equals(wanted.pin())) {
        growths.add(found.growth());
      }
    }
    Deposit deposit =
        need.deposit(
            tariff,
            growths,
            payee -> balances.balance(payee) == 0 && !books.machine().hasEmptyPurse(payee));
    Window window = call.intent().window();
    if (window.takesDepositAt(timeMs)) {
      long tokens = tariff.tokensFor(KeptId.UNITS);
      deposit =
          deposit.keeping(
              new KeptId(call.id(), window.judgedUntilMs(), call.parties().payer(), tokens));
    }
    List<Amount> demand = call.demand();
    if (deposit.tokens() > 0) {
      demand = new ArrayList<>(demand);
      demand.add(new Amount(call.parties().payer(), deposit.tokens()));
    }
    return new Candidate(call, need, deposit, Demand.of(demand), cutsWaited, sinceMs, origin);
  }

  /** Why the ledger is too full for a candidate, if it is. */
  @Nullable Refusal refusalOf(Candidate candidate) {
    if (candidate.need().fits(candidate.deposit(), usedBytes, tariff)) {
      return null;
    }
    return new Refusal.NoRoom(
        "the "
            + candidate.deposit().units() * Tariff.UNIT_BYTES
            + " bytes that this could keep: it holds "
            + usedBytes
            + " of its capacity of "
            + tariff.capacityBytes()
            + ", whose last sixteenth is for calls to open programs");
  }
}
