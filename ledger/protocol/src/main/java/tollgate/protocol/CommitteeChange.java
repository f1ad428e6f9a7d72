package tollgate.protocol;

import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.crypto.PublicKey;
import tollgate.crypto.Signer;

/** The next committee, with the approvals of the present one. */
public record CommitteeChange(Lineup next, List<Approval> approvals) implements ApprovedChange {
  public static final int RULES_MIN = 4;

  /** The first byte of the payload. Deployments take 1, and a switch of rules 2. */
  static final int PAYLOAD_KIND = 3;

  /**
   * One operator's word. It holds in one epoch.
   *
   * @param signature by its validator's identity key
   * @param vote the same by its vote key, for a {@link CommitteeDifference}. No payload has it
   */
  public record Approval(PublicKey validator, Bytes signature, Bytes vote) {
    private static Approval decode(Decoder in) {
      return new Approval(
          PublicKey.decode(in), Bytes.wrap(in.bytes(PublicKey.SIGNATURE_BYTES)), Bytes.EMPTY);
    }

    private void encode(Encoder out) {
      validator.encode(out);
      out.bytes(signature.array());
    }
  }

  public static CommitteeChange decode(Decoder in) {
    in.version(PAYLOAD_KIND, "a change of committee");
    return new CommitteeChange(Lineup.decode(in), in.list(Committee.SIZE_MAX, Approval::decode));
  }

  @Override
  public int rulesMin() {
    return RULES_MIN;
  }

  @Override
  public Hash lineupHash() {
    return next.hash();
  }

  @Override
  public Lineup verified(Committee present, List<Handover> handovers) {
    check(present);
    return next;
  }

  @Override
  public byte[] toPayload() {
    return next.encode(new Encoder().u8(PAYLOAD_KIND)).list(approvals, Approval::encode).toArray();
  }

  /** The same change with this validator's approval, in place of any earlier one. */
  public CommitteeChange approvedBy(Signer signer, Committee present) {
    Stream<Approval> others =
        approvals.stream().filter(it -> !it.validator.equals(signer.identity()));
    Hash statement = statement(present, next.hash());
    var ours = new Approval(signer.identity(), signer.sign(statement), signer.vote(statement));
    return new CommitteeChange(next, Stream.concat(others, Stream.of(ours)).toList());
  }

  /** Throws {@link tollgate.codec.MalformedException} unless this may end the present epoch. */
  public void check(Committee present) {
    checkEpoch(next, present);
    long count = approvals.stream().map(Approval::validator).distinct().count();
    Require.that(count == approvals.size(), "a validator approves twice");
    checkCount(count, present);
    Hash statement = statement(present, next.hash());
    for (Approval approval : approvals) {
      OptionalInt member = present.indexOf(approval.validator);
      Require.that(
          member.isPresent()
              && present.scheme().isSignedBy(member.getAsInt(), statement, approval.signature),
          "the approval of " + approval.validator + " is not a member's, or is for another change");
    }
    checkLineup(present);
  }

  /** All that {@link #check} asks, but for the approvals. */
  public void checkLineup(Committee present) {
    checkEpoch(next, present);
    List<PublicKey> identities = next.seats().stream().map(it -> it.member().identity()).toList();
    Require.that(
        identities.stream().distinct().count() == identities.size(), "a validator is listed twice");
    // Then one of the honest validators that sign the last checkpoint stays, with the state.
    int leavingMax = present.quorum() - present.faultsMax() - 1;
    long staying = identities.stream().filter(it -> present.indexOf(it).isPresent()).count();
    Require.that(
        present.size() - staying <= leavingMax,
        "at most %d of %d validators may leave in one change"
            .formatted(leavingMax, present.size()));
    long survivors =
        next.survivors().stream().distinct().filter(it -> present.indexOf(it).isPresent()).count();
    Require.that(survivors == next.survivors().size(), "survivors are members, each named once");
    Require.that(
        !next.isRecovery() || survivors > present.faultsMax(),
        "a recovery needs %d surviving disks, or a final cut may be on none"
            .formatted(present.faultsMax() + 1));
    present.scheme().checkKeys(next.members());
  }

  static void checkCount(long count, Committee present) {
    Require.that(
        count >= present.quorum(),
        "the change has %d of the %d approvals that it needs".formatted(count, present.quorum()));
  }

  static void checkEpoch(Lineup next, Committee present) {
    long epoch = present.domain().epoch();
    Require.that(
        next.epoch() == epoch + 1,
        "the change would begin epoch %d, but this is epoch %d".formatted(next.epoch(), epoch));
  }

  static Hash statement(Committee present, Hash lineup) {
    return present.domain().statement("committee-change", lineup);
  }
}
