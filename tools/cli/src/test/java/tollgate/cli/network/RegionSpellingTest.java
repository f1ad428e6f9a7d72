package tollgate.cli.network;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.cli.network.DevnetCommandTest.ok;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.node.genesis.Regions;
import tollgate.schema.NetworkFile;

class RegionSpellingTest {
  @TempDir Path dir;

  @Test
  void newSeatsShareOneSpellingAndAFileThatExistsKeepsItsOwn() throws IOException {
    String table = "host,region\na,us-east\nb,US East\nc,us_east\nd,eu1\ne,eu2\nf,asia\ng,Asia\n";
    Path hosts = Files.writeString(dir.resolve("hosts.csv"), table);
    String purse = TextForm.ADDRESS.format(Hash.ofText("p"));
    Path sheet = Files.writeString(dir.resolve("b.csv"), "purse,balance\n" + purse + ",1500000");
    Path out = dir.resolve("net");
    ok("inventory", hosts, "--balances", sheet, "--remote", "ASIA", "--out", out);

    NetworkFile made = NetworkFile.read(out);
    assertThat(made.members())
        .map(it -> it.region())
        .containsExactly("us-east", "us-east", "us-east", "eu1", "eu2", "asia", "asia");
    assertThat(made.remoteRegions()).containsExactly("asia");

    Path split =
        Files.writeString(dir.resolve("split.json"), made.toText().replace("\"eu2\"", "\"EU1\""));
    Regions regions = new Regions(NetworkFile.read(split).validators());
    assertThat(Stream.of("eu1", "EU1", "Eu-1").map(regions::spell))
        .containsExactly("eu1", "EU1", "eu1");
  }
}
