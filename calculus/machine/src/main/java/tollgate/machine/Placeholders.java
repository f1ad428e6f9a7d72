package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import tollgate.codec.Hash;
import tollgate.machine.state.State;
import tollgate.machine.state.Term.Placeholder;
import tollgate.machine.state.Term.Placeholder.Subject;
import tollgate.machine.value.Author;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Weight;

/** Keeps a {@link Placeholder}, and so a deposit, for each stored program and each opened purse. */
final class Placeholders {
  private record Started(Author author, Stack deposit) {}

  private final State state;
  private final Books books;
  private final Deposits deposits;
  private final Purses purses;

  /** Most keep nothing by the end of the cut, and their programs are never stored. */
  private final List<Started> started = new ArrayList<>();

  Placeholders(State state, Books books, Deposits deposits, Purses purses) {
    this.state = state;
    this.books = books;
    this.deposits = deposits;
    this.purses = purses;
  }

  /** Sets the deposit for a program aside until it is known whether the program stays. */
  void begin(Author author, Stack deposit) {
    started.add(new Started(author, deposit));
  }

  /** Opens the purses that an activation is about to pay. Its run pays their deposits. */
  void openPurses(Activation activation) {
    for (Effect effect : activation.effects()) {
      if (effect instanceof Effect.Deposit(Stack stack, Hash purse) && stack.tokens() > 0) {
        open(purse);
      } else if (effect instanceof Effect.Rehome(Stack stack, Hash home) && stack.tokens() > 0) {
        open(home);
      }
    }
  }

  /**
   * Call it once the cut's terms are stored, since only then is it known which programs they keep.
   *
   * @param held the tokens in terms whose home is a purse, before the cut
   */
  void settle(ToLongFunction<Hash> held) {
    remove(Subject.OWED);
    for (long author : state.takeReleasedAuthors()) {
      remove(Subject.program(author));
    }
    for (Started each : started) {
      Author author = each.author();
      if (state.isStored(author)) {
        long units = Weight.unitsOf(author.code().program());
        Subject subject = Subject.program(author.serial());
        deposits.add(new Placeholder(state.takeSerial(), subject, units), each.deposit());
      } else {
        deposits.refund(each.deposit());
      }
    }
    // A purse that tokens may yet come home to is still in use.
    books.emptied(purses, held).forEach(purse -> remove(Subject.purse(purse)));
  }

  /** For a dry run that left nothing behind. */
  void refundPrograms() {
    started.forEach(each -> deposits.refund(each.deposit()));
  }

  private void open(Hash address) {
    Subject subject = Subject.purse(address);
    if (purses.balance(address) == 0 && state.directory().placeholder(subject) == null) {
      state.add(new Placeholder(state.takeSerial(), subject, 1));
    }
  }

  private void remove(Subject subject) {
    Placeholder found = state.directory().placeholder(subject);
    if (found != null) {
      deposits.remove(found);
    }
  }
}
