package tollgate.soundness;

import java.util.List;
import tollgate.kernel.Data;
import tollgate.kernel.Program;

/** Programs that share channels, each deployed once with these arguments. */
record Scenario(List<Program> programs, List<Data> arguments) {}
