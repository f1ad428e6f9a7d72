package tollgate.load.plan;

import java.util.List;
import java.util.stream.Stream;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Purse;

/**
 * Who takes part: the development purses of a network, numbered as its genesis numbers them, and
 * the regions that their owners live in.
 *
 * <p>A user's main purse pays only for fuel, and its others hold only money. That lets the audit
 * check every payment to the token.
 */
public record Population(DevelopmentPurses purses, int regions) {
  public Population(int purses, int regions) {
    this(new DevelopmentPurses(purses), regions);
  }

  public int users() {
    return purses.users();
  }

  public int fuelPurse(int user) {
    return user;
  }

  /** The purse that pays for a deployment's fuel. */
  public int payer(Planned planned) {
    return planned.action() instanceof Action.SelfPaidSpend it
        ? it.from()
        : fuelPurse(planned.user());
  }

  public int moneyPursesEach() {
    return purses.pursesPerUser() - 1;
  }

  public int moneyPurse(int user, int which) {
    return (1 + which) * users() + user;
  }

  public int companyPurse(int company) {
    return purses.count() + company;
  }

  public int jointPurse(int joint) {
    return purses.count() + DevelopmentPurses.COMPANIES + joint;
  }

  public boolean hasPurse(int number) {
    return number >= 0 && number < purses.size();
  }

  /** Whether a deployment's user, region and purses all exist. */
  public boolean covers(Planned planned) {
    return planned.user() >= 0
        && planned.user() < users()
        && planned.region() >= 0
        && planned.region() < regions
        && Stream.concat(planned.action().draws().stream(), planned.action().deposits().stream())
            .allMatch(sum -> hasPurse(sum.purse()));
  }

  public Purse purse(int number) {
    if (number < companyPurse(0)) {
      return DevelopmentPurses.purse(number % users(), number / users());
    }
    return number < jointPurse(0)
        ? purses.company(number - companyPurse(0))
        : purses.joint(number - jointPurse(0));
  }

  /** Who must sign to draw on a purse. For a company's, the member of staff who sends is enough. */
  public List<Integer> signers(int number) {
    if (number < companyPurse(0)) {
      return List.of(number % users());
    }
    return number < jointPurse(0) ? List.of() : purses.partners(number - jointPurse(0));
  }
}
