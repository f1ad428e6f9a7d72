package tollgate.validator.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.consensus.Cut;
import tollgate.consensus.WholeCut;
import tollgate.crypto.Ballot;
import tollgate.crypto.Certificate;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Handover;

/**
 * A page whose cuts a quorum has run, and whose certificates hold.
 *
 * @param certificates rising. With any cuts, the first covers them all
 */
record CheckedPage(FeedPage page, List<WholeCut> cuts, List<Certificate> certificates) {
  /** Throws {@link MalformedException} at any lie. */
  static CheckedPage of(FeedPage page, Committee committee) {
    List<WholeCut> cuts = page.cuts().stream().map(WholeCut::fromBytes).toList();
    List<Certificate> certificates = new ArrayList<>();
    if (!cuts.isEmpty()) {
      CertifiedCheckpoint proof =
          page.proof().orElseThrow(() -> new MalformedException("its cuts have no proof"));
      checkChain(page.fromHeight(), cuts);
      checkLast(cuts.getLast().cut(), proof.checkpoint(), page.handover());
      require(
          proof.isValid(votes -> certificates.add(certify(votes, committee))),
          "its certificate is for another checkpoint");
    }
    page.newest().ifPresent(votes -> certificates.add(certify(votes, committee)));
    return new CheckedPage(page, cuts, certificates);
  }

  private static void checkChain(long fromHeight, List<WholeCut> cuts) {
    for (int i = 0; i < cuts.size(); i++) {
      Cut cut = cuts.get(i).cut();
      require(
          cut.height() == fromHeight + i
              && (i == 0 || cut.parent().equals(cuts.get(i - 1).cut().link())),
          "its cuts do not follow one another");
    }
  }

  private static void checkLast(Cut last, Checkpoint checkpoint, Optional<Handover> handover) {
    Hash named = handover.map(it -> it.next().seal(last.hash())).orElse(last.hash());
    require(
        checkpoint.height() == last.height() && checkpoint.cutHash().equals(named),
        "its cuts are not those that were certified");
  }

  private static Certificate certify(Votes votes, Committee committee) {
    require(
        votes.ballot().kind() == Ballot.Kind.CHECKPOINT
            && votes.ballot().number() > committee.start().height(),
        "its certificate is not for a checkpoint of this epoch");
    return committee
        .certify(votes)
        .orElseThrow(() -> new MalformedException("its certificate is false"));
  }

  private static void require(boolean holds, String complaint) {
    if (!holds) {
      throw new MalformedException(complaint);
    }
  }
}
