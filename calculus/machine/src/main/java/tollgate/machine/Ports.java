package tollgate.machine;

import tollgate.kernel.ChannelType;
import tollgate.kernel.Linear;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Port;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Name;
import tollgate.machine.value.SystemName;
import tollgate.machine.value.Value;

/**
 * The type test on a channel. A proof assumes a shape for each send and receive, and holds beside
 * other programs only because the name's own shape is compared with it: the fields here, and the
 * toll in {@link Prices}.
 */
final class Ports {
  static final String OTHER_FIELDS = "this name brings other fields";

  private static final Gate SQUATTERS_FAULT_NO_ONE = Gate.since(5);

  /** Hashing an open name, before its bytes. */
  private static final int OPEN_NAME_TICKS = 32;

  private Ports() {}

  static Port forSend(Value channel, Shape assumed, Activation activation) {
    if (!Bundle.allowsSend(channel)) {
      throw new Fault(Fault.Reason.NO_RIGHT, "this name may not be sent on");
    }
    Port port = find(Bundle.open(channel), assumed, activation);
    Extras.charge(Extras.ticksOf(assumed) + Extras.ticksOf(port.shape()), activation.cut());
    for (int i = 0; i < assumed.arity(); i++) {
      if (isStack(assumed, i) != isStack(port.shape(), i)) {
        throw new Fault(Fault.Reason.WRONG_TYPE, "this name takes other fields");
      }
    }
    return port;
  }

  private static boolean isStack(Shape shape, int field) {
    return shape.fields().get(field) == Sort.Basic.STACK;
  }

  static Port forReceive(Value channel, Shape assumed, Activation activation) {
    if (!Bundle.allowsReceive(channel)) {
      throw new Fault(Fault.Reason.NO_RIGHT, "this name may not be received on");
    }
    Port port = find(Bundle.open(channel), assumed, activation);
    Extras.charge(Extras.ticksOf(assumed), activation.cut());
    if (bringsOtherFields(port, assumed) && !isAnyones(port, activation)) {
      throw new Fault(Fault.Reason.WRONG_TYPE, OTHER_FIELDS);
    }
    return port;
  }

  static boolean bringsOtherFields(Port port, Shape assumed) {
    return !port.shape().allowsReceive(new Shape(assumed.fields(), Linear.ZERO));
  }

  /** Whether a stranger may have chosen its sorts, so that a mismatch must not fault the body. */
  static boolean isAnyones(Port port, Activation activation) {
    return port.open() != null && activation.cut().has(SQUATTERS_FAULT_NO_ONE);
  }

  private static Port find(Value name, Shape assumed, Activation activation) {
    if (name instanceof Name || name instanceof SystemName) {
      return Port.ofUnforgeable(name, assumed.arity());
    }
    activation.cut().meter().charge(OPEN_NAME_TICKS + name.bytes() / 2);
    return activation
        .openPorts()
        .computeIfAbsent(
            Port.Id.of(name, assumed.arity()), id -> openPort(id, name, assumed, activation));
  }

  /**
   * An open name keeps the shape of what waits there. If nothing does, this program gives it one.
   */
  private static Port openPort(Port.Id id, Value name, Shape assumed, Activation activation) {
    ChannelType declared = activation.author().code().declaredType(name);
    Shape shape = declared == null ? assumed : declared.shape(id.arity());
    if (shape.hasStack()) {
      throw new Fault(
          Fault.Reason.WRONG_TYPE, "anyone may listen on an open name: it takes no stack");
    }
    Port port = new Port(id, Port.anchorOf(name), new Port.OpenShape(shape));
    return activation.cut().state().space().inUse(port);
  }
}
