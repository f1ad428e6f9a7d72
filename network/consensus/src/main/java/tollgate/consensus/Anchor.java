package tollgate.consensus;

import java.util.BitSet;
import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;

/**
 * All that consensus needs to carry on from a final cut. A snapshot stores it. One that decodes is
 * as trustworthy as {@code cut().hash()}, which a certified checkpoint vouches for.
 */
public record Anchor(Cut cut, Sequences sequences) {
  /** Where a committee's epoch starts: for the first, at height 0 and time 0. */
  public static Anchor genesis(Committee committee) {
    Sequences none = Sequences.none(committee.size());
    Committee.Start start = committee.start();
    Cut.Link network = new Cut.Link(0, committee.domain().statement("genesis", start.checkpoint()));
    return new Anchor(
        new Cut(
            new Cut.Content(
                0,
                network,
                start.height(),
                start.timeMs(),
                List.of(),
                none.digest(),
                new BitSet())),
        none);
  }

  public static Anchor decode(Decoder in) {
    Anchor anchor = new Anchor(Cut.decode(in), Sequences.decode(in));
    if (!anchor.sequences.digest().equals(anchor.cut.content().sequences())) {
      throw new MalformedException("an anchor's lanes do not match its cut");
    }
    return anchor;
  }

  public Encoder encode(Encoder out) {
    return sequences.encode(cut.encode(out));
  }

  public long height() {
    return cut.height();
  }

  /** The anchor at a final cut that follows this one. */
  Anchor then(Cut child) {
    return new Anchor(child, sequences.after(child.blocks()).orElseThrow());
  }
}
