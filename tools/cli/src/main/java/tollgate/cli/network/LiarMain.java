package tollgate.cli.network;

import java.nio.file.Path;
import tollgate.node.Interposer;
import tollgate.node.NodeMain;
import tollgate.node.host.SetupException;
import tollgate.sim.faults.Insider;
import tollgate.sim.faults.LyingNetwork;

/** A real validator that tells the simulator's lies, on a development network. */
public final class LiarMain {
  private LiarMain() {}

  /** Takes the config file. */
  public static void main(String[] args) throws InterruptedException {
    Path config = Path.of(args[0]);
    NodeMain.serveOrExit(config, beside(config));
  }

  static Interposer beside(Path config) {
    return (host, files, committee, tuning) -> {
      if (files.network().funding().developmentPurses() == 0) {
        throw new SetupException(
            "not-for-development", "--may-lie is only for a network with development purses");
      }
      Insider insider =
          new Insider(committee, files.key(), tuning, host.random(), System::currentTimeMillis);
      return new LyingNetwork(host, insider, config.resolveSibling("lie"));
    };
  }
}
