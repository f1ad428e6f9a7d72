package tollgate.api;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import tollgate.api.http.Limits;

/** A lone validator, and raw sockets to its API. */
final class Gateway implements AutoCloseable {
  static final int PATIENCE_MS = 60_000;

  final LoneValidator validator;
  private final boolean isTls;
  private final SSLContext client = SSLContext.getInstance("TLS");

  Gateway(boolean isTls, Path folder) throws Exception {
    this.isTls = isTls;
    X509Bundle own =
        new CertificateBuilder().subject("CN=v").setIsCertificateAuthority(true).buildSelfSigned();
    var files =
        new ApiServer.Tls(
            Files.writeString(folder.resolve("chain.pem"), own.getCertificatePEM()),
            Files.writeString(folder.resolve("key.pem"), own.getPrivateKeyPEM()));
    client.init(null, new TrustManager[] {own.toTrustManager()}, null);
    validator =
        new LoneValidator(
            Optional.of(files).filter(_ -> isTls),
            Limits.DEFAULT,
            URI.create("http://ops:sesame@x"));
  }

  Socket connect() throws IOException {
    return isTls ? secure(connectBare(), true) : connectBare();
  }

  /** Closing TLS's output leaves this one's open. */
  Socket connectBare() throws IOException {
    Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), validator.port()) {
          @Override
          public void shutdownOutput() {}
        };
    socket.setSoTimeout(PATIENCE_MS);
    socket.setTcpNoDelay(true);
    return socket;
  }

  SSLSocket secure(Socket bare, boolean closesBare) throws IOException {
    var socket =
        (SSLSocket)
            client.getSocketFactory().createSocket(bare, null, validator.port(), closesBare);
    socket.startHandshake();
    return socket;
  }

  @Override
  public void close() {
    validator.close();
  }
}
