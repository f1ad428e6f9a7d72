package tollgate.node.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import tollgate.codec.Bytes;
import tollgate.consensus.Consensus;
import tollgate.consensus.EpochDisk;
import tollgate.consensus.VoteTrace;
import tollgate.crypto.Committee;
import tollgate.crypto.Member;
import tollgate.node.host.DataFolder;
import tollgate.node.host.SetupException;
import tollgate.protocol.ApprovedChange;
import tollgate.protocol.CommitteeChange;
import tollgate.protocol.Lineup;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.TextFile;
import tollgate.validator.epoch.ChangeForm;

/** An approved recovery from disaster, kept in a data folder. It holds for one epoch alone. */
public final class RecoveryOrder {
  private RecoveryOrder() {}

  /** Refuses unless the validator is stopped, and a quorum has approved this as a recovery. */
  public static void give(NodeFiles files, CommitteeChange change) throws IOException {
    if (!change.next().isRecovery()) {
      throw new SetupException("not-a-recovery", "this change names no survivors. Submit it");
    }
    Committee committee = files.network().newCommittee();
    if (change.next().epoch() > committee.domain().epoch() + 1) {
      throw new SetupException(
          "epoch-behind",
          "this validator's data is of epoch %d, and the recovery ends epoch %d. Start it beside a survivor of that epoch until it has moved on, or else leave it out of the survivors and empty its folder"
              .formatted(committee.domain().epoch(), change.next().epoch() - 1));
    }
    // The rules in force are not known here.
    ApprovedChange order =
        ChangeForm.of(change, committee, files.network().handovers(), CommitteeChange.RULES_MIN);
    checkLeavesQuorum(change.next(), committee);
    try (DataFolder data = files.openData()) {
      if (change.next().survivors().contains(files.key().identity())) {
        checkSurvived(files, data, committee);
      }
      TextFile.replace(
          pathOf(files), Json.toText(Json.object("change", Bytes.wrap(order.toPayload()))));
    }
  }

  /**
   * Refuses a recovery after which too few might be able to vote. It ends once a quorum has
   * started, and a lost disk that starts later cannot vote until a quorum of the next committee is
   * ready without it. A recovery that keeps the committee's size always passes.
   */
  public static void checkLeavesQuorum(Lineup next, Committee present) {
    if (!next.isRecovery()) {
      return;
    }
    long lostAndStaying =
        next.members().stream()
            .map(Member::identity)
            .filter(it -> present.indexOf(it).isPresent() && !next.survivors().contains(it))
            .count();
    long lateMax = Math.min(lostAndStaying, present.faultsMax());
    int outMax = present.followedBy(next.members(), present.start()).faultsMax();
    if (lateMax > outMax) {
      throw new SetupException(
          "recover-first",
          "this recovery could end without %d of the lost validators that stay, and the next committee can do without only %d. Recover without --remove, and change the committee afterwards"
              .formatted(lateMax, outMax));
    }
  }

  private static void checkSurvived(NodeFiles files, DataFolder data, Committee committee)
      throws IOException {
    // First, since reading the vote log changes the times by which a copy may be known.
    Optional<Path> doubt = data.copyWatch().doubt();
    long votedView = Math.max(files.voteMark().read(), data.reachMark(committee).read());
    Optional<VoteTrace.Note> traced = files.voteTrace().read();
    long epoch = committee.domain().epoch();
    long tracedView =
        traced.filter(it -> it.epoch() == epoch).map(it -> it.vote().number()).orElse(0L);
    boolean hasVotedLater =
        !files.voteMark().later().isEmpty() || traced.filter(it -> it.epoch() > epoch).isPresent();
    if (!Consensus.remembersVotes(
            EpochDisk.of(data.disk(), committee), Math.max(votedView, tracedView))
        || (hasVotedLater && !Consensus.isFormatted(EpochDisk.after(data.disk(), committee)))) {
      throw new SetupException(
          "not-a-survivor",
          "this validator is named as a survivor, but its data folder is empty, was lost or damaged, or is an old copy. Approve a recovery without it");
    }
    if (doubt.isPresent() || !data.copyWatch().canTell()) {
      throw new SetupException(
          "not-a-survivor",
          "this validator is named as a survivor, but its data folder is a copy, or is from before 0.5.0 and may be one. It may lack final cuts, so approve a recovery without it. Only if it is the original, or was copied after the original last ran, delete %s and run this again"
              .formatted(data.copyWatch().presumeCopy()));
    }
  }

  /** The order for the folder's present epoch, checked again. */
  public static Optional<ApprovedChange> of(NodeFiles files, Committee committee)
      throws IOException {
    if (!Files.exists(pathOf(files))) {
      return Optional.empty();
    }
    ApprovedChange change =
        JsonValue.read(
            pathOf(files), json -> ApprovedChange.fromPayload(json.get("change").hex().array()));
    change.verified(committee, files.network().handovers());
    return Optional.of(change);
  }

  private static Path pathOf(NodeFiles files) {
    return files
        .config()
        .data()
        .resolve("recovery-" + (files.network().currentEpoch() + 1) + ".json");
  }
}
