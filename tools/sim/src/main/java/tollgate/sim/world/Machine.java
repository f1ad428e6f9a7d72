package tollgate.sim.world;

import java.util.function.Consumer;
import tollgate.validator.Validator;

/** A validator's or a follower's machine, as clients and followers reach it. */
public interface Machine {
  /** A follower's comes after those of the members. */
  int index();

  Validator validator();

  /** Calls it on its loop, as a client does: late if it is paused, never if it is down. */
  void call(Consumer<Validator> action);

  boolean isUp();

  boolean isLiar();
}
