package tollgate.rules3.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.LedgerParameter;
import tollgate.kernel.Sort;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.value.Footprint;
import tollgate.machine.value.Value;
import tollgate.rules3.machine.state.Occupancy;
import tollgate.rules3.machine.state.Term;

/**
 * What must be set aside for a deployment, so that no one else can make it fail. It follows from
 * what was signed, and not from the ledger.
 *
 * @param floorBytes what its code may keep whatever others do, or 0 if it is {@link Plain}
 * @param programBytes what its program counts as while it is kept
 * @param payees the addresses among its arguments and the purses that it draws nothing from, each
 *     once
 * @param parties the addresses of its first signer and its purses, which it may pay as well
 * @param feeMax what its signers agreed to pay for new purses: nothing, unless they said so
 * @param depositMax what they agreed to have held for room: nothing, unless they said so
 */
public record Need(
    VerifiedProgram program,
    long floorBytes,
    long programBytes,
    List<Hash> payees,
    List<Hash> parties,
    long feeMax,
    long depositMax) {
  /** Up to here, a call with its message fits {@link Room#PASSING_BYTES_MAX}. */
  static final int PLAIN_ARGUMENT_BYTES_MAX = 4 * 1024;

  /** A loop over a list holds it in a message, in a continuation, and in the next message. */
  private static final int ARGUMENT_COPIES = 3;

  private static final int BESIDE_ARGUMENTS_BYTES = 16 * 1024;

  /** More than any room, and little enough to add up and multiply by a price. */
  private static final long ASKED_BYTES_MAX = 1L << 32;

  public static Need of(Instance instance, Hash signer) {
    VerifiedProgram program = instance.program();
    List<Header.Parameter> parameters = program.program().header().parameters();
    List<Hash> payees = new ArrayList<>(0);
    long argumentBytes = 0;
    long askedBytes = 0;
    long feeMax = 0;
    long depositMax = 0;
    for (int i = 0; i < parameters.size(); i++) {
      Header.Parameter parameter = parameters.get(i);
      Data argument = instance.arguments().get(i);
      argumentBytes += Value.of(argument).footprint();
      switch (LedgerParameter.of(parameter).orElse(null)) {
        case ROOM_BYTES -> askedBytes = Math.min(argument.size(), ASKED_BYTES_MAX);
        case FEE_MAX -> feeMax = argument.size();
        case DEPOSIT_MAX -> depositMax = argument.size();
        case null -> {
          if (parameter.sort() != Sort.Basic.BYTES) {
            addAddresses(argument, payees);
          }
        }
      }
    }
    addUndrawnPurses(instance, payees);
    List<Hash> distinct = payees.size() > 1 ? payees.stream().distinct().toList() : payees;
    if (argumentBytes <= PLAIN_ARGUMENT_BYTES_MAX && Plain.is(program)) {
      return new Need(program, 0, 0, distinct, List.of(), feeMax, 0);
    }
    long leastBytes =
        Math.max(Occupancy.FLOOR_BYTES, BESIDE_ARGUMENTS_BYTES + ARGUMENT_COPIES * argumentBytes);
    List<Hash> parties =
        Stream.concat(Stream.of(signer), instance.purses().stream()).distinct().toList();
    return new Need(
        program,
        leastBytes + askedBytes,
        Footprint.of(program),
        distinct,
        parties,
        feeMax,
        depositMax);
  }

  /** Whether it may keep something, and so gets a reservation. */
  public boolean keeps() {
    return floorBytes > 0;
  }

  /** As for a bid, the commonest deployment. */
  boolean isNothing() {
    return !keeps() && payees.isEmpty();
  }

  /** All that its reservation counts as, but for the program. */
  long ownBytes() {
    return keeps() ? floorBytes + Term.Reservation.footprint(payees.size() + parties.size()) : 0;
  }

  /** A purse that is drawn on has a balance, and so a place. Any other may be there to be paid. */
  private static void addUndrawnPurses(Instance instance, List<Hash> addresses) {
    List<Instance.Claim> demand = instance.demand();
    if (demand.size() < instance.purses().size()) {
      for (Hash purse : instance.purses()) {
        if (demand.stream().noneMatch(claim -> claim.purse().equals(purse))) {
          addresses.add(purse);
        }
      }
    }
  }

  private static void addAddresses(Data data, List<Hash> addresses) {
    if (data instanceof Data.Blob blob && blob.size() == Hash.BYTES) {
      addresses.add(Hash.read(blob.value().array(), 0));
    }
    for (Data child : data.children()) {
      addAddresses(child, addresses);
    }
  }
}
