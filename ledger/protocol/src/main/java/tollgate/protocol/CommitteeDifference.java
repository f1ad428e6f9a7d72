package tollgate.protocol;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.crypto.Member;
import tollgate.crypto.Votes;
import tollgate.protocol.CommitteeChange.Approval;

/**
 * A change that leaves out the seats which stay, and has one sum in place of its approvals.
 *
 * @param details of every seat, in a network's first change alone
 */
public record CommitteeDifference(
    AbridgedLineup seats, List<Details> details, Hash lineupHash, BitSet approvers, Bytes sum)
    implements ApprovedChange {
  public static final int RULES_MIN = 6;

  static final int PAYLOAD_KIND = 4;

  /** A lineup can grow with each difference, and a page of handovers must fit in a response. */
  private static final int LINEUP_BYTES_MAX = 1_400 << 10;

  /** What validators have not agreed on about a founder, so that their files may differ. */
  public record Details(Bytes possession, String peer, String api) {
    private static final Details NONE = new Details(Bytes.EMPTY, "", "");

    private static Details of(Lineup.Seat seat) {
      return new Details(seat.member().possession(), seat.peer(), seat.api());
    }

    private static Details decode(Decoder in) {
      int max = Lineup.FIELD_BYTES_MAX;
      return new Details(Bytes.wrap(in.bytes(max)), in.text(max), in.text(max));
    }

    private void encode(Encoder out) {
      out.bytes(possession.array()).text(peer).text(api);
    }

    private Lineup.Seat seatOf(Member it) {
      return new Lineup.Seat(
          new Member(it.identity(), it.voteKey(), possession, it.region()), peer, api);
    }
  }

  /** Empty unless a quorum's approvals have true votes, which release 0.5.0 leaves out. */
  public static Optional<CommitteeDifference> of(
      CommitteeChange checked, Committee present, List<Handover> handovers) {
    Lineup next = checked.next();
    Hash statement = CommitteeChange.statement(present, next.hash());
    BitSet approvers = new BitSet();
    List<Bytes> votes = new ArrayList<>();
    for (Approval approval : checked.approvals()) {
      BitSet one = new BitSet();
      one.set(present.indexOf(approval.validator()).orElseThrow());
      if (present.scheme().isVotedBy(one, statement, approval.vote())) {
        approvers.or(one);
        votes.add(approval.vote());
      }
    }
    if (votes.size() < present.quorum()) {
      return Optional.empty();
    }
    boolean isFirst = present.isFounding();
    return Optional.of(
        new CommitteeDifference(
            AbridgedLineup.of(
                isFirst ? new Lineup(next.epoch(), bare(next.members()), next.survivors()) : next,
                agreedSeats(present, handovers)),
            isFirst ? next.seats().stream().map(Details::of).toList() : List.of(),
            next.hash(),
            approvers,
            present.scheme().add(votes).orElseThrow()));
  }

  static CommitteeDifference decode(Decoder in) {
    in.version(PAYLOAD_KIND, "a change of committee");
    return new CommitteeDifference(
        AbridgedLineup.decode(in),
        in.list(Committee.SIZE_MAX, Details::decode),
        in.hash(),
        BitSet.valueOf(in.bytes(Committee.SIZE_MAX / Byte.SIZE)),
        Bytes.wrap(in.bytes(Votes.SIGNATURE_BYTES_MAX)));
  }

  @Override
  public byte[] toPayload() {
    Encoder out = seats.encode(new Encoder().u8(PAYLOAD_KIND)).list(details, Details::encode);
    return out.hash(lineupHash).bytes(approvers.toByteArray()).bytes(sum.array()).toArray();
  }

  @Override
  public int rulesMin() {
    return RULES_MIN;
  }

  @Override
  public Lineup verified(Committee present, List<Handover> handovers) {
    CommitteeChange.checkEpoch(seats.listed(), present);
    CommitteeChange.checkCount(approvers.cardinality(), present);
    Require.that(
        approvers.length() <= present.size()
            && present
                .scheme()
                .isVotedBy(approvers, CommitteeChange.statement(present, lineupHash), sum),
        "the sum of approvals is not those members', or is for another change");
    Lineup next = detailed(seats.restored(agreedSeats(present, handovers)));
    Require.that(next.hash().equals(lineupHash), "the seats are not those that were approved");
    Require.that(
        next.encode(new Encoder()).size() <= LINEUP_BYTES_MAX,
        "a committee's seats have at most " + LINEUP_BYTES_MAX + " bytes");
    new CommitteeChange(next, List.of()).checkLineup(present);
    return next;
  }

  private Lineup detailed(Lineup lineup) {
    if (details.isEmpty()) {
      return lineup;
    }
    List<Member> members = lineup.members();
    Require.that(details.size() == members.size(), "each seat has its details");
    return new Lineup(
        lineup.epoch(),
        IntStream.range(0, members.size())
            .mapToObj(i -> details.get(i).seatOf(members.get(i)))
            .toList(),
        lineup.survivors());
  }

  private static List<Lineup.Seat> agreedSeats(Committee present, List<Handover> handovers) {
    return present.isFounding() ? bare(present.members()) : handovers.getLast().next().seats();
  }

  private static List<Lineup.Seat> bare(List<Member> members) {
    return members.stream().map(Details.NONE::seatOf).toList();
  }
}
