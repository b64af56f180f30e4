package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.patch;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FalseOutageTest {
  private final LoneShard shard = new LoneShard(Map.of());

  @Test
  void anEntityThatAlwaysFailsHoldsUpNoOtherAndIsNotParked() {
    shard.bringPharmacyBack();
    shard.troubleOnly(PATIENT);
    shard.ask(patch("a", increment("pharmacy")));
    shard.pass(Duration.ofSeconds(10));

    shard.ask(patch("b", increment("pharmacy")).setEntity("another"));
    shard.pass(Duration.ofSeconds(10));

    assertThat(shard.pharmacyQueue().getPending()).isOne();
    assertThat(shard.pharmacyQueue().getParked()).isZero();
    assertThat(shard.pharmacyQueue().getLastError()).isNotEmpty();
    shard.troubleOnly("");
    shard.pass(Duration.ofSeconds(1));
    assertThat(shard.pharmacyQueue().getPending()).isZero();
    assertThat(shard.pharmacyQueue().getLastError()).isEmpty();
  }
}
