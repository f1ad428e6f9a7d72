package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Ballot;
import tollgate.crypto.Ballot.Kind;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Votes;
import tollgate.host.Host;
import tollgate.host.fake.FakeLinks;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.MemoryDisk;
import tollgate.host.fake.World;

class SkimmerTest {
  private static final int SIZE = 16;

  private final World world = new World(1);
  private final Skimmer skimmer = skimmer();

  @Test
  void aCertificateKeepsOutOthersOfItsKindForAQuarterSecond() {
    skimmer.onCertificate(ballot(Kind.FINALIZE));
    world.runFor(249_000);
    assertThat(skimmer.skim(votes(Kind.FINALIZE, SIZE))).isEmpty();
    assertThat(skimmer.skim(votes(Kind.CHECKPOINT, SIZE))).isPresent();

    world.runFor(1_000);
    assertThat(skimmer.skim(votes(Kind.FINALIZE, SIZE))).isPresent();
  }

  @Test
  void aClaimThatWasNotVerifiedKeepsNothingOut() {
    assertThat(skimmer.skim(votes(Kind.FINALIZE, SIZE))).isPresent();
    assertThat(skimmer.skim(votes(Kind.FINALIZE, SIZE))).isPresent();
  }

  @Test
  void skipsAndVotesToRelayAlwaysPass() {
    List.of(Kind.values()).forEach(kind -> skimmer.onCertificate(ballot(kind)));
    assertThat(skimmer.skim(votes(Kind.SKIP, SIZE))).isPresent();
    assertThat(skimmer.skim(votes(Kind.FINALIZE, 1))).isPresent();
  }

  private static Ballot ballot(Kind kind) {
    return new Ballot(kind, 7, Hash.ZERO);
  }

  private static Message votes(Kind kind, int count) {
    BitSet voters = new BitSet();
    voters.set(0, count);
    return new Message.Vote(new Votes(ballot(kind), voters, Bytes.EMPTY));
  }

  private Skimmer skimmer() {
    Committee committee = FakeSignatures.committee(new Domain(Hash.ZERO, 0), SIZE, List.of("a"));
    FakeLoop loop = new FakeLoop(world);
    Host host =
        new Host(loop, new FakeLinks(world, SIZE).networkOf(0), new MemoryDisk(), world.random());
    Groups groups = new Groups(committee);
    Counters counters = new Counters();
    Terms terms = new Terms(committee, Tuning.STANDARD);
    Context context =
        new Context(
            loop,
            committee,
            FakeSignatures.signer(0),
            Tuning.STANDARD,
            terms,
            groups,
            new Peers(host, 0, SIZE, groups, counters),
            new Pace(Tuning.STANDARD.cutMicros()),
            counters);
    return new Skimmer(context, new Certificates(terms));
  }
}
