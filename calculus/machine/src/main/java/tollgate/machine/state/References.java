package tollgate.machine.state;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.TableKey.Part;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.Name;

/** The index of the terms that mention each fresh name. It is in the table of the name's owner. */
public final class References {
  /** What tells fresh names apart, and says whose they are. */
  public record Key(long owner, long run, long index) implements Comparable<Key> {
    public static Key of(Name name) {
      return new Key(name.owner().serial(), name.run(), name.index());
    }

    /** As a suspect, this stands for all of an owner's deferred names. No name has run 0. */
    public static Key deferredOf(long owner) {
      return new Key(owner, Term.NO_RUN, 0);
    }

    @Override
    public int compareTo(Key other) {
      return run != other.run ? Long.compare(run, other.run) : Long.compare(index, other.index);
    }
  }

  /** What a term could do with a name: a bundle takes rights away. */
  public enum Rights {
    SEND,
    RECEIVE,
    BOTH;

    /** With no right at all, a name can still be part of a computed one. */
    static Rights of(Bundle bundle) {
      return bundle.maySend() == bundle.mayReceive() ? BOTH : bundle.maySend() ? SEND : RECEIVE;
    }

    public boolean include(Rights other) {
      return this == BOTH || this == other;
    }

    Rights and(Rights other) {
      return this == other ? this : BOTH;
    }
  }

  public record Mention(Term term, Rights rights) {}

  private static final Gate WATCHES = Gate.since(5);

  private static final Rights[] RIGHTS = Rights.values();
  private static final int RIGHTS_BITS = 2;
  private static final int NAME_TICKS = 16;
  private static final int RECENT_NAMES = 8;

  private final Pager pager;
  private final Terms terms;
  private final Tally tally;
  private final boolean watches;
  private List<Key> changed = new ArrayList<>();
  private int freshMentions;

  References(Edition edition, Pager pager, Terms terms, Tally tally) {
    this.watches = edition.has(WATCHES);
    this.pager = pager;
    this.terms = terms;
    this.tally = tally;
  }

  /** The terms that hold a name or wait on it, oldest first. They may be removed meanwhile. */
  public Iterator<Mention> termsWith(Key name) {
    return mentions(null, name);
  }

  /** The same, after the newest, which so comes twice. Both ends of a long line are then tried. */
  public Iterator<Mention> termsWithNewestFirst(Key name) {
    return mentions(newestEntry(name), name);
  }

  private Iterator<Mention> mentions(Table.@Nullable Entry lead, Key name) {
    Iterator<Table.Entry> entries = pager.table(name.owner()).from(keyOf(name, 0), 2);
    return new Iterator<>() {
      private Table.@Nullable Entry first = lead;

      @Override
      public boolean hasNext() {
        return entries.hasNext();
      }

      @Override
      public Mention next() {
        Table.Entry next = first != null ? first : entries.next();
        first = null;
        return mentionOf(next);
      }
    };
  }

  public @Nullable Term newestWith(Key name) {
    Table.Entry last = newestEntry(name);
    return last == null ? null : mentionOf(last).term();
  }

  /** The names whose terms have changed since this was last asked, and that terms still have. */
  public List<Key> takeChanged() {
    List<Key> names = new ArrayList<>();
    if (watches) {
      changed = distinct(changed);
      List.copyOf(changed).forEach(this::wakeWatchers);
    }
    for (Key name : distinct(changed)) {
      if (pager.onIndexOnly(() -> pager.table(name.owner()).first(keyOf(name, 0), 2) != null)) {
        names.add(name);
      }
    }
    forgetChanges();
    return names;
  }

  /** Sorts some names, and returns each once. */
  private static List<Key> distinct(List<Key> names) {
    names.sort(null);
    List<Key> distinct = new ArrayList<>();
    for (Key name : names) {
      if (distinct.isEmpty() || name.compareTo(distinct.getLast()) != 0) {
        distinct.add(name);
      }
    }
    return distinct;
  }

  /** How often, since then, a new term has held a name that its own run made. */
  public int freshMentions() {
    return freshMentions;
  }

  public Term.@Nullable Suspect oldestSuspect() {
    Table.Entry oldest = pager.table(Pager.SUSPECTS).first(Part.KEPT.first(), 0);
    return oldest == null ? null : (Term.Suspect) ((Stored) oldest.value()).term();
  }

  public boolean isSuspect(Key name) {
    TableKey key = Part.SUSPECT.at(name.run(), name.index());
    return pager.onIndexOnly(() -> pager.table(name.owner()).get(key) != null);
  }

  /** Sets a name aside until its owner has no work. */
  public void defer(Key name) {
    pager.table(name.owner()).put(Part.DEFERRED.at(name.run(), name.index()), 0L);
  }

  public boolean hasDeferred(long owner) {
    return firstDeferred(owner) != null;
  }

  public @Nullable Key firstDeferred(long owner) {
    Table.Entry first = pager.table(owner).first(Part.DEFERRED.first(), 0);
    return first == null ? null : new Key(owner, first.key().a(), first.key().b());
  }

  public void undefer(Key name) {
    pager.table(name.owner()).remove(Part.DEFERRED.at(name.run(), name.index()));
  }

  /** Has a name count as changed the next time that another of its owner's does. */
  public void watch(Key other, Key name) {
    file(other, Part.WATCHED.at(other.run(), other.index(), name.run(), name.index()), 0, true);
  }

  private void wakeWatchers(Key name) {
    TableKey from = Part.WATCHED.at(name.run(), name.index());
    for (Iterator<Table.Entry> all = pager.table(name.owner()).from(from, 2);
        pager.onIndexOnly(all::hasNext); ) {
      TableKey watch = all.next().key();
      file(name, watch, 0, false);
      changed.add(new Key(name.owner(), watch.c(), watch.d()));
    }
  }

  void forgetChanges() {
    changed = new ArrayList<>();
    freshMentions = 0;
  }

  void fileSuspect(Term.Suspect suspect, boolean isAdded) {
    Key name = suspect.name();
    file(name, Part.SUSPECT.at(name.run(), name.index()), 0, isAdded);
  }

  void file(Term term, boolean isAdded) {
    Map<Key, Rights> names = new TreeMap<>();
    long ticks =
        Names.forEach(term, 1, (name, rights) -> names.merge(Key.of(name), rights, Rights::and));
    tally.ticks += ticks + (long) NAME_TICKS * names.size();
    long home = Terms.homeOf(term) << RIGHTS_BITS;
    names.forEach(
        (name, rights) -> {
          file(name, keyOf(name, term.serial()), home | rights.ordinal(), isAdded);
          noteChanged(name);
          freshMentions += isAdded && name.run() == term.run() ? 1 : 0;
        });
  }

  /** A term that is put back names what it named as it left, and sorting those takes long. */
  private void noteChanged(Key name) {
    for (int at = changed.size() - 1; at >= Math.max(0, changed.size() - RECENT_NAMES); at--) {
      if (changed.get(at).compareTo(name) == 0) {
        return;
      }
    }
    changed.add(name);
  }

  private void file(Key name, TableKey key, long value, boolean isAdded) {
    pager.onIndexOnly(
        () -> {
          pager.table(name.owner()).file(key, value, isAdded);
          return isAdded;
        });
  }

  private Table.@Nullable Entry newestEntry(Key name) {
    return pager.table(name.owner()).last(keyOf(name, Long.MAX_VALUE), 2);
  }

  private Mention mentionOf(Table.Entry entry) {
    Rights rights = RIGHTS[(int) entry.number() & ((1 << RIGHTS_BITS) - 1)];
    return new Mention(terms.find(entry.number() >> RIGHTS_BITS, entry.key().c()), rights);
  }

  private static TableKey keyOf(Key name, long serial) {
    return Part.MENTION.at(name.run(), name.index(), serial, 0);
  }
}
