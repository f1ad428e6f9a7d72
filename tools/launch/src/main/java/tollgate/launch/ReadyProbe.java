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
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import tollgate.node.config.NodeConfig;

/** Asks a validator on this machine whether it is ready. */
final class ReadyProbe {
  /** A cold validator on a busy machine can take seconds, and is not unready for that. */
  private static final int MILLIS_MAX = 5_000;

  private ReadyProbe() {}

  /** The status of the readiness endpoint, or 0 if there is no answer. */
  static int statusOf(ValidatorProcess validator) {
    try {
      HttpURLConnection connection =
          (HttpURLConnection)
              validator.api().resolve("/v1/ready").toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(MILLIS_MAX);
      connection.setReadTimeout(MILLIS_MAX);
      if (connection instanceof HttpsURLConnection secure) {
        trustOwnCertificate(secure, NodeConfig.read(validator.configFile()).listen().apiTls());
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
  private static void trustOwnCertificate(HttpsURLConnection secure, Optional<NodeConfig.Pem> pem)
      throws IOException, GeneralSecurityException {
    if (pem.isEmpty()) {
      return;
    }
    KeyStore own = KeyStore.getInstance(KeyStore.getDefaultType());
    own.load(null, null);
    own.setCertificateEntry("own", firstIn(pem.get().certificate()));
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
