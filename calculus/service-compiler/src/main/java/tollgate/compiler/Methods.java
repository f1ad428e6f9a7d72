package tollgate.compiler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Program;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.TimedMethods;
import tollgate.kernel.service.Type;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.Position;
import tollgate.syntax.service.Declaration;
import tollgate.syntax.service.Node;
import tollgate.syntax.service.Node.Name;
import tollgate.syntax.service.TypeName;

/** A service's methods. Each is compiled when it is first needed, so it follows those it calls. */
final class Methods {
  record Compiled(int index, MethodType type, Routine routine, Effects effects) {}

  /** All of a method but its body. What has errors is left out. */
  private record Head(
      boolean isView,
      Map<Name, SourceType> parameters,
      @Nullable SourceType result,
      Optional<MethodType> type) {}

  final Map<String, Declaration.Method> declared = new LinkedHashMap<>();
  final Map<String, Compiled> compiled = new LinkedHashMap<>();

  final List<Node.Timer> timers = new ArrayList<>();

  private final Globals globals;
  private final Set<String> begun = new HashSet<>();
  private final List<String> open = new ArrayList<>();
  private final Map<String, Head> heads = new HashMap<>();
  private List<String> order = List.of();

  Methods(Globals globals) {
    this.globals = globals;
  }

  void declare(Declaration.Method method) {
    Globals.requireRoom(
        declared.size(), ServiceLimits.MEMBERS_MAX, "methods and views", method.name().at());
    if (declared.putIfAbsent(method.name().text(), method) != null) {
      throw Globals.twice(method.name());
    }
  }

  /** A timer that a stack pays for may run a later method, whose index a first pass finds. */
  void compileAll() {
    compileEach();
    order = List.copyOf(compiled.keySet());
    if (globals.errors.rejections() == 0 && timers.stream().anyMatch(it -> it.fuel() != null)) {
      compiled.clear();
      begun.clear();
      globals.payments.forgetTimers();
      compileEach();
    }
  }

  private void compileEach() {
    declared.values().forEach(it -> globals.errors.passes(() -> get(it, it.name().at())));
  }

  Compiled at(int index) {
    return List.copyOf(compiled.values()).get(index);
  }

  /** Of no use in the first pass. */
  int indexToBe(String name) {
    return order.indexOf(name);
  }

  /** Holds each method that a timer runs to the rules of timers, once. */
  void checkTimers() {
    Set<String> timed = new HashSet<>();
    Set<String> timedWithoutTry = new HashSet<>();
    for (Node.Timer timer : timers) {
      String name = timer.call().name();
      String where = "the timer of line " + timer.at().line();
      Compiled method = compiled.get(name);
      if (method != null && timed.add(name)) {
        method.effects().refuseCallers(globals.errors, where, "Pass the address as an argument.");
        if (globals.errors.rejections() == 0) {
          globals.payments.check(
              method.routine().body(), method.type().parameters().size(), Moves.Origin.ARGUMENT);
        }
      }
      if (method != null && !timer.mayAbort() && timedWithoutTry.add(name)) {
        method
            .effects()
            .refuseAborts(
                globals, where, " To let it abort, write `try " + name + "(...) at ...`.");
      }
    }
    if (globals.errors.rejections() == 0) {
      globals.payments.checkTimers();
    }
  }

  /** Whether anyone can have this service collect, through any calls and timers. */
  Set<Integer> collectedOnRequest() {
    return collectedBy(
        compiled.values().stream()
            .filter(it -> it.type().signature().isPublic())
            .map(Compiled::effects)
            .toList());
  }

  /** What some routines collect, through any calls and timers. */
  Set<Integer> collectedBy(List<Effects> routines) {
    List<Effects> reached = new ArrayList<>(routines);
    Set<String> seen = new HashSet<>();
    for (int i = 0; i < reached.size(); i++) {
      reached.get(i).runs.stream()
          .filter(seen::add)
          .map(compiled::get)
          .filter(Objects::nonNull)
          .forEach(it -> reached.add(it.effects()));
    }
    return reached.stream().flatMap(it -> it.collects.stream()).collect(Collectors.toSet());
  }

  /** Timers that earlier code has set will run this code's methods. */
  void checkTimersOf(Program earlier, Methods ofItsSource) {
    Set<String> aborting = TimedMethods.aborting(earlier);
    for (String name : TimedMethods.in(earlier)) {
      Compiled method = compiled.get(name);
      if (method == null) {
        continue;
      }
      String where = "a timer that earlier code has set";
      method.effects().refuseCallers(globals.errors, where, "Put that in a new method.");
      if (!ofItsSource.risks(name) && !aborting.contains(name)) {
        method.effects().refuseAborts(globals, where, " Or put that in a new method.");
      }
    }
  }

  /** Whether a method can abort, and this code sets its timers knowing that. */
  private boolean risks(String name) {
    Compiled method = compiled.get(name);
    return method != null
        && method.effects().canAbort()
        && timers.stream().anyMatch(it -> it.mayAbort() && it.call().name().equals(name));
  }

  /** Adds a public method that the source does not have. It gives nothing. */
  void supply(String name, List<Field> parameters, Position at, Term body) {
    Declaration.Method own = declared.get(name);
    if (own != null) {
      throw Rejected.invalid(
          own.name().at(),
          "this service is given a method `" + name + "` of its own",
          "Choose another name.");
    }
    Signature signature = new Signature(name, true, false, parameters, Type.UNIT, Cost.ZERO);
    supply(new Routine(Terms.at(at), signature, 0, body), at);
  }

  void supply(Routine routine, Position at) {
    String name = routine.signature().name();
    Globals.requireRoom(
        compiled.size(), ServiceLimits.MEMBERS_MAX, "methods and views, with `" + name + "`", at);
    compiled.put(
        name,
        new Compiled(compiled.size(), MethodType.of(routine.signature()), routine, new Effects()));
  }

  MethodType typeOf(Declaration.Method method) {
    return headOf(method).type().orElseThrow(Rejected::silently);
  }

  boolean isBeingCompiled(String name) {
    return !open.isEmpty() && open.getLast().equals(name);
  }

  Compiled get(Declaration.Method method, Position usedAt) {
    String name = method.name().text();
    if (open.contains(name)) {
      throw Rejected.of(
          "unbounded",
          usedAt,
          "a method cannot call itself or pay for its own timer: "
              + String.join(" -> ", open.subList(open.indexOf(name), open.size()))
              + " -> "
              + name,
          "Loop with `each`. Pay for a timer from a stack: `tick() at time from fuel else return`.");
    }
    if (begun.add(name)) {
      open.add(name);
      globals.errors.passes(() -> compile(method));
      open.removeLast();
    }
    return Optional.ofNullable(compiled.get(name)).orElseThrow(Rejected::silently);
  }

  private void compile(Declaration.Method method) {
    Diagnostics errors = globals.errors;
    Head head = headOf(method);
    Body body = new Body(globals, head.result(), 0);
    body.isPublic = method.kind() == Declaration.Kind.PUBLIC;
    Term term = body.statements.routine(head.parameters(), method.body());
    if (body.isPublic || method.kind() == Declaration.Kind.VIEW) {
      term = Terms.sequence(body.frame.scoped(() -> testsOf(head.parameters(), body)), term);
    }
    if (head.isView()) {
      body.effects.refuseChanges(errors);
      body.effects.refuseCallers(
          errors,
          "a view",
          "Take the address as a parameter, or declare this a `method` or a `private method`.");
    }
    MethodType type = typeOf(method);
    if (head.isView()
        && (type.result().has(Kind.STACK)
            || type.parameters().stream().anyMatch(it -> it.is(Kind.STACK)))) {
      throw Rejected.stack(
          method.name().at(),
          "a view takes and gives no stack",
          "Use a `Nat`, from `count(stack)`.");
    }
    Routine routine = new Routine(Terms.at(method.name()), type.signature(), 0, term);
    compiled.put(type.name(), new Compiled(compiled.size(), type, routine, body.effects));
  }

  /** The parameters have the first slots. */
  private static List<Term> testsOf(Map<Name, SourceType> parameters, Body body) {
    Map<Name, Term> slots = new HashMap<>();
    parameters.keySet().forEach(name -> slots.put(name, body.frame.newSlot(name.at())));
    List<Term> tests = new ArrayList<>();
    parameters.forEach(
        (name, type) ->
            tests.addAll(
                new Enumerations(body, name)
                    .testsOfArgument(Objects.requireNonNull(slots.get(name)), type)));
    return tests;
  }

  private Head headOf(Declaration.Method method) {
    return heads.computeIfAbsent(method.name().text(), _ -> read(method));
  }

  private Head read(Declaration.Method method) {
    Diagnostics errors = globals.errors;
    boolean isView =
        method.kind() == Declaration.Kind.VIEW || method.kind() == Declaration.Kind.PRIVATE_VIEW;
    boolean isPublic =
        method.kind() == Declaration.Kind.VIEW || method.kind() == Declaration.Kind.PUBLIC;
    TypeNames.requireDistinct(
        method.parameters().stream().map(it -> it.name().text()).toList(), method.name().at());
    Map<Name, SourceType> parameters = new LinkedHashMap<>();
    for (Declaration.Parameter each : method.parameters()) {
      if (!errors.passes(() -> parameters.put(each.name(), globals.types.field(each.type())))) {
        errors.excuse(each.name().text());
      }
    }
    if (!isPublic) {
      parameters.replaceAll((_, type) -> type.widened());
    }
    TypeName written = method.result();
    SourceType result =
        written == null
            ? SourceType.UNIT
            : errors.attempt(() -> globals.types.resolve(written)).orElse(null);
    if (result == null || parameters.size() < method.parameters().size()) {
      return new Head(isView, parameters, result, Optional.empty());
    }
    List<Field> fields = new ArrayList<>();
    parameters.forEach((name, type) -> fields.add(new Field(name.text(), type.erased())));
    Signature signature =
        new Signature(method.name().text(), isPublic, isView, fields, result.erased(), Cost.ZERO);
    MethodType type = new MethodType(signature, List.copyOf(parameters.values()), result);
    return new Head(isView, parameters, result, Optional.of(type));
  }
}
