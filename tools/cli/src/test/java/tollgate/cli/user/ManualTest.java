package tollgate.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.launch.Devnet;
import tollgate.protocol.DevelopmentPurses;

/** Does what the manual tells its reader to do. The TypeScript client tests its own programs. */
@Timeout(1800)
class ManualTest {
  private final Desk desk;

  ManualTest(@TempDir Path folder) {
    desk = new Desk(folder);
  }

  @Test
  void theTutorialsCommandsPrintWhatItShows() throws IOException {
    try {
      assertThat(desk.follow("tutorial.md")).as("commands typed").isGreaterThan(15);
    } finally {
      desk.run("devnet down --dir net");
    }
  }

  @Test
  void everyListedServicePaysWhomItShould() throws IOException {
    Path scenario = Desk.ROOT.resolve("tools/cli/src/test/resources/manual.scenario");
    for (String listing : desk.saveListings("services.md")) {
      assertThat(scenario).content().contains("deploy \"" + listing + "\"");
    }
    Files.copy(scenario, desk.folder().resolve("manual.scenario"));
    desk.type("tollgate scenario manual.scenario", false);
  }

  @Test
  void theChaptersThatNeedNoNetworkPrintWhatTheyShow() throws IOException {
    desk.follow("services.md");
    desk.follow("scenarios.md");
    desk.follow("rholang.md");
  }

  @Test
  void theCommandsAndTheJavaProgramWorkOnADevnet() throws IOException, InterruptedException {
    Devnet devnet = Devnet.openOrCreate(desk.net(), Devnet.Shape.SMALL);
    try (var _ = devnet.lease()) {
      devnet.up(_ -> {});
      desk.saveListings("services.md");
      desk.saveListings("clients.md");
      desk.type("tollgate deploy shop.rho --key dev:0 --arg price=30", false);
      desk.follow("cli.md");
      assertThat(desk.run("state alice.key lot/8").out()).containsPattern("100 of asset .*/dollar");
      assertThat(runJava("Buy.java").lines()).contains("EXECUTED [1]");

      desk.saveListings("rholang.md");
      assertThat(desk.type("tollgate deploy holder.rho --key dev:0 --arg publisher=dev:0", false))
          .contains("output      " + DevelopmentPurses.purse(2, 0).address());
    }
  }

  private String runJava(String file) throws IOException, InterruptedException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process process =
        new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), file)
            .directory(desk.folder().toFile())
            .redirectErrorStream(true)
            .start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(printed).isZero();
    return printed;
  }
}
