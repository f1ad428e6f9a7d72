package tollgate.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddressComplaintsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "http://ops:sesame@depot:1",
        "http://ops:sesame#1@depot",
        "ftp://ops:sesame@depot",
        "http://depot/?token=sesame"
      })
  void aSecretIsNeitherPublishedNorRepeated(String url) {
    assertThatThrownBy(() -> Addresses.parseUrl(url))
        .hasMessageContaining("password")
        .hasMessageNotContaining("sesame");
  }

  @Test
  void aHostMayBeABareIpv6AddressButHasNoPort() {
    assertThat(Addresses.checkHost("::1")).isEqualTo("[::1]");
    assertThat(Addresses.checkHost("[::1]")).isEqualTo("[::1]");
    assertThatThrownBy(() -> Addresses.checkHost("depot:80")).hasMessageContaining("\"depot:80\"");
  }

  @Test
  void anUnderscoreIsNamed() {
    assertThatThrownBy(() -> Addresses.parse("a_1:7400")).hasMessageContaining("underscore");
    assertThatThrownBy(() -> Addresses.parseUrl("http://a_1")).hasMessageContaining("underscore");
  }
}
