package tollgate.sim.faults;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.consensus.Block;
import tollgate.consensus.Message;
import tollgate.consensus.Standing;
import tollgate.consensus.Terms;
import tollgate.crypto.Ballot;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Votes;
import tollgate.sim.world.Cluster;
import tollgate.sim.world.Member;
import tollgate.validator.execution.Payload;

/** Tells one {@link Lie}, by rewriting what the real code sends. */
public final class Liar implements Member.Mouth {
  private static final long HOUR_MS = 3_600_000;
  private static final int REPLAYED_MAX = 256;
  private static final long SKEW_MICROS_MAX = 300 * Cluster.SECOND;

  /** Has other liars tell a peer that they vote as we do. */
  private interface Accomplices {
    void back(int peer, Ballot ballot);
  }

  private final Insider insider;
  private final int self;
  private final Lie lie;
  private final Accomplices accomplices;
  private final RandomGenerator random;
  private final Terms terms;
  private final Forgery forgery;
  private final EdgeMessages edgeMessages;
  private final EdgeRequests edgeRequests;
  private final List<byte[]> said = new ArrayList<>();

  /** One that acts alone, in any world. It cannot tell the lies that need more than a mouth. */
  public Liar(Insider insider, Lie lie) {
    this(insider, lie, (_, _) -> {});
  }

  private Liar(Insider insider, Lie lie, Accomplices accomplices) {
    this.insider = insider;
    this.self = insider.self();
    this.lie = lie;
    this.accomplices = accomplices;
    this.random = insider.random();
    this.terms = new Terms(insider.committee(), insider.tuning());
    this.forgery = new Forgery(insider);
    this.edgeMessages = new EdgeMessages(insider, terms);
    this.edgeRequests = new EdgeRequests(insider);
  }

  /** Turns a member, and returns the machines that now answer to its name. */
  public static List<Member> turn(Cluster cluster, Member member, Lie lie) {
    Accomplices others =
        (peer, ballot) -> {
          for (Member liar : cluster.members()) {
            if (liar.isLiar() && liar.index() != peer && liar.index() != member.index()) {
              Message vote = new Forgery(insider(cluster, liar)).vote(ballot);
              cluster.links().networkOf(liar.index()).send(peer, vote.toFrame());
            }
          }
        };
    member.corrupt(new Liar(insider(cluster, member), lie, others));
    if (lie == Lie.SKEW_TIME) {
      member.setClockSkewMicros(
          cluster.world().random().nextLong(-SKEW_MICROS_MAX, SKEW_MICROS_MAX));
    }
    return lie == Lie.TWINS
        ? List.of(
            member, member.twin((peer, frame) -> isDeceived(peer) ? List.of(frame) : List.of()))
        : List.of(member);
  }

  private static Insider insider(Cluster cluster, Member member) {
    return new Insider(
        cluster.committee(),
        FakeSignatures.signer(member.index()),
        cluster.settings().tuning(),
        cluster.world().random(),
        cluster::nowMs);
  }

  @Override
  public List<byte[]> say(int peer, byte[] honest) {
    boolean isConsensus = honest[0] < Message.TAG_END;
    return switch (lie) {
      case SILENCE -> List.of();
      case SHUN_A_REGION -> isInNextRegion(peer) ? List.of() : List.of(honest);
      case TWINS -> isDeceived(peer) ? List.of() : List.of(honest);
      case EDGE_VALUES -> withAnEdge(honest);
      case REPLAY -> withAnOldOne(honest);
      case GARBLE -> List.of(random.nextInt(50) == 0 ? flipped(honest) : honest);
      case BAD_SNAPSHOTS -> List.of(isConsensus ? honest : badOldData(honest));
      default ->
          isConsensus
              ? rewrite(peer, Message.fromFrame(honest)).stream().map(Message::toFrame).toList()
              : List.of(honest);
    };
  }

  private List<Message> rewrite(int peer, Message honest) {
    return switch (honest) {
      case Message.Vote vote -> rewriteVotes(vote.votes());
      case Message.Blocks blocks -> rewriteBlocks(peer, blocks);
      case Message.Proposal proposal -> rewriteProposal(peer, proposal);
      case Message.Nomination _ when lie == Lie.WITHHOLD_VOTES -> List.of();
      case Message.Nomination it when lie == Lie.INVALID_VOTES ->
          List.of(Message.Nomination.of(it.view(), it.member(), falsified(it.votes())));
      case Message.Appeal _ when lie == Lie.WITHHOLD_VOTES || lie == Lie.INVALID_VOTES -> List.of();
      case Message.Answer _ when lie == Lie.WITHHOLD_ANSWERS -> List.of();
      case Message.Answer answer when lie == Lie.FALSE_ANSWERS ->
          List.of(new Message.Answer(answer.nonce(), Standing.READY, List.of(), 0));
      case Message.Cuts _ when lie == Lie.FALSE_ANSWERS ->
          List.of(new Message.Cuts(List.of(), Integer.MAX_VALUE));
      default -> List.of(honest);
    };
  }

  private List<Message> rewriteVotes(Votes votes) {
    Message honest = new Message.Vote(votes);
    Ballot ballot = votes.ballot();
    return switch (lie) {
      case WITHHOLD_VOTES -> List.of();
      case BAD_RELAY -> votes.count() > 1 ? List.of() : List.of(honest);
      case INVALID_VOTES -> List.of(new Message.Vote(falsified(votes)));
      case VOTE_TWICE ->
          List.of(
              forgery.vote(new Ballot(ballot.kind(), ballot.number(), Hash.ofText("no such cut"))),
              honest,
              forgery.vote(new Ballot(Ballot.Kind.SKIP, ballot.number(), Hash.ZERO)),
              forgery.vote(new Ballot(Ballot.Kind.FINALIZE, ballot.number(), ballot.digest())));
      default -> List.of(honest);
    };
  }

  private List<Message> rewriteBlocks(int peer, Message.Blocks honest) {
    List<Block> blocks =
        switch (lie) {
          case WITHHOLD_BLOCKS -> peer % 3 == 0 ? honest.blocks() : List.of();
          case BAD_RELAY -> honest.blocks().stream().filter(each -> each.lane() == self).toList();
          case FORK_LANE ->
              isDeceived(peer) ? replaceOwn(honest, _ -> Payload.of(List.of())) : honest.blocks();
          case INVALID_ENTRIES ->
              replaceOwn(honest, it -> Junk.mixedInto(it, insider.committee().at(0).domain()));
          default -> honest.blocks();
        };
    return blocks.isEmpty()
        ? List.of()
        : List.of(new Message.Blocks(honest.hop(), honest.place(), blocks));
  }

  private List<Message> rewriteProposal(int peer, Message.Proposal honest) {
    var mandate = honest.mandate();
    if ((mandate == null ? terms.leaderOf(honest.cut().view()) : mandate.member()) != self) {
      return lie == Lie.BAD_RELAY ? List.of() : List.of(honest);
    }
    Message.Proposal told =
        switch (lie) {
          case CENSOR -> forgery.rival(honest, true, 1);
          case FUTURE_TIME -> forgery.rival(honest, false, HOUR_MS);
          case EQUIVOCATE -> isDeceived(peer) ? forgery.rival(honest, false, 1) : honest;
          case WITHHOLD_BLOCKS -> honest.carrying(honest.certificates(), List.of(), false);
          default -> honest;
        };
    List<Message> messages = new ArrayList<>();
    if (lie == Lie.EQUIVOCATE || lie == Lie.CENSOR || lie == Lie.FUTURE_TIME) {
      // Every liar tells a peer that it backs whichever cut that peer was shown.
      for (Ballot.Kind kind : List.of(Ballot.Kind.NOTARIZE, Ballot.Kind.FINALIZE)) {
        Ballot ballot = new Ballot(kind, told.cut().view(), told.cut().hash());
        messages.add(forgery.vote(ballot));
        accomplices.back(peer, ballot);
      }
    }
    messages.add(told);
    return messages;
  }

  private List<Block> replaceOwn(Message.Blocks honest, UnaryOperator<byte[]> payload) {
    return honest.blocks().stream()
        .map(
            each ->
                each.lane() == self
                    ? forgery.withPayload(each, payload.apply(each.payload()))
                    : each)
        .toList();
  }

  private Votes falsified(Votes votes) {
    if (random.nextBoolean()) {
      return new Votes(
          votes.ballot(), votes.voters(), Bytes.wrap(flipped(votes.signature().array())));
    }
    BitSet claimed = (BitSet) votes.voters().clone();
    claimed.set(0, random.nextInt(insider.committee().size()) + 1);
    return new Votes(votes.ballot(), claimed, votes.signature());
  }

  private byte[] badOldData(byte[] honest) {
    return random.nextInt(4) == 0
        ? new tollgate.validator.peers.Message.Offers(List.of(1L << 40), 1L << 41, false).toFrame()
        : flipped(honest);
  }

  /** The edge goes first, so that a false cut can take the true one's place. */
  private List<byte[]> withAnEdge(byte[] honest) {
    edgeRequests.observe(honest);
    if (honest[0] < Message.TAG_END) {
      Message message = Message.fromFrame(honest);
      edgeMessages.observe(message);
      // Whoever starts asks, and may hold nothing only for that moment: too short for chance.
      if (message instanceof Message.Answer answer && answer.certificates().isEmpty()) {
        return List.of(EdgeMessages.wantOfFirstAndLast().toFrame(), honest);
      }
    }
    return switch (random.nextInt(16)) {
      case 0 -> List.of(edgeRequests.next(), honest);
      case 1, 2, 3, 4 -> List.of(edgeMessages.next().toFrame(), honest);
      default -> List.of(honest);
    };
  }

  private List<byte[]> withAnOldOne(byte[] honest) {
    if (said.size() < REPLAYED_MAX) {
      said.add(honest);
    } else if (random.nextInt(8) == 0) {
      said.set(random.nextInt(REPLAYED_MAX), honest);
    }
    return List.of(honest, insider.anyOf(said));
  }

  private byte[] flipped(byte[] bytes) {
    byte[] copy = bytes.clone();
    copy[random.nextInt(copy.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    return copy;
  }

  private boolean isInNextRegion(int peer) {
    var members = insider.committee().members();
    String own = members.get(self).region();
    for (int i = 1; i < members.size(); i++) {
      String next = members.get((self + i) % members.size()).region();
      if (!next.equals(own)) {
        return members.get(peer).region().equals(next);
      }
    }
    return false;
  }

  /** Half of every region. */
  private static boolean isDeceived(int peer) {
    return (peer + peer / 4) % 2 == 1;
  }
}
