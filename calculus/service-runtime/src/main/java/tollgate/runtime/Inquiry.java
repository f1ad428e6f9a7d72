package tollgate.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Steps;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Type;
import tollgate.machine.Elsewhere;
import tollgate.machine.value.Fault;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.value.Value;

/** Answers one {@link Query}. */
final class Inquiry {

  private final Transaction transaction;
  private final Scope scope;
  private final Service service;

  Inquiry(ServiceCut cut, Deployed deployed, long stepsMax) {
    this.transaction =
        new Transaction(
            cut, deployed.id(), Hash.ZERO, new Cost(stepsMax, 0, ServiceLimits.WORK_MAX));
    this.scope = transaction.reach(deployed.id());
    this.service = deployed.service();
  }

  /** It may throw a {@link Fault}. */
  Reply answer(Query query) {
    return switch (query) {
      case Query.View view -> view(view);
      case Query.Rows rows ->
          member("table", rows.table(), service.tables(), Service.Table::name, i -> rows(i, rows));
      case Query.Cell(String name) ->
          member(
              "cell",
              name,
              service.cells(),
              Field::name,
              i -> of(scope.state().cell(i, scope), false));
    };
  }

  /** No {@code try} catches a body that has done too much work, so a view must leave it some. */
  static void requireLight(long ticks) {
    if (ticks > ServiceLimits.WORK_MAX * 3 / 4) {
      throw new Fault(Fault.Reason.SIZE_LIMIT, "that view may do too much work for plain code");
    }
  }

  /** A view as a plain body runs it, once loading has taken so many ticks. */
  Elsewhere.View forBody(String name, long loadTicks) {
    int index = service.indexOf(name);
    if (index == Service.NO_METHOD || !service.methods().get(index).signature().isView()) {
      throw new Fault(Fault.Reason.NO_RIGHT, "plain code can call only a service's public views");
    }
    Routine view = service.methods().get(index);
    requireLight(loadTicks + view.cost().work());
    return new Elsewhere.View() {
      @Override
      public long ticks() {
        return view.cost().work();
      }

      @Override
      public Data run(List<Data> arguments, LongConsumer steps, LongConsumer moreTicks) {
        try {
          return transaction.cut.metered(
              () -> result(view, arguments).toData(),
              ticks -> moreTicks.accept(Math.max(0, ticks - loadTicks)));
        } catch (Fault fault) {
          throw fault.isCatchable()
              ? fault
              : new Fault(
                  Fault.Reason.SIZE_LIMIT,
                  "a view may take " + Steps.VIEW_MAX + " steps for plain code");
        } finally {
          steps.accept(transaction.steps());
        }
      }
    };
  }

  private Reply view(Query.View query) {
    List<Routine> views =
        service.methods().stream()
            .filter(it -> it.signature().isPublic() && it.signature().isView())
            .toList();
    return member(
        "view",
        query.name(),
        views,
        it -> it.signature().name(),
        i -> of(result(views.get(i), query.arguments()), false));
  }

  private Value result(Routine view, List<Data> given) {
    List<Field> parameters = view.signature().parameters();
    if (given.size() != parameters.size()) {
      throw new Fault(
          Fault.Reason.WRONG_TYPE,
          "the view takes " + parameters.size() + " arguments, but got " + given.size());
    }
    Value[] arguments = new Value[given.size()];
    for (int i = 0; i < arguments.length; i++) {
      Field parameter = parameters.get(i);
      arguments[i] =
          valueOf(given.get(i), parameter.type(), "the argument for " + parameter.name());
    }
    return Evaluator.call(transaction, scope, view, arguments, null);
  }

  private Reply rows(int table, Query.Rows query) {
    Type key = service.tables().get(table).key();
    List<Type> fields = Rows.fieldsOf(key);
    if (query.under().size() > fields.size()) {
      throw new Fault(
          Fault.Reason.WRONG_TYPE, "a key is " + key + ", so it cannot start with those fields");
    }
    Value[] under = new Value[query.under().size()];
    Arrays.setAll(
        under, i -> valueOf(query.under().get(i), fields.get(i), "field " + (i + 1) + " of a key"));
    Value after =
        query.after() == null ? null : valueOf(query.after(), key, "the key to start after");
    Rows rows = new Rows(scope, table, under, after);
    List<Value> pairs = new ArrayList<>();
    int limit = Math.min(query.limit(), Query.Rows.ROWS_MAX);
    OrderedMap.Entry entry = rows.next();
    for (long bytes = 0;
        entry != null && pairs.size() < limit && bytes < Query.Rows.BYTES_MAX;
        entry = rows.next()) {
      Value row = Layout.Row.of(entry.value()).value();
      pairs.add(
          Value.Items.tuple(
              Layout.keyOf(entry), scope.padded(scope.service().tables().get(table), row)));
      bytes += pairs.getLast().size();
    }
    return of(Value.Items.of(true, pairs.toArray(Value[]::new)), entry != null);
  }

  private Reply of(Value value, boolean hasMore) {
    return new Reply.Answer(transaction.deployment, value.toData(), hasMore);
  }

  private static <T> Reply member(
      String kind,
      String name,
      List<T> members,
      Function<T, String> nameOf,
      IntFunction<Reply> read) {
    List<String> names = members.stream().map(nameOf).toList();
    if (names.contains(name)) {
      return read.apply(names.indexOf(name));
    }
    String others = names.isEmpty() ? "none" : String.join(", ", names);
    return new Reply.Failure(
        Reply.Failure.NO_MEMBER, "the service has no such " + kind + ". It has " + others);
  }

  private static Value valueOf(Data data, Type type, String what) {
    if (!type.admits(data)) {
      throw new Fault(Fault.Reason.WRONG_TYPE, what + " must fit " + type);
    }
    return Value.of(data, type);
  }
}
