package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.machine.edition.Gate;
import tollgate.machine.primitive.Meter;
import tollgate.machine.primitive.Operands;
import tollgate.machine.state.Directory;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Kind;
import tollgate.machine.value.Value;

/** Runs {@link tollgate.kernel.Op#VIEW}. A view changes nothing, so a fault has nothing to undo. */
final class Views {
  /** Earlier rules held each read to a limit of its own, so two could use up their body's work. */
  private static final Gate LEAVES_WORK = Gate.since(7);

  private Views() {}

  static Value read(Value service, Value name, Value arguments, Activation activation) {
    if (!(name instanceof Value.Text text)) {
      throw Fault.expected("the name of a view", name);
    }
    Meter meter = activation.cut().meter();
    meter.charge(service.bytes() + name.bytes() + arguments.bytes());
    if (!(dataOf(arguments) instanceof Data.ListOf(List<Data> given))) {
      throw Fault.expected("a list of arguments", arguments);
    }
    LongConsumer charge =
        activation.cut().has(LEAVES_WORK) ? ticks -> chargeIfSpare(meter, ticks) : meter::charge;
    Elsewhere.View view =
        activation.cut().purses().elsewhere().view(keyOf(service), text.value(), charge);
    charge.accept(view.ticks());
    Data result =
        view.run(given, steps -> activation.step(activation.at(), steps), meter::countUnforeseen);
    meter.charge(result.weightBytes() * Meter.STORED_BYTE_TICKS);
    Value value = Value.of(result).withinLimits();
    activation.made(value);
    return value;
  }

  /** No {@code try} catches a body that has done too much work, so a view must leave it some. */
  private static void chargeIfSpare(Meter meter, long ticks) {
    if (meter.usedTicks() + ticks > Worker.ACTIVATION_TICKS_MAX * 7 / 8) {
      throw new Fault(Fault.Reason.SIZE_LIMIT, "this body has too little work left for that view");
    }
    meter.charge(ticks);
  }

  private static Hash keyOf(Value service) {
    if (service instanceof Value.Items pair
        && pair.items().size() == 2
        && pair.items().get(1) instanceof Value.Text label) {
      return Directory.labelKey(Operands.address(pair.items().get(0)), label.value());
    }
    return Operands.address(service);
  }

  private static Data dataOf(Value value) {
    return switch (value) {
      case Value.Bool(boolean truth) -> new Data.Bool(truth);
      case Value.Int(long number) -> new Data.Int(number);
      case Value.Text text -> new Data.Text(text.value());
      case Value.Blob blob -> new Data.Blob(Bytes.wrap(blob.array()));
      case Value.Items all when all.kind() != Kind.SET -> {
        List<Data> items = new ArrayList<>(all.items().size());
        all.items().forEach(item -> items.add(dataOf(item)));
        yield all.kind() == Kind.LIST ? new Data.ListOf(items) : new Data.Tuple(items);
      }
      default -> throw Fault.expected("a value that a service can take", value);
    };
  }
}
