package tollgate.crypto;

/** A quorum's votes, verified. Only {@link Committee#certify} makes one. */
public final class Certificate {
  private final Votes votes;

  Certificate(Votes votes) {
    this.votes = votes;
  }

  public Votes votes() {
    return votes;
  }

  public Ballot ballot() {
    return votes.ballot();
  }

  @Override
  public String toString() {
    return "certificate of " + votes.ballot();
  }
}
