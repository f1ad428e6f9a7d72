package tollgate.node.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.consensus.EpochDisk;
import tollgate.crypto.Committee;
import tollgate.crypto.PublicKey;
import tollgate.host.Disk;

/**
 * A validator's data folder, held by one process at a time.
 *
 * <p>It contains {@code lock}, the validator's files in {@code store/}, and an empty file whose
 * name says which layout, network and key the folder belongs to. A name, unlike content, cannot be
 * torn. Another such file names the newest release that has written there.
 */
public final class DataFolder implements AutoCloseable {
  private static final String LOCK_FILE = "lock";
  private static final String STAMP_PREFIX = "owner-";
  private static final String LAYOUT_VERSION = "v2";

  /** Up to 0.5.0, which would take a log of changes for damage, and so must refuse the folder. */
  private static final String FIRST_LAYOUT_VERSION = "v1";

  /**
   * A release takes what it cannot read for damage, and deletes it. Every release refuses a folder
   * with a stamp that it does not know, so each new one must add its own here.
   */
  private static final String RELEASE_STAMP = STAMP_PREFIX + "release-0.9.0";

  /** Closing any handle on a file drops a process's lock on it, so a second is never opened. */
  private static final Set<Path> HELD_HERE = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel lock;
  private final FileDisk store;
  private final CopyWatch copyWatch;

  private DataFolder(Path path, FileChannel lock) {
    this.path = path;
    this.lock = lock;
    this.copyWatch = new CopyWatch(path);
    this.store = new FileDisk(path.resolve("store"));
  }

  /**
   * Locks the folder, making an empty one if there is none. This formats nothing, and leaves an
   * earlier release's folder open to that release.
   *
   * @param network the fingerprint of the network file
   */
  public static DataFolder open(Path path, Hash network, PublicKey identity) throws IOException {
    createDurably(path.toAbsolutePath().resolve("store"));
    DataFolder folder = lock(path.toRealPath());
    try {
      folder.claim(network, identity);
      return folder;
    } catch (RuntimeException e) {
      folder.close();
      throw e;
    }
  }

  /** Whether a folder is absent, or no validator has stored anything in it. */
  public static boolean isUnused(Path path) {
    Path store = path.resolve("store");
    return !Files.isDirectory(store) || new FileDisk(store).names().isEmpty();
  }

  /** The file that a validator with this key locks, unless the folder is absent or another's. */
  public static Optional<Path> lockFileOf(Path path, PublicKey identity) {
    boolean isOwn =
        Stream.ofNullable(path.toFile().list())
            .flatMap(Stream::of)
            .anyMatch(name -> name.startsWith(STAMP_PREFIX) && name.endsWith("-" + identity));
    return isOwn ? Optional.of(path.resolve(LOCK_FILE)) : Optional.empty();
  }

  /** The size of a folder's receipts and checkpoints, with their indexes. */
  public static long historyBytes(Path path) {
    Path store = path.resolve("store");
    return isUnused(path)
        ? 0
        : new FileDisk(store)
            .names().stream()
                .filter(name -> name.startsWith("history-v"))
                .mapToLong(name -> store.resolve(name).toFile().length())
                .sum();
  }

  /** Whether a used folder's history begins with the genesis. */
  public static boolean hasFirstVolume(Path path) {
    return new FileDisk(path.resolve("store"))
        .names().stream().anyMatch(name -> name.matches("history-v[0-9]+-0+([^0-9].*)?"));
  }

  /** Whether no release after 0.5.0 has run on it. */
  public boolean hasFirstLayout() {
    return !firstLayoutsStamps().isEmpty();
  }

  /** Shuts all earlier releases out. Call it after the last refusal, and before the first write. */
  public void takeOver() {
    Disk top = new FileDisk(path);
    for (String stamp : firstLayoutsStamps()) {
      top.rename(stamp, stamp.replaceFirst(FIRST_LAYOUT_VERSION, LAYOUT_VERSION));
    }
    top.open(RELEASE_STAMP).close();
    top.syncNames();
  }

  private List<String> firstLayoutsStamps() {
    return new FileDisk(path)
        .names().stream().filter(it -> it.startsWith(STAMP_PREFIX + FIRST_LAYOUT_VERSION)).toList();
  }

  public Disk disk() {
    return store;
  }

  /** Tells whether the folder has been copied or restored since its validator last ran. */
  public CopyWatch copyWatch() {
    return copyWatch;
  }

  public ReachMark reachMark(Committee committee) {
    return new ReachMark(EpochDisk.of(store, committee));
  }

  /** Closes the store's files too, so no thread may still use them. */
  @Override
  public void close() throws IOException {
    store.closeFiles();
    lock.close();
    HELD_HERE.remove(path);
  }

  private static DataFolder lock(Path path) throws IOException {
    if (!HELD_HERE.contains(path)) {
      FileChannel channel = FileChannel.open(path.resolve(LOCK_FILE), CREATE, WRITE);
      if (channel.tryLock() != null) {
        HELD_HERE.add(path);
        return new DataFolder(path, channel);
      }
      channel.close();
    }
    throw new SetupException(
        "data-locked", "another validator is running on " + path + ". Stop it first.");
  }

  private void claim(Hash network, PublicKey identity) {
    Disk top = new FileDisk(path);
    String owner = "-" + network + "-" + identity;
    String ours = STAMP_PREFIX + LAYOUT_VERSION + owner;
    String former = STAMP_PREFIX + FIRST_LAYOUT_VERSION + owner;
    List<String> stamps =
        top.names().stream()
            .filter(n -> n.startsWith(STAMP_PREFIX) && !n.equals(RELEASE_STAMP))
            .toList();
    for (String stamp : stamps) {
      if (!stamp.equals(ours) && !stamp.equals(former)) {
        throw new SetupException(
            "foreign-data",
            "%s belongs to another %s (see its file %s). Choose another folder, or move it away."
                .formatted(path, difference(stamp, network), stamp));
      }
    }
    if (stamps.isEmpty()) {
      top.open(ours).close();
      top.syncNames();
    }
  }

  private static String difference(String stamp, Hash network) {
    if (Stream.of(LAYOUT_VERSION, FIRST_LAYOUT_VERSION)
        .noneMatch(it -> stamp.startsWith(STAMP_PREFIX + it + "-"))) {
      return "release";
    }
    return stamp.contains("-" + network + "-") ? "validator's key" : "network";
  }

  /** A synced file is still lost in a power cut if the folder above it was never synced. */
  private static void createDurably(Path folder) throws IOException {
    Path parent = folder.getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createDurably(parent);
      Files.createDirectories(folder);
      new FileDisk(parent).syncNames();
    }
  }
}
