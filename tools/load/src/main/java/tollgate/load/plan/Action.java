package tollgate.load.plan;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/**
 * What one deployment of the workload means. Purses are numbered as the development purses are, and
 * times are in milliseconds from the start of the run.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
@JsonSubTypes({
  @Type(Action.Transfer.class),
  @Type(Action.CompanySpend.class),
  @Type(Action.Payout.class),
  @Type(Action.Settle.class),
  @Type(Action.OpenAuction.class),
  @Type(Action.Bid.class),
  @Type(Action.Close.class),
  @Type(Action.OpenLane.class),
  @Type(Action.Post.class),
  @Type(Action.Claim.class),
  @Type(Action.Cancel.class)
})
public sealed interface Action {
  default String kind() {
    return getClass().getSimpleName();
  }

  /** An action that publishes names for later ones to call. */
  sealed interface Opening extends Action {
    /** When the program retires at the latest. */
    long closesAtMs();
  }

  /** An action that calls the names of the opening with a given sequence number. */
  sealed interface Call extends Action {
    long opening();
  }

  record Transfer(int from, int to, long amount) implements Action {}

  /** A transfer from a purse that colleagues in the other regions are spending at this moment. */
  record CompanySpend(int from, int to, long amount) implements Action {}

  record Payout(int from, List<Row> rows) implements Action {
    public record Row(int to, long amount) {}

    public long total() {
      return rows.stream().mapToLong(Row::amount).sum();
    }
  }

  /** The shipper pays the carrier, who pays the broker. All three sign. */
  record Settle(int shipper, int carrier, int broker, long freight, long commission)
      implements Action {}

  record OpenAuction(int seller, long reserve, long closesAtMs) implements Opening {}

  record Bid(long opening, int bidder, long amount) implements Call {}

  record Close(long opening) implements Call {}

  record OpenLane(long closesAtMs) implements Opening {}

  /** Offers a load, which is known by this deployment's sequence number. */
  record Post(long opening, int shipper, long price) implements Call {}

  record Claim(long opening, int carrier) implements Call {}

  record Cancel(long opening, long load) implements Call {}
}
