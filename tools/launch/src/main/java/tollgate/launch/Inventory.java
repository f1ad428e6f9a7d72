package tollgate.launch;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.crypto.Member;
import tollgate.kernel.Tariff;
import tollgate.node.config.Addresses;
import tollgate.node.config.ValidatorKeyFile;
import tollgate.node.genesis.FirstBalances;
import tollgate.node.genesis.Founding;
import tollgate.node.genesis.Regions;
import tollgate.node.genesis.Sheet;
import tollgate.node.host.SetupException;
import tollgate.protocol.Genesis;
import tollgate.schema.NetworkFile;
import tollgate.schema.NetworkFile.Seat;
import tollgate.schema.TextFile;

/** The machines of a network that one operator runs. */
public record Inventory(List<Machine> machines) {
  /** A host, by the name at which the others reach it. */
  public record Machine(String host, String region, int validators) {}

  /** Reads a table of {@code host}, {@code region} and, if it varies, {@code validators}. */
  public static Inventory read(Path file, int usualValidators) throws IOException {
    List<Machine> machines = new ArrayList<>();
    Set<String> hosts = new HashSet<>();
    Sheet.read(
        file,
        names -> names.containsAll(List.of("host", "region")),
        "the columns host and region",
        row -> {
          String host = Addresses.checkHost(row.get("host"));
          if (!hosts.add(host.toLowerCase(Locale.ROOT))) {
            throw new MalformedException(host + " is listed twice");
          }
          int count = row.find("validators").map(Inventory::count).orElse(usualValidators);
          machines.add(new Machine(host, row.get("region"), count));
        });
    long size = machines.stream().mapToLong(Machine::validators).sum();
    if (size < 1 || size > Committee.SIZE_MAX) {
      throw new MalformedException(
          "%s has %d validators, but a network has from 1 to %d"
              .formatted(file, size, Committee.SIZE_MAX));
    }
    return new Inventory(List.copyOf(machines));
  }

  /**
   * Writes the network file, and a {@link HostFolder} for each machine under {@code hosts/}. A
   * machine's validators take two ports each, for peers and for the API, from the base port up.
   */
  public NetworkFile write(
      Path folder, int basePort, Set<String> remoteRegions, Genesis genesis, Tariff tariff)
      throws IOException {
    int ports = 2 * machines.stream().mapToInt(Machine::validators).max().orElseThrow();
    if (basePort < 1 || basePort > Addresses.PORT_MAX + 1 - ports) {
      throw new SetupException("bad-port", ports + " ports do not fit from port " + basePort);
    }
    if (Files.exists(folder) && !Folders.entries(folder).isEmpty()) {
      throw new SetupException("exists", folder + " is not empty, and keys are never replaced");
    }
    Regions regions = new Regions(List.of());
    List<String> each = new ArrayList<>();
    machines.forEach(
        it -> each.addAll(Collections.nCopies(it.validators(), regions.spell(it.region()))));
    NetworkFile.checkRemote(regions.spell(remoteRegions), each);
    List<Seat> seats = new ArrayList<>();
    for (Machine machine : machines) {
      Path own = Files.createDirectories(folderOf(folder, machine));
      for (int i = 0; i < machine.validators(); i++) {
        Path keyFile = HostFolder.keyFile(own, seats.size());
        Member member = ValidatorKeyFile.create(keyFile).toMember(machine.region());
        String host = machine.host() + ":";
        int port = basePort + 2 * i;
        seats.add(new Seat(member, host + port, URI.create("http://" + host + (port + 1))));
      }
    }
    NetworkFile network = Founding.found(folder, seats, remoteRegions, genesis, tariff);
    TextFile.create(folder.resolve(NetworkFile.NAME), network.toText());
    // Hard links cost no room here, and become plain files wherever a folder is copied.
    for (String name : List.of(NetworkFile.NAME, FirstBalances.NAME)) {
      if (Files.exists(folder.resolve(name))) {
        for (Machine machine : machines) {
          Files.createLink(folderOf(folder, machine).resolve(name), folder.resolve(name));
        }
      }
    }
    return network;
  }

  private static Path folderOf(Path folder, Machine machine) {
    return folder.resolve("hosts").resolve(machine.host());
  }

  private static int count(String text) {
    if (!text.matches("[1-9]\\d{0,3}")) {
      throw new MalformedException("\"" + text + "\" is not a number of validators");
    }
    return Integer.parseInt(text);
  }
}
