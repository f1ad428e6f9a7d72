package tollgate.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.consensus.VoteTrace.Note;
import tollgate.crypto.Ballot;
import tollgate.crypto.PublicKey;
import tollgate.crypto.SigningKey;

class SharedVoteTraceTest {
  private static final Boot.Source HIDDEN =
      () -> {
        throw new NoSuchFileException("boot_id");
      };

  @Test
  void aVoteIsKeptWhereTheBootIsHiddenThoughItsAgeIsNot() {
    PublicKey key = SigningKey.generate().publicKey();
    Ballot vote = Ballot.checkpoint(7, Hash.ofText("state"));
    SharedVoteTrace first = new SharedVoteTrace(Hash.ZERO, key, HIDDEN, Runnable::run);
    try {
      first.write(new Note(1, vote, 3_600_000));
      Note found = new SharedVoteTrace(Hash.ZERO, key, HIDDEN, Runnable::run).read().orElseThrow();

      assertThat(found.vote()).isEqualTo(vote);
      assertThat(found.passedMs()).isLessThan(3_600_000);
    } finally {
      first.erase();
    }
  }

  @Test
  void theLastVoteOutlastsALogoutButNotAnErasure() throws IOException {
    PublicKey key = SigningKey.generate().publicKey();
    Ballot last = Ballot.checkpoint(8, Hash.ofText("state"));
    SharedVoteTrace first = new SharedVoteTrace(Hash.ZERO, key, Boot::present, Runnable::run);
    try {
      first.write(new Note(1, Ballot.checkpoint(7, Hash.ofText("before")), 3_600_000));
      first.write(new Note(1, last, 3_600_000));
      Files.delete(new SharedName(SharedName.MEMORY, "votes", Hash.ZERO, key).path());
      Note found = new SharedVoteTrace(Hash.ZERO, key).read().orElseThrow();

      assertThat(found.vote()).isEqualTo(last);
      assertThat(found.passedMs()).isGreaterThanOrEqualTo(3_600_000);
    } finally {
      first.erase();
    }
    assertThat(new SharedVoteTrace(Hash.ZERO, key).read()).isEmpty();
  }
}
