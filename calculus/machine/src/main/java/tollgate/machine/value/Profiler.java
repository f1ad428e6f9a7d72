package tollgate.machine.value;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Body;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Limits;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.Sort;
import tollgate.kernel.Tariff;

/**
 * Finds a program's {@link Profile} in one pass over its terms.
 *
 * <p>An activation takes terms and publishes others, so what a run adds to the state is the sum of
 * those differences. Each body's difference is divided by its steps, and the highest such rate is
 * the program's. A loop that passes one message on has none. A value that is passed on once only
 * moves. One that is kept twice, or kept while a contract still holds it, is a copy.
 */
final class Profiler {
  /** A term with its fuel, rounded up to whole units. */
  private static final int TERM_BYTES = 3 * Tariff.UNIT_BYTES;

  /** A number, a name, an address or a stack. */
  private static final int SMALL_BYTES = 128;

  /** What is allowed for code that a program reaches by a name whose owner it does not state. */
  private static final int UNKNOWN_CODE_BYTES_PER_STEP = 64;

  /**
   * What some code publishes, on its heaviest path. Values of no fixed size are told apart by a bit
   * each, and two that share a bit count as a copy.
   *
   * @param kept the values that it keeps, in whole or in part
   * @param whole those of them that an expression's result holds in full
   */
  private record Cost(long bytes, long copies, long steps, long kept, long whole) {
    static final Cost NONE = of(0, 0);
    static final Cost STEP = of(0, 1);

    static Cost of(long bytes, long steps) {
      return new Cost(bytes, 0, steps, 0, 0);
    }

    Cost and(Cost other) {
      long allCopies = copies + other.copies + Long.bitCount(kept & other.kept);
      return new Cost(
          bytes + other.bytes,
          allCopies,
          steps + other.steps,
          kept | other.kept,
          whole | other.whole);
    }

    Cost or(Cost other) {
      Cost heavier = other.bytes > bytes ? other : this;
      return new Cost(
          heavier.bytes, Math.max(copies, other.copies), heavier.steps, kept | other.kept, 0);
    }

    /** For a value that is only looked at. */
    Cost unkept() {
      return of(0, steps);
    }
  }

  private final Code code;
  private final BitSet payees = new BitSet();
  private final int firstImportSlot;
  private final int endImportSlot;
  private Growth growth = Growth.NONE;
  private long valueBytes;
  private boolean mayStay;
  private boolean looksUp;
  private boolean reachesOut;
  private boolean hasDeadlines;
  private boolean passesAnImportOn;
  private boolean mayLoop;
  private boolean funds;
  private int joinedBinds;
  private long checkTicks;
  private long largeUses;
  private long rootCheckTicks;
  private long rootLargeUses;
  private boolean isInRoot = true;

  /** For each slot of the body in hand, the bits of its value: none if that is small. */
  private long[] frame = new long[Limits.SLOTS_MAX];

  private Profiler(Code code, Header header) {
    this.code = code;
    firstImportSlot = header.inputs() + header.purses().size();
    endImportSlot = firstImportSlot + header.imports().size();
    for (int slot = 0; slot < header.parameters().size(); slot++) {
      frame[slot] = bitOf(slot, header.parameters().get(slot).sort());
    }
    mayStay = !header.publications().isEmpty();
    reachesOut = mayStay || !header.imports().isEmpty() || !header.opens().isEmpty();
  }

  static Profile of(Code code) {
    Program program = code.program().program();
    Header header = program.header();
    Profiler profiler = new Profiler(code, header);
    // Nothing was paid for the arguments, so the first use of each is a copy too.
    Cost arguments = profiler.held(header.parameters().size());
    Cost root = arguments.and(profiler.cost(program.body()));
    boolean reachesUnknownCode =
        profiler.looksUp
            || !header.opens().isEmpty()
            || (profiler.mayStay && !header.imports().isEmpty());
    long leastRate = reachesUnknownCode ? UNKNOWN_CODE_BYTES_PER_STEP : 0;
    return new Profile(
        root.bytes() + (long) TERM_BYTES * header.publications().size(),
        root.copies(),
        profiler.growth.or(new Growth(leastRate, 0, profiler.valueBytes)),
        profiler.payees,
        profiler.mayStay,
        !profiler.reachesOut,
        profiler.hasDeadlines,
        code.flow().outlets(),
        profiler.passesAnImportOn,
        new Detour(Detour.Loop.NONE, profiler.rootCheckTicks, profiler.rootLargeUses),
        profiler.allWork(),
        profiler.joinedBinds);
  }

  private Detour allWork() {
    Detour.Loop loop = funds ? Detour.Loop.FUNDED : Detour.Loop.PROVED;
    return new Detour(mayLoop ? loop : Detour.Loop.NONE, checkTicks, largeUses);
  }

  private void noteWork(long ticks, int uses) {
    checkTicks += ticks;
    largeUses += uses;
    rootCheckTicks += isInRoot ? ticks : 0;
    rootLargeUses += isInRoot ? uses : 0;
  }

  private boolean isImport(Expr expr) {
    return isInRoot
        && expr instanceof Expr.Var(int slot)
        && slot >= firstImportSlot
        && slot < endImportSlot;
  }

  private Cost cost(Proc proc) {
    return switch (proc) {
      case Proc.Par par -> {
        Cost sum = Cost.NONE;
        for (Proc part : par.parts()) {
          sum = sum.and(cost(part));
        }
        yield sum;
      }
      case Proc.New fresh -> {
        mayStay |= !fresh.types().isEmpty();
        bindSmall(fresh.slot(), fresh.types().size());
        yield Cost.of(0, fresh.types().size()).and(cost(fresh.body()));
      }
      case Proc.Send send -> cost(send);
      case Proc.Receive receive -> cost(receive);
      case Proc.If it -> branch(it.condition()).and(cost(it.then()).or(cost(it.otherwise())));
      case Proc.Match match -> cost(match);
      case Proc.Eval eval -> {
        mayLoop = true;
        yield term(kept(eval.code()));
      }
      case Proc.Fund fund -> {
        funds = true;
        Cost start = term(captured(fund.body()));
        enter(fund.body(), List.of(), false, null);
        yield start.or(cost(fund.otherwise()));
      }
      case Proc.Try it -> Cost.STEP.and(cost(it.attempt()).or(cost(it.otherwise())));
      case Proc.Split split -> {
        Cost test = branch(split.stack()).and(kept(split.amount()).unkept());
        bindSmall(split.slot(), 2);
        Cost enough = cost(split.enough());
        bindSmall(split.slot(), 1);
        yield test.and(enough.or(cost(split.tooFew())));
      }
      case Proc.Deposit it -> payment(it.stack(), it.address());
      case Proc.Emit it -> branch(it.value()).and(kept(it.audience()).unkept());
      case Proc.Retire _ -> {
        reachesOut = true;
        yield Cost.STEP;
      }
    };
  }

  private Cost cost(Proc.Send send) {
    Cost fields = Cost.NONE;
    for (Expr argument : send.arguments()) {
      fields = fields.and(kept(argument));
    }
    boolean prints =
        send.timeMs() == null
            && send.channel() instanceof Expr.Apply(_, Op op, _)
            && (op == Op.STDOUT || op == Op.STDERR);
    reachesOut |= !prints && (send.timeMs() != null || !code.flow().isOnNewName(send));
    hasDeadlines |= send.timeMs() != null;
    Cost channel = isImport(send.channel()) ? Cost.NONE : kept(send.channel()).unkept();
    return channel.and(prints ? Cost.STEP.and(fields.unkept()) : term(fields));
  }

  private Cost cost(Proc.Receive receive) {
    reachesOut |= receive.deadline() != null || !code.flow().site(receive).isOnNewNames();
    mayLoop |= receive.persistent();
    joinedBinds += receive.binds().size() - 1;
    hasDeadlines |=
        receive.deadline() != null
            && !(receive.deadline().timeMs() instanceof Expr.Apply(_, Op op, _) && op == Op.NOW);
    Cost parked = term(captured(receive.body()));
    for (Proc.Bind bind : receive.binds()) {
      parked = parked.and(kept(bind.channel()).unkept());
    }
    Proc otherwise = receive.deadline() == null ? null : receive.deadline().otherwise();
    enter(receive.body(), receive.binds(), receive.persistent(), otherwise);
    return parked;
  }

  /** A plain binder is another name for the target. The pieces of a compound are new values. */
  private Cost cost(Proc.Match match) {
    Cost target = kept(match.target());
    boolean isNewAndLarge = target.kept() == 0 && target.bytes() > SMALL_BYTES;
    Cost cases = Cost.NONE;
    for (Proc.Case option : match.cases()) {
      if (option.pattern() instanceof Pattern.Bind(int slot) && !isNewAndLarge) {
        frame[slot] = target.kept();
      } else {
        bind(option.pattern(), Sort.Basic.ANY);
      }
      cases = cost(option.body()).or(cases);
    }
    // The target's own bytes count where it is made, if any case keeps anything.
    long madeBytes = cases.bytes() == 0 ? 0 : Math.max(0, target.bytes() - SMALL_BYTES);
    return Cost.of(madeBytes, 1 + target.steps()).and(cases);
  }

  /**
   * Counts a body that runs as an activation of its own.
   *
   * @param repeats whether what it captured stays where it is
   * @param atDeadline what runs if no message comes
   */
  private void enter(Body body, List<Proc.Bind> binds, boolean repeats, @Nullable Proc atDeadline) {
    long[] outer = frame;
    boolean wasInRoot = isInRoot;
    frame = new long[Limits.SLOTS_MAX];
    isInRoot = false;
    mayStay = true;
    int captures = body.captures().size();
    for (int slot = 0; slot < captures; slot++) {
      frame[slot] = outer[body.captures().get(slot)] == 0 ? 0 : bitOf(slot, Sort.Basic.ANY);
    }
    Cost start = Cost.STEP.and(repeats ? held(captures) : Cost.NONE);
    long takenBytes = repeats && !binds.isEmpty() ? 0 : TERM_BYTES + (long) SMALL_BYTES * captures;
    if (atDeadline != null) {
      count(start.and(cost(atDeadline)), takenBytes);
    }
    for (Proc.Bind bind : binds) {
      long fields = 0;
      for (int field = 0; field < bind.patterns().size(); field++) {
        fields |= bind(bind.patterns().get(field), bind.shape().fields().get(field));
      }
      start = bind.peek() ? start.and(new Cost(0, 0, 0, fields, 0)) : start;
      takenBytes += bind.peek() ? 0 : TERM_BYTES + (long) SMALL_BYTES * bind.patterns().size();
    }
    count(start.and(cost(body.proc())), takenBytes);
    frame = outer;
    isInRoot = wasInRoot;
  }

  private void count(Cost body, long takenBytes) {
    long bytesPerStep = Math.ceilDiv(Math.max(0, body.bytes() - takenBytes), body.steps());
    growth =
        growth.or(new Growth(bytesPerStep, Math.ceilDiv(1024 * body.copies(), body.steps()), 0));
  }

  /** What it adds to keep the value of an expression. */
  private Cost kept(Expr expr) {
    passesAnImportOn |= isImport(expr);
    return switch (expr) {
      case Expr.Var(int slot) -> {
        noteWork(0, frame[slot] == 0 ? 0 : 1);
        yield new Cost(SMALL_BYTES, 0, 0, frame[slot], frame[slot]);
      }
      case Expr.Const(Data literal) -> {
        long bytes = Weight.of(code.constant(literal));
        valueBytes = Math.max(valueBytes, bytes);
        yield Cost.of(bytes, 0);
      }
      case Expr.Matches test -> Cost.of(SMALL_BYTES, 0).and(branch(test.target()));
      case Expr.Quote quote -> {
        enter(quote.body(), List.of(), true, null);
        yield term(captured(quote.body()));
      }
      case Expr.Apply(_, Op op, List<Expr> operands) when op == Op.STACK_REHOME ->
          Cost.of(SMALL_BYTES, 0).and(payment(operands.getFirst(), operands.getLast()));
      case Expr.Apply apply -> kept(apply.op(), apply.operands());
    };
  }

  private Cost kept(Op op, List<Expr> operands) {
    Cost all = Cost.STEP;
    boolean holdsOneTwice = false;
    for (Expr operand : operands) {
      Cost next = kept(operand);
      holdsOneTwice |= (all.whole() & next.whole()) != 0;
      all = all.and(next);
    }
    noteWork(Detour.checkTicksOf(op), 0);
    looksUp |= op == Op.LOOKUP;
    reachesOut |= op == Op.LOOKUP || op == Op.REGISTER || op == Op.VIEW;
    return switch (op) {
      case LIST, TUPLE, SET, MAP, CONCAT -> {
        // A value that can double soon weighs all that a value may.
        valueBytes = Math.max(valueBytes, holdsOneTwice ? Limits.VALUE_BYTES_MAX : 0);
        yield all;
      }
      case REGISTER -> term(all);
      case LOOKUP, SIGNERS, VIEW -> new Cost(SMALL_BYTES, 1, all.steps(), 0, 0);
      case NTH, GET, GET_OR_ELSE, SLICE, TAKE, DELETE, DIFF, KEYS ->
          new Cost(SMALL_BYTES, all.copies(), all.steps(), all.kept(), 0);
      case PUT, INSERT, UNION, TO_LIST, TO_SET, TO_MAP, INTERPOLATE -> all;
      case TO_BYTE_ARRAY, HEX_TO_BYTES, BYTES_TO_HEX, TO_UTF8_BYTES, TO_TEXT -> all;
      default -> Cost.of(SMALL_BYTES, all.steps());
    };
  }

  /** The merge can look up an address that the root is given. Any other may need a new purse. */
  private Cost payment(Expr stack, Expr address) {
    Cost steps = branch(stack).and(kept(address).unkept());
    if (isInRoot && address instanceof Expr.Var(int slot) && slot < firstImportSlot) {
      payees.set(slot);
      return steps;
    }
    return steps.and(Cost.of(Tariff.UNIT_BYTES, 0));
  }

  private Cost branch(Expr tested) {
    return Cost.STEP.and(kept(tested).unkept());
  }

  private static Cost term(Cost values) {
    return values.and(Cost.of(TERM_BYTES, 1));
  }

  private Cost captured(Body body) {
    Cost all = Cost.NONE;
    for (int slot : body.captures()) {
      all = all.and(kept(new Expr.Var(slot)));
    }
    return all;
  }

  /** Marks the first slots as kept already. */
  private Cost held(int slots) {
    long bits = 0;
    for (int slot = 0; slot < slots; slot++) {
      bits |= frame[slot];
    }
    return new Cost(0, 0, 0, bits, 0);
  }

  /** Gives a pattern's binders their bits, and returns them. */
  private long bind(Pattern pattern, Sort sort) {
    return switch (pattern) {
      case Pattern.Bind(int slot) -> {
        frame[slot] = bitOf(slot, sort);
        yield frame[slot];
      }
      case Pattern.And(Pattern left, Pattern right) -> {
        boolean isSmall = right == Pattern.Type.INT || right == Pattern.Type.BOOL;
        yield bind(left, isSmall ? Sort.Basic.INT : sort) | bind(right, sort);
      }
      case Pattern.Compound compound -> {
        long bits = compound.rest() == null ? 0 : bind(compound.rest(), Sort.Basic.ANY);
        for (Pattern item : compound.items()) {
          bits |= bind(item, Sort.Basic.ANY);
        }
        yield bits;
      }
      default -> 0;
    };
  }

  private void bindSmall(int firstSlot, int count) {
    Arrays.fill(frame, firstSlot, firstSlot + count, 0);
  }

  private static long bitOf(int slot, Sort sort) {
    boolean isSmall =
        switch (sort) {
          case Sort.Basic.STACK, Sort.Basic.NAT, Sort.Basic.INT -> true;
          case Sort.Basic.BOOL, Sort.Basic.ADDRESS -> true;
          default -> sort instanceof Sort.Chan;
        };
    return isSmall ? 0 : Long.rotateLeft(1, slot);
  }
}
