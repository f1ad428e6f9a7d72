package tollgate.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.codec.Hash;

class VoteMarkTest {
  @TempDir Path folder;

  @Test
  void aMarkCountsOnlyWholeAndOnItsOwnNetwork() throws IOException {
    Path key = folder.resolve("key");
    VoteMark mark = new VoteMark(key, Hash.ZERO, 0);
    assertThat(mark.read()).isZero();
    mark.write(70);
    mark.write(0);
    assertThat(new VoteMark(key, Hash.ZERO, 0).read()).isEqualTo(70);
    assertThat(new VoteMark(key, Hash.ofText("another"), 0).read()).isZero();
    Files.write(folder.resolve("key.voted"), new byte[] {0, -1});
    assertThat(mark.read()).isZero();
  }

  @Test
  void aVoteInAnyEpochOfThisNetworkShows() throws IOException {
    Path key = folder.resolve("key");
    new VoteMark(folder.resolve("other-key"), Hash.ZERO, 0).write(5);
    new VoteMark(key, Hash.ofText("another"), 0).write(5);
    assertThat(VoteMark.anyOf(key, Hash.ZERO, _ -> false)).isEmpty();
    new VoteMark(key, Hash.ZERO, 2).write(5);
    assertThat(VoteMark.anyOf(key, Hash.ZERO, _ -> false)).contains(folder.resolve("key.voted-2"));
  }

  @Test
  void onlyAWholeMarkOfAnEpochWithoutTheKeyIsAnothers() throws IOException {
    Path key = folder.resolve("key.voted-7.key");
    new VoteMark(key, Hash.ZERO, 0).write(5);
    new VoteMark(key, Hash.ZERO, 12).write(5);
    assertThat(VoteMark.anyOf(key, Hash.ZERO, it -> it == 0 || it == 12)).isEmpty();
    assertThat(VoteMark.anyOf(key, Hash.ZERO, it -> it == 0)).contains(Path.of(key + ".voted-12"));
    assertThat(VoteMark.anyOf(key, Hash.ZERO, it -> it == 12)).contains(Path.of(key + ".voted"));
    Path torn = Files.write(Path.of(key + ".voted"), new byte[0]);
    assertThat(VoteMark.anyOf(key, Hash.ZERO, _ -> true)).contains(torn);
  }

  @Test
  void aLaterEpochsMarkShowsUntilTheKeyVotesInThisOne() {
    Path key = folder.resolve("key");
    List.of(0, 1, 2).forEach(it -> new VoteMark(key, Hash.ZERO, it).write(5));
    new VoteMark(key, Hash.ofText("another"), 3).write(5);
    VoteMark mark = new VoteMark(key, Hash.ZERO, 1);
    assertThat(mark.later()).containsExactly(folder.resolve("key.voted-2"));
    mark.write(1);
    assertThat(mark.later()).isEmpty();
  }
}
