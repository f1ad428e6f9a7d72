package tollgate.consensus;

import java.util.random.RandomGenerator;

/**
 * What Linux's defaults add to the frames of one link: a window that idles away, and lost packets.
 */
final class Tcp {
  record Packets(int bytes, double lostShare) {}

  private static final int FIRST_PACKETS = 10;
  private static final long TIMEOUT_MICROS = 200_000;

  private final Packets packets;
  private final long roundTripMicros;
  private double windowBytes;
  private double roundBytes;
  private long roundMicros;
  private long sentMicros;

  Tcp(Packets packets, long roundTripMicros) {
    this.packets = packets;
    this.roundTripMicros = roundTripMicros;
    windowBytes = firstBytes();
  }

  /** How long a frame that is written at a moment waits for the window, and for a second copy. */
  long delayMicros(long momentMicros, int bytes, RandomGenerator random) {
    long timeouts = Math.max(0, momentMicros - sentMicros) / (TIMEOUT_MICROS + roundTripMicros);
    windowBytes = Math.max(firstBytes(), windowBytes / Math.pow(2, (double) timeouts));
    if (momentMicros >= roundMicros + roundTripMicros) {
      windowBytes = Math.max(windowBytes, 2 * roundBytes);
      roundMicros = momentMicros;
      roundBytes = 0;
    }
    for (roundBytes += bytes; roundBytes > windowBytes; windowBytes *= 2) {
      roundBytes -= windowBytes;
      roundMicros += roundTripMicros;
    }
    sentMicros = Math.max(momentMicros, roundMicros);
    return sentMicros - momentMicros + repairMicros(Math.ceilDiv(bytes, packets.bytes), random);
  }

  /** Later packets show a gap at once. The loss of the last shows only by a timer. */
  private long repairMicros(int count, RandomGenerator random) {
    double draw = random.nextDouble();
    if (draw < packets.lostShare) {
      return TIMEOUT_MICROS + (count == 1 ? 1 : 2) * roundTripMicros;
    }
    return draw < packets.lostShare * count ? roundTripMicros * 5 / 4 : 0;
  }

  private double firstBytes() {
    return FIRST_PACKETS * packets.bytes;
  }
}
