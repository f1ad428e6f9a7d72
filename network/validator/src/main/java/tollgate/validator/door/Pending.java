package tollgate.validator.door;

import java.util.Optional;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.validator.execution.Entry;

/** An admitted deployment that has no receipt yet. */
final class Pending {
  final Authorized byHash;
  final VerifiedProgram program;
  final long fuel;
  final long work;
  final long submittedMicros;
  long admittedMicros;
  long proposedMicros;
  int proposals;
  int timesCrowdedOut;

  /** Whether it is in the pool. */
  boolean isHeld;

  /** Whether a cut has dropped it for want of its program, which must now be in its own block. */
  boolean needsProgram;

  /** Whether it is in a block of ours that no cut has held yet. */
  boolean isInBlock;

  /** Whether a cut has taken it in, and delayed it. */
  boolean isWithLedger;

  /** Whether those who wait for it have been told to try another validator. */
  boolean isReferred;

  private final Form withoutProgram;

  /** {@code entry} is that of the bytes that were submitted, with its bound. */
  Pending(Entry entry, VerifiedProgram program, Submission submission) {
    this.program = program;
    this.fuel = entry.bound();
    this.work = entry.work();
    this.submittedMicros = submission.submittedMicros();
    if (entry.attached() == null) {
      this.byHash = entry.authorized();
      this.withoutProgram = new Form(entry, submission.bytes());
    } else {
      this.byHash = entry.authorized().withoutProgram();
      Bytes bytes = Bytes.wrap(byHash.deployment().toBytes());
      this.withoutProgram = new Form(new Entry(byHash, null, bytes.length(), fuel, work), bytes);
    }
  }

  /** An entry, and its encoding. */
  record Form(Entry entry, Bytes bytes) {}

  Hash id() {
    return byHash.id();
  }

  int sizeBytes() {
    return withoutProgram.bytes().length();
  }

  Form withoutProgram() {
    return withoutProgram;
  }

  /** Empty if the two are too large together, which can be when it was submitted by hash. */
  Optional<Form> withProgram() {
    Authorized whole = byHash.withProgram(Bytes.wrap(program.bytes()));
    byte[] bytes = whole.deployment().toBytes();
    return bytes.length > Deployment.BYTES_MAX
        ? Optional.empty()
        : Optional.of(
            new Form(new Entry(whole, program, bytes.length, fuel, work), Bytes.wrap(bytes)));
  }
}
