package tollgate.validator.feed;

import java.util.BitSet;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.validator.epoch.Challenge;

/**
 * The other members, as sources that a voter asks in the way of a follower. They are numbered from
 * the seat after its own, so that not all ask the same one first.
 */
public final class Colleagues implements Network {
  private final Challenge.Places places;
  private final int placeCount;
  private final int self;
  private final BitSet unreached = new BitSet();
  private final Loop loop;
  private Receiver receiver = (_, _) -> {};

  public Colleagues(Loop loop, Challenge.Places places, int placeCount, int self) {
    this.places = places;
    this.placeCount = placeCount;
    this.self = self;
    this.loop = loop;
  }

  int count() {
    return placeCount - 1;
  }

  void deliverTo(Receiver taker) {
    receiver = taker;
  }

  @Override
  public void send(int source, byte[] frame) {
    places.ask(
        (self + 1 + source) % placeCount,
        frame,
        answer ->
            answer.ifPresentOrElse(it -> receiver.onFrame(source, it), () -> onUnreached(source)));
  }

  private void onUnreached(int source) {
    unreached.set(source);
    loop.after(Sources.FAILURE_REST_MICROS, () -> unreached.clear(source));
  }

  @Override
  public boolean isLinked(int source) {
    return !unreached.get(source);
  }
}
