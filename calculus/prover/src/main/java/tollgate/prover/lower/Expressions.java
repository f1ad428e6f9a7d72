package tollgate.prover.lower;

import static java.util.Map.entry;
import static tollgate.prover.lower.Lowering.at;
import static tollgate.prover.lower.Lowering.invalid;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.prover.draft.Objection;
import tollgate.syntax.Name;
import tollgate.syntax.Proc;

/** Lowers a term that stands where a value is wanted. A process there is a quote. */
final class Expressions {
  private static final Map<String, Op> METHODS =
      Map.ofEntries(
          entry("length", Op.LENGTH),
          entry("size", Op.LENGTH),
          entry("nth", Op.NTH),
          entry("slice", Op.SLICE),
          entry("take", Op.TAKE),
          entry("contains", Op.CONTAINS),
          entry("get", Op.GET),
          entry("getOrElse", Op.GET_OR_ELSE),
          entry("set", Op.PUT),
          entry("add", Op.INSERT),
          entry("delete", Op.DELETE),
          entry("union", Op.UNION),
          entry("diff", Op.DIFF),
          entry("keys", Op.KEYS),
          entry("toList", Op.TO_LIST),
          entry("toSet", Op.TO_SET),
          entry("toMap", Op.TO_MAP),
          entry("toByteArray", Op.TO_BYTE_ARRAY),
          entry("hexToBytes", Op.HEX_TO_BYTES),
          entry("bytesToHex", Op.BYTES_TO_HEX),
          entry("toUtf8Bytes", Op.TO_UTF8_BYTES),
          entry("toString", Op.TO_TEXT));

  private final Lowering lowering;

  Expressions(Lowering lowering) {
    this.lowering = lowering;
  }

  List<Expr> lowerAll(List<Proc> procs, Scope scope) {
    List<Expr> lowered = new ArrayList<>();
    procs.forEach(proc -> lowered.add(lower(proc, scope)));
    return lowered;
  }

  Expr lower(Name name, Scope scope) {
    return lower(name.proc(), scope);
  }

  Expr lower(Proc proc, Scope scope) {
    return switch (proc) {
      case Proc.Nil _ -> new Expr.Const(Data.NIL);
      case Proc.Bool bool -> new Expr.Const(new Data.Bool(bool.value()));
      case Proc.Int number -> new Expr.Const(new Data.Int(number.value()));
      case Proc.Text text -> new Expr.Const(new Data.Text(text.value()));
      case Proc.Uri uri -> new Expr.Const(new Data.Uri(uri.value()));
      case Proc.BigInt _ ->
          throw Lowering.unsupported(
              at(proc), "there is no BigInt", "Use an Int. It has 64 bits, and overflow faults.");
      case Proc.Var variable -> binding(variable, scope).value();
      case Proc.Drop drop -> lower(drop.name(), scope);
      case Proc.Collection collection -> collection(collection, scope);
      case Proc.Not not -> apply(proc, Op.NOT, List.of(not.operand()), scope);
      case Proc.Negate negate -> apply(proc, Op.NEGATE, List.of(negate.operand()), scope);
      case Proc.Binary binary -> binary(binary, scope);
      case Proc.Method method -> method(method, scope);
      case Proc.Bundle bundle -> apply(proc, rights(bundle), List.of(bundle.body()), scope);
      case Proc.EmptyStack _ -> Lowering.apply(at(proc), Op.STACK_EMPTY);
      case Proc.Call call when !Builtins.isEffect(call) -> lowering.builtins.value(call, scope);
      case Proc.ProgramLock _ -> lowering.inputs.address(proc, scope);
      case Proc.Wildcard _, Proc.VarRef _, Proc.SimpleType _, Proc.Complement _, Proc.Sorted _ ->
          throw onlyInPatterns(proc);
      case Proc.Par par -> {
        List<Proc> parts = new ArrayList<>();
        Patterns.flatten(par, parts);
        yield parts.size() > 1
            ? lowering.quotes.lower(par, scope)
            : lower(parts.isEmpty() ? new Proc.Nil(par.at()) : parts.getFirst(), scope);
      }
      default -> lowering.quotes.lower(proc, scope);
    };
  }

  private static Objection onlyInPatterns(Proc proc) {
    return invalid(at(proc), "this may only stand in a pattern", "Write a value here.");
  }

  Binding binding(Proc.Var variable, Scope scope) {
    Binding binding = scope.find(variable.name());
    if (binding == null) {
      throw new Objection(
          "unbound-variable",
          at(variable),
          "`" + variable.name() + "` is not defined",
          howToDefine(variable.name()));
    }
    return binding;
  }

  private static String howToDefine(String name) {
    return switch (name) {
      // A plain `new stdout` would be proved, and print nothing.
      case "stdout", "stderr", "stdoutAck", "stderrAck" ->
          "Declare it with its URI: new " + name + "(`rho:io:" + name + "`) in { ... }";
      default ->
          name.startsWith("'")
              ? "Strings take double quotes."
              : "Check its spelling, or declare it with `new " + name + " in` or `param`.";
    };
  }

  private Expr apply(Proc whole, Op op, List<Proc> operands, Scope scope) {
    List<Expr> lowered = lowerAll(operands, scope);
    return scope.isUnrolling()
        ? Constants.foldParts(at(whole), op, lowered, lowering.rewrites.growsLiterals())
        : Constants.fold(at(whole), op, lowered);
  }

  private Expr collection(Proc.Collection collection, Scope scope) {
    if (collection.rest() != null) {
      throw invalid(
          at(collection.rest()),
          "`...` may only stand in a pattern",
          "Join collections with `++`.");
    }
    return apply(collection, Op.valueOf(collection.kind().name()), collection.elements(), scope);
  }

  private Expr binary(Proc.Binary binary, Scope scope) {
    List<Proc> operands = List.of(binary.left(), binary.right());
    return switch (binary.operator()) {
      case OR, SHORT_OR -> apply(binary, Op.OR, operands, scope);
      case AND, SHORT_AND -> apply(binary, Op.AND, operands, scope);
      case EQUAL,
          NOT_EQUAL,
          LESS,
          LESS_OR_EQUAL,
          GREATER,
          GREATER_OR_EQUAL,
          CONCAT,
          DIVIDE,
          REMAINDER,
          INTERPOLATE ->
          apply(binary, Op.valueOf(binary.operator().name()), operands, scope);
      case PLUS -> apply(binary, Op.ADD, operands, scope);
      case MINUS -> apply(binary, Op.SUBTRACT, operands, scope);
      case TIMES -> apply(binary, Op.MULTIPLY, operands, scope);
      case DIFFERENCE -> apply(binary, Op.DIFF, operands, scope);
      case MATCHES ->
          new Expr.Matches(
              at(binary),
              lower(binary.left(), scope),
              new Patterns(lowering, scope).test(binary.right()));
      case CONS -> lowering.builtins.stackLiteral(binary, scope);
      case TENSOR -> lowering.inputs.address(binary, scope);
      case PATTERN_AND, PATTERN_OR -> throw onlyInPatterns(binary);
    };
  }

  private Expr method(Proc.Method method, Scope scope) {
    Optional<Data> literal = AddressLiterals.read(method);
    if (literal.isPresent()) {
      return new Expr.Const(literal.get());
    }
    if (method.target() instanceof Proc.Call service && service.name().equals("service")) {
      return view(service, method, scope);
    }
    Op op = METHODS.get(method.name());
    if (op == null) {
      throw invalid(
          at(method),
          "there is no method `" + method.name() + "`",
          "The methods are " + String.join(", ", new TreeSet<>(METHODS.keySet())) + ".");
    }
    Builtins.requireArguments(at(method), method.name(), op.arity() - 1, method.arguments());
    List<Proc> operands = new ArrayList<>(List.of(method.target()));
    operands.addAll(method.arguments());
    return apply(method, op, operands, scope);
  }

  /** {@code service(publisher, label).name(arguments)}, or the same with {@code service(id)}. */
  private Expr view(Proc.Call service, Proc.Method method, Scope scope) {
    List<Proc> which = service.arguments();
    if (which.size() != 1) {
      Builtins.requireArguments(at(service), service.name(), 2, which);
    }
    return Lowering.apply(
        at(method),
        Op.VIEW,
        which.size() == 1 ? lower(which.getFirst(), scope) : apply(service, Op.TUPLE, which, scope),
        new Expr.Const(new Data.Text(method.name())),
        apply(method, Op.LIST, method.arguments(), scope));
  }

  private static Op rights(Proc.Bundle bundle) {
    if (bundle.canRead()) {
      return bundle.canWrite() ? Op.BUNDLE : Op.BUNDLE_RECEIVE;
    }
    return bundle.canWrite() ? Op.BUNDLE_SEND : Op.BUNDLE_NONE;
  }
}
