package tollgate.crypto;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;

/** The validators of one epoch, named everywhere by their index. */
public final class Committee {
  public static final int SIZE_MAX = 4096;

  private final Domain domain;
  private final List<Member> members;
  private final Scheme scheme;
  private final Map<PublicKey, Integer> indexes = new HashMap<>();

  Committee(Domain domain, List<Member> members, Scheme scheme) {
    this.domain = domain;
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
    if (members.isEmpty() || members.size() > SIZE_MAX) {
      throw new MalformedException("a committee has from 1 to " + SIZE_MAX + " validators");
    }
    Map<Bytes, Member> byVoteKey = new HashMap<>();
    for (Member member : members) {
      if (byVoteKey.put(member.voteKey(), member) != null) {
        throw new MalformedException("validator " + member.identity() + " repeats a vote key");
      }
      if (!BlsScheme.provesPossession(member)) {
        throw new MalformedException(
            "validator " + member.identity() + " has no valid proof of its vote key");
      }
    }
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
    return votes.voters().length() <= size()
        && scheme.isVotedBy(votes.voters(), votes.ballot().statement(domain), votes.signature());
  }

  /** Whether the votes verify, and are at least the {@link #overlap} that a short receipt needs. */
  public boolean certifiesShort(Votes votes) {
    return votes.count() >= overlap() && verifies(votes);
  }

  /** The votes as a certificate, if they verify and make a quorum. */
  public Optional<Certificate> certify(Votes votes) {
    return votes.count() >= quorum() && verifies(votes)
        ? Optional.of(new Certificate(votes))
        : Optional.empty();
  }
}
