package tollgate.consensus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import tollgate.codec.Bytes;
import tollgate.crypto.Domain;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Signer;

/**
 * Takes over an idle cluster's leader. It fills every cut with two large blocks of its own, keeps
 * just within what voters allow, makes small cuts when it would otherwise be late, answers the roll
 * call, and never gives up its term.
 */
final class DearLeader {
  static final int CUT_BYTES = 2 * (680 << 10);

  private static final byte[] PAYLOAD = new byte[CUT_BYTES / 2];
  private static final long PACE_MICROS = 130_000;
  private static final int UNCERTIFIED_CUTS_MAX = 10;

  final int index;
  boolean takesOthers = true;
  boolean holdsTimeBack;

  private final Cluster cluster;
  private final Cluster.Member witness;
  private final Domain domain;
  private final Signer signer;
  private final List<Block> offered = new ArrayList<>();
  private final NavigableSet<Long> dearHeights = new TreeSet<>();

  private final Map<Block.Id, Block> proposed = new HashMap<>();
  private Sequences sequences;
  private Cut newest;
  private long sequence;
  private boolean isSpeaking;

  DearLeader(Cluster cluster) {
    this.cluster = cluster;
    index = cluster.leader().index;
    witness = cluster.get((index + 1) % cluster.members.size());
    domain = cluster.committee.domain();
    signer = FakeSignatures.signer(index);
    sequences = Anchor.genesis(cluster.committee).sequences();
    newest = cluster.newest();
    cluster.isDropped =
        (from, message) -> {
          if (from == index
              && message instanceof Message.Proposal it
              && it.cut().view() > newest.view()) {
            newest = it.cut();
          }
          return false;
        };
    cluster.world.runFor(Cluster.SECOND);
    cluster.isDropped = this::hear;
    lead();
  }

  private boolean hear(int from, Message message) {
    if (from != index && message instanceof Message.Blocks it) {
      offered.addAll(it.blocks());
    }
    if (from != index && message instanceof Message.WantBlocks it) {
      it.wanted().stream()
          .flatMap(wanted -> wanted.blocks().stream())
          .map(proposed::get)
          .filter(Objects::nonNull)
          .forEach(
              block ->
                  cluster.world.after(
                      0,
                      () ->
                          say(
                              from,
                              new Message.Blocks(Message.Hop.LAST, List.of(block)).toFrame())));
    }
    return from == index && !isSpeaking && !(message instanceof Message.Answer);
  }

  private void lead() {
    cluster.world.after(PACE_MICROS, this::lead);
    dearHeights.headSet(witness.consensus.status().certifiedHeight(), true).clear();
    boolean hasRoom = dearHeights.size() < UNCERTIFIED_CUTS_MAX;
    if (!hasRoom && witness.consensus.status().votedView() < newest.view() - 1) {
      return;
    }
    NavigableMap<Long, Block> taken = new TreeMap<>();
    for (Block block : takesOthers ? offered : List.<Block>of()) {
      if (block.lane() != index && block.id().sequence() > sequences.of(block.lane())) {
        taken.put(((long) block.lane() << Integer.SIZE) + block.id().sequence(), block);
      }
    }
    offered.clear();
    for (int i = 0; hasRoom && i < 2; i++) {
      dearHeights.add(newest.height() + 1);
      Block own = Block.sign(index, ++sequence, PAYLOAD, domain, signer);
      taken.put(((long) index << Integer.SIZE) + sequence, own);
    }
    propose(List.copyOf(taken.values()));
  }

  private void propose(List<Block> blocks) {
    List<Block.Id> ids = blocks.stream().map(Block::id).toList();
    sequences = sequences.after(ids).orElseThrow();
    long timeMs = holdsTimeBack ? newest.timeMs() + 1 : cluster.world.nowMicros() / 1000;
    newest =
        new Cut(
            new Cut.Content(
                newest.view() + 1,
                newest.link(),
                newest.height() + 1,
                timeMs,
                ids,
                sequences.digest(),
                newest.content().present()));
    Bytes signature = signer.sign(Message.Proposal.statement(newest, domain));
    byte[] frame = new Message.Proposal(newest, signature, List.of(), blocks, false).toFrame();
    blocks.forEach(block -> proposed.put(block.id(), block));
    cluster.members.stream().filter(it -> it.index != index).forEach(it -> say(it.index, frame));
  }

  private void say(int peer, byte[] frame) {
    isSpeaking = true;
    cluster.get(index).send(peer, frame);
    isSpeaking = false;
  }
}
