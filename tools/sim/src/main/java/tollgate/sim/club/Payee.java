package tollgate.sim.club;

import tollgate.codec.Hash;

/** Each way for tokens to leave the club has one, whom nothing else pays. */
enum Payee {
  SAVER,
  SWEEPER,
  PROMISEE,
  WINNER,
  HEIR,
  WAITER;

  Hash address() {
    return Hash.ofText("the club's " + name());
  }
}
