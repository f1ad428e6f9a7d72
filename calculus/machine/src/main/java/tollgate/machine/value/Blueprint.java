package tollgate.machine.value;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import tollgate.codec.Hash;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Proc;

/**
 * How a quote's code gives its {@linkplain Quoted#parts parts}. A stored quote is only its
 * captures, so this weighs it without building it, and builds it in time that follows its weight.
 */
final class Blueprint {
  /** What one process of a quote's body, other than a {@code |}, comes to. */
  sealed interface Step {
    static Step of(Proc proc) {
      return switch (proc) {
        case Proc.Eval eval when isAtom(eval.code()) -> new Splice(eval.code());
        case Proc.Send send when isPlain(send) -> new Send(send);
        default -> new Hidden();
      };
    }

    private static boolean isPlain(Proc.Send send) {
      return send.timeMs() == null
          && isAtom(send.channel())
          && send.arguments().stream().allMatch(Step::isAtom);
    }

    private static boolean isAtom(Expr expr) {
      return expr instanceof Expr.Var || expr instanceof Expr.Const;
    }
  }

  /** All the parts of a capture or a literal. */
  record Splice(Expr atom) implements Step {}

  record Send(Proc.Send term) implements Step {
    List<Expr> atoms() {
      List<Expr> atoms = new ArrayList<>(List.of(term.channel()));
      atoms.addAll(term.arguments());
      return atoms;
    }

    Value in(Quoted.Closure closure) {
      Rope items = Rope.of(atoms().stream().map(closure::valueOf).toList());
      return new Value.Items(term.persistent() ? Kind.PERSISTENT_SEND : Kind.SEND, items);
    }
  }

  /** An {@link Quoted.Opaque} part. */
  record Hidden() implements Step {}

  /** What the steps do with one capture. */
  private static final class Use {
    final BitSet splices = new BitSet(0);
    int spliceCount;
    int sends;
  }

  private final List<Step> steps = new ArrayList<>();

  /** The steps that give a part whatever was captured. */
  private final BitSet sure = new BitSet(0);

  private final Map<Integer, Use> uses = new TreeMap<>();
  private long fixedBytes;
  private int fixedDepth;
  private int hiddenParts;

  Blueprint(Code code, Expr.Quote quote) {
    add(quote.body().proc(), code);
  }

  /** The weight of the parts. */
  long bytes(Rope captures) {
    long bytes = fixedBytes + hiddenParts * captures.bytes();
    for (Map.Entry<Integer, Use> each : uses.entrySet()) {
      Value captured = captures.get(each.getKey());
      bytes += each.getValue().sends * captured.bytes();
      bytes += each.getValue().spliceCount * Quoted.bytesOfParts(captured);
    }
    return bytes;
  }

  /** The depth of the parts or of the captures, whichever is greater. */
  int depth(Rope captures) {
    int depth = Math.max(fixedDepth, captures.depth());
    for (Map.Entry<Integer, Use> each : uses.entrySet()) {
      int sent = each.getValue().sends > 0 ? 1 + captures.get(each.getKey()).depth() : 0;
      depth = Math.max(depth, sent);
    }
    return depth;
  }

  /**
   * The parts, not yet in order. Those of a quote that is spliced in are not sorted first, since
   * one stable sort at the end gives the same.
   *
   * @param onNodes told of the nodes that it makes
   */
  List<Value> gather(Quoted.Closure closure, LongConsumer onNodes) {
    BitSet live = (BitSet) sure.clone();
    Map<Integer, List<Value>> spliced = new TreeMap<>();
    uses.forEach(
        (slot, use) -> {
          Value captured = closure.captures().get(slot);
          if (use.spliceCount > 0 && !(captured instanceof Value.Nil)) {
            live.or(use.splices);
            spliced.put(slot, Quoted.gather(captured, onNodes));
            onNodes.accept(steps.size() / (Long.SIZE * Long.BYTES));
          }
        });
    // A deep quote is copied at each level, and ticks allow for one copy.
    int count = live.cardinality();
    for (Map.Entry<Integer, Use> each : uses.entrySet()) {
      count += each.getValue().spliceCount * spliced.getOrDefault(each.getKey(), List.of()).size();
    }
    List<Value> parts = new ArrayList<>(count);
    int ordinal = 0;
    for (int at = live.nextSetBit(0); at >= 0; at = live.nextSetBit(at + 1)) {
      switch (steps.get(at)) {
        case Splice(Expr.Var captured) ->
            spliced.getOrDefault(captured.slot(), List.of()).forEach(parts::add);
        case Splice literal -> parts.add(closure.valueOf(literal.atom()));
        case Send send -> {
          parts.add(send.in(closure));
          onNodes.accept(2L + send.term().arguments().size());
        }
        case Hidden _ -> parts.add(closure.hiddenPart(ordinal++));
      }
    }
    onNodes.accept(
        1L + uses.size() + live.cardinality() + (parts.size() + steps.size()) / Long.SIZE);
    return parts;
  }

  private void add(Proc proc, Code code) {
    if (proc instanceof Proc.Par par) {
      par.parts().forEach(part -> add(part, code));
      return;
    }
    Step step = Step.of(proc);
    switch (step) {
      case Splice(Expr.Var captured) -> {
        useOf(captured).splices.set(steps.size());
        useOf(captured).spliceCount++;
      }
      case Splice literal -> {
        Value value = code.constant(((Expr.Const) literal.atom()).value());
        if (!(value instanceof Value.Nil)) {
          addSure(value.bytes(), value.depth());
        }
      }
      case Send send -> {
        addSure(Limits.NODE_BYTES, 1);
        for (Expr atom : send.atoms()) {
          if (atom instanceof Expr.Var captured) {
            useOf(captured).sends++;
          } else {
            Value value = code.constant(((Expr.Const) atom).value());
            addSure(value.bytes(), 1 + value.depth());
          }
        }
      }
      case Hidden _ -> {
        addSure(Limits.NODE_BYTES + Hash.BYTES, 1);
        hiddenParts++;
      }
    }
    steps.add(step);
  }

  private void addSure(long bytes, int depth) {
    sure.set(steps.size());
    fixedBytes += bytes;
    fixedDepth = Math.max(fixedDepth, depth);
  }

  private Use useOf(Expr.Var captured) {
    return uses.computeIfAbsent(captured.slot(), _ -> new Use());
  }
}
