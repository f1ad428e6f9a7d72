package tollgate.cli;

import java.nio.file.Path;
import java.util.Map;
import java.util.Stack;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Reads an option's {@code NAME=VALUE} as it was typed. Picocli would keep the last value for a
 * name, and move the quotes in a value about.
 */
public final class Pairs implements IParameterConsumer {
  @Override
  public void consumeParameters(Stack<String> words, ArgSpec option, CommandSpec command) {
    String name = ((OptionSpec) option).longestName();
    String[] parts = words.isEmpty() ? new String[0] : words.pop().split("=", 2);
    if (parts.length < 2) {
      throw new ParameterException(command.commandLine(), name + " takes " + option.paramLabel());
    }
    Map<String, Object> pairs = option.getValue();
    Object value = option.auxiliaryTypes()[1] == Path.class ? Path.of(parts[1]) : parts[1];
    if (pairs.put(parts[0], value) != null) {
      throw new ParameterException(
          command.commandLine(), name + " " + parts[0] + " is given twice");
    }
  }
}
