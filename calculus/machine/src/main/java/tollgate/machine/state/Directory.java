package tollgate.machine.state;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.state.Records.Family;
import tollgate.machine.state.TableKey.Part;
import tollgate.machine.value.Author;

/**
 * The index of what is looked up by name: publications, retirements and the registry. Each name is
 * a small record that points to its term.
 */
public final class Directory {
  private final Pager pager;
  private final Terms terms;

  Directory(Pager pager, Terms terms) {
    this.pager = pager;
    this.terms = terms;
  }

  public Term.@Nullable Published published(Hash publisher, String label) {
    return (Term.Published) find(labelKey(publisher, label));
  }

  public Term.@Nullable Registered registered(String uri) {
    return (Term.Registered) find(uriKey(uri));
  }

  public Term.@Nullable Retired retired(Author author) {
    return retiredIn(author.serial());
  }

  public boolean hasRetired(Hash deployment) {
    return pager.table(Family.RETIRED.key(deployment)).first(Part.SOLE.first(), 0) != null;
  }

  /** The oldest retirement, if it need not be remembered past a time. */
  public Term.@Nullable Retired expiredAt(long timeMs) {
    Table.Entry oldest = pager.table(Pager.RETIREMENTS).first(Part.KEPT.first(), 0);
    return oldest == null || oldest.key().a() > timeMs ? null : retiredIn(oldest.number());
  }

  public Term.@Nullable Placeholder placeholder(Term.Placeholder.Subject subject) {
    return terms.placeholder(subject);
  }

  void file(Term.Published term, boolean isAdded) {
    point(labelKey(term.name().owner().deployer(), term.label()), term, isAdded);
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
        ? (Term.Retired) stored.term
        : null;
  }

  private void point(Hash name, Term term, boolean isAdded) {
    pager.table(name).file(Part.SOLE.at(term.serial()), Terms.homeOf(term), isAdded);
  }

  private @Nullable Term find(Hash name) {
    Table.Entry pointer = pager.table(name).first(Part.SOLE.first(), 0);
    return pointer == null ? null : terms.find(pointer.number(), pointer.key().a());
  }

  private static Hash labelKey(Hash publisher, String label) {
    return Family.LABEL.encoder().hash(publisher).text(label).digest();
  }

  private static Hash uriKey(String uri) {
    return Family.URI.encoder().text(uri).digest();
  }
}
