package tollgate.machine.value;

import tollgate.codec.Hash;
import tollgate.kernel.Limits;

/** An unforgeable name of the plain type that no {@code new} made: a console, or a signer's. */
public record SystemName(Hash id) implements Value {
  public static final SystemName STDOUT = new SystemName(new Hash(0, 0, 0, 1));
  public static final SystemName STDERR = new SystemName(new Hash(0, 0, 0, 2));

  /** Whether this is a console, which prints what it is sent and which no one may listen on. */
  public boolean isConsole() {
    return equals(STDOUT) || equals(STDERR);
  }

  @Override
  public long footprint() {
    return Footprint.NAME;
  }

  @Override
  public Kind kind() {
    return Kind.SYSTEM_NAME;
  }

  @Override
  public long bytes() {
    return Limits.NODE_BYTES + Hash.BYTES;
  }
}
