package tollgate.validator;

import java.util.List;
import tollgate.crypto.Committee;
import tollgate.crypto.Signer;
import tollgate.protocol.Handover;
import tollgate.validator.feed.Following;

/** What a node is in one epoch. */
public sealed interface Post {
  Committee committee();

  /** Those that lead to this epoch. */
  List<Handover> handovers();

  /** Its host's network reaches the other members. */
  record Member(Committee committee, List<Handover> handovers, Signer signer) implements Post {}

  /** Its host's network reaches its sources. */
  record Follower(Committee committee, List<Handover> handovers, Following following)
      implements Post {}
}
