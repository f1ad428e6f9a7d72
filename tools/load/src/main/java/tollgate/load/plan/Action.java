package tollgate.load.plan;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/**
 * What one deployment of the workload means. Purses are numbered as the development purses are, and
 * times are in milliseconds from the start of the run.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
@JsonSubTypes({
  @JsonSubTypes.Type(Action.Transfer.class),
  @JsonSubTypes.Type(Action.CompanySpend.class),
  @JsonSubTypes.Type(Action.SelfPaidSpend.class),
  @JsonSubTypes.Type(Action.BulkPayment.class),
  @JsonSubTypes.Type(Action.NewProgram.class),
  @JsonSubTypes.Type(Action.Payout.class),
  @JsonSubTypes.Type(Action.Settle.class),
  @JsonSubTypes.Type(Action.OpenAuction.class),
  @JsonSubTypes.Type(Action.Bid.class),
  @JsonSubTypes.Type(Action.OldBid.class),
  @JsonSubTypes.Type(Action.OpenEscrow.class),
  @JsonSubTypes.Type(Action.Close.class),
  @JsonSubTypes.Type(Action.OpenLane.class),
  @JsonSubTypes.Type(Action.Post.class),
  @JsonSubTypes.Type(Action.Claim.class),
  @JsonSubTypes.Type(Action.Cancel.class)
})
public sealed interface Action {
  default String kind() {
    return getClass().getSimpleName();
  }

  /** The money that it takes from purses when it is accepted. */
  default List<Sum> draws() {
    return List.of();
  }

  /** The purses that it may pay into by itself, and how much if that is known. */
  default List<Sum> deposits() {
    return List.of();
  }

  record Sum(int purse, long tokens) {}

  /** An action whose deposits are all that it does. */
  sealed interface Payment extends Action {}

  /** An action that publishes names for later ones to call. */
  sealed interface Opening extends Action {
    /** When the program retires at the latest. */
    long closesAtMs();
  }

  /** An action that calls the names of the opening with a given sequence number. */
  sealed interface Call extends Action {
    long opening();
  }

  /** A payment from one purse to one other. */
  sealed interface Move extends Payment {
    int from();

    int to();

    long amount();

    @Override
    default List<Sum> draws() {
      return List.of(new Sum(from(), amount()));
    }

    @Override
    default List<Sum> deposits() {
      return List.of(new Sum(to(), amount()));
    }
  }

  record Transfer(int from, int to, long amount) implements Move {}

  /** A transfer from a purse that colleagues in the other regions are spending at this moment. */
  record CompanySpend(int from, int to, long amount) implements Move {}

  /** The same, from a company purse that also pays the fuel. */
  record SelfPaidSpend(int from, int to, long amount) implements Move {}

  /** One of the many transfers of a single payer. */
  record BulkPayment(int from, int to, long amount) implements Move {}

  /** A transfer by a program of this many bytes that no one has sent before. */
  record NewProgram(int from, int to, long amount, int bytes) implements Move {}

  record Payout(int from, List<Sum> deposits) implements Payment {
    @Override
    public String kind() {
      return deposits.size() > Stories.ROWS_MAX ? "LongPayout" : "Payout";
    }

    @Override
    public List<Sum> draws() {
      return List.of(new Sum(from, deposits.stream().mapToLong(Sum::tokens).sum()));
    }
  }

  /** The shipper pays the carrier, who pays the broker. All three sign. */
  record Settle(int shipper, int carrier, int broker, long freight, long commission)
      implements Payment {
    @Override
    public List<Sum> draws() {
      return List.of(new Sum(shipper, freight), new Sum(carrier, commission));
    }

    @Override
    public List<Sum> deposits() {
      return List.of(new Sum(carrier, freight), new Sum(broker, commission));
    }
  }

  record OpenAuction(int seller, long reserve, long closesAtMs) implements Opening {
    @Override
    public List<Sum> deposits() {
      return List.of(new Sum(seller, 0));
    }
  }

  record Bid(long opening, int bidder, long amount) implements Call {
    @Override
    public List<Sum> draws() {
      return List.of(new Sum(bidder, amount));
    }
  }

  /** A bid on the auction that an earlier {@link Fill} opened under a sequence number. */
  record OldBid(long lot, int bidder, long amount) implements Action {
    @Override
    public List<Sum> draws() {
      return List.of(new Sum(bidder, amount));
    }
  }

  /** No one confirms the delivery, so the pay goes back when it closes. */
  record OpenEscrow(int shipper, int carrier, long amount, long closesAtMs) implements Opening {
    @Override
    public List<Sum> draws() {
      return List.of(new Sum(shipper, amount));
    }
  }

  record Close(long opening) implements Call {}

  record OpenLane(long closesAtMs) implements Opening {}

  /** Offers a load, which is known by this deployment's sequence number. */
  record Post(long opening, int shipper, long price) implements Call {
    @Override
    public List<Sum> draws() {
      return List.of(new Sum(shipper, price));
    }
  }

  record Claim(long opening, int carrier) implements Call {
    @Override
    public List<Sum> deposits() {
      return List.of(new Sum(carrier, 0));
    }
  }

  record Cancel(long opening, long load) implements Call {}
}
