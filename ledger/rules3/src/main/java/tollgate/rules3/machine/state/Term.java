package tollgate.rules3.machine.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.value.Footprint;
import tollgate.machine.value.Name;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;

/** One thing in the machine's state. Of two terms, the one with the lower serial is older. */
public sealed interface Term
    permits Message,
        Continuation,
        Task,
        Run,
        Term.Timer,
        Term.Turn,
        Term.Published,
        Term.Retired,
        Term.Registered,
        Term.Exposed,
        Term.Reservation,
        Term.Lodging {
  /** The run of a term that belongs to none. */
  long NO_RUN = 0;

  long serial();

  /** The serial of the run that made it. */
  default long run() {
    return NO_RUN;
  }

  /** The values that it holds, stacks among them. */
  default Rope values() {
    return Rope.EMPTY;
  }

  /** Its toll or its reserve. */
  default Stack fuel() {
    return Stack.EMPTY;
  }

  /** The channels that it waits on, or is on its way to. */
  default List<Port> ports() {
    return List.of();
  }

  /** Whom it counts against. Runs and turns count with their tasks, and retirements are few. */
  default @Nullable Keeper keeper() {
    return null;
  }

  default long footprint() {
    return footprint(values(), ports().size()) + fuel().footprint();
  }

  /** The footprint of a term without its fuel. */
  static long footprint(Rope values, int ports) {
    return Footprint.TERM + (long) Footprint.PORT * ports + values.footprint();
  }

  default long tokens() {
    return fuel().tokens() + values().tokens();
  }

  /** Every stack that it holds. */
  default List<Stack> stacks() {
    List<Stack> stacks = new ArrayList<>(List.of(fuel()));
    stacks.addAll(Stack.among(values()));
    return stacks;
  }

  /** A message that arrives in the first cut at or after a time. */
  record Timer(long dueMs, Message message) implements Term {
    @Override
    public Keeper keeper() {
      return message.keeper();
    }

    @Override
    public long serial() {
      return message.serial();
    }

    @Override
    public long run() {
      return message.run();
    }

    @Override
    public Rope values() {
      return message.values();
    }

    @Override
    public Stack fuel() {
      return message.fuel();
    }

    @Override
    public List<Port> ports() {
      return message.ports();
    }
  }

  /** An author's place in the carry queue. */
  record Turn(long serial, long author) implements Term {}

  /** A name published under its owner's deployer's address. */
  record Published(long serial, String label, Name name) implements Term {
    @Override
    public Keeper keeper() {
      return Keeper.of(name.owner());
    }

    @Override
    public long run() {
      return name.run();
    }

    @Override
    public Rope values() {
      return Rope.of(name);
    }
  }

  /**
   * The memory, for a while, that a deployment retired.
   *
   * @param byRun the run in which it did
   */
  record Retired(long serial, Hash deployment, long byRun, long untilMs) implements Term {}

  /** A value in the registry. */
  record Registered(long serial, long run, Keeper keeper, String uri, Value value) implements Term {
    @Override
    public Rope values() {
      return Rope.of(value);
    }
  }

  /** Values that another run took from a run that has not ended. The names in them have escaped. */
  record Exposed(long serial, long run, Keeper keeper, Rope values) implements Term {}

  /**
   * What was booked for a deployment. It lasts for as long as the deployment keeps anything.
   *
   * @param pinned the addresses that have places for purses meanwhile
   * @param fuel its deposit, which is never burnt
   */
  record Reservation(
      long serial,
      Keeper tenant,
      Hash deployment,
      Hash program,
      long floorBytes,
      List<Hash> pinned,
      Stack fuel)
      implements Term {
    public static long footprint(int pins) {
      return Footprint.TERM + (long) Footprint.PIN * pins;
    }

    @Override
    public long footprint() {
      return footprint(pinned.size());
    }

    public Reservation withoutDeposit() {
      return new Reservation(serial, tenant, deployment, program, floorBytes, pinned, Stack.EMPTY);
    }

    /** What is left of it once the deployment keeps only lodgings: their part of the deposit. */
    public Reservation forLodgings(long bytes) {
      long keptBytes = Math.min(bytes, floorBytes);
      Stack deposit = fuel.split(fuel.tokens() / floorBytes * keptBytes).first();
      return new Reservation(serial, tenant, deployment, program, keptBytes, List.of(), deposit);
    }
  }

  /**
   * The room taken by a purse that a program opened while the table had no place for it. The purse
   * is like any other. This outlasts the program, so purses can never outgrow the memory.
   */
  record Lodging(long serial, Keeper keeper, Hash address) implements Term {
    @Override
    public long footprint() {
      return Footprint.LODGING;
    }
  }
}
