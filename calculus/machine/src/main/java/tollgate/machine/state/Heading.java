package tollgate.machine.state;

import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.kernel.Shape;
import tollgate.machine.state.RecordWriter.PortForm;
import tollgate.machine.value.Shared;

/** Reads what comes before the values of a message or a receive, which may be megabytes. */
final class Heading {
  /** Those of {@link RecordWriter#addHashesOf}, which only the owner's program could tell. */
  private static final List<Hash> UNKNOWN_HASHES = Collections.nCopies(3, Hash.ZERO);

  private final Decoder in;
  private final RecordReader reader;

  Heading(Stored.Encoded term, Function<Hash, Shared> resolver) {
    this.in = term.decoder();
    this.reader = new RecordReader(in, term.references(), resolver, RecordType.VERSION);
  }

  /** For a message. */
  Message.Sender sender() {
    reader.deposit();
    skipToAuthor();
    return reader.sender();
  }

  /** The shape of one of its open ports, unless it cannot tell without loading a program. */
  @Nullable Shape shapeOn(Port.Id id) {
    if (in.bool()) {
      in.nat();
      reader.recall(UNKNOWN_HASHES);
    }
    reader.depositAfterOwner();
    long ports = 1;
    if (skipToAuthor() == RecordType.MESSAGE) {
      reader.sender();
    } else {
      in.nat();
      in.nat();
      ports = in.nat();
    }
    for (; ports > 0; ports--) {
      int arity = (int) in.nat();
      PortForm form = in.tag(PortForm.values());
      Hash name = form == PortForm.FRESH ? null : reader.hash();
      if (name != null && form != PortForm.SYSTEM) {
        Shape shape = reader.next(Port.OpenShape.class).shape();
        if (id.equals(new Port.Id(name, arity))) {
          return shape;
        }
      }
      if (form == PortForm.FRESH || form == PortForm.ANCHORED) {
        skipName();
      }
    }
    return null;
  }

  private RecordType skipToAuthor() {
    RecordType type = in.tag(RecordType.values());
    in.nat();
    in.nat();
    reader.hash();
    return type;
  }

  private void skipName() {
    in.nat();
    reader.hash();
    in.nat();
    in.nat();
    in.nat();
    in.bool();
  }
}
