package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;

class ApiExceptionTest {
  @Test
  void anExpiredCertificateIsNamed() {
    var refusal = new CertificateException("no path", new CertificateExpiredException("NotAfter"));
    var thrown = new SSLHandshakeException("General OpenSslEngine problem", refusal);
    assertThat(ApiException.problemOf(thrown).message()).contains("certificate has expired");
  }
}
