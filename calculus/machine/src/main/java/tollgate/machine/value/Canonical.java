package tollgate.machine.value;

import tollgate.codec.Encoder;

/**
 * The bytes that {@code toByteArray} gives and that open names are known by. Two values have the
 * same bytes exactly when they are equal. Ground data has the kernel's encoding, so that a client
 * can work out a commitment offline.
 */
public final class Canonical {
  private Canonical() {}

  public static Encoder of(Value value) {
    return write(value, new Encoder());
  }

  private static Encoder write(Value value, Encoder out) {
    out.tag(value.kind());
    return switch (value) {
      case Value.Nil _ -> out;
      case Value.Bool bool -> out.bool(bool.value());
      case Value.Int number -> out.signed(number.value());
      case Value.Text text -> out.text(text.value());
      case Value.Uri uri -> out.text(uri.text().value());
      case Value.Blob blob -> out.bytes(blob.array());
      case Value.Items list -> write(list.items(), out);
      case Value.MapOf map -> {
        out.nat(2 * map.size());
        for (int i = 0; i < map.size(); i++) {
          write(map.values().get(i), write(map.keys().get(i), out));
        }
        yield out;
      }
      case Name name -> out.hash(name.origin()).nat(name.index());
      case SystemName name -> out.hash(name.id());
      case Bundle bundle -> write(bundle.inside(), out.u8(bundle.rights()));
      case Quoted process -> write(process.parts(), out);
      case Quoted.Opaque code ->
          write(code.captures(), out.hash(code.program()).nat(code.quote()).nat(code.ordinal()));
      case Stack _, Stack.Tokens _ -> throw new IllegalArgumentException("stacks are not data");
    };
  }

  private static Encoder write(Rope items, Encoder out) {
    out.nat(items.size());
    items.forEach(item -> write(item, out));
    return out;
  }
}
