package tollgate.validator.history;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Validators that have left the committee. No link reaches them, but they may hold history. */
public interface Leavers {
  Leavers NONE =
      new Leavers() {
        @Override
        public int count() {
          return 0;
        }

        @Override
        public void fetch(
            int leaver, long top, Duration silenceMax, Consumer<Optional<List<CutRecord>>> answer) {
          throw new IndexOutOfBoundsException(leaver);
        }
      };

  int count();

  /**
   * Asks for unchecked records from a height down, and answers once, on the loop. The list is empty
   * if the leaver lacks that height, and absent if it did not say.
   */
  void fetch(int leaver, long top, Duration silenceMax, Consumer<Optional<List<CutRecord>>> answer);
}
