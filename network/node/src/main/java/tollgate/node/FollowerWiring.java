package tollgate.node;

import java.lang.System.Logger.Level;
import java.net.URI;
import java.util.List;
import tollgate.consensus.Consensus;
import tollgate.consensus.EpochDisk;
import tollgate.crypto.Committee;
import tollgate.host.Disk;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.node.config.NodeConfig;
import tollgate.node.host.CopyWatch;
import tollgate.schema.BaseUrl;
import tollgate.validator.Post;
import tollgate.validator.Validator;
import tollgate.validator.feed.Following;

/** A follower's links to its sources. */
final class FollowerWiring implements Wiring {
  private static final System.Logger LOG = System.getLogger(FollowerWiring.class.getName());

  private final Parts parts;
  private final SourceLinks links;
  private final Following following;

  FollowerWiring(Parts parts) {
    this.parts = parts;
    NodeConfig.Follow follow = parts.files().follow();
    links = new SourceLinks(parts.loop(), parts.files());
    boolean hasLeft = parts.files().hasHadSeat();
    following = new Following(links.apis().size(), links, follow.everyCut(), hasLeft);
  }

  @Override
  public Post post() {
    return new Post.Follower(parts.committee(), parts.files().network().handovers(), following);
  }

  @Override
  public Network network() {
    return links;
  }

  @Override
  public List<URI> sources() {
    return links.apis();
  }

  @Override
  public String description() {
    return "a follower of " + links.apis().stream().map(BaseUrl::of).toList();
  }

  @Override
  public void start(Validator validator, EpochWatch epochWatch) {
    Disk votes = EpochDisk.of(parts.data().disk(), validator.committee());
    if (Consensus.remembersVotes(votes, 0)) {
      SourceLinks members = SourceLinks.toMembers(parts.timers(), parts.files());
      validator.challengeMembers(parts.timers(), members.apis().size(), members);
    } else {
      LOG.log(
          Level.INFO,
          "its folder was not formatted, so it would join the committee as a lost disk");
    }
    validator.start();
    links.start(validator);
    new SparesQuery(parts.timers(), validator, links.apis()).askSoon();
    // So that a copy of this folder shows as one, should it ever vote.
    CopyWatch copies = parts.data().copyWatch();
    if (!copies.canTell()) {
      parts.loop().work(Loop.Worker.BULK, copies::onTrusted, () -> {});
    }
  }

  @Override
  public void leaveFor(Committee later) {
    links.start((_, _) -> {});
  }
}
