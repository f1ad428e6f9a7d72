package tollgate.protocol;

import java.util.List;
import java.util.stream.Stream;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Program;
import tollgate.kernel.service.AddedImports;

/**
 * A published name that a deployment calls.
 *
 * @param pin the id of the deployment that published it, so that other code cannot take its place
 */
public record Import(Name name, Hash pin) {
  public Import(Hash publisher, String label, Hash pin) {
    this(new Name(publisher, label), pin);
  }

  /** What a deployment pinned, and then what upgrades have added on the way to a program. */
  public static List<Import> allOf(Intent birth, Program code) {
    Stream<Import> added =
        AddedImports.after(birth.imports().size(), code).stream()
            .map(it -> new Import(it.publisher(), it.label(), it.id()));
    return Stream.concat(birth.imports().stream(), added).toList();
  }

  /** As an upgrade's code holds it. */
  public AddedImports.Pin added() {
    return new AddedImports.Pin(name.publisher(), name.label(), pin);
  }

  static Import decode(Decoder in) {
    return new Import(Name.decode(in), in.hash());
  }

  void encode(Encoder out) {
    name.encode(out).hash(pin);
  }
}
