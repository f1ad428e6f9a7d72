package tollgate.kernel.service;

import java.util.List;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.Limits;
import tollgate.kernel.Program;

/**
 * The pins of the imports that upgrades have added, which no signed intent holds. They are a
 * literal in one private view, so the hash of the posted program covers them.
 */
public final class AddedImports {
  /** No source can declare or call it. */
  public static final String VIEW = "added imports";

  /** A service's name, and the id of the deployment that published it. */
  public record Pin(Hash publisher, String label, Hash id) {}

  private AddedImports() {}

  public static Routine view(int at, List<Pin> pins) {
    Encoder out = new Encoder();
    out.list(pins, (pin, next) -> next.hash(pin.publisher).text(pin.label).hash(pin.id));
    return Notes.view(at, VIEW, new Data.Blob(Bytes.wrap(out.toArray())));
  }

  /** In the order of its last imports. Bytes that are no pins count as none. */
  public static List<Pin> in(Program program) {
    Service service = program.service();
    if (service == null || !(Notes.in(service, VIEW) instanceof Data.Blob(Bytes bytes))) {
      return List.of();
    }
    try {
      return Decoder.whole(
          bytes.array(), in -> in.list(ServiceLimits.FOOTPRINT_MAX, AddedImports::read));
    } catch (MalformedException _) {
      return List.of();
    }
  }

  /** Those of the imports that follow so many. */
  public static List<Pin> after(int imports, Program program) {
    List<Pin> all = in(program);
    int count = Math.clamp(program.header().imports().size() - imports, 0, all.size());
    return all.subList(all.size() - count, all.size());
  }

  private static Pin read(Decoder in) {
    return new Pin(in.hash(), in.text(Limits.LABEL_BYTES_MAX), in.hash());
  }
}
