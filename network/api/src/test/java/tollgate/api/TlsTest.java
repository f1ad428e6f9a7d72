package tollgate.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.client.http.Call;
import tollgate.client.http.Transport;

@Timeout(60)
class TlsTest {
  @TempDir Path folder;

  @Test
  void aClientNeedsTheRightAuthorityAndTheRightName() throws Exception {
    X509Bundle authority =
        new CertificateBuilder().subject("CN=ca").setIsCertificateAuthority(true).buildSelfSigned();
    X509Bundle server =
        new CertificateBuilder()
            .subject("CN=v")
            .addSanDnsName("localhost")
            .buildIssuedBy(authority);
    Optional<Path> trusted = Optional.of(write("ca.pem", authority.getCertificatePEM()));
    ApiServer.Tls tls =
        new ApiServer.Tls(
            write("chain.pem", server.getCertificatePathPEM()),
            write("key.pem", server.getPrivateKeyPEM()));

    try (LoneValidator validator = new LoneValidator(Optional.of(tls))) {
      int port = validator.port();
      assertThat(isHealthy("https://localhost:" + port, trusted)).isTrue();
      assertThat(isHealthy("https://localhost:" + port, Optional.empty())).isFalse();
      assertThat(isHealthy("https://127.0.0.1:" + port, trusted)).isFalse();
      assertThat(isHealthy("http://localhost:" + port, trusted)).isFalse();
    }
  }

  @Test
  void filesThatAreNotPemAreNamed() throws IOException {
    Path junk = write("junk.pem", "not a certificate");
    assertThatThrownBy(() -> new LoneValidator(Optional.of(new ApiServer.Tls(junk, junk))))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("junk.pem");
  }

  @Test
  void aKeyThatIsNotTheCertificatesIsRefusedAtTheStart() throws Exception {
    CertificateBuilder builder =
        new CertificateBuilder().subject("CN=v").setIsCertificateAuthority(true);
    ApiServer.Tls tls =
        new ApiServer.Tls(
            write("chain.pem", builder.buildSelfSigned().getCertificatePEM()),
            write("old-key.pem", builder.buildSelfSigned().getPrivateKeyPEM()));
    assertThatThrownBy(() -> new LoneValidator(Optional.of(tls)).close())
        .isInstanceOf(IOException.class)
        .hasMessageContaining("old-key.pem");
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }

  private static boolean isHealthy(String base, Optional<Path> authorities) {
    try (Transport transport = new Transport("test", authorities)) {
      return transport
          .endpoint(URI.create(base), 1)
          .fetch(Call.get("/v1/health"), 30_000)
          .handle((response, thrown) -> thrown == null && response.isOk())
          .join();
    }
  }
}
