package tollgate.rules3.machine.state;

import java.util.Collections;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Terms, oldest first. Most channels never hold more than one, which then needs no tree. */
final class Line<T extends Term> {
  private @Nullable T only;
  private @Nullable NavigableMap<Long, T> many;

  boolean isEmpty() {
    return only == null && many == null;
  }

  boolean holds(T term) {
    return many != null
        ? many.containsKey(term.serial())
        : only != null && only.serial() == term.serial();
  }

  Iterator<T> from(long serial) {
    if (many != null) {
      return (serial == 0 ? many : many.tailMap(serial)).values().iterator();
    }
    return only != null && only.serial() >= serial
        ? Collections.singleton(only).iterator()
        : Collections.emptyIterator();
  }

  void add(T term) {
    if (only != null) {
      many = new TreeMap<>();
      many.put(only.serial(), only);
      only = null;
    }
    if (many == null) {
      only = term;
    } else {
      many.put(term.serial(), term);
    }
  }

  void remove(T term) {
    if (many != null) {
      many.remove(term.serial());
      many = many.isEmpty() ? null : many;
    } else if (holds(term)) {
      only = null;
    }
  }
}
