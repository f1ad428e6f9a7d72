package tollgate.node.config;

/**
 * The settings in the {@code config.json} of a validator or a follower. Paths are relative to that
 * file, and an unknown setting is an error.
 */
public enum Setting {
  /** Always {@code "tollgate-node"}. */
  FORMAT("format"),
  /** Always 1. */
  VERSION("version"),
  /** The network file. */
  NETWORK("network"),
  /** The secret key's file. */
  KEY("key"),
  /** The data folder. */
  DATA("data"),
  /**
   * The address to listen on, at the ports that the network file lists. By default, its hosts in
   * that file.
   */
  LISTEN("listen"),
  /** Where to listen for peers, as {@code host:port}, in place of {@code listen}. */
  PEER_LISTEN("peerListen"),
  /** Where the API listens, as {@code host:port}, in place of {@code listen}. */
  API_LISTEN("apiListen"),
  /**
   * The API's {@code certificate}, a PEM chain, and its PKCS #8 {@code key}. They are read at the
   * start. Links between validators always use TLS.
   */
  API_TLS("apiTls"),
  /**
   * The IP addresses to which a follower speaks HTTP/2, so that many streams share a connection. By
   * default none, but a devnet lists loopback. Each must limit its own clients' streams.
   */
  API_PROXIES("apiProxies"),
  /**
   * If true, keep all history. This marks the data folder, which then stays an archive's under any
   * config.
   */
  ARCHIVE("archive"),
  /**
   * The budget for receipts, without their indexes. By default 2,048. The last hour is kept even
   * past it: a disk that is too small for that slows the network down.
   */
  HISTORY_MIB("historyMiB"),
  /**
   * If true, keep to {@code historyMiB} even in an archive's data folder, which deletes its old
   * receipts and its mark. A folder from before 0.5.0 has no mark, and is not pruned until this or
   * {@code archive} is set for one start.
   */
  PRUNE_ARCHIVE("pruneArchive"),
  /** How long to wait for validators that do not announce new rules. By default 3 days. */
  SWITCH_WAIT_SECONDS("switchWaitSeconds"),
  /**
   * If true, go on 12 s after a restart of many, with no {@code tollgate resume}. A third of the
   * disks, restored from backups, can then fork history, so set it only where no disk is ever
   * restored. It holds once 0.5.0 or later has voted from the folder.
   */
  OUTWAIT_SILENCE("outwaitSilence"),
  /**
   * For tests. {@code regionDelays} imitates the delays between four regions, and {@code
   * partitionFile} names the file that {@code devnet partition} writes.
   */
  DEVELOPMENT("development"),
  /**
   * Run as a follower while the key is not in the committee. {@code sources} lists the APIs to ask
   * first, {@code onlySources} asks no others, and {@code everyCut} never skips to a snapshot. It
   * needs {@code apiListen}.
   */
  FOLLOW("follow"),
  /** The {@code NAME:PASSWORD} of each follower that has a reserved budget here. */
  LISTED_FOLLOWERS("listedFollowers");

  private final String key;

  Setting(String key) {
    this.key = key;
  }

  public String key() {
    return key;
  }
}
