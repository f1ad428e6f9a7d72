package tollgate.validator.peers;

import java.util.List;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.crypto.Votes;
import tollgate.host.Network;

/** A frame: a kind from {@link #FIRST_KIND} up, the version, and the fields. */
public sealed interface Message {
  /** Frames that start with a lower byte belong to consensus. */
  int FIRST_KIND = 0x40;

  /** The last kind that this release reads. Frames of later ones are passed over. */
  int LAST_KIND = FIRST_KIND + 16;

  int VERSION = 1;
  int OFFERS_MAX = 4;

  /**
   * The sender's snapshots.
   *
   * @param heights those that it has synced
   * @param liveHeight one that it holds in memory for now, or 0
   * @param asks whether it needs a snapshot, and wants the receiver's offers
   */
  record Offers(List<Long> heights, long liveHeight, boolean asks) implements Message {}

  /**
   * Asks for a piece of a snapshot: its head, which is piece 0, or chunk {@code piece - 1}.
   *
   * @param sinceHeight the asker has this earlier version and wants only the changes; or 0
   * @param takesKeys whether those may be the changed keys alone, which 0.5.0 does not read
   * @param headOffset how much the asker has of a head that this server has begun to send in slices
   */
  record PieceRequest(long height, int piece, long sinceHeight, boolean takesKeys, int headOffset)
      implements Message {
    public static final int KIND_FOR_KEYS = FIRST_KIND + 8;

    public PieceRequest(long height, int piece, long sinceHeight) {
      this(height, piece, sinceHeight, false);
    }

    public PieceRequest(long height, int piece, long sinceHeight, boolean takesKeys) {
      this(height, piece, sinceHeight, takesKeys, 0);
    }

    public static PieceRequest forHead(long height, int offset) {
      return new PieceRequest(height, 0, 0, false, offset);
    }
  }

  /** The bytes are empty if the sender cannot serve them. */
  record Piece(long height, int piece, Bytes bytes) implements Message {}

  /**
   * Asks for a batch of records from {@code top} down, skipping the bytes already received.
   *
   * @param heights the most that are wanted, which 0.8.0 does not read; or 0
   */
  record HistoryRequest(long top, int offset, int heights) implements Message {
    public static final int KIND_FOR_HEIGHTS = FIRST_KIND + 15;

    public HistoryRequest(long top, int offset) {
      this(top, offset, 0);
    }
  }

  /** Part of a batch. With a {@code length} of 0 the sender lacks {@code top}, and says why. */
  record HistorySlice(long top, int offset, int length, Bytes bytes) implements Message {}

  /** Asks for the certificate of the first checkpoint at or above a height that has one. */
  record CertificateRequest(long height) implements Message {}

  record CertificateReply(Votes votes) implements Message {}

  /** Asks how to leap from a height, with about so many bytes of changes at most. */
  record RouteRequest(long afterHeight, int bytesWanted) implements Message {
    public static final int KIND = FIRST_KIND + 10;
  }

  /** The route is empty if the sender lacks the changes, or has certified nothing later. */
  record RouteReply(long afterHeight, Bytes route) implements Message {}

  /** Asks for a slice of what the cuts of a route changed. */
  record ChangesRequest(long afterHeight, long toHeight, int offset) implements Message {}

  /** The bytes are empty if the sender no longer has them. */
  record ChangesSlice(ChangesRequest request, Bytes bytes) implements Message {}

  /** Says that the sender has not kept up by running cuts. */
  record Trailing() implements Message {
    public static final int KIND = FIRST_KIND + 14;
  }

  /** Says whether a quorum is leaving the sender behind. */
  record Straggling(boolean isSo) implements Message {
    public static final int KIND = FIRST_KIND + 16;
  }

  /** Whether a frame of this kind is a {@link PieceRequest} or a {@link ChangesRequest}. */
  static boolean asksForState(int kind) {
    return switch (kind - FIRST_KIND) {
      case 1, 7, 8, 9, 12 -> true;
      default -> false;
    };
  }

  /** Whether it asks for history, a certificate or a leap, which a guest is served too. */
  static boolean asksForPast(int kind) {
    return switch (kind - FIRST_KIND) {
      case 3, 5, 10, 12, 15 -> true;
      default -> false;
    };
  }

  default byte[] toFrame() {
    Encoder out =
        switch (this) {
          case Offers(var heights, var liveHeight, var asks) ->
              start(0).list(heights, (height, to) -> to.nat(height)).nat(liveHeight).bool(asks);
          case PieceRequest it when it.headOffset > 0 -> start(9).nat(it.height).nat(it.headOffset);
          case PieceRequest(var height, var piece, var since, var takesKeys, _) ->
              since == 0
                  ? start(1).nat(height).nat(piece)
                  : start(takesKeys ? 8 : 7).nat(height).nat(piece).nat(since);
          case Piece(var height, var piece, var bytes) ->
              start(2).nat(height).nat(piece).bytes(bytes.array());
          case HistoryRequest(var top, var offset, var heights) ->
              heights == 0
                  ? start(3).nat(top).nat(offset)
                  : start(15).nat(top).nat(offset).nat(heights);
          case HistorySlice(var top, var offset, var length, var bytes) ->
              start(4).nat(top).nat(offset).nat(length).bytes(bytes.array());
          case CertificateRequest(var height) -> start(5).nat(height);
          case CertificateReply(var votes) -> votes.encode(start(6));
          case RouteRequest(var after, var bytesWanted) -> start(10).nat(after).nat(bytesWanted);
          case RouteReply(var after, var route) -> start(11).nat(after).bytes(route.array());
          case ChangesRequest(var after, var to, var offset) ->
              start(12).nat(after).nat(to).nat(offset);
          case ChangesSlice(ChangesRequest(var after, var to, var offset), var bytes) ->
              start(13).nat(after).nat(to).nat(offset).bytes(bytes.array());
          case Trailing _ -> start(14);
          case Straggling(var isSo) -> start(16).bool(isSo);
        };
    return out.toArray();
  }

  static Message decode(Decoder in) {
    int kind = in.u8() - FIRST_KIND;
    in.version(VERSION, "a validator's frame");
    return switch (kind) {
      case 0 -> new Offers(in.list(OFFERS_MAX, Decoder::nat), in.nat(), in.bool());
      case 1 -> new PieceRequest(in.nat(), small(in), 0);
      case 2 -> new Piece(in.nat(), small(in), bytes(in));
      case 3 -> new HistoryRequest(in.nat(), small(in));
      case 4 -> new HistorySlice(in.nat(), small(in), small(in), bytes(in));
      case 5 -> new CertificateRequest(in.nat());
      case 6 -> new CertificateReply(Votes.decode(in));
      case 7, 8 -> new PieceRequest(in.nat(), small(in), in.nat(), kind == 8);
      case 9 -> PieceRequest.forHead(in.nat(), small(in));
      case 10 -> new RouteRequest(in.nat(), small(in));
      case 11 -> new RouteReply(in.nat(), bytes(in));
      case 12 -> new ChangesRequest(in.nat(), in.nat(), small(in));
      case 13 -> new ChangesSlice(new ChangesRequest(in.nat(), in.nat(), small(in)), bytes(in));
      case 14 -> new Trailing();
      case 15 -> new HistoryRequest(in.nat(), small(in), small(in));
      case 16 -> new Straggling(in.bool());
      default -> throw new MalformedException("unknown kind of frame");
    };
  }

  private static Encoder start(int kind) {
    return new Encoder().u8(FIRST_KIND + kind).u8(VERSION);
  }

  private static int small(Decoder in) {
    return in.natUpTo(Integer.MAX_VALUE);
  }

  private static Bytes bytes(Decoder in) {
    return Bytes.wrap(in.bytes(Network.FRAME_BYTES_MAX));
  }
}
