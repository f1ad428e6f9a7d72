package tollgate.validator.door;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Admitted;
import tollgate.protocol.Amount;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.execution.Entry;

/** An admitted deployment that has no receipt yet. */
final class Pending {
  /** Copies are free, so only the first few senders are told. The API tells all who wait. */
  private static final int WATCHERS_MAX = 8;

  final Authorized byHash;
  final VerifiedProgram program;
  final long fuel;
  final List<Amount> demand;
  final long submittedMicros;
  long admittedMicros;
  long proposedMicros;
  int proposals;
  int timesCrowdedOut;

  /** Whether a cut has dropped it for want of its program, which must now be in its own block. */
  boolean needsProgram;

  /** Whether a cut has taken it in, and delayed it. */
  boolean isWithLedger;

  private final byte[] bytesByHash;
  private final List<Consumer<Unavailable>> watchers = new ArrayList<>(1);

  Pending(Admitted admitted, VerifiedProgram program, long submittedMicros) {
    this.byHash = admitted.authorized().withoutProgram();
    this.program = program;
    this.fuel = admitted.bound();
    this.demand = admitted.demand();
    this.submittedMicros = submittedMicros;
    this.bytesByHash = byHash.deployment().toBytes();
  }

  /** An entry, and its encoding. */
  record Form(Entry entry, Bytes bytes) {}

  Hash id() {
    return byHash.id();
  }

  void watch(Consumer<Unavailable> onWithdrawn) {
    if (watchers.size() < WATCHERS_MAX) {
      watchers.add(onWithdrawn);
    }
  }

  void withdraw(Unavailable why) {
    watchers.forEach(watcher -> watcher.accept(why));
  }

  int sizeBytes() {
    return bytesByHash.length;
  }

  Form withoutProgram() {
    return new Form(new Entry(byHash, null, bytesByHash.length), Bytes.wrap(bytesByHash));
  }

  /** Empty if the two are too large together, which can be when it was submitted by hash. */
  Optional<Form> withProgram() {
    Authorized whole = byHash.withProgram(Bytes.wrap(program.bytes()));
    byte[] bytes = whole.deployment().toBytes();
    return bytes.length > Deployment.BYTES_MAX
        ? Optional.empty()
        : Optional.of(new Form(new Entry(whole, program, bytes.length), Bytes.wrap(bytes)));
  }
}
