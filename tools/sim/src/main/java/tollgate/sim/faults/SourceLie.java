package tollgate.sim.faults;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.consensus.Cut;
import tollgate.consensus.WholeCut;
import tollgate.crypto.Votes;
import tollgate.host.fake.Mangler;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.sim.world.Follower;
import tollgate.validator.feed.FeedPage;
import tollgate.validator.peers.Message;

/** How a source may wrong a follower. */
public enum SourceLie {
  SILENCE,
  /** Sends a cut that no one certified, with a true certificate. */
  OTHER_CUT,
  /** The same for the first of several, so that the last is true. */
  OTHER_PARENT,
  /** Sends a true cut without its blocks. */
  MISSING_BLOCKS,
  /** Sends a cut of its own, and a checkpoint for it that it has signed alone. */
  OWN_CERTIFICATE,
  /** Says that it has pruned everything, and offers snapshots that do not exist. */
  GONE,
  MANGLED,
  /** Feeds truly, says that it has taken deployments, and drops them. */
  SWALLOWING;

  public Follower.Conduct conduct(RandomGenerator random) {
    return new Follower.Conduct() {
      @Override
      public Optional<byte[]> answer(byte[] honest) {
        return switch (SourceLie.this) {
          case SILENCE -> Optional.empty();
          case SWALLOWING -> Optional.of(honest);
          case MANGLED -> Optional.of(new Mangler(random).mangle(honest));
          default ->
              Optional.of(
                  FeedPage.isFrame(honest)
                      ? falsify(FeedPage.fromFrame(honest)).toFrame()
                      : withFalseOffers(honest));
        };
      }

      @Override
      public boolean swallows() {
        return SourceLie.this == SWALLOWING;
      }
    };
  }

  private byte[] withFalseOffers(byte[] honest) {
    return this == GONE && Decoder.whole(honest, Message::decode) instanceof Message.Offers
        ? new Message.Offers(List.of(1L << 40), 1L << 41, false).toFrame()
        : honest;
  }

  private FeedPage falsify(FeedPage page) {
    if (page.cuts().isEmpty()) {
      return page;
    }
    CertifiedCheckpoint proof = page.proof().orElseThrow();
    if (this == GONE) {
      return new FeedPage(
          page.fromHeight(),
          List.of(),
          Optional.empty(),
          Optional.empty(),
          Optional.of(proof.votes()),
          page.fromHeight() + 1);
    }
    List<byte[]> cuts = new ArrayList<>(page.cuts());
    int at = this == OTHER_PARENT ? 0 : cuts.size() - 1;
    WholeCut cut = WholeCut.fromBytes(cuts.get(at));
    WholeCut other =
        this == MISSING_BLOCKS
            ? new WholeCut(cut.cut(), List.of())
            : new WholeCut(later(cut.cut()), cut.blocks());
    cuts.set(at, other.toBytes());
    return new FeedPage(
        page.fromHeight(),
        cuts,
        Optional.of(this == OWN_CERTIFICATE ? signedAlone(proof, other.cut()) : proof),
        page.handover(),
        page.newest(),
        0);
  }

  private static Cut later(Cut cut) {
    Cut.Content it = cut.content();
    return new Cut(
        new Cut.Content(
            it.view(),
            it.parent(),
            it.height(),
            it.timeMs() + 1,
            it.blocks(),
            it.sequences(),
            it.present()));
  }

  /** The votes still name a quorum. */
  private static CertifiedCheckpoint signedAlone(CertifiedCheckpoint proof, Cut cut) {
    Checkpoint honest = proof.checkpoint();
    String text = HexFormat.of().formatHex(Encoder.bytesOf(honest::encode));
    byte[] bytes = HexFormat.of().parseHex(text.replace("" + honest.cutHash(), "" + cut.hash()));
    Checkpoint forged = Decoder.whole(bytes, Checkpoint::decode);
    Votes votes = new Votes(forged.ballot(), proof.votes().voters(), proof.votes().signature());
    return new CertifiedCheckpoint(List.of(forged), votes);
  }
}
