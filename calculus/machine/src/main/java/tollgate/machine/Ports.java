package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.machine.state.Port;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Name;
import tollgate.machine.value.SystemName;
import tollgate.machine.value.Value;

/**
 * The type test on a channel. A proof assumes a shape for each send and receive, and holds beside
 * other programs only because the name's own shape is compared with it here.
 */
final class Ports {
  /** Hashing an open name, before its bytes. */
  private static final int OPEN_NAME_TICKS = 32;

  private Ports() {}

  static Port forSend(Value channel, Shape assumed, Activation activation) {
    if (!Bundle.allowsSend(channel)) {
      throw new Fault(Fault.Reason.NO_RIGHT, "this name may not be sent on");
    }
    Port port = find(Bundle.open(channel), assumed, activation);
    Shape real = port.shape();
    if (!real.allowsSend(assumed) && !real.allowsSend(narrowed(assumed, real))) {
      String detail =
          assumed.toll().covers(real.toll())
              ? "this name takes other fields"
              : "this name takes a higher toll than the "
                  + assumed.toll().constant()
                  + " tokens offered";
      throw new Fault(Fault.Reason.WRONG_TYPE, detail);
    }
    return port;
  }

  /** A field that a sender knew nothing of may have any sort but a stack. Its value is tested. */
  private static Shape narrowed(Shape assumed, Shape real) {
    List<Sort> fields = new ArrayList<>(assumed.fields());
    for (int i = 0; i < fields.size(); i++) {
      if (fields.get(i) == Sort.Basic.ANY && real.fields().get(i) != Sort.Basic.STACK) {
        fields.set(i, real.fields().get(i));
      }
    }
    return new Shape(fields, assumed.toll());
  }

  static Port forReceive(Value channel, Shape assumed, Activation activation) {
    if (!Bundle.allowsReceive(channel)) {
      throw new Fault(Fault.Reason.NO_RIGHT, "this name may not be received on");
    }
    Port port = find(Bundle.open(channel), assumed, activation);
    if (!port.shape().allowsReceive(assumed)) {
      throw new Fault(Fault.Reason.WRONG_TYPE, "this name brings other fields or a lower toll");
    }
    return port;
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
    Port inUse = activation.cut().state().space().openPort(id);
    return inUse == null ? port : inUse;
  }
}
