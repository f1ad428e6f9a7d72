package tollgate.rules3.machine.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.state.SerialMap;
import tollgate.machine.value.Author;
import tollgate.machine.value.Code;
import tollgate.machine.value.Footprint;

/**
 * The index of memory: what each deployment's code keeps, what each signer's deployments keep, and
 * the total. Between cuts it follows from the terms alone.
 *
 * <p>A deployment is a <em>resident</em> while the state refers to its code. A resident counts as
 * at least its floor, and its program counts once for its signer and once in the total.
 *
 * <p>Lodgings never use the floor, or callers could fill it for good. They are free up to a quarter
 * of what the deployment counts as otherwise, so memory may pass the total by a quarter at most.
 */
public final class Occupancy {
  /**
   * The least floor. A resident may always keep its floor, which is counted whether used or not.
   */
  public static final int FLOOR_BYTES = 24 * 1024;

  private static final int BYTES_FOR_A_FREE_LODGED_BYTE = 4;

  /** What a signer's deployments, and all deployments, keep or would keep. */
  public record Use(long signerBytes, long totalBytes) {}

  private static final class Signer {
    final Hash address;
    final Map<Hash, Integer> residentsByProgram = new HashMap<>();
    long bytes;
    int tenants;

    Signer(Hash address) {
      this.address = address;
    }
  }

  /** A deployment that has terms, or is a resident. */
  private static final class Tenant {
    final Signer signer;
    long floorBytes = FLOOR_BYTES;
    long termBytes;
    long lodgedBytes;
    int holds;

    Tenant(Signer signer) {
      this.signer = signer;
    }

    long bytes() {
      return withLodgings(holds > 0 ? Math.max(floorBytes, termBytes) : termBytes, lodgedBytes);
    }

    boolean isLive() {
      return holds > 0 || termBytes > 0;
    }
  }

  private record Program(Code code, int residents) {}

  private final SerialMap<Tenant> tenants = new SerialMap<>();
  private final Map<Hash, Signer> signers = new HashMap<>();
  private final Map<Hash, Program> programs = new HashMap<>();

  /** How many tasks hold each term that they did not take, by serial. They may outlive it. */
  private final Map<Long, Integer> borrowers = new HashMap<>();

  private final List<Author> admitted = new ArrayList<>();
  private final Reserved reserved;

  /** Reservations whose deployments were not live at some moment, oldest first. */
  private final SortedMap<Long, Term.Reservation> vacated = new TreeMap<>();

  private long totalBytes;
  private long programBytes;
  private long promisedBytes;

  Occupancy(Reserved reserved) {
    this.reserved = reserved;
  }

  public long totalBytes() {
    return totalBytes;
  }

  /** The total, with what is booked for the deployments of this cut that have yet to start. */
  public long takenBytes() {
    return totalBytes + promisedBytes;
  }

  /** Keeps room free for what a cut has booked. */
  public void promise(long bytes) {
    promisedBytes = bytes;
  }

  /** Whether a deployment keeps anything but lodgings. */
  public boolean isLive(long author) {
    Tenant tenant = tenants.get(author);
    return tenant != null && tenant.isLive();
  }

  public long lodgedBytes(long author) {
    Tenant tenant = tenants.get(author);
    return tenant == null ? 0 : tenant.lodgedBytes;
  }

  /**
   * The reservations whose deployments have ended, or ended and lost a lodging, since this was last
   * asked, oldest first. After a restart it also gives some that have not changed.
   */
  public List<Term.Reservation> takeVacated() {
    List<Term.Reservation> ended =
        vacated.values().stream().filter(it -> !isLive(it.tenant().author())).toList();
    vacated.clear();
    return ended;
  }

  /** The part of the total that programs take. */
  public long programBytes() {
    return programBytes;
  }

  public long bytesOf(Hash signer) {
    Signer found = signers.get(signer);
    return found == null ? 0 : found.bytes;
  }

  /** The one copy of a program that residents use. */
  public @Nullable Code code(Hash program) {
    Program found = programs.get(program);
    return found == null ? null : found.code();
  }

  public boolean isResident(Author author) {
    Tenant tenant = tenants.get(author.serial());
    return tenant != null && tenant.holds > 0;
  }

  /** Whether a resident would still be within its floor with so much more. */
  public boolean fitsFloor(Author author, long moreBytes) {
    Tenant tenant = tenants.get(author.serial());
    return tenant != null && tenant.holds > 0 && tenant.termBytes + moreBytes <= tenant.floorBytes;
  }

  /** Whether so much more in lodgings would add nothing to what a resident counts as. */
  public boolean lodgesFree(Author author, long moreBytes) {
    Tenant tenant = tenants.get(author.serial());
    return tenant != null
        && tenant.holds > 0
        && tenant.lodgedBytes + moreBytes <= tenant.floorBytes / BYTES_FOR_A_FREE_LODGED_BYTE;
  }

  /** The use if a deployment were a resident, and kept so much more in terms and in lodgings. */
  public Use with(Author author, long moreBytes, long moreLodgedBytes) {
    Tenant tenant = tenants.get(author.serial());
    long termBytes = moreBytes + (tenant == null ? 0 : tenant.termBytes);
    long floorBytes = tenant == null ? FLOOR_BYTES : tenant.floorBytes;
    long lodgedBytes = moreLodgedBytes + lodgedBytes(author.serial());
    long growth =
        withLodgings(Math.max(floorBytes, termBytes), lodgedBytes)
            - (tenant == null ? 0 : tenant.bytes());
    Signer signer = signers.get(author.deployer());
    Hash program = author.code().program().hash();
    boolean signerHasIt = signer != null && signer.residentsByProgram.containsKey(program);
    long codeBytes = author.code().footprint();
    return new Use(
        bytesOf(author.deployer()) + growth + (signerHasIt ? 0 : codeBytes),
        takenBytes() + growth + (programs.containsKey(program) ? 0 : codeBytes));
  }

  /** Makes a deployment a resident until the cut ends, when its records take over. */
  public void admit(Author author) {
    if (!isResident(author)) {
      admitted.add(author);
      hold(author, 1);
    }
  }

  /** The same for one that has just started, with the floor that was booked for it. */
  public void admit(Author author, long floorBytes) {
    long before = totalBytes;
    setFloor(Keeper.of(author), floorBytes);
    admit(author);
    promisedBytes -= totalBytes - before;
  }

  void endCut() {
    promisedBytes = 0;
    admitted.forEach(author -> hold(author, -1));
    admitted.clear();
  }

  /** Adds (1) or takes away (-1) a reason for a deployment to be a resident. */
  void hold(Author author, int sign) {
    Tenant tenant = tenant(author.serial(), author.deployer());
    if (tenant.holds == 0 || tenant.holds + sign == 0) {
      countProgram(tenant.signer, author.code(), sign);
    }
    long before = tenant.bytes();
    tenant.holds += sign;
    settle(author.serial(), tenant, before);
  }

  /** Counts a term that comes (1) or goes (-1). */
  void count(Term term, int sign) {
    if (term instanceof Term.Reservation reservation) {
      totalBytes += sign * reservation.footprint();
      if (sign > 0) {
        setFloor(reservation.tenant(), reservation.floorBytes());
      }
      return;
    }
    if (term instanceof Term.Lodging(_, Keeper keeper, _)) {
      Tenant tenant = tenant(keeper.author(), keeper.signer());
      long before = tenant.bytes();
      tenant.lodgedBytes += sign * term.footprint();
      settle(keeper.author(), tenant, before);
      return;
    }
    if (!(term instanceof Task task)) {
      charge(term.keeper(), sign * term.footprint());
      return;
    }
    switch (task.work()) {
      case Task.Start start ->
          charge(
              Keeper.of(start.author()),
              sign * (Term.footprint(start.frame(), 1) + start.hand().footprint()));
      case Task.Arrival(Term arriving) -> count(arriving, sign);
      case Task.Firing firing -> count(firing, sign);
    }
  }

  /** Calls that wait in a queue still count against their senders, and not against the callee. */
  private void count(Task.Firing firing, int sign) {
    Continuation continuation = firing.continuation();
    Term first = continuation;
    long copiedBytes = countHeld(continuation, !continuation.receive().persistent(), sign);
    for (int bind = firing.messages().size() - 1; bind >= 0; bind--) {
      Message message = firing.messages().get(bind);
      boolean isTaken = continuation.takes(bind, message);
      copiedBytes += countHeld(message, isTaken, sign);
      first = isTaken ? message : first;
    }
    charge(first.keeper(), sign * copiedBytes);
  }

  /** Returns what a task's record copies of a term that it only borrows. */
  private long countHeld(Term term, boolean isTaken, int sign) {
    if (isTaken || changesPresence(borrowers, term.serial(), sign)) {
      count(term, sign);
    }
    long copiedBytesMax = (long) Footprint.TERM * term.values().size();
    return isTaken ? 0 : Math.min(term.values().footprint(), copiedBytesMax);
  }

  /** A floor changes only while its deployment is no resident, so the totals stay as they are. */
  private void setFloor(Keeper keeper, long floorBytes) {
    tenant(keeper.author(), keeper.signer()).floorBytes = floorBytes;
  }

  private void charge(@Nullable Keeper keeper, long bytes) {
    if (keeper != null && bytes != 0) {
      Tenant tenant = tenant(keeper.author(), keeper.signer());
      long before = tenant.bytes();
      tenant.termBytes += bytes;
      settle(keeper.author(), tenant, before);
    }
  }

  private void countProgram(Signer signer, Code code, int sign) {
    Hash hash = code.program().hash();
    if (changesPresence(signer.residentsByProgram, hash, sign)) {
      signer.bytes += sign * code.footprint();
    }
    Program before = Objects.requireNonNullElse(programs.remove(hash), new Program(code, 0));
    int residents = before.residents() + sign;
    if (residents > 0) {
      programs.put(hash, new Program(before.code(), residents));
    }
    if (before.residents() == 0 || residents == 0) {
      totalBytes += sign * code.footprint();
      programBytes += sign * code.footprint();
    }
  }

  /** It never falls as {@code bytes} rises, so a program that shrinks or ends takes no more. */
  private static long withLodgings(long bytes, long lodgedBytes) {
    return bytes + Math.max(0, lodgedBytes - bytes / BYTES_FOR_A_FREE_LODGED_BYTE);
  }

  /** Counts a key once more or once less, and says whether that was its first or its last. */
  private static <K> boolean changesPresence(Map<K, Integer> counts, K key, int sign) {
    Integer count = counts.merge(key, sign, (a, b) -> a + b == 0 ? null : a + b);
    return count == null || count == sign;
  }

  private Tenant tenant(long author, Hash address) {
    Tenant tenant = tenants.get(author);
    if (tenant == null) {
      tenant = new Tenant(signers.computeIfAbsent(address, Signer::new));
      tenant.signer.tenants++;
      tenants.put(author, tenant);
    }
    return tenant;
  }

  private void settle(long author, Tenant tenant, long bytesBefore) {
    tenant.signer.bytes += tenant.bytes() - bytesBefore;
    totalBytes += tenant.bytes() - bytesBefore;
    Term.Reservation reservation = tenant.isLive() ? null : reserved.of(author);
    if (reservation != null) {
      vacated.put(reservation.serial(), reservation);
    }
    if (tenant.bytes() == 0) {
      tenants.remove(author);
      if (--tenant.signer.tenants == 0) {
        signers.remove(tenant.signer.address);
      }
    }
  }
}
