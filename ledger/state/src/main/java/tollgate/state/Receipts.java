package tollgate.state;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Leg;
import tollgate.machine.Accepted;
import tollgate.machine.KeptId;
import tollgate.machine.Notice;
import tollgate.machine.Progress;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.machine.value.Origins;
import tollgate.protocol.Amount;
import tollgate.protocol.Call;
import tollgate.protocol.Charge;
import tollgate.protocol.Effects;
import tollgate.protocol.Legs;
import tollgate.protocol.Movements;
import tollgate.protocol.Name;
import tollgate.protocol.Notes;
import tollgate.protocol.Receipt;
import tollgate.protocol.Receipt.Status;
import tollgate.protocol.Refusal;
import tollgate.protocol.Surcharge;

/**
 * Writes the receipts of one cut from what the merge, the services and the machine report.
 *
 * @param direct knows what each deployment's work collected, and did with assets
 */
record Receipts(long height, long timeMs, DirectCalls direct, Edition edition) {
  private static final Gate ITEMISES = Gate.since(6);

  /** A name that is imported twice is listed twice, so a program tells where emitters begin. */
  private static final Gate REPEATS_IMPORTS = Gate.since(7);

  /** Each signer and purse finds the receipt in its history, though another paid. */
  private static final Gate NAMES_PARTIES = Gate.since(8);

  /** So do they the one that says that it is queued, and the last of a long run. */
  static final Gate ALWAYS_NAMES_PARTIES = Gate.since(9);

  /** A refusal is free, and the labels of a kept program take nothing of its block. */
  private static final Gate LIMITS_REFUSED_LABELS = Gate.since(9);

  private static final int REFUSED_LABELS_MAX = 4;

  /** The receipt, which then also says what its sums were for. */
  static Receipt itemised(Receipt receipt, Progress progress, Books books) {
    if (books.has(Origins.ARE_TRACED)) {
      return Legs.addTo(receipt, progress.legs());
    }
    return books.has(ITEMISES) ? Legs.addSomeTo(receipt, progress.legs()) : receipt;
  }

  /** It moves nothing, but for the deposit for an id that must be kept for long. */
  Receipt refused(Candidate candidate, Refusal refusal) {
    KeptId kept = candidate.deposit().keptId();
    Call call = candidate.call();
    List<Name> names = call.names();
    int countMax = call.intent().imports().size() + REFUSED_LABELS_MAX;
    if (names.size() > countMax && edition.has(LIMITS_REFUSED_LABELS)) {
      names = names.subList(0, countMax);
    }
    Effects effects = new Effects(List.of(), List.of(), List.of(), List.of(), names);
    return new Receipt(
        call.id(),
        Status.REFUSED,
        height,
        timeMs,
        call.program().hash(),
        call.bound(),
        0,
        candidate.surcharge(),
        chargeFor(kept),
        naming(call, movementsFor(kept)),
        effects,
        refusal);
  }

  private Movements naming(Call call, Movements movements) {
    return edition.has(NAMES_PARTIES) ? movements.naming(call.parties()) : movements;
  }

  /** See {@link Receipt#isQueued}. It moves what a refusal would. */
  Receipt queued(Call call, @Nullable KeptId kept) {
    Receipt receipt =
        new Receipt(
            call.id(),
            Status.RUNNING,
            height,
            timeMs,
            call.program().hash(),
            0,
            0,
            kept == null ? Surcharge.NONE : new Surcharge(kept.tokens(), 0),
            chargeFor(kept),
            edition.has(ALWAYS_NAMES_PARTIES)
                ? naming(call, movementsFor(kept))
                : movementsFor(kept),
            new Effects(List.of(), List.of(), List.of(), List.of(), List.of()),
            null);
    return kept == null ? receipt : Legs.addTo(receipt, List.of());
  }

  private static Charge chargeFor(@Nullable KeptId kept) {
    return kept == null ? Charge.NONE : new Charge(0, kept.tokens(), 0, 0);
  }

  private static Movements movementsFor(@Nullable KeptId kept) {
    return kept == null
        ? Movements.NONE
        : new Movements(List.of(new Amount(kept.payer(), kept.tokens())), List.of(), 0);
  }

  /** For the cut that accepted the call. */
  Receipt started(Candidate candidate, Progress progress) {
    Call call = candidate.call();
    Effects effects = effects(progress, call.names());
    KeptId kept = call.isDirect() ? candidate.deposit().keptId() : null;
    return new Receipt(
        call.id(),
        status(progress, effects),
        height,
        timeMs,
        call.program().hash(),
        call.bound(),
        progress.reductions(),
        candidate.surcharge(),
        charge(progress, kept == null ? 0 : kept.tokens()),
        naming(call, movements(candidate.debits(), progress)),
        effects,
        null);
  }

  /**
   * For the cut in which a service sent a message. Its call paid, so it has no debit. It is always
   * typed, or it would pass for a {@linkplain Receipt#hasEarlier later receipt} of rules 3.
   */
  Receipt started(Post.Mail mail, Progress progress) {
    Accepted letter = mail.deployment();
    Effects effects = effects(progress, List.of(mail.name()), true);
    Leg fuel =
        new Leg(Leg.Kind.PREPAID, letter.instance().purses().getFirst(), -letter.instance().fuel());
    return new Receipt(
        letter.id(),
        status(progress, effects),
        height,
        timeMs,
        letter.instance().program().hash(),
        letter.instance().bound(),
        progress.reductions(),
        new Surcharge(letter.deposit().tokens(), 0),
        charge(progress, 0),
        movements(List.of(), progress).withLegs(List.of(fuel)),
        effects,
        null);
  }

  /** For a later cut of the same run. It adds to the output and faults so far. */
  Receipt continued(CarriedRuns.Run run, Progress progress) {
    Receipt soFar = run.soFar();
    Movements moved = movements(List.of(), progress);
    Effects effects =
        CarriedRuns.joined(soFar, effects(progress, soFar.effects().names()), edition);
    return new Receipt(
        soFar.id(),
        status(progress, effects),
        height,
        timeMs,
        soFar.program(),
        soFar.bound(),
        soFar.reductions() + progress.reductions(),
        soFar.surcharge(),
        charge(progress, 0),
        progress.phase() == Progress.Phase.RUNNING ? moved : moved.naming(run.parties()),
        effects,
        null);
  }

  Receipt followUp(Progress progress) {
    return new Receipt(
        progress.deployment(),
        Status.FOLLOW_UP,
        height,
        timeMs,
        Hash.ZERO,
        0,
        progress.reductions(),
        Charge.NONE,
        movements(List.of(), progress),
        effects(progress, List.of()),
        null);
  }

  private static Status status(Progress progress, Effects effects) {
    if (progress.phase() == Progress.Phase.RUNNING) {
      return Status.RUNNING;
    }
    return effects.faults().isEmpty() ? Status.EXECUTED : Status.FAULTED;
  }

  private static Charge charge(Progress progress, long heldBesides) {
    Progress.Charge charge = progress.charge();
    return new Charge(
        charge.spent(), charge.held() + heldBesides, charge.returned(), charge.paid());
  }

  private Movements movements(List<Amount> demand, Progress progress) {
    List<Amount> more = direct.collectedBy(progress);
    return new Movements(
        more.isEmpty() ? demand : Stream.concat(demand.stream(), more.stream()).toList(),
        map(progress.credits(), credit -> new Amount(credit.purse(), credit.amount())),
        progress.reductions(),
        direct.assetFlowsOf(progress));
  }

  private Effects effects(Progress progress, List<Name> names) {
    boolean hasValues =
        !(progress.output().isEmpty()
            && progress.errorOutput().isEmpty()
            && progress.events().isEmpty());
    return effects(progress, names, hasValues);
  }

  private Effects effects(Progress progress, List<Name> names, boolean isTyped) {
    return new Effects(
        progress.output(),
        progress.errorOutput(),
        map(progress.events(), Receipts::event),
        map(progress.notices(), Receipts::fault),
        withEmitters(names, progress.events()),
        new Notes(isTyped, 0));
  }

  /** Whoever follows a name hears of each receipt that lists it. */
  private List<Name> withEmitters(List<Name> names, List<Progress.Event> events) {
    if (events.isEmpty() || (edition.has(REPEATS_IMPORTS) && hasOnlyEmitter(names, events))) {
      return names;
    }
    Set<Name> all = new LinkedHashSet<>(names);
    int given = all.size();
    for (Progress.Event event : events) {
      event.labels().forEach(label -> all.add(new Name(event.signer(), label)));
    }
    return edition.has(REPEATS_IMPORTS)
        ? Stream.concat(names.stream(), all.stream().skip(given)).toList()
        : List.copyOf(all);
  }

  /** The usual case: one event, from a contract that was called by its name. */
  private static boolean hasOnlyEmitter(List<Name> names, List<Progress.Event> events) {
    Progress.Event first = events.getFirst();
    return events.size() == 1
        && first.labels().size() == 1
        && names.contains(new Name(first.signer(), first.labels().getFirst()));
  }

  private static Effects.Event event(Progress.Event event) {
    return new Effects.Event(
        event.topic(), event.text(), new Effects.Emitter(event.emitter(), event.signer()));
  }

  private static Effects.Fault fault(Notice notice) {
    Effects.Fault.Kind kind =
        switch (notice.kind()) {
          case FAULT -> Effects.Fault.Kind.FAULT;
          case BOUNCE -> Effects.Fault.Kind.BOUNCE;
          case DROP -> Effects.Fault.Kind.DROP;
        };
    String code = notice.reason().code();
    return new Effects.Fault(
        kind, code, notice.detail(), notice.program(), notice.line(), notice.column());
  }

  // A stream here costs as much as hashing the receipt.
  private static <A, B> List<B> map(List<A> items, Function<A, B> convert) {
    if (items.isEmpty()) {
      return List.of();
    }
    List<B> converted = new ArrayList<>(items.size());
    for (A item : items) {
      converted.add(convert.apply(item));
    }
    return converted;
  }
}
