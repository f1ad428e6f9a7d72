package tollgate.launch;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Stops a development network when it is closed, or when this JVM is told to exit. */
public final class Lease implements AutoCloseable {
  private final Devnet devnet;
  private final Thread hook = new Thread(this::stop, "devnet-down");

  Lease(Devnet devnet) {
    this.devnet = devnet;
    Runtime.getRuntime().addShutdownHook(hook);
  }

  @Override
  public void close() {
    stop();
    Runtime.getRuntime().removeShutdownHook(hook);
  }

  private void stop() {
    try {
      devnet.down();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
