package tollgate.machine;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.value.Author;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.Growth;
import tollgate.machine.value.Name;
import tollgate.machine.value.Value;

/** A published name, as a deployment imports it. */
public final class Publication {
  private final Name name;

  Publication(Name name) {
    this.name = name;
  }

  /** The deployment that published it, which an import pins. */
  public Hash deployment() {
    return name.owner().id();
  }

  /** That deployment's program. */
  public VerifiedProgram program() {
    return name.owner().code().program();
  }

  /** The addresses of that deployment's signers. */
  public List<Hash> signers() {
    return name.owner().signers();
  }

  public ChannelType type() {
    return name.type();
  }

  /** How fast a call can add to the state. */
  public Growth growth() {
    return name.owner().growth();
  }

  /** Whether it can matter when a call arrives. An upgrade may bring a deadline at any time. */
  boolean mayHaveDeadlines() {
    return type().isUpgradable() || name.owner().code().profile().hasDeadlines();
  }

  Name name() {
    return name;
  }

  Author author() {
    return name.owner();
  }

  Value sendOnly() {
    return Bundle.of(name, true, false);
  }
}
