package tollgate.node;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import tollgate.crypto.Committee;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.node.config.NodeFiles;
import tollgate.node.host.DataFolder;
import tollgate.node.host.ThreadLoop;
import tollgate.validator.Post;
import tollgate.validator.Validator;

/** What joins a validator to others for one epoch: as a member, or as a follower. */
interface Wiring {
  /**
   * What a process gives to either kind.
   *
   * @param timers the loop, until the epoch is left
   */
  record Parts(
      NodeFiles files, Committee committee, DataFolder data, ThreadLoop loop, Loop timers) {}

  Post post();

  Network network();

  /** A follower's sources, in their order. */
  List<URI> sources();

  /** Whom it talks to, for the log. */
  String description();

  /** On the loop: starts the validator's epoch, and then lets frames in. */
  void start(Validator validator, EpochWatch epochWatch);

  /** On the loop, as the validator stops or leaves the epoch. */
  default void beforeStopping(Validator validator) {}

  /** On the loop: lets no more frames in, and keeps the links that a later committee needs. */
  void leaveFor(Committee later);

  /** Comes before the start, and may leave marks in the data folder. */
  default void inspectDisk() throws IOException {}
}
