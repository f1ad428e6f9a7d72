package tollgate.machine.state;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Hash;
import tollgate.machine.value.Name;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;
import tollgate.machine.value.Weight;

/** One thing in the machine's state. Of two terms, the one with the lower serial is older. */
public sealed interface Term
    permits Message,
        Continuation,
        Task,
        Run,
        Term.Timer,
        Term.Published,
        Term.Retired,
        Term.Registered,
        Term.Exposed,
        Term.Suspect,
        Term.Placeholder {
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

  /** What it counts as against the ledger's capacity, and pays its deposit for. */
  default long units() {
    return Weight.unitsOfTerm(values(), fuel(), ports().size());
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

  /** A name published under its owner's deployer's address. */
  record Published(long serial, String label, Name name) implements Term {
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
   * @param author its serial
   * @param byRun the run in which it did
   */
  record Retired(long serial, Hash deployment, long author, long byRun, long untilMs)
      implements Term {
    @Override
    public long units() {
      return 0;
    }
  }

  /**
   * A value in the registry.
   *
   * @param registrant the serial of the deployment whose code put it there
   */
  record Registered(long serial, long run, long registrant, String uri, Value value)
      implements Term {
    @Override
    public Rope values() {
      return Rope.of(value);
    }
  }

  /** Values that another run took from a run that has not ended. The names in them have escaped. */
  record Exposed(long serial, long run, Rope values) implements Term {}

  /** Stands for something that takes room and is no term, so that it has a deposit as terms do. */
  record Placeholder(long serial, Subject subject, long units) implements Term {
    public enum Kind {
      PROGRAM,
      PURSE,
      /** Deposits of rules 3, which go home in the next cut. */
      OWED,
      /** The id of a deployment with a long window. */
      ID,
      /** A label whose program has retired. */
      LABEL
    }

    /** A program goes by the serial of its deployment, and a purse by its address. */
    public record Subject(Kind kind, Hash id) {
      public static final Subject OWED = new Subject(Kind.OWED, Hash.ZERO);

      public static Subject program(long author) {
        return new Subject(Kind.PROGRAM, new Hash(0, 0, 0, author));
      }

      /** Ids go by when they can be forgotten, and then by their first 24 bytes. */
      public static Subject id(Hash id, long untilMs) {
        return new Subject(Kind.ID, new Hash(untilMs, id.w0(), id.w1(), id.w2()));
      }

      public static Subject label(Hash labelKey) {
        return new Subject(Kind.LABEL, labelKey);
      }

      public static Subject purse(Hash address) {
        return new Subject(Kind.PURSE, address);
      }
    }
  }

  /** A name that may be out of reach, which a cut had no time to look into. */
  record Suspect(long serial, References.Key name) implements Term {
    @Override
    public long units() {
      return 0;
    }
  }
}
