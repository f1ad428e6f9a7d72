package tollgate.crypto;

import java.math.BigInteger;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import supranational.blst.P1;
import supranational.blst.P1_Affine;
import supranational.blst.P2;
import supranational.blst.P2_Affine;
import supranational.blst.Pairing;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;

/**
 * The real signatures. Votes travel uncompressed, since decompressing one costs more than all else
 * that a relay does with it.
 */
final class BlsScheme implements Scheme {
  static final String POSSESSION_SUITE = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
  private static final int VOTE_BYTES = 96;
  private static final P2_Affine MINUS_GENERATOR = P2.generator().neg().to_affine();

  /** Apart, since a client needs none. */
  private static final class Weights {
    static final SecureRandom RANDOM = new SecureRandom();
  }

  private record KeySum(BitSet voters, P2_Affine key) {}

  private final List<Member> members;
  private final List<P2_Affine> voteKeys;
  private volatile KeySum lastQuorum = new KeySum(new BitSet(), new P2_Affine());

  BlsScheme(List<Member> members) {
    this(members, BlsScheme::voteKey);
  }

  private BlsScheme(List<Member> members, Function<Member, P2_Affine> keyOf) {
    this.members = members;
    this.voteKeys = members.stream().map(keyOf).toList();
  }

  /** Those who stay share their keys, since a client keeps a committee for every epoch. */
  @Override
  public Scheme forMembers(List<Member> next) {
    Map<Bytes, P2_Affine> known = new HashMap<>();
    for (int i = 0; i < members.size(); i++) {
      known.put(members.get(i).voteKey(), voteKeys.get(i));
    }
    return new BlsScheme(next, it -> known.computeIfAbsent(it.voteKey(), _ -> voteKey(it)));
  }

  /** Whether the member holds the secret of its vote key, which is in the group and not zero. */
  static boolean provesPossession(Member member) {
    P2_Affine key = voteKey(member);
    return key.in_group()
        && verifies(
            key,
            new P1().hash_to(member.voteKey().array(), POSSESSION_SUITE).to_affine(),
            member.possession());
  }

  /** All cuts wait for this, so those who stay are not verified again. */
  @Override
  public void checkKeys(List<Member> next) {
    Committee.checkKeys(next, Set.copyOf(members));
  }

  @Override
  public boolean isSignedBy(int member, Hash statement, Bytes signature) {
    return toSigned(new Claim(member, statement, signature)).isValid();
  }

  @Override
  public BitSet verify(List<Claim> claims) {
    return Signatures.verify(claims.stream().map(this::toSigned).toList());
  }

  private Signed toSigned(Claim claim) {
    PublicKey key = members.get(claim.member()).identity();
    return new Signed(key, Bytes.wrap(claim.statement().toBytes()), claim.signature());
  }

  @Override
  public boolean isVotedBy(BitSet voters, Hash statement, Bytes sum) {
    return isWellFormed(voters, sum) && verifies(keyOf(voters), VotePoints.of(statement), sum);
  }

  /**
   * The usual batch check: the second equation is multiplied by a secret random number, so that
   * errors in the two cancel only once in 2^64 tries, each of which gets its sender ignored.
   */
  @Override
  public boolean areBothTrue(Sum first, Sum second) {
    if (!isWellFormed(first.members(), first.signature())
        || !isWellFormed(second.members(), second.signature())) {
      return false;
    }
    boolean isOneKey = first.members().equals(second.members());
    P2_Affine firstKey = keyOf(first.members());
    P2_Affine secondKey = isOneKey ? firstKey : keyOf(second.members());
    P1_Affine firstSum = signatureInGroup(first.signature());
    P1_Affine secondSum = signatureInGroup(second.signature());
    if (firstSum == null || secondSum == null || firstKey.is_inf() || secondKey.is_inf()) {
      return false;
    }
    BigInteger weight = new BigInteger(Long.SIZE, Weights.RANDOM).add(BigInteger.ONE);
    P1_Affine firstMessage = VotePoints.of(first.statement());
    P1 secondMessage = new P1(VotePoints.of(second.statement())).mult(weight);
    Pairing product = new Pairing(true, "");
    if (isOneKey) {
      product.raw_aggregate(firstKey, secondMessage.add(firstMessage).to_affine());
    } else {
      product.raw_aggregate(firstKey, firstMessage);
      product.raw_aggregate(secondKey, secondMessage.to_affine());
    }
    return balances(product, new P1(secondSum).mult(weight).add(firstSum).to_affine());
  }

  private boolean isWellFormed(BitSet voters, Bytes sum) {
    return !voters.isEmpty() && voters.length() <= voteKeys.size() && sum.length() == VOTE_BYTES;
  }

  @Override
  public Optional<Bytes> add(List<Bytes> votes) {
    P1 sum = new P1();
    for (Bytes vote : votes) {
      Optional<P1_Affine> point = vote.length() == VOTE_BYTES ? point(vote) : Optional.empty();
      if (point.isEmpty()) {
        return Optional.empty();
      }
      sum.add(point.get());
    }
    return Optional.of(Bytes.wrap(sum.serialize()));
  }

  /** One quorum is much like the one before, so its key is found by mending that one's. */
  private P2_Affine keyOf(BitSet voters) {
    KeySum from = lastQuorum;
    BitSet changed = (BitSet) voters.clone();
    changed.xor(from.voters);
    boolean isNear = changed.cardinality() < voters.cardinality();
    P2 sum = isNear ? new P2(from.key) : new P2();
    P2 left = new P2();
    (isNear ? changed : voters)
        .stream().forEach(i -> (voters.get(i) ? sum : left).add(voteKeys.get(i)));
    P2_Affine key = sum.add(left.neg()).to_affine();
    if (2 * voters.cardinality() > voteKeys.size()) {
      lastQuorum = new KeySum((BitSet) voters.clone(), key);
    }
    return key;
  }

  /**
   * The standard's CoreVerify, with both Miller loops in one pass. The key must lie in its group,
   * as every sum of checked keys does.
   */
  private static boolean verifies(P2_Affine key, P1_Affine message, Bytes signature) {
    P1_Affine point = signatureInGroup(signature);
    if (point == null || key.is_inf()) {
      return false;
    }
    Pairing product = new Pairing(true, "");
    product.raw_aggregate(key, message);
    return balances(product, point);
  }

  private static boolean balances(Pairing product, P1_Affine signature) {
    product.raw_aggregate(MINUS_GENERATOR, signature);
    return product.as_fp12().final_exp().is_one();
  }

  private static @Nullable P1_Affine signatureInGroup(Bytes signature) {
    P1_Affine point = point(signature).orElse(null);
    return point == null || point.is_inf() || !point.in_group() ? null : point;
  }

  private static Optional<P1_Affine> point(Bytes signature) {
    try {
      return Optional.of(new P1_Affine(signature.array()));
    } catch (RuntimeException notOnTheCurve) {
      return Optional.empty();
    }
  }

  private static P2_Affine voteKey(Member member) {
    try {
      return new P2_Affine(member.voteKey().array());
    } catch (RuntimeException notOnTheCurve) {
      throw new MalformedException("the vote key of " + member.identity() + " is not a BLS key");
    }
  }
}
