package tollgate.consensus;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Member;
import tollgate.crypto.PublicKey;
import tollgate.crypto.Scheme;
import tollgate.crypto.Signer;

/** What a validator's work takes on one core, as measured piece by piece on an AMD EPYC. */
final class Costs {
  static final long JITTER_MICROS = 400;
  static final double WAKE_MICROS = 100;
  static final double HAND_OFF_MICROS = 100;
  static final double SEND_MICROS = 28;
  static final double RECEIVE_MICROS = 25;
  static final double BYTE_MICROS = 0.004;
  static final int DEPLOYMENT_BYTES = 310;
  static final double CHECK_DEPLOYMENT_MICROS = 50;
  static final double RUN_DEPLOYMENT_MICROS = 70;
  static final double RUN_CUT_MICROS = 1_000;
  static final double HANDSHAKE_MICROS = 1_500;

  /** To leave an epoch and enter the next, in code that has never run, and to greet each peer. */
  static final double MOVE_MICROS = 150_000;

  static final double HELLO_MICROS = 300;
  static final double COLLECTION_MICROS = 14_000;

  /** On a {@link Machine}, for each deployment: as 300 real validators ran services. */
  static final double CHECKER_MICROS = 20;

  static final double EXECUTOR_MICROS = 32;
  static final double ASSISTANT_MICROS = 14;
  static final double BULK_MICROS = 12;
  static final double LOOP_MICROS = 4;

  /** What applying a cut's changes costs, beside running it. */
  static final double LEAP_SHARE = 0.3;

  private static final double ED25519_MICROS = 32;
  private static final double BLS_SIGN_MICROS = 150;
  private static final double BLS_VERIFY_MICROS = 1_050;
  private static final double BLS_ADD_MICROS = 1.2;

  private final double scale;
  Core running;

  /** Without it, each validator does all its work on the loop, on a core like any other. */
  Machine.@Nullable Kind machines;

  /** Without it, links have no window and lose nothing. */
  Tcp.@Nullable Packets packets;

  /** A scale of 0 makes all work free, and one of 2 stands for a core half as fast. */
  Costs(double scale) {
    this.scale = scale;
  }

  /** On a disk that several validators share: 7 ms on average, with a long tail. */
  static long syncMicros(RandomGenerator random) {
    return 3_000 + (long) (4_000 * random.nextExponential());
  }

  double scale() {
    return scale;
  }

  void charge(double micros) {
    if (scale > 0) {
      running.charge(scale * micros);
    }
  }

  Scheme metered(Scheme scheme) {
    return new Scheme() {
      @Override
      public boolean isSignedBy(int member, Hash statement, Bytes signature) {
        charge(ED25519_MICROS);
        return scheme.isSignedBy(member, statement, signature);
      }

      @Override
      public boolean isVotedBy(BitSet members, Hash statement, Bytes sum) {
        charge(BLS_VERIFY_MICROS + BLS_ADD_MICROS * members.cardinality());
        return scheme.isVotedBy(members, statement, sum);
      }

      @Override
      public boolean areBothTrue(Sum first, Sum second) {
        boolean isOneKey = first.members().equals(second.members());
        charge(BLS_VERIFY_MICROS * (isOneKey ? 1.15 : 1.4));
        return scheme.areBothTrue(first, second);
      }

      @Override
      public Scheme forMembers(List<Member> members) {
        return metered(scheme.forMembers(members));
      }

      @Override
      public Optional<Bytes> add(List<Bytes> votes) {
        charge(BLS_ADD_MICROS * votes.size());
        return scheme.add(votes);
      }
    };
  }

  Signer metered(Signer signer) {
    return new Signer() {
      @Override
      public PublicKey identity() {
        return signer.identity();
      }

      @Override
      public Bytes sign(Hash statement) {
        charge(ED25519_MICROS);
        return signer.sign(statement);
      }

      @Override
      public Bytes vote(Hash statement) {
        charge(BLS_SIGN_MICROS);
        return signer.vote(statement);
      }
    };
  }
}
