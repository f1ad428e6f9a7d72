package tollgate.sim.faults;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tollgate.codec.Bytes;
import tollgate.consensus.Block;
import tollgate.consensus.Cut;
import tollgate.consensus.Message;
import tollgate.crypto.Ballot;
import tollgate.crypto.Domain;
import tollgate.crypto.Signer;
import tollgate.crypto.Votes;

/** Makes false messages that carry one validator's true signatures. */
final class Forgery {
  private final int member;
  private final Signer signer;
  private final Domain domain;

  /** The rival of each cut that we have led. */
  private final Map<Cut.Link, Cut> rivals = new HashMap<>();

  Forgery(Insider insider) {
    member = insider.self();
    signer = insider.signer();
    domain = insider.domain();
  }

  Message vote(Ballot ballot) {
    Bytes signature = signer.vote(ballot.statement(domain));
    return new Message.Vote(Votes.single(ballot, member, signature));
  }

  Block withPayload(Block ours, byte[] payload) {
    return Block.sign(member, ours.id().sequence(), payload, domain, signer);
  }

  /** A later cut for the same view, which builds on the rival of its parent if there is one. */
  Message.Proposal rival(Message.Proposal honest, boolean isEmpty, long laterMs) {
    Cut cut =
        rivals.computeIfAbsent(honest.cut().link(), _ -> rivalOf(honest.cut(), isEmpty, laterMs));
    return new Message.Proposal(
        cut,
        signer.sign(Message.Proposal.statement(cut, domain)),
        honest.certificates(),
        cut.blocks().isEmpty() ? List.of() : honest.blocks(),
        honest.shouldForward(),
        honest.mandate());
  }

  private Cut rivalOf(Cut cut, boolean isEmpty, long laterMs) {
    Cut.Content real = cut.content();
    Cut parent = rivals.get(real.parent());
    // An empty cut must repeat its parent's digest of the lanes, which we know only for our own.
    Cut emptyOn = isEmpty ? parent : null;
    return new Cut(
        new Cut.Content(
            real.view(),
            parent == null ? real.parent() : parent.link(),
            real.height(),
            real.timeMs() + laterMs,
            emptyOn == null ? real.blocks() : List.of(),
            emptyOn == null ? real.sequences() : emptyOn.content().sequences(),
            real.present()));
  }
}
