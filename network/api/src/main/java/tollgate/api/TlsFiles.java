package tollgate.api;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** Loads the API's certificate and key. */
final class TlsFiles {
  /** More than a handshake takes, since an engine may need a call for each record. */
  private static final int TURNS = 16;

  private static final int FLIGHT_BYTES_MAX = 128 << 10;

  private TlsFiles() {}

  static SslContext load(ApiServer.Tls tls) throws IOException {
    Path chain = tls.certificateChain();
    Path key = tls.privateKey();
    try {
      SslContext context = SslContextBuilder.forServer(chain.toFile(), key.toFile()).build();
      rehearse(context);
      return context;
    } catch (IllegalArgumentException | SSLException e) {
      throw new IOException(
          "the API cannot serve TLS with %s and %s: %s".formatted(chain, key, e.getMessage()), e);
    }
  }

  /** Netty takes a key that is not the certificate's, and then fails every client's handshake. */
  private static void rehearse(SslContext context) throws SSLException {
    SSLEngine server = context.newEngine(ByteBufAllocator.DEFAULT);
    // The JDK's client accepts more kinds of key than BoringSSL's.
    SSLEngine client =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build()
            .newEngine(ByteBufAllocator.DEFAULT);
    ByteBuffer toServer = ByteBuffer.allocate(FLIGHT_BYTES_MAX);
    ByteBuffer toClient = ByteBuffer.allocate(FLIGHT_BYTES_MAX);
    try {
      for (int turn = 0; turn < TURNS; turn++) {
        advance(client, toClient, toServer);
        advance(server, toServer, toClient);
      }
    } catch (SSLException e) {
      throw new SSLException("a trial handshake failed. Is the key the certificate's?", e);
    } finally {
      ReferenceCountUtil.release(server);
    }
  }

  private static void advance(SSLEngine engine, ByteBuffer in, ByteBuffer out) throws SSLException {
    engine.unwrap(in.flip(), ByteBuffer.allocate(engine.getSession().getApplicationBufferSize()));
    in.compact();
    for (Runnable task = engine.getDelegatedTask();
        task != null;
        task = engine.getDelegatedTask()) {
      task.run();
    }
    engine.wrap(ByteBuffer.allocate(0), out);
  }
}
