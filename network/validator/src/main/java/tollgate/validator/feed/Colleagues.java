package tollgate.validator.feed;

import java.util.function.BooleanSupplier;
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
  private final BooleanSupplier mayAsk;
  private Receiver receiver = (_, _) -> {};

  /** None is in reach unless {@code mayAsk}. */
  public Colleagues(Challenge.Places places, int placeCount, int self, BooleanSupplier mayAsk) {
    this.places = places;
    this.placeCount = placeCount;
    this.self = self;
    this.mayAsk = mayAsk;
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
        answer -> answer.ifPresent(it -> receiver.onFrame(source, it)));
  }

  @Override
  public boolean isLinked(int source) {
    return mayAsk.getAsBoolean();
  }
}
