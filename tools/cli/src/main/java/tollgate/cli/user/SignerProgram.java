package tollgate.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tollgate.cli.Failure;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;
import tollgate.crypto.OutsideKey;
import tollgate.crypto.PublicKey;
import tollgate.crypto.UserKey;
import tollgate.protocol.Deployment;

/** A key that another program keeps. docs/accounts.md says how that is called. */
record SignerProgram(Path program, OutsideKey key, PublicKey publicKey) implements UserKey {
  private static final int ANSWER_BYTES_MAX = 4096;
  private static final Duration SIZE_CHECK_PERIOD = Duration.ofMillis(20);
  private static final Pattern PEM =
      Pattern.compile("-----BEGIN PUBLIC KEY-----([\\w+/=\\s]+)-----END PUBLIC KEY-----");

  /** Asks for its key, and for one signature, so that nothing is paid to a key that cannot sign. */
  static SignerProgram of(Path program) {
    Path absolute = program.toAbsolutePath().normalize();
    byte[] answer = ask(absolute, "public-key", new byte[0], "");
    Matcher pem = PEM.matcher(new String(answer, UTF_8));
    OutsideKey key;
    try {
      byte[] x509 = pem.find() ? Base64.getMimeDecoder().decode(pem.group(1)) : answer;
      key = new OutsideKey(Bytes.wrap(x509));
    } catch (MalformedException | IllegalArgumentException e) {
      throw failure(absolute, "gave no public key in PEM or DER: " + e.getMessage());
    }
    PublicKey name =
        checked(absolute, () -> key.publicKey(test -> ask(absolute, "sign", test, "")));
    return new SignerProgram(absolute, key, name);
  }

  @Override
  public byte[] sign(byte[] statement) {
    return signShowing(statement, "");
  }

  /** It is shown no signatures, so it cannot send the deployment by itself. */
  @Override
  public byte[] sign(byte[] statement, Supplier<byte[]> deployment) {
    Deployment whole = Deployment.read(deployment.get()).orThrow();
    Deployment unsigned =
        Deployment.unsigned(whole.intent()).withProgram(whole.programBytes().orElse(Bytes.EMPTY));
    return signShowing(statement, DeploymentFile.textOf(unsigned));
  }

  private byte[] signShowing(byte[] statement, String deployment) {
    return checked(
        program, () -> key.signatureOf(statement, ask(program, "sign", statement, deployment)));
  }

  private static <T> T checked(Path program, Supplier<T> answer) {
    try {
      return answer.get();
    } catch (MalformedException e) {
      throw failure(program, "gave a wrong answer: " + e.getMessage());
    }
  }

  /**
   * It may wait for a person, so it has no time limit. It answers into a file, since a pipe stays
   * open for as long as any agent lives that it has started.
   */
  private static byte[] ask(Path program, String verb, byte[] statement, String input) {
    try {
      Path statementFile = Files.write(Files.createTempFile("statement", ""), statement);
      Path inputFile = Files.writeString(Files.createTempFile("deployment", ".json"), input);
      Path answerFile = Files.createTempFile("answer", "");
      try {
        ProcessBuilder builder = new ProcessBuilder(program.toString(), verb);
        if (statement.length > 0) {
          builder.command().add(statementFile.toString());
        }
        builder.redirectInput(inputFile.toFile()).redirectOutput(answerFile.toFile());
        return answerOf(
            program, builder.redirectError(ProcessBuilder.Redirect.INHERIT).start(), answerFile);
      } finally {
        Files.delete(statementFile);
        Files.delete(inputFile);
        Files.delete(answerFile);
      }
    } catch (IOException | InterruptedException e) {
      throw failure(program, "could not be run: " + e.getMessage());
    }
  }

  private static byte[] answerOf(Path program, Process process, Path answer)
      throws IOException, InterruptedException {
    boolean hasEnded;
    do {
      hasEnded = process.waitFor(SIZE_CHECK_PERIOD);
      if (Files.size(answer) >= ANSWER_BYTES_MAX) {
        process.destroy();
        throw failure(program, "gave too long an answer");
      }
    } while (!hasEnded);
    if (process.exitValue() != 0) {
      throw failure(program, "declined, with exit code " + process.exitValue());
    }
    return Files.readAllBytes(answer);
  }

  private static Failure failure(Path program, String why) {
    return Failure.of("signer-failed", program + " " + why);
  }
}
