package tollgate.soundness.services;

import static tollgate.soundness.services.Library.pick;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.kernel.Data;
import tollgate.kernel.Position;
import tollgate.kernel.Program;
import tollgate.kernel.check.Refused;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.AddedImports;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Succession;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.TimedMethods;
import tollgate.kernel.service.Type;

/**
 * Writes a service's next code, with a new cell and method, and perhaps new columns and an import.
 * Every routine starts empty, and takes a random body if the upgrade is still fit with it.
 */
final class UpgradeGenerator {
  private static final int TRIES = 4;

  /** The long text makes a row's deposit grow. */
  private static final List<Type> COLUMNS =
      List.of(
          Type.WIDE, Type.BOOL, Type.text(300), ProgramGenerator.NUMBERS, ProgramGenerator.PAIR);

  private final Random random;
  private final Program last;
  private final List<Map<String, Boolean>> timed;
  private final List<List<Signature>> imports;
  private final List<Routine> methods = new ArrayList<>();

  /** Its methods are the list above, and its end is not yet written. */
  private final Service shape;

  /** Each is a list of one, so that it can be tried as a method is. */
  private final List<Routine> onEnd = new ArrayList<>();

  private final List<Term> entry = new ArrayList<>(List.of(Term.UNIT));
  private final int randomMethods;

  /** {@code added} has one new import, or none. */
  UpgradeGenerator(Random random, Model.Party party, List<Model.Party> added, Signature method) {
    this.random = random;
    last = party.program;
    timed = Stream.of(party.first(), last).distinct().map(TimedMethods::waiting).toList();
    imports = new ArrayList<>(last.direct().imports());
    List<AddedImports.Pin> pins = new ArrayList<>(AddedImports.in(last));
    for (Model.Party it : added) {
      imports.add(ProgramGenerator.assumed(it.service));
      pins.add(new AddedImports.Pin(it.call.instance().purses().getLast(), it.label(), it.id()));
    }
    Service was = party.service;
    Stream.concat(ProgramGenerator.offered(was).stream(), Stream.of(method))
        .forEach(it -> methods.add(routine(it, new Term.Blank(it.result()))));
    randomMethods = methods.size();
    methods.addAll(List.of(ProgramGenerator.UPGRADE, keepingTimers()));
    if (!pins.isEmpty()) {
      methods.add(AddedImports.view(Position.NONE, pins));
    }
    onEnd.add(routine(Signature.unnamed(Type.UNIT), Term.UNIT));
    List<Field> cells = new ArrayList<>(was.cells());
    cells.add(new Field("f" + cells.size(), pick(random, ProgramGenerator.DATA)));
    List<Service.Table> tables = was.tables().stream().map(this::widened).toList();
    shape = new Service(was.assets(), cells, tables, methods, was.ending(), was.upgrading());
  }

  VerifiedProgram generate() {
    TermGenerator terms = new TermGenerator(random, shape, imports);
    for (int i = 0; i < randomMethods; i++) {
      int index = i;
      improve(methods, index, () -> terms.method(methods.get(index).signature(), index));
    }
    if (shape.ending() != null) {
      improve(onEnd, 0, terms::onEnd);
    }
    improve(entry, 0, () -> terms.firstValue(shape.cells().size() - 1));
    return program();
  }

  private <T> void improve(List<T> parts, int index, Supplier<T> candidates) {
    T empty = parts.get(index);
    for (int i = 0; i < TRIES; i++) {
      parts.set(index, candidates.get());
      if (isFit()) {
        return;
      }
    }
    parts.set(index, empty);
  }

  private boolean isFit() {
    try {
      Program next = program().program();
      return Succession.difference(last, next, true) == null
          && Succession.harm(last, timed, next) == null;
    } catch (Refused _) {
      return false;
    }
  }

  private VerifiedProgram program() {
    Service.Ending was = shape.ending();
    Service.Ending ending =
        was == null ? null : new Service.Ending(was.latestMs(), was.heir(), onEnd.getFirst());
    Service service =
        new Service(
            shape.assets(), shape.cells(), shape.tables(), methods, ending, shape.upgrading());
    String label = last.header().publications().getFirst().label();
    return ProgramGenerator.verified(
        ProgramGenerator.program(label, imports, service, entry.getFirst()), this::published);
  }

  private Cost published(Signature need) {
    Service was = last.service();
    Routine before = need.name().isEmpty() ? was.ending().onEnd() : was.method(need.name());
    return before == null ? ProgramGenerator.withRoomToGrow(need) : before.cost().max(need.cost());
  }

  private Service.Table widened(Service.Table table) {
    if (table.value().kind() != Type.Kind.TUPLE) {
      return table;
    }
    Stream<Type> added = Stream.generate(() -> pick(random, COLUMNS)).limit(random.nextInt(3));
    Type row = Type.tuple(Stream.concat(table.value().parts().stream(), added).toList());
    return new Service.Table(table.name(), table.key(), row);
  }

  /** Never called. An upgrade must keep a line that sets each timer that may be waiting. */
  private Routine keepingTimers() {
    List<Term> lines = IntStream.range(0, TermGenerator.ALONE).mapToObj(this::timerFor).toList();
    return routine(
        new Signature("timers", false, false, List.of(), Type.UNIT, Cost.ZERO),
        new Term.Block(lines));
  }

  private Term timerFor(int method) {
    List<Term> arguments =
        methods.get(method).signature().parameters().stream()
            .<Term>map(it -> new Term.Blank(it.type()))
            .toList();
    Term time = new Term.Literal(new Data.Int(0));
    return new Term.Schedule(Position.NONE, method, arguments, time, null, null);
  }

  private static Routine routine(Signature signature, Term body) {
    return new Routine(Position.NONE, signature, 0, body);
  }
}
