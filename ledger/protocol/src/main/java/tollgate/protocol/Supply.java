package tollgate.protocol;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/**
 * Where all the tokens are.
 *
 * @param held in parked terms, messages, timers and runs that are carried over
 * @param spent one for each reduction since genesis
 */
public record Supply(long genesis, long purses, long held, long spent) {
  public boolean isConserved() {
    return purses >= 0 && held >= 0 && spent >= 0 && genesis - purses - held == spent;
  }

  static Supply decode(Decoder in) {
    return new Supply(in.nat(), in.nat(), in.nat(), in.nat());
  }

  Encoder encode(Encoder out) {
    return out.nat(genesis).nat(purses).nat(held).nat(spent);
  }
}
