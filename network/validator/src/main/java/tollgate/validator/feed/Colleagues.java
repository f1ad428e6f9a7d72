package tollgate.validator.feed;

import java.util.BitSet;
import java.util.List;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.validator.epoch.Challenge;

/**
 * The other members, as sources that a voter asks in the way of a follower. Each voter has an order
 * of its own, so that a region which returns together spreads its requests.
 *
 * <p>It asks at their APIs, where every release serves cuts, and pages delay no votes. A firewall
 * may bar that way, so a request that fails there goes over the peer link.
 */
public final class Colleagues implements Network {
  private final Challenge.Places places;
  private final List<Integer> seats;
  private final BitSet unreached = new BitSet();

  /** Those who answered the last request over the link, and those who have yet to. */
  private final BitSet servingOnLink = new BitSet();

  private final BitSet awaitedOnLink = new BitSet();
  private final Loop loop;
  private final Network links;
  private Receiver receiver = (_, _) -> {};

  public Colleagues(Loop loop, Network links, Challenge.Places places, List<Integer> seats) {
    this.places = places;
    this.seats = seats;
    this.loop = loop;
    this.links = links;
  }

  int count() {
    return seats.size();
  }

  void deliverTo(Receiver taker) {
    receiver = taker;
  }

  @Override
  public void send(int source, byte[] frame) {
    if (servingOnLink.get(source)) {
      sendOnLink(source, frame);
      return;
    }
    places.ask(
        seatOf(source),
        frame,
        answer ->
            answer.ifPresentOrElse(
                it -> receiver.onFrame(source, it), () -> sendOnLink(source, frame)));
  }

  /** Takes a page that came over a peer link. */
  public void onPage(int seat, byte[] frame) {
    int source = seats.indexOf(seat);
    if (source >= 0 && awaitedOnLink.get(source)) {
      awaitedOnLink.clear(source);
      servingOnLink.set(source);
      receiver.onFrame(source, frame);
    }
  }

  private int seatOf(int source) {
    return seats.get(source);
  }

  private void sendOnLink(int source, byte[] frame) {
    servingOnLink.clear(source);
    if (links.isLinked(seatOf(source))) {
      awaitedOnLink.set(source);
      links.send(seatOf(source), frame);
      return;
    }
    unreached.set(source);
    loop.after(Sources.FAILURE_REST_MICROS, () -> unreached.clear(source));
  }

  @Override
  public boolean isLinked(int source) {
    return !unreached.get(source);
  }
}
