package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.client.Options;
import tollgate.launch.Devnet;

@Command(
    name = "demo",
    description = "Starts four validators, runs an auction and a joint overdraft, and stops them.")
final class DemoCommand implements Action {
  @Override
  public int run(Console console) throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("tollgate-demo-");
    Devnet devnet = Devnet.openOrCreate(folder, Devnet.Shape.SMALL);
    Demo demo;
    try (var _ = devnet.lease();
        Session session = new Session(devnet.network(), Options.DEFAULT)) {
      console.say("Starting four validators, each a process with its own disk, in " + folder);
      devnet.up(console::progress);
      demo = new Demo(session, console);
      demo.tell();
    }
    if (!demo.isOk()) {
      console.result(
          demo.toJson(), "\nA promise was broken. The validators' logs are in " + folder);
      return BAD_RESULT;
    }
    devnet.delete();
    console.result(
        demo.toJson(), "\nThe validators have stopped. To keep some: tollgate devnet up --dir net");
    return OK;
  }
}
