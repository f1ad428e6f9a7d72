package tollgate.prover.lower;

import static tollgate.prover.lower.Lowering.at;
import static tollgate.prover.lower.Lowering.invalid;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Pattern;
import tollgate.kernel.Pattern.Form;
import tollgate.syntax.Operator;
import tollgate.syntax.Proc;

/** Lowers the patterns of one case or one join, and collects the variables that they bind. */
final class Patterns {
  private final Lowering lowering;
  private final Scope outer;
  private final Map<String, Integer> bound = new LinkedHashMap<>();

  Patterns(Lowering lowering, Scope outer) {
    this.lowering = lowering;
    this.outer = outer;
  }

  Pattern lower(Proc pattern) {
    return lower(pattern, true);
  }

  /** The pattern of a {@code matches}, whose variables are wildcards. */
  Pattern test(Proc pattern) {
    return lower(pattern, false);
  }

  @Nullable Integer variable(String name) {
    return bound.get(name);
  }

  /** A scope with the variables bound so far. Those whose values are known stand for them. */
  Scope extend(Scope scope, Map<Integer, Data> known) {
    Scope result = scope;
    for (Map.Entry<String, Integer> entry : bound.entrySet()) {
      Data value = known.get(entry.getValue());
      Binding binding =
          value == null ? Binding.of(entry.getValue()) : new Binding.Value(new Expr.Const(value));
      result = result.with(entry.getKey(), binding, lowering.variables.at(entry.getValue()));
    }
    return result;
  }

  private Pattern lower(Proc pattern, boolean binds) {
    return switch (pattern) {
      case Proc.Wildcard _ -> Pattern.WILDCARD;
      case Proc.Var variable -> binds ? bind(variable.name(), at(variable)) : Pattern.WILDCARD;
      case Proc.Drop drop -> lower(drop.name().proc(), binds);
      case Proc.Sorted sorted -> sorted(sorted);
      case Proc.VarRef reference -> reference(reference);
      case Proc.SimpleType type -> type(type.name());
      case Proc.Complement not -> new Pattern.Not(lower(not.pattern(), false));
      case Proc.Binary or when or.operator() == Operator.PATTERN_OR ->
          new Pattern.Or(lower(or.left(), false), lower(or.right(), false));
      case Proc.Binary and when and.operator() == Operator.PATTERN_AND ->
          new Pattern.And(lower(and.left(), binds), lower(and.right(), binds));
      case Proc.Collection collection -> collection(collection, binds);
      case Proc.Par par -> parallel(par, binds);
      case Proc.Send send when send.time() == null -> {
        List<Pattern> items = new ArrayList<>(List.of(lower(send.channel().proc(), binds)));
        items.addAll(all(send.data(), binds));
        yield new Pattern.Compound(
            send.persistent() ? Form.PERSISTENT_SEND : Form.SEND, items, null);
      }
      case Proc.Nil _, Proc.Bool _, Proc.Int _, Proc.BigInt _, Proc.Text _, Proc.Uri _ ->
          equalTo(lowering.expressions.lower(pattern, outer), at(pattern));
      default ->
          throw Lowering.unsupported(
              at(pattern),
              "a pattern can take apart data, `|` and sends, but not this",
              "Bind the value to a variable, and compare it with `==`.");
    };
  }

  private List<Pattern> all(List<Proc> patterns, boolean binds) {
    List<Pattern> lowered = new ArrayList<>();
    patterns.forEach(pattern -> lowered.add(lower(pattern, binds)));
    return lowered;
  }

  private Pattern.Bind bind(String name, int at) {
    int variable = lowering.variables.add(name, at);
    if (bound.put(name, variable) != null) {
      throw invalid(
          at, "`" + name + "` is bound twice here", "Use two variables, and compare them.");
    }
    return new Pattern.Bind(variable);
  }

  private Pattern sorted(Proc.Sorted sorted) {
    Pattern inner = lower(sorted.pattern());
    Pattern.Bind whole =
        inner instanceof Pattern.Bind bind
            ? bind
            : new Pattern.Bind(lowering.variables.add("_", at(sorted)));
    if (sorted.sort().name().equals("Name")) {
      lowering.variables.offer(whole.slot(), sorted.sort().cost());
    } else {
      lowering.variables.declare(whole.slot(), Inputs.sort(sorted.sort(), at(sorted)));
    }
    boolean isAll = inner instanceof Pattern.Bind || inner instanceof Pattern.Wildcard;
    return isAll ? whole : new Pattern.And(inner, whole);
  }

  private Pattern reference(Proc.VarRef reference) {
    Proc.Var variable = new Proc.Var(reference.at(), reference.name());
    return equalTo(lowering.expressions.lower(variable, outer), at(reference));
  }

  private static Pattern equalTo(Expr value, int at) {
    return switch (value) {
      case Expr.Const constant -> new Pattern.Literal(constant.value());
      case Expr.Var variable -> new Pattern.Same(variable.slot());
      default ->
          throw Lowering.unsupported(
              at, "a pattern cannot refer to a system name", "Compare it with `==`.");
    };
  }

  private static Pattern type(String name) {
    return switch (name) {
      case "Bool" -> Pattern.Type.BOOL;
      case "Int" -> Pattern.Type.INT;
      case "String" -> Pattern.Type.TEXT;
      case "Uri" -> Pattern.Type.URI;
      case "ByteArray" -> Pattern.Type.BYTES;
      default -> new Pattern.Not(Pattern.WILDCARD); // No value is a BigInt.
    };
  }

  private Pattern collection(Proc.Collection collection, boolean binds) {
    List<Pattern> items = all(collection.elements(), binds);
    Pattern rest = collection.rest() == null ? null : lower(collection.rest(), binds);
    return new Pattern.Compound(Form.valueOf(collection.kind().name()), items, rest);
  }

  /** A variable or a wildcard among the parts takes all that the others leave. */
  private Pattern parallel(Proc.Par par, boolean binds) {
    List<Proc> parts = new ArrayList<>();
    flatten(par, parts);
    Proc rest = null;
    for (int i = 0; i < parts.size() && rest == null; i++) {
      Proc part = parts.get(i);
      if (part instanceof Proc.Var || part instanceof Proc.Wildcard || part instanceof Proc.Drop) {
        rest = parts.remove(i);
      }
    }
    List<Pattern> items = all(parts, binds);
    return new Pattern.Compound(Form.PAR, items, rest == null ? null : lower(rest, binds));
  }

  static void flatten(Proc proc, List<Proc> parts) {
    if (proc instanceof Proc.Par par) {
      par.parts().forEach(part -> flatten(part, parts));
    } else if (!(proc instanceof Proc.Nil)) {
      parts.add(proc);
    }
  }
}
