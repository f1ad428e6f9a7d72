package tollgate.runtime;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Term;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.value.Value;

/** A service in the ledger. */
public final class Deployed {
  private final Charter charter;
  private final VerifiedProgram program;
  private final OrderedMap state;

  Deployed(Charter charter, VerifiedProgram program, OrderedMap state) {
    this.charter = charter;
    this.program = program;
    this.state = state;
  }

  /** That of the deployment that made it, which an import pins. */
  public Hash id() {
    return charter.bindings().id();
  }

  /** Its {@code self()}. */
  public Hash address() {
    return charter.address();
  }

  /** That of its birth, which its address depends on. */
  public long height() {
    return charter.height();
  }

  /** The upgrade that is in force, if any. */
  public @Nullable Upgrade upgrade() {
    return charter.upgrade();
  }

  /** The upgrade whose notice is running, if any. */
  public @Nullable Upgrade posted() {
    byte[] record = service().upgrading() == null ? null : state.get(Layout.POSTED_KEY);
    return record == null ? null : Decoder.whole(record, Upgrade::decode);
  }

  /** Of one that is upgradable. */
  public long noticeMs() {
    Term.Given notice = Objects.requireNonNull(service().upgrading()).noticeMs();
    return ((Value.Int) charter.bindings().valueOf(notice)).value();
  }

  /** The code that it runs now. */
  public VerifiedProgram program() {
    return program;
  }

  /** What its signers signed. */
  public Bytes intent() {
    return charter.intent();
  }

  public Service service() {
    return Objects.requireNonNull(program.program().service());
  }

  /** From this time on it takes no call. */
  public long endMs() {
    return service().ending() == null ? charter.latestMs() : endMsOf(charter, state);
  }

  static long endMsOf(Charter charter, OrderedMap state) {
    byte[] moved = state.get(Layout.END_KEY);
    return moved == null ? charter.latestMs() : new Decoder(moved).nat();
  }

  /** When its first timer, its upgrade or its end is due. */
  public long dueMs() {
    OrderedMap.Entry timer = Layout.firstTimer(state());
    Upgrade posted = posted();
    long timerMs = timer == null ? Charter.NEVER : new Decoder(timer.value()).nat();
    return Math.min(Math.min(timerMs, posted == null ? Charter.NEVER : posted.dueMs()), endMs());
  }

  /**
   * Its next turn comes before the calls of this time and later. What was set for the very time
   * that it was set at comes after that time's calls.
   */
  long placeMs() {
    OrderedMap.Entry timer = Layout.firstTimer(state());
    Upgrade posted = posted();
    long timerMs = timer == null ? Charter.NEVER : Layout.Timer.placeMsOf(timer);
    long upgradeMs = posted == null ? Charter.NEVER : posted.dueMs() + (noticeMs() == 0 ? 1 : 0);
    return Math.min(Math.min(timerMs, upgradeMs), endPlaceMs());
  }

  /** Calls of this time and later come after its end. */
  public long endPlaceMs() {
    return endMs() + (wasClosed() ? 1 : 0);
  }

  /** Whether a timer or an upgrade comes before its end, and so may yet move that. */
  private boolean hasTurnBeforeItsEnd() {
    OrderedMap.Entry timer = Layout.firstTimer(state());
    return !isWindingUp()
        && (dueMs() < endMs() || (timer != null && new Decoder(timer.value()).nat() == endMs()));
  }

  /** Whether its end has run. */
  public boolean isWindingUp() {
    return state.get(Layout.WINDING_UP_KEY) != null;
  }

  /** Whether its next turn has been put off, or is for a timer past its end: calls pass either. */
  boolean hasLeftItsLine(long cutMs) {
    OrderedMap.Entry timer = endMs() <= cutMs ? Layout.firstTimer(state()) : null;
    return state.get(Layout.CLOCK_KEY) != null
        || (timer != null && !hasTurnBeforeItsEnd() && new Decoder(timer.value()).nat() <= cutMs);
  }

  /**
   * Whether its own code ended it at once. That is no deadline, and shuts out the calls that wait.
   * Rules 8 note it only if any do.
   */
  boolean wasClosed() {
    byte[] end = state().get(Layout.END_KEY);
    if (end == null) {
      return false;
    }
    Decoder in = new Decoder(end);
    in.nat();
    return in.remaining() > 0;
  }

  /** In the order by which its timers know them. */
  List<String> methodNames() {
    Upgrade upgrade = upgrade();
    return upgrade != null
        ? upgrade.methods()
        : service().methods().stream().map(it -> it.signature().name()).toList();
  }

  /** What a timer keeps for a method. No upgrade changes it, though one may reorder the methods. */
  int timerNumber(int method) {
    return upgrade() == null
        ? method
        : methodNames().indexOf(service().methods().get(method).signature().name());
  }

  Routine timed(int number) {
    return upgrade() == null
        ? service().methods().get(number)
        : Objects.requireNonNull(service().method(methodNames().get(number)));
  }

  Charter charter() {
    return charter;
  }

  /** See {@link Layout}. */
  OrderedMap state() {
    return state;
  }
}
