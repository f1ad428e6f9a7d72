package tollgate.cli.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.client.http.Call;
import tollgate.client.http.Transport;

/** It is in this module because BoringSSL is on its class path, as on a node's. */
class ClientTlsTest {
  @Test
  void theClientTakesAKeyThatBoringSslDoesNotOffer(@TempDir Path dir) throws Exception {
    X509Bundle own =
        new CertificateBuilder()
            .algorithm(CertificateBuilder.Algorithm.ed25519)
            .subject("CN=proxy")
            .addSanDnsName("localhost")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    var tls =
        (JdkSslContext)
            SslContextBuilder.forServer(own.getKeyPair().getPrivate(), own.getCertificatePath())
                .sslProvider(SslProvider.JDK)
                .build();
    var server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls.context()));
    server.start();
    Path trusted = Files.writeString(dir.resolve("ca.pem"), own.getCertificatePEM());
    try (Transport transport = new Transport("test", Optional.of(trusted))) {
      URI base = URI.create("https://localhost:" + server.getAddress().getPort());
      assertThat(transport.endpoint(base, 1).fetch(Call.get("/"), 60_000).join().status())
          .isEqualTo(404);
    } finally {
      server.stop(0);
    }
  }
}
