package tollgate.state;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Shape;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Census;
import tollgate.machine.Contents;
import tollgate.machine.Holding;
import tollgate.protocol.Call;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Intent;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.protocol.Window;
import tollgate.runtime.Query;
import tollgate.runtime.Reply;
import tollgate.runtime.asset.AssetRecords;

/** One version of the {@link Rules} at work on a state. {@link Ledger} describes each method. */
public interface Engine {
  /**
   * Does all of a cut that the next one needs. What it returns does the rest, given the checkpoint
   * before. Any thread may call that while the next cut runs.
   */
  Function<Checkpoint, Applied> run(long previousTimeMs, CheckedCut cut, Workers workers);

  Receipt dryRun(Checkpoint last, Call call);

  boolean isDelayed(Hash id);

  int delayedCount();

  int runningCount();

  Optional<PublishedName> publishedName(Name name);

  long held(Hash address);

  List<Holding> holdings(Hash address, int countMax);

  List<Shape> openShapes(Data name);

  Optional<ChannelType> registeredType(Data.Uri uri);

  OptionalLong nextTimerMs();

  Census census();

  long keptBytes();

  /** Whether it keeps an id that {@link JudgedIds} does not. Rules 3 have no window so long. */
  default boolean keepsId(Hash id, Window window) {
    return false;
  }

  /** Rules 3 queue nothing. */
  default Optional<String> lackOfAuthority(Intent intent, long timeMs) {
    return Optional.empty();
  }

  default boolean isQueueFullFor(Intent intent, Hash payer) {
    return false;
  }

  default Map<Integer, Long> queuedBytes() {
    return Map.of();
  }

  /** Rules 3 have no formulas. */
  default long wideFormulasFromMs() {
    return Long.MAX_VALUE;
  }

  /** Rules 3 has every program in memory. */
  default boolean isPublished(Name name) {
    return publishedName(name).isPresent();
  }

  /** Rules 3 shows none. */
  default Optional<Contents> contents(Name name, Contents.Query query) {
    return Optional.empty();
  }

  /** Rules 3 keep none. */
  default Optional<Bytes> intent(Hash id) {
    return Optional.empty();
  }

  /** Rules 3 show a program only by a name that it publishes. */
  default Optional<VerifiedProgram> storedProgram(Hash hash) {
    return Optional.empty();
  }

  /** Rules 3 have no services. */
  default Reply read(Checkpoint last, Name name, Query query) {
    return Reply.Failure.NO_SERVICE;
  }

  /** Rules 3 have none. */
  default Optional<AssetRecords> assets() {
    return Optional.empty();
  }

  /** Rules 3 had no one price. */
  default Optional<StorageUse> storageUse() {
    return Optional.empty();
  }
}
