package tollgate.machine.value;

import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Limits;

/**
 * An unforgeable name. Two are the same if their run and index are.
 *
 * @param origin the id of the deployment whose run made it; for a timer's run, a hash of that id
 * @param run the serial of that run
 * @param index how many names that run had made before
 * @param owner the deployment whose code made it, and whose program holds its type
 */
public record Name(
    Hash origin, long run, long index, Author owner, int typeIndex, boolean published)
    implements Value {
  /** With one of its owner's types. */
  public Name(
      Hash origin, long run, long index, Author owner, ChannelType type, boolean published) {
    this(origin, run, index, owner, owner.code().indexOfType(type), published);
  }

  /** It loads the owner's program. */
  public ChannelType type() {
    return owner.code().type(typeIndex);
  }

  /** What programs see of it, which owes nothing to other deployments. */
  public static Hash id(Hash origin, long index) {
    return new Encoder(Hash.BYTES + Long.BYTES).hash(origin).fixed64(index).digest();
  }

  public Hash id() {
    return id(origin, index);
  }

  @Override
  public long footprint() {
    return Footprint.NAME;
  }

  @Override
  public Kind kind() {
    return Kind.NAME;
  }

  @Override
  public long bytes() {
    return Limits.NODE_BYTES + Hash.BYTES;
  }

  @Override
  public long newestRun() {
    return run;
  }

  @Override
  public boolean holdsCode() {
    return true;
  }
}
