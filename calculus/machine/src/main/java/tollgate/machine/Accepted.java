package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.check.Instance;

/**
 * A deployment whose {@link #demand} has been debited.
 *
 * @param imports one for each import in the program's header, from {@link Machine#published}
 * @param signers their addresses. The first is the deployer, under whom it publishes
 * @param company the joint purse that the signers speak for, if any
 * @param hasBoundPurse whether one of its purses can be spent by no other program
 * @param intent encodes what was signed, which is kept if the deployment stays. If that is empty,
 *     nothing is kept
 * @param sender the service that sent it of its own accord. Its payer may then have signed nothing
 */
public record Accepted(
    Hash id,
    Instance instance,
    List<Publication> imports,
    List<Hash> signers,
    @Nullable Hash company,
    boolean hasBoundPurse,
    Deposit deposit,
    Supplier<Bytes> intent,
    @Nullable Hash sender) {
  /** One whose work counts against its payer. */
  public Accepted(
      Hash id,
      Instance instance,
      List<Publication> imports,
      List<Hash> signers,
      @Nullable Hash company,
      boolean hasBoundPurse,
      Deposit deposit,
      Supplier<Bytes> intent) {
    this(id, instance, imports, signers, company, hasBoundPurse, deposit, intent, null);
  }

  /** One that speaks for its first signer alone. */
  public Accepted(
      Hash id, Instance instance, List<Publication> imports, List<Hash> signers, Deposit deposit) {
    this(id, instance, imports, signers, null, false, deposit, () -> Bytes.EMPTY);
  }

  public Accepted {
    if (signers.isEmpty()) {
      throw new IllegalArgumentException("a deployment needs a signer");
    }
    if (imports.size() != instance.program().program().header().imports().size()) {
      throw new IllegalArgumentException("the imports are not those that the program asks for");
    }
  }

  /** All that was debited, the payer first. */
  public List<Instance.Claim> demand() {
    if (deposit.tokens() == 0) {
      return instance.demand();
    }
    List<Instance.Claim> demand = new ArrayList<>(instance.demand());
    Instance.Claim fuel = demand.getFirst();
    demand.set(0, new Instance.Claim(fuel.purse(), fuel.amount() + deposit.tokens()));
    return demand;
  }

  /** Whose share of the work it takes. */
  public Hash party() {
    return sender == null ? payer() : sender;
  }

  /** The purse that pays its fuel. */
  public Hash payer() {
    return instance.purses().getFirst();
  }
}
