package tollgate.compiler;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.Position;
import tollgate.syntax.service.Declaration;
import tollgate.syntax.service.Node.Name;
import tollgate.syntax.service.TypeName;

/** A service's methods. Each is compiled when it is first needed, so it follows those it calls. */
final class Methods {
  record Compiled(int index, MethodType type, Routine routine, Effects effects) {}

  final Map<String, Declaration.Method> declared = new LinkedHashMap<>();
  final Map<String, Compiled> compiled = new LinkedHashMap<>();

  /** Those whose effects have been held to the rules of timers. */
  final Set<String> timed = new HashSet<>();

  final Set<String> timedWithoutTry = new HashSet<>();

  private final Globals globals;
  private final Set<String> begun = new HashSet<>();
  private final List<String> open = new ArrayList<>();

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

  void compileAll() {
    declared.values().forEach(it -> globals.errors.passes(() -> get(it, it.name().at())));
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
          "a method cannot call itself or set its own timer: "
              + String.join(" -> ", open.subList(open.indexOf(name), open.size()))
              + " -> "
              + name,
          "Loop with `each`, or let each call work out from `now()` what has become due.");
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
    TypeName written = method.result();
    SourceType result =
        written == null
            ? SourceType.UNIT
            : errors.attempt(() -> globals.types.resolve(written)).orElse(null);
    Body body = new Body(globals, result, 0);
    Term term = body.statements.routine(parameters, method.body());
    if (isView) {
      body.effects.refuseChanges(errors);
      body.effects.refuseCallers(
          errors,
          "a view",
          "Take the address as a parameter, or declare this a `method` or a `private method`.");
    }
    if (result == null || parameters.size() < method.parameters().size()) {
      throw Rejected.silently();
    }
    if (isView
        && (result.has(Kind.STACK)
            || parameters.values().stream().anyMatch(it -> it.is(Kind.STACK)))) {
      throw Rejected.stack(
          method.name().at(),
          "a view takes and gives no stack",
          "Use a `Nat`, from `count(stack)`.");
    }
    List<Field> fields = new ArrayList<>();
    parameters.forEach((name, type) -> fields.add(new Field(name.text(), type.erased())));
    Signature signature =
        new Signature(method.name().text(), isPublic, isView, fields, result.erased(), Cost.ZERO);
    compiled.put(
        signature.name(),
        new Compiled(
            compiled.size(),
            new MethodType(signature, List.copyOf(parameters.values()), result),
            new Routine(Terms.at(method.name()), signature, 0, term),
            body.effects));
  }
}
