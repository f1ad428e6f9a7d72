package tollgate.node;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import tollgate.crypto.Committee;
import tollgate.crypto.PublicKey;
import tollgate.node.config.NodeFiles;
import tollgate.node.host.DataFolder;
import tollgate.node.host.ThreadLoop;
import tollgate.node.link.KeptLinks;
import tollgate.validator.GenesisSource;
import tollgate.validator.Settings;
import tollgate.validator.Validator;

/** What joins a validator to others for one epoch: as a member, or as a follower. */
interface Wiring {
  /** What the epoch before, in this process, leaves to this one. */
  record Legacy(
      Committee committee,
      boolean isUnbroken,
      boolean hasServed,
      boolean isStateChecked,
      LongSupplier passedMs,
      Map<Long, byte[]> lastCuts,
      KeptLinks links) {}

  /** What a process gives to either kind. */
  record Parts(
      NodeFiles files,
      DataFolder data,
      ThreadLoop loop,
      GenesisSource genesis,
      Settings settings) {}

  Validator validator();

  /** A follower's sources, in their order. */
  List<URI> sources();

  /** Whom it talks to, for the log. */
  String description();

  /** On the loop: starts the validator, and then lets frames in. */
  void start(EpochWatch epochWatch);

  /** On the loop, as the validator stops. */
  default void beforeStopping() {}

  /** Takes the links to those who stay off the loop. */
  KeptLinks leave(Predicate<PublicKey> stays);
}
