package tollgate.launch;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import tollgate.codec.MalformedException;
import tollgate.node.config.NodeConfig;

/** Asks a validator on this machine whether it is ready. */
final class ReadyProbe {
  /** A cold validator on a busy machine can take seconds, and is not unready for that. */
  private static final int MILLIS_MAX = 5_000;

  private static final String CERTIFICATE_AT_START = "certificate-at-start.pem";

  private ReadyProbe() {}

  /** Comes before a start. A validator goes on showing that one, though its file is renewed. */
  static void rememberCertificate(ValidatorProcess validator) {
    try {
      for (Path chain : chainOf(validator).stream().toList()) {
        Files.write(validator.folder().resolve(CERTIFICATE_AT_START), Files.readAllBytes(chain));
      }
    } catch (IOException | MalformedException _) {
      // The validator itself says what is wrong with its files.
    }
  }

  private static Optional<Path> chainOf(ValidatorProcess validator) throws IOException {
    return NodeConfig.read(validator.configFile())
        .listen()
        .apiTls()
        .map(NodeConfig.Pem::certificate);
  }

  /** The status of the readiness endpoint, or 0 if there is no answer. */
  static int statusOf(ValidatorProcess validator) {
    try {
      HttpURLConnection connection =
          (HttpURLConnection)
              validator.api().resolve("/v1/ready").toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(MILLIS_MAX);
      connection.setReadTimeout(MILLIS_MAX);
      if (connection instanceof HttpsURLConnection secure) {
        trustOwnCertificate(secure, validator);
      }
      try {
        return connection.getResponseCode();
      } finally {
        connection.disconnect();
      }
    } catch (IOException | GeneralSecurityException e) {
      return 0;
    }
  }

  /** Its certificate names its public host, and not the address that this machine reaches. */
  private static void trustOwnCertificate(HttpsURLConnection secure, ValidatorProcess validator)
      throws IOException, GeneralSecurityException {
    KeyStore own = KeyStore.getInstance(KeyStore.getDefaultType());
    own.load(null, null);
    Path atStart = validator.folder().resolve(CERTIFICATE_AT_START);
    for (Path chain : List.of(atStart, chainOf(validator).orElse(atStart))) {
      if (Files.exists(chain)) {
        own.setCertificateEntry(chain.toString(), firstIn(chain));
      }
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(own);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    secure.setSSLSocketFactory(context.getSocketFactory());
    secure.setHostnameVerifier((_, _) -> true);
  }

  private static Certificate firstIn(Path chain) throws IOException, GeneralSecurityException {
    try (InputStream in = Files.newInputStream(chain)) {
      return CertificateFactory.getInstance("X.509").generateCertificate(in);
    }
  }
}
