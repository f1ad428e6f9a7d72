package tollgate.validator.history;

import static java.lang.System.Logger.Level.WARNING;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.MalformedException;
import tollgate.host.Disk;
import tollgate.validator.files.FramedFile;

/**
 * Finds the sealed volumes that may have an id or a topic, without reading each one's index. Four
 * indexes are merged into a catalog, and four catalogs of a size into a larger one, so a look-up
 * reads at most three files of each size. Catalogs are derived, and a lost one is made again.
 */
final class Catalogs {
  private static final System.Logger LOG = System.getLogger(Catalogs.class.getName());
  private static final int FAN_IN = 4;

  /** For each height that is added: 128 KiB, which is about a millisecond. */
  private static final int BLOCKS_PER_STEP = 32;

  /**
   * And a block more for so many of its receipts. Each brings about four entries, which every level
   * writes again.
   */
  private static final int RECEIPTS_PER_BLOCK = 16;

  /** Of an index's buckets, or a catalog's blocks. Each read opens its file. */
  private static final int FRAMES_IN_A_READ = 16;

  /** What is being merged: volumes or catalogs. */
  private record Merge(
      long number, long salt, List<Volume> volumes, List<Catalog> catalogs, CatalogWriter writer) {}

  private record Tier(long salt, int level) {}

  private final Disk disk;
  private final BiConsumer<Volume, MalformedException> onDamaged;
  private final List<Catalog> catalogs = new ArrayList<>();

  /** The volumes that no catalog lists. */
  private final Map<Long, Volume> loose = new TreeMap<>();

  private @Nullable Merge merge;
  private boolean mayMerge;
  private long nextNumber;

  Catalogs(Disk disk, BiConsumer<Volume, MalformedException> onDamaged) {
    this.disk = disk;
    this.onDamaged = onDamaged;
  }

  void open(List<Volume> sealed) {
    sealed.forEach(this::onSealed);
    for (long number : Catalog.NAMES.unsealed(disk)) {
      disk.delete(Catalog.NAMES.of(number) + FramedFile.UNSEALED);
    }
    // A power cut may have left a merge's sources beside its result, which is newer.
    for (long number : Catalog.NAMES.sealed(disk).reversed()) {
      nextNumber = Math.max(nextNumber, number + 1);
      takeUp(number);
    }
  }

  void onSealed(Volume volume) {
    loose.put(volume.serial(), volume);
    mayMerge = true;
  }

  void onDropped(Volume volume) {
    if (merge != null && merge.volumes().contains(volume)) {
      abandonMerge();
    }
    loose.remove(volume.serial());
    for (Catalog catalog : List.copyOf(catalogs)) {
      if (catalog.volumes().remove(volume) && catalog.volumes().isEmpty()) {
        dissolve(catalog);
      }
    }
  }

  Stream<Volume> volumesWith(Hash key) {
    List<Volume> listed = new ArrayList<>();
    for (Catalog catalog : List.copyOf(catalogs)) {
      try {
        listed.addAll(catalog.volumesWith(key));
      } catch (MalformedException damage) {
        dissolveDamaged(catalog, damage);
      }
    }
    return Stream.concat(listed.stream(), loose.values().stream());
  }

  /** Does a little of the merging that is due, after a height with so many receipts. */
  void advance(int receipts) {
    if (merge == null && mayMerge) {
      merge = nextMerge().orElse(null);
      mayMerge = merge != null;
    }
    Merge current = merge;
    try {
      if (current != null
          && current.writer().write(BLOCKS_PER_STEP + receipts / RECEIPTS_PER_BLOCK)) {
        finish(current);
      }
    } catch (MalformedException damage) {
      // Whatever was damaged has been dropped, and the merge with it.
      Invariant.check(merge == null, "a merge ends with a damaged source");
    }
  }

  private Optional<Merge> nextMerge() {
    Stream<Volume> listable =
        loose.values().stream().filter(volume -> volume.serial() <= Catalog.SERIAL_MAX);
    return alike(listable, volume -> new Tier(volume.salt(), 0))
        .map(volumes -> begin(volumes.getFirst().salt(), volumes, List.of()))
        .or(
            () ->
                alike(catalogs.stream(), Catalogs::tierOf)
                    .map(smaller -> begin(smaller.getFirst().salt(), List.of(), smaller)));
  }

  private static Tier tierOf(Catalog catalog) {
    int level = 0;
    for (int size = catalog.volumes().size(); size >= FAN_IN; size /= FAN_IN) {
      level++;
    }
    return new Tier(catalog.salt(), level);
  }

  /** The first that are enough for a merge. */
  private static <T> Optional<List<T>> alike(Stream<T> candidates, Function<T, Tier> tierOf) {
    Map<Tier, List<T>> tiers = new HashMap<>();
    for (T candidate : candidates.toList()) {
      List<T> tier = tiers.computeIfAbsent(tierOf.apply(candidate), _ -> new ArrayList<>());
      tier.add(candidate);
      if (tier.size() == FAN_IN) {
        return Optional.of(tier);
      }
    }
    return Optional.empty();
  }

  private Merge begin(long salt, List<Volume> volumes, List<Catalog> smaller) {
    List<CatalogWriter.Source> sources =
        Stream.concat(volumes.stream().map(this::sourceOf), smaller.stream().map(this::sourceOf))
            .toList();
    long number = nextNumber++;
    return new Merge(number, salt, volumes, smaller, new CatalogWriter(disk, number, sources));
  }

  private CatalogWriter.Source sourceOf(Volume volume) {
    return source(
        Index.BUCKETS / FRAMES_IN_A_READ,
        read -> {
          long[] entries = volume.keysIn((int) read * FRAMES_IN_A_READ, FRAMES_IN_A_READ);
          Arrays.setAll(entries, i -> Catalog.entry(entries[i], volume.serial()));
          return entries;
        },
        damage -> onDamaged.accept(volume, damage));
  }

  private CatalogWriter.Source sourceOf(Catalog catalog) {
    return source(
        Math.ceilDiv(catalog.blocks(), FRAMES_IN_A_READ),
        read -> catalog.liveEntries(read * FRAMES_IN_A_READ, FRAMES_IN_A_READ),
        damage -> dissolveDamaged(catalog, damage));
  }

  private static CatalogWriter.Source source(
      long blocks, LongFunction<long[]> read, Consumer<MalformedException> onDamage) {
    return new CatalogWriter.Source(
        blocks,
        block -> {
          try {
            return read.apply(block);
          } catch (MalformedException damage) {
            onDamage.accept(damage);
            throw damage;
          }
        });
  }

  private void finish(Merge done) {
    List<Volume> listed = new ArrayList<>(done.volumes());
    done.catalogs().forEach(smaller -> listed.addAll(smaller.volumes()));
    done.writer().seal(done.salt(), listed);
    merge = null;
    done.catalogs().forEach(this::dissolve);
    takeUp(done.number());
  }

  private void takeUp(long number) {
    try {
      Catalog catalog = new Catalog(disk, number, loose::get);
      catalog.volumes().forEach(volume -> loose.remove(volume.serial()));
      catalogs.add(catalog);
      if (catalog.volumes().isEmpty()) {
        dissolve(catalog);
      }
    } catch (MalformedException damage) {
      warnOf(damage);
      disk.delete(Catalog.NAMES.of(number));
    }
  }

  private void dissolveDamaged(Catalog catalog, MalformedException damage) {
    warnOf(damage);
    dissolve(catalog);
  }

  private static void warnOf(MalformedException damage) {
    LOG.log(WARNING, "{0}; it will be made again", damage.getMessage());
  }

  /** Deletes a catalog, and leaves its volumes loose. */
  private void dissolve(Catalog catalog) {
    if (merge != null && merge.catalogs().contains(catalog)) {
      abandonMerge();
    }
    catalogs.remove(catalog);
    catalog.volumes().forEach(this::onSealed);
    catalog.delete();
  }

  private void abandonMerge() {
    Objects.requireNonNull(merge).writer().abandon();
    merge = null;
  }
}
