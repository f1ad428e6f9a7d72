package tollgate.node.link;

import java.lang.System.Logger.Level;
import java.util.stream.IntStream;
import tollgate.host.Loop;
import tollgate.host.Network;

/** Logs what happens to the links in one line a second at most, however many peers there are. */
final class LinkReport {
  private static final System.Logger LOG = System.getLogger("tollgate.links");
  private static final long PERIOD_MICROS = 1_000_000;

  private final Loop loop;
  private final Network network;
  private final int self;
  private final int size;
  private boolean scheduled;
  private String firstTrouble = "";
  private int troubles;

  LinkReport(Loop loop, Network network, int self, int size) {
    this.loop = loop;
    this.network = network;
    this.self = self;
    this.size = size;
  }

  void onLinked() {
    schedule();
  }

  void onFrameDropped(int peer) {
    onTrouble("dropped a frame for validator " + peer + ", whose queue is full");
  }

  void onTrouble(String what) {
    if (troubles++ == 0) {
      firstTrouble = what;
    }
    schedule();
  }

  private void schedule() {
    if (!scheduled) {
      scheduled = true;
      loop.after(PERIOD_MICROS, this::log);
    }
  }

  private void log() {
    long linked = IntStream.range(0, size).filter(i -> i != self && network.isLinked(i)).count();
    String line = "linked to " + linked + " of " + (size - 1) + " peers";
    if (troubles == 0) {
      LOG.log(Level.INFO, line);
    } else {
      String others = troubles == 1 ? "" : " (and " + (troubles - 1) + " more)";
      LOG.log(Level.WARNING, line + "; " + firstTrouble + others);
    }
    troubles = 0;
    scheduled = false;
  }
}
