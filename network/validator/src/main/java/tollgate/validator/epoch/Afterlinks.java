package tollgate.validator.epoch;

import java.util.BitSet;
import tollgate.host.Network;
import tollgate.validator.peers.Message;

/**
 * The network of a member that the others have left behind in an ended epoch. Their links no longer
 * serve it, so it asks their APIs for leaps, and for the receipts that it may not skip. An answer
 * is checked as one from a link would be.
 */
public final class Afterlinks implements Network {
  private final Network links;
  private final Challenge.Places places;
  private final Receiver receiver;
  private final BitSet failed = new BitSet();

  public Afterlinks(Network links, Challenge.Places places, Receiver receiver) {
    this.links = links;
    this.places = places;
    this.receiver = receiver;
  }

  @Override
  public void send(int peer, byte[] frame) {
    if (failed.get(peer) || !Message.asksForPast(frame[0])) {
      links.send(peer, frame);
      return;
    }
    places.ask(
        peer,
        frame,
        answer -> answer.ifPresentOrElse(it -> receiver.onFrame(peer, it), () -> failed.set(peer)));
  }

  /** One whose API has failed is left to its link, which works if it too is behind. */
  @Override
  public boolean isLinked(int peer) {
    return !failed.get(peer) || links.isLinked(peer);
  }

  @Override
  public boolean understands(int peer, int kind) {
    return kind == Message.RouteRequest.KIND || links.understands(peer, kind);
  }

  @Override
  public boolean isSilent(int peer) {
    return failed.get(peer) && links.isSilent(peer);
  }
}
