package tollgate.sim.club;

import tollgate.codec.Hash;

/** One use of the club's coin, as {@code deal.rho} takes it. */
record Deal(Kind kind, Hash wallet, Hash to, long amount) {
  enum Kind {
    PAY,
    POST,
    REDEEM,
    ISSUE,
    FREEZE,
    THAW
  }

  long drawn() {
    return kind == Kind.PAY || kind == Kind.POST || kind == Kind.REDEEM ? amount : 0;
  }
}
