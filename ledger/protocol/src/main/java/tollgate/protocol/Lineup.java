package tollgate.protocol;

import java.util.List;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.crypto.Member;
import tollgate.crypto.PublicKey;

/**
 * The validators of a later epoch, in committee order, and where to reach them.
 *
 * @param survivors empty, unless the epoch follows a disaster: then those whose disks it rests on
 */
public record Lineup(long epoch, List<Seat> seats, List<PublicKey> survivors) {
  static final int FIELD_BYTES_MAX = 1024;
  private static final int SEAL_TAG = 'E';

  public record Seat(Member member, String peer, String api) {
    private static Seat decode(Decoder in) {
      Member member =
          new Member(
              PublicKey.decode(in),
              Bytes.wrap(in.bytes(FIELD_BYTES_MAX)),
              Bytes.wrap(in.bytes(FIELD_BYTES_MAX)),
              in.text(FIELD_BYTES_MAX));
      return new Seat(member, in.text(FIELD_BYTES_MAX), in.text(FIELD_BYTES_MAX));
    }

    private void encode(Encoder out) {
      member.identity().encode(out);
      out.bytes(member.voteKey().array()).bytes(member.possession().array());
      out.text(member.region()).text(peer).text(api);
    }
  }

  public Lineup {
    seats = List.copyOf(seats);
    survivors = List.copyOf(survivors);
    Require.count(seats, 1, Committee.SIZE_MAX, "validators in a committee");
  }

  public static Lineup decode(Decoder in) {
    return new Lineup(
        in.nat(),
        in.list(Committee.SIZE_MAX, Seat::decode),
        in.list(Committee.SIZE_MAX, PublicKey::decode));
  }

  public Encoder encode(Encoder out) {
    return out.nat(epoch).list(seats, Seat::encode).list(survivors, PublicKey::encode);
  }

  public List<Member> members() {
    return seats.stream().map(Seat::member).toList();
  }

  public boolean isRecovery() {
    return !survivors.isEmpty();
  }

  public Hash hash() {
    return encode(new Encoder()).digest();
  }

  /** What an epoch's last checkpoint shows in place of its cut's hash, and so names this lineup. */
  public Hash seal(Hash cutHash) {
    return seal(cutHash, hash());
  }

  public static Hash seal(Hash cutHash, Hash lineup) {
    return new Encoder().u8(SEAL_TAG).hash(cutHash).hash(lineup).digest();
  }
}
