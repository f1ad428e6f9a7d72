package tollgate.state;

import java.util.List;
import java.util.Optional;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.machine.Accepted;
import tollgate.machine.Progress;
import tollgate.merge.Ruling;
import tollgate.protocol.Amount;
import tollgate.protocol.Call;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.protocol.Window;

/** Foretells one deployment's receipt, and changes nothing. */
final class DryRun {
  private final Books books;
  private final long timeMs;
  private final Pricing pricing;
  private final DirectCalls direct;
  private final Receipts writer;

  DryRun(Books books, Checkpoint last) {
    this.books = books;
    this.timeMs = last.timeMs();
    this.pricing = new Pricing(books, Workers.NONE, 1, timeMs);
    this.direct = new DirectCalls(books, pricing, last.height() + 1, timeMs);
    this.writer = new Receipts(last.height() + 1, timeMs, direct, books.rules().edition());
  }

  Receipt of(Call call) {

    Candidate impatient =
        pricing.candidate(
            call,
            pricing.needOf(call),
            Wanted.allOf(call.intent().imports()),
            Candidate.Wait.none(timeMs - CutStanding.IMPORT_WAIT_MS_MAX),
            null);
    Signers signers = new Signers(books, timeMs);
    Optional<String> lack = signers.lackIn(call.intent(), call.parties());
    if (lack.isPresent()) {
      return writer.refused(impatient, Signers.refusalFor(lack.get()));
    }
    AssetDraws draws = new AssetDraws(books.services().assets(), List.of(impatient));
    Reservations room =
        new Reservations(
            books, pricing, direct, it -> unusedId(it.call()), writer.height(), timeMs);
    Allowances allowances = new Allowances(signers, List.of(impatient), timeMs);
    CutStanding standing =
        new CutStanding(
                books,
                pricing,
                draws,
                allowances,
                room,
                new BareIds(books, signers, timeMs),
                null,
                timeMs)
            .ignoringQueue();
    if (standing.examine(impatient) instanceof Ruling.Refuse refuse) {
      return writer.refused(impatient, refuse.refusal());
    }
    for (Amount part : impatient.demand().amounts()) {
      long balance = standing.balances(List.of(part.purse()))[0];
      if (part.tokens() > balance) {
        long outstanding = standing.reservedByRunning(part.purse());
        return writer.refused(
            impatient,
            allowances.explain(
                draws.explain(
                    new Refusal.ShortOfFunds(part.purse(), part.tokens(), balance, outstanding))));
      }
    }
    if (call.isDirect()) {
      Progress progress =
          direct.dryRun(Candidate.directCall(call, unusedId(call)), writer.height(), timeMs);
      return receipt(impatient, progress);
    }
    standing.onAccepted(impatient);
    Accepted accepted = impatient.accepted(unusedId(call), pricing.imports());
    boolean isWayOut = room.isWayOut(impatient);
    return receipt(
        impatient,
        books.machine().dryRun(writer.height(), timeMs, accepted, isWayOut, direct.purses()));
  }

  private Receipt receipt(Candidate candidate, Progress progress) {
    return Receipts.itemised(writer.started(candidate, progress), progress, books);
  }

  /** The machine takes each id to be new, but anyone may ask about a deployment that has run. */
  private Hash unusedId(Call call) {
    Window window = call.intent().window();
    boolean mayHaveRun = timeMs > window.untilMs() || books.isJudged(call.id(), window);
    return mayHaveRun ? new Encoder().text("dry run").hash(call.id()).digest() : call.id();
  }
}
