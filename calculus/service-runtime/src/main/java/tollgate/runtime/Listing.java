package tollgate.runtime;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.machine.state.Directory;

/**
 * What a label tells of its service before that is loaded.
 *
 * @param size of all that a call may have to load: its program, and those of its footprint
 */
public record Listing(Hash id, Directory.ProgramSize size) {
  static Listing decode(Decoder in) {
    return new Listing(
        in.hash(), new Directory.ProgramSize(in.fixed64(), in.natUpTo(Integer.MAX_VALUE)));
  }

  byte[] toBytes() {
    return new Encoder().hash(id).fixed64(size.id()).nat(size.bytes()).toArray();
  }
}
