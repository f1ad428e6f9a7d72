package tollgate.validator.history;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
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
    List<String> added = others.stream().filter(word -> !words().contains(word)).toList();
    List<String> gone = words().stream().filter(word -> !others.contains(word)).toList();
    words().addAll(added);
    gone.forEach(words()::remove);
    onBulk(added, name -> disk.open(name).close());
    onBulk(gone, disk::delete);
  }

  public void add(String word) {
    replaceWith(Stream.concat(words().stream(), Stream.of(word)).toList());
  }

  public void removeIf(Predicate<String> test) {
    replaceWith(words().stream().filter(test.negate()).toList());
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

  private void onBulk(List<String> changed, Consumer<String> change) {
    if (!changed.isEmpty()) {
      loop.work(
          Loop.Worker.BULK,
          () -> {
            changed.forEach(word -> change.accept(prefix + word));
            disk.syncNames();
          },
          () -> {});
    }
  }
}
