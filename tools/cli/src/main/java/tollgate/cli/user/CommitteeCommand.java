package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.client.ValidatorApi;
import tollgate.crypto.Committee;
import tollgate.crypto.PublicKey;
import tollgate.crypto.ValidatorKey;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.node.config.RecoveryOrder;
import tollgate.node.config.ValidatorKeyFile;
import tollgate.node.genesis.Card;
import tollgate.node.genesis.Founding;
import tollgate.node.genesis.Regions;
import tollgate.protocol.ApprovedChange;
import tollgate.protocol.CommitteeChange;
import tollgate.protocol.Lineup;
import tollgate.schema.Json;
import tollgate.schema.NetworkFile;
import tollgate.schema.NetworkFile.Seat;
import tollgate.schema.TextFile;
import tollgate.validator.epoch.ChangeForm;

@Command(
    name = "committee",
    description = "Changes a running network's validators, and follows such changes.",
    subcommands = {
      CommitteeCommand.Follow.class,
      CommitteeCommand.Propose.class,
      CommitteeCommand.Approve.class,
      CommitteeCommand.Submit.class,
      CommitteeCommand.Recover.class
    })
final class CommitteeCommand {
  private static final long POLL_MS = 500;

  abstract static class OnNetwork implements Action {
    @Mixin Target target;

    @Override
    public final int run(Console console) throws IOException, InterruptedException {
      try (Target _ = target) {
        act(console);
        return OK;
      }
    }

    abstract void act(Console console) throws IOException, InterruptedException;

    /** Brings the network file up to date. */
    NetworkFile follow() throws IOException {
      NetworkFile latest =
          Session.await(target.session().client().followCommittee(), target.session().timeoutMs());
      if (!latest.equals(target.network()) || NetworkFile.lacksAddresses(target.file())) {
        TextFile.replaceShared(target.file(), latest.toText());
      }
      return latest;
    }
  }

  @Command(name = "follow", description = "Adds the latest changes to the network file, verified.")
  static final class Follow extends OnNetwork {
    @Override
    void act(Console console) throws IOException {
      show(follow(), console);
    }
  }

  @Command(name = "propose", description = "Writes a change, for operators to approve.")
  static final class Propose extends OnNetwork {
    @Option(
        names = "--add",
        paramLabel = "CARD",
        description = "A card. A member's own replaces its entry.")
    List<Path> cards = new ArrayList<>();

    @Option(names = "--remove", paramLabel = "I", description = "A validator's number.")
    List<Integer> removed = new ArrayList<>();

    @Option(
        names = "--survivors",
        split = ",",
        paramLabel = "I",
        description = "After a disaster: all the validators whose disks are whole.")
    List<Integer> survivors = new ArrayList<>();

    @Option(names = "--out", required = true, paramLabel = "F", description = "The file to make.")
    Path out;

    @Override
    void act(Console console) throws IOException {
      NetworkFile network = follow();
      List<Seat> present = network.validators();
      removed.forEach(index -> Failure.checkRange("--remove", index, 0, present.size() - 1));
      survivors.forEach(index -> Failure.checkRange("--survivors", index, 0, present.size() - 1));
      List<Seat> seats = new ArrayList<>(present);
      List<PublicKey> given = new ArrayList<>();
      Regions regions = new Regions(present);
      for (Path file : cards) {
        Seat card = regions.spell(Card.read(file));
        given.add(card.member().identity());
        network
            .indexOf(card.member().identity())
            .ifPresentOrElse(index -> seats.set(index, card), () -> seats.add(card));
      }
      List<Seat> next =
          IntStream.range(0, seats.size())
              .filter(i -> !removed.contains(i))
              .mapToObj(seats::get)
              .toList();
      if (next.equals(present) && survivors.isEmpty()) {
        throw Failure.usage("this changes nothing: give --add or --remove");
      }
      var whole = survivors.stream().map(index -> present.get(index).member().identity()).toList();
      var change =
          new CommitteeChange(
              ChangeFile.lineupOf(network.currentEpoch() + 1, next, whole), List.of());
      Committee committee = checked(change, network);
      if (!network.validatorsAfter(change.next()).equals(next)) {
        throw Failure.of(
            "moved-by-edit",
            "a card names the addresses that an edit of the network file has replaced, and that edit would stay in force. To move back, undo it in everyone's file");
      }
      List<Seat> kept =
          next.stream().filter(it -> !given.contains(it.member().identity())).toList();
      OwnAddresses.check(kept, network, target.session().client().options());
      TextFile.create(out, ChangeFile.toText(change, Optional.of(given)));
      describe(change, network, committee, console);
    }
  }

  @Command(
      name = "approve",
      description = "Signs a change with a validator's key. Needs no network.")
  static final class Approve extends OnNetwork {
    @Parameters(paramLabel = "CHANGE", description = "The file, which gains the approval.")
    Path file;

    @Option(
        names = "--key",
        required = true,
        paramLabel = "F",
        description = "A validator's key. Repeat it for each that you run.")
    List<Path> keyFiles = new ArrayList<>();

    @Override
    void act(Console console) throws IOException, InterruptedException {
      try (Turn turn = Turn.at(file)) {
        approve(turn.file(), console);
      }
    }

    private void approve(Path changeFile, Console console) throws IOException {
      NetworkFile network = target.network();
      CommitteeChange change = ChangeFile.read(changeFile);
      Committee committee = checked(change, network);
      for (Path keyFile : keyFiles) {
        ValidatorKey key = ValidatorKeyFile.read(keyFile);
        if (committee.indexOf(key.identity()).isEmpty()) {
          throw Failure.of("not-a-member", keyFile + " is not the key of a present validator");
        }
        change = change.approvedBy(key, committee);
      }
      TextFile.replaceShared(changeFile, ChangeFile.toText(change, ChangeFile.cardsIn(changeFile)));
      describe(change, network, committee, console);
    }
  }

  @Command(name = "submit", description = "Sends an approved change, and waits for the handover.")
  static final class Submit extends OnNetwork {
    @Parameters(paramLabel = "CHANGE", description = "The file.")
    Path file;

    @Override
    void act(Console console) throws IOException, InterruptedException {
      CommitteeChange change = ChangeFile.read(file);
      Lineup next = change.next();
      Session session = target.session();
      long deadlineMs = System.currentTimeMillis() + session.timeoutMs();
      NetworkFile network = followBy(deadlineMs);
      if (network.currentEpoch() < next.epoch()) {
        change.check(network.newCommittee());
        new FoundersMoves(file, next, network).checkByAsking(session);
        network = propose(change, network);
      }
      while (network.currentEpoch() < next.epoch()) {
        if (System.currentTimeMillis() > deadlineMs) {
          throw Failure.of(
              "unknown", "no handover yet. It may still come, and it is safe to submit again");
        }
        Thread.sleep(POLL_MS);
        try {
          network = follow();
        } catch (Failure _) {
          // The change may be final, and show once the validators are back.
        }
      }
      if (network.handovers().stream().noneMatch(handover -> handover.next().equals(next))) {
        throw Failure.of("superseded", "another change began epoch " + next.epoch());
      }
      show(network, console);
    }

    private NetworkFile followBy(long deadlineMs) throws IOException, InterruptedException {
      while (true) {
        try {
          return follow();
        } catch (Failure unanswered) {
          if (System.currentTimeMillis() > deadlineMs) {
            throw unanswered;
          }
          Thread.sleep(POLL_MS);
        }
      }
    }

    /** A refusal means nothing if the epoch has just ended, since this change may have ended it. */
    private NetworkFile propose(CommitteeChange change, NetworkFile known) throws IOException {
      long rules = target.session().read(ValidatorApi::status).rules();
      ApprovedChange sent = ChangeForm.of(change, known.newCommittee(), known.handovers(), rules);
      try {
        target.session().read(validator -> validator.propose(sent));
        return known;
      } catch (Failure refusal) {
        NetworkFile latest = follow();
        if (latest.currentEpoch() < change.next().epoch()) {
          throw refusal;
        }
        return latest;
      }
    }
  }

  @Command(
      name = "recover",
      description = "After a disaster: gives a stopped validator an approved recovery.")
  static final class Recover implements Action {
    @Parameters(paramLabel = "CHANGE", description = "A change that names the survivors.")
    Path file;

    @Option(names = "--config", required = true, paramLabel = "F", description = "A config file.")
    Path config;

    @Override
    public int run(Console console) throws IOException {
      CommitteeChange change = ChangeFile.read(file);
      NodeFiles files = NodeFiles.read(NodeConfig.read(config));
      new FoundersMoves(file, change.next(), files.network()).checkAt(files.index());
      RecoveryOrder.give(files, change);
      long epoch = change.next().epoch();
      console.result(
          Json.object("epoch", epoch),
          "Start the validator. Epoch %d begins once all survivors, and a quorum in all, have started so."
              .formatted(epoch));
      return OK;
    }
  }

  private static Committee checked(CommitteeChange change, NetworkFile network) {
    Committee committee = network.newCommittee();
    change.checkLineup(committee);
    RecoveryOrder.checkLeavesQuorum(change.next(), committee);
    network.checkRoomFor(change.next());
    Founding.checkDistinct(NetworkFile.seatsOf(change.next()));
    return committee;
  }

  private static void describe(
      CommitteeChange change, NetworkFile network, Committee committee, Console console) {
    List<Seat> present = network.validators();
    List<Seat> next = network.validatorsAfter(change.next());
    List<String> lines = new ArrayList<>();
    lines.add("Epoch %d would have %d validators.".formatted(change.next().epoch(), next.size()));
    present.stream().filter(it -> !next.contains(it)).forEach(it -> lines.add("- " + textOf(it)));
    next.stream().filter(it -> !present.contains(it)).forEach(it -> lines.add("+ " + textOf(it)));
    for (PublicKey survivor : change.next().survivors()) {
      lines.add("RECOVERY, from the disk of " + survivor);
    }
    int count = change.approvals().size();
    lines.add("It has %d of the %d approvals that it needs.".formatted(count, committee.quorum()));
    console.result(
        Json.object(
            "epoch", change.next().epoch(), "approvals", count, "quorum", committee.quorum()),
        String.join("\n", lines));
  }

  private static void show(NetworkFile network, Console console) {
    List<Seat> seats = network.withoutLogins().validators();
    network.handovers().stream()
        .filter(it -> it.next().isRecovery())
        .forEach(
            it ->
                console.say(
                    "Epoch %d began with a recovery from disaster.".formatted(it.next().epoch())));
    console.result(
        Json.object(
            "epoch",
            network.currentEpoch(),
            "validators",
            seats.stream().map(Seat::toJson).toList()),
        IntStream.range(0, seats.size())
            .mapToObj(i -> i + " " + textOf(seats.get(i)))
            .collect(Collectors.joining("\n", "Epoch " + network.currentEpoch() + "\n", "")));
  }

  private static String textOf(Seat seat) {
    return "%s %s %s %s"
        .formatted(
            seat.member().identity(),
            seat.member().region(),
            seat.peer(),
            seat.withoutLogin().api());
  }
}
