package tollgate.kernel.check;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Position;
import tollgate.kernel.Program;

/** A program whose proof holds. Only the {@link Checker} makes one. It is immutable. */
public final class VerifiedProgram implements Verdict {
  private final Program program;
  private final byte[] bytes;
  private final Hash hash;

  VerifiedProgram(Program program, byte[] bytes) {
    this.program = program;
    this.bytes = bytes;
    this.hash = Hash.of(bytes);
  }

  public Program program() {
    return program;
  }

  /** The encoding, which no one may change. */
  public byte[] bytes() {
    return bytes;
  }

  /** The SHA-256 of the encoding. */
  public Hash hash() {
    return hash;
  }

  /** Prices one call, in time linear in its arguments and without looking at the code. */
  public Instantiation instantiate(List<Data> arguments, List<Hash> purses) {
    try {
      return new Instance(this, List.copyOf(arguments), List.copyOf(purses));
    } catch (Refused e) {
      return e.at(Position.NONE);
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof VerifiedProgram verified && hash.equals(verified.hash);
  }

  @Override
  public int hashCode() {
    return hash.hashCode();
  }

  @Override
  public String toString() {
    return "program " + hash;
  }
}
