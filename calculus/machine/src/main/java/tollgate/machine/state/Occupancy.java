package tollgate.machine.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.value.Author;
import tollgate.machine.value.Code;
import tollgate.machine.value.Footprint;

/**
 * The index of memory: what each deployment's code keeps, what each signer's deployments keep, and
 * the total. Between cuts it follows from the terms alone.
 *
 * <p>A deployment is a <em>resident</em> while the state refers to its code. A resident counts as
 * at least {@link #FLOOR_BYTES}, and its program counts once for its signer and once in the total.
 */
public final class Occupancy {
  /** What a resident may always keep, because it is counted whether it is used or not. */
  public static final int FLOOR_BYTES = 24 * 1024;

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
    long termBytes;
    int holds;

    Tenant(Signer signer) {
      this.signer = signer;
    }

    long bytes() {
      return holds > 0 ? Math.max(FLOOR_BYTES, termBytes) : termBytes;
    }
  }

  private record Program(Code code, int residents) {}

  private final Map<Long, Tenant> tenants = new HashMap<>();
  private final Map<Hash, Signer> signers = new HashMap<>();
  private final Map<Hash, Program> programs = new HashMap<>();

  /** How many tasks hold each term that they did not take, by serial. They may outlive it. */
  private final Map<Long, Integer> borrowers = new HashMap<>();

  private final List<Author> admitted = new ArrayList<>();
  private long totalBytes;
  private long programBytes;

  Occupancy() {}

  public long totalBytes() {
    return totalBytes;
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
    return tenant != null && tenant.holds > 0 && tenant.termBytes + moreBytes <= FLOOR_BYTES;
  }

  /** The use if a deployment were a resident, and kept so much more. */
  public Use with(Author author, long moreBytes) {
    Tenant tenant = tenants.get(author.serial());
    long termBytes = moreBytes + (tenant == null ? 0 : tenant.termBytes);
    long growth = Math.max(FLOOR_BYTES, termBytes) - (tenant == null ? 0 : tenant.bytes());
    Signer signer = signers.get(author.deployer());
    Hash program = author.code().program().hash();
    boolean signerHasIt = signer != null && signer.residentsByProgram.containsKey(program);
    long codeBytes = author.code().footprint();
    return new Use(
        bytesOf(author.deployer()) + growth + (signerHasIt ? 0 : codeBytes),
        totalBytes + growth + (programs.containsKey(program) ? 0 : codeBytes));
  }

  /** Makes a deployment a resident until the cut ends, when its records take over. */
  public void admit(Author author) {
    if (!isResident(author)) {
      admitted.add(author);
      hold(author, 1);
    }
  }

  void endCut() {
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
    if (tenant.bytes() == 0) {
      tenants.remove(author);
      if (--tenant.signer.tenants == 0) {
        signers.remove(tenant.signer.address);
      }
    }
  }
}
