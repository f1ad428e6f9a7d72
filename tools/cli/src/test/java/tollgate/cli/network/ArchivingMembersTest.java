package tollgate.cli.network;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.cli.network.DevnetCommandTest.ok;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.launch.Devnet;
import tollgate.launch.ValidatorProcess;
import tollgate.node.config.Addresses;
import tollgate.node.config.NodeConfig;

@Timeout(300)
class ArchivingMembersTest {
  @Test
  void onlyOneThatIsSetToFollowKeepsCutsAndAsksForAHold(@TempDir Path dir) throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(2, 8, false));
    ValidatorProcess ofReceipts = devnet.validator(0);
    ValidatorProcess ofAll = devnet.validator(1);
    configure(ofReceipts, NodeConfig::asArchive);
    configure(
        ofAll,
        it -> it.asArchive().following(NodeConfig.Follow.VALIDATORS, Addresses.of(ofAll.api())));
    try {
      devnet.up(_ -> {});
      ok("transfer", 5, "--to", "dev:1", "--dir", dir);
      while (filesOf(ofAll).stream().noneMatch(it -> it.startsWith("feed-"))) {
        Thread.sleep(100);
      }
    } finally {
      devnet.down();
    }

    assertThat(filesOf(ofAll)).anyMatch(it -> it.startsWith("holder-"));
    assertThat(filesOf(ofReceipts)).noneMatch(it -> it.matches("(feed|holder)-.*"));
  }

  private static void configure(ValidatorProcess node, UnaryOperator<NodeConfig> change)
      throws IOException {
    Files.writeString(
        node.configFile(), change.apply(NodeConfig.readAsWritten(node.configFile())).toText());
  }

  private static List<String> filesOf(ValidatorProcess node) throws IOException {
    return List.of(node.dataFolder().resolve("store").toFile().list());
  }
}
