package tollgate.consensus;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Ballot;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.PublicKey;
import tollgate.crypto.Votes;

/**
 * What validators say to each other about order. Nothing in a decoded message has been verified.
 */
public sealed interface Message {
  /** Frames that start with this byte or a higher one are not consensus's. */
  int TAG_END = 0x40;

  /** The last tag that this release reads. Frames with later ones are passed over. */
  int LAST_TAG = 22;

  int ITEMS_MAX = 8192;

  /** What the receiver of blocks should do with them, beside keeping them. */
  enum Hop {
    /** Nothing. */
    LAST,
    /** Send them to everyone, as if they were its own. */
    TO_SPONSOR,
    /** Pass them on to its group, with no one to stand in for it. */
    TO_FORWARDER,
    /** Send them with the cut that names them, since no one else has them. */
    TO_LEADER,
    /** Pass them on to its group, unless an earlier member of their {@link Crews crew} does. */
    TO_CREW
  }

  /**
   * Blocks, and what to do with them.
   *
   * @param place the receiver's in their crew, or 0
   */
  record Blocks(Hop hop, int place, List<Block> blocks) implements Message {
    /** Release 0.7.0 knows no such hop, so it has a kind of frame of its own. */
    static final int TO_CREW_TAG = 21;

    private static final Hop[] OTHER_HOPS = Arrays.copyOf(Hop.values(), Hop.TO_CREW.ordinal());

    public Blocks(Hop hop, List<Block> blocks) {
      this(hop, 0, blocks);
    }

    private Encoder encode(Encoder out) {
      return (hop == Hop.TO_CREW ? out.u8(TO_CREW_TAG).nat(place) : out.u8(1).tag(hop))
          .list(blocks, Block::encode);
    }
  }

  /**
   * A cut, signed by its view's leader.
   *
   * @param certificates what justifies its parent, at the start of a term
   * @param blocks those of its blocks that voters would otherwise have to fetch
   * @param mandate of a leader that stands in, so that whoever comes late can tell who leads
   */
  record Proposal(
      Cut cut,
      Bytes signature,
      List<Votes> certificates,
      List<Block> blocks,
      boolean shouldForward,
      @Nullable Nomination mandate)
      implements Message {
    /** Of the leader whose turn it is. */
    public Proposal(
        Cut cut,
        Bytes signature,
        List<Votes> certificates,
        List<Block> blocks,
        boolean shouldForward) {
      this(cut, signature, certificates, blocks, shouldForward, null);
    }

    public static Hash statement(Cut cut, Domain domain) {
      return domain.statement("cut", cut.hash());
    }

    /** The same signed cut. */
    public Proposal carrying(List<Votes> others, List<Block> attached, boolean isToForward) {
      return new Proposal(cut, signature, others, attached, isToForward, mandate);
    }

    public Proposal under(@Nullable Nomination other) {
      return new Proposal(cut, signature, certificates, blocks, shouldForward, other);
    }

    private Encoder encode(Encoder out) {
      return cut.encode(mandate == null ? out.u8(2) : mandate.encode(out).bool(true))
          .bytes(signature.array())
          .list(certificates, Votes::encode)
          .list(blocks, Block::encode)
          .bool(shouldForward);
    }

    private static Proposal decode(Decoder in, @Nullable Nomination mandate) {
      return new Proposal(
          Cut.decode(in),
          Bytes.wrap(in.bytes(PublicKey.SIGNATURE_BYTES)),
          in.list(ITEMS_MAX, Votes::decode),
          in.list(Cut.BLOCKS_MAX, Block::decode),
          in.bool(),
          mandate);
    }
  }

  /** The sender's own vote, its group's sum, or a quorum's. The count of voters tells which. */
  record Vote(Votes votes) implements Message {}

  /**
   * Sent to the aggregators when stuck: the sender's last certificates, and its uncertified votes.
   */
  record Appeal(List<Votes> certificates, List<Votes> votes, long clockMs) implements Message {}

  /** A relay tells the leader whom it has heard from in its group. */
  record Presence(BitSet heard) implements Message {}

  /** A leader gives up its term, since it may not vote yet or too few others will. */
  record Decline(long term) implements Message {}

  /**
   * Asks for an {@link Answer}. A validator that is joining also asks the leader to hurry.
   *
   * @param nonce negative, or release 0.5.0 withholds frames 12 and up from the asker
   */
  record Ask(long nonce, boolean isJoining) implements Message {
    /** For news, or a sign of life. */
    static final Ask NEWS = new Ask(-1, false);

    /** For a clock. The answer is timed. */
    static final Ask POLL = new Ask(-2, false);

    /** For news, and for all that follows in the next moments: see {@link Bypass}. */
    static final Ask FEED = new Ask(-6, false);
  }

  record Answer(long nonce, Standing standing, List<Votes> certificates, long clockMs)
      implements Message {
    private Encoder encode(Encoder out) {
      return out.fixed64(nonce).tag(standing).list(certificates, Votes::encode).nat(clockMs);
    }

    private static Answer decode(Decoder in) {
      return new Answer(
          in.fixed64(), in.tag(Standing.values()), in.list(ITEMS_MAX, Votes::decode), in.nat());
    }
  }

  /** The answer of one whose disk is known to be a copy, and may be old. */
  record FromCopy(Answer answer) implements Message {
    static final int TAG = 20;
  }

  /** Asks for a cut and its ancestors above a height. */
  record WantCuts(Cut.Link newest, long aboveHeight) implements Message {}

  /** Cuts, newest first, and the lowest height that the sender still holds. */
  record Cuts(List<Cut> cuts, long lowestHeight) implements Message {}

  /** Some blocks of the cut at a height. */
  record Wanted(long height, List<Block.Id> blocks) {}

  record WantBlocks(List<Wanted> wanted) implements Message {}

  /** Goes ahead of the answer to a validator that is joining: its newest vote that we have seen. */
  record Sighting(Votes votes) implements Message {}

  /** Says that two processes link to the sender with the receiver's key. */
  record Twin() implements Message {}

  /**
   * Goes with the answer to a poll: the round trip within which the sender reaches nearly everyone.
   */
  record Reach(long micros) implements Message {}

  /** Asks a leader to keep the sender off its rosters for a moment. */
  record Excuse() implements Message {}

  /** A member's word that a term's leader leaves it out. Anyone may pass it on. */
  record Objection(int member, long term, Bytes signature) implements Message {
    public static Hash statement(long term, Domain domain) {
      return domain.statement("objection", new Encoder().nat(term).digest());
    }
  }

  /** Asks that a member lead from a view to the end of its term. See {@link Election}. */
  record Nomination(long view, int member, BitSet voters, Bytes signature) implements Message {
    /** A stand-in's proposal has it too, and so goes to no peer that would call it forged. */
    static final int TAG = 17;

    public static Nomination of(long view, int member, Votes votes) {
      return new Nomination(view, member, votes.voters(), votes.signature());
    }

    /**
     * Nominations add up as votes do. As a vote this says nothing, since view 0 is final from the
     * start.
     */
    public static Ballot ballot(long view, int member) {
      return new Ballot(Ballot.Kind.SKIP, 0, new Encoder().nat(view).nat(member).digest());
    }

    public Votes votes() {
      return new Votes(ballot(view, member), voters, signature);
    }

    private Encoder encode(Encoder out) {
      return out.u8(TAG).nat(view).nat(member).bytes(voters.toByteArray()).bytes(signature.array());
    }

    private static Nomination decode(Decoder in) {
      return new Nomination(
          in.nat(),
          in.natUpTo(Committee.SIZE_MAX - 1),
          BitSet.valueOf(in.bytes(Committee.SIZE_MAX / Byte.SIZE)),
          Bytes.wrap(in.bytes(Votes.SIGNATURE_BYTES_MAX)));
    }
  }

  /** Goes with the answer to a poll: what the sender's slowness would add to waits if it led. */
  record Lag(long micros) implements Message {}

  /** Goes ahead of the answer to a roll call: the sender would make a poor stand-in. */
  record Unwilling() implements Message {}

  /** Asks a checkpoint's relay for its {@link ShortSums short sum}, for which a client waits. */
  record WantShort(Ballot checkpoint) implements Message {
    static final int TAG = 22;
  }

  default byte[] toFrame() {
    return Encoder.bytesOf(this::encode);
  }

  private Encoder encode(Encoder out) {
    return switch (this) {
      case Blocks m -> m.encode(out);
      case Proposal m -> m.encode(out);
      case Vote m -> m.votes.encode(out.u8(3));
      case Appeal m ->
          out.u8(4).list(m.certificates, Votes::encode).list(m.votes, Votes::encode).nat(m.clockMs);
      case Presence m -> out.u8(5).bytes(m.heard.toByteArray());
      case Decline m -> out.u8(6).nat(m.term);
      case Ask m -> out.u8(7).fixed64(m.nonce).bool(m.isJoining);
      case Answer m -> m.encode(out.u8(8));
      case FromCopy m -> m.answer.encode(out.u8(FromCopy.TAG));
      case WantCuts m -> m.newest.encode(out.u8(9)).nat(m.aboveHeight);
      case Cuts m -> out.u8(10).list(m.cuts, Cut::encode).nat(m.lowestHeight);
      case WantBlocks m ->
          out.u8(11).list(m.wanted, (w, to) -> to.nat(w.height).list(w.blocks, Block.Id::encode));
      case Sighting m -> m.votes.encode(out.u8(12));
      case Twin _ -> out.u8(13);
      case Reach m -> out.u8(14).nat(m.micros);
      case Excuse _ -> out.u8(15);
      case Objection m -> out.u8(16).nat(m.member).nat(m.term).bytes(m.signature.array());
      case Nomination m -> m.encode(out).bool(false);
      case Unwilling _ -> out.u8(19);
      case WantShort m ->
          out.u8(WantShort.TAG).nat(m.checkpoint.number()).hash(m.checkpoint.digest());
      case Lag m -> out.u8(18).nat(m.micros);
    };
  }

  static Message fromFrame(byte[] frame) {
    return Decoder.whole(frame, Message::decode);
  }

  private static Message decode(Decoder in) {
    int tag = in.u8();
    return switch (tag) {
      case 1 -> new Blocks(in.tag(Blocks.OTHER_HOPS), in.list(ITEMS_MAX, Block::decode));
      case 2 -> Proposal.decode(in, null);
      case 3 -> new Vote(Votes.decode(in));
      case 4 ->
          new Appeal(
              in.list(ITEMS_MAX, Votes::decode), in.list(ITEMS_MAX, Votes::decode), in.nat());
      case 5 -> new Presence(BitSet.valueOf(in.bytes(Committee.SIZE_MAX / Byte.SIZE)));
      case 6 -> new Decline(in.nat());
      case 7 -> new Ask(in.fixed64(), in.bool());
      case 8 -> Answer.decode(in);
      case 9 -> new WantCuts(Cut.Link.decode(in), in.nat());
      case 10 -> new Cuts(in.list(ITEMS_MAX, Cut::decode), in.nat());
      case 11 ->
          new WantBlocks(
              in.list(
                  Chain.LOOKAHEAD_CUTS * 2,
                  from -> new Wanted(from.nat(), from.list(Cut.BLOCKS_MAX, Block.Id::decode))));
      case 12 -> new Sighting(Votes.decode(in));
      case 13 -> new Twin();
      case 14 -> new Reach(in.nat());
      case 15 -> new Excuse();
      case 16 ->
          new Objection(
              in.natUpTo(Committee.SIZE_MAX - 1),
              in.nat(),
              Bytes.wrap(in.bytes(PublicKey.SIGNATURE_BYTES)));
      case Nomination.TAG -> {
        Nomination nomination = Nomination.decode(in);
        yield in.bool() ? Proposal.decode(in, nomination) : nomination;
      }
      case 18 -> new Lag(in.nat());
      case 19 -> new Unwilling();
      case FromCopy.TAG -> new FromCopy(Answer.decode(in));
      case Blocks.TO_CREW_TAG ->
          new Blocks(
              Hop.TO_CREW, in.natUpTo(Crews.SIZE_MAX - 1), in.list(ITEMS_MAX, Block::decode));
      case WantShort.TAG -> new WantShort(Ballot.checkpoint(in.nat(), in.hash()));
      default -> throw new MalformedException("unknown message " + tag);
    };
  }
}
