package tollgate.machine;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.machine.edition.Gate;
import tollgate.machine.primitive.Meter;
import tollgate.machine.state.Cost;
import tollgate.machine.state.Intents;
import tollgate.machine.state.State;
import tollgate.machine.state.Term.Placeholder;
import tollgate.machine.state.Term.Placeholder.Subject;
import tollgate.machine.value.Author;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Weight;

/**
 * Keeps a {@link Placeholder}, and so a deposit, for each stored program, opened purse and kept id.
 */
final class Placeholders {
  /** An id's refund is a follow-up, and so waits for the final receipt of one that was queued. */
  private static final Gate KEEPS_OPEN_IDS = Gate.since(9);

  private static final long OPEN_ID_MS = 10_000;

  private record Started(Author author, Supplier<Bytes> intent, Stack deposit, long wayOutUnits) {}

  /** A purse whose tokens are all held is open, for the merge as well as here. */
  static final Gate KNOWS_EMPTY_PURSES = Gate.since(5);

  /** A new purse and its placeholder each split leaves of the state's tree. */
  private static final int OPENING_TICKS = 2 * Cost.RECORD_TICKS;

  private final State state;
  private final Meter meter;
  private final Books books;
  private final Deposits deposits;
  private final Purses purses;

  /** Most keep nothing by the end of the cut, and their programs are never stored. */
  private final List<Started> started = new ArrayList<>();

  Placeholders(State state, Meter meter, Books books, Deposits deposits, Purses purses) {
    this.state = state;
    this.meter = meter;
    this.books = books;
    this.deposits = deposits;
    this.purses = purses;
  }

  /** Sets the deposit for a program aside until it is known whether the program stays. */
  void begin(Author author, Supplier<Bytes> intent, Stack deposit, long wayOutUnits) {
    started.add(new Started(author, intent, deposit, wayOutUnits));
  }

  /** Keeps an id, whose deposit has been debited. */
  void keep(KeptId kept) {
    Subject subject = Subject.id(kept.id(), kept.untilMs());
    Stack deposit = Stack.of(kept.id(), kept.payer(), kept.tokens());
    deposits.add(
        new Placeholder(state.takeSerial(), subject, kept.tokens() > 0 ? KeptId.UNITS : 0),
        deposit);
  }

  /** Keeps the deposit for each purse that this cut's services have opened. */
  void adoptPurses() {
    for (Elsewhere.OpenedPurse purse : purses.elsewhere().openedPurses()) {
      books.takeOver(purse.payer(), purse.tokens());
      deposits.add(
          new Placeholder(state.takeSerial(), Subject.purse(purse.address()), 1),
          Stack.of(purse.deployment(), purse.payer(), purse.tokens()));
    }
  }

  /** The addresses that an activation is about to pay, and that have no purse. */
  Set<Hash> pursesOpenedBy(Activation activation) {
    Set<Hash> opened = Set.of();
    for (Effect effect : activation.effects()) {
      Hash payee =
          switch (effect) {
            case Effect.Deposit(Stack stack, Hash purse) when stack.tokens() > 0 -> purse;
            case Effect.Rehome(Stack stack, Hash home) when stack.tokens() > 0 -> home;
            default -> null;
          };
      if (payee != null && !hasPurse(payee)) {
        opened = opened.isEmpty() ? new LinkedHashSet<>() : opened;
        opened.add(payee);
      }
    }
    return opened;
  }

  /** The run that is being served pays its deposit. */
  void open(Hash address) {
    meter.count(OPENING_TICKS);
    state.add(new Placeholder(state.takeSerial(), Subject.purse(address), 1));
  }

  /** Call it once the cut's terms are stored, since only then is it known which programs stay. */
  void settlePrograms() {
    remove(Subject.OWED);
    state.takeReleasedAuthors().forEach(state.directory()::noteReleased);
    for (Started each : started) {
      Author author = each.author();
      if (state.isStored(author)) {
        long units = Weight.unitsOf(author.code().program()) + keepIntent(each);
        Subject subject = Subject.program(author.serial());
        deposits.add(new Placeholder(state.takeSerial(), subject, units), each.deposit());
        if (!author.labels().isEmpty()) {
          state.reserves().openWayOut(author.serial(), each.wayOutUnits());
        }
      } else {
        deposits.refund(each.deposit());
      }
    }
  }

  /** Returns the units that it takes. */
  private long keepIntent(Started staying) {
    Bytes intent = state.edition().has(Intents.ARE_KEPT) ? staying.intent().get() : Bytes.EMPTY;
    if (intent.length() > 0) {
      state.intents().keep(staying.author().id(), intent);
    }
    return Intents.unitsOf(intent.length());
  }

  /**
   * Refunds a program that is no longer stored or else an id past its time, if there is one.
   *
   * @param isOpen whether a deployment had no final receipt when this cut began
   */
  boolean refundNext(long timeMs, Predicate<Hash> isOpen) {
    Subject program = state.directory().takeReleased();
    Subject released = program != null ? program : state.directory().idKeptUntilBefore(timeMs);
    if (program != null) {
      state.reserves().closeWayOut(program.id().w3());
    }
    if (program == null && released != null && state.edition().has(KEEPS_OPEN_IDS)) {
      refundOrKeep(Objects.requireNonNull(state.directory().placeholder(released)), timeMs, isOpen);
    } else if (released != null) {
      remove(released);
    }
    return released != null;
  }

  private void refundOrKeep(Placeholder id, long timeMs, Predicate<Hash> isOpen) {
    if (id.units() == 0) {
      deposits.remove(id);
      return;
    }
    Stack deposit = deposits.take(id);
    if (deposit.runCount() > 0 && isOpen.test(deposit.run(0).source())) {
      Subject later = Subject.id(deposit.run(0).source(), timeMs + OPEN_ID_MS);
      deposits.add(new Placeholder(state.takeSerial(), later, id.units()), deposit);
    } else {
      deposits.refund(deposit);
    }
  }

  /**
   * Ends the purses that the cut has emptied. One that tokens may yet come home to is still in use.
   *
   * @param held the tokens in terms whose home is a purse, before the cut
   */
  void closePurses(ToLongFunction<Hash> held) {
    Elsewhere elsewhere = purses.elsewhere();
    elsewhere.drainedPurses().forEach(books::watch);
    Purses afterServices =
        new Purses() {
          @Override
          public long balance(Hash purse) {
            return purses.balance(purse) + elsewhere.moved(purse);
          }

          @Override
          public void prefetch(List<Hash> addresses) {
            purses.prefetch(addresses);
          }
        };
    books
        .emptied(afterServices, purse -> held.applyAsLong(purse) + elsewhere.held(purse))
        .forEach(purse -> remove(Subject.purse(purse)));
  }

  /** Whether the program of the deployment that started last would stay, as things stand. */
  boolean wouldLastStay() {
    return state.wouldStore(started.getLast().author());
  }

  /** For runs that are never stored: refunds each program but those that would have stayed. */
  void refundProgramsUnless(Predicate<Author> stays) {
    for (Started each : started) {
      if (!stays.test(each.author())) {
        deposits.refund(each.deposit());
      }
    }
  }

  /** Whether an address with no balance has a purse all the same. */
  static boolean isOpenWhileEmpty(Hash address, State state) {
    return state.directory().placeholder(Subject.purse(address)) != null
        || (state.edition().has(KNOWS_EMPTY_PURSES) && state.held().tokensOf(address) > 0);
  }

  private boolean hasPurse(Hash address) {
    return purses.balance(address) > 0
        || isOpenWhileEmpty(address, state)
        || purses.elsewhere().keepsOpen(address);
  }

  private void remove(Subject subject) {
    Placeholder found = state.directory().placeholder(subject);
    if (found != null) {
      deposits.remove(found);
    }
  }
}
