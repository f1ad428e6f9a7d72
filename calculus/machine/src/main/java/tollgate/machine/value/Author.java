package tollgate.machine.value;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/** A deployment as the writer of code. It is stored for as long as any of its code or names are. */
public final class Author extends Shared {
  private final long serial;
  private final Hash id;
  private final CodeSource code;
  private final List<Hash> signers;
  private final @Nullable Hash company;
  private final List<String> labels;
  private final Growth growth;
  private final @Nullable Onward onward;
  private @Nullable List<Hash> topics;

  /**
   * Describes a deployment.
   *
   * @param serial the serial of its first run
   * @param signers their addresses; the first is the deployer
   * @param company the joint purse that it speaks for, if any
   * @param labels what it publishes
   * @param growth that of its code with its arguments and imports
   * @param onward null if it passes no call on, or began before rules 8
   */
  public Author(
      long serial,
      Hash id,
      CodeSource code,
      List<Hash> signers,
      @Nullable Hash company,
      List<String> labels,
      Growth growth,
      @Nullable Onward onward) {
    this.onward = onward;
    this.growth = growth;
    this.serial = serial;
    this.id = id;
    this.code = code;
    this.signers = signers;
    this.company = company;
    this.labels = labels;
  }

  /** One of rules 3, which knew no growth. */
  public Author(long serial, Hash id, Code code, List<Hash> signers, List<String> labels) {
    this(serial, id, code, signers, null, labels, Growth.NONE, null);
  }

  public Growth growth() {
    return growth;
  }

  public @Nullable Onward onward() {
    return onward;
  }

  public long serial() {
    return serial;
  }

  public Hash id() {
    return id;
  }

  public Code code() {
    return code.code();
  }

  public CodeSource codeSource() {
    return code;
  }

  public Hash deployer() {
    return signers.getFirst();
  }

  public @Nullable Hash company() {
    return company;
  }

  public List<Hash> signers() {
    return signers;
  }

  /** The topic of a published name's events. */
  public static Hash topic(Hash publisher, String label) {
    return new Encoder().hash(publisher).text(label).digest();
  }

  /** The topic of each of its labels. */
  public List<Hash> topics() {
    if (topics == null) {
      topics = labels.stream().map(label -> topic(deployer(), label)).toList();
    }
    return topics;
  }

  /** Where an event with no audience goes: to its first published name, or else its deployer. */
  public Hash ownTopic() {
    return labels.isEmpty() ? deployer() : topics().getFirst();
  }

  public List<String> labels() {
    return labels;
  }
}
