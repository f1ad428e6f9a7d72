package tollgate.crypto;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * Signatures for simulations: they add up and fail as real ones do, in nanoseconds, but anyone
 * could forge them.
 */
public final class FakeSignatures implements Scheme {
  /** The number of the signer in each seat. */
  private final int[] signers;

  private FakeSignatures(List<Member> members) {
    signers = members.stream().mapToInt(member -> signerOf(member.identity())).toArray();
  }

  /** A committee whose member {@code i} is in region {@code i % regions.size()}. */
  public static Committee committee(Domain domain, int size, List<String> regions) {
    return committee(domain, size, regions, UnaryOperator.identity());
  }

  /** The same, with its signature checks passed through a wrapper, such as one that meters them. */
  public static Committee committee(
      Domain domain, int size, List<String> regions, UnaryOperator<Scheme> wrap) {
    List<Member> members =
        IntStream.range(0, size)
            .mapToObj(
                i ->
                    new Member(
                        identity(i), Bytes.EMPTY, Bytes.EMPTY, regions.get(i % regions.size())))
            .toList();
    return new Committee(domain, members, wrap.apply(new FakeSignatures(members)));
  }

  public static Signer signer(int member) {
    return new FakeSigner(member);
  }

  @Override
  public Scheme forMembers(List<Member> members) {
    return new FakeSignatures(members);
  }

  @Override
  public void checkKeys(List<Member> members) {}

  @Override
  public boolean isSignedBy(int member, Hash statement, Bytes signature) {
    return signature.equals(signer(signers[member]).sign(statement));
  }

  @Override
  public boolean isVotedBy(BitSet members, Hash statement, Bytes sum) {
    long expected = 0;
    for (int i = members.nextSetBit(0); i >= 0; i = members.nextSetBit(i + 1)) {
      expected += mix(statement.w0(), signers[i]);
    }
    return !members.isEmpty() && sum.equals(toBytes(expected));
  }

  @Override
  public Optional<Bytes> add(List<Bytes> votes) {
    long sum = 0;
    for (Bytes vote : votes) {
      if (vote.length() != Long.BYTES) {
        return Optional.empty();
      }
      sum += new Decoder(vote.array()).fixed64();
    }
    return Optional.of(toBytes(sum));
  }

  private static PublicKey identity(int member) {
    return new PublicKey(Bytes.wrap(Hash.ofText("fake member " + member).toBytes()));
  }

  private static int signerOf(PublicKey identity) {
    return IntStream.range(0, Committee.SIZE_MAX)
        .filter(i -> identity(i).equals(identity))
        .findFirst()
        .orElseThrow();
  }

  private static long mix(long statement, int member) {
    long mixed = (statement + member) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 31)) * 0xBF58476D1CE4E5B9L;
    return mixed ^ (mixed >>> 29);
  }

  private static Bytes toBytes(long signature) {
    return Bytes.wrap(new Encoder(Long.BYTES).fixed64(signature).toArray());
  }

  private record FakeSigner(int member) implements Signer {
    @Override
    public PublicKey identity() {
      return FakeSignatures.identity(member);
    }

    @Override
    public Bytes sign(Hash statement) {
      return toBytes(mix(statement.w1(), member));
    }

    @Override
    public Bytes vote(Hash statement) {
      return toBytes(mix(statement.w0(), member));
    }
  }
}
