package tollgate.rules3.machine;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.value.Bundle;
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

  public List<Hash> signers() {
    return name.owner().signers();
  }

  public ChannelType type() {
    return name.type();
  }

  /** The serial of its deployment. */
  long owner() {
    return name.owner().serial();
  }

  Value sendOnly() {
    return Bundle.of(name, true, false);
  }
}
