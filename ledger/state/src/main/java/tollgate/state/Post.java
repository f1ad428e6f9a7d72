package tollgate.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.kernel.Shape;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Instance;
import tollgate.machine.Accepted;
import tollgate.machine.Clock;
import tollgate.machine.Deposit;
import tollgate.machine.Machine;
import tollgate.machine.Need;
import tollgate.machine.Publication;
import tollgate.machine.state.Cost;
import tollgate.machine.state.Reserves;
import tollgate.machine.value.Fault;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Name;
import tollgate.runtime.Letter;

/**
 * Makes one cut's {@link Letter}s into deployments for the machine. They need no merge: each has
 * only what its call has forwarded.
 */
final class Post {
  /** A letter as the machine runs it, and the name that it goes to. */
  record Mail(Accepted deployment, Name name) {}

  private final Machine machine;
  private final Pricing pricing;
  private final boolean reserves;
  private final boolean keepsOrder;
  private final Map<Hash, List<Import>> importsBySender = new HashMap<>();
  private final Set<Name> loaded = new HashSet<>();

  /** Also of calls that aborted later. A letter that commits is the last to have its id. */
  private final Map<Hash, Mail> ready = new HashMap<>();

  Post(Books books, Pricing pricing) {
    this.machine = books.machine();
    this.reserves = books.has(Reserves.ARE_KEPT);
    this.keepsOrder = books.has(Clock.KEEPS_ORDER);
    this.pricing = pricing;
  }

  /** As {@link tollgate.runtime.World#whyNot}. */
  @Nullable Fault whyNot(Letter letter, int earlier, long unitsLeft, LongConsumer ticks) {
    Import wanted = importOf(letter);
    Hash key = Imports.keyOf(wanted.name());
    if (loaded.add(wanted.name())) {
      pricing
          .imports()
          .programBehind(key)
          .ifPresent(it -> ticks.accept(Cost.ofLoadingProgram(it.bytes())));
    }
    Publication found = pricing.imports().published(key);
    if (found == null || !found.deployment().equals(wanted.pin())) {
      return new Fault(Fault.Reason.NO_CONTRACT, "that name has retired");
    }
    Instance instance = letter.instance();
    Shape shape =
        instance.program().program().header().imports().getFirst().type().shapes().getFirst();
    if (!found.type().shape(shape.arity()).allowsSend(shape)) {
      return new Fault(Fault.Reason.WRONG_TYPE, "that name takes other fields");
    }
    Hash sender = letter.cause() == Letter.Cause.SERVICE ? letter.sender().address() : null;
    Hash payer = instance.purses().getFirst();
    // The merge has had the call wait for a vacancy, so others' runs do not make it abort.
    boolean isBehind =
        sender == null
            && (keepsOrder ? machine.isBehindItsLongRuns(payer) : machine.isBehind(payer));
    if (isBehind && letter.cause() == Letter.Cause.CALL) {
      // It aborts the whole call, or the payer could choose the `else`.
      throw new Fault(Fault.Reason.CROWDED, "too much of the payer's plain work is waiting");
    }
    if (isBehind
        || earlier >= (sender == null && !keepsOrder ? machine.vacancies() : machine.places())) {
      return new Fault(Fault.Reason.CROWDED, "too much plain work is waiting");
    }
    Tariff tariff = machine.tariff();
    Deposit deposit = deposit(instance, found, letter.room());
    // What falls due has held its room since it was set.
    if (reserves) {
      reserve(letter, unitsLeft);
    } else if (sender == null
        && !Need.fits(
            instance, false, deposit, tariff.capacityBytes() - pricing.freeBytes(), tariff)) {
      return new Fault(Fault.Reason.NO_ROOM, "the ledger is too full for this message");
    }
    List<Hash> signers = List.of(letter.sender().address());
    Accepted deployment =
        new Accepted(
            letter.id(),
            instance,
            List.of(found),
            signers,
            null,
            false,
            deposit,
            () -> Bytes.EMPTY,
            sender);
    ready.put(letter.id(), new Mail(deployment, wanted.name()));
    return null;
  }

  /** Of letters that it has agreed to. */
  List<Mail> mail(List<Letter> letters) {
    List<Mail> all = new ArrayList<>(letters.size());
    letters.forEach(it -> all.add(Objects.requireNonNull(ready.get(it.id()))));
    return all;
  }

  private Import importOf(Letter letter) {
    Bytes intent = letter.sender().intent();
    return importsBySender
        .computeIfAbsent(
            letter.sender().id(), _ -> Decoder.whole(intent.array(), Intent::decode).imports())
        .get(letter.name());
  }

  /** A lack of room aborts the whole call, or strangers could choose the {@code else}. */
  private void reserve(Letter letter, long unitsLeft) {
    Mail earlier = ready.get(letter.id());
    long units = letter.room() - (earlier == null ? 0 : earlier.deployment().deposit().units());
    if (letter.cause() == Letter.Cause.CALL && units > unitsLeft) {
      throw new Fault(Fault.Reason.NO_ROOM, "the ledger is too full for this message");
    }
    pricing.setAside(units);
  }

  private Deposit deposit(Instance instance, Publication name, long units) {
    Tariff tariff = machine.tariff();
    Deposit usual = machine.needOf(instance).deposit(tariff, List.of(name.growth()), _ -> false);
    long tokens = tariff.tokensFor(units);
    return new Deposit(
        units, tokens, Math.min(tokens, usual.tokensForProgram()), 0, usual.growth(), null);
  }
}
