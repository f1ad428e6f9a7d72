package tollgate.cli.network;

import static tollgate.cli.network.DevnetCommandTest.ok;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.launch.Devnet;
import tollgate.schema.NetworkFile;

class MissedHandoverTest {
  @TempDir Path dir;

  @Test
  void aValidatorThatReachesNoApiHearsOfAHandoverAtThePeerPort() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(4, 8, false));
    try (ServerSocket deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      devnet.up(_ -> {});
      devnet.validator(0).kill();
      String walledOff = Files.readString(dir.resolve(NetworkFile.NAME));
      for (int peer = 1; peer < 4; peer++) {
        String api = devnet.validator(peer).api().toString();
        walledOff = walledOff.replace(api, "http://127.0.0.1:" + deaf.getLocalPort());
      }
      Files.writeString(dir.resolve("walled-off.json"), walledOff);
      Path config = devnet.validator(0).configFile();
      Files.writeString(
          config, Files.readString(config).replace(NetworkFile.NAME, "walled-off.json"));

      Path change = dir.resolve("change.json");
      ok("committee", "propose", "--network", dir, "--remove", 3, "--out", change);
      for (int peer = 1; peer < 4; peer++) {
        Path key = devnet.validator(peer).folder().resolve("validator.key");
        ok("committee", "approve", change, "--network", dir, "--key", key);
      }
      ok("committee", "submit", change, "--network", dir);

      Devnet next = Devnet.open(dir);
      next.start(0);
      next.fleet().awaitReady(Duration.ofMinutes(2), _ -> {});
    } finally {
      devnet.down();
    }
  }
}
