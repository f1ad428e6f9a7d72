package tollgate.client;

import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The pages that were handed out, and at which no one has looked. Such a page may have been
 * dropped, or may wait in the caller's queue. So the first look at a page moves all earlier unread
 * ones into it: either way each item is seen once, in order, and no list changes once it was seen.
 */
final class Unread<T> {
  private final Deque<Page> pages = new ArrayDeque<>();

  synchronized int count() {
    return pages.size();
  }

  /** One that follows all that were handed out. */
  Page pageOf(List<T> items) {
    return new Page(items);
  }

  /** Call this before the next page is made. */
  synchronized void onHandedOut(Page page) {
    if (!page.isHandedOut) {
      page.isHandedOut = true;
      pages.add(page);
    }
  }

  private synchronized List<T> read(Page page) {
    onHandedOut(page);
    if (!page.isRead) {
      List<T> all = new ArrayList<>();
      while (!page.isRead) {
        Page first = pages.remove();
        all.addAll(first.items);
        first.items = List.of();
        first.isRead = true;
      }
      page.items = all;
    }
    return page.items;
  }

  final class Page extends AbstractList<T> {
    private List<T> items;
    private boolean isHandedOut;
    private boolean isRead;

    private Page(List<T> items) {
      this.items = items;
    }

    @Override
    public T get(int index) {
      return read(this).get(index);
    }

    @Override
    public int size() {
      return read(this).size();
    }
  }
}
