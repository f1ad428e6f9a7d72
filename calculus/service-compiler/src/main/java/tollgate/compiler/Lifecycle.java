package tollgate.compiler;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Subterms;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.syntax.Position;
import tollgate.syntax.service.Declaration;
import tollgate.syntax.service.Node;

/** The routines that no one calls: what runs at deployment, and at a service's end. */
final class Lifecycle {

  private final Globals globals;
  private final Diagnostics errors;

  private Effects ofEnd = new Effects();
  private Effects ofUpgrade = new Effects();

  Lifecycle(Globals globals) {
    this.globals = globals;
    this.errors = globals.errors;
  }

  Routine block(Declaration.Atomic block) {
    return entry(
        block.at(),
        null,
        body -> {
          Node speaker = block.speaker();
          if (speaker != null) {
            body.speaker =
                errors.attempt(() -> Speaker.ofBlock(body, speaker)).orElse(Speaker.REFUSED);
          }
          return Terms.sequence(
              Stream.ofNullable(body.speaker.estate()).toList(),
              body.statements.routine(Map.of(), block.body()));
        });
  }

  Routine start(Declaration.Service service) {
    return entry(
        service.at(),
        SourceType.UNIT,
        body -> {
          List<Term> terms = firstValues(service, 0, body);
          Term last = handler(service, Declaration.Kind.START, body);
          body.effects.refuseCallers(
              errors,
              "a service's start",
              "Declare `purse owner` at the top, which is the first signer's address by default.");
          return Terms.sequence(terms, last);
        });
  }

  /** The draws are the frame's first slots, so a first pass counts them. */
  private Routine entry(Position at, @Nullable SourceType result, Function<Body, Term> code) {
    Body body;
    Term term;
    int draws;
    do {
      draws = globals.draws.all.size();
      globals.draws.forget();
      body = new Body(globals, result, draws);
      body.mayDraw = true;
      term = Terms.sequence(testsOfArguments(body), code.apply(body));
    } while (draws < globals.draws.all.size());
    globals.output = body.returned.stream().reduce(SourceType::union).orElse(SourceType.UNIT);
    return new Routine(Terms.at(at), Signature.unnamed(globals.output.erased()), 0, term);
  }

  private List<Term> testsOfArguments(Body body) {
    List<Term> tests = new ArrayList<>();
    int index = 0;
    for (Map.Entry<String, SourceType> each : globals.parameters.entrySet()) {
      Node name = new Node.Name(globals.placeOf(each.getKey()), each.getKey());
      tests.addAll(
          new Enumerations(body, name).testsOfArgument(new Term.Input(index++), each.getValue()));
    }
    return tests;
  }

  /** What an upgrade runs in place of the start: the first values of the cells that it adds. */
  Routine upgrade(Declaration.Service service, Service last) {
    Body body = new Body(globals, SourceType.UNIT, globals.draws.all.size());
    Term term = Terms.sequence(firstValues(service, last.cells().size(), body), Term.UNIT);
    ofUpgrade = body.effects;
    return new Routine(Terms.at(service.at()), Signature.unnamed(Type.UNIT), 0, term);
  }

  private List<Term> firstValues(Declaration.Service service, int firstCell, Body body) {
    int index = 0;
    List<Node.Assign> assignments = new ArrayList<>();
    for (Declaration member : service.members()) {
      if (member instanceof Declaration.Cell cell && index++ >= firstCell && cell.first() != null) {
        assignments.add(new Node.Assign(cell.name().at(), cell.name(), cell.first()));
        body.frame.blankCells.add(cell.name().text());
      }
    }
    List<Term> terms = new ArrayList<>();
    assignments.forEach(it -> errors.passes(() -> terms.add(body.variables.assign(it).term())));
    terms.forEach(this::refuseReturns);
    return terms;
  }

  /** All first values are one routine, so a {@code return} would leave cells blank. */
  private void refuseReturns(Term firstValue) {
    for (Term term : Subterms.of(firstValue)) {
      if (term instanceof Term.Return exit) {
        errors.reportFault(
            Rejected.invalid(
                Terms.positionOf(exit.at()),
                "a `return` in a cell's first value would leave it and the later cells blank",
                Effects.GIVE_A_VALUE));
      }
    }
  }

  private Term handler(Declaration.Service service, Declaration.Kind kind, Body body) {
    List<Term> terms = new ArrayList<>();
    for (Declaration member : service.members()) {
      if (member instanceof Declaration.Method handler && handler.kind() == kind) {
        if (!terms.isEmpty()) {
          errors.report(
              Rejected.invalid(
                  handler.name().at(),
                  "a service has one `on " + handler.name().text() + "`",
                  "Join the two."));
        }
        if (kind == Declaration.Kind.END && !globals.hasEnd) {
          errors.report(
              Rejected.invalid(
                  handler.name().at(),
                  "this service never ends",
                  "Declare it with `ends by TIME to HEIR`."));
        }
        terms.add(body.statements.routine(Map.of(), handler.body()));
      }
    }
    return terms.isEmpty() ? Term.UNIT : terms.getFirst();
  }

  Optional<Service.Ending> ending(Declaration.Service service) {
    Body body = new Body(globals, SourceType.UNIT, 0);
    Routine onEnd =
        new Routine(
            Terms.at(service.at()),
            Signature.unnamed(Type.UNIT),
            0,
            handler(service, Declaration.Kind.END, body));
    body.effects.refuseCallers(errors, "`on end`", "Keep the address in a cell.");
    ofEnd = body.effects;
    Declaration.End end = service.end();
    if (end == null) {
      return Optional.empty();
    }
    Optional<Term.Given> time = errors.attempt(() -> given(end.time(), SourceType.INT));
    Optional<Term.Given> heir = errors.attempt(() -> given(end.heir(), SourceType.ADDRESS));
    return time.flatMap(latest -> heir.map(it -> new Service.Ending(latest, it, onEnd)));
  }

  /** Once all else is compiled. */
  void check(Declaration.Service service) {
    globals.deadlines.check(service, ofEnd);
    ofUpgrade.refuseAbortsOfValues(globals, "the upgrade");
    ofEnd.refuseAborts(globals, "`on end`", "");
  }

  Term.Given given(Node node, SourceType type) {
    Value value = new Body(globals, null, 0).expressions.value(node, type);
    Expressions.requireMatch(value.type(), type, node.at());
    if (value.term() instanceof Term.Given given) {
      return given;
    }
    if (value.formula() == null) {
      throw Rejected.invalid(
          node.at(),
          "signers are shown the terms of ending and upgrading, so they must follow from the arguments",
          "Use a parameter, such as `closeAt: Int`. To end sooner, write `on start { endAt(now() + ...) }`.");
    }
    return new Term.Input(globals.draws.input(value.formula(), node.at()));
  }
}
