package tollgate.machine.state;

import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;

/** A record that has been read up to its body. */
record Frame(RecordType type, List<Hash> references, Decoder body) {
  private static final RecordType[] TYPES = RecordType.values();

  static Frame of(byte[] bytes) {
    return of(bytes, RecordType.VERSION);
  }

  static Frame of(byte[] bytes, int layout) {
    Decoder in = new Decoder(bytes);
    in.version(layout, "a record of the machine's");
    return new Frame(in.tag(TYPES), in.list(in.remaining(), Decoder::hash), in);
  }
}
