package tollgate.validator.history;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.host.Disk;
import tollgate.host.Host;
import tollgate.host.Loop;

/** A few words that outlast a restart, as the names of empty files. Only the loop may use it. */
public final class Notes {
  private final Loop loop;
  private final Disk disk;
  private final String prefix;
  private @Nullable Set<String> words;

  public Notes(Host host, String prefix) {
    this.loop = host.loop();
    this.disk = host.disk();
    this.prefix = prefix;
  }

  public boolean anyMatch(Predicate<String> test) {
    return words().stream().anyMatch(test);
  }

  public List<String> all() {
    return List.copyOf(words());
  }

  /** The new words are durable before any old one goes. */
  public void replaceWith(List<String> others) {
    others.forEach(this::add);
    removeIf(word -> !others.contains(word));
  }

  public void add(String word) {
    if (words().add(word)) {
      onBulk(
          () -> {
            disk.open(prefix + word).close();
            disk.syncNames();
          });
    }
  }

  public void removeIf(Predicate<String> test) {
    for (String word : List.copyOf(words())) {
      if (test.test(word) && words().remove(word)) {
        onBulk(
            () -> {
              disk.delete(prefix + word);
              disk.syncNames();
            });
      }
    }
  }

  private Set<String> words() {
    if (words == null) {
      words =
          new TreeSet<>(
              disk.names().stream()
                  .filter(name -> name.startsWith(prefix))
                  .map(name -> name.substring(prefix.length()))
                  .toList());
    }
    return words;
  }

  private void onBulk(Runnable job) {
    loop.work(Loop.Worker.BULK, job, () -> {});
  }
}
