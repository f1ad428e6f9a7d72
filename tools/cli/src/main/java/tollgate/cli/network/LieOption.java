package tollgate.cli.network;

import java.nio.file.Path;
import picocli.CommandLine.Option;
import tollgate.node.Interposer;
import tollgate.node.NodeMain;

/** Chooses between ordinary validators and those of {@link LiarMain}. */
final class LieOption {
  @Option(
      names = "--may-lie",
      description = "For tests: tell the lie that a file named lie, beside the config, names.")
  boolean mayLie;

  Class<?> main() {
    return mayLie ? LiarMain.class : NodeMain.class;
  }

  Interposer interposer(Path config) {
    return mayLie ? LiarMain.beside(config) : Interposer.NONE;
  }
}
