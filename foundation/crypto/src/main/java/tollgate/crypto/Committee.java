package tollgate.crypto;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;

/** The validators of one epoch, named everywhere by their index. */
public final class Committee {
  public static final int SIZE_MAX = 4096;

  /** The checkpoint that an epoch starts from. Its committee certifies the heights above. */
  public record Start(long height, long timeMs, Hash checkpoint) {
    private static final Start GENESIS = new Start(0, 0, Hash.ZERO);
  }

  private final Domain domain;
  private final Start start;
  private final @Nullable Committee previous;
  private final List<Member> members;
  private final Scheme scheme;
  private final Map<PublicKey, Integer> indexes = new HashMap<>();

  Committee(Domain domain, List<Member> members, Scheme scheme) {
    this(domain, members, scheme, Start.GENESIS, null);
  }

  private Committee(
      Domain domain,
      List<Member> members,
      Scheme scheme,
      Start start,
      @Nullable Committee previous) {
    this.domain = domain;
    this.start = start;
    this.previous = previous;
    this.members = members;
    this.scheme = scheme;
    for (Member member : members) {
      if (indexes.put(member.identity(), indexes.size()) != null) {
        throw new MalformedException("validator " + member.identity() + " is listed twice");
      }
    }
  }

  /** A committee whose members passed {@link #checkKeys} when it was founded. */
  public static Committee of(Domain domain, List<Member> members) {
    List<Member> copy = List.copyOf(members);
    return new Committee(domain, copy, new BlsScheme(copy));
  }

  /** Refuses members who may not form a committee. It takes about 1 ms of CPU for each. */
  public static void checkKeys(List<Member> members) {
    checkKeys(members, Set.of());
  }

  /** The same, taking the proofs of some members as already verified. */
  static void checkKeys(List<Member> members, Set<Member> proved) {
    if (members.isEmpty() || members.size() > SIZE_MAX) {
      throw new MalformedException("a committee has from 1 to " + SIZE_MAX + " validators");
    }
    Map<Bytes, Member> byVoteKey = new HashMap<>();
    for (Member member : members) {
      if (byVoteKey.put(member.voteKey(), member) != null) {
        throw new MalformedException("validator " + member.identity() + " repeats a vote key");
      }
      if (!proved.contains(member) && !BlsScheme.provesPossession(member)) {
        throw new MalformedException(
            "validator " + member.identity() + " has no valid proof of its vote key");
      }
    }
  }

  /** The next epoch's committee, which leaves the checkpoints up to its start to this one. */
  public Committee followedBy(List<Member> next, Start from) {
    Domain later = new Domain(domain.networkId(), domain.epoch() + 1);
    return new Committee(later, next, scheme.forMembers(next), from, this);
  }

  /** The committee that certifies a height, as far as this one knows. */
  public Committee at(long height) {
    Committee found = this;
    while (found.previous != null && height <= found.start.height) {
      found = found.previous;
    }
    return found;
  }

  /** This committee, taking no earlier one's votes. */
  public Committee alone() {
    return previous == null ? this : new Committee(domain, members, scheme, start, null);
  }

  public Start start() {
    return start;
  }

  public boolean isFounding() {
    return start.height == 0;
  }

  public Domain domain() {
    return domain;
  }

  public List<Member> members() {
    return members;
  }

  public Scheme scheme() {
    return scheme;
  }

  public int size() {
    return members.size();
  }

  /** More than two-thirds: 201 of 300. */
  public int quorum() {
    return 2 * size() / 3 + 1;
  }

  /** The most validators that may fail while the rest still make a quorum: 99 of 300. */
  public int faultsMax() {
    return size() - quorum();
  }

  /**
   * The fewest members that two quorums share, and so the fewest liars that could fork history: 102
   * of 300. It always exceeds {@link #faultsMax}.
   */
  public int overlap() {
    return 2 * quorum() - size();
  }

  public OptionalInt indexOf(PublicKey identity) {
    Integer index = indexes.get(identity);
    return index == null ? OptionalInt.empty() : OptionalInt.of(index);
  }

  /** Whether the votes were cast by exactly the members that they name, however few. */
  public boolean verifies(Votes votes) {
    Committee voters = votersOf(votes);
    return votes.voters().length() <= voters.size()
        && voters.scheme.isVotedBy(
            votes.voters(), votes.ballot().statement(voters.domain), votes.signature());
  }

  /** Whether the votes verify, and are at least the {@link #overlap} that a short receipt needs. */
  public boolean certifiesShort(Votes votes) {
    return votes.count() >= votersOf(votes).overlap() && verifies(votes);
  }

  /** The votes as a certificate, if they verify and make a quorum. */
  public Optional<Certificate> certify(Votes votes) {
    return votes.count() >= votersOf(votes).quorum() && verifies(votes)
        ? Optional.of(new Certificate(votes))
        : Optional.empty();
  }

  /**
   * Two of this committee's own as certificates, or none unless both are. See {@link
   * Scheme#areBothTrue}.
   */
  public List<Certificate> certifyBoth(Votes first, Votes second) {
    return isOwnQuorum(first)
            && isOwnQuorum(second)
            && scheme.areBothTrue(sumOf(first), sumOf(second))
        ? List.of(new Certificate(first), new Certificate(second))
        : List.of();
  }

  private boolean isOwnQuorum(Votes votes) {
    return votersOf(votes).domain.equals(domain)
        && votes.count() >= quorum()
        && votes.voters().length() <= size();
  }

  private Scheme.Sum sumOf(Votes votes) {
    return new Scheme.Sum(votes.voters(), votes.ballot().statement(domain), votes.signature());
  }

  private Committee votersOf(Votes votes) {
    return votes.ballot().kind() == Ballot.Kind.CHECKPOINT ? at(votes.ballot().number()) : this;
  }
}
