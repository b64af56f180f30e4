package io.fencepost.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.linecorp.armeria.client.BlockingWebClient;
import com.linecorp.armeria.client.WebClient;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class HealthPortTest {
  @Test
  void itGivesTwoStatusesAndNothingElse() {
    try (HealthPort port =
        new HealthPort(new UnfoundedNode(), new InetSocketAddress("127.0.0.1", 0))) {
      BlockingWebClient probe =
          WebClient.builder("h1c://127.0.0.1:" + port.port())
              .responseTimeout(Duration.ofMinutes(1))
              .build()
              .blocking();

      assertThat(probe.get("/healthz").status().code()).isEqualTo(200);
      assertThat(probe.get("/readyz").contentUtf8()).isEqualTo("503 Service Unavailable");
      assertThat(List.of("/", "/metrics", "/v1/status", "/v1/entities/a"))
          .allMatch(path -> probe.get(path).status().code() == 404);
    }
  }
}
