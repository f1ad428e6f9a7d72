package tollgate.machine.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.state.Records.Family;
import tollgate.machine.state.TableKey.Part;
import tollgate.machine.value.Author;

/**
 * The index of what is looked up by name: publications, retirements and the registry. Each name is
 * a small record that points to its term.
 */
public final class Directory {
  /**
   * What a label tells of its program, so that the cost of loading that is known beforehand.
   *
   * @param id the first word of its hash
   */
  public record ProgramSize(long id, int bytes) {
    public static ProgramSize of(VerifiedProgram program) {
      return new ProgramSize(program.hash().w0(), program.bytes().length);
    }

    // A record's own two go through method handles, which stay calls.
    @Override
    public boolean equals(Object other) {
      return other instanceof ProgramSize it && id == it.id && bytes == it.bytes;
    }

    @Override
    public int hashCode() {
      return 31 * Long.hashCode(id) + bytes;
    }
  }

  private final Pager pager;
  private final Terms terms;

  Directory(Pager pager, Terms terms) {
    this.pager = pager;
    this.terms = terms;
  }

  public Term.@Nullable Published published(Hash publisher, String label) {
    return published(labelKey(publisher, label));
  }

  public Term.@Nullable Published published(Hash labelKey) {
    return (Term.Published) find(labelKey);
  }

  public @Nullable ProgramSize programBehind(Hash labelKey) {
    Table.Entry pointer = pointer(labelKey);
    return pointer == null ? null : new ProgramSize(pointer.key().b(), (int) pointer.key().c());
  }

  public Term.@Nullable Registered registered(String uri) {
    return (Term.Registered) find(uriKey(uri));
  }

  public Term.@Nullable Retired retired(Author author) {
    return retiredIn(author.serial());
  }

  public boolean hasRetired(Hash deployment) {
    return pointer(Family.RETIRED.key(deployment)) != null;
  }

  /** The oldest retirement, if it need not be remembered past a time. */
  public Term.@Nullable Retired expiredAt(long timeMs) {
    Table.Entry oldest = pager.table(Pager.RETIREMENTS).first(Part.KEPT.first(), 0);
    return oldest == null || oldest.key().a() > timeMs ? null : retiredIn(oldest.number());
  }

  public Term.@Nullable Placeholder placeholder(Term.Placeholder.Subject subject) {
    return terms.placeholder(subject);
  }

  /** Counts one more label as kept with no deposit, unless so many are already. */
  public boolean countFreeLabel(long countMax) {
    Table table = pager.table(Pager.FREE_LABELS);
    long count = table.get(Part.SOLE.first()) instanceof Long known ? known : 0;
    if (count < countMax) {
      table.file(Part.SOLE.first(), count + 1, true);
    }
    return count < countMax;
  }

  /** Queues a deployment whose program is no longer stored, and whose deposit must go home. */
  public void noteReleased(long author) {
    pager.table(Pager.RELEASED).file(Part.KEPT.at(author), 0, true);
  }

  public boolean hasReleased() {
    return firstReleased() != null;
  }

  /** Takes the oldest such program off the queue. */
  public Term.Placeholder.@Nullable Subject takeReleased() {
    Table.Entry first = firstReleased();
    if (first == null) {
      return null;
    }
    pager.table(Pager.RELEASED).remove(first.key());
    return Term.Placeholder.Subject.program(first.key().a());
  }

  /** The first id that need not be kept until a time. */
  public Term.Placeholder.@Nullable Subject idKeptUntilBefore(long timeMs) {
    Table.Entry first = pager.table(Pager.KEPT_IDS).first(Part.SOLE.first(), 0);
    return first == null || first.key().a() >= timeMs
        ? null
        : ((Term.Placeholder) ((Stored) first.value()).term()).subject();
  }

  private Table.@Nullable Entry firstReleased() {
    return pager.table(Pager.RELEASED).first(Part.KEPT.first(), 0);
  }

  /** Reads some labels together, and then their deployments. */
  public void prefetch(List<Hash> labelKeys) {
    pager.prefetch(labelKeys);
    List<Hash> keys = new ArrayList<>(2 * labelKeys.size());
    for (Hash label : labelKeys) {
      Table.Entry pointer = pointer(label);
      if (pointer != null) {
        keys.add(Family.TABLE.key(pointer.number()));
        keys.add(Family.AUTHOR.key(pointer.number()));
      }
    }

    pager.prefetch(keys);
  }

  /** Reads together what says whether some labels have retired. */
  public void prefetchKept(List<Hash> labelKeys) {
    List<Hash> keys = new ArrayList<>(labelKeys.size());
    labelKeys.forEach(label -> keys.add(Family.KEPT_LABEL.key(label)));
    pager.prefetch(keys);
  }

  void file(Term.Published term, boolean isAdded) {
    Author owner = term.name().owner();
    ProgramSize program = ProgramSize.of(owner.code().program());
    pager
        .table(labelKey(owner.deployer(), term.label()))
        .file(
            Part.SOLE.at(term.serial(), program.id(), program.bytes(), 0), owner.serial(), isAdded);
  }

  void file(Term.Registered term, boolean isAdded) {
    point(uriKey(term.uri()), term, isAdded);
  }

  void file(Term.Retired term, boolean isAdded) {
    point(Family.RETIRED.key(term.deployment()), term, isAdded);
    pager
        .table(Pager.RETIREMENTS)
        .file(Part.KEPT.at(term.untilMs(), term.serial()), term.author(), isAdded);
  }

  private Term.@Nullable Retired retiredIn(long author) {
    return pager.table(author).get(Part.RETIRED.first()) instanceof Stored stored
        ? (Term.Retired) stored.term()
        : null;
  }

  private void point(Hash name, Term term, boolean isAdded) {
    pager.table(name).file(Part.SOLE.at(term.serial()), Terms.homeOf(term), isAdded);
  }

  private @Nullable Term find(Hash name) {
    Table.Entry pointer = pointer(name);
    return pointer == null ? null : terms.find(pointer.number(), pointer.key().a());
  }

  private Table.@Nullable Entry pointer(Hash name) {
    return pager.table(name).first(Part.SOLE.first(), 0);
  }

  public static Hash labelKey(Hash publisher, String label) {
    return Family.LABEL.encoder().hash(publisher).text(label).digest();
  }

  private static Hash uriKey(String uri) {
    return Family.URI.encoder().text(uri).digest();
  }
}
