package tollgate.sim.faults;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.consensus.Anchor;
import tollgate.consensus.Block;
import tollgate.consensus.Cut;
import tollgate.consensus.Message;
import tollgate.consensus.Standing;
import tollgate.consensus.Terms;
import tollgate.crypto.Ballot;
import tollgate.crypto.Committee;
import tollgate.crypto.Signer;
import tollgate.crypto.Votes;
import tollgate.host.fake.Mangler;

/**
 * Makes consensus messages of every kind that decode, carry true signatures, and hold edge values.
 * None proves its sender a liar, who would then only be ignored.
 */
final class EdgeMessages {
  private static final int KINDS = 20;

  private final Insider insider;
  private final int self;
  private final Signer signer;
  private final Terms terms;
  private final RandomGenerator random;
  private final Mangler values;
  private final List<Votes> certificates = new ArrayList<>();
  private final List<Block> blocks = new ArrayList<>();
  private Cut.Content lastCut;
  private Ballot lastVote = Ballot.checkpoint(0, Hash.ZERO);
  private long lastSequence;

  EdgeMessages(Insider insider, Terms terms) {
    this.insider = insider;
    this.self = insider.self();
    this.signer = insider.signer();
    this.terms = terms;
    random = insider.random();
    values = new Mangler(random);
    lastCut = Anchor.genesis(insider.committee()).cut().content();
  }

  /** Learns the true values, from what the honest code sends. */
  void observe(Message honest) {
    switch (honest) {
      case Message.Proposal proposal -> lastCut = proposal.cut().content();
      case Message.Vote vote -> lastVote = vote.votes().ballot();
      case Message.Answer answer -> answer.certificates().forEach(it -> keep(certificates, it));
      case Message.Blocks sent -> sent.blocks().forEach(it -> keep(blocks, it));
      default -> {}
    }
  }

  Message next() {
    return switch (random.nextInt(KINDS)) {
      case 0 -> new Message.Blocks(any(Message.Hop.values()), random.nextInt(8), some(this::block));
      case 1, 2 -> proposal();
      case 3 -> new Message.Vote(vote());
      case 4 -> new Message.Appeal(someOf(certificates), some(this::vote), clockMs());
      case 5 -> new Message.Presence(members());
      case 6 -> new Message.Decline(values.around(terms.termOf(lastVote.number())));
      case 7 ->
          new Message.Ask(
              random.nextBoolean() ? values.edge() : ~values.edge(), random.nextBoolean());
      case 8 ->
          new Message.Answer(
              ~values.edge(), any(Standing.values()), someOf(certificates), clockMs());
      case 9 -> new Message.WantCuts(link(), height());
      case 10 -> new Message.Cuts(some(() -> cut(view(), some(this::block))), height());
      case 11 -> new Message.WantBlocks(some(() -> new Message.Wanted(height(), some(this::id))));
      case 12 -> new Message.Sighting(vote());
      case 13 -> new Message.Reach(values.edge());
      case 14 -> new Message.Excuse();
      case 15 -> objection(values.around(terms.termOf(lastVote.number())));
      case 16 -> nomination(view());
      case 17 -> new Message.Lag(values.edge());
      case 18 -> new Message.Unwilling();
      default -> new Message.Twin();
    };
  }

  static Message wantOfFirstAndLast() {
    return new Message.WantBlocks(
        LongStream.of(0, 1, Long.MAX_VALUE)
            .mapToObj(it -> new Message.Wanted(it, List.of()))
            .toList());
  }

  private Message nomination(long near) {
    long view = random.nextBoolean() ? near : near - near % insider.tuning().termViews();
    int member = random.nextInt(insider.committee().size() + 1);
    Ballot ballot = Message.Nomination.ballot(view, member);
    Votes own = Votes.single(ballot, self, signer.vote(ballot.statement(insider.domain())));
    return Message.Nomination.of(view, member, own);
  }

  private Message objection(long term) {
    Hash statement = Message.Objection.statement(term, insider.domain());
    return new Message.Objection(self, term, signer.sign(statement));
  }

  /** In the first view that we lead from one near the present, or from an edge. */
  private Message proposal() {
    long view = Math.min(view(), 1L << 62);
    int termViews = insider.tuning().termViews();
    for (int i = 0; i < insider.committee().size() && terms.leaderOf(view) != self; i++) {
      view += termViews - view % termViews;
    }
    if (terms.leaderOf(view) != self) {
      return new Message.Twin();
    }
    List<Block> named = some(this::block);
    Cut cut = cut(view, named);
    Bytes signature = signer.sign(Message.Proposal.statement(cut, insider.domain()));
    List<Block> attached = random.nextBoolean() ? named : some(this::block);
    return new Message.Proposal(
        cut, signature, someOf(certificates), attached, random.nextBoolean());
  }

  /** Each field is the last true cut's, so that some are voted for, or else an edge. */
  private Cut cut(long view, List<Block> named) {
    Cut.Link parent = either(lastCut.parent(), this::link);
    return new Cut(
        new Cut.Content(
            view,
            parent.view() < view ? parent : new Cut.Link(Math.max(0, view - 1), parent.hash()),
            either(lastCut.height(), this::height),
            either(lastCut.timeMs(), () -> values.around(lastCut.timeMs())),
            either(
                lastCut.blocks(),
                () -> either(named.stream().map(Block::id).toList(), () -> some(this::id))),
            lastCut.sequences(),
            members()));
  }

  private Block block() {
    if (!blocks.isEmpty() && random.nextBoolean()) {
      return insider.anyOf(blocks);
    }
    byte[] payload =
        blocks.isEmpty() ? new byte[0] : values.mangle(insider.anyOf(blocks).payload());
    int length =
        random.nextInt(400) == 0 ? Block.PAYLOAD_BYTES_MAX : Math.min(payload.length, 4096);
    // An edge closes our lane for good.
    long sequence = random.nextInt(200) == 0 ? values.edge() : lastSequence++;
    return Block.sign(self, sequence, Arrays.copyOf(payload, length), insider.domain(), signer);
  }

  private Block.Id id() {
    int lane = (int) Math.min(values.around(insider.committee().size()), Committee.SIZE_MAX - 1);
    int bytes = (int) Math.min(values.edge(), Block.PAYLOAD_BYTES_MAX);
    return either(block().id(), () -> new Block.Id(lane, values.edge(), bytes, Hash.ZERO));
  }

  private Votes vote() {
    Ballot ballot = new Ballot(any(Ballot.Kind.values()), view(), link().hash());
    return Votes.single(ballot, self, signer.vote(ballot.statement(insider.domain())));
  }

  private BitSet members() {
    BitSet members = new BitSet();
    members.set(0, any(new Integer[] {0, 1, insider.committee().size() + 1, Committee.SIZE_MAX}));
    members.flip(random.nextInt(insider.committee().size()));
    return members;
  }

  private Cut.Link link() {
    return either(
        new Cut.Link(lastVote.number(), lastVote.digest()), () -> new Cut.Link(view(), Hash.ZERO));
  }

  private long view() {
    return values.around(random.nextBoolean() ? lastCut.view() : lastVote.number());
  }

  private long height() {
    return values.around(random.nextBoolean() ? lastCut.height() : lastVote.number());
  }

  private long clockMs() {
    return values.around(insider.nowMs().getAsLong());
  }

  private <T> T either(T truth, Supplier<T> lie) {
    return random.nextInt(3) == 0 ? lie.get() : truth;
  }

  private <T> T any(T[] choices) {
    return choices[random.nextInt(choices.length)];
  }

  private <T> List<T> some(Supplier<T> item) {
    return Stream.generate(item).limit(random.nextInt(4)).toList();
  }

  private <T> List<T> someOf(List<T> kept) {
    return kept.isEmpty() ? List.of() : some(() -> insider.anyOf(kept));
  }

  private <T> void keep(List<T> kept, T item) {
    if (kept.size() < 32) {
      kept.add(item);
    } else {
      kept.set(random.nextInt(kept.size()), item);
    }
  }
}
