package tollgate.validator;

import java.util.Optional;
import tollgate.validator.answer.Unavailable;

/** Whether a validator can speak for the present. Only then does it admit, or show balances. */
public enum Phase {
  STARTING("this validator is loading its state"),
  RESTORING("this validator is fetching a snapshot from its peers"),
  CATCHING_UP("this validator is catching up with the network"),
  /**
   * It serves, but is not called ready: operators replace the next disk once it is, and could so
   * lose old receipts everywhere.
   */
  FILLING(
      "this validator serves new deployments, and is still fetching old receipts or cuts, checking its state, or waiting for its disk"),
  READY("this validator is ready"),
  STALE("this validator has seen no certified cut for some seconds, and may be cut off"),
  DRIFTED("this validator's result differed from the network's, and it is rebuilding its state"),
  FORKED("this validator has seen conflicting certificates, which prove a fork, and has stopped");

  private final String meaning;

  Phase(String meaning) {
    this.meaning = meaning;
  }

  public String meaning() {
    return meaning;
  }

  /** What to tell a client in this phase, unless it serves. */
  public Optional<Unavailable> whyClosed() {
    Unavailable.Reason reason =
        this == STALE ? Unavailable.Reason.STALE : Unavailable.Reason.BEHIND;
    return this == READY || this == FILLING
        ? Optional.empty()
        : Optional.of(new Unavailable(reason, meaning));
  }
}
