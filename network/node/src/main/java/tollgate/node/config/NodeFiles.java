package tollgate.node.config;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import tollgate.consensus.EpochDisk;
import tollgate.crypto.PublicKey;
import tollgate.crypto.ValidatorKey;
import tollgate.kernel.Tariff;
import tollgate.node.host.DataFolder;
import tollgate.node.host.LaunchToken;
import tollgate.node.host.SetupException;
import tollgate.node.host.SharedVoteTrace;
import tollgate.protocol.Handover;
import tollgate.schema.NetworkFile;
import tollgate.schema.NetworkFile.Seat;
import tollgate.schema.Tenure;
import tollgate.state.Rulebook;
import tollgate.validator.Validator;
import tollgate.validator.ValidatorStatus;
import tollgate.validator.snapshot.WholeCopies;

/**
 * A config with the files that it names, read and checked against each other.
 *
 * @param file the network as its file had it when that was last read
 * @param network in the data folder's epoch
 * @param seat with the newest addresses that are known, since the old ones may be another machine's
 */
public record NodeFiles(
    NodeConfig config,
    NetworkFile file,
    NetworkFile network,
    ValidatorKey key,
    int index,
    Seat seat) {
  public static NodeFiles read(NodeConfig config) throws IOException {
    return read(config, NetworkFile.read(config.network()));
  }

  /** For several validators, which need not each parse the one network file. */
  public static NodeFiles read(NodeConfig config, NetworkFile file) throws IOException {
    ValidatorKey key = ValidatorKeyFile.read(config.key());
    NetworkFile network = EnteredEpoch.of(config.data(), file);
    // One that would run every cut must begin with the first committee.
    if (startsAtGenesis(config, file, key) && DataFolder.isUnused(config.data())) {
      network = network.atFounding();
    }
    return of(config, file, network, key);
  }

  /** Whether it would run every cut, if its data folder were new. */
  public boolean startsAtGenesis() {
    return startsAtGenesis(config, file, key);
  }

  private static boolean startsAtGenesis(NodeConfig config, NetworkFile file, ValidatorKey key) {
    return config.follow().filter(it -> it.everyCut() || config.retention().isArchive()).isPresent()
        && Tenure.of(key.identity(), file).isEmpty();
  }

  /** The same node after these handovers, by a network file that may have been read again. */
  public NodeFiles after(List<Handover> handovers, NetworkFile newest) {
    return of(config, newest, newest.withHandovers(handovers), key);
  }

  private static NodeFiles of(
      NodeConfig config, NetworkFile file, NetworkFile network, ValidatorKey key) {
    PublicKey identity = key.identity();
    OptionalInt index = network.indexOf(identity);
    if (index.isPresent()) {
      Seat own = network.validators().get(index.getAsInt());
      Seat seat =
          Tenure.of(identity, file.currentEpoch() > network.currentEpoch() ? file : network)
              .map(last -> new Seat(own.member(), last.seat().peer(), last.seat().api()))
              .orElse(own);
      return new NodeFiles(config, file, network, key, index.getAsInt(), seat);
    }
    Optional<Seat> former = Tenure.of(identity, network).map(Tenure::seat);
    if (config.follow().isPresent()
        || (former.isPresent() && !DataFolder.isUnused(config.data()))) {
      Seat seat =
          former
              .filter(_ -> config.listen().api().isEmpty())
              .orElseGet(() -> seatOfFollower(config, key));
      return new NodeFiles(config, file, network, key, ValidatorStatus.FOLLOWER, seat);
    }
    throw new SetupException(
        "not-a-member",
        "the key in %s (%s) is not a validator's in %s. If it joined later, run: committee follow"
            .formatted(config.key(), identity, config.network()));
  }

  /** No file lists it, and it has no address for peers. */
  public static Seat seatOfFollower(NodeConfig config, ValidatorKey key) {
    String api = Addresses.toText(config.listen().api().orElseThrow());
    return new Seat(key.toMember("follower"), "", URI.create("http://" + api));
  }

  /**
   * Whom it asks as a follower. One that has left the committee follows it unless told otherwise.
   */
  public NodeConfig.Follow follow() {
    return config.follow().orElse(NodeConfig.Follow.VALIDATORS);
  }

  public boolean isFollower() {
    return index == ValidatorStatus.FOLLOWER;
  }

  public boolean hasHadSeat() {
    return Tenure.of(key.identity(), network).isPresent();
  }

  /** Whether the network file shows a later epoch without it. Its peer port may be another's. */
  public boolean hasLeftByFile() {
    return file.currentEpoch() > network.currentEpoch() && file.indexOf(key.identity()).isEmpty();
  }

  /** Whether another key had its peer address in an earlier epoch. */
  public boolean inheritsPeerAddress() {
    return IntStream.range(0, network.handovers().size())
        .mapToObj(count -> network.withHandovers(network.handovers().subList(0, count)))
        .flatMap(then -> then.validators().stream())
        .anyMatch(
            it -> it.peer().equals(seat.peer()) && !it.member().identity().equals(key.identity()));
  }

  /** Refuses a network whose rules this release does not have. */
  public Rulebook rulebook(Tariff tariff) {
    return Rulebooks.of(network.firstRules(), tariff, System.currentTimeMillis());
  }

  /** Refuses a folder of release 0.3.0 from which cuts of rules 1 or 2 would have to run again. */
  public void checkIsPastOldRules(DataFolder data) {
    long fromMs = network.firstRules().reachedRules3Ms().orElse(0L);
    if (data.hasFirstLayout()
        && !DataFolder.isUnused(config.data())
        && !Validator.hasSnapshot(data.disk())
        && WholeCopies.newestTimeMs(data.disk()) < fromMs) {
      throw new SetupException(
          "old-rules",
          config.data()
              + " has no snapshot from after rules3FromMs, and this release does not have the rules before. With release 0.3.0, make a payment, let it run for two minutes more, and then upgrade.");
    }
  }

  public VoteMark voteMark() {
    return new VoteMark(config.key(), network.fingerprint(), network.handovers().size());
  }

  public LaunchToken launchToken() {
    return new LaunchToken(network.fingerprint(), key.identity());
  }

  public SharedVoteTrace voteTrace() {
    return new SharedVoteTrace(network.fingerprint(), key.identity());
  }

  public DataFolder openData() throws IOException {
    DataFolder data = DataFolder.open(config.data(), network.fingerprint(), key.identity());
    if (!network.handovers().isEmpty()
        && (DataFolder.isUnused(config.data()) || !EnteredEpoch.areAlike(config.data()))) {
      EnteredEpoch.write(config.data(), network);
    }
    return data;
  }

  /**
   * Prepares the disk of a key that has never run. With any other, the validator would take itself
   * for one that has never voted, and could vote twice.
   */
  public void format() throws IOException {
    formatDisk();
    launchToken().issue();
    voteTrace().erase();
  }

  private void formatDisk() throws IOException {
    try (DataFolder data = openData()) {
      checkNeverRun();
      Validator.format(EpochDisk.of(data.disk(), network.newCommittee()));
      data.copyWatch().onTrusted();
    }
  }

  /**
   * Comes before every start, and so before any vote. A follower whose key has never run is
   * formatted, so that it can join the committee as a whole disk, even if its handover has come. A
   * backup can say that too, so this issues no launch token.
   */
  public void formatIfNewFollower() throws IOException {
    if (NewKeyMark.spend(config.key()) && config.follow().isPresent() && seemsNew()) {
      formatDisk();
    }
  }

  /** Whether neither its data folder, its key nor its machine shows that it has run. */
  public boolean seemsNew() throws IOException {
    return DataFolder.isUnused(config.data())
        && anyVoteMark().isEmpty()
        && voteTrace().read().isEmpty();
  }

  /** Throws what {@link #format} would, and changes nothing. */
  public void checkNeverRun() throws IOException {
    if (!DataFolder.isUnused(config.data())) {
      throw new SetupException(
          "already-formatted",
          config.data() + " is in use. Format only once, before a new validator's first start.");
    }
    Optional<Path> mark = anyVoteMark();
    if (mark.isPresent()) {
      throw new SetupException(
          "already-voted",
          "a key at this path has voted (see %s), so this one must not be formatted. If %s is not mounted, mount it."
                  .formatted(mark.get(), config.data())
              + " If its disk is lost, start the validator without formatting."
              + " Only if that was another key, and this one has never run, give this one a file name of its own.");
    }
  }

  private Optional<Path> anyVoteMark() throws IOException {
    return VoteMark.anyOf(config.key(), network.fingerprint(), this::hadNoSeatAfter);
  }

  /** Of an epoch that the network file does not reach, nothing is known. */
  private boolean hadNoSeatAfter(int handovers) {
    return handovers <= network.handovers().size()
        && network
            .withHandovers(network.handovers().subList(0, handovers))
            .indexOf(key.identity())
            .isEmpty();
  }
}
