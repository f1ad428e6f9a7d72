package tollgate.node.genesis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.kernel.Tariff;
import tollgate.node.config.Addresses;
import tollgate.protocol.Amount;
import tollgate.protocol.Genesis;
import tollgate.schema.NetworkFile;
import tollgate.schema.NetworkFile.Seat;

/** The making of a new network. */
public final class Founding {
  private Founding() {}

  /**
   * Checks the seats, writes any listed balances into the folder, and returns the network file for
   * the caller to write last. The id is random, so that nothing signed for an earlier network with
   * the same members holds in this one.
   */
  public static NetworkFile found(
      Path folder, List<Seat> seats, Set<String> remoteRegions, Genesis genesis, Tariff tariff)
      throws IOException {
    Committee.checkKeys(seats.stream().map(Seat::member).toList());
    checkDistinct(seats);
    byte[] id = new byte[Hash.BYTES];
    new SecureRandom().nextBytes(id);
    Files.createDirectories(folder);
    Regions regions = new Regions(List.of());
    List<Seat> spelt = seats.stream().map(regions::spell).toList();
    return new NetworkFile(Hash.read(id, 0), 0, FirstBalances.write(folder, genesis), spelt)
        .withTariff(tariff)
        .withRemoteRegions(regions.spell(remoteRegions));
  }

  /**
   * The price that a network gets if its founders name none, and if it was founded before there was
   * one. Where anyone can derive the keys to the tokens, no price could guard the disks.
   */
  public static Tariff usualTariff(Genesis genesis, long capacityBytes) {
    if (genesis.development() != null) {
      return new Tariff(Tariff.DEVELOPMENT.tokensPerUnit(), capacityBytes);
    }
    long supply = genesis.balances().stream().mapToLong(Amount::tokens).sum();
    return Tariff.lockingHalfOf(supply, capacityBytes);
  }

  /** Of two validators with one peer address, at most one could be reached. */
  public static void checkDistinct(List<Seat> seats) {
    Set<Object> taken = new HashSet<>();
    for (Seat seat : seats) {
      for (Object own : List.of(seat.member().identity(), Addresses.parse(seat.peer()))) {
        if (!taken.add(own)) {
          throw new MalformedException(
              "the validator at " + seat.peer() + " repeats another's identity or address");
        }
      }
    }
  }
}
