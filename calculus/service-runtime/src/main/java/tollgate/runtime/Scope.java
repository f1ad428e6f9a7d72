package tollgate.runtime;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.machine.value.Fault;
import tollgate.runtime.value.Functions;
import tollgate.runtime.value.Stack;
import tollgate.runtime.value.Value;

/** A block or a service, as its code sees it during one transaction. */
final class Scope {
  private static final Value ZERO = new Value.Int(0);
  private static final Value NO_ADDRESS = Value.of(Hash.ZERO);

  /** A longer literal takes more to convert than its term pays for. */
  private static final int SHORT_TEXT_CHARS = 32;

  final Bindings bindings;
  final VerifiedProgram program;
  final Direct direct;
  private final @Nullable ServiceState state;
  private @Nullable IdentityHashMap<Term, Value> constants;

  Scope(Bindings bindings, VerifiedProgram program, @Nullable ServiceState state) {
    this.bindings = bindings;
    this.program = program;
    this.direct = directOf(program);
    this.state = state;
  }

  static Direct directOf(VerifiedProgram program) {
    return Objects.requireNonNull(program.program().direct(), "the program is plain Rholang");
  }

  /** Null unless the value is 32 bytes. */
  static @Nullable Hash addressOf(Value value) {
    byte[] bytes = ((Value.Octets) value).bytes();
    return bytes.length == Hash.BYTES ? Hash.read(bytes, 0) : null;
  }

  ServiceState state() {
    return Objects.requireNonNull(state, "a block has no state");
  }

  Service service() {
    return Objects.requireNonNull(direct.service(), "a block has no members");
  }

  Value literal(Term.Literal literal) {
    return literal.value() instanceof Data.Text(String text) && text.length() > SHORT_TEXT_CHARS
        ? constants().computeIfAbsent(literal, _ -> Value.of(text))
        : Value.ofScalar(literal.value());
  }

  Value blank(Term.Blank term) {
    return term.type().nodes() > 2
        ? constants().computeIfAbsent(term, _ -> blank(term.type()))
        : blank(term.type());
  }

  /** A stored row, with blanks for the columns that upgrades have added since it was written. */
  Value padded(Service.Table table, Value row) {
    List<Type> columns = table.value().parts();
    if (table.value().kind() != Type.Kind.TUPLE
        || !(row instanceof Value.Items stored)
        || stored.items().length == columns.size()) {
      return row;
    }
    Value[] all = new Value[columns.size()];
    Arrays.setAll(all, i -> i < stored.items().length ? stored.items()[i] : blank(columns.get(i)));
    return Value.Items.tuple(all);
  }

  /** The reverse: a row without the blanks at its end, down to so many columns. */
  Value trimmed(Service.Table table, Value.Items row, int columnsMin) {
    Value[] all = row.items();
    int kept = all.length;
    while (kept > columnsMin
        && Functions.compare(all[kept - 1], blank(table.value().parts().get(kept - 1))) == 0) {
      kept--;
    }
    return Value.Items.tuple(Arrays.copyOf(all, kept));
  }

  Value blank(Type type) {
    return switch (type.kind()) {
      case INT, NAT, WIDE -> ZERO;
      case BOOL -> Value.Bool.FALSE;
      case ADDRESS, ASSET -> NO_ADDRESS;
      case TEXT, BYTES -> new Value.Octets(type.kind() == Type.Kind.TEXT, new byte[0]);
      case LIST -> Value.Items.of(true, new Value[0]);
      case STACK -> Stack.empty(asset(type.bound()));
      case TUPLE -> {
        Value[] fields = new Value[type.parts().size()];
        Arrays.setAll(fields, i -> blank(type.parts().get(i)));
        yield Value.Items.tuple(fields);
      }
    };
  }

  /** Whether a value of a type's shape is also within its ranges and lengths, and of its assets. */
  boolean fits(Type type, Value value) {
    return switch (type.kind()) {
      case WIDE, BOOL -> true;
      case INT -> value instanceof Value.Int;
      case NAT -> value instanceof Value.Int(long number) && number >= 0;
      case ADDRESS, ASSET -> ((Value.Octets) value).bytes().length == Hash.BYTES;
      case TEXT, BYTES -> ((Value.Octets) value).bytes().length <= type.bound();
      case STACK ->
          type.bound() == Type.ANY_ASSET || ((Stack) value).asset().equals(asset(type.bound()));
      case LIST, TUPLE -> allFit(type, (Value.Items) value);
    };
  }

  void requireArguments(Signature signature, Value[] arguments) {
    for (int i = 0; i < signature.parameters().size(); i++) {
      Field parameter = signature.parameters().get(i);
      if (!fits(parameter.type(), arguments[i])) {
        throw misfit("the argument for " + parameter.name(), parameter.type(), arguments[i]);
      }
    }
  }

  /** Who calls when this code does: a service itself, or the purse that a block names. */
  @Nullable Hash speaker(int purse) {
    if (state != null) {
      return state.deployed.address();
    }
    return purse == Term.Invoke.NO_PURSE ? null : bindings.purses().get(purse);
  }

  /** The fault for a value that does not fit. */
  static Fault misfit(String what, Type type, Value value) {
    String why =
        switch (value) {
          case Stack _ -> "it is of another asset";
          case Value.Int(long number) -> "it is " + number;
          case Value.Wide(BigInteger number) -> "it is " + number;
          case Value.Octets octets -> "it has " + octets.bytes().length + " bytes";
          case Value.Items list when list.isList() && list.items().length > type.bound() ->
              "it has " + list.items().length + " items";
          default -> "a part of it does not";
        };
    return new Fault(Fault.Reason.WRONG_TYPE, what + " must fit " + type + ", but " + why);
  }

  private boolean allFit(Type type, Value.Items all) {
    Value[] items = all.items();
    boolean fit = !all.isList() || items.length <= type.bound();
    for (int i = 0; fit && i < items.length; i++) {
      fit = fits(type.parts().get(all.isList() ? 0 : i), items[i]);
    }
    return fit;
  }

  /** The ids of the service's own assets. */
  List<Hash> issued() {
    return state().deployed.charter().assets();
  }

  private Hash asset(int name) {
    int parameter = name - Type.FIRST_NAMED_ASSET;
    if (parameter >= direct.parameters().size()) {
      return issued().get(parameter - direct.parameters().size());
    }
    return parameter < 0
        ? Stack.TOKEN
        : Objects.requireNonNull(addressOf(bindings.inputs().get(parameter)));
  }

  private IdentityHashMap<Term, Value> constants() {
    if (constants == null) {
      constants = new IdentityHashMap<>();
    }
    return constants;
  }
}
